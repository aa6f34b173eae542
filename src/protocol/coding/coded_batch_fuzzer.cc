#include "protocol/coding/test_batches.h"

namespace epochstore {
namespace {

// Whatever a server accepts must be reproducible from its records.
void check_batch(std::string_view bytes) {
  const Result<Batch> batch = decode_batch(Buffer::copy_from(bytes));
  if (!batch.is_ok()) return;
  BatchBuilder builder;
  bool has_checksums = batch->is_coded();
  for (RecordReader reader(*batch); reader.read_next();)
    has_checksums |= !reader.get_record().checksums.empty();
  if (!has_checksums) builder.omit_checksums();
  for (RecordReader reader(*batch); reader.read_next();) builder.add_record(reader.get_record());
  EPOCHSTORE_CHECK(builder.finish(batch->header).encoding == batch->encoding);
}

void check_descriptor(ByteReader& reader, BufferPool& pool) {
  const std::optional<Descriptor> descriptor = Descriptor::decode(reader.read_length_prefixed());
  if (!descriptor) return;
  EPOCHSTORE_CHECK(Descriptor::decode(descriptor->encode()) == descriptor);
  const uint32_t index = reader.read_fixed<uint8_t>();
  std::vector<IndexedFragment> sources;
  while (!reader.is_at_end()) {
    sources.push_back({reader.read_fixed<uint8_t>(), reader.read_length_prefixed()});
    std::ignore = descriptor->verify_fragment(sources.back().index, sources.back().bytes);
  }
  if (descriptor->count_stored_bytes() > size_t{1} << 20) return;  // Too slow.
  std::ignore = descriptor->decode_fragment(index, sources, pool);
}

// Codes the input, decodes one fragment from the following ones, and changes one byte of a batch.
void check_round_trip(ByteReader& reader, BufferPool& pool) {
  TestCoding coding{.data_count = 2 + reader.read_fixed<uint8_t>() % (kMaxDataCount - 1),
                    .chunk_cell_bytes = 1U + reader.read_fixed<uint16_t>(),
                    .min_coded_bytes = 1};
  if (reader.read_fixed<uint8_t>() % 2 != 0) coding.layout.emplace();
  const uint32_t fragment_count = coding.data_count + kParityCount;
  const uint32_t index = reader.read_fixed<uint8_t>() % fragment_count;
  const uint32_t offset = reader.read_fixed<uint16_t>();
  const auto changed_bits = reader.read_fixed<uint8_t>();
  const std::string_view data = reader.get_remaining();
  if (data.empty()) return;
  const std::string region = encode_region({{offset, static_cast<uint32_t>(data.size())}});
  const Record record{.region = region, .payload = data};

  const auto [descriptor, bytes] = encode_test_fragments(record, coding);
  std::vector<IndexedFragment> sources;
  for (uint32_t source = index + 2; source < index + fragment_count; ++source) {
    sources.push_back({source % fragment_count, bytes[source % fragment_count]});
  }
  EPOCHSTORE_CHECK(descriptor.decode_fragment(index, sources, pool)->view() == bytes[index]);

  const Batch batch = build_slot_batches({.epoch = 1}, {&record, 1}, coding)[index];
  EPOCHSTORE_CHECK(decode_batch(batch.bytes).is_ok());
  std::string changed(batch.encoding);
  char& byte = changed[offset % changed.size()];
  byte = static_cast<char>(byte ^ changed_bits);
  check_batch(changed);
}

// A writer can compute a valid hash for any fields.
void check_record_fields(ByteReader& reader) {
  Record record{.kind = static_cast<RecordKind>(reader.read_fixed<uint8_t>() & kRecordKindMask),
                .fragment_index = reader.read_fixed<uint8_t>()};
  for (std::string_view* const field : {&record.region, &record.descriptor, &record.block_table,
                                        &record.checksums, &record.payload}) {
    *field = reader.read_length_prefixed();
  }
  if (!is_valid_record(record)) return;
  BatchBuilder builder;
  builder.add_record(record);
  EPOCHSTORE_CHECK(decode_batch(builder.finish({.epoch = 1}).bytes).is_ok());
}

}  // namespace
}  // namespace epochstore

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  epochstore::BufferPool pool(0);
  epochstore::ByteReader reader({data, size});
  const int mode = reader.read_fixed<uint8_t>() % 4;
  if (mode == 0) {
    epochstore::check_batch(reader.get_remaining());
  } else if (mode == 1) {
    epochstore::check_descriptor(reader, pool);
  } else if (mode == 2) {
    epochstore::check_round_trip(reader, pool);
  } else {
    epochstore::check_record_fields(reader);
  }
  return 0;
}
