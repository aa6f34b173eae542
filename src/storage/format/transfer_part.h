#pragma once

#include <span>
#include <vector>

#include "common/buffer.h"
#include "storage/format/index_format.h"

// part:   checksum (8 bytes, of the rest), then records
// record: sort key, kind (1 byte), varints epoch, rank and sequence, region; if it is coded, the
//         descriptor, the fragment index (1) and the checksums; any block table; payload. The
//         strings have varint lengths.
namespace epochstore::storage {

// A large record is sent as a kHeader, whose payload is an encoded PayloadHeader, directly followed
// by the kContinuation records with its payload. Only salvage streams have kStored records. The
// value is added to the kind.
enum class RecordForm : uint8_t {
  kWhole = 0,
  kHeader = 0x20,
  kContinuation = 0x80,
  kStored = 0xa0
};

// Views into an encoded part or into the caller's memory. `record.object` is not used.
struct TransferRecord {
  std::string_view sort_key;
  Record record;
  RecordForm form = RecordForm::kWhole;
};

// Describes a payload that is not inline, and not in memory.
struct PayloadHeader {
  uint32_t payload_bytes = 0;
  std::string_view checksums;
};

std::string encode_payload_header(const PayloadHeader& header);
PayloadHeader decode_payload_header(std::string_view encoded);
// Like is_valid_record(). The compressed blocks of a divided record are checked when they are read.
bool is_valid_transfer_record(const TransferRecord& transferred);

Buffer encode_transfer_part(std::span<const TransferRecord> records);
// Checks the checksum and the framing, and that each sort key names an object of `group`. Only
// coded records have `checksums`.
Result<std::vector<TransferRecord>> decode_transfer_part(const Buffer& part, GroupId group);

// Builds a part from records whose memory does not outlive add_record().
class TransferPartBuilder {
 public:
  // With a `layout`, compresses the payload of `record`, which must not be compressed yet.
  void add_record(std::string_view sort_key, Record record,
                  const std::optional<ElementLayout>& layout = std::nullopt,
                  RecordForm form = RecordForm::kWhole);
  size_t get_size() const { return records_.size(); }
  // Leaves the builder empty. The part is not empty even if it has no record.
  Buffer take_part();

 private:
  std::string records_;
  BufferPool heap_pool_{0};
};

}  // namespace epochstore::storage
