#include "protocol/data/checked_update.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore {
namespace {

constexpr std::string_view kFileNamePrefix("\0file/", 6);

}  // namespace

std::pair<std::string, CatalogUpdate> make_checked_update(const Record& record) {
  const KeyValuePair pair{std::string(record.key), std::string(record.payload)};
  if (record.object == kCatalogObject) return {pair.key, {record.order, pair.value}};
  // Only a link with a target of about 1 KiB is coded or compressed. Its contents stay empty.
  std::string contents;
  if (!record.is_coded() && record.block_table.empty()) {
    const Result<FileEntry> entry = decode_file_entry(pair);
    if (entry.is_ok()) contents = encode_file_contents(*entry);
  }
  return {std::string(kFileNamePrefix) + pair.key, {record.order, std::move(contents)}};
}

bool is_file_update_name(std::string_view name) { return name.starts_with(kFileNamePrefix); }

// The error is independent of the order of `updates`, so that all replicas report the same one.
Status check_file_updates(std::string_view name, std::span<const CatalogUpdate> updates) {
  const CatalogUpdate& first = *std::ranges::min_element(updates, {}, &CatalogUpdate::order);
  std::optional<OrderKey> conflict;
  for (const CatalogUpdate& update : updates) {
    const bool is_equal =
        &update == &first || (update.value == first.value && !first.value.empty());
    if (!is_equal) conflict = std::min(conflict.value_or(update.order), update.order);
  }
  if (!conflict) return {};
  return make_error(ErrorCode::kConflict, "ranks {} and {} added different contents as file {}",
                    first.order.rank, conflict->rank,
                    quote_text(name.substr(kFileNamePrefix.size())));
}

}  // namespace epochstore
