#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/buffer.h"
#include "common/coding.h"
#include "common/hash.h"
#include "common/identifiers.h"
#include "epochstore/status.h"
#include "protocol/data/record.h"

// A batch is one rank's records for one group. Its encoding is canonical, so a server that stores
// only the header and the records can reproduce the bytes and the hash. A batch with coded
// records has one encoding per slot of the group. Those differ only in their fragments, and have
// the same hash.
namespace epochstore {

inline constexpr size_t kMaxBatchBytes = size_t{140} << 20;

// A server collects batches up to this size by group before it writes them.
inline constexpr size_t kSmallBatchBytes = size_t{8} << 10;

// Identifies a batch within its container, epoch and group. A rank numbers its batches for each
// group from 0, which lets a server store their keys as one range.
struct BatchKey {
  uint32_t rank = 0;
  uint64_t session = 0;
  uint32_t sequence = 0;

  auto operator<=>(const BatchKey&) const = default;
};

struct BatchHeader {
  ContainerId container;
  EpochNumber epoch = 0;
  GroupId group;
  BatchKey key;
};

// Does not own the encoding.
struct BatchView {
  BatchHeader header;
  Hash128 hash;  // Covers the header and the records, in part through their checksums.
  std::string_view encoding;
  std::string_view encoded_records;  // The end of `encoding`.
  uint32_t record_count = 0;
  // Of the coded records. Without any, `data_count` is 1, and the encoding suits every slot.
  uint8_t data_count = 1;
  uint8_t slot = 0;

  bool is_coded() const { return data_count != 1; }
};

struct Batch : BatchView {
  Buffer bytes;  // Owns `encoding`.
  // From decode_batches(): its whole input, which `bytes` keeps allocated.
  std::string_view payload;

  const BatchView& get_view() const { return *this; }
};

// Returns the encoded size of the batch that starts `bytes`, from its first kBatchPrefixBytes.
inline constexpr size_t kBatchPrefixBytes = 21;
Result<size_t> get_batch_size(std::string_view bytes);

// Decodes the batch that starts `bytes`, and verifies its hash and every record. Fails with
// kCorruption.
Result<Batch> decode_batch(const Buffer& bytes);
Result<std::vector<Batch>> decode_batches(const Buffer& bytes);

// A record's first byte has its kind, kCompressedFlag, and these. batch.cc describes the encoding.
inline constexpr uint8_t kNewObjectFlag = 0x80;
inline constexpr uint8_t kChecksumsFlag = 0x20;
inline constexpr uint8_t kCodedFlag = 0x10;
inline constexpr uint8_t kRecordKindMask = 0x0f;

// A payload of this size, and every fragment, travels with its checksums, so that a server hashes
// it only once. Smaller payloads would grow by too much. Part of the disk format.
inline constexpr size_t kMinChecksummedBytes = size_t{8} << 10;

// Iterates over the records of a batch: `while (reader.read_next()) use(reader.get_record());`
class RecordReader {
 public:
  explicit RecordReader(const BatchView& batch) : reader_(batch.encoded_records) {
    record_.order = {batch.header.epoch, batch.header.key.rank, 0};
  }

  // Inline, because it lets the compiler keep the decoder in registers.
  [[gnu::always_inline]] bool read_next() {
    if (reader_.is_at_end()) return false;
    const auto tag = reader_.read_fixed<uint8_t>();
    record_.kind = static_cast<RecordKind>(tag & kRecordKindMask);
    if ((tag & kNewObjectFlag) != 0) {
      record_.object = {reader_.read_fixed<uint64_t>(), reader_.read_fixed<uint64_t>()};
    }
    record_.order.sequence += reader_.read_short_varint();
    record_.key = reader_.read_length_prefixed();
    record_.region = reader_.read_length_prefixed();
    record_.descriptor = record_.block_table = record_.checksums = {};
    record_.fragment_index = 0;
    if ((tag & (kCodedFlag | kCompressedFlag | kChecksumsFlag)) != 0) {
      const bool is_coded = (tag & kCodedFlag) != 0;
      if (is_coded) {
        record_.descriptor = reader_.read_length_prefixed();
        record_.fragment_index = reader_.read_fixed<uint8_t>();
      }
      if (is_coded || (tag & kCompressedFlag) != 0) {
        record_.block_table = reader_.read_length_prefixed();
      }
      if (is_coded || (tag & kChecksumsFlag) != 0) {
        record_.checksums = reader_.read_length_prefixed();
      }
    }
    record_.payload = reader_.read_length_prefixed();
    return !reader_.has_failed();
  }
  const Record& get_record() const { return record_; }
  bool has_failed() const { return reader_.has_failed(); }

 private:
  ByteReader reader_;
  Record record_;
};

class BatchBuilder {
 public:
  BatchBuilder() = default;
  // Encodes into `storage`, as long as it has room.
  explicit BatchBuilder(Buffer storage) : buffer_(std::move(storage)) {}

  // Returns enough storage for records whose variable-length fields total `field_bytes`.
  static size_t get_max_bytes(size_t record_count, size_t field_bytes);

  // Returns the size of those fields of `record`, if its payload has `payload_bytes`.
  static size_t get_field_bytes(const Record& record, size_t payload_bytes);

  // Encodes large payloads without checksums, which reproduces the batches of 0.8.0 and earlier
  // releases. It precedes the first record, and no record may be coded.
  void omit_checksums() { omits_checksums_ = true; }

  // Appends `record`, of whose order key only `sequence` is used. Sequences must not decrease. The
  // builder computes the checksums that the encoding needs, unless `record` has them.
  void add_record(const Record& record);
  // Like add_record(), but ignores `record.payload` and returns `payload_bytes` for the caller to
  // fill before the next call, which saves a copy.
  char* add_record_with_space(const Record& record, size_t payload_bytes);

  bool is_empty() const { return size_ == 0; }
  size_t get_size() const { return size_; }
  // Avoids reallocation while the encoded records stay within `record_bytes`.
  void reserve(size_t record_bytes);

  // Leaves the builder empty.
  Batch finish(const BatchHeader& header);

  // Returns a batch of `record`, without a copy of its payload. That lies in `storage`, after at
  // least get_max_bytes() for the record's other fields.
  static Batch build_around_payload(const BatchHeader& header, const Record& record,
                                    const Buffer& storage);

 private:
  char* encode_fields(const Record& record, size_t payload_bytes);
  void write_pending_checksums();

  Buffer buffer_;  // Space for the largest header, then `size_` bytes of records.
  size_t size_ = 0;
  ObjectId previous_object_;
  uint64_t previous_sequence_ = 0;
  uint32_t record_count_ = 0;
  bool has_checksums_ = false;
  bool omits_checksums_ = false;
  // The fields of the last record, while its checksums are not computed.
  struct PendingChecksums {
    char* output = nullptr;
    std::string_view block_table;
    std::string_view payload;
  } pending_;
};

}  // namespace epochstore
