#include "server/read/region_reader.h"

#include "common/coding.h"
#include "common/error.h"
#include "protocol/data/region_slice.h"

namespace epochstore::server {
namespace {

// A run is in the request, the overlay and the assembler's list of copies.
constexpr size_t kRunMemoryBytes = 96;
// A disk read covers the checksummed pieces at both ends of a run.
constexpr size_t kMaxRunPaddingBytes = size_t{32} << 10;

Task<Result<std::vector<RegionData>>> read_slices(Runtime& runtime, storage::View& view,
                                                  ChunkQuery query,
                                                  storage::RegionRequest request) {
  const std::string key(query.key);
  const std::string fill_value(query.fill_value);
  Result<RegionData> record =
      co_await view.read_matching_record(query.object, key, request, query.options);
  CO_RETURN_IF_ERROR(record);
  if (!record->is_empty()) co_return std::vector{*std::move(record)};
  const Buffer output = runtime.get_buffer_pool().allocate(request.byte_count);
  size_t output_offset = 0;
  bool is_written = false;
  RunList runs;
  for (RegionCursor cursor(request.region, {0, UINT32_MAX}); cursor.read_slice(runs);) {
    query.options.cells.filter_runs(runs);
    const size_t slice_bytes = count_bytes(runs);
    if (slice_bytes > output.size() - output_offset) co_return make_size_error(request);
    const Buffer slice = output.slice(output_offset, slice_bytes);
    output_offset += slice_bytes;
    runtime.get_metrics().increment("read_slices_total");
    const Result<Buffer> data = co_await (
        query.omits_lost_bytes ? view.read_remaining_bytes(query.object, key, runs, fill_value)
                               : view.read_chunk(query.object, key, runs, fill_value));
    CO_RETURN_IF_ERROR(data);
    is_written |= !data->empty();
    if (data->empty()) fill_with_pattern(slice, fill_value);
    write_bytes(slice.data(), data->view());
    co_await runtime.sleep_for({});
  }
  if (output_offset != output.size()) co_return make_size_error(request);
  co_return std::vector{RegionData{is_written ? output : Buffer()}};
}

}  // namespace

ReadCost estimate_region_cost(std::string_view region, const RegionBounds& bounds,
                              const CellFilter& cells) {
  const size_t run_count = estimate_run_count(region);
  const size_t cell_count = cells.selects_all() ? 0 : bounds.byte_count / cells.grid.cell_bytes;
  const size_t disk_bytes =
      std::min<size_t>((bounds.end - bounds.begin) / cells.grid.data_count + kMaxRunPaddingBytes,
                       bounds.byte_count + run_count * kMaxRunPaddingBytes);
  return {std::max<size_t>(bounds.byte_count, kDiskBlockBytes),
          disk_bytes + (std::min(run_count, kMaxSliceRunCount) + cell_count) * kRunMemoryBytes};
}

Task<Result<std::vector<RegionData>>> read_regions(
    Runtime& runtime, storage::View& view, ChunkQuery chunk,
    std::span<const storage::RegionRequest> requests) {
  const storage::RegionRequest& query = requests.front();
  if (estimate_run_count(query.region) > kMaxSliceRunCount || chunk.omits_lost_bytes) {
    EPOCHSTORE_CHECK(requests.size() == 1);
    return read_slices(runtime, view, chunk, query);
  }
  return view.read_regions(chunk.object, chunk.key, requests, chunk.fill_value, chunk.options);
}

}  // namespace epochstore::server
