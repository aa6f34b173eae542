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
  const auto make_malformed_error = [&] {
    return make_error(ErrorCode::kCorruption, "the agent's results for {} items are malformed",
                      results.indexes_size());
  };
  if (results.indexes_size() != results.byte_counts_size()) return make_malformed_error();
  auto buffer = buffers.begin();
  size_t offset = 0;
  for (int position = 0; const uint32_t index : results.indexes()) {
    if (index >= sent.item_indexes.size()) return make_malformed_error();
    const int64_t byte_count = results.byte_counts(position++);
    std::optional<RegionData> data;
    if (byte_count >= 0) data.emplace();
    if (byte_count > 0) {
      if (buffer == buffers.end() || std::cmp_greater(byte_count, buffer->size() - offset)) {
        return make_malformed_error();
      }
      data->bytes = buffer->slice(offset, static_cast<size_t>(byte_count));
      offset += data->bytes.size();
      if (offset == buffer->size()) {
        ++buffer;
        offset = 0;
      }
    }
    if (const auto records = results.records().find(index);
        data && records != results.records().end()) {
      data = RegionData::split_bytes(records->second.records(), data->bytes);
      if (!data) return make_malformed_error();
    }
    if (const auto omitted = results.omitted_value_bytes().find(index);
        data && omitted != results.omitted_value_bytes().end()) {
      data->omitted_value_bytes = omitted->second;
    }
    sent.call->complete_item(sent.item_indexes[index], std::move(data));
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
