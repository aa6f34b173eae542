// Presents the input to a store as an index block with a valid checksum, as a batch table, as an
// unlisted segment and as a transfer part, then reads and aggregates. Any result but a crash
// passes.
#include <algorithm>
#include <cstdint>

#include "simulated_runtime/simulation.h"
#include "storage/format/batch_table.h"
#include "storage/format/index_builder.h"
#include "storage/manifest/manifest_file.h"
#include "storage/store.h"

namespace epochstore::storage {
namespace {

constexpr ReplicaId kReplica{ContainerId(1), GroupId(0)};
constexpr EpochNumber kEpoch = 100;
// Mostly dead, so that the segment is compacted. It is too small for a hole.
constexpr size_t kPayloadBytes = 2048;

StoreOptions make_options() { return {.memory_bytes = 1 << 20, .segment_bytes = 1 << 20}; }

// A live entry with a zero object and an empty key lets the input's entries share a valid key
// prefix.
std::string make_block(std::string_view input) {
  IndexBuilder builder;
  builder.add_record(make_sort_key(kReplica.group, {}), {.kind = RecordKind::kPut, .order = {1}},
                     0);
  disk::SegmentInfo info;
  std::string block = builder.encode_index(0, info);
  block.resize(info.directory_offset());
  return block.insert(block.size() - 2 * sizeof(uint32_t), input);
}

void prepare_disk(simulation::Simulation& simulation, simulation::SimulatedNode& node,
                  std::string_view input) {
  const std::string block = make_block(input);
  disk::Directory directory;
  disk::Directory::Block& description = *directory.add_blocks();
  description.set_last_key(make_sort_key(kReplica.group, {UINT64_MAX, UINT64_MAX}));
  description.set_size(static_cast<uint32_t>(block.size()));
  description.set_checksum(compute_hash64(block));
  const std::string encoded_directory = directory.SerializeAsString();

  disk::Manifest manifest;
  disk::SegmentInfo& info = *manifest.add_segments()->mutable_info();
  info.set_id(1);
  info.set_container(kReplica.container.value);
  info.set_index_offset(kPayloadBytes);
  info.set_directory_offset(kPayloadBytes + block.size());
  info.set_directory_size(encoded_directory.size());
  info.set_directory_checksum(compute_hash64(encoded_directory));
  info.set_has_object_range_tombstones(true);
  disk::Manifest::Replica& replica = *manifest.add_replicas();
  replica.set_container(kReplica.container.value);
  replica.set_installed_through(kEpoch);
  replica.add_segments(1);

  node.get_disk().restore_image(
      {{"1-1-0.segment", std::string(kPayloadBytes, 'p') + block + encoded_directory},
       {"2-1-101.segment", std::string(input)}});
  StoreContext context{node, node.get_disk(), make_options()};
  ManifestFile file(context);
  EPOCHSTORE_CHECK(simulation.run_task(file.load_manifest({})).is_ok());
  EPOCHSTORE_CHECK(simulation.run_task(file.write_snapshot(manifest)).is_ok());
}

Task<> use_store(Store& store, std::string_view input) {
  const std::shared_ptr<View> view = store.open_view(kReplica, kEpoch);
  std::ignore = co_await view->get_value({}, {});
  std::ignore = co_await view->read_chunk({}, {}, {{0, 64}, {100, 8}}, "fill");
  std::ignore = co_await view->list_keys({.limit = 10, .include_values = true, .max_bytes = 4096});
  std::ignore = co_await view->compute_summary();
  const std::unique_ptr<Export> source = store.open_export(kReplica, 0);
  std::ignore = co_await source->read_part(4096);

  std::string part;
  append_fixed(part, compute_hash64(input));
  const std::unique_ptr<Import> target = store.open_import({ContainerId(2), {}}, {0, kEpoch, 0});
  std::ignore = co_await target->add_part(Buffer::copy_from(part.append(input)));
  std::ignore = co_await target->install();
}

// Returns whether the store compacted a segment.
bool run_input(std::string_view input) {
  std::ignore = decode_batch_table(input, kEpoch);
  for (BlockDecoder decoder(input, {}); decoder.read_next();) continue;

  simulation::Simulation simulation(1);
  simulation::SimulatedNode& node = simulation.add_node("server");
  prepare_disk(simulation, node, input);
  const auto store = simulation.run_task(Store::open(node, node.get_disk(), make_options()));
  (*store)->set_retained_epochs(kReplica.container, kEpoch, {kEpoch / 2, kEpoch});
  simulation.run_task(use_store(**store, input));
  simulation.run_for(std::chrono::milliseconds(200));
  return node.get_metrics().get_series("storage_compactions_total") != 0;
}

}  // namespace
}  // namespace epochstore::storage

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  EPOCHSTORE_CHECK(epochstore::storage::run_input({}));
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  epochstore::storage::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
