#pragma once

#include <span>
#include <vector>

#include "common/buffer.h"
#include "storage/format/index_format.h"

// part:   checksum (8 bytes, of the rest), then records
// record: sort key, kind (1 byte), varints epoch, rank and sequence, region, payload; the strings
//         have varint lengths
namespace epochstore::storage {

// Views into an encoded part or into the caller's memory. `record.object` is not used.
struct TransferRecord {
  std::string_view sort_key;
  Record record;
};

Buffer encode_transfer_part(std::span<const TransferRecord> records);
// Checks the checksum and the framing, and that each sort key names an object of `group`.
Result<std::vector<TransferRecord>> decode_transfer_part(const Buffer& part, GroupId group);

// Builds a part from records whose memory does not outlive add_record().
class TransferPartBuilder {
 public:
  // With a `layout`, compresses the payload of `record`, which must not be compressed yet.
  void add_record(std::string_view sort_key, Record record,
                  const std::optional<ElementLayout>& layout = std::nullopt);
  size_t get_size() const { return records_.size(); }
  // Leaves the builder empty. The part is not empty even if it has no record.
  Buffer take_part();

 private:
  std::string records_;
  BufferPool heap_pool_{0};
};

}  // namespace epochstore::storage
