#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "client/cluster/catalog_reader.h"
#include "client/cluster/readable_keys.h"
#include "client/session/container_identity.h"
#include "common/identifiers.h"
#include "common/task.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/data/record.h"

namespace epochstore::client {

struct ContainerState;
struct Context;

struct ReadableObject {
  ObjectId id;
  std::optional<ArraySpec> array;  // Empty for a key-value object.
  std::string name;
  EpochNumber write_epoch = 0;
  bool has_rotated_cells = false;  // See wire::CatalogValue.
  bool omits_lost_bytes = false;   // See wire::ReadView.
};

// See Snapshot, ArrayReader and KeyValueReader. Thread-safe; any number of tasks may run at once.
// Destroying it releases its pin.
class SnapshotReader {
 public:
  using Values = std::vector<std::optional<std::string>>;

  // A `pin` of 0 means an unpinned snapshot.
  SnapshotReader(Context& context, std::shared_ptr<const ContainerState> container, uint64_t pin);
  SnapshotReader(const SnapshotReader&) = delete;
  SnapshotReader& operator=(const SnapshotReader&) = delete;
  ~SnapshotReader();

  // Called once, before the first read.
  void set_epoch(EpochNumber epoch) { epoch_ = epoch; }
  EpochNumber get_epoch() const { return epoch_; }
  ContainerIdentity get_container_identity() const;

  Task<Result<ReadableObject>> open_array(std::string_view name) const;
  Task<Result<ReadableObject>> open_key_value(std::string_view name) const;
  Task<Result<EpochNumber>> get_write_epoch(std::string_view name) const;
  Task<Result<Page<ObjectInfo>>> list_objects(ListOptions options) const;
  Task<Result<Attributes>> get_attributes(std::string_view object_name) const;
  // For a listing that has failed with kDataLost: the encoded entries of `object` that the loss has
  // left. If `object` holds attributes, `attribute_owner` is the name that they belong to.
  Task<Result<ReadablePage>> list_readable_entries(
      ObjectId object, ListOptions options, std::optional<std::string> attribute_owner = {}) const;

  Task<Status> read(const ReadableObject& array, const Selection& selection,
                    const MutableMemoryView& destination) const;
  // The same, but returns false without filling `destination` if no selected element is written.
  Task<Result<bool>> read_if_written(const ReadableObject& array, const Selection& selection,
                                     const MutableMemoryView& destination) const;
  // Runs tasks of read() concurrently, and starts no further one after an error.
  Task<Status> run_reads(std::vector<Task<Status>> reads) const;
  Task<Result<Values>> get_many(const ReadableObject& object,
                                std::span<const std::string> keys) const;
  Task<Result<Page<KeyValuePair>>> list_keys(const ReadableObject& object,
                                             ListOptions options) const;

  Task<Status> renew(std::optional<std::chrono::milliseconds> time_to_live) const;
  Task<Status> release();

 private:
  Status check_held() const;
  ReadTarget make_target(const ObjectId& object) const;
  Task<Result<ReadableObject>> open_object(std::string_view name) const;
  // Runs the task `read(target)` for the data or the attributes `id` of the object `name`, which
  // may have been opened before a loss; see wire::ReadView.has_unchecked_names.
  template <typename Read>
  std::invoke_result_t<Read, ReadTarget> read_object(std::string_view name, ObjectId id,
                                                     Read read) const;
  Task<Result<bool>> read_pieces(ReadTarget target, const ReadableObject& array,
                                 const Selection& selection, const MutableMemoryView& destination,
                                 bool should_always_fill) const;
  Task<Result<Values>> read_values(ReadTarget target, std::span<const std::string> keys) const;
  Task<Result<Page<KeyValuePair>>> list_page(ReadTarget target, ListOptions options) const;
  Task<Result<std::vector<KeyValuePair>>> list_attributes(ReadTarget target,
                                                          std::string_view object_name) const;

  Context& context_;
  std::shared_ptr<const ContainerState> container_;
  uint64_t pin_;
  EpochNumber epoch_ = 0;
  mutable CatalogReader catalog_reader_;
  std::atomic<bool> is_released_ = false;
  std::atomic<bool> is_release_confirmed_ = false;
};

}  // namespace epochstore::client
