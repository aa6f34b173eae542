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

// A write call copies its input and returns; it blocks only while the client's write buffer is
// full. It promises nothing until the epoch commits. A call refused for a bad argument changes
// nothing. Where updates overlap, the highest (epoch, rank, call order) wins.
//
// An Epoch and the writers obtained from it are used by one thread at a time.

class ArrayWriter {
 public:
  const ArraySpec& get_spec() const;
  // Whether get_spec() has defaults for the fields that require_array() omitted, because no server
  // answered an aborted Checkpoint.
  bool is_spec_assumed() const;
  // Replaces those defaults by the stored fields. It waits as Epoch::open_array() does.
  Status fetch_spec();
  Status write(const Selection& selection, const MemoryView& source);
  // Resets the selected elements to the fill value.
  Status punch(const Selection& selection);
  // Declares that this epoch replaces the array: elements that no rank writes in it read as the
  // fill value. It erases this rank's earlier writes, but not other ranks', so it needs no barrier,
  // and one rank's call suffices. The specification and the attributes stay.
  Status clear();
  // Every rank that uses the array in this epoch must end with the same shape.
  Status resize(const Shape& shape);

  struct State;
  explicit ArrayWriter(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

class KeyValueWriter {
 public:
  Status put(std::string_view key, std::string_view value);
  Status put_many(std::span<const KeyValuePair> pairs);
  // Deleting an absent key is not an error.
  Status delete_key(std::string_view key);
  Status delete_keys(std::span<const std::string> keys);

  struct State;
  explicit KeyValueWriter(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

// How Epoch::add_files() reads its files. The values are part of the C API.
enum class FileMode : uint8_t {
  kCopy = 0,  // This rank reads them before the call returns.
  // Collective, for a Checkpoint: all ranks see the same files, and each reads a share. The call
  // starts and ends with a barrier.
  kShared = 1,
  // For a Checkpoint: the call only renames them, within the directory. A library thread uploads
  // them after commit_async(), and deletes them after the decision.
  kMove = 2,
};

// One rank's handle on an open epoch. Destroying it before commit aborts the epoch.
class Epoch {
 public:
  Epoch(Epoch&&) noexcept;
  Epoch& operator=(Epoch&&) noexcept;
  ~Epoch();

  EpochNumber get_number() const;

  // Creates the object, or opens it if it exists with the same specification.
  Result<ArrayWriter> require_array(std::string_view name, const ArraySpec& spec);
  Result<KeyValueWriter> require_key_value(std::string_view name);
  // Never creates the array. The epoch aborts if it updates one that an earlier epoch deletes.
  Result<ArrayWriter> open_array(std::string_view name);
  // Removes what earlier epochs and this rank wrote. The object is created anew if another rank
  // requires or updates it in this epoch, or this rank requires it later. Deleting an absent object
  // is not an error, since an earlier epoch that is still undecided may create it.
  Status delete_object(std::string_view name);
  // Returns the objects that exist if this epoch and those it depends on commit, in ascending byte
  // order of their names. Changes by other ranks of this epoch are not included.
  Result<std::vector<ObjectInfo>> list_objects();
  // Whether this is an aborted Checkpoint, whose updates succeed without effect. If no server
  // answers, require_array() then assumes the defaults for an array that the client does not know,
  // and open_array() and list_objects() return the client's last known state. For an unknown array,
  // open_array() waits while the coordinators answer.
  bool is_discarding_updates() const;
  // Aborts a Checkpoint without ending this rank's updates, and returns true. Any other epoch, or a
  // finished rank, is left unchanged.
  Result<bool> discard_updates(std::string_view reason);
  // Aborts the epoch now if this rank's updates so far conflict with a committed epoch, such as
  // before a long computation. With `uses_default_read_epoch`, they are checked as if no rank had
  // passed `read_epoch` or `overwrite`.
  Status check_conflict(bool uses_default_read_epoch = false);

  // Adds the closed files that `paths` select below `directory`: each is a relative path, "." or a
  // pattern, and must match a file. The files of all ranks replace those of earlier epochs. Any
  // failure aborts the epoch, as do different contents under one path.
  Status add_files(const std::filesystem::path& directory, std::span<const std::string> paths,
                   FileMode mode = FileMode::kCopy);

  // An empty `object_name` means the container itself.
  Status set_attribute(std::string_view object_name, std::string_view name, const Attribute& value);
  Status delete_attribute(std::string_view object_name, std::string_view name);

  // Finishes this rank and waits for the decision on the whole epoch. kEpochAborted is definite;
  // after kTimeout or kInterrupted the outcome is unknown, and another call waits for it again.
  Result<CommitResult> commit();
  // The outcome counts as observed (see EpochOptions::independent) once Future::get() returns it.
  // A failure that is never observed is printed on standard error; exit() waits for the decision.
  Future<Result<CommitResult>> commit_async();
  // Aborts the epoch for all ranks. Fails with kEpochClosed if it has committed.
  Status abort(std::string_view reason = "abort() was called");

  struct State;
  explicit Epoch(std::shared_ptr<State> state);
  const State& get_state() const { return *state_; }

 private:
  std::shared_ptr<State> state_;
};

}  // namespace epochstore
