#include "coordinator/leader/proposer.h"

#include "common/error.h"
#include "common/version.h"
#include "coordinator/state/log_space.h"
#include "protocol/cluster_version.h"

namespace epochstore::coordinator {
namespace {

// A second entry is replicated while the first is flushed; more would only shrink the batches.
constexpr size_t kMaxInFlightCount = 2;
// An entry applies within one loop iteration, which must be far shorter than an election timeout.
// Its growth also fits into what the voters keep preallocated above kMinFreeBytesAfterGrowth.
constexpr size_t kTargetBatchBytes = size_t{256} << 10;
constexpr size_t kMaxBatchCount = 128;
constexpr size_t kRequestOverheadBytes = 256;
constexpr uint64_t kUptimeReplicationIntervalMs = 1000;
// Of the voters' preallocated space, what growth leaves for pins, and pins for deletions.
constexpr uint64_t kMinFreeBytesAfterGrowth = uint64_t{1} << 20;
constexpr uint64_t kMinFreeBytesAfterPin = kMinFreeBytesAfterGrowth / 2;

// A finish cannot be refused. With the set of all objects it can conflict needlessly, but fits.
void drop_write_sets(wire::FinishEpochRequest& finish) {
  if (!finish.has_object_writes() && !finish.has_key_writes()) return;
  finish.clear_object_writes();
  finish.clear_object_writes_fingerprint();
  finish.mutable_key_writes()->Clear();
  finish.mutable_key_writes()->set_has_all_objects(true);
}

// Charges each command with its largest growth, and marks the requests that do not fit.
// After the first refusal of growth, all further growth is refused.
void limit_growth(uint64_t free_bytes, bool& is_refusing_growth, stored::LogEntry& entry) {
  for (stored::Command& command : *entry.mutable_commands()) {
    const auto get_growth = [&] { return consensus::kMaxGrowthFactor * command.ByteSizeLong(); };
    if (command.has_request()) {
      stored::Request& request = *command.mutable_request();
      if (request.message().has_finish_epoch() &&
          free_bytes < get_growth() + kMinFreeBytesAfterPin) {
        drop_write_sets(*request.mutable_message()->mutable_finish_epoch());
      }
      if (is_growth(request.message())) {
        is_refusing_growth |= free_bytes < get_growth() + kMinFreeBytesAfterGrowth;
        request.set_refuses_growth(is_refusing_growth);
      }
      request.set_refuses_pins(free_bytes < get_growth() + kMinFreeBytesAfterPin);
    }
    free_bytes -= std::min(free_bytes, get_growth());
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
  Batch& batch = add_to_batch(command.ByteSizeLong());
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

Proposer::Batch& Proposer::add_to_batch(size_t byte_count) {
  if (batches_.size() == in_flight_count_ ||
      batches_.back().byte_count + byte_count > kTargetBatchBytes) {
    batches_.emplace_back();
  }
  batches_.back().byte_count += byte_count + kRequestOverheadBytes;
  batches_.back().command_bytes += byte_count;
  schedule_submission();
  return batches_.back();
}

// The margin keeps the refusals from alternating with the compactions, which lower the voters'
// bound.
bool Proposer::is_refusing_growth() const {
  if (!is_refusing_growth_) return false;
  const consensus::LogSpace space = log_.get_majority_space();
  return space.is_drive_full && space.free_bytes < kMinFreeBytesAfterGrowth / 4 * 5;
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
    const consensus::LogSpace space = log_.get_majority_space();
    const bool has_space =
        space.free_bytes >= kMinFreeBytesAfterGrowth + consensus::kMaxGrowthFactor *
                                                           batches_[in_flight_count_].command_bytes;
    // The voters preallocate more, or find their drives full, as they store the entries in flight.
    if (!has_space && in_flight_count_ > 0) return;
    stored::LogEntry entry = std::move(batches_[in_flight_count_++].entry);
    is_refusing_growth_ = is_refusing_growth();
    if (space.is_drive_full) limit_growth(space.free_bytes, is_refusing_growth_, entry);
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
