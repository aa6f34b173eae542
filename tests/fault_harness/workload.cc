#include "fault_harness/workload.h"

#include <thread>

namespace epochstore::fault_harness {

Hyperslab Workload::generate_box(uint64_t max_row_count, uint64_t max_column_count) {
  const uint64_t row_count = 1 + generate_below(max_row_count);
  const uint64_t column_count = 1 + generate_below(max_column_count);
  return {.start = {generate_below(options.get_row_count() - row_count + 1),
                    generate_below(kColumnCount - column_count + 1)},
          .count = {row_count, column_count}};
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
