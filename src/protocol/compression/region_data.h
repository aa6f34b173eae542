#pragma once

#include <string_view>
#include <vector>

#include "common/buffer_pool.h"
#include "epochstore/status.h"
#include "protocol/data/region.h"
#include "protocol/schema/storage_service.pb.h"

namespace epochstore {

// The result of a read, in which wholly visible records stay compressed. Without such records,
// `bytes` is the plain data. Otherwise it holds their payloads, and then the data of the rest of
// the region, which is omitted if none of it is written. A record without a region is the whole
// value or region.
struct RegionData {
  Buffer bytes;
  std::vector<wire::CompressedRecord> compressed_records;

  // Without an omitted rest. The block tables must be valid.
  size_t get_decoded_bytes() const;
};

// Calls visit(offset, length) with the position of each of `runs` in the data of `enclosing_runs`.
template <typename Visitor>
void visit_data_offsets(const RunList& enclosing_runs, const RunList& runs, Visitor visit) {
  auto enclosing_run = enclosing_runs.begin();
  size_t run_start = 0;
  for (const Run& run : runs) {
    for (; enclosing_run->get_end() <= run.offset; ++enclosing_run) {
      run_start += enclosing_run->length;
    }
    visit(run_start + run.offset - enclosing_run->offset, run.length);
  }
}

// Returns the plain data of `region`, or of a value if `region` is empty. Fails with kCorruption.
Result<Buffer> decode_region_data(const RegionData& data, std::string_view region,
                                  std::string_view fill_value, BufferPool& pool);

// Returns `data` with the whole of `region` as one compressed record if that is smaller, and
// otherwise unchanged. Unwritten elements then take one bit each, or less.
RegionData compress_region_data(RegionData data, std::string_view region,
                                std::string_view fill_value, BufferPool& pool);

}  // namespace epochstore
