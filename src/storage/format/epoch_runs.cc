#include "storage/format/epoch_runs.h"

#include <algorithm>

#include "common/coding.h"

namespace epochstore::storage {
namespace {

constexpr size_t kMaxRunCount = 8;  // Each replica repeats the runs in the manifest.
constexpr uint64_t kMaxRunLength = uint64_t{1} << 16;

}  // namespace

std::string take_epoch_runs(std::span<const EpochNumber>& epochs) {
  std::string encoded;
  for (size_t run_count = 0; run_count < kMaxRunCount && !epochs.empty(); ++run_count) {
    const EpochNumber last_epoch = epochs.back();
    const uint64_t step = epochs.size() > 1 ? last_epoch - epochs[epochs.size() - 2] : 0;
    uint64_t count = 0;
    for (; count < kMaxRunLength && !epochs.empty() && epochs.back() == last_epoch - count * step;
         ++count) {
      epochs = epochs.first(epochs.size() - 1);
    }
    for (const uint64_t number : {last_epoch, step, count}) append_varint(encoded, number);
  }
  return encoded;
}

std::set<EpochNumber> decode_epoch_runs(std::string_view encoded) {
  std::set<EpochNumber> epochs;
  ByteReader reader(encoded);
  for (size_t run_count = 0; run_count < kMaxRunCount && !reader.is_at_end(); ++run_count) {
    const EpochNumber last_epoch = reader.read_varint();
    const uint64_t step = reader.read_varint();
    const uint64_t count = std::min(reader.read_varint(), kMaxRunLength);
    for (uint64_t index = 0; index < count; ++index) epochs.insert(last_epoch - index * step);
  }
  return epochs;
}

}  // namespace epochstore::storage
