#include "client/api/collective_copy.h"

#include <array>

#include "client/api/warning.h"
#include "client/library/collective.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

// A commit that any rank has seen is the outcome. An abort is the result of another rank's error.
uint8_t get_priority(const Status& status) {
  if (status.is_ok()) return 2;
  return status.code() == ErrorCode::kEpochAborted ? 0 : 1;
}

}  // namespace

WorkShare make_work_share(const Communicator& communicator, std::optional<uint32_t> thread_count) {
  return {communicator.rank, communicator.size,
          thread_count.value_or(communicator.size == 1 ? kDefaultThreadCount : 1)};
}

Result<CommitResult> commit_copy(const Container& container, EpochNumber epoch,
                                 const std::string& run_id, uint64_t owner_generation,
                                 const Snapshot& source, const CopyPlan& plan,
                                 const Communicator& communicator, const WorkShare& share) {
  if (communicator.rank == 0) {
    for (const std::string& omission : plan.omissions) {
      print_warning(fmt::format("the copy of epoch {} omits {}", source.get_epoch(), omission));
    }
  }
  const EpochOptions join{
      .run_id = run_id, .independent = true, .owner_generation = owner_generation};
  auto ranks = open_thread_ranks(container, epoch, join, share);
  const auto fingerprint = static_cast<int64_t>(plan.compute_fingerprint());
  std::array maxima{fingerprint, ~fingerprint};
  Status status = share_error(communicator, ranks.status(), maxima);
  if (status.is_ok() && maxima[0] != ~maxima[1]) {
    status = make_error(ErrorCode::kInvalidArgument,
                        "the ranks have listed different contents for epoch {}: give all the same "
                        "source and omit_lost, and repeat the copy after the last `loss accept`",
                        source.get_epoch());
  }
  if (status.is_ok()) status = replace_contents(*ranks, plan, SnapshotSource(source), share);
  const Result<CommitResult> commit = ranks.is_ok() ? finish_thread_ranks(*ranks, status) : status;

  CommitResult result = commit.is_ok() ? *commit : CommitResult{epoch};
  int64_t copy_count = result.min_copy_count;
  RETURN_IF_ERROR(reduce_status(communicator, commit.status(), get_priority(commit.status()),
                                {&copy_count, 1}));
  result.min_copy_count = static_cast<uint32_t>(copy_count);
  return result;
}

}  // namespace epochstore::client
