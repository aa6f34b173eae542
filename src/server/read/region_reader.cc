#include "server/read/region_reader.h"

#include "common/coding.h"
#include "protocol/data/region_slice.h"

namespace epochstore::server {
namespace {

// A run is in the request, the overlay and the assembler's list of copies.
constexpr size_t kRunMemoryBytes = 96;
// A disk read covers the checksummed pieces at both ends of a run.
constexpr size_t kMaxRunPaddingBytes = size_t{32} << 10;

Task<Result<RegionData>> read_slices(Runtime& runtime, storage::View& view, ObjectId object,
                                     const std::string& key, std::string_view region,
                                     const std::string& fill_value, bool omits_lost_bytes) {
  const Result<RegionBounds> bounds = get_region_bounds(region);
  CO_RETURN_IF_ERROR(bounds);
  const Buffer output = runtime.get_buffer_pool().allocate(bounds->byte_count);
  size_t output_offset = 0;
  bool is_written = false;
  RunList runs;
  for (RegionCursor cursor(region, {0, bounds->end}); cursor.read_slice(runs);) {
    const Buffer slice = output.slice(output_offset, count_bytes(runs));
    output_offset += slice.size();
    runtime.get_metrics().increment("read_slices_total");
    const Result<Buffer> data =
        co_await (omits_lost_bytes ? view.read_remaining_bytes(object, key, runs, fill_value)
                                   : view.read_chunk(object, key, runs, fill_value));
    CO_RETURN_IF_ERROR(data);
    is_written |= !data->empty();
    if (data->empty()) fill_with_pattern(slice, fill_value);
    write_bytes(slice.data(), data->view());
    co_await runtime.sleep_for({});
  }
  EPOCHSTORE_CHECK(output_offset == output.size());
  co_return RegionData{is_written ? output : Buffer()};
}

}  // namespace

ReadCost estimate_region_cost(std::string_view region, const RegionBounds& bounds) {
  const size_t run_count = estimate_run_count(region);
  const size_t disk_bytes = std::min<size_t>(bounds.end - bounds.begin + kMaxRunPaddingBytes,
                                             bounds.byte_count + run_count * kMaxRunPaddingBytes);
  return {std::max<size_t>(bounds.byte_count, kDiskBlockBytes),
          disk_bytes + std::min(run_count, kMaxSliceRunCount) * kRunMemoryBytes};
}

Task<Result<RegionData>> read_region(Runtime& runtime, storage::View& view, ObjectId object,
                                     const std::string& key, std::string_view region,
                                     const std::string& fill_value, bool omits_lost_bytes) {
  if (RunList runs; !omits_lost_bytes && estimate_run_count(region) <= kMaxSliceRunCount &&
                    decode_region(region, runs)) {
    return view.read_region_data(object, key, std::move(runs), fill_value);
  }
  return read_slices(runtime, view, object, key, region, fill_value, omits_lost_bytes);
}

}  // namespace epochstore::server
