#pragma once

#include "protocol/coding/test_batches.h"
#include "protocol/compression/region_decoder.h"
#include "storage/test_store.h"

namespace epochstore::storage::testing {

// One member of a group. As its FragmentSource, it calls the other members' stores directly.
class TestMember final : public FragmentSource {
 public:
  using Group = std::vector<std::unique_ptr<TestMember>>;  // By slot.

  static constexpr auto kTimeout = std::chrono::seconds(2);

  // Takes the next slot of `group`.
  TestMember(simulation::Simulation& simulation, const Group& group, TestOptions options)
      : slot(static_cast<uint32_t>(group.size())),
        store(simulation, fmt::format("slot{}", slot), options),
        group_(group) {
    store.set_fragment_source(this);
  }
  ~TestMember() override { store.set_fragment_source(nullptr); }

  void set_retained_epochs(EpochNumber committed_epoch, std::vector<EpochNumber> epochs) {
    known_committed_epoch_ = committed_epoch;
    known_retained_epochs_ = epochs;
    store->set_retained_epochs(kContainer, committed_epoch, std::move(epochs));
  }

  // As a server does at its first directive after a restart.
  void repeat_retained_epochs() {
    store->set_retained_epochs(kContainer, known_committed_epoch_, known_retained_epochs_);
  }

  // Whether its aggregation preserves the view at the committed `epoch`.
  bool has_view(ReplicaId replica, EpochNumber epoch) const {
    return can_serve(replica, epoch) ||
           epoch == store->get_replica_state(replica).installed_through;
  }

  bool can_serve(ReplicaId replica, EpochNumber epoch) const {
    return store->get_replica_state(replica).installed_through >= epoch &&
           (epoch > known_committed_epoch_ ||
            std::ranges::binary_search(known_retained_epochs_, epoch));
  }

  bool is_responsive(ReplicaId /*replica*/, uint32_t peer_slot) const override {
    return !group_.at(peer_slot)->is_suspected;
  }
  Task<Result<FragmentList>> fetch_fragments(ReplicaId replica, uint32_t peer_slot,
                                             std::vector<FragmentId> ids,
                                             TrafficClass traffic_class) override {
    TestMember& peer = *group_.at(peer_slot);
    return call_peer(peer, peer.answer_fragments(replica, std::move(ids), traffic_class));
  }
  Task<Result<std::optional<Buffer>>> fetch_plain_data(ReplicaId replica, uint32_t peer_slot,
                                                       PlainRead read,
                                                       TrafficClass /*traffic_class*/) override {
    TestMember& peer = *group_.at(peer_slot);
    return call_peer(peer, peer.answer_plain_read(replica, std::move(read)));
  }

  const uint32_t slot;
  TestStore store;
  bool is_silent = false;     // Calls to it time out.
  bool is_suspected = false;  // The others expect that.
  bool corrupts_answers = false;
  size_t received_call_count = 0;

 private:
  template <typename T>
  Task<Result<T>> call_peer(TestMember& peer, Task<Result<T>> answer) {
    EXPECT_NE(&peer, this);
    ++peer.received_call_count;
    Completion<Result<T>> completion;
    const auto timer =
        store.get_runtime().start_timer(kTimeout, [callback = completion.make_callback()] {
          callback(Status(ErrorCode::kUnavailable, "the member is silent"));
        });
    if (!peer.is_silent && peer.store.is_open())
      peer.store.get_tasks().spawn(std::move(answer), completion.make_callback());
    Result<T> result = co_await completion;
    co_await store.get_runtime().sleep_for(std::chrono::microseconds(100));
    co_return result;
  }

  Task<Result<FragmentList>> answer_fragments(ReplicaId replica, std::vector<FragmentId> ids,
                                              TrafficClass traffic_class) {
    FragmentList fragments = co_await store->read_fragments(replica, std::move(ids), traffic_class);
    for (std::optional<Buffer>& fragment : fragments) {
      if (!fragment || !corrupts_answers) continue;
      fragment = Buffer::copy_from(fragment->view());
      fragment->data()[fragment->size() - 1] ^= 1;
    }
    co_return fragments;
  }

  Task<Result<std::optional<Buffer>>> answer_plain_read(ReplicaId replica, PlainRead read) {
    if (read.skips_lagging_members &&
        store->get_replica_state(replica).installed_through < read.epoch) {
      co_return std::optional<Buffer>();
    }
    if (!can_serve(replica, read.epoch))
      co_return Status(ErrorCode::kUnavailable, "the member lacks the epoch");
    const std::shared_ptr<View> view =
        store->open_view(replica, read.epoch, {.is_local_only = true});
    Result<Buffer> data = Buffer();
    if (!read.is_value) {
      data = co_await view->read_chunk(read.object, read.key, read.runs, std::string(1, '\0'));
    } else if (const Result<RegionData> range =
                   co_await view->read_value_range(read.object, read.key, read.runs.front());
               range.is_ok()) {
      data = decode_region_data({.byte_count = count_bytes(read.runs), .parts = {&*range, 1}},
                                store.get_runtime().get_buffer_pool());
    } else {
      data = range.status();
    }
    if (data.is_ok()) co_return std::optional(*data);
    const ErrorCode code = data.status().code();
    if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruption)
      co_return std::optional<Buffer>();
    co_return Status(ErrorCode::kUnavailable, data.status().message());
  }

  const Group& group_;
  EpochNumber known_committed_epoch_ = 0;
  std::vector<EpochNumber> known_retained_epochs_;
};

// Like make_batch(), but returns the batch of each slot.
inline std::vector<Batch> make_slot_batches(const BatchHeader& header,
                                            std::vector<OwnedRecord>& records,
                                            const TestCoding& coding, uint64_t first_sequence = 0) {
  std::vector<Record> views;
  for (OwnedRecord& record : records) {
    record.order = {header.epoch, header.key.rank, first_sequence++};
    views.push_back(record.get_record());
  }
  return build_slot_batches(header, views, coding);
}

}  // namespace epochstore::storage::testing
