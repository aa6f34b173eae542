#pragma once

#include <vector>

#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Reads a snapshot through the client, and hands every answer to the history.
class SnapshotChecker {
 public:
  // `answer_count` is incremented for each answered request.
  SnapshotChecker(TestEnvironment& environment, ContainerId container,
                  const client::SnapshotReader& snapshot, uint64_t& answer_count)
      : environment_(environment),
        random_(environment.random),
        id_{container, snapshot.get_epoch()},
        snapshot_(snapshot),
        answer_count_(answer_count) {}

  Task<Status> read_random_object();
  Task<Status> read_all_objects();

 private:
  Task<Result<std::vector<ObjectInfo>>> list_objects(ListOptions options);
  Task<Status> read_attributes(std::string object_name);
  Task<Status> read_array(std::string name, bool should_read_all);
  Task<Status> get_random_values(std::string name);
  Task<Status> list_keys(std::string name, ListOptions options);
  void record_page(size_t entry_count, const ListOptions& options);
  void record_read(Query query, Answer answer);

  TestEnvironment& environment_;
  Random& random_;
  const EpochId id_;
  const client::SnapshotReader& snapshot_;
  uint64_t& answer_count_;
};

}  // namespace epochstore::simulation
