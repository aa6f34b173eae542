#include "migration/old_log_state.h"

#include "common/error.h"
#include "migration/log_v8/current_loss.h"
#include "migration/log_v8/state_machine.h"

namespace epochstore::migration {

static_assert(log_v8::kFormatVersion == kLastOldLogFormat);

OldLogState::OldLogState() : state_(std::make_unique<log_v8::StateMachine>()) {}
OldLogState::~OldLogState() = default;

Status OldLogState::restore_snapshot(std::string_view snapshot) {
  Result<log_v8::StateMachine> state = log_v8::StateMachine::restore_snapshot(snapshot);
  RETURN_IF_ERROR(state);
  *state_ = *std::move(state);
  return {};
}

Status OldLogState::apply_entry(std::string_view entry) {
  log_v8::stored::LogEntry parsed;
  if (!parsed.ParseFromArray(entry.data(), static_cast<int>(entry.size()))) {
    return make_error(ErrorCode::kCorruption, "the entry of {} bytes does not parse", entry.size());
  }
  log_v8::upgrade_entry(parsed);
  state_->advance_uptime(parsed.uptime_ms());
  state_->set_outage_ms(parsed.outage_ms());
  log_v8::Changes changes;
  state_->begin_entry(parsed.format_version(), parsed.unix_ms(), changes);
  for (const log_v8::stored::Command& command : parsed.commands()) {
    // A refusal changes nothing, and its client is gone.
    std::ignore = state_->apply_command(command, parsed.unix_ms(), changes, parsed.leadership());
  }
  state_->end_entry(parsed.leadership(), changes);
  return {};
}

std::string OldLogState::save_snapshot() const { return state_->save_snapshot(); }

std::set<uint64_t> OldLogState::list_containers_with_lost_names() const {
  log_v8::stored::Snapshot saved;
  EPOCHSTORE_CHECK(saved.ParseFromString(save_snapshot()));
  std::set<uint64_t> ids;
  for (const log_v8::stored::Container& container : saved.containers()) {
    const uint64_t committed_epoch = container.info().highest_committed_epoch();
    for (const auto& snapshot : container.retention().named_snapshots()) {
      if (snapshot.has_lost_names() && snapshot.epoch() < committed_epoch &&
          log_v8::is_loss_current(snapshot, container.info().last_full_epoch(), committed_epoch)) {
        ids.insert(container.info().id());
      }
    }
  }
  return ids;
}

std::string OldLogState::finish_log(uint64_t unix_ms) {
  state_->end_legacy_formats(unix_ms);
  return state_->save_snapshot();
}

}  // namespace epochstore::migration
