#include "simulator/certificate_checker.h"

#include <algorithm>

#include "protocol/packed_map.h"
#include "protocol/seal_report.h"

namespace epochstore::simulation {

void CertificateChecker::record_report(const std::string& server,
                                       const wire::ServerReport& report) {
  for (const wire::SealReport& seal : report.seals()) {
    visit_seal_entries(seal, [&](const SealEntry& entry) {
      if (!entry.is_complete || entry.digest.batch_count == 0) return;
      const Certificate certificate{seal.container(), seal.epoch(), entry.group.value,
                                    encode_digest(entry.digest).SerializeAsString()};
      servers_[server].certificates[certificate].insert(entry.assignment);
    });
  }
}

void CertificateChecker::record_members(uint32_t group, const wire::GroupEntry& entry) {
  for (const wire::Member& member : entry.members()) {
    get_server(member.server()).slots[{group, member.assignment()}] = member.slot();
  }
}

void CertificateChecker::record_directive(const std::string& name,
                                          const wire::Directive& directive) {
  if (directive.has_map()) {
    const wire::ClusterMap map = unpack_map(directive.map());
    for (uint32_t id = 0; const wire::ServerEntry& entry : map.servers()) {
      get_server(id++).failure_domain = entry.failure_domain();
    }
    for (uint32_t id = 0; const wire::GroupEntry& entry : map.groups()) record_members(id++, entry);
  }
  for (const auto& change : directive.map_delta().servers()) {
    get_server(change.id()).failure_domain = change.entry().failure_domain();
  }
  for (const auto& change : directive.map_delta().groups()) {
    record_members(change.id(), change.entry());
  }
  Server& server = servers_[name];
  // The first directive of an incarnation lists every container.
  const bool has_restarted = directive.incarnation() > server.incarnation;
  server.incarnation = std::max(server.incarnation, directive.incarnation());
  for (const wire::ContainerDirective& container : directive.containers()) {
    if (has_restarted) {
      std::erase_if(server.certificates, [&](const auto& entry) {
        const auto& [id, epoch, group, digest] = entry.first;
        return id == container.container() && epoch > container.highest_committed_epoch();
      });
    }
    for (const wire::GroupHistory& history : container.groups()) {
      for (const wire::GroupHistory::Commit& commit : history.digests()) {
        commits_.emplace(container.container(), commit.epoch(), history.group(),
                         commit.digest().SerializeAsString());
      }
    }
  }
}

size_t CertificateChecker::count_slots(const Certificate& commit,
                                       std::string_view lost_domain) const {
  std::set<uint32_t> slots;
  for (const auto& [name, server] : servers_) {
    const auto certificate = server.certificates.find(commit);
    if (certificate == server.certificates.end() || server.failure_domain == lost_domain) continue;
    for (const uint64_t assignment : certificate->second) {
      slots.insert(server.slots.at({std::get<2>(commit), assignment}));
    }
  }
  return slots.size();
}

void CertificateChecker::check_commits(const GroupLayout& layout, History& history) const {
  for (const Certificate& commit : commits_) {
    const auto& [container, epoch, group, digest] = commit;
    const uint32_t data_count = layout.contains_group(GroupId(group)) ? layout.data_count : 1;
    for (const auto& [name, server] : servers_) {
      const size_t slot_count = count_slots(commit, server.failure_domain);
      if (slot_count >= data_count) continue;
      history.report_violation(
          "{} committed with valid certificates for {} slots of group {} outside {}; expected {}",
          EpochId{ContainerId(container), epoch}, slot_count, group, server.failure_domain,
          data_count);
    }
  }
}

}  // namespace epochstore::simulation
