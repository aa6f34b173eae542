#include "storage/coding/expansion.h"

#include "common/error.h"
#include "storage/read/chunk_assembler.h"

namespace epochstore::storage {

uint64_t estimate_expanded_bytes(const Entry& entry, uint64_t decoded_bytes) {
  const uint64_t copy_bytes = count_copy_bytes(entry.descriptor);
  return (decoded_bytes * copy_bytes + entry.coded_data_bytes - 1) / entry.coded_data_bytes;
}

Task<Result<Entry>> expand_entry(SegmentReader& reader, CodedScope scope, Entry entry,
                                 std::span<const VisiblePart> parts, AccessPattern pattern,
                                 BufferList& buffers) {
  const RunList runs = unite_part_runs(parts);
  Buffer payload = Buffer::allocate(count_bytes(runs));
  ChunkAssembler assembler;
  assembler.begin_region(runs, scope);
  for (const VisiblePart& part : parts) assembler.add_part(part);
  CO_RETURN_IF_ERROR(co_await assembler.read_data(reader, payload.data(), pattern));

  Entry expanded{.kind = entry.kind, .order = entry.order, .segment = entry.segment};
  const bool is_write = entry.kind == RecordKind::kWrite;
  if (is_write)
    expanded.region = buffers.emplace_back(Buffer::copy_from(encode_region(runs))).view();
  if (count_copy_bytes(entry.descriptor) < entry.coded_data_bytes) {
    // Only a compressed data fragment tells the element size.
    ElementLayout layout = entry.block_table.empty()
                               ? assembler.get_remote_layout().value_or(ElementLayout())
                               : entry.get_blocks().get_layout();
    if (is_write) layout.row_bytes = choose_row_bytes(entry.region, runs);
    BufferPool heap_pool(0);
    if (const auto compressed = compress_payload(payload.view(), layout, heap_pool)) {
      expanded.block_table =
          buffers.emplace_back(Buffer::copy_from(compressed->block_table)).view();
      payload = Buffer::copy_from(compressed->payload.view());
    }
  }
  expanded.payload_bytes = static_cast<uint32_t>(payload.size());
  expanded.inline_payload = buffers.emplace_back(std::move(payload)).view();
  co_return expanded;
}

}  // namespace epochstore::storage
