#include "coordinator/leader/proposer.h"

#include "common/error.h"
#include "common/version.h"
#include "protocol/cluster_version.h"

namespace epochstore::coordinator {
namespace {

// A second entry is replicated while the first is flushed; more would only shrink the batches.
constexpr size_t kMaxInFlightCount = 2;
// An entry applies within one loop iteration, which must be far shorter than an election timeout.
constexpr size_t kTargetBatchBytes = size_t{512} << 10;
constexpr size_t kMaxBatchCount = 64;
constexpr size_t kRequestOverheadBytes = 256;
constexpr uint64_t kUptimeReplicationIntervalMs = 1000;
// The entries in flight must not use up the reserve of a full drive before the leader learns of it.
constexpr size_t kRepeatedStorageWeight = 16;
constexpr size_t kJoinStorageWeight = 4;

// The state keeps the contents of some requests, and also their responses for retries.
size_t get_storage_weight(const wire::Message& request) {
  if (request.has_join_epoch()) return kJoinStorageWeight;
  const bool is_stored_repeatedly = request.has_create_named_snapshot() ||
                                    request.has_acquire_pin() || request.has_create_container() ||
                                    request.has_issue_credential();
  return is_stored_repeatedly ? kRepeatedStorageWeight : 1;
}

void mark_space_shortage(consensus::wire::SpaceShortage shortage, stored::LogEntry& entry) {
  for (stored::Command& command : *entry.mutable_commands()) {
    if (!command.has_request()) continue;
    command.mutable_request()->set_refuses_growth(shortage >= consensus::wire::BELOW_HALF);
    command.mutable_request()->set_refuses_pins(shortage >= consensus::wire::BELOW_QUARTER);
  }
}

}  // namespace

void Proposer::propose_command(stored::Command command, Callback<Reply> on_reply) {
  if (annotate_) annotate_(command);
  // A server of the next release may have sent them, and only some coordinators would apply them.
  if (!command.has_request()) command.DiscardUnknownFields();
  if (Status refusal = check_fields(command); !refusal.is_ok()) {
    command.Clear();  // The empty command changes nothing, and keeps the order of the replies.
    on_reply = [on_reply = std::move(on_reply),
                refusal = std::move(refusal)](const Reply&) mutable {
      if (on_reply) on_reply(refusal);
    };
  }
  const size_t weight = get_storage_weight(command.request().message());
  Batch& batch = add_to_batch(command.ByteSizeLong(), weight);
  *batch.entry.add_commands() = std::move(command);
  batch.reply_callbacks.push_back(std::move(on_reply));
}

Status Proposer::check_fields(const stored::Command& command) const {
  const uint32_t version = get_formats().protocol_version;
  if (command.has_format() || get_cluster_version(state_.get_membership().get_map()) >= version) {
    return {};
  }
  const std::string field = find_new_field(command);
  if (field.empty()) return {};
  const std::string message = fmt::format(
      "{} needs protocol version {}: finish the upgrade with `epochstore cluster finalize-upgrade`",
      field, version);
  if (command.has_request()) return {ErrorCode::kVersionMismatch, message};
  runtime_.log(LogLevel::kError, "a log command lacks its gate: {}", message);
  return {ErrorCode::kInvalidArgument, message};
}

void Proposer::order_read(Callback<Status> on_ready) {
  add_to_batch(0).read_callbacks.push_back(std::move(on_ready));
}

void Proposer::replicate_uptime() {
  if (batches_.empty() && get_uptime_ms_() >= next_replication_uptime_ms_) add_to_batch(0);
}

Proposer::Batch& Proposer::add_to_batch(size_t byte_count, size_t weight) {
  if (batches_.size() == in_flight_count_ ||
      batches_.back().weighted_byte_count >= kTargetBatchBytes) {
    batches_.emplace_back();
  }
  batches_.back().byte_count += byte_count + kRequestOverheadBytes;
  batches_.back().weighted_byte_count += weight * byte_count + kRequestOverheadBytes;
  schedule_submission();
  return batches_.back();
}

bool Proposer::is_congested() const { return batches_.size() > kMaxInFlightCount + 1; }

bool Proposer::is_overloaded() const {
  if (batches_.size() < kMaxBatchCount) return false;
  size_t byte_count = 0;
  for (const Batch& batch : batches_) byte_count += batch.byte_count;
  return byte_count >= kMaxBatchCount * kTargetBatchBytes;
}

void Proposer::schedule_submission() {
  if (timer_ || in_flight_count_ >= std::min(batches_.size(), kMaxInFlightCount)) return;
  timer_ = runtime_.start_timer({}, [this] { submit_batches(); });
}

void Proposer::submit_batches() {
  timer_.reset();
  while (in_flight_count_ < std::min(batches_.size(), kMaxInFlightCount)) {
    stored::LogEntry entry = std::move(batches_[in_flight_count_++].entry);
    mark_space_shortage(log_.get_majority_space_shortage(), entry);
    entry.set_format_version(kFormatVersion);
    entry.set_leadership(leadership_);
    entry.set_uptime_ms(get_uptime_ms_());
    entry.set_outage_ms(get_outage_ms_(entry.uptime_ms()));
    next_replication_uptime_ms_ = entry.uptime_ms() + kUptimeReplicationIntervalMs;
    entry.set_unix_ms(runtime_.get_unix_milliseconds());
    runtime_.get_metrics().increment("log_entries_total");
    runtime_.get_metrics().increment("log_commands_total", entry.commands_size());
    log_.submit_command(entry.SerializeAsString());
  }
}

void Proposer::complete_entry(std::vector<Reply> replies) {
  EPOCHSTORE_CHECK(in_flight_count_ > 0);
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  --in_flight_count_;
  EPOCHSTORE_CHECK(replies.size() == batch.reply_callbacks.size());
  for (size_t index = 0; index < replies.size(); ++index) {
    if (batch.reply_callbacks[index]) batch.reply_callbacks[index](std::move(replies[index]));
  }
  for (auto& on_ready : batch.read_callbacks) on_ready(Status());
  schedule_submission();
}

void Proposer::fail_all(const Status& error) {
  in_flight_count_ = 0;
  for (Batch& batch : std::exchange(batches_, {})) {
    for (auto& on_reply : batch.reply_callbacks) {
      if (on_reply) on_reply(error);
    }
    for (auto& on_ready : batch.read_callbacks) on_ready(error);
  }
}

}  // namespace epochstore::coordinator
