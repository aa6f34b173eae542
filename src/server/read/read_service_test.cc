#include <rapidcheck.h>

#include "epochstore/limits.h"
#include "protocol/compression/region_data.h"
#include "protocol/data/record.h"
#include "protocol/data/region.h"
#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

using ReadServiceTest = ServerFixture;

wire::Message make_list(uint32_t limit, const std::string& start_key) {
  wire::Message message;
  wire::ListRequest& request = *message.mutable_list();
  *request.mutable_view() = ServerFixture::make_get(1, "").read().view();
  request.set_object_high(ServerFixture::kObject.high);
  request.set_object_low(ServerFixture::kObject.low);
  for (const uint32_t group : {0, 1, 1}) request.add_groups(group);
  request.set_limit(limit);
  request.set_start_key(start_key);
  request.set_include_values(true);
  return message;
}

TEST_F(ReadServiceTest, ServesOnlyRetainedEpochs) {
  commit_put(1, "key", "first");
  write_to_servers(kMembers, make_put(2, "key", "second"));
  commit_epoch(2, {1});
  ASSERT_TRUE(wait_for_install(0, 2));
  EXPECT_EQ(read_value(0, 1, "key"), "first");
  EXPECT_EQ(read_value(0, 2, "key"), "second");
  EXPECT_EQ(read_value(0, 2, "other"), "<not_found>");
  commit_epoch(3, {1});
  EXPECT_EQ(read_value(0, 2, "key"), "<snapshot_released>");
  EXPECT_EQ(read_value(0, 3, "key"), "second");

  wire::Message lower_bound = make_get(2, "key");
  lower_bound.mutable_read()->mutable_view()->set_is_lower_bound(true);
  EXPECT_EQ(describe_value(call_server(0, lower_bound)), "second");
}

TEST_F(ReadServiceTest, WaitsBrieflyForAnUnseenCommit) {
  write_to_servers({0}, make_put(1, "key", "value"));
  seal_epoch(1);
  ASSERT_TRUE(wait_for_certificate(0, 1));
  EXPECT_EQ(read_value(0, 1, "key"), "<unavailable>");
  const auto channel = connect_client(0);
  auto read = start_call(*channel, make_get(1, "key"));
  simulation.run_for(10ms);
  commit_epoch(1);
  EXPECT_EQ(describe_value(simulation.run_task(std::move(read))), "value");
}

TEST_F(ReadServiceTest, IncompleteReplicaRefusesOnlyWhatItLacks) {
  commit_put(1, "key", "first");
  for (const uint32_t peer : {0, 1}) crash_server(peer);
  make_put(2, "key", "second");
  commit_epoch(2, {1});
  EXPECT_EQ(read_value(2, 2, "key"), "<unavailable>");
  EXPECT_EQ(read_value(2, 1, "key"), "first");
  EXPECT_EQ(read_value(2, 2, "key", 1), "<not_found>");
  EXPECT_EQ(read_value(3, 2, "key", 1), "<unavailable>");
  drop_digests();
  EXPECT_EQ(read_value(2, 2, "key"), "<unavailable>");
}

TEST_F(ReadServiceTest, ReadsRegionsWithTheFillValue) {
  const std::string written_region = encode_region({{2, 4}});
  write_to_servers(
      {0},
      make_batch({.object = kObject, .key = "chunk", .region = written_region, .payload = "ABCD"},
                 {kContainer, 1, GroupId(0)}));
  commit_epoch(1);
  ASSERT_TRUE(wait_for_install(0, 1));
  wire::Message request = make_get(1, "chunk");
  request.mutable_read()->mutable_items(0)->set_region(encode_region({{0, 8}}));
  EXPECT_EQ(describe_value(call_server(0, request)), "<invalid_argument>");
  request.mutable_read()->mutable_objects(0)->set_fill_value("_.");
  EXPECT_EQ(describe_value(call_server(0, request)), "_.ABCD_.");
  request.mutable_read()->mutable_items(0)->set_region(encode_region({{6, 4}}));
  EXPECT_EQ(describe_value(call_server(0, request)), "<not_found>");
  request.mutable_read()->mutable_items(0)->set_region(encode_region({{4, 4}}));
  EXPECT_EQ(describe_value(call_server(0, request)), "CD_.");
  request.mutable_read()->mutable_items(0)->set_region("\xff");
  EXPECT_EQ(describe_value(call_server(0, request)), "<invalid_argument>");
}

TEST_F(ReadServiceTest, ReadsOnlyTheRequestedCells) {
  const std::string data = std::string(256, 'a') + std::string(256, 'b') + std::string(256, 'c');
  const std::string region = encode_region({{0, 768}});
  write_to_servers(
      kMembers, make_batch({.object = kObject, .key = "chunk", .region = region, .payload = data},
                           {kContainer, 1, GroupId(0)}));
  commit_put(1, "key", data);
  const auto read_cells = [&](const std::string& key, const std::string& item_region,
                              const CellFilter& filter, uint32_t byte_count) {
    wire::Message request = make_get(1, key);
    request.mutable_read()->mutable_objects(0)->set_fill_value("_");
    wire::ReadRequest::Item& item = *request.mutable_read()->mutable_items(0);
    item.set_region(item_region);
    item.mutable_cells()->set_data_count(filter.grid.data_count);
    item.mutable_cells()->set_cell_bytes(filter.grid.cell_bytes);
    item.mutable_cells()->set_index(filter.index);
    item.mutable_cells()->set_byte_count(byte_count);
    return describe_value(call_server(0, request));
  };
  const std::string edges = encode_region({{255, 2}, {511, 2}, {767, 3}});
  EXPECT_EQ(read_cells("chunk", edges, {{2, 256}, 0}, 3), "acc");
  EXPECT_EQ(read_cells("chunk", edges, {{2, 256}, 1}, 4), "bb__");
  EXPECT_EQ(read_cells("key", "", {{2, 510}, 1}, 4), "bbcc");

  EXPECT_EQ(read_cells("chunk", edges, {{2, 256}, 0}, 2), "<invalid_argument>");
  EXPECT_EQ(read_cells("chunk", edges, {{2, 0}, 0}, 3), "<invalid_argument>");
  EXPECT_EQ(read_cells("chunk", edges, {{0, 256}, 0}, 3), "<invalid_argument>");
  EXPECT_EQ(read_cells("chunk", edges, {{2, 256}, 2}, 3), "<invalid_argument>");
  EXPECT_EQ(read_cells("key", "", {{2, 510}, 1}, 259), "<invalid_argument>");
  EXPECT_EQ(read_cells("key", "", {{2, UINT32_MAX}, 1}, 4), "<invalid_argument>");
}

class AdjacentRegionsTest : public ServerFixture {
 protected:
  void write_record(uint32_t offset, const std::string& payload) {
    const std::string region = encode_region({{offset, static_cast<uint32_t>(payload.size())}});
    write_to_servers(
        kMembers,
        make_batch({.object = kObject, .key = "chunk", .region = region, .payload = payload},
                   {kContainer, 1, GroupId(0)}));
  }

  Response read_regions(const std::vector<RunList>& regions) {
    wire::Message request = make_get(1, "chunk");
    wire::ReadRequest& read = *request.mutable_read();
    read.mutable_objects(0)->set_fill_value(".");
    wire::ReadRequest::Item item = read.items(0);
    read.clear_items();
    for (const RunList& runs : regions) {
      item.set_region(encode_region(runs));
      *read.add_items() = item;
    }
    return call_server(0, request);
  }
};

TEST_F(AdjacentRegionsTest, ShareOneLookup) {
  write_record(2, "ABCD");
  write_record(10, "EFGH");
  commit_put(1, "key", "value");
  const double initial_probe_count = get_metric(0, "storage_segment_probes_total");
  const Response response = read_regions({{{3, 2}, {11, 1}}, {{7, 2}}, {{0, 4}}, {{4, 8}}});
  EXPECT_EQ(get_metric(0, "storage_segment_probes_total") - initial_probe_count, 1);
  EXPECT_EQ(response->payload.view(), "BCF..ABCD....EF");
  EXPECT_EQ(decode_error(response->message.read_response().items(1).error()).code(),
            ErrorCode::kNotFound);
}

TEST_F(AdjacentRegionsTest, RecordStaysAsStoredOnlyIfOneRegionNeedsIt) {
  constexpr uint32_t kRecordBytes = 20'000;
  write_record(1, std::string(kRecordBytes, 'a'));
  write_record(2 * kRecordBytes, std::string(kRecordBytes, 'b'));
  commit_put(1, "key", "value");
  const Response response = read_regions({{{0, kRecordBytes + 2}},
                                          {{2 * kRecordBytes - 1, kRecordBytes + 1}},
                                          {{2 * kRecordBytes, 1}}});
  EXPECT_EQ(response->message.read_response().items(0).records_size(), 1);
  EXPECT_TRUE(response->payload.view() ==
              std::string(kRecordBytes, 'a') + "." + std::string(kRecordBytes + 1, 'b'));
}

TEST_F(AdjacentRegionsTest, DamagedRecordFailsOnlyItsOwnRegions) {
  const std::string damaged_data(100, 'd');
  const std::string intact_data(100, 'i');
  write_record(0, damaged_data);
  write_record(100, intact_data);
  commit_put(1, "key", "value");
  for (const uint32_t peer : {1, 2}) crash_server(peer);
  for (const auto& [name, image] : get_node(0).get_disk().capture_image()) {
    const size_t offset = image.find(damaged_data);
    if (offset != std::string::npos) get_node(0).get_disk().flip_bit(name, offset);
  }
  const Response response = read_regions({{{0, 100}}, {{100, 100}}});
  EXPECT_EQ(describe_value(response), "<corruption>");
  EXPECT_EQ(response->payload.view(), intact_data);
}

TEST_F(ReadServiceTest, OneRequestReadsSeveralObjects) {
  constexpr ObjectId kOtherObject{8, 8};
  write_to_servers(
      kMembers,
      make_batch(
          {.kind = RecordKind::kPut, .object = kOtherObject, .key = "key", .payload = "second"},
          {kContainer, 1, GroupId(0)}));
  commit_put(1, "key", "first");
  wire::Message request = make_get(1, "key");
  wire::ReadRequest& read = *request.mutable_read();
  wire::ReadRequest::Object& object = *read.add_objects();
  object.set_id_high(kOtherObject.high);
  object.set_id_low(kOtherObject.low);
  for (const uint32_t object_index : {1, 0}) {
    *read.add_items() = read.items(0);
    read.mutable_items()->rbegin()->set_object_index(object_index);
  }
  EXPECT_EQ(call_server(0, request)->payload.view(), "firstsecondfirst");
}

TEST_F(ReadServiceTest, DeclinesOnlyTheCancelledRequestOfItsConnection) {
  write_to_servers({0}, make_put(1, "key", "value"));
  seal_epoch(1);
  ASSERT_TRUE(wait_for_certificate(0, 1));
  const auto channel = connect_client(0);
  const auto other_channel = connect_client(0);
  const auto start_read = [](Channel& reader, uint64_t read_id) {
    wire::Message request = make_get(1, "key");
    request.mutable_read()->set_read_id(read_id);
    return start_call(reader, request);
  };
  auto cancelled_read = start_read(*channel, 1);
  auto later_read = start_read(*channel, 2);
  auto other_read = start_read(*other_channel, 1);
  wire::Message cancellation;
  cancellation.mutable_read()->set_cancelled_read_id(1);
  ASSERT_TRUE(simulation.run_task(start_call(*channel, cancellation)).is_ok());
  commit_epoch(1);
  EXPECT_TRUE(
      simulation.run_task(std::move(cancelled_read))->message.read_response().is_declined());
  EXPECT_EQ(describe_value(simulation.run_task(std::move(later_read))), "value");
  EXPECT_EQ(describe_value(simulation.run_task(std::move(other_read))), "value");
}

TEST_F(ReadServiceTest, ValidatesEveryField) {
  commit_put(1, "key", "value");
  wire::Message request = make_get(1, "key");
  request.mutable_read()->mutable_items(0)->set_object_index(1);
  EXPECT_EQ(describe_value(call_server(0, request)), "<invalid_argument>");
  EXPECT_EQ(read_value(0, 1, "key", kGroupCount), "<invalid_argument>");
  EXPECT_EQ(read_value(0, 1, std::string(kMaxKeyBytes + 1, 'k')), "<limit_exceeded>");
  EXPECT_EQ(call_server(0, make_list(0, "")).status().code(), ErrorCode::kInvalidArgument);
  request = make_get(1, "key");
  request.mutable_read()->mutable_view()->set_container(0);
  EXPECT_EQ(describe_value(call_server(0, request)), "<not_found>");
}

TEST_F(ReadServiceTest, LargeValuesYieldANonEmptyPrefix) {
  const std::string value(100'000, 'x');
  commit_put(1, "key", value);
  wire::Message request = make_get(1, "key");
  for (int index = 1; index < 100; ++index) {
    *request.mutable_read()->add_items() = request.read().items(0);
  }
  const Response response = call_server(0, request);
  const size_t item_count = response->message.read_response().items().size();
  EXPECT_GT(item_count, 0);
  EXPECT_LT(item_count, 100);
  EXPECT_EQ(response->payload.size(), item_count * value.size());
}

TEST_F(ReadServiceTest, ReadsNoLargeValueThatItDoesNotReturn) {
  const std::string large_value(1'000'000, 'x');
  write_to_servers(kMembers, make_put(1, "small", "value"));
  commit_put(1, "large", large_value);
  wire::Message request = make_get(1, "small");
  for (const char* key : {"large", "absent", "large", "large", "small"}) {
    *request.mutable_read()->add_items() = make_get(1, key).read().items(0);
  }
  simulation.run_for(5s);
  const uint64_t initial_read_bytes = get_node(0).get_disk().get_read_bytes();
  const Response response = call_server(0, request);
  EXPECT_EQ(response->message.read_response().items_size(), 3);
  EXPECT_TRUE(response->payload.view() == "value" + large_value);
  EXPECT_LT(get_node(0).get_disk().get_read_bytes() - initial_read_bytes, 2 * large_value.size());
}

TEST_F(ReadServiceTest, DamagedValueDoesNotFailOtherKeysOfItsGroup) {
  const std::string damaged_value(100, 'd');
  const std::string intact_value(100, 'i');
  write_to_servers(kMembers, make_put(1, "damaged", damaged_value));
  commit_put(1, "intact", intact_value);
  for (const uint32_t peer : {1, 2}) crash_server(peer);
  for (const auto& [name, image] : get_node(0).get_disk().capture_image()) {
    const size_t offset = image.find(damaged_value);
    if (offset != std::string::npos) get_node(0).get_disk().flip_bit(name, offset);
  }
  wire::Message request = make_get(1, "damaged");
  *request.mutable_read()->add_items() = make_get(1, "intact").read().items(0);
  const Response response = call_server(0, request);
  EXPECT_EQ(describe_value(response), "<corruption>");
  EXPECT_EQ(response->payload.view(), intact_value);
}

TEST_F(ReadServiceTest, ReaderThatTakesNoResponsesDoesNotBlockOthers) {
  const std::string value(100'000, 'x');
  commit_put(1, "key", value);
  const auto stalled_reader = connect_client(0);
  simulation.run_for(10ms);
  simulation.get_network().block_link(get_node(0).get_host(),
                                      simulation.get_nodes().back()->get_host());
  for (int index = 0; index < 1000; ++index) {
    std::ignore = start_call(*stalled_reader, make_get(1, "key"));
  }
  simulation.run_for(1s);
  EXPECT_EQ(read_value(0, 1, "key"), value);
  EXPECT_LT(get_metric(0, "client_read_bytes_total"), 100 * value.size());
}

TEST_F(ReadServiceTest, VerifyDistinguishesViewsAndNotReplicas) {
  const auto verify_group = [&](uint32_t server, EpochNumber epoch) {
    wire::Message request;
    *request.mutable_verify()->mutable_view() = make_get(epoch, "").read().view();
    return decode_digest(call_server(server, request)->message.verify_response().view_digest());
  };
  commit_put(1, "key", "first");
  const Digest first_digest = verify_group(0, 1);
  commit_put(2, "key", "second", {0, 1});
  ASSERT_TRUE(wait_for_install(2, 2));
  EXPECT_NE(verify_group(0, 2), first_digest);
  EXPECT_EQ(verify_group(0, 2), verify_group(2, 2));
}

TEST_F(ReadServiceTest, VerifyStopsWhenItsConnectionCloses) {
  constexpr uint32_t kChunkCount = 200;
  const std::string region = encode_region({{0, 1000}});
  const std::string data(1000, 'a');
  for (uint32_t index = 0; index < kChunkCount; ++index) {
    const std::string key = encode_chunk_key(Shape{index});
    write_to_servers(kMembers, make_batch({.kind = RecordKind::kWrite,
                                           .object = kObject,
                                           .key = key,
                                           .region = region,
                                           .payload = data},
                                          {kContainer, 1, GroupId(0)}));
  }
  seal_epoch(1);
  ASSERT_TRUE(wait_for_certificate(0, 1));
  commit_epoch(1);
  ASSERT_TRUE(wait_for_install(0, 1));
  simulation::SimulatedDisk& disk = get_node(0).get_disk();
  disk.get_options().min_latency = disk.get_options().max_latency = 10ms;
  wire::Message request;
  *request.mutable_verify()->mutable_view() = make_get(1, "").read().view();
  auto channel = connect_client(0);
  std::ignore = start_call(*channel, request);
  simulation.run_for(200ms);
  channel.reset();
  const uint64_t read_count = disk.get_read_count();
  simulation.run_for(3s);
  EXPECT_LT(disk.get_read_count() - read_count, kChunkCount / 10);
  EXPECT_EQ(call_server(0, request)->message.verify_response().byte_count(),
            kChunkCount * data.size());
  EXPECT_EQ(get_metric(0, "storage_damaged_replicas_total"), 0);
}

// The state in which simulator seeds 30200784 and 30202561 made no progress: more small segments
// than the cache holds, on a disk with a long latency.
class UncachedReadTest : public ServerFixture {
 protected:
  static constexpr uint32_t kValueCount = 150;

  void SetUp() override {
    settings.server_memory_bytes = 64 << 10;
    settings.segment_bytes = 8 << 10;
    crash_server(0);
    start_server(0);
    simulation.run_for(1s);
    for (uint32_t index = 1; index < kValueCount; ++index) {
      write_to_servers(kMembers, make_put(1, std::to_string(index), std::string(8 << 10, 'a')));
    }
    commit_put(1, "key", "value");
    auto& options = get_node(0).get_disk().get_options();
    options.min_latency = options.max_latency = 10ms;
  }
};

TEST_F(UncachedReadTest, VerificationEndsWithinTheSimulatorsCallTimeout) {
  wire::Message request;
  *request.mutable_verify()->mutable_view() = make_get(1, "").read().view();
  const Duration start_time = simulation.get_elapsed();
  EXPECT_GT(call_server(0, request)->message.verify_response().byte_count(), 0);
  EXPECT_LT((simulation.get_elapsed() - start_time) / 1ms, 3000);
}

TEST_F(UncachedReadTest, ListingReadsItsIndexBlocksConcurrently) {
  const Duration start_time = simulation.get_elapsed();
  EXPECT_TRUE(call_server(0, make_list(1, "")).is_ok());
  EXPECT_LT((simulation.get_elapsed() - start_time) / 1ms, 500);
}

TEST(ListingTest, PagesConcatenateToTheSortedKeysOfAllGroups) {
  EXPECT_TRUE(rc::check([] {
    ServerFixture cluster;
    const auto key_generator =
        rc::gen::nonEmpty(rc::gen::container<std::string>(rc::gen::inRange('a', 'e')));
    const auto keys = *rc::gen::nonEmpty(rc::gen::container<std::set<std::string>>(key_generator));
    const auto limit = *rc::gen::inRange<uint32_t>(1, 80);
    const auto padding = std::string(*rc::gen::inRange<size_t>(0, 3000), '.');
    BufferList batches;
    std::string expected_values;
    for (const std::string& key : keys) {
      const uint32_t group = *rc::gen::element(0U, 0U, 0U, 1U);
      batches.push_back(cluster.make_put(1, key, key + padding, group).bytes);
      expected_values += key + padding;
    }
    RC_ASSERT(cluster.call_server(0, ServerFixture::make_write(), batches).is_ok());
    cluster.commit_epoch(1);
    cluster.simulation.run_for(100ms);

    std::vector<std::string> listed_keys;
    std::string listed_values;
    for (bool has_more = true; has_more;) {
      const std::string start_key = listed_keys.empty() ? "" : listed_keys.back() + '\0';
      const Response response = cluster.call_server(0, make_list(limit, start_key));
      const wire::ListResponse& page = response->message.list_response();
      RC_ASSERT(!page.entries().empty() && std::cmp_less_equal(page.entries_size(), limit));
      RC_ASSERT(page.payload_checksum() == compute_hash64(response->payload.view()));
      for (const auto& entry : page.entries()) listed_keys.push_back(entry.key());
      listed_values += response->payload.view();
      has_more = page.has_more();
    }
    RC_ASSERT(std::ranges::equal(listed_keys, keys));
    RC_ASSERT(listed_values == expected_values);
  }));
}

TEST_F(ReadServiceTest, VerifyReadsTheIndexFromTheDisk) {
  commit_put(1, "cached key", "value");
  for (const uint32_t peer : {1, 2}) crash_server(peer);
  wire::Message request;
  *request.mutable_verify()->mutable_view() = make_get(1, "cached key").read().view();
  ASSERT_TRUE(call_server(0, request).is_ok());
  corrupt_value(0, "cached key");
  EXPECT_EQ(call_server(0, request).status().code(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace epochstore::server
