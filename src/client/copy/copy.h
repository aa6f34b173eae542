#pragma once

#include <functional>
#include <span>

#include "client/container_replacer.h"
#include "client/copy/block.h"
#include "client/copy/copy_plan.h"
#include "client/copy/work_share.h"

// Makes an epoch equal to a snapshot or an archive. Rollback, clone and import share this code. Its
// coroutines run on the threads of a WorkShare, or in the simulator.
namespace epochstore::client {

using PairVisitor = std::function<Task<Status>(std::span<const KeyValuePair>)>;

// The PairVisitor of a read that only verifies.
Task<Status> ignore_pairs(std::span<const KeyValuePair> pairs);

// The data of a plan's tasks. Several threads call it at once.
class CopySource {
 public:
  virtual ~CopySource() = default;
  // Fills `block`, in which the task's block is selected.
  virtual Task<Status> read_block(const CopyTask& task, Block& block) const = 0;
  // Visits the task's key range in pages of bounded size.
  virtual Task<Status> read_pairs(const CopyTask& task, PairVisitor visit) const = 0;
  // Such reads end by unreachable_timeout, whereas one of a file can hang forever.
  virtual bool reads_from_servers() const { return false; }
};

// The snapshot must outlive it.
class SnapshotSource : public CopySource {
 public:
  explicit SnapshotSource(const SnapshotReader& snapshot) : snapshot_(snapshot) {}
  explicit SnapshotSource(const Snapshot& snapshot);

  Task<Status> read_block(const CopyTask& task, Block& block) const override;
  Task<Status> read_block(const CopyTask& task, Block& block, std::string_view placeholder) const;
  Task<Status> read_pairs(const CopyTask& task, PairVisitor visit) const override;
  bool reads_from_servers() const override { return true; }
  // Reads the task's data only to check that it is readable. `block` is the buffer.
  Task<Status> read_part(const CopyTask& task, Block& block) const;

 private:
  const SnapshotReader& snapshot_;
};

// Reads the data of `plan`, as a copy would.
Status check_readable(const Snapshot& snapshot, const CopyPlan& plan, const WorkShare& share = {});

// Writes one rank's part of `plan`. `previous` is the result of list_committed_contents().
class RankCopier {
 public:
  RankCopier(RankWriter& rank, const CopyPlan& plan, const CopySource& source,
             const ContainerContents& previous)
      : rank_(rank), plan_(plan), source_(source), previous_(previous) {}

  // Deletes the objects that the plan lacks, and replaces the container's attributes. One rank of
  // the epoch calls it, before its tasks.
  Task<Status> prepare_container();
  // A rank runs its tasks in ascending order.
  Task<Status> run_task(uint64_t task_index);

 private:
  Task<Status> erase_earlier_object(const CopyTask& task);
  Task<Status> copy_part(const CopyTask& task);

  RankWriter& rank_;
  const CopyPlan& plan_;
  const CopySource& source_;
  const ContainerContents& previous_;
  const PlannedObject* current_object_ = nullptr;
  Block block_;
};

// Writes this process's share of `plan`, and deletes whatever else the container holds. `ranks` is
// the result of open_thread_ranks(). Fails with kConflict if a lower epoch is undecided.
Status replace_contents(std::span<Epoch> ranks, const CopyPlan& plan, const CopySource& source,
                        const WorkShare& share);

}  // namespace epochstore::client
