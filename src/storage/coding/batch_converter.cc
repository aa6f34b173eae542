#include "storage/coding/batch_converter.h"

#include "common/error.h"

namespace epochstore::storage {
namespace {

uint32_t get_fragment_index(const Record& record, const Batch& batch, uint32_t slot) {
  return SlotRotation(record.object, record.key, batch.data_count).get_fragment_index(slot);
}

// Replaces the fragment of a coded `record`. Returns the buffer that it then points into.
Task<Result<Buffer>> convert_record(PeerAccess peers, const Segment& segment, const Batch& batch,
                                    uint32_t slot, Record& record, SlotSet& silent_slots) {
  const Descriptor descriptor = Descriptor::decode(record.descriptor).value();
  const std::string sort_key = make_sort_key(batch.header.group, record.object, record.key);
  const Entry entry{.fragment_index = record.fragment_index,
                    .order = record.order,
                    .segment = &segment,
                    .block_table = record.block_table};
  const Buffer payload =
      batch.bytes.slice(record.payload.data() - batch.encoding.data(), record.payload.size());
  const uint32_t index = get_fragment_index(record, batch, slot);
  RecordLoad load(peers, sort_key, entry, descriptor, AccessPattern::kRepairScan);
  load.set_local_payload(payload);
  Result<Buffer> bytes = co_await load.load_fragment(index);
  if (!bytes.is_ok()) silent_slots = load.list_silent_slots();
  CO_RETURN_IF_ERROR(bytes);
  const Fragment fragment = descriptor.split_fragment(index, bytes->view()).value();
  record.fragment_index = static_cast<uint8_t>(index);
  record.block_table = fragment.block_table;
  record.payload = fragment.payload;
  record.checksums = {};
  co_return bytes;
}

}  // namespace

size_t estimate_converted_bytes(const Batch& batch, uint32_t slot) {
  size_t byte_count = batch.encoding.size();
  if (!batch.is_coded() || batch.slot == slot) return byte_count;
  for (RecordReader reader(batch); reader.read_next();) {
    const Record& record = reader.get_record();
    if (!record.is_coded()) continue;
    const Descriptor descriptor = Descriptor::decode(record.descriptor).value();
    const size_t fragment_bytes =
        descriptor.fragments[get_fragment_index(record, batch, slot)].stored_bytes;
    byte_count += fragment_bytes - std::min(fragment_bytes, record.payload.size());
  }
  return byte_count;
}

Task<Result<Buffer>> convert_batch(PeerAccess peers, const Segment& segment, const Batch& batch,
                                   uint32_t slot, SlotSet& silent_slots) {
  if (!batch.is_coded() || batch.slot == slot) co_return batch.bytes;
  std::vector<Record> records;
  for (RecordReader reader(batch); reader.read_next();) records.push_back(reader.get_record());
  std::vector<Task<Result<Buffer>>> conversions;
  for (Record& record : records) {
    if (record.is_coded())
      conversions.push_back(convert_record(peers, segment, batch, slot, record, silent_slots));
  }
  const std::vector<Result<Buffer>> fragments = co_await wait_for_all(std::move(conversions));
  for (const Result<Buffer>& fragment : fragments) CO_RETURN_IF_ERROR(fragment);
  BatchBuilder builder;
  builder.reserve(batch.encoding.size());
  for (const Record& record : records) builder.add_record(record);
  co_return builder.finish(batch.header).bytes;
}

}  // namespace epochstore::storage
