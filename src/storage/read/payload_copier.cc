#include "storage/read/payload_copier.h"

#include <algorithm>

namespace epochstore::storage {

void PayloadCopier::begin_range(const Entry& entry, uint32_t payload_offset) {
  // A read of a few small boxes then allocates each list once.
  constexpr size_t kInitialRangeCount = 8;
  constexpr size_t kInitialCopyCount = 80;
  ranges_.reserve(kInitialRangeCount);
  first_copy_indexes_.reserve(kInitialRangeCount);
  copies_.reserve(kInitialCopyCount);
  last_entry_ = &entry;
  ranges_.push_back({&entry, payload_offset, payload_offset});
  first_copy_indexes_.push_back(static_cast<uint32_t>(copies_.size()));
}

Task<Status> PayloadCopier::run_copies(SegmentReader& reader, char* output, AccessPattern pattern) {
  const auto copy_range = [&](size_t range_index, std::string_view bytes, const Buffer&) {
    const size_t end_index =
        range_index + 1 < ranges_.size() ? first_copy_indexes_[range_index + 1] : copies_.size();
    for (size_t index = first_copy_indexes_[range_index]; index < end_index; ++index) {
      const Copy& copy = copies_[index];
      std::copy_n(bytes.data() + copy.range_offset, copy.length, output + copy.output_offset);
    }
  };
  const Status status = co_await reader.visit_payloads(ranges_, pattern, copy_range);
  last_entry_ = nullptr;
  ranges_.clear();
  first_copy_indexes_.clear();
  copies_.clear();
  co_return status;
}

}  // namespace epochstore::storage
