#pragma once

#include <map>
#include <string>

#include "common/task.h"

namespace epochstore::storage {

using Metadata = std::map<std::string, std::string>;

// Small values that the manifest holds for the caller.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // A change becomes durable no later than any
  // change to a replica that follows it or is made in the same loop step, and otherwise within
  // about a second. An empty `value` erases the key.
  virtual void set_metadata(const std::string& key, std::string value) = 0;
  virtual const Metadata& get_metadata() const = 0;
  // Makes the metadata durable without that delay.
  virtual Task<Status> flush_metadata() = 0;
  // Excludes the releases below `cluster_version` from the directory; see protocol/disk_frame.h. It
  // becomes durable with the next manifest, which a store with replicas writes at once.
  virtual void raise_manifest_version(uint32_t cluster_version) = 0;
  // Writes the manifest even if it is unchanged, which shows whether the drive accepts writes.
  virtual Task<Status> force_manifest_write() = 0;
};

}  // namespace epochstore::storage
