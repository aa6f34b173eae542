#include "coordinator/leader/skip_order.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>
#include <set>

namespace epochstore::coordinator {
namespace {

using testing::ElementsAre;

constexpr ServerId kFirst(7);
constexpr ServerId kSecond(3);

class SkipOrderTest : public testing::Test {
 protected:
  // Returns the servers in the order in which writers skip them.
  std::vector<ServerId> update(std::vector<ServerId> suspected, std::vector<ServerId> slow) {
    order_.update({suspected, slow, has_open_epoch_,
                   [&](ServerId server) { return very_slow_.contains(server); },
                   [&](ServerId server) { return catching_up_.contains(server); }});
    wire::HeartbeatResponse response;
    order_.describe(response);
    std::multimap<uint32_t, ServerId> servers;
    for (int index = 0; index < response.skipped_servers_size(); ++index) {
      servers.emplace(response.skip_orders(index), response.skipped_servers(index));
    }
    const auto ids = std::views::values(servers);
    return {ids.begin(), ids.end()};
  }

  SkipOrder order_;
  bool has_open_epoch_ = true;
  std::set<ServerId> very_slow_;
  std::set<ServerId> catching_up_;
};

TEST_F(SkipOrderTest, AServerStaysFirstUntilItHasCaughtUpAfterACommit) {
  update({kFirst}, {});
  EXPECT_THAT(update({}, {kSecond}), ElementsAre(kFirst, kSecond));
  order_.handle_commit();
  catching_up_ = {kFirst};
  EXPECT_THAT(update({}, {kSecond}), ElementsAre(kFirst, kSecond));
  catching_up_ = {};
  EXPECT_THAT(update({}, {kSecond}), ElementsAre(kSecond));
}

TEST_F(SkipOrderTest, AnOutageWithoutAnOpenEpochLeavesNoEntry) {
  has_open_epoch_ = false;
  update({kFirst}, {});
  update({}, {});
  has_open_epoch_ = true;
  EXPECT_THAT(update({}, {kSecond}), ElementsAre(kSecond));
}

TEST_F(SkipOrderTest, AVerySlowServerComesFirst) {
  update({kFirst}, {});
  very_slow_ = {kSecond};
  EXPECT_THAT(update({}, {kSecond}), ElementsAre(kSecond, kFirst));
}

TEST_F(SkipOrderTest, SlowServersKeepTheirOrder) {
  update({}, {kFirst});
  update({}, {kFirst, kSecond});
  very_slow_ = {kSecond};
  EXPECT_THAT(update({}, {kFirst, kSecond}), ElementsAre(kFirst, kSecond));
}

TEST_F(SkipOrderTest, VerySlowServersAreOrderedByTheirVerdicts) {
  very_slow_ = {kFirst, kSecond};
  update({}, {kFirst});
  EXPECT_THAT(update({}, {kFirst, kSecond}), ElementsAre(kFirst, kSecond));
}

}  // namespace
}  // namespace epochstore::coordinator
