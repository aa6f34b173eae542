#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "client/epoch/write_buffer.h"
#include "client/write/record_encoder.h"
#include "common/mutex.h"

namespace epochstore::client {

// Turns one rank's records into batches. A large record becomes a batch at once, and is copied only
// into it. Small records are staged in call order, and later encoded by group into shared
// allocations. One thread at a time adds records, but any writer may flush it.
class RankBuffer : public std::enable_shared_from_this<RankBuffer> {
 public:
  RankBuffer(WriteBuffer& buffer, std::shared_ptr<RankSession> session)
      : buffer_(buffer), session_(std::move(session)) {}
  RankBuffer(const RankBuffer&) = delete;
  RankBuffer& operator=(const RankBuffer&) = delete;
  ~RankBuffer();

  // Returns the `field_bytes` of WriteBuffer::validate_record() for such a record: with all its
  // fragments, and as if it did not compress.
  static size_t count_max_field_bytes(const Record& record, const PayloadOptions& options);

  // Appends `record` with the rank's next sequence number, and with its payload as it is.
  void add_record(GroupId group, const Record& record);
  // As above, but `source` supplies the payload. The write buffer holds only its encoded form.
  void add_record(GroupId group, Record record, const PayloadOptions& options,
                  PayloadSource source);
  // Submits the staged records, and returns the digest of all batches so far.
  Digest flush();

 private:
  // In a staging block, followed by the record's key, region, block table and payload. A coded
  // record has its descriptor in place of the table, and all its fragments in place of the payload.
  struct StagedRecord {
    ObjectId object;
    uint64_t sequence;
    uint16_t key_bytes;
    uint16_t region_bytes;
    uint16_t payload_bytes;
    uint8_t block_table_bytes;
    RecordKind kind;

    Record get_record() const;
    Record get_slot_record(uint32_t slot) const;
  };
  struct StagedEntry {
    GroupId group;
    uint32_t field_bytes : 24 = 0;  // In the batches of all slots.
    uint32_t part_count : 8 = 1;    // As in RecordEncoder.
    const StagedRecord* record = nullptr;

    // Coded and whole records go into separate batches, so that the latter are held only once.
    uint32_t get_batch_class() const { return group.value * 2 + (part_count != 1 ? 1 : 0); }
  };
  using Entries = std::span<const StagedEntry>;

  void submit_encoded(GroupId group, const RecordEncoder& encoder, WriteBuffer::Storage storage,
                      size_t used_bytes);
  void stage_encoded(GroupId group, const RecordEncoder& encoder);
  // `fill_payload` writes `payload_bytes`. stage_record() sets `entry.record`.
  void stage_record(StagedEntry entry, const Record& record, size_t payload_bytes,
                    absl::FunctionRef<void(char*)> fill_payload);
  // Returns the address of the payload.
  char* append_staged(StagedEntry entry, const Record& record, size_t payload_bytes)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // A partial flush cannot be resumed, and may run for another rank's call.
  void flush_staged() noexcept ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Encodes and submits a prefix of `entries`, which are sorted by class; returns its length.
  size_t submit_staged(Entries entries) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns a batch or a bundle of `entries`, which have one class.
  OutgoingBatch build_staged_batch(Entries entries, const Buffer& storage)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  BatchHeader take_batch_header(GroupId group) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void release_staged() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  WriteBuffer& buffer_;
  const std::shared_ptr<RankSession> session_;
  uint64_t record_count_ = 0;  // Belongs to the thread that adds records.
  Mutex mutex_;
  std::vector<Buffer> blocks_ ABSL_GUARDED_BY(mutex_);
  size_t last_block_used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<StagedEntry> entries_ ABSL_GUARDED_BY(mutex_);
  size_t staged_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // As charged to the write buffer.
  uint64_t ticket_ ABSL_GUARDED_BY(mutex_) = 0;      // 0 while nothing is staged.
  // Per group, in pages, because a rank may write to a few of 10,000 groups or to all of them.
  std::map<uint32_t, std::vector<uint32_t>> batch_counts_ ABSL_GUARDED_BY(mutex_);
  Digest digest_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochstore::client
