#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "epochstore/status.h"
#include "migration/log_v8/stored.pb.h"

namespace epochstore::migration::log_v8 {

using Reply = Result<wire::Message>;

// The results of each caller's pending calls; see wire::CallIdentity. A caller is forgotten after a
// time. Each of its requests has a position below that of its last one, so refusing all requests
// below that position excludes their late copies.
class CallTable {
 public:
  // A caller is kept for kRetentionMs of uptime, and while it is among the kMinCallerCount latest.
  static constexpr uint64_t kRetentionMs = uint64_t{15} * 60'000;
  static constexpr size_t kMinCallerCount = 4096;
  static constexpr size_t kMaxBytes = size_t{64} << 20;  // Overrides both.

  CallTable() = default;
  explicit CallTable(const stored::CallTable& saved);
  CallTable(const CallTable& other) : CallTable(other.save_state()) {}
  CallTable(CallTable&&) = default;
  CallTable& operator=(CallTable&&) = default;
  stored::CallTable save_state() const;

  uint64_t get_call_count() const { return call_count_; }
  // Whether a call that began at `position` may have applied without leaving its result here.
  bool may_have_forgotten(const wire::LogPosition& position) const {
    return position.call_count() < min_call_count_;
  }

  // Precedes each request with a call. Returns the reply if the call has ended or has a result.
  std::optional<Reply> admit_call(uint64_t credential, const wire::CallIdentity& call,
                                  uint64_t uptime_ms);
  // Forgets all but the kMinCallerCount latest callers, for a state that must not grow.
  void evict_surplus_callers() { evict_callers(UINT64_MAX); }
  // For the caller that was admitted last.
  void record_result(uint64_t sequence, const Reply& reply);

 private:
  struct Caller {
    uint64_t key = 0;  // Covers the credential, so that no credential ends another's calls.
    uint64_t first_pending_sequence = 0;
    uint64_t call_count = 0;                    // Of the table after the caller's last request.
    uint64_t uptime_ms = 0;                     // Likewise.
    std::map<uint64_t, std::string> responses;  // By sequence.
  };

  Caller& move_to_back(uint64_t key);
  void end_calls(Caller& caller, uint64_t first_pending_sequence);
  void add_response(uint64_t sequence, std::string response);
  void evict_callers(uint64_t uptime_ms);

  uint64_t call_count_ = 0;
  uint64_t min_call_count_ = 0;
  size_t byte_count_ = 0;
  std::list<Caller> callers_;                                        // Least recent first.
  std::unordered_map<uint64_t, std::list<Caller>::iterator> index_;  // Never iterated.
};

}  // namespace epochstore::migration::log_v8
