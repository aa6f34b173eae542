#include "protocol/directive_pages.h"

#include <gtest/gtest.h>

#include "runtime/network/network.h"

namespace epochstore {
namespace {

TEST(DirectivePagesTest, ContainerAboveTheFrameLimitArrivesWhole) {
  wire::GroupHistory history;
  for (uint64_t epoch = 1; epoch <= 32; ++epoch) {
    wire::GroupHistory::Commit& commit = *history.add_digests();
    commit.set_epoch(epoch << 56);
    commit.mutable_digest()->set_high(epoch);
    commit.mutable_digest()->set_low(epoch);
  }
  std::vector<std::string> containers;
  for (const uint32_t group_count : {1, 70'000, 1}) {
    wire::ContainerDirective container;
    container.set_container(containers.size() + 1);
    containers.push_back(container.SerializeAsString());
    container.Clear();
    *container.add_groups() = history;
    for (uint32_t group = 0; group < group_count; ++group) {
      container.mutable_groups(0)->set_group(group);
      container.AppendToString(&containers.back());
    }
  }
  ASSERT_GT(containers[1].size(), kMaxFrameHeaderBytes);
  DirectiveAssembler assembler;
  wire::Message message;
  auto progress = DirectiveAssembler::Progress::kIncomplete;
  for (const std::string& page :
       encode_directive_pages({}, containers, /*may_divide_containers=*/true)) {
    EXPECT_LE(page.size(), 3 * kControlPageBytes);
    ASSERT_TRUE(message.ParseFromString(page));
    progress = assembler.add_page(*message.mutable_directive());
  }
  ASSERT_EQ(progress, DirectiveAssembler::Progress::kComplete);
  ASSERT_EQ(message.directive().containers_size(), 3);
  for (int index = 0; index < 3; ++index)
    EXPECT_TRUE(message.directive().containers(index).SerializeAsString() == containers[index]);
}

}  // namespace
}  // namespace epochstore
