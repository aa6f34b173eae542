#include "benchmarks/checkpoint/workload.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>
#include <numeric>
#include <set>

#include "benchmarks/checkpoint/report.h"
#include "benchmarks/checkpoint/verifier.h"

namespace epochstore::bench {
namespace {

// Applies the writes element by element, in rank order, without the workload's model.
struct MemorySnapshot final : SnapshotReader {
  void apply_step(const Workload& workload, History history, uint32_t writer_count) {
    definitions = workload.list_arrays(history.size() - 1);
    arrays.resize(definitions.size());
    for (size_t array = 0; array < arrays.size(); ++array) {
      arrays[array].resize(count_elements(definitions[array].shape));
    }
    for (uint32_t rank = 0; rank < writer_count; ++rank) {
      for (const ArrayAccess& write : workload.list_writes(history.size() - 1, rank)) {
        std::vector<uint64_t> elements(count_elements(write.selection));
        workload.fill_written_elements(history.back(), write, definitions[write.array].shape,
                                       elements);
        auto element = elements.begin();
        for (const uint64_t index : list_indexes(write)) arrays[write.array].at(index) = *element++;
      }
      for (KeyUpdate& update : workload.get_key_space().list_updates(history, rank)) {
        values[update.key_id] = std::move(update.value);
      }
    }
  }

  std::vector<uint64_t> list_indexes(const ArrayAccess& access) const {
    std::vector<uint64_t> indexes;
    visit_runs(access.selection, definitions[access.array].shape,
               [&](uint64_t first_index, uint64_t length) {
                 for (uint64_t offset = 0; offset < length; ++offset) {
                   indexes.push_back(first_index + offset);
                 }
               });
    return indexes;
  }

  EpochNumber get_epoch() const override { return 0; }
  Status open_objects(const std::vector<ArrayDefinition>&, bool) override { return {}; }
  Status release() override { return {}; }
  Status read_array(const ArrayAccess& read, std::span<uint64_t> elements) override {
    auto element = elements.begin();
    for (const uint64_t index : list_indexes(read)) *element++ = arrays[read.array].at(index);
    return {};
  }
  Result<Values> read_keys(std::span<const uint64_t> key_ids) override {
    Values result;
    for (const uint64_t key_id : key_ids) result.push_back(values[key_id]);
    return result;
  }

  std::vector<ArrayDefinition> definitions;
  std::vector<std::vector<uint64_t>> arrays;
  std::map<uint64_t, std::optional<std::string>> values;
};

Arrival verify_snapshot(const Workload& workload, const MemorySnapshot& snapshot,
                        const std::vector<EpochNumber>& history, uint32_t rank_count = 7) {
  auto verifier = Verifier::create(workload, std::make_unique<MemorySnapshot>(snapshot), history);
  Arrival result;
  for (uint32_t rank = 0; rank < rank_count; ++rank) {
    for (const ArrayAccess& read :
         workload.list_restart_reads(history.size() - 1, rank, rank_count)) {
      EXPECT_TRUE(verifier->verify_arrays({&read, 1}, result).is_ok());
    }
  }
  std::vector<uint64_t> key_ids(workload.get_key_space().get_key_count());
  std::iota(key_ids.begin(), key_ids.end(), 0);
  EXPECT_TRUE(verifier->verify_keys(key_ids, result).is_ok());
  return result;
}

RC_GTEST_PROP(WorkloadTest, ModelMatchesAppliedWrites, ()) {
  const WorkloadOptions options{.pattern = (*rc::gen::elementOf(get_patterns())).first,
                                .writer_count = *rc::gen::inRange(1U, 60U),
                                .epoch_bytes = *rc::gen::inRange<uint64_t>(1, 300'000),
                                .seed = *rc::gen::arbitrary<uint64_t>(),
                                .has_rank_order = *rc::gen::arbitrary<bool>()};
  const auto workload = create_workload(options);
  const uint32_t rank_count = *rc::gen::inRange(1U, 40U);
  MemorySnapshot snapshot;
  std::vector<EpochNumber> history;
  // Payload words are unique, so distinct words and values are distinct versions.
  std::set<uint64_t> retained_elements;
  std::set<std::string> retained_values;
  std::vector<uint32_t> retained_steps;
  Random random(options.seed);
  for (uint32_t step = 0; step < 4; ++step) {
    history.push_back(3 * step + 1);
    snapshot.apply_step(*workload, history, options.writer_count);
    const Arrival result = verify_snapshot(*workload, snapshot, history, rank_count);
    RC_ASSERT(result.violation_count() == 0U);
    uint64_t stored_bytes = 0;
    for (const auto& array : snapshot.arrays) stored_bytes += array.size() * kElementBytes;
    for (const auto& [id, value] : snapshot.values) stored_bytes += value ? value->size() : 0;
    RC_ASSERT(result.verified_bytes() == stored_bytes);
    if (!snapshot.arrays.empty()) {
      const ArrayAccess read = workload->choose_read(random, step);
      RC_ASSERT(snapshot.list_indexes(read).back() < snapshot.arrays[read.array].size());
    }
    if (step == 1) continue;
    retained_steps.push_back(step);
    for (const auto& array : snapshot.arrays) retained_elements.insert(array.begin(), array.end());
    for (const auto& [id, value] : snapshot.values) {
      if (value) retained_values.insert(*value);
    }
  }
  retained_elements.erase(0);
  uint64_t retained_bytes = retained_elements.size() * kElementBytes;
  for (const auto& value : retained_values) retained_bytes += KeySpace::kKeyBytes + value.size();
  RC_ASSERT(workload->count_visible_bytes(retained_steps) == retained_bytes);
}

TEST(WorkloadTest, VerificationDetectsStaleMissingAndFlippedData) {
  for (const auto& [pattern, factory] : get_patterns()) {
    SCOPED_TRACE(pattern);
    const auto workload = factory({.pattern = pattern, .writer_count = 6, .epoch_bytes = 500'000});
    MemorySnapshot first;
    first.apply_step(*workload, std::vector<EpochNumber>{1}, 6);
    const std::vector<EpochNumber> history{1, 2};
    MemorySnapshot complete = first;
    complete.apply_step(*workload, history, 6);
    EXPECT_EQ(verify_snapshot(*workload, complete, history).violation_count(), 0);
    // Epoch 2 holds the data of an aborted attempt at the step that epoch 3 committed.
    EXPECT_GT(verify_snapshot(*workload, complete, {1, 3}).violation_count(), 0);

    MemorySnapshot without_last_rank = first;
    without_last_rank.apply_step(*workload, history, 5);
    EXPECT_GT(verify_snapshot(*workload, without_last_rank, history).violation_count(), 0);

    if (complete.arrays.empty()) {
      complete.values[0] = complete.values[0].value_or("") + "x";
    } else {
      complete.arrays.back().back() ^= 1;
    }
    EXPECT_EQ(verify_snapshot(*workload, complete, history).violation_count(), 1);
  }
}

TEST(WorkloadTest, CheckpointHasTheRequestedSize) {
  for (const auto& [pattern, factory] : get_patterns()) {
    const auto workload =
        factory({.pattern = pattern, .writer_count = 2000, .epoch_bytes = 100'000'000});
    const uint64_t byte_count = workload->count_visible_bytes(std::vector<uint32_t>{0});
    EXPECT_NEAR(static_cast<double>(byte_count), 1e8, 3e6) << pattern;
  }
}

TEST(WorkloadTest, FieldCountDividesTheCheckpointWithoutChangingItsSize) {
  for (const auto& [field_count, volume_count] :
       std::map<uint32_t, uint32_t>{{1, 1}, {4, 3}, {5, 3}, {100, 60}, {1001, 601}}) {
    const auto workload = create_workload(
        {.writer_count = 2000, .field_count = field_count, .epoch_bytes = 10'000'000'000});
    const std::vector<ArrayDefinition> arrays = workload->list_arrays(0);
    const auto is_volume = [](const ArrayDefinition& array) { return array.shape.size() == 3; };
    EXPECT_EQ(arrays.size(), field_count);
    EXPECT_EQ(std::ranges::count_if(arrays, is_volume), volume_count);
    const uint64_t byte_count = workload->count_visible_bytes(std::vector<uint32_t>{0});
    EXPECT_NEAR(static_cast<double>(byte_count), 1e10, 3e8) << field_count;
  }
}

RC_GTEST_PROP(PayloadTest, FillMatchesGatherOfSingleElements,
              (uint64_t stream, uint32_t first_index)) {
  std::vector<uint64_t> elements(*rc::gen::inRange(0U, 200U));
  fill_payload(stream, first_index, elements);
  for (size_t offset = 0; offset < elements.size(); ++offset) {
    const uint64_t index = first_index + offset;
    uint64_t element = 0;
    gather_payload(stream, {&index, 1}, {&element, 1});
    RC_ASSERT(element == elements[offset]);
  }
}

// The differences of successive elements would expose a payload that delta coding can compress.
TEST(PayloadTest, EveryByteOfTheElementsAndTheirDifferencesIsUniform) {
  constexpr double kExpectedCount = 1024;
  std::vector<uint64_t> elements(size_t{256} * 1024);
  fill_payload(hash_numbers(1), 0, elements);
  for (int difference_order = 0; difference_order < 3; ++difference_order) {
    for (int shift = 0; shift < 64; shift += 8) {
      std::array<double, 256> counts{};
      for (const uint64_t element : elements) ++counts[(element >> shift) & 0xff];
      double chi_square = 0;
      for (const double count : counts) {
        chi_square += (count - kExpectedCount) * (count - kExpectedCount) / kExpectedCount;
      }
      // With 255 degrees of freedom, 400 is six standard deviations above the mean.
      EXPECT_LT(chi_square, 400) << "order " << difference_order << ", shift " << shift;
    }
    std::adjacent_difference(elements.begin(), elements.end(), elements.begin());
  }
}

TEST(ReportTest, PercentileUsesTheNearestRank) {
  EXPECT_EQ(find_percentile({}, 0.5), std::nullopt);
  EXPECT_EQ(find_percentile({3, 1, 2}, 0), 1);
  EXPECT_EQ(find_percentile({3, 1, 2}, 0.5), 2);
  EXPECT_EQ(find_percentile({3, 1, 2}, 0.99), 3);
}

}  // namespace
}  // namespace epochstore::bench
