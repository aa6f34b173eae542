// Where the store's metadata has the parts of a server's record.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/coding.h"
#include "common/error.h"
#include "common/lookup.h"
#include "storage/api/metadata_store.h"

namespace epochstore::server {

inline constexpr char kClusterKey[] = "cluster";
// The fields of the record that each commit changes.
inline constexpr char kRevisionKey[] = "revision";
// These are followed by a container id.
inline constexpr std::string_view kContainerPrefix = "container/";
inline constexpr std::string_view kFreedViewsPrefix = "freed-views/";
inline constexpr std::string_view kSnapshotsPrefix = "snapshots/";
inline constexpr std::string_view kSnapshotChangesPrefix = "snapshot-changes/";

inline constexpr size_t kInventoryPageBytes = size_t{1} << 20;

inline std::string make_key(std::string_view prefix, uint64_t container) {
  std::string key(prefix);
  append_fixed(key, container);
  return key;
}

inline std::vector<uint64_t> list_key_containers(const storage::MetadataStore& store,
                                                 std::string_view prefix) {
  std::vector<uint64_t> containers;
  for (const auto& [key, value] : store.get_metadata()) {
    if (!key.starts_with(prefix)) continue;
    containers.push_back(
        ByteReader(std::string_view(key).substr(prefix.size())).read_fixed<uint64_t>());
  }
  return containers;
}

// Returns false if `key` has no value.
inline bool load_message(const storage::MetadataStore& store, const std::string& key,
                         google::protobuf::MessageLite& message) {
  const std::string* value = find_or_null(store.get_metadata(), key);
  if (value == nullptr) return false;
  EPOCHSTORE_CHECK(message.ParseFromString(*value));  // The store has verified its checksum.
  return true;
}

}  // namespace epochstore::server
