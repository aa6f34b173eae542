// The write path of erasure-coded containers, with production nodes.
#include <random>

#include "tests/client_faults/coded_fixture.h"

namespace epochstore::client {
namespace {

using testing::HasSubstr;

using CodedWriteTest = CodedClusterTest;

TEST_F(CodedWriteTest, SendsEachMemberOnlyItsFragments) {
  start_coded_cluster(8);
  const Result<CommitResult> result = commit_array(1);
  ASSERT_EQ(result.status().to_string(), "ok");
  EXPECT_EQ(result->min_copy_count, 3U);
  EXPECT_NEAR(get_counter("client_sent_bytes_total") / kArrayBytes, 1.5, 0.02);
  EXPECT_EQ(verify_array().to_string(), "ok");
}

// The sizes cover whole, staged and large records, and those that compression makes small.
TEST_F(CodedWriteTest, StoresValuesOfAllSizesAfterTheLossOfTwoServers) {
  start_coded_cluster(6);
  std::mt19937 random(1);
  std::map<std::string, std::string> values;
  const auto writer = open_epoch(1);
  const auto object = *run(writer->require_key_value("values"));
  for (int index = 0; index < 400; ++index) {
    std::string& value = values[std::to_string(index)];
    value.resize(random() % (size_t{300} << index % 10), 'v');
    std::generate_n(value.begin(), value.size() * (index % 3) / 2, std::ref(random));
    ASSERT_TRUE(run(writer->put(*object, std::to_string(index), value)).is_ok());
  }
  ASSERT_EQ(run(writer->commit())->min_copy_count, 3U);
  const auto snapshot = *run(container_->acquire_snapshot({}));
  const auto stored = *run(snapshot->open_key_value("values"));
  for (const uint32_t server : {1, 4}) simulation_.isolate_node(*server_nodes_[server]);
  for (const auto& [key, value] : values) {
    const auto actual = run(snapshot->get_many(stored, {&key, 1}));
    ASSERT_EQ(actual.status().to_string(), "ok") << key;
    ASSERT_TRUE(actual->front() == value) << key;
  }
}

TEST_F(CodedWriteTest, CommitsWithoutOneSlotButNotWithoutTwo) {
  start_coded_cluster(6);
  simulation_.isolate_node(*server_nodes_[0]);
  EXPECT_EQ(commit_array(1)->min_copy_count, 2U);
  EXPECT_EQ(verify_array().to_string(), "ok");
  simulation_.isolate_node(*server_nodes_[1]);
  EXPECT_THAT(commit_array(2).status().message(),
              testing::AllOf(HasSubstr("only 4 of the 6 replicas"), HasSubstr("needs 5 slots")));
}

TEST_F(CodedWriteTest, RelaysTheFragmentsOfMembersThatOnlyTheClientCannotReach) {
  start_coded_cluster(6);
  for (const uint32_t server : {0, 2, 3}) disconnect_from_client(*server_nodes_[server]);
  ASSERT_EQ(commit_array(1).status().to_string(), "ok");
  EXPECT_GT(sum_metric("relayed_bytes_total"), kArrayBytes / 2);
  for (const uint32_t server : {0, 2, 3}) {
    simulation_.get_network().unblock_link(server_nodes_[server]->get_host(),
                                           client_node_.get_host());
  }
  simulation_.isolate_node(*server_nodes_[1]);
  EXPECT_EQ(verify_array().to_string(), "ok");
}

TEST_F(CodedWriteTest, QuotaCountsOneCopy) {
  start_coded_cluster(6, {.quota_bytes = kArrayBytes / 8 * 9});
  EXPECT_EQ(commit_array(1).status().to_string(), "ok");
  container_ =
      *run(core_->create_container("small", {.quota_bytes = kArrayBytes / 8 * 7, .code = "4+2"}));
  EXPECT_THAT(commit_array(1).status().message(), HasSubstr("quota"));
}

}  // namespace
}  // namespace epochstore::client
