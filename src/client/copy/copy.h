#pragma once

#include <functional>
#include <span>

#include "client/copy/block.h"
#include "client/copy/copy_plan.h"
#include "client/copy/work_share.h"

// Makes an epoch equal to a snapshot or an archive. Rollback, clone and import share this code.
namespace epochstore::client {

using PairVisitor = std::function<Status(std::span<const KeyValuePair>)>;

// The data of a plan's tasks. Several threads call it at once.
class CopySource {
 public:
  virtual ~CopySource() = default;
  // Fills `block`, in which the task's block is selected.
  virtual Status read_block(const CopyTask& task, Block& block) const = 0;
  // Visits the task's key range in pages of bounded size.
  virtual Status read_pairs(const CopyTask& task, const PairVisitor& visit) const = 0;
};

class SnapshotSource : public CopySource {
 public:
  explicit SnapshotSource(Snapshot snapshot) : snapshot_(std::move(snapshot)) {}

  Status read_block(const CopyTask& task, Block& block) const override;
  Status read_block(const CopyTask& task, Block& block, std::string_view placeholder) const;
  Status read_pairs(const CopyTask& task, const PairVisitor& visit) const override;

 private:
  Snapshot snapshot_;
};

// Writes this process's share of `plan`, and deletes whatever else the container holds. `ranks` is
// the result of open_thread_ranks(). No other epoch of the container may be undecided.
Status replace_contents(std::span<Epoch> ranks, const CopyPlan& plan, const CopySource& source,
                        const WorkShare& share);

}  // namespace epochstore::client
