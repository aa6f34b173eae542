#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "epochstore/future.h"
#include "epochstore/status.h"
#include "epochstore/types.h"

namespace epochstore {

// All classes here are thread-safe handles; copies share one pin.

class ArrayReader {
 public:
  const ArraySpec& get_spec() const;
  Status read(const Selection& selection, const MutableMemoryView& destination) const;
  // `destination` must stay valid until the future is ready.
  Future<Status> read_async(const Selection& selection, const MutableMemoryView& destination) const;
  // Returns a reader of the same array in which unwritten and punched elements read as
  // `fill_value`, which holds the bytes of one element.
  Result<ArrayReader> override_fill_value(std::string_view fill_value) const;

  struct State;
  explicit ArrayReader(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  friend class Snapshot;
  std::shared_ptr<State> state_;
};

struct ArrayRead {
  ArrayReader array;
  Selection selection;
  MutableMemoryView destination;
};

class KeyValueReader {
 public:
  using Values = std::vector<std::optional<std::string>>;

  // Fails with kNotFound if `key` is absent.
  Result<std::string> get(std::string_view key) const;
  // Returns one element per key, empty where the key is absent.
  Result<Values> get_many(std::span<const std::string> keys) const;
  Future<Result<Values>> get_many_async(std::span<const std::string> keys) const;
  Result<Page<KeyValuePair>> list_keys(const ListOptions& options = {}) const;

  struct State;
  explicit KeyValueReader(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

// A pinned, committed epoch. The pin ends on release(), or when the last copy of the snapshot and
// of its readers is destroyed.
class Snapshot {
 public:
  EpochNumber get_epoch() const;

  Result<ArrayReader> open_array(std::string_view name) const;
  // Makes `reads`, whose arrays belong to this snapshot, concurrently. After an error, any of the
  // destinations may be partly written.
  Status read_many(std::span<const ArrayRead> reads) const;
  Result<KeyValueReader> open_key_value(std::string_view name) const;
  Result<Page<ObjectInfo>> list_objects(const ListOptions& options = {}) const;
  // Returns the last epoch, up to this one, that required the object or updated its data, shape or
  // attributes; 0 if that is unknown, as for an epoch of a release before 0.9.0. A rollback or
  // restart copy of epoch N keeps the values of N, and replaces N itself by its own epoch. A clone
  // or import replaces the values below N by -1, -2 and so on as int64_t, from the newest.
  Result<EpochNumber> get_write_epoch(std::string_view name) const;
  // An empty `object_name` means the container itself.
  Result<Attributes> get_attributes(std::string_view object_name) const;
  // Writes the files that `paths` select, as in Epoch::add_files(), below `directory`, and returns
  // their relative paths. Processes of one host that share `directory` fetch each file once. Fails
  // with kConflict if one exists with other contents, and with kNotFound if an earlier epoch stored
  // the files, unless `allow_earlier_epoch`.
  Result<std::vector<std::string>> restore_files(const std::filesystem::path& directory,
                                                 std::span<const std::string> paths,
                                                 bool allow_earlier_epoch = false) const;

  // Keeps the pin for at least `time_to_live` from now (default: that of acquire_snapshot()). It
  // never shortens the pin's lifetime. Fails with kSnapshotReleased if the pin has ended.
  Status renew(std::optional<std::chrono::milliseconds> time_to_live = {}) const;
  // Later reads fail with kSnapshotReleased. Idempotent.
  Status release();

  struct State;
  explicit Snapshot(std::shared_ptr<State> state) : state_(std::move(state)) {}
  const State& get_state() const { return *state_; }

 private:
  std::shared_ptr<State> state_;
};

}  // namespace epochstore
