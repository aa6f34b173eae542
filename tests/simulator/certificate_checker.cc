#include "simulator/certificate_checker.h"

#include <algorithm>

#include "protocol/seal_report.h"

namespace epochstore::simulation {

void CertificateChecker::record_report(const std::string& server,
                                       const wire::ServerReport& report) {
  for (const wire::SealReport& seal : report.seals()) {
    visit_seal_entries(seal, [&](const SealEntry& entry) {
      if (!entry.is_complete || entry.digest.batch_count == 0) return;
      servers_[server].certificates.emplace(seal.container(), seal.epoch(), entry.group.value,
                                            encode_digest(entry.digest).SerializeAsString());
    });
  }
}

void CertificateChecker::record_directive(const std::string& name,
                                          const wire::Directive& directive) {
  Server& server = servers_[name];
  // The first directive of an incarnation lists every container.
  const bool has_restarted = directive.incarnation() > server.incarnation;
  server.incarnation = std::max(server.incarnation, directive.incarnation());
  for (const wire::ContainerDirective& container : directive.containers()) {
    if (has_restarted) {
      std::erase_if(server.certificates, [&](const Certificate& certificate) {
        const auto& [id, epoch, group, digest] = certificate;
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

void CertificateChecker::check_commits(History& history) const {
  for (const Certificate& commit : commits_) {
    const auto copy_count = std::ranges::count_if(
        servers_, [&](const auto& entry) { return entry.second.certificates.contains(commit); });
    if (copy_count >= 2) continue;
    const auto& [container, epoch, group, digest] = commit;
    history.report_violation("{} committed with {} valid certificates for group {}",
                             EpochId{ContainerId(container), epoch}, copy_count, group);
  }
}

}  // namespace epochstore::simulation
