#include "storage/coding/fragment_request_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace epochstore::storage {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

// As the FragmentSource, it answers each call after 100 ms, without any fragment.
class FragmentRequestQueueTest : public ::testing::Test, public FragmentSource {
 protected:
  FragmentRequestQueueTest() { queue_.set_source(this); }

  bool is_responsive(ReplicaId /*replica*/, uint32_t /*slot*/) const override { return true; }
  Task<Result<FragmentList>> fetch_fragments(ReplicaId /*replica*/, uint32_t /*slot*/,
                                             std::vector<FragmentId> ids,
                                             TrafficClass /*traffic_class*/) override {
    call_sizes_.push_back(ids.size());
    co_await node_.sleep_for(100ms);
    co_return FragmentList(ids.size());
  }
  Task<Result<std::optional<Buffer>>> fetch_plain_data(ReplicaId /*replica*/, uint32_t /*slot*/,
                                                       PlainRead /*read*/,
                                                       TrafficClass /*traffic_class*/) override {
    co_return std::optional<Buffer>();
  }

  // Requests one fragment per millisecond, and waits for all of them.
  void fetch_in_turn(uint32_t fragment_count, uint32_t byte_count, uint32_t slot_count) {
    std::vector<Completion<FragmentRequestQueue::BytesResult>> results;
    for (uint32_t index = 0; index < fragment_count; ++index) {
      results.push_back(queue_.fetch_fragment({.slot = index % slot_count},
                                              {.checksum = index, .byte_count = byte_count}));
      simulation_.run_for(1ms);
    }
    for (auto& result : results) EXPECT_TRUE(simulation_.run_task(std::move(result)).is_ok());
  }

  std::vector<size_t> call_sizes_;

 private:
  simulation::Simulation simulation_{1};
  simulation::SimulatedNode& node_ = simulation_.add_node("server");
  FragmentRequestQueue queue_{node_};
};

TEST_F(FragmentRequestQueueTest, SmallFragmentsWaitForTheUnansweredCall) {
  fetch_in_turn(10, 4096, 1);
  EXPECT_THAT(call_sizes_, ElementsAre(1, 9));
}

TEST_F(FragmentRequestQueueTest, ALargeCallDoesNotWait) {
  fetch_in_turn(6, 32 << 10, 1);
  EXPECT_THAT(call_sizes_, ElementsAre(1, 2, 2, 1));
}

TEST_F(FragmentRequestQueueTest, SlotsDoNotWaitForEachOther) {
  fetch_in_turn(6, 4096, 2);
  EXPECT_THAT(call_sizes_, ElementsAre(1, 1, 2, 2));
}

}  // namespace
}  // namespace epochstore::storage
