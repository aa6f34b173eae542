#include <gtest/gtest-spi.h>

#include "client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

TEST_F(ClientFaultsTest, KnownIssueAbortedCheckpointReportsTheStoredChunkShape) {
  start_cluster(3);
  ASSERT_TRUE(commit_array(1).is_ok());
  ClientCore core(client_node_, cluster_, CoreOptions{kWriteBufferBytes, 10s});
  const ContainerClient container = *run(core.open_container("test"));
  const auto checkpoint = *run(container.open_epoch(2, {"run"}));
  checkpoint->defer_abort_to_commit();
  for (SimulatedNode* node : server_nodes_) node->pause();
  const auto array = run(checkpoint->require_array("array", {kSpec.data_type, kSpec.shape}));
  ASSERT_TRUE(array.is_ok());
  const Shape chunk_shape = (*array)->array->chunk_shape;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chunk_shape, kSpec.chunk_shape), "chunk_shape");
}

}  // namespace
}  // namespace epochstore::client
