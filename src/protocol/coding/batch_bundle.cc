#include "protocol/coding/batch_bundle.h"

#include "protocol/coding/descriptor.h"

namespace epochstore {

size_t get_bundle_header_bytes(uint32_t slot_count) {
  return kBatchPrefixBytes + 1 + size_t{slot_count} * 2 * sizeof(uint32_t);
}

void write_bundle_header(const Buffer& bundle, uint32_t slot_count) {
  write_fixed(std::fill_n(bundle.data(), kBatchPrefixBytes, 0), static_cast<uint8_t>(slot_count));
}

void set_bundle_slot(const Buffer& bundle, uint32_t slot, std::string_view encoding) {
  char* const entry = bundle.data() + get_bundle_header_bytes(slot);
  write_fixed(write_fixed(entry, static_cast<uint32_t>(encoding.data() - bundle.data())),
              static_cast<uint32_t>(encoding.size()));
}

size_t count_copy_bytes(const BatchView& batch) {
  size_t byte_count = batch.encoding.size();
  for (RecordReader reader(batch); batch.is_coded() && reader.read_next();) {
    const Record& record = reader.get_record();
    if (!record.is_coded()) continue;
    byte_count += Descriptor::decode(record.descriptor).value().count_stored_bytes() -
                  record.block_table.size() - record.payload.size();
  }
  return byte_count;
}

bool is_bundle(const Buffer& bytes) {
  return bytes.size() > kBatchPrefixBytes && bytes.data()[kBatchPrefixBytes - 1] == 0;
}

Buffer get_bundle_slot(const Buffer& bundle, uint32_t slot) {
  ByteReader reader(bundle.view());
  reader.read_bytes(kBatchPrefixBytes);
  if (slot >= reader.read_fixed<uint8_t>()) return {};
  reader.read_bytes(get_bundle_header_bytes(slot) - get_bundle_header_bytes(0));
  const size_t offset = reader.read_fixed<uint32_t>();
  const size_t size = reader.read_fixed<uint32_t>();
  return offset + size <= bundle.size() ? bundle.slice(offset, size) : Buffer();
}

}  // namespace epochstore
