#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

class FragmentServiceTest : public ServerFixture {
 protected:
  static wire::Message make_request() {
    wire::Message request;
    request.mutable_read_fragments()->set_container(kContainer.value);
    return request;
  }

  static wire::Message make_fragment_read(uint32_t byte_count) {
    wire::Message request = make_request();
    request.mutable_read_fragments()->add_fragments()->set_byte_count(byte_count);
    return request;
  }

  static wire::Message make_plain_read(EpochNumber epoch, const std::string& key,
                                       epochstore::Run run, bool is_value = true) {
    wire::Message request = make_request();
    wire::ReadFragmentsRequest::PlainRead& read =
        *request.mutable_read_fragments()->mutable_plain_read();
    read.set_object_high(kObject.high);
    read.set_object_low(kObject.low);
    read.set_key(key);
    read.set_epoch(epoch);
    read.set_region(encode_region({run}));
    read.set_is_value(is_value);
    return request;
  }

  // Returns the payload, "<absent>", or the error's name in angle brackets.
  std::string describe_result(uint32_t server, const wire::Message& request) {
    const Response response = call_server(server, request);
    if (!response.is_ok()) return describe_value(response);
    return response->message.read_fragments_response().is_present(0)
               ? std::string(response->payload.view())
               : "<absent>";
  }
};

TEST_F(FragmentServiceTest, OnlyAMemberSaysThatItLacksAFragment) {
  EXPECT_EQ(describe_result(0, make_fragment_read(100)), "<absent>");
  EXPECT_EQ(describe_result(3, make_fragment_read(100)), "<unavailable>");
}

TEST_F(FragmentServiceTest, PlainDataComesOnlyFromACompleteRetainedView) {
  commit_put(1, "key", "first");
  EXPECT_EQ(describe_result(0, make_plain_read(1, "key", {1, 3})), "irs");
  crash_server(1);
  crash_server(2);
  write_to_servers({0}, make_put(2, "key", "second"));
  commit_epoch(2);
  ASSERT_TRUE(wait_for_install(0, 2));
  EXPECT_EQ(describe_result(0, make_plain_read(1, "key", {1, 3})), "<unavailable>");
  EXPECT_EQ(describe_result(0, make_plain_read(2, "key", {1, 3})), "eco");
  commit_epoch(3);
  EXPECT_EQ(describe_result(0, make_plain_read(2, "key", {1, 3})), "eco");
  make_put(4, "key", "fourth");
  commit_epoch(4);
  simulation.run_for(std::chrono::seconds(1));
  EXPECT_EQ(describe_result(0, make_plain_read(2, "key", {1, 3})), "<unavailable>");
  EXPECT_EQ(describe_result(0, make_plain_read(4, "key", {1, 3})), "<unavailable>");
}

TEST_F(FragmentServiceTest, DamagedOrUnwrittenPlainDataIsAbsent) {
  const std::string value(100, 'd');
  commit_put(1, "key", value);
  for (const uint32_t peer : {1, 2}) crash_server(peer);
  corrupt_value(0, value);
  EXPECT_EQ(describe_result(0, make_plain_read(1, "key", {0, 100})), "<absent>");
  EXPECT_EQ(describe_result(0, make_plain_read(1, "chunk", {0, 100}, /*is_value=*/false)),
            "<absent>");
}

TEST_F(FragmentServiceTest, ReadErrorMeansAbsentDataOnlyIfTheRestOfTheDiskWorks) {
  const std::string value(100'000, 'd');
  commit_put(1, "key", value);
  for (const uint32_t peer : {1, 2}) crash_server(peer);
  simulation::SimulatedDisk& disk = get_node(0).get_disk();
  disk.get_options().read_failure_probability = 1;
  EXPECT_EQ(describe_result(0, make_plain_read(1, "key", {0, 100})), "<unavailable>");
  disk.get_options().read_failure_probability = 0;
  for (const auto& [name, contents] : disk.capture_image()) {
    const size_t offset = contents.find(value.substr(0, 100));
    if (offset != std::string::npos) disk.add_bad_sector(name, offset);
  }
  EXPECT_EQ(describe_result(0, make_plain_read(1, "key", {0, 100})), "<absent>");
}

TEST_F(FragmentServiceTest, RefusesRequestsWhileTheDiskHangs) {
  commit_put(1, "key", "value");
  simulation::DiskFailure& failure = get_node(0).get_disk().get_options().failure;
  failure = simulation::DiskFailure::kHung;
  simulation.run_for(std::chrono::minutes(2));  // The periodic probe hangs.
  EXPECT_EQ(describe_result(0, make_plain_read(1, "key", {0, 5})), "<unavailable>");
  failure = simulation::DiskFailure::kNone;
  simulation.run_for(std::chrono::seconds(2));
  EXPECT_EQ(describe_result(0, make_plain_read(1, "key", {0, 5})), "value");
}

TEST_F(FragmentServiceTest, ValidatesEveryField) {
  commit_put(1, "key", "value");
  EXPECT_EQ(describe_result(0, make_fragment_read(UINT32_MAX)), "<limit_exceeded>");
  wire::Message request = make_fragment_read(100);
  request.mutable_read_fragments()->set_traffic_class(3);
  EXPECT_EQ(describe_result(0, request), "<invalid_argument>");
  request = make_plain_read(1, "key", {0, 6});
  EXPECT_EQ(describe_result(0, request), "<invalid_argument>");
  request.mutable_read_fragments()->mutable_plain_read()->set_region("\xff");
  EXPECT_EQ(describe_result(0, request), "<invalid_argument>");
}

// A fragment can belong to a pending epoch, which no reader may see.
TEST_F(FragmentServiceTest, NeedsTheClusterKey) {
  client_principal.access = Access::kReadWrite;
  EXPECT_EQ(describe_result(0, make_fragment_read(100)), "<permission_denied>");
}

}  // namespace
}  // namespace epochstore::server
