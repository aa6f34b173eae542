#include "migration/log_v8/call_table.h"

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"
#include "common/lookup.h"
#include "migration/log_v8/definitions.h"

namespace epochstore::migration::log_v8 {
namespace {

constexpr size_t kEntryOverheadBytes = 96;  // Of a caller, and of a response.

}  // namespace

CallTable::CallTable(const stored::CallTable& saved)
    : call_count_(saved.call_count()), min_call_count_(saved.min_call_count()) {
  for (const stored::CallTable::Caller& entry : saved.callers()) {
    Caller& caller = move_to_back(entry.key());
    caller.first_pending_sequence = entry.first_pending_sequence();
    caller.call_count = entry.call_count();
    caller.uptime_ms = entry.uptime_ms();
    for (const auto& result : entry.results()) add_response(result.sequence(), result.response());
  }
}

stored::CallTable CallTable::save_state() const {
  stored::CallTable saved;
  saved.set_call_count(call_count_);
  saved.set_min_call_count(min_call_count_);
  for (const Caller& caller : callers_) {
    stored::CallTable::Caller& entry = *saved.add_callers();
    entry.set_key(caller.key);
    entry.set_first_pending_sequence(caller.first_pending_sequence);
    entry.set_call_count(caller.call_count);
    entry.set_uptime_ms(caller.uptime_ms);
    for (const auto& [sequence, response] : caller.responses) {
      stored::CallTable::Result& result = *entry.add_results();
      result.set_sequence(sequence);
      result.set_response(response);
    }
  }
  return saved;
}

std::optional<Reply> CallTable::admit_call(uint64_t credential, const wire::CallIdentity& call,
                                           uint64_t uptime_ms) {
  evict_callers(uptime_ms);
  std::string identity;
  append_fixed(identity, credential);
  append_fixed(identity, call.caller());
  Caller& caller = move_to_back(compute_hash64(identity));
  caller.call_count = ++call_count_;
  caller.uptime_ms = uptime_ms;
  end_calls(caller, call.first_pending_sequence());
  for (const uint64_t sequence : call.abandoned_sequences()) {
    if (sequence < caller.first_pending_sequence || caller.responses.contains(sequence)) continue;
    record_result(sequence, make_error(ErrorCode::kFenced, "call {} was abandoned", sequence));
  }
  if (!call.has_position()) return std::nullopt;
  if (call.sequence() < caller.first_pending_sequence) {
    return make_error(ErrorCode::kFenced, "call {} has ended: first_pending_sequence is {}",
                      call.sequence(), caller.first_pending_sequence);
  }
  const std::string* encoded = find_or_null(caller.responses, call.sequence());
  if (!encoded) return std::nullopt;
  wire::Message response;
  EPOCHSTORE_CHECK(response.ParseFromString(*encoded));
  return response.has_error() ? Reply(decode_error(response.error())) : Reply(std::move(response));
}

void CallTable::record_result(uint64_t sequence, const Reply& reply) {
  wire::Message refusal;
  if (!reply.is_ok()) *refusal.mutable_error() = encode_error(reply.status());
  add_response(sequence, (reply.is_ok() ? *reply : refusal).SerializeAsString());
}

CallTable::Caller& CallTable::move_to_back(uint64_t key) {
  const auto [entry, is_new] = index_.try_emplace(key);
  if (is_new) {
    entry->second = callers_.insert(callers_.end(), {.key = key});
    byte_count_ += kEntryOverheadBytes;
  } else {
    callers_.splice(callers_.end(), callers_, entry->second);
  }
  return callers_.back();
}

void CallTable::end_calls(Caller& caller, uint64_t first_pending_sequence) {
  caller.first_pending_sequence = std::max(caller.first_pending_sequence, first_pending_sequence);
  auto& responses = caller.responses;
  while (!responses.empty() && responses.begin()->first < first_pending_sequence) {
    byte_count_ -= kEntryOverheadBytes + responses.extract(responses.begin()).mapped().size();
  }
}

void CallTable::add_response(uint64_t sequence, std::string response) {
  byte_count_ += kEntryOverheadBytes + response.size();
  callers_.back().responses.emplace(sequence, std::move(response));
}

void CallTable::evict_callers(uint64_t uptime_ms) {
  while (byte_count_ > kMaxBytes || (callers_.size() > kMinCallerCount &&
                                     callers_.front().uptime_ms + kRetentionMs < uptime_ms)) {
    const Caller& oldest = callers_.front();
    for (const auto& [sequence, response] : oldest.responses) {
      byte_count_ -= kEntryOverheadBytes + response.size();
    }
    byte_count_ -= kEntryOverheadBytes;
    min_call_count_ = oldest.call_count;
    index_.erase(oldest.key);
    callers_.pop_front();
  }
}

}  // namespace epochstore::migration::log_v8
