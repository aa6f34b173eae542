#include "fault_harness/workload.h"

#include <thread>

namespace epochstore::fault_harness {

std::vector<uint64_t> list_element_indexes(const Selection& selection) {
  if (const auto* points = std::get_if<IndexList>(&selection)) return points->indexes;
  const auto& box = std::get<Hyperslab>(selection);
  std::vector<uint64_t> indexes;
  indexes.reserve(box.count[0] * box.count[1]);
  for (uint64_t row = 0; row < box.count[0]; ++row) {
    const uint64_t first_index = (box.start[0] + row * box.step[0]) * kColumnCount + box.start[1];
    for (uint64_t column = 0; column < box.count[1]; ++column) {
      indexes.push_back(first_index + column * box.step[1]);
    }
  }
  return indexes;
}

Hyperslab Workload::generate_box(uint64_t array_row_count, uint64_t max_row_count,
                                 uint64_t max_column_count) {
  const uint64_t max_step = generate_below(8) == 0 ? 3 : 1;
  Hyperslab box;
  for (const auto& [length, max_extent] :
       {std::pair(array_row_count, max_row_count), std::pair(kColumnCount, max_column_count)}) {
    const uint64_t extent = 1 + generate_below(std::min(length, max_extent));
    box.start.push_back(generate_below(length - extent + 1));
    box.step.push_back(1 + generate_below(max_step));
    box.count.push_back(1 + (extent - 1) / box.step.back());
  }
  return box;
}

IndexList Workload::generate_points(uint64_t array_row_count, size_t point_count) {
  IndexList points{std::vector<uint64_t>(point_count)};
  for (uint64_t& index : points.indexes) index = generate_below(array_row_count * kColumnCount);
  return points;
}

EpochNumber Workload::observe_committed_epoch() {
  const int64_t start_time = get_nanoseconds();
  const Result<EpochNumber> epoch = container.get_committed_epoch();
  record_observation("get_committed_epoch", start_time, epoch);
  return epoch.is_ok() ? *epoch : 0;
}

void Workload::record_observation(std::string_view source, int64_t start_time,
                                  const Result<EpochNumber>& epoch) {
  history.record_outcome(
      "observe", epoch.status(),
      {{"source", source}, {"start_time", start_time}, {"epoch", epoch.is_ok() ? *epoch : 0}});
}

void Workload::pause() const {
  std::this_thread::sleep_for(std::chrono::milliseconds(options.pause_ms));
}

}  // namespace epochstore::fault_harness
