#pragma once

#include <gtest/gtest.h>
#include <malloc.h>

#include <memory>
#include <string>
#include <vector>

#include "simulated_runtime/simulation.h"
#include "storage/store.h"
#include "storage/test_model.h"

namespace epochstore::storage::testing {

inline constexpr ContainerId kContainer{7};

inline std::string generate_bytes(simulation::Random& random, size_t size) {
  std::string bytes;
  while (bytes.size() < size) append_fixed(bytes, random.generate());
  bytes.resize(size);
  return bytes;
}

// Returns 0 if a sanitizer replaces the allocator.
inline int64_t get_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<int64_t>(heap.uordblks + heap.hblkhd);
}

// Sets the order keys of `records`, counting sequences from `first_sequence`.
inline Batch make_batch(const BatchHeader& header, std::vector<OwnedRecord>& records,
                        uint64_t first_sequence = 0) {
  BatchBuilder builder;
  BufferPool pool(0);
  for (OwnedRecord& record : records) {
    record.order = {header.epoch, header.key.rank, first_sequence++};
    Record stored = record.get_record();
    const auto compressed =
        record.layout ? compress_payload(record.payload, *record.layout, pool) : std::nullopt;
    if (compressed) {
      stored.payload = compressed->payload.view();
      stored.block_table = compressed->block_table;
    }
    builder.add_record(stored);
  }
  return builder.finish(header);
}

inline constexpr ObjectId kPutObject{5, 5};

inline Batch make_put_batch(ReplicaId replica, EpochNumber epoch, uint32_t rank, std::string key,
                            std::string value, ObjectId object = kPutObject) {
  std::vector<OwnedRecord> records{
      {RecordKind::kPut, object, std::move(key), {}, std::move(value)}};
  return make_batch({replica.container, epoch, replica.group, {rank, 1, 0}}, records);
}

// Returns the `byte_count` bytes that a result of View::read_chunk() stands for.
inline std::string expand_chunk(Buffer data, size_t byte_count, std::string_view fill_value) {
  if (data.empty() && byte_count != 0) {
    data = Buffer::allocate(byte_count);
    fill_with_pattern(data, fill_value);
  }
  return std::string(data.view());
}

inline Digest compute_digest(const std::vector<Batch>& batches) {
  Digest digest;
  for (const Batch& batch : batches) digest.add_hash(batch.hash);
  return digest;
}

struct TestOptions {
  uint64_t memory_bytes = uint64_t{64} << 20;
  uint64_t segment_bytes = uint64_t{4} << 20;
  uint64_t capacity_bytes = 0;
  uint64_t reserve_file_bytes = 0;
  Duration scrub_interval{};
};

// A store on a simulated node.
class TestStore {
 public:
  TestStore(simulation::Simulation& simulation, const std::string& name, TestOptions options = {})
      : simulation_(simulation), node_(simulation.add_node(name)), options_(options) {
    open_store();
  }

  Store* operator->() const { return store_.get(); }
  simulation::SimulatedDisk& get_disk() const { return node_.get_disk(); }
  Runtime& get_runtime() const { return node_; }
  // They end at a crash.
  TaskScope& get_tasks() { return *tasks_; }
  // Also after each restart.
  void set_fragment_source(FragmentSource* source) {
    fragment_source_ = source;
    if (store_) store_->set_fragment_source(source);
  }
  bool is_open() const { return store_ != nullptr; }  // False during a restart.
  double get_metric(std::string_view name) const { return node_.get_metrics().get_series(name); }

  void crash_node(simulation::CrashKind kind = simulation::CrashKind::kPowerLoss) {
    node_.crash(kind);
    tasks_ = std::make_unique<TaskScope>();
    store_.reset();
  }

  void restart_node() {
    node_.restart();
    open_store();
  }

  Status try_restart_node() {
    node_.restart();
    return try_open();
  }

  void flip_bit_in(std::string_view text) const {
    for (const auto& [name, contents] : get_disk().capture_image()) {
      if (const size_t offset = contents.find(text); offset != std::string::npos) {
        return get_disk().flip_bit(name, offset);
      }
    }
    FAIL() << "no file contains " << text;
  }

  void wait_until_idle() {
    ASSERT_TRUE(simulation_.run_until([&] { return !store_->get_usage().has_background_work; },
                                      std::chrono::minutes(1)));
  }

  // Appends, flushes and installs the batches of one replica and epoch.
  Status commit_batches(ReplicaId replica, EpochNumber epoch, const std::vector<Batch>& batches) {
    for (const Batch& batch : batches) RETURN_IF_ERROR(store_->append_batch(batch));
    RETURN_IF_ERROR(simulation_.run_task(store_->flush_epoch(replica.container, epoch)));
    if (store_->install_epoch(replica, epoch, compute_digest(batches))) return {};
    return make_error(ErrorCode::kConflict, "install_epoch() refused epoch {}", epoch);
  }

  // `duplicate_count` is the number of batches that two segments contain.
  Result<std::map<BatchKey, Buffer>> export_batches(ReplicaId replica, EpochNumber epoch,
                                                    size_t duplicate_count = 0,
                                                    std::optional<uint32_t> slot = std::nullopt) {
    const auto source = store_->open_batch_export(replica.container);
    source->select_batches({.epoch = epoch, .group = replica.group, .slot = slot}, {});
    std::map<BatchKey, Buffer> encodings;
    size_t batch_count = 0;
    while (!source->is_finished()) {
      const Result<BufferList> part = simulation_.run_task(source->read_part(30'000));
      RETURN_IF_ERROR(part);
      for (const FragmentShortage& shortage : source->take_shortages()) {
        return make_error(
            shortage.silent_slots.none() ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
            "silent_slots={}", shortage.silent_slots.to_ulong());
      }
      batch_count += part->size();
      for (const Buffer& encoding : *part) {
        const auto entry = encodings.emplace(decode_batch(encoding)->header.key, encoding).first;
        EXPECT_TRUE(entry->second.view() == encoding.view());
      }
    }
    EXPECT_EQ(batch_count, encodings.size() + duplicate_count);
    return encodings;
  }

  Status copy_parts(Export& source, Import& target, size_t part_bytes) {
    while (true) {
      const Result<Buffer> part = simulation_.run_task(source.read_part(part_bytes));
      RETURN_IF_ERROR(part);
      if (part->empty()) return {};
      RETURN_IF_ERROR(simulation_.run_task(target.add_part(*part)));
    }
  }

  Status import_replica(const TestStore& source, ReplicaId replica, EpochNumber after_epoch,
                        std::optional<ExportTarget> target = std::nullopt) {
    const std::unique_ptr<Export> output =
        source->open_export(replica, after_epoch, kMaxEpoch, target);
    const std::unique_ptr<Import> input = store_->open_import(replica, output->get_range());
    RETURN_IF_ERROR(copy_parts(*output, *input, size_t{64} << 10));
    return simulation_.run_task(input->install());
  }

 private:
  Status try_open() {
    auto store =
        simulation_.run_task(Store::open(node_, node_.get_disk(),
                                         {.memory_bytes = options_.memory_bytes,
                                          .capacity_bytes = options_.capacity_bytes,
                                          .segment_bytes = options_.segment_bytes,
                                          .reserve_file_bytes = options_.reserve_file_bytes,
                                          .scrub_interval = options_.scrub_interval,
                                          .on_change = [](ContainerId) {},
                                          .on_drain = [] {}}));
    RETURN_IF_ERROR(store);
    store_ = *std::move(store);
    store_->set_fragment_source(fragment_source_);
    return {};
  }

  // Only an injected I/O error may prevent a start.
  void open_store() {
    for (Status status = try_open(); !status.is_ok(); status = try_open()) {
      if (status.code() != ErrorCode::kIoError) abort_on_missing_value(status);
    }
  }

  simulation::Simulation& simulation_;
  simulation::SimulatedNode& node_;
  const TestOptions options_;
  FragmentSource* fragment_source_ = nullptr;
  std::unique_ptr<Store> store_;
  std::unique_ptr<TaskScope> tasks_ = std::make_unique<TaskScope>();
};

}  // namespace epochstore::storage::testing
