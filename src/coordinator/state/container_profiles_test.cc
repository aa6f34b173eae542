#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "coordinator/placement/server_loads.h"
#include "coordinator/state/state_machine.h"
#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

using ::testing::ElementsAre;
using wire::EpochProfile;

constexpr uint64_t kStartUnixMs = 1'000'000;

// Times are in milliseconds after kStartUnixMs. The state passes through a snapshot after every
// command.
class ProfileTest : public ::testing::Test {
 protected:
  ProfileTest() {
    stored::Command format;
    *format.mutable_format() = *make_initial_map(make_cluster(3, 1));
    apply_command(format, 0);
    apply_request(parse_text("create_container <name: 'ocean'>"), 0);
  }

  void apply_command(const stored::Command& command, int64_t time_ms) {
    Changes changes;
    EXPECT_THAT(state_.apply_command(command, kStartUnixMs + time_ms, changes), is_ok());
    state_ = *StateMachine::restore_snapshot(save_snapshot(state_));
  }
  void apply_request(const wire::Message& request, int64_t time_ms) {
    apply_command(make_request_command({}, request), time_ms);
  }

  void join_rank(EpochNumber epoch, uint32_t rank, uint32_t writer_count, int64_t time_ms,
                 const std::string& host = "host") {
    wire::Message request = make_join(epoch, rank, writer_count);
    request.mutable_join_epoch()->mutable_process()->set_host(host);
    apply_request(request, time_ms);
  }
  void finish_rank(EpochNumber epoch, uint32_t rank, int64_t time_ms) {
    wire::Message request = make_finish(epoch, rank);
    *request.mutable_finish_epoch()->mutable_ranks(0)->mutable_cost() =
        parse_text<wire::WriteCost>("logical_bytes: 100 stored_bytes: 60 server_wait_ms: {}", rank);
    apply_request(request, time_ms);
  }
  void commit_epoch(EpochNumber epoch, int64_t time_ms) {
    apply_command(
        parse_text<stored::Command>("commit_epoch <container: 1 epoch: {} base_epoch: {}>", epoch,
                                    get_container().get_committed_epoch()),
        time_ms);
  }

  const Container& get_container() const { return state_.get_containers().at(1); }
  std::optional<EpochProfile> find_profile(EpochNumber epoch, int64_t time_ms = 0) const {
    return get_container().describe_profile(epoch, kStartUnixMs + time_ms);
  }
  std::vector<uint64_t> list_phases(EpochNumber epoch, int64_t time_ms = 0) const {
    const EpochProfile profile = find_profile(epoch, time_ms).value();
    return {profile.join_ms(), profile.write_ms(), profile.queue_ms(), profile.certify_ms()};
  }

  StateMachine state_;
};

TEST_F(ProfileTest, DividesTheTimeIntoPhases) {
  join_rank(1, 0, 1, 0);
  join_rank(2, 0, 2, 100);
  EXPECT_THAT(list_phases(2, 105), ElementsAre(5, 0, 0, 0));
  join_rank(2, 1, 2, 110);
  finish_rank(2, 1, 120);
  EXPECT_THAT(list_phases(2, 125), ElementsAre(10, 15, 0, 0));
  finish_rank(2, 0, 130);
  EXPECT_THAT(list_phases(2, 150), ElementsAre(10, 20, 20, 0));
  apply_request(make_abort(1), 160);
  commit_epoch(2, 200);
  EXPECT_THAT(list_phases(2, 9999), ElementsAre(10, 20, 30, 40));
  EXPECT_THAT(list_phases(1), ElementsAre(0, 160, 0, 0));
}

TEST_F(ProfileTest, PhasesAreNotNegativeIfTheClockGoesBack) {
  join_rank(1, 0, 2, 100);
  join_rank(1, 1, 2, 500);
  finish_rank(1, 0, 50);
  finish_rank(1, 1, 300);
  commit_epoch(1, 400);
  EXPECT_THAT(list_phases(1), ElementsAre(300, 0, 0, 0));
}

TEST_F(ProfileTest, AnAbortRanksTheHostsWithUnfinishedRanksFirst) {
  join_rank(1, 0, 3, 0, "finished");
  join_rank(1, 1, 3, 0, "stalled");
  finish_rank(1, 0, 10);
  apply_request(make_abort(1), 20);
  const EpochProfile profile = find_profile(1).value();
  EXPECT_EQ(profile.slowest_hosts(0).host(), "stalled");
  EXPECT_EQ(profile.cost().logical_bytes(), 100);
  EXPECT_FALSE(profile.has_median_finish_ms());
}

TEST_F(ProfileTest, KeepsTheLastProfilesAndTotalsOfAll) {
  constexpr EpochNumber kEpochCount = ProfileHistory::kMaxProfileCount + 2;
  for (EpochNumber epoch = 1; epoch <= kEpochCount; ++epoch) {
    join_rank(epoch, 0, 1, 0);
    finish_rank(epoch, 0, 0);
    epoch == 1 ? apply_request(make_abort(epoch), 7) : commit_epoch(epoch, 9);
  }
  EXPECT_FALSE(find_profile(2));
  EXPECT_TRUE(find_profile(3));
  const wire::EpochTotals& totals = get_container().get_epoch_totals();
  EXPECT_EQ(totals.aborted_count(), 1);
  EXPECT_EQ(totals.last_abort_unix_ms(), kStartUnixMs + 7);
  EXPECT_EQ(totals.committed_count(), kEpochCount - 1);
  EXPECT_EQ(totals.committed_cost().stored_bytes(), 60 * (kEpochCount - 1));
}

RC_GTEST_FIXTURE_PROP(ProfileTest, ListsTheLastRanksAndHostsAndCountsRetriesOnce, ()) {
  const auto writer_count = *rc::gen::inRange<uint32_t>(1, 30);
  const auto hosts =
      *rc::gen::container<std::vector<char>>(writer_count, rc::gen::inRange('a', 'j'));
  std::vector<uint32_t> ranks(writer_count);  // In the order of their finishes.
  std::iota(ranks.begin(), ranks.end(), 0);
  for (uint32_t& rank : ranks) std::swap(rank, ranks[*rc::gen::inRange(0U, writer_count)]);
  for (uint32_t rank = 0; rank < writer_count; ++rank) {
    for (const int delay_ms : {0, 1})
      join_rank(1, rank, writer_count, rank + delay_ms, {hosts[rank]});
  }
  for (uint32_t index = 0; index < writer_count; ++index) {
    for (const int delay_ms : {100, 101}) finish_rank(1, ranks[index], index + delay_ms);
  }
  commit_epoch(1, 200);

  const EpochProfile profile = find_profile(1).value();
  RC_ASSERT(profile.cost().logical_bytes() == 100U * writer_count);
  RC_ASSERT(profile.median_finish_ms() == 100 + (writer_count - 1) / 2);
  RC_ASSERT(profile.last_joined_rank().rank() == writer_count - 1);
  std::string expected_hosts;
  for (int index = 0; index < std::ssize(ranks); ++index) {
    const uint32_t rank = ranks.rbegin()[index];
    if (expected_hosts.find(hosts[rank]) == std::string::npos) expected_hosts += hosts[rank];
    if (index >= int{kProfileEntryCount}) continue;
    const EpochProfile::Rank& listed = profile.slowest_ranks().at(index);
    RC_ASSERT(listed.rank() == rank && listed.join_ms() == rank && listed.pid() == 300 + rank);
    RC_ASSERT(listed.finish_ms() == 99 + writer_count - index);
  }
  std::string listed_hosts;
  for (const EpochProfile::Host& host : profile.slowest_hosts()) {
    listed_hosts += host.host();
    const uint64_t rank_count = std::ranges::count(hosts, host.host().front());
    RC_ASSERT(host.joined_count() == rank_count && host.cost().stored_bytes() == 60 * rank_count);
  }
  RC_ASSERT(listed_hosts == expected_hosts.substr(0, kProfileEntryCount));
}

}  // namespace
}  // namespace epochstore::coordinator
