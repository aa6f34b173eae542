#include "coordinator/state/certificates.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"
#include "protocol/group_digests.h"

namespace epochstore::coordinator {
namespace {

bool is_well_formed(const stored::CommitEpoch& command, const GroupLayout& layout) {
  const auto& groups = command.digests().groups();
  const auto& copy_counts = command.copy_counts();
  return has_parallel_lists(command.digests()) && copy_counts.size() == groups.size() &&
         std::accumulate(copy_counts.begin(), copy_counts.end(), int64_t{0}) ==
             command.copy_servers_size() &&
         command.reporters_size() == command.reporter_incarnations_size() &&
         std::ranges::adjacent_find(groups, std::greater_equal()) == groups.end() &&
         (groups.empty() || (layout.contains_group(GroupId(groups[0])) &&
                             layout.contains_group(GroupId(*groups.rbegin()))));
}

ServerMask select_current_reporters(const stored::CommitEpoch& command,
                                    const Membership& membership) {
  ServerMask servers(membership.get_server_count());
  for (int index = 0; index < command.reporters_size(); ++index) {
    const ServerId server(command.reporters(index));
    if (membership.is_current_process(server, command.reporter_incarnations(index))) {
      servers[server] = true;
    }
  }
  return servers;
}

}  // namespace

Result<CommitCopies> check_certificates(const stored::CommitEpoch& command, const Digest& expected,
                                        const Membership& membership, const GroupLayout& layout) {
  if (!is_well_formed(command, layout)) {
    return make_error(ErrorCode::kInvalidArgument, "the certificates of epoch {} are malformed",
                      command.epoch());
  }
  const ServerMask reporters = select_current_reporters(command, membership);
  CommitCopies copies{.map_version = membership.get_map().version(),
                      .servers = ServerMask(membership.get_server_count())};
  if (command.lacks_earlier_copies()) copies.min_copy_count = kMinCopyCount;
  Digest sum;
  const uint32_t* next_server = command.copy_servers().data();
  for (int index = 0; index < command.copy_counts_size(); ++index) {
    const GroupId group(command.digests().groups(index));
    const std::span servers(next_server, command.copy_counts(index));
    next_server += servers.size();
    const auto is_copy = [&](const Membership::Replica& replica) {
      return reporters[replica.server] && replica.assignment <= command.map_version() &&
             std::ranges::find(servers, replica.server.value) != servers.end();
    };
    const std::span<const Membership::Replica> replicas = membership.get_replicas(group);
    const uint32_t copy_count = count_copies(layout.data_count, replicas, is_copy);
    if (copy_count < kMinCopyCount) {
      return make_error(ErrorCode::kUnavailable, "group {} has {} current copies, and needs {}",
                        group, copy_count, kMinCopyCount);
    }
    copies.min_copy_count = std::min(copies.min_copy_count, copy_count);
    for (const Membership::Replica& replica : replicas) {
      copies.servers[replica.server] = true;
      if (is_copy(replica)) continue;
      copies.missing_copies.push_back({replica.server, group, copy_count < kReplicaCount});
    }
    sum += get_group_digest(command.digests(), index);
  }
  std::ranges::sort(copies.missing_copies);
  if (sum == expected) return copies;
  return make_error(ErrorCode::kConflict,
                    "the digest of the groups' {} batches differs from that of the ranks' {}",
                    sum.batch_count, expected.batch_count);
}

}  // namespace epochstore::coordinator
