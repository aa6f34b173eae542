#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/data/batch.h"
#include "protocol/data/catalog.h"
#include "protocol/data/digest.h"

namespace epochstore::storage {

// A batch in a segment. A *verbatim* batch is stored as it was encoded. Of a *packed* batch, only
// the payloads and the index entries are stored.
struct StoredBatch {
  BatchKey key;
  uint32_t size = 0;                // Of its encoding.
  uint32_t packed_entry_count = 0;  // 0 for a verbatim batch.
  // Verbatim: in the file. Packed: of its first element in BatchSection::entry_positions.
  uint64_t offset = 0;
  // Equal for batches of the same rank and session, and small. Only encoding needs it.
  uint32_t session_index = 0;
};

using CatalogUpdateList = std::vector<std::pair<std::string, CatalogUpdate>>;

// One group's batches in one segment.
struct BatchSection {
  std::optional<uint32_t> slot;  // Of its coded batches.
  Digest digest;
  CatalogUpdateList catalog_updates;
  std::vector<StoredBatch> batches;
  // For each record of a packed batch, its position among the group's index entries.
  std::vector<uint32_t> entry_positions;

  std::span<const uint32_t> get_entry_positions(const StoredBatch& packed_batch) const {
    return std::span(entry_positions).subspan(packed_batch.offset, packed_batch.packed_entry_count);
  }
};

// Lets a restart register a segment's batches, and a repair find them.
using BatchTable = std::map<GroupId, BatchSection>;

void append_batch_table(std::string& output, const BatchTable& table);
// Decodes only the sections of the ascending `only_groups`, unless that is empty.
std::optional<BatchTable> decode_batch_table(std::string_view encoded, EpochNumber epoch,
                                             std::span<const GroupId> only_groups = {});

}  // namespace epochstore::storage
