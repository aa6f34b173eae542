#include <numeric>
#include <random>

#include "integration/cluster_fixture.h"

namespace epochstore::integration {
namespace {

using BadInputTest = ClusterTest;

const ArraySpec kSpec{DataType::kInt32, {4}};

TEST_F(BadInputTest, RefusedWritesChangeNothing) {
  const std::vector<int32_t> values = {1, 2, 3, 4};
  const std::vector<int32_t> other_values = {9, 9, 9, 9};
  Epoch first = open_epoch(1);
  ASSERT_OK(first.require_array("array", kSpec)->write(Hyperslab{{0}, {4}}, make_view(values)));
  ASSERT_OK(first.commit());

  Epoch epoch = open_epoch(2);
  EXPECT_ERROR(epoch.require_array("array", {DataType::kFloat32, {4}}), kConflict, "float32");
  EXPECT_ERROR(epoch.require_array("array", {DataType::kInt32, {5}}), kConflict, "shape [5]");
  EXPECT_ERROR(epoch.require_key_value("array"), kConflict, "key-value");
  EXPECT_ERROR(epoch.require_array("", kSpec), kInvalidArgument, "empty");
  EXPECT_ERROR(epoch.require_array("\xff", kSpec), kInvalidArgument, "UTF-8");
  EXPECT_ERROR(epoch.require_key_value(std::string(kMaxNameBytes + 1, 'n')), kLimitExceeded,
               "1025");
  EXPECT_ERROR(epoch.require_array("new", {DataType::kBytes, {4}}), kInvalidArgument,
               "element_bytes");
  EXPECT_ERROR(epoch.require_array("new", {.shape = Shape(33, 1)}), kLimitExceeded, "33");
  EXPECT_ERROR(epoch.require_array("new", {.shape = {1}, .chunk_shape = {1 << 30}}), kLimitExceeded,
               "chunk_shape");
  EXPECT_ERROR(epoch.open_array("new"), kNotFound, "\"new\"");
  EXPECT_ERROR(epoch.set_attribute("new", "units", {}), kNotFound, "\"new\"");

  ArrayWriter array = *epoch.open_array("array");
  const MemoryView view = make_view(other_values);
  EXPECT_ERROR(array.write(Hyperslab{{1}, {4}}, view), kInvalidArgument, "out of bounds");
  EXPECT_ERROR(array.write(IndexList{{0, 1, 2, 4}}, view), kInvalidArgument, "index 4");
  EXPECT_ERROR(array.write(Hyperslab{{0}, {3}}, view), kInvalidArgument, "byte_count is 16");
  EXPECT_ERROR(array.resize({2, 2}), kInvalidArgument, "dimensions");
  KeyValueWriter pairs = *epoch.require_key_value("values");
  const std::vector<KeyValuePair> batch = {{"a", "1"}, {std::string(kMaxKeyBytes + 1, 'k'), "2"}};
  EXPECT_ERROR(pairs.put_many(batch), kLimitExceeded, "key has 4097 bytes");
  EXPECT_ERROR(pairs.put("a", std::string(kMaxValueBytes + 1, 'v')), kLimitExceeded, "value");
  ASSERT_OK(epoch.commit());

  const Snapshot snapshot = *container_->acquire_snapshot();
  EXPECT_EQ(*read_array<int32_t>(snapshot, "array"), values);
  EXPECT_EQ(snapshot.list_objects()->entries.size(), 2);
  EXPECT_THAT(snapshot.open_key_value("values")->list_keys()->entries, testing::IsEmpty());
}

TEST_F(BadInputTest, RefusedJoinsLeaveTheEpochIntact) {
  Epoch first = open_rank(5, 0, 2);
  const Container other = *connect().open_container("test");
  EXPECT_ERROR(other.open_epoch(5, {"run", 0, 2}), kConflict, "rank 0");
  EXPECT_ERROR(container_->open_epoch(5, {"run", 0, 2}), kConflict, "rank 0");
  EXPECT_ERROR(other.open_epoch(5, {"other run", 1, 2}), kConflict, "run_id");
  EXPECT_ERROR(other.open_epoch(5, {"run", 1, 3}), kConflict, "writer_count");
  EXPECT_ERROR(other.open_epoch(5, {"run", 2, 2}), kInvalidArgument, "writer_count 2");
  EXPECT_ERROR(other.open_epoch(5, {"", 1, 2}), kInvalidArgument, "run_id");
  EXPECT_ERROR(other.open_epoch(kMaxEpoch + 1, {"run"}), kLimitExceeded, "epoch");
  EXPECT_ERROR(other.open_epochs(5, std::vector<EpochOptions>(2, {"run", 1, 2})), kConflict,
               "twice");

  Epoch second = *other.open_epoch(5, {"run", 1, 2});
  KeyValueWriter values = *first.require_key_value("values");
  const auto decision = first.commit_async();
  EXPECT_ERROR(values.put("key", "value"), kEpochClosed, "commit()");
  ASSERT_OK(second.commit());
  ASSERT_OK(decision.get());
  EXPECT_ERROR(values.put("key", "value"), kEpochClosed, "committed");
  EXPECT_ERROR(first.abort(), kEpochClosed, "committed");
  EXPECT_ERROR(other.open_epoch(4, {"run"}), kEpochClosed, "highest_committed_epoch is 5");
}

TEST_F(BadInputTest, ConflictingDeclarationsOfTwoRanksAbortTheEpoch) {
  Epoch first = open_rank(1, 0, 2);
  Epoch second = open_rank(1, 1, 2);
  ASSERT_OK(first.require_array("array", kSpec));
  ASSERT_OK(second.require_array("array", {DataType::kFloat64, {4}}));
  const auto decision = first.commit_async();
  EXPECT_ERROR(second.commit(), kEpochAborted, "float64");
  EXPECT_ERROR(decision.get(), kEpochAborted, "int32");

  // Both ranks declare the same at first, so only one declaration would be sent at that time.
  first = open_rank(2, 0, 2);
  second = open_rank(2, 1, 2);
  ASSERT_OK(first.require_array("array", kSpec)->resize({2}));
  ASSERT_OK(second.require_array("array", kSpec));
  static_cast<void>(first.commit_async());
  EXPECT_ERROR(second.commit(), kEpochAborted, "shape [2]");
  EXPECT_EQ(*container_->get_committed_epoch(), 0);
}

TEST_F(BadInputTest, RefusesInvalidReads) {
  Snapshot empty = *container_->acquire_snapshot();
  EXPECT_EQ(empty.get_epoch(), 0);
  EXPECT_THAT(empty.list_objects()->entries, testing::IsEmpty());
  EXPECT_THAT(*empty.get_attributes(""), testing::IsEmpty());
  EXPECT_ERROR(empty.open_array("values"), kNotFound, "epoch 0");

  ASSERT_OK(commit_value(1, "key", "value"));
  Snapshot snapshot = *container_->acquire_snapshot();
  EXPECT_ERROR(snapshot.open_array("values"), kConflict, "key-value");
  EXPECT_ERROR(snapshot.get_attributes("missing"), kNotFound, "missing");
  EXPECT_ERROR(container_->acquire_snapshot({.epoch = 1, .name = "a"}), kInvalidArgument, "name");
  EXPECT_ERROR(container_->acquire_snapshot({.name = "missing"}), kNotFound, "missing");
  const KeyValueReader values = *snapshot.open_key_value("values");
  EXPECT_ERROR(values.get("missing"), kNotFound, "missing");
  EXPECT_ERROR(values.list_keys({.limit = 0}), kInvalidArgument, "limit");
  ASSERT_OK(snapshot.release());
  EXPECT_ERROR(values.get("key"), kSnapshotReleased, "epoch 1");
  EXPECT_ERROR(client_->open_container("missing"), kNotFound, "missing");
  EXPECT_ERROR(client_->create_container("test"), kAlreadyExists, "test");
  EXPECT_ERROR(client_->create_container("new", {.retain_count = 0}), kInvalidArgument, "retain");
}

TEST_F(BadInputTest, RefusesWrongKey) {
  const TemporaryDirectory directory;
  Config config = cluster_->get_config();
  config.path = directory.get_path() / kConfigFileName;
  config.key_file = directory.get_path() / "wrong.key";
  config.credentials.secret.front() ^= 1;
  ASSERT_OK(save_config(config));
  EXPECT_ERROR(Client::connect(config.path), kPermissionDenied, "");
}

TEST_F(BadInputTest, AcceptsInputAtTheLimits) {
  // Adjacent keys of the maximum size, which has no longer successor.
  std::vector<KeyValuePair> pairs = {{"", std::string(kMaxValueBytes, 'v')}};
  // The value keeps its full size, whereas the array is compressed.
  std::ranges::generate(pairs.front().value, [random = std::mt19937()]() mutable {
    return static_cast<char>(random());
  });
  for (int byte = 0; byte < 256; ++byte) {
    pairs.push_back({std::string(kMaxKeyBytes - 1, '\xff') + static_cast<char>(byte), ""});
  }
  std::vector<uint64_t> elements(kMaxChunkBytes / sizeof(uint64_t));
  std::iota(elements.begin(), elements.end(), 1);
  const std::string name(kMaxNameBytes, 'n');
  const ArraySpec spec{DataType::kUint64, {elements.size()}, {elements.size()}};

  Epoch epoch = *connect({.write_buffer_bytes = 64 << 10})
                     .open_container("test")
                     ->open_epoch(kMaxEpoch, {"run"});
  ASSERT_OK(epoch.require_key_value(name)->put_many(pairs));
  ASSERT_OK(
      epoch.require_array("array", spec)->write(Hyperslab{{0}, spec.shape}, make_view(elements)));
  ASSERT_OK(epoch.commit());

  const Snapshot snapshot = *container_->acquire_snapshot();
  EXPECT_TRUE(*read_array<uint64_t>(snapshot, "array") == elements);
  std::vector<KeyValuePair> listed;
  for (std::optional<std::string> start_key = ""; start_key;) {
    const Page<KeyValuePair> page = *snapshot.open_key_value(name)->list_keys(
        {.start_key = *start_key, .include_values = true});
    listed.insert(listed.end(), page.entries.begin(), page.entries.end());
    start_key = page.next_start_key;
  }
  EXPECT_TRUE(listed == pairs);
}

}  // namespace
}  // namespace epochstore::integration
