#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/batch.h"
#include "protocol/catalog.h"

namespace epochstore::storage {

// What the store keeps in memory of a pending batch. A full segment ends with a table of these, so
// that a restart need not read its batches.
struct BatchSummary {
  GroupId group;
  BatchKey key;
  Hash128 hash;
  uint64_t offset = 0;
  uint32_t size = 0;
  std::vector<std::pair<std::string, CatalogUpdate>> catalog_updates;
};

void append_batch_summary(std::string& table, const BatchSummary& summary);
std::optional<std::vector<BatchSummary>> decode_batch_table(std::string_view table,
                                                            EpochNumber epoch);

}  // namespace epochstore::storage
