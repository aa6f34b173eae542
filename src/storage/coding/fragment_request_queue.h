#pragma once

#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "runtime/runtime.h"
#include "storage/fragment_source.h"

namespace epochstore::storage {

// The store's only caller of the FragmentSource. The requests of one loop step to one slot share a
// call, and concurrent requests for one fragment share its transfer. While a slot has an unanswered
// call, small requests wait for its end, so that the calls grow with the load instead of their
// count.
class FragmentRequestQueue {
 public:
  using BytesResult = Result<std::optional<Buffer>>;  // Empty if the member lacks the bytes.

  struct Destination {
    ReplicaId replica;
    uint32_t slot = 0;
    TrafficClass traffic_class = TrafficClass::kClient;

    auto operator<=>(const Destination&) const = default;
  };

  explicit FragmentRequestQueue(Runtime& runtime) : runtime_(runtime) {}

  // The requests that the previous source has not answered fail with kUnavailable.
  void set_source(FragmentSource* source);
  bool is_responsive(ReplicaId replica, uint32_t slot) const {
    return source_ != nullptr && source_->is_responsive(replica, slot);
  }
  // Neither verifies the result.
  Completion<BytesResult> fetch_fragment(const Destination& destination, FragmentId id);
  Completion<BytesResult> fetch_plain_data(const Destination& destination, PlainRead read);

 private:
  // The number is the hash of a FragmentId, or the ordinal of a PlainRead.
  using RequestKey = std::tuple<Destination, bool /*is_plain*/, uint64_t>;

  struct Outbox {
    std::vector<FragmentId> ids;
    size_t byte_count = 0;
    uint32_t call_count = 0;  // Those that are unanswered.
  };

  void schedule_sends();
  void schedule_outbox(const Destination& destination, const Outbox& outbox);
  Task<> send_fragment_requests(Destination destination, std::vector<FragmentId> ids);
  Task<> send_plain_read(RequestKey key, PlainRead read);
  void finish_request(const RequestKey& key, const BytesResult& result);

  Runtime& runtime_;
  FragmentSource* source_ = nullptr;
  std::map<RequestKey, std::vector<Callback<BytesResult>>> waiters_;
  std::map<Destination, Outbox> outboxes_;
  std::set<Destination> ready_destinations_;  // Their outboxes are sent in the next step.
  std::vector<Callback<BytesResult>> cancelled_waiters_;
  uint64_t plain_read_count_ = 0;
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<TaskScope> source_tasks_;  // Null without a source.
};

}  // namespace epochstore::storage
