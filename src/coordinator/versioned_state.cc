#include "coordinator/versioned_state.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "common/error.h"
#include "coordinator/state/witness_set.h"

namespace epochstore::coordinator {
namespace {

// Reads the first field of a serialized entry or snapshot, which has the same tag in every format.
Result<uint32_t> read_format_version(std::string_view bytes) {
  constexpr uint32_t kVersionTag = 1 << 3;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  uint32_t version = 0;
  if (input.ReadTag() != kVersionTag || !input.ReadVarint32(&version)) {
    return make_error(ErrorCode::kCorruption, "its {} bytes have no format_version", bytes.size());
  }
  if (version >= 1 && version <= kFormatVersion) return version;
  return make_error(ErrorCode::kVersionMismatch,
                    "it has format_version {}, and this program supports 1 to {}", version,
                    kFormatVersion);
}

// The earlier releases did not store the revision of a commit, but the newest revision includes it.
void add_unpublished_commits(stored::Snapshot& snapshot) {
  const uint64_t revision = Lineage(snapshot.lineage()).get_revision().number();
  for (stored::Container& container : *snapshot.mutable_containers()) {
    if (container.published_epoch() >= container.info().highest_committed_epoch()) continue;
    stored::UnpublishedCommit& commit = *container.add_unpublished_commits();
    commit.set_epoch(container.info().highest_committed_epoch());
    commit.set_revision(std::max<uint64_t>(revision, 1));  // The log of 0.2.0 has no revision yet.
  }
}

// The log may be a stale backup, in whose successor these epochs have committed. An abort at this
// point would make a lagging server delete their batches. With no finished rank, none can commit.
void mark_obsolete_epochs(stored::Container& container) {
  for (stored::OpenEpoch& epoch : *container.mutable_open_epochs()) {
    epoch.set_is_obsolete(true);
    epoch.clear_writes();
    for (stored::OpenEpoch::Rank& rank : *epoch.mutable_ranks()) rank.set_is_finished(false);
  }
}

// The current schema reads the last old snapshot, because it keeps every field number or reserves
// it. State whose meaning has changed since 0.8.0 is converted here. The result must need no
// revision, since the log is not yet confirmed.
Result<StateMachine> convert_snapshot(migration::OldLogState& old_state, uint64_t unix_ms) {
  stored::Snapshot snapshot;
  if (!snapshot.ParseFromString(old_state.finish_log(unix_ms))) {
    return Status(ErrorCode::kCorruption, "the state of the earlier release does not parse");
  }
  snapshot.DiscardUnknownFields();
  snapshot.set_format_version(kFormatVersion);
  // These answer the retries of the earlier release's clients, which can no longer connect.
  snapshot.mutable_calls()->clear_callers();
  add_initial_witnesses(*snapshot.mutable_map());
  add_unpublished_commits(snapshot);
  for (wire::CredentialInfo& credential : *snapshot.mutable_credentials()) {
    credential.add_containers(credential.container());
    if (credential.is_revoked()) credential.add_end_epochs(credential.revocation_epoch());
    credential.clear_revocation_epoch();
  }
  const std::set<uint64_t> undecided_ids = old_state.list_containers_with_lost_names();
  for (stored::Container& container : *snapshot.mutable_containers()) {
    mark_obsolete_epochs(container);
    wire::ContainerInfo& info = *container.mutable_info();
    *info.mutable_layout() = encode_layout(get_first_layout(snapshot.map()));
    if (!undecided_ids.contains(info.id())) continue;
    // A choice without an epoch, which the operator must complete.
    info.mutable_restart_choice()->set_highest_committed_epoch(info.highest_committed_epoch());
  }
  return StateMachine::restore_snapshot(snapshot.SerializeAsString());
}

}  // namespace

std::string VersionedState::make_upgrade_entry(uint64_t unix_ms, uint64_t leadership) {
  stored::LogEntry entry;
  entry.set_format_version(kFormatVersion);
  entry.set_unix_ms(unix_ms);
  entry.set_leadership(leadership);
  return entry.SerializeAsString();
}

Result<std::vector<Reply>> VersionedState::apply_entry(std::string_view entry, Changes& changes) {
  const Result<uint32_t> version = read_format_version(entry);
  RETURN_IF_ERROR(version);
  if (*version <= migration::kLastOldLogFormat) {
    // Any entry of the current format gives the log an id.
    if (!old_state_ && state_.get_revision().log_id() == 0) old_state_.emplace();
    if (!old_state_) {
      return make_error(ErrorCode::kVersionMismatch,
                        "it has format_version {}, but follows the upgrade to {}", *version,
                        kFormatVersion);
    }
    RETURN_IF_ERROR(old_state_->apply_entry(entry));
    return std::vector<Reply>();
  }
  google::protobuf::Arena arena;
  stored::LogEntry& parsed = *google::protobuf::Arena::CreateMessage<stored::LogEntry>(&arena);
  if (!parsed.ParseFromArray(entry.data(), static_cast<int>(entry.size()))) {
    return make_error(ErrorCode::kCorruption, "its {} bytes do not parse", entry.size());
  }
  if (old_state_) {
    Result<StateMachine> state = convert_snapshot(*old_state_, parsed.unix_ms());
    RETURN_IF_ERROR(state);
    state_ = *std::move(state);
    old_state_.reset();
  }
  return state_.apply_entry(parsed, changes);
}

Status VersionedState::restore_snapshot(std::string_view snapshot) {
  const Result<uint32_t> version = read_format_version(snapshot);
  RETURN_IF_ERROR(version);
  if (*version <= migration::kLastOldLogFormat) {
    state_ = {};
    return old_state_.emplace().restore_snapshot(snapshot);
  }
  Result<StateMachine> state = StateMachine::restore_snapshot(snapshot);
  RETURN_IF_ERROR(state);
  state_ = *std::move(state);
  old_state_.reset();
  return {};
}

void VersionedState::reset_state() {
  state_ = {};
  old_state_.reset();
}

BufferList VersionedState::encode_snapshot() const {
  if (old_state_) return {Buffer::copy_from(old_state_->save_snapshot())};
  return state_.encode_snapshot();
}

}  // namespace epochstore::coordinator
