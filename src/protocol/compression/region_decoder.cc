#include "protocol/compression/region_decoder.h"

#include <absl/container/inlined_vector.h>

#include "common/coding.h"
#include "common/error.h"
#include "common/radix_sort.h"
#include "protocol/compression/payload_codec.h"
#include "protocol/data/region_slice.h"

namespace epochstore {
namespace {

// Yields the decoded bytes of one payload in order.
class PayloadStream {
 public:
  PayloadStream() = default;
  // `block_table` is valid.
  PayloadStream(std::string_view block_table, std::string_view payload)
      : table_(block_table, payload.size()),
        payload_(payload),
        remaining_bytes_(table_.get_decoded_bytes()) {
    if (!table_.is_compressed()) available_ = payload;
  }

  size_t get_remaining_bytes() const { return remaining_bytes_; }
  // The result is valid until the next call. It is empty at the end, and for a malformed block.
  std::string_view read_bytes(size_t max_bytes) {
    if (available_.empty() && remaining_bytes_ != 0) decode_next_block();
    const std::string_view bytes = available_.substr(0, max_bytes);
    available_.remove_prefix(bytes.size());
    remaining_bytes_ -= bytes.size();
    return bytes;
  }

 private:
  void decode_next_block() {
    const size_t index = next_block_index_;
    const size_t size = table_.get_decoded_block_bytes(index);
    const std::string_view block = table_.get_stored_block(payload_, index);
    if (block.size() == size) {
      available_ = block;
    } else {
      if (decoded_block_.size() < size) decoded_block_ = Buffer::allocate(size);
      if (!decode_blocks(table_, index, index + 1, block, decoded_block_.data())) return;
      available_ = decoded_block_.view().substr(0, size);
    }
    ++next_block_index_;
  }

  BlockTable table_{{}, 0};
  std::string_view payload_;
  size_t remaining_bytes_ = 0;
  size_t next_block_index_ = 0;
  std::string_view available_;
  Buffer decoded_block_;
};

// The streams of one RegionData.
struct Part {
  struct RecordRun {
    Run run;
    uint32_t record_index = 0;
  };

  std::vector<PayloadStream> records;
  std::vector<RecordRun> runs;  // Ascending. They are shortened as they are read.
  size_t next_run_index = 0;
  std::optional<PayloadStream> rest;  // Supplies the other bytes, unless they are unwritten.

  bool is_at_end() const {
    return next_run_index == runs.size() && (!rest || rest->get_remaining_bytes() == 0);
  }
};

class RegionDecoder {
 public:
  RegionDecoder(const RegionParts& input, absl::FunctionRef<void(std::string_view)> append)
      : input_(input), append_(append), parts_(input.parts.size()) {}

  // This function and the others return false if the input is malformed.
  bool decode_parts() {
    for (uint32_t index = 0; index < parts_.size(); ++index) {
      if (!open_part({input_.grid, index})) return false;
    }
    const CellGrid grid = parts_.size() == 1 ? CellGrid{1, UINT32_MAX} : input_.grid;
    bool is_valid = true;
    const auto decode_cell = [&](uint32_t index, Run run) {
      is_valid = is_valid && decode_run(parts_[index], run);
    };
    if (input_.region.empty() || (parts_.size() == 1 && parts_.front().runs.empty())) {
      grid.visit_cells({{0, static_cast<uint32_t>(input_.byte_count)}}, decode_cell);
    } else {
      RunList runs;
      for (RegionCursor cursor(input_.region, {0, UINT32_MAX}); cursor.read_slice(runs);) {
        grid.visit_cells(runs, decode_cell);
      }
    }
    return is_valid && output_bytes_ == input_.byte_count &&
           std::ranges::all_of(parts_, &Part::is_at_end);
  }

 private:
  bool open_part(const CellFilter& cells) {
    const RegionData& data = input_.parts[cells.index];
    Part& part = parts_[cells.index];
    if (!data.bytes.empty()) part.rest.emplace("", data.bytes.view());
    size_t record_bytes = 0;
    for (const auto& [header, payload] : data.records) {
      if (!BlockTable(header.block_table(), payload.size()).is_valid()) return false;
      PayloadStream stream(header.block_table(), payload.view());
      // In a restart with the writers' decomposition, this avoids every run list.
      if (header.region().empty() || header.region() == input_.region) {
        if (std::exchange(part.rest, std::move(stream))) return false;
        continue;
      }
      RunList runs;
      record_bytes += stream.get_remaining_bytes();
      if (record_bytes > input_.byte_count || !decode_region(header.region(), runs)) return false;
      cells.filter_runs(runs);
      if (count_bytes(runs) != stream.get_remaining_bytes()) return false;
      for (const Run& run : runs) {
        part.runs.push_back({run, static_cast<uint32_t>(part.records.size())});
      }
      part.records.push_back(std::move(stream));
    }
    if (part.records.size() > 1) {
      sort_by_integer_key(part.runs, [](const Part::RecordRun& entry) { return entry.run.offset; });
    }
    return true;
  }

  bool decode_run(Part& part, Run run) {
    if (run.length > input_.byte_count - output_bytes_) return false;
    uint32_t offset = run.offset;
    while (part.next_run_index < part.runs.size()) {
      auto& [record_run, record_index] = part.runs[part.next_run_index];
      if (record_run.offset >= run.get_end()) break;
      if (record_run.offset < offset || !append_rest(part, record_run.offset - offset))
        return false;
      offset = std::min(record_run.get_end(), run.get_end());
      if (!append_bytes(part.records[record_index], offset - record_run.offset)) return false;
      record_run = {offset, record_run.get_end() - offset};
      if (record_run.length == 0) ++part.next_run_index;
    }
    return append_rest(part, run.get_end() - offset);
  }

  bool append_rest(Part& part, size_t byte_count) {
    if (byte_count == 0) return true;
    return part.rest ? append_bytes(*part.rest, byte_count) : append_fill_value(byte_count);
  }

  bool append_bytes(PayloadStream& stream, size_t byte_count) {
    output_bytes_ += byte_count;
    while (byte_count != 0) {
      const std::string_view bytes = stream.read_bytes(byte_count);
      if (bytes.empty()) return false;
      append_(bytes);
      byte_count -= bytes.size();
    }
    return true;
  }

  bool append_fill_value(size_t byte_count) {
    if (input_.region.empty()) return false;
    const size_t element_bytes = std::max<size_t>(input_.fill_value.size(), 1);
    if (fill_block_.empty()) {
      fill_block_ =
          Buffer::allocate(std::min(input_.byte_count, kCompressionBlockBytes) + element_bytes);
      fill_with_pattern(fill_block_, input_.fill_value);
    }
    while (byte_count != 0) {
      const auto bytes = fill_block_.view().substr(output_bytes_ % element_bytes, byte_count);
      append_(bytes);
      output_bytes_ += bytes.size();
      byte_count -= bytes.size();
    }
    return true;
  }

  const RegionParts& input_;
  const absl::FunctionRef<void(std::string_view)> append_;
  absl::InlinedVector<Part, 1> parts_;
  size_t output_bytes_ = 0;
  Buffer fill_block_;
};

bool is_plain_data(const RegionParts& input) {
  return input.parts.size() == 1 && input.parts.front().records.empty() &&
         input.parts.front().bytes.size() == input.byte_count;
}

}  // namespace

Status decode_region_data(const RegionParts& input,
                          absl::FunctionRef<void(std::string_view)> append) {
  if (is_plain_data(input)) {
    append(input.parts.front().bytes.view());
  } else if (!RegionDecoder(input, append).decode_parts()) {
    return make_error(ErrorCode::kCorruption, "the {} parts of a read of {} bytes are malformed",
                      input.parts.size(), input.byte_count);
  }
  return {};
}

Result<Buffer> decode_region_data(const RegionParts& input, BufferPool& pool) {
  if (is_plain_data(input)) return input.parts.front().bytes;
  Buffer output = pool.allocate(input.byte_count);
  char* end = output.data();
  RETURN_IF_ERROR(
      decode_region_data(input, [&](std::string_view bytes) { end = write_bytes(end, bytes); }));
  return output;
}

}  // namespace epochstore
