#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>

#include "protocol/coding/descriptor.h"
#include "protocol/compression/payload_codec.h"
#include "protocol/data/batch.h"

namespace epochstore::client {

// A smaller payload goes whole to every member of a coded group, because each fragment would repeat
// more bytes of the record's other fields than it saves.
inline constexpr size_t kMinCodedBytes = 1024;

// Copies `ranges` of a record's data, which are ascending, to consecutive bytes of `output`.
// Returns the address after the last byte that it has read, from which the encoder prefetches.
using PayloadSource = absl::FunctionRef<const char*(std::span<const Run> ranges, char* output)>;

// The PayloadSource of data that is contiguous.
struct MemorySource {
  std::string_view data;

  const char* operator()(std::span<const Run> ranges, char* output) const {
    for (const Run& range : ranges)
      output = write_bytes(output, data.substr(range.offset, range.length));
    return data.data() + ranges.back().get_end();
  }
};

struct PayloadOptions {
  size_t byte_count = 0;
  std::optional<ElementLayout> layout;  // Compresses the payload.
  CellGrid grid;                        // Codes the payload, unless `data_count` is 1.

  bool should_compress() const { return layout && byte_count >= kMinCompressedBytes; }
  bool should_code() const { return grid.data_count != 1 && byte_count >= kMinCodedBytes; }
};

// Turns the data of one record into its stored payload, or into the fragments for all slots. Each
// block is gathered, compressed, verified and hashed while it is in the CPU's first cache, and is
// written to memory once: at its final address in the batch.
class RecordEncoder {
 public:
  // Ignores the payload fields of `record`, whose other fields must outlive the encoder.
  RecordEncoder(const Record& record, const PayloadOptions& options);

  // The storage that encode_payload() needs.
  size_t get_max_bytes(bool has_batch_space) const;
  // Returns how much of `storage` it has used. `has_batch_space` leaves room for build_batch().
  size_t encode_payload(PayloadSource source, char* storage, bool has_batch_space);

  // The remaining methods follow encode_payload().
  bool is_coded() const { return parts_.size() != 1; }
  // The fragment count, or 1 if the record is whole.
  uint32_t get_part_count() const { return static_cast<uint32_t>(parts_.size()); }
  // Returns the record with fragment `index` as its payload, or the whole record.
  Record get_record(uint32_t index) const;
  // The size of the data fragments, or of the whole payload, with their block tables.
  size_t count_stored_bytes() const;
  // Completes a batch of this record around the payload in `storage`. If the record is coded,
  // `bytes` is a bundle, and the other fields describe one of its batches.
  Batch build_batch(const BatchHeader& header, const Buffer& storage) const;

 private:
  struct Part {
    absl::InlinedVector<Run, 4> ranges;  // Of the record's data. A parity fragment has none.
    size_t decoded_bytes = 0;
    std::string block_table;
    std::string checksums;
    std::string_view payload;
  };

  void plan_fragments();
  void plan_whole_payload();
  // The storage that precedes the payload of `part`.
  size_t get_gap_bytes(const Part& part, bool has_batch_space) const;
  void encode_part(Part& part, PayloadSource source, char* output, bool should_compress) const;
  // Returns the end of the parity, or null if its verification failed.
  char* encode_parity_parts(char* output, bool has_batch_space);

  Record record_;
  const PayloadOptions options_;
  absl::InlinedVector<Part, 1> parts_;
  std::string descriptor_;
};

}  // namespace epochstore::client
