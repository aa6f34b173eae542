#include "storage/batch_table.h"

#include "common/coding.h"

namespace epochstore::storage {

void append_batch_summary(std::string& table, const BatchSummary& summary) {
  for (const uint64_t value : {summary.key.session, summary.hash.high, summary.hash.low}) {
    append_fixed(table, value);
  }
  for (const uint32_t value :
       {summary.group.value, summary.key.rank, summary.key.sequence, summary.size}) {
    append_varint(table, value);
  }
  append_varint(table, summary.catalog_updates.size());
  for (const auto& [name, update] : summary.catalog_updates) {
    append_length_prefixed(table, name);
    append_varint(table, update.order.sequence);
    append_length_prefixed(table, update.value);
  }
}

std::optional<std::vector<BatchSummary>> decode_batch_table(std::string_view table,
                                                            EpochNumber epoch) {
  std::vector<BatchSummary> summaries;
  ByteReader reader(table);
  for (uint64_t offset = 0; !reader.is_at_end(); offset += summaries.back().size) {
    BatchSummary& summary = summaries.emplace_back();
    summary.offset = offset;
    for (uint64_t* field : {&summary.key.session, &summary.hash.high, &summary.hash.low}) {
      *field = reader.read_fixed<uint64_t>();
    }
    for (uint32_t* field :
         {&summary.group.value, &summary.key.rank, &summary.key.sequence, &summary.size}) {
      *field = reader.read_varint<uint32_t>();
    }
    if (summary.size > kMaxBatchBytes) reader.set_failed();
    for (uint64_t count = reader.read_varint(); count != 0 && !reader.has_failed(); --count) {
      auto& [name, update] = summary.catalog_updates.emplace_back();
      name = reader.read_length_prefixed();
      update.order = {epoch, summary.key.rank, reader.read_varint()};
      update.value = reader.read_length_prefixed();
    }
  }
  if (reader.has_failed()) return std::nullopt;
  return summaries;
}

}  // namespace epochstore::storage
