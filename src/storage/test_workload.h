#pragma once

#include <gtest/gtest.h>

#include <set>

#include "common/coding.h"
#include "protocol/compression/region_decoder.h"
#include "simulated_runtime/compressible_bytes.h"
#include "storage/test_store.h"

namespace epochstore::storage::testing {

// Generates records of every kind over few objects and keys, so that they collide, and compares
// views with the model.
class Workload {
 public:
  explicit Workload(simulation::Simulation& simulation)
      : simulation_(simulation),
        random_(simulation.get_random()),
        element_bytes_(random_.pick_value<uint32_t>({1, 4, 40})),
        chunk_bytes_(kChunkLength * kChunkLength * element_bytes_),
        tombstone_probability_(random_.pick_value({0.0, 0.05, 0.3})),
        array_probability_(random_.pick_value({0.1, 0.5, 0.9})) {}

  OwnedRecord generate_record() {
    const bool is_array = random_.generate_bool(array_probability_);
    OwnedRecord record{.object = get_object(is_array, random_.generate_below(kObjectCount))};
    const bool is_tombstone = random_.generate_bool(tombstone_probability_);
    if (is_tombstone && random_.generate_bool(0.1)) {
      record.kind = RecordKind::kEraseObject;
    } else if (is_array && is_tombstone && random_.generate_bool(0.3)) {
      record.kind = RecordKind::kTruncate;
      const auto generate_length = [&] { return random_.generate_between(0, 2 * kChunkLength); };
      record.region = encode_truncation({generate_length(), generate_length()},
                                        {kChunkLength, kChunkLength}, element_bytes_);
    } else if (is_array && is_tombstone && random_.generate_bool(0.3)) {
      record.kind = RecordKind::kPunchBox;
      // Few distinct boxes make several ranks send the same one.
      const uint64_t start = random_.pick_value<uint64_t>({0, 3, kChunkLength});
      record.region = encode_punched_box({start, 1}, {start + kChunkLength - 1, kChunkLength + 2},
                                         {kChunkLength, kChunkLength}, element_bytes_);
    } else if (is_array) {
      record.kind = is_tombstone ? RecordKind::kPunch : RecordKind::kWrite;
      record.key = get_chunk_key(random_.generate_below(kChunkCount));
      if (recent_runs_.empty() || random_.generate_bool(0.7)) recent_runs_ = generate_runs();
      record.region = encode_region(recent_runs_);
      chunk_regions_[{record.object, record.key}].insert(record.region);
      if (!is_tombstone) record.payload = generate_bytes(random_, count_bytes(recent_runs_));
    } else {
      record.kind = is_tombstone
                        ? random_.pick_value({RecordKind::kDeleteKey, RecordKind::kEraseKey})
                        : RecordKind::kPut;
      record.key = get_value_key(random_.generate_below(kKeyCount));
      if (record.kind == RecordKind::kEraseKey && random_.generate_bool(0.5)) {
        append_fixed<EpochNumber>(record.region, random_.generate_below(20));
      }
      if (record.kind != RecordKind::kDeleteKey) {
        record.payload = generate_bytes(random_, random_.pick_value<size_t>({0, 9, 300, 20'000}));
      }
    }
    if (record.kind == RecordKind::kWrite || record.kind == RecordKind::kPut) {
      record.payload = simulation::vary_compressibility(std::move(record.payload));
      record.layout = {static_cast<uint8_t>(is_array ? std::min(element_bytes_, 8U) : 0)};
    }
    return record;
  }

  // A wrong answer fails the test. Returns the first read error.
  Status check_view(View& view, const GroupModel& model, EpochNumber epoch) {
    uint64_t byte_count = 0;
    for (size_t index = 0; index < kObjectCount; ++index) {
      const auto values = model.list_values(get_object(false, index), epoch);
      for (const auto& [key, value] : values) byte_count += value.size();
      for (size_t key_index = 0; key_index < kKeyCount; ++key_index) {
        RETURN_IF_ERROR(check_value(view, get_object(false, index), key_index, values));
      }
      RETURN_IF_ERROR(check_listing(view, get_object(false, index), values));
      for (size_t chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
        const ObjectId object = get_object(true, index);
        const std::string key = get_chunk_key(chunk_index);
        const auto chunk = model.read_chunk(object, key, chunk_bytes_, epoch);
        byte_count += chunk.size() - std::ranges::count(chunk, std::optional<char>());
        RETURN_IF_ERROR(check_chunk(view, object, key, chunk, {{0, chunk_bytes_}}));
        RETURN_IF_ERROR(check_chunk(view, object, key, chunk, generate_runs()));
        RETURN_IF_ERROR(check_matching_records(view, object, key, chunk));
        for (const size_t region_count : {1, 4}) {
          RETURN_IF_ERROR(check_region_batches(view, object, key, chunk, region_count));
        }
      }
    }
    const Result<ViewSummary> summary = simulation_.run_task(view.compute_summary());
    RETURN_IF_ERROR(summary);
    EXPECT_EQ(summary->byte_count, byte_count);
    EXPECT_EQ(summaries_.try_emplace({&model, epoch}, summary->digest).first->second,
              summary->digest);
    return {};
  }

  // The same for a view with accepted losses. Returns how many of the reads fail with kDataLost.
  size_t count_lost_reads(View& view, const GroupModel& model, EpochNumber epoch) {
    size_t lost_count = 0;
    const auto count_loss = [&](const Status& status) {
      EXPECT_TRUE(status.is_ok() || status.code() == ErrorCode::kDataLost) << status.to_string();
      lost_count += !status.is_ok();
    };
    for (size_t index = 0; index < kObjectCount; ++index) {
      const auto values = model.list_values(get_object(false, index), epoch);
      count_loss(check_listing(view, get_object(false, index), values));
      for (size_t key_index = 0; key_index < kKeyCount; ++key_index) {
        count_loss(check_value(view, get_object(false, index), key_index, values));
      }
      for (size_t chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
        const ObjectId object = get_object(true, index);
        const std::string key = get_chunk_key(chunk_index);
        const auto chunk = model.read_chunk(object, key, chunk_bytes_, epoch);
        const uint32_t row_bytes = kChunkLength * element_bytes_;
        for (uint32_t offset = 0; offset < chunk_bytes_; offset += row_bytes) {
          count_loss(check_chunk(view, object, key, chunk, {{offset, row_bytes}}));
        }
      }
    }
    return lost_count;
  }

  static std::vector<ObjectId> list_objects() {
    std::vector<ObjectId> objects;
    for (size_t index = 0; index < kObjectCount; ++index) {
      objects.insert(objects.end(), {get_object(true, index), get_object(false, index)});
    }
    return objects;
  }

 private:
  static constexpr uint32_t kChunkLength = 24;
  static constexpr size_t kObjectCount = 2;
  static constexpr size_t kChunkCount = 4;
  static constexpr size_t kKeyCount = 12;

  static ObjectId get_object(bool is_array, size_t index) { return {index, is_array ? 10U : 11U}; }
  static std::string get_chunk_key(size_t index) {
    return encode_chunk_key(Shape{index / 2, index % 2});
  }
  // Includes the empty key, bytes above 127, and long keys that span index blocks.
  static std::string get_value_key(size_t index) {
    if (index == 0) return {};
    return std::string(index % 4 == 0 ? 3000 : 1, index % 2 == 0 ? 'a' : '\xf0') +
           std::to_string(index);
  }

  RunList generate_runs() {
    RunList runs;
    const auto generate = [&](uint32_t minimum, uint32_t maximum) {
      return static_cast<uint32_t>(random_.generate_between(minimum, maximum));
    };
    if (random_.generate_bool(0.3)) {
      for (uint32_t index = generate(0, 40); index < kChunkLength * kChunkLength;
           index += generate(1, 12)) {
        append_run(runs, index * element_bytes_, element_bytes_);
      }
      return runs;
    }
    if (random_.generate_bool(0.1)) return {{0, chunk_bytes_}};
    const uint32_t column = generate(0, kChunkLength - 1);
    const uint32_t column_count = generate(1, kChunkLength - column);
    const uint32_t first_row = generate(0, kChunkLength - 1);
    const uint32_t last_row = generate(first_row, kChunkLength - 1);
    for (uint32_t row = first_row; row <= last_row; ++row) {
      append_run(runs, (row * kChunkLength + column) * element_bytes_,
                 column_count * element_bytes_);
    }
    return runs;
  }

  Status check_chunk(View& view, const ObjectId& object, const std::string& key,
                     const std::vector<std::optional<char>>& chunk, const RunList& runs) {
    const std::string fill_value = generate_bytes(random_, element_bytes_);
    std::string expected;
    for (const Run& run : runs) {
      for (uint32_t offset = run.offset; offset < run.get_end(); ++offset) {
        expected.push_back(chunk[offset].value_or(fill_value[offset % element_bytes_]));
      }
    }
    const Result<Buffer> data =
        simulation_.run_task(view.read_chunk(object, key, runs, fill_value));
    RETURN_IF_ERROR(data);
    EXPECT_TRUE(expand_chunk(*data, expected.size(), fill_value) == expected)
        << "a chunk of object " << object.high << " differs";
    return {};
  }

  // Reads the regions that the chunk has ever had, `region_count` at a time. Several include a row,
  // which may cut the others.
  Status check_region_batches(View& view, const ObjectId& object, const std::string& key,
                              const std::vector<std::optional<char>>& chunk, size_t region_count) {
    const uint32_t row_bytes = kChunkLength * element_bytes_;
    const std::string row = encode_region({{row_bytes, row_bytes}});
    const std::string fill_value(element_bytes_, '.');
    std::vector<RegionRequest> requests;
    BufferPool pool(0);
    for (const std::string& region : chunk_regions_[{object, key}]) {
      if (requests.empty() && region_count > 1) requests.push_back({row, row_bytes});
      requests.push_back({region, get_region_bounds(region)->byte_count});
      if (requests.size() < region_count) continue;
      const auto results =
          simulation_.run_task(view.read_regions(object, key, requests, fill_value, {}));
      RETURN_IF_ERROR(results);
      for (size_t index = 0; const RegionRequest& request : requests) {
        std::string expected;
        for (const RunList runs = *decode_region(request.region); const Run& run : runs) {
          for (uint32_t offset = run.offset; offset < run.get_end(); ++offset) {
            expected.push_back(chunk[offset].value_or('.'));
          }
        }
        const Result<Buffer> bytes = decode_region_data(
            {request.region, request.byte_count, fill_value, {&(*results)[index++], 1}}, pool);
        EXPECT_TRUE(bytes.is_ok() && bytes->view() == expected)
            << "a region in a batch of object " << object.high << " differs";
      }
      requests.clear();
    }
    return {};
  }

  // Tries the shortcut with every region that the chunk has ever had, visible or not.
  Status check_matching_records(View& view, const ObjectId& object, const std::string& key,
                                const std::vector<std::optional<char>>& chunk) {
    BufferPool pool(0);
    for (const std::string& region : chunk_regions_[{object, key}]) {
      const RegionRequest request{region, get_region_bounds(region)->byte_count};
      const Result<RegionData> data =
          simulation_.run_task(view.read_matching_record(object, key, request, {}));
      RETURN_IF_ERROR(data);
      if (data->is_empty()) continue;
      std::vector<std::optional<char>> expected;
      const RunList runs = *decode_region(region);
      for (const auto& [offset, length] : runs) {
        expected.insert(expected.end(), &chunk[offset], &chunk[offset] + length);
      }
      const Result<Buffer> bytes =
          decode_region_data({region, expected.size(), {}, {&*data, 1}}, pool);
      EXPECT_TRUE(std::ranges::equal(bytes->view(), expected))
          << "a matching record of object " << object.high << " is not visible";
    }
    return {};
  }

  Status check_value(View& view, const ObjectId& object, size_t index,
                     const std::map<std::string, std::string>& expected) {
    const auto value = simulation_.run_task(view.get_value(object, get_value_key(index)));
    RETURN_IF_ERROR(value);
    const auto entry = expected.find(get_value_key(index));
    EXPECT_TRUE(entry == expected.end() ? !*value : *value && (*value)->view() == entry->second)
        << "key " << index << " of object " << object.high << " differs";
    const auto size = simulation_.run_task(view.get_value_size(object, get_value_key(index)));
    RETURN_IF_ERROR(size);
    EXPECT_EQ(*size, entry == expected.end() ? 0 : entry->second.size());
    if (*size == 0) return {};
    const Run range{static_cast<uint32_t>(*size / 3), static_cast<uint32_t>(*size / 2 + 1)};
    const auto data =
        simulation_.run_task(view.read_value_range(object, get_value_key(index), range));
    RETURN_IF_ERROR(data);
    BufferPool pool(0);
    EXPECT_TRUE(
        decode_region_data({.byte_count = range.length, .parts = {&*data, 1}}, pool)->view() ==
        entry->second.substr(range.offset, range.length));
    return {};
  }

  Status check_listing(View& view, const ObjectId& object,
                       const std::map<std::string, std::string>& values) {
    ListQuery query{.object = object,
                    .prefix = random_.pick_value<std::string>({"", "", "a", "\xf0"}),
                    .limit = random_.pick_value<uint32_t>({1, 3, 100}),
                    .include_values = random_.generate_bool(),
                    .max_bytes = random_.pick_value<size_t>({1, 5000, 1'000'000})};
    std::vector<KeyValuePair> expected;
    for (const auto& [key, value] : values) {
      if (key.starts_with(query.prefix))
        expected.push_back({key, query.include_values ? value : ""});
    }
    std::vector<KeyValuePair> listed;
    while (listed.size() <= expected.size()) {
      const auto page = simulation_.run_task(view.list_keys(query));
      RETURN_IF_ERROR(page);
      EXPECT_LE(page->entries.size(), query.limit);
      listed.insert(listed.end(), page->entries.begin(), page->entries.end());
      if (!page->next_start_key || page->entries.empty()) break;
      query.start_key = *page->next_start_key;
    }
    EXPECT_TRUE(listed == expected) << "the listing of object " << object.high << " differs";
    return {};
  }

  simulation::Simulation& simulation_;
  simulation::Random& random_;
  const uint32_t element_bytes_;
  const uint32_t chunk_bytes_;
  const double tombstone_probability_;
  const double array_probability_;
  RunList recent_runs_;
  std::map<std::pair<ObjectId, std::string>, std::set<std::string>> chunk_regions_;
  std::map<std::pair<const GroupModel*, EpochNumber>, Digest> summaries_;
};

}  // namespace epochstore::storage::testing
