// Quotas with a client that misreports its size.
#include <gtest/gtest-spi.h>

#include "client/session/sessions.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

// See journal/bug-modified-client-bypasses-quota.md.
TEST_F(ClientFaultsTest, KnownIssueQuotaStopsAClientThatReportsNoBytes) {
  start_cluster(3);
  const ContainerClient container = *run(core_->create_container("small", {.quota_bytes = 1000}));
  const auto commit_elements = [&](EpochNumber epoch, bool reports_bytes) {
    const auto writer = *run(container.open_epoch(epoch, {"run"}));
    const std::string bytes(2000, 'x');
    const auto array = *run(writer->require_array("array", kSpec));
    const Selection selection = Hyperslab{{0}, {bytes.size()}};
    EXPECT_TRUE(run(writer->write(*array, selection, {bytes.data(), bytes.size()})).is_ok());
    writer->get_session()->adds_data = reports_bytes;
    return run(writer->commit()).status().to_string();
  };
  EXPECT_THAT(commit_elements(1, /*reports_bytes=*/true), testing::HasSubstr("quota_exceeded"));
  const std::string outcome = commit_elements(2, /*reports_bytes=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, "ok"), "ok");
}

}  // namespace
}  // namespace epochstore::client
