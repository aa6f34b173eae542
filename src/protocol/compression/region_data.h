#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/buffer_pool.h"
#include "protocol/coding/cells.h"
#include "protocol/schema/storage_service.pb.h"

// The result of a read, in which wholly visible records stay as they are stored, with the checksums
// of their blocks.
namespace epochstore {

// Selects the bytes of a chunk or a value that one data fragment holds. By default, all.
struct CellFilter {
  CellGrid grid;
  uint32_t index = 0;

  static CellFilter decode(const wire::CellFilter& encoded) {
    if (encoded.data_count() == 0) return {};
    return {{encoded.data_count(), encoded.cell_bytes(), encoded.row_bytes(),
             encoded.plane_row_count()},
            encoded.index()};
  }
  bool selects_all() const { return grid.data_count == 1; }
  void filter_runs(RunList& runs) const {
    if (!selects_all()) runs = grid.filter_runs(runs, index);
  }
};

struct StoredRecord {
  wire::StoredRecord header;
  Buffer payload;

  // `block_table` is valid. Computes the checksums if `block_checksums` is empty.
  static StoredRecord create(std::string_view region, std::string_view block_table,
                             std::string_view block_checksums, Buffer payload);
  // False also if the header is malformed.
  bool has_valid_checksums() const;
};

// The data of a region or a value, or of its cells in one data fragment. In the latter case, a
// record too has only those cells of its region.
struct RegionData {
  // What the records do not have. It is empty if none of that is written, or if a record without a
  // region replaces it.
  Buffer bytes;
  std::vector<StoredRecord> records;
  uint32_t omitted_value_bytes = 0;  // See wire::ReadResponse.

  // Divides the payloads of `headers` and what follows them. Returns nothing if `bytes` is short.
  static std::optional<RegionData> split_bytes(
      const google::protobuf::RepeatedPtrField<wire::StoredRecord>& headers, const Buffer& bytes);
  // The inverse, which leaves this object empty. Returns the number of bytes that it has appended.
  size_t move_to(google::protobuf::RepeatedPtrField<wire::StoredRecord>& headers,
                 BufferList& buffers);

  bool is_empty() const { return bytes.empty() && records.empty(); }
  size_t get_stored_bytes() const;
  // Without unwritten bytes that are omitted. The block tables must be valid.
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

// Replaces `data.bytes` by a compressed record if that is smaller. Unwritten elements then take one
// bit each, or less.
void compress_region_data(RegionData& data, std::string_view region, size_t element_bytes,
                          BufferPool& pool);

}  // namespace epochstore
