#include "coordinator/log_restore/log_installer.h"

#include <limits>

#include "common/error.h"
#include "common/hash.h"
#include "coordinator/state/state_machine.h"
#include "protocol/cluster_version.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxSnapshotBytes = std::numeric_limits<int>::max();  // Of Protocol Buffers.

}  // namespace

Status LogInstaller::add_part(const wire::InstallLogRequest& part, uint32_t protocol_version,
                              consensus::ReplicatedLog& log) {
  if (!log.is_empty()) return {ErrorCode::kConflict, "the coordinator already has a log"};
  if (part.offset() == 0) snapshot_.clear();
  if (part.offset() != snapshot_.size()) {
    return make_error(ErrorCode::kConflict, "the snapshot part has offset {}; expected {}",
                      part.offset(), snapshot_.size());
  }
  if (snapshot_.size() + part.data().size() > kMaxSnapshotBytes) {
    return make_error(ErrorCode::kLimitExceeded, "the snapshot exceeds {} bytes",
                      kMaxSnapshotBytes);
  }
  snapshot_ += part.data();
  if (!part.is_last()) return {};
  std::string snapshot = std::exchange(snapshot_, {});
  if (compute_hash64(snapshot) != part.checksum()) {
    return {ErrorCode::kCorruption, "the snapshot's parts do not match its checksum"};
  }
  const auto state = StateMachine::restore_snapshot(snapshot);
  RETURN_IF_ERROR(state);
  // The previous release ignores the newer fields of the servers' records.
  if (const uint32_t cluster_version = get_cluster_version(state->get_membership().get_map());
      protocol_version + 1 == cluster_version) {
    return make_error(ErrorCode::kVersionMismatch,
                      "the cluster uses protocol version {}, and this command has protocol version "
                      "{}: run `cluster rebuild-log` of the cluster's release",
                      cluster_version, protocol_version);
  }
  return log.install_first_snapshot(part.log_index(), std::move(snapshot));
}

std::vector<wire::InstallLogRequest> split_snapshot(std::string_view snapshot, uint64_t log_index,
                                                    size_t part_bytes) {
  EPOCHSTORE_CHECK(!snapshot.empty());
  std::vector<wire::InstallLogRequest> parts;
  for (size_t offset = 0; offset < snapshot.size(); offset += part_bytes) {
    wire::InstallLogRequest& part = parts.emplace_back();
    part.set_offset(offset);
    part.set_data(std::string(snapshot.substr(offset, part_bytes)));
  }
  parts.back().set_is_last(true);
  parts.back().set_log_index(log_index);
  parts.back().set_checksum(compute_hash64(snapshot));
  return parts;
}

}  // namespace epochstore::coordinator
