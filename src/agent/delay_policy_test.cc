#include "agent/delay_policy.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace epochstore::agent {
namespace {

using namespace std::chrono_literals;

enum class Step : uint8_t { kWait, kClaim, kFinish };

wire::Message make_request(Step step, uint64_t client_id) {
  wire::Message request;
  request.mutable_route()->set_client_id(client_id);
  if (step == Step::kWait) request.mutable_get_epoch()->set_wait_for_decision(true);
  if (step == Step::kClaim) request.mutable_claim_declarations();
  if (step == Step::kFinish) request.mutable_finish_epoch();
  return request;
}

// No timer fires here, so a process whose claim is held stays blocked until a later call is not
// held.
RC_GTEST_PROP(DelayPolicyTest, AnEpochEndsInTwoBurstsWithoutWaitingForATimer, ()) {
  DelayPolicy policy;
  const auto is_held = [&](Step step, uint64_t client) {
    return policy.admit_call(make_request(step, client), 30s, 200) > 10ms;
  };
  std::vector<std::pair<Step, uint64_t>> ready;
  for (const bool has_claim : *rc::gen::nonEmpty<std::vector<bool>>()) {
    RC_ASSERT(!is_held(Step::kWait, ready.size()));
    ready.emplace_back(has_claim ? Step::kClaim : Step::kFinish, ready.size());
  }
  std::vector<std::pair<Step, uint64_t>> held;
  int burst_count = 0;
  while (!ready.empty()) {
    std::swap(ready.back(), ready[*rc::gen::inRange<size_t>(0, ready.size())]);
    held.push_back(ready.back());
    ready.pop_back();
    if (is_held(held.back().first, held.back().second)) continue;
    ++burst_count;
    for (const auto& [step, client] : std::exchange(held, {})) {
      if (step == Step::kClaim) ready.emplace_back(Step::kFinish, client);
    }
  }
  RC_ASSERT(held.empty());
  RC_ASSERT(burst_count <= 2);
}

TEST(DelayPolicyTest, AProcessThatHasLeftDelaysNoFinish) {
  DelayPolicy policy;
  for (const uint64_t client : {1, 2})
    policy.admit_call(make_request(Step::kWait, client), 30s, 200);
  policy.end_call(make_request(Step::kWait, 2));
  EXPECT_EQ(policy.admit_call(make_request(Step::kFinish, 1), 30s, 200), 10ms);
}

}  // namespace
}  // namespace epochstore::agent
