#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/task.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/state/stored.pb.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// The number of coordinators, and the address and generation of each. A replacement keeps the
// coordinator's id and increments its generation. Coordinators exchange Raft messages only while
// their generations are equal and durable, so every coordinator that helps the new host recover
// refuses the old one.
//
// The table has files of its own, because a replacement must work while the log has no leader. Each
// start writes two copies, which a change overwrites one after the other, also on a full drive.
// Tables merge by taking the later resize, and then the higher generation of each coordinator.
class CoordinatorAddressTable {
 public:
  // `on_stored` runs whenever a change has become durable.
  CoordinatorAddressTable(Runtime& runtime, Disk& disk, const CoordinatorOptions& options,
                          Callback<> on_stored);

  // Merges the config and the file. Fails if this coordinator was replaced or removed, or if the
  // config's number of coordinators was edited.
  Task<Status> load_replacements();
  // Stops this coordinator if `replacements` replace or remove it.
  Status merge_replacements(const wire::CoordinatorReplacements& replacements);

  const std::string& get_address(uint32_t coordinator) const { return addresses_[coordinator]; }
  const wire::CoordinatorReplacements& get_stored_replacements() const { return stored_; }
  stored::Roster describe_stored_roster() const;
  bool may_send_consensus() const { return !is_writing_ && !has_failed_; }
  bool may_receive_consensus(const wire::CoordinatorReplacements& sender_replacements) const;

 private:
  struct TableFile {
    std::string name;
    bool exists = false;
    bool is_intact = false;  // At the start.
  };

  // Returns nothing for a missing or damaged file.
  Task<Result<std::optional<wire::CoordinatorReplacements>>> load_file(TableFile& file);
  Task<Status> overwrite_file(TableFile& file, Buffer frame);
  // Adopts the number of coordinators of `stored`, if the config has since added some.
  void postpone_addition(const wire::CoordinatorReplacements& stored);
  Status check_resize_count(uint64_t own_count, uint64_t newer_count) const;
  Status check_replacements(const wire::CoordinatorReplacements& replacements) const;
  // Returns whether anything changed.
  Result<bool> apply_replacements(const wire::CoordinatorReplacements& replacements);
  wire::CoordinatorReplacements list_replacements() const;
  Task<Status> check_own_generation(wire::CoordinatorReplacements stored);
  Task<Status> store_replacements();
  void stop_with_error(const Status& error);

  Runtime& runtime_;
  Disk& disk_;
  const uint32_t own_index_;
  const bool has_local_address_;
  Callback<> on_stored_;
  uint64_t resize_count_;
  std::vector<std::string> addresses_;  // Also of removed coordinators.
  std::vector<uint64_t> generations_;   // One per coordinator.
  std::array<TableFile, 2> files_;      // In the order of writing.
  wire::CoordinatorReplacements stored_;
  bool is_writing_ = false;
  bool has_failed_ = false;
  TaskScope tasks_;
};

}  // namespace epochstore::coordinator
