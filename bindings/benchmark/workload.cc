#include "workload.h"

#include <epochstore/client.h>

#include <numeric>

namespace {

using namespace epochstore;

void check_status(const Status& status) {
  if (!status.is_ok()) abort_on_missing_value(status);
}

void check_value(double value, uint64_t expected) {
  if (value != static_cast<double>(expected)) check_status({ErrorCode::kCorruption, "wrong value"});
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const Container container = *Client::connect()->open_container(arguments[1]);
  std::vector<double> row(kRowLength);
  std::iota(row.begin(), row.end(), 0);
  constexpr size_t kRowBytes = sizeof(double) * kRowLength;
  constexpr size_t kSmallBytes = sizeof(double) * kSmallLength;

  Epoch epoch = *container.open_epoch(1, {.run_id = "run"});
  ArrayWriter writer = *epoch.require_array("array", {.shape = {kRowCount, kRowLength}});
  Stopwatch stopwatch = start_stopwatch();
  for (uint64_t i = 0; i < kRowCount; ++i) {
    check_status(writer.write(Hyperslab{{i, 0}, {1, kRowLength}}, {row.data(), kRowBytes}));
  }
  check_status(epoch.commit().status());
  print_phase("bulk_write", stopwatch);

  const ArrayReader reader = *container.acquire_snapshot()->open_array("array");
  stopwatch = start_stopwatch();
  for (uint64_t i = 0; i < kRowCount; ++i) {
    row.back() = -1;
    check_status(reader.read(Hyperslab{{i, 0}, {1, kRowLength}}, {row.data(), kRowBytes}));
    check_value(row.back(), kRowLength - 1);
  }
  print_phase("bulk_read", stopwatch);

  stopwatch = start_stopwatch();
  for (uint64_t i = 0; i < kSmallReadCount; ++i) {
    const Hyperslab selection{{0, i * kSmallLength}, {1, kSmallLength}};
    check_status(reader.read(selection, {row.data(), kSmallBytes}));
    check_value(row[kSmallLength - 1], (i + 1) * kSmallLength - 1);
  }
  print_phase("small_read", stopwatch);

  epoch = *container.open_epoch(2, {.run_id = "run"});
  writer = *epoch.open_array("array");
  stopwatch = start_stopwatch();
  for (uint64_t i = 0; i < kSmallWriteCount; ++i) {
    const Hyperslab selection{{0, i * kSmallLength}, {1, kSmallLength}};
    check_status(writer.write(selection, {row.data(), kSmallBytes}));
  }
  print_phase("small_write", stopwatch);
  check_status(epoch.commit().status());
}
