#include "client/agent/agent_reads.h"

#include "common/error.h"

namespace epochstore::client {
namespace {

// A report visits all calls.
constexpr Duration kMinReportInterval = std::chrono::milliseconds(100);

}  // namespace

void AgentReads::send_call(std::shared_ptr<ReadCall> call) {
  const ReadCall::Request& request = call->request;
  wire::AgentMessage message;
  wire::AgentMessage::Read& read = *message.mutable_read();
  read.set_id(next_id_++);
  read.set_should_spread(request.target.policy == ReplicaPolicy::kSpread);
  read.set_unreachable_timeout_ns(request.unreachable_timeout.count());
  *read.mutable_request()->mutable_view() = request.target.encode_view();
  const uint32_t object_index = append_read_object(*read.mutable_request(), request.target);
  SentCall& sent = calls_[read.id()];
  for (uint32_t index = 0; index < request.items.size(); ++index) {
    if (!call->is_pending(index)) continue;
    sent.item_indexes.push_back(index);
    append_read_item(*read.mutable_request(), object_index, request.items[index]);
    read.add_byte_counts(request.items[index].byte_count);
  }
  sent.call = std::move(call);
  agent_.send_message(std::move(message));
}

void AgentReads::accept_results(const wire::AgentMessage::ReadResults& results,
                                const BufferList& buffers) {
  const auto sent = calls_.find(results.id());
  if (sent == calls_.end()) return;
  ReadCall& call = *sent->second.call;
  if (Status status = complete_items(sent->second, results, buffers); !status.is_ok()) {
    call.fail_items(std::move(status));
  }
  if (call.is_ended()) calls_.erase(sent);
}

Status AgentReads::complete_items(const SentCall& sent,
                                  const wire::AgentMessage::ReadResults& results,
                                  const BufferList& buffers) {
  auto next_buffer = buffers.begin();
  Buffer rest;
  for (const wire::AgentMessage::ReadResults::Item& item : results.items()) {
    if (rest.empty() && item.byte_count() != 0 && next_buffer != buffers.end()) {
      rest = *next_buffer++;
    }
    if (item.index() >= sent.item_indexes.size() || item.byte_count() > rest.size()) {
      return make_error(ErrorCode::kCorruption, "the agent's result for item {} is malformed",
                        item.index());
    }
    std::optional<RegionData> data;
    if (item.has_byte_count()) {
      data = {rest.slice(0, item.byte_count()),
              {item.compressed_records().begin(), item.compressed_records().end()}};
      rest = rest.slice(item.byte_count(), rest.size() - item.byte_count());
    }
    sent.call->complete_item(sent.item_indexes[item.index()], std::move(data));
  }
  return results.has_error() ? decode_error(results.error()) : Status();
}

void AgentReads::report_cancelled_calls() {
  const Time now = runtime_.get_time();
  if (calls_.empty() || now < next_report_time_) return;
  next_report_time_ = now + kMinReportInterval;
  for (auto sent = calls_.begin(); sent != calls_.end();) {
    sent->second.call->poll_cancellation();
    if (!sent->second.call->is_ended()) {
      ++sent;
      continue;
    }
    wire::AgentMessage message;
    message.set_cancel_read(sent->first);
    agent_.send_message(std::move(message));
    sent = calls_.erase(sent);
  }
}

std::vector<std::shared_ptr<ReadCall>> AgentReads::take_calls() {
  std::vector<std::shared_ptr<ReadCall>> calls;
  for (auto& [id, sent] : std::exchange(calls_, {})) calls.push_back(std::move(sent.call));
  return calls;
}

}  // namespace epochstore::client
