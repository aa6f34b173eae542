#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/snapshot_reader.h"
#include "epochstore/reader.h"

// A snapshot's metadata, and the division of its data into tasks. Processes with equal
// plans share the work without communicating. Only omissions can make two plans of a snapshot
// differ.
namespace epochstore::client {

// Blocks of large arrays have at least 2 MiB, so this allows 512 TiB or more.
inline constexpr uint64_t kMaxCopyTaskCount = uint64_t{1} << 28;

struct KeyRange {
  std::string start_key;
  uint64_t key_count = 0;
};

struct PlannedObject : ObjectInfo {
  Attributes attributes;
  Shape block_shape;                 // Of an array. One task copies one block.
  std::vector<KeyRange> key_ranges;  // Of a key-value object. One task copies one range.
  bool omits_lost_keys = false;      // Then the ranges count only the keys that can be read.
  EpochNumber write_epoch = 0;       // In the source snapshot.
  uint64_t first_task_index = 0;     // Even an empty object has one task.
};

struct CopyTask {
  uint64_t index = 0;
  size_t object_index = 0;
  const PlannedObject& object;
  uint64_t part_index = 0;  // Of the block in row-major order, or of the key range.
};

struct CopyPlan {
  // Validates `object`, and numbers its tasks. Names must be added in ascending order.
  Status add_object(PlannedObject object);
  CopyTask get_task(uint64_t index) const;
  // Returns the value that stands for an object's `write_epoch` in another container, where an
  // epoch of that number may follow. The earlier epochs become -1, -2 and so on, from the newest.
  EpochNumber translate_write_epoch(EpochNumber write_epoch) const;
  // Equal for plans that divide the same data into the same tasks.
  uint64_t compute_fingerprint() const;

  Attributes attributes;  // Of the container.
  std::vector<PlannedObject> objects;
  uint64_t task_count = 0;
  ContainerIdentity source_container;  // 0 for an archive.
  EpochNumber source_epoch = 0;
  std::vector<std::string> omissions;  // Describes each lost part that the plan leaves out.
  // The distinct write epochs of `objects`, except 0 and `source_epoch`, from the newest.
  std::vector<int64_t> earlier_write_epochs{};
};

// Fails with kDataLost if the snapshot has lost objects, attributes or the names of keys, unless
// `omit_lost` is set. Lost array elements are never omitted: the copy's read of them fails.
Task<Result<CopyPlan>> plan_copy(const SnapshotReader& snapshot, bool omit_lost = false);
Result<CopyPlan> plan_copy(const Snapshot& snapshot, bool omit_lost = false);

// Returns those omissions of a plan that are whole objects or attributes of the container.
Result<std::vector<std::string>> list_lost_names(const Snapshot& snapshot);

// Prefixes the message of an error with the object's name.
Status add_object_name(const Status& status, std::string_view name);

}  // namespace epochstore::client
