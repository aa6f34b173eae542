#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/rank_writer.h"

namespace epochstore::client {

struct EpochSession;

// What an epoch must delete or replace so that nothing of earlier epochs remains.
struct ContainerContents {
  std::vector<ObjectInfo> objects;             // Ascending by name.
  std::vector<std::string> lost_object_names;  // Of further objects, whose definitions are lost.
  std::vector<std::string> attribute_names;    // Of the container, also if their values are lost.
  std::map<std::string, EpochNumber> write_epochs;  // Of `objects`, by name.
  bool has_commit = false;
};

// The steps by which the epoch of `rank` replaces a container's contents, or its lost names. It
// must outlive the tasks that it returns.
class ContainerReplacer {
 public:
  explicit ContainerReplacer(RankWriter& rank);

  // Fails with kConflict if a lower epoch is undecided, which a listing would miss.
  Task<Status> check_no_lower_open_epoch();
  // Returns the contents of the highest committed epoch. Lost data is no error.
  Task<Result<ContainerContents>> list_committed_contents();
  // Declares that this epoch deletes or replaces all of those `contents`; see cluster/lost_names.h.
  // After a loss, it erases the records of all other object ids, so no other epoch may commit
  // first.
  Task<Status> record_replacement(const ContainerContents& contents);
  // Deletes the objects and container attributes whose names, definitions or values are lost, and
  // keeps the others. The epoch's base_epoch must be the highest committed epoch.
  Task<Status> discard_lost_names();

 private:
  Task<Status> erase_unnamed_records(const ContainerContents& contents);
  // Writes the container's readable attributes again, and deletes the lost ones.
  Task<Status> rewrite_container_attributes();

  RankWriter& rank_;
  Context& context_;
  EpochSession& session_;
  const GroupLayout layout_;
};

}  // namespace epochstore::client
