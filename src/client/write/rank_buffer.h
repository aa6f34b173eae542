#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "client/write/write_buffer.h"
#include "protocol/compression/payload_codec.h"
#include "protocol/data/batch.h"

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

  // Appends `record` with the rank's next sequence number. With a `layout`, its payload is
  // compressed, so the write buffer holds only the result.
  void add_record(GroupId group, Record record, std::optional<ElementLayout> layout = {});
  // As above, but `fill_payload` writes the payload in place.
  void add_record(GroupId group, Record record, size_t payload_bytes,
                  absl::FunctionRef<void(char*)> fill_payload,
                  std::optional<ElementLayout> layout = {});
  // Submits the staged records, and returns the digest of all batches so far.
  Digest flush();

 private:
  // In a staging block, followed by the record's key, region, block table and payload.
  struct StagedRecord {
    ObjectId object;
    uint64_t sequence;
    uint16_t key_bytes;
    uint16_t region_bytes;
    uint16_t payload_bytes;
    uint8_t block_table_bytes;
    RecordKind kind;

    Record get_record() const;
  };
  struct StagedEntry {
    GroupId group;
    uint32_t field_bytes = 0;
    const StagedRecord* record = nullptr;
  };
  using Entries = std::span<const StagedEntry>;

  // Returns nothing unless there is a `layout` and the payload shrinks.
  std::optional<CompressedPayload> try_compress(std::string_view payload,
                                                const std::optional<ElementLayout>& layout) const;
  void add_compressed(GroupId group, Record record, const CompressedPayload& compressed);
  // Returns the address of the payload.
  char* stage_record(GroupId group, const Record& record, size_t payload_bytes);
  // A partial flush cannot be resumed, and may run for another rank's call.
  void flush_staged() noexcept;
  // Encodes and submits a prefix of `entries`, which are sorted by group; returns its length.
  size_t submit_staged(Entries entries);
  uint32_t take_batch_sequence(GroupId group);
  OutgoingBatch finish_batch(GroupId group, BatchBuilder& builder);
  void release_staged();

  WriteBuffer& buffer_;
  const std::shared_ptr<RankSession> session_;
  std::mutex mutex_;
  std::vector<Buffer> blocks_;
  size_t last_block_used_bytes_ = 0;
  std::vector<StagedEntry> entries_;
  size_t staged_bytes_ = 0;  // As charged to the write buffer.
  uint64_t ticket_ = 0;      // 0 while nothing is staged.
  uint64_t record_count_ = 0;
  // Per group, in pages, because a rank may write to a few of 10,000 groups or to all of them.
  std::map<uint32_t, std::vector<uint32_t>> batch_counts_;
  Digest digest_;
};

}  // namespace epochstore::client
