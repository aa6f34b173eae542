#include "epochstore/rollback.h"

#include <array>
#include <random>
#include <tuple>

#include "client/api/collective_copy.h"
#include "client/api/restart.h"
#include "client/context.h"
#include "client/library/collective.h"
#include "client/library/library_thread.h"
#include "client/session/active_run.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore {
namespace {

// Collective. Everything that can be refused is checked here, before a takeover fences a job.
Result<client::CopyPlan> plan_rollback(const Snapshot& source, const Communicator& communicator,
                                       uint32_t thread_count, bool omit_lost) {
  Result<client::CopyPlan> plan =
      thread_count >= 1 && thread_count <= client::kMaxThreadCount
          ? client::plan_copy(source, omit_lost)
          : make_error(ErrorCode::kInvalidArgument, "thread_count is {}; it must be from 1 to {}",
                       thread_count, client::kMaxThreadCount);
  const auto epoch = static_cast<int64_t>(source.get_epoch());
  std::array<int64_t, 4> maxima{epoch, -epoch, thread_count, -int64_t{thread_count}};
  RETURN_IF_ERROR(client::share_error(communicator, plan.status(), maxima));
  if (maxima[0] == -maxima[1] && maxima[2] == -maxima[3]) return plan;
  return make_error(ErrorCode::kInvalidArgument,
                    "the ranks disagree: their source epochs range from {} to {}, and their "
                    "thread_count from {} to {}",
                    -maxima[1], maxima[0], -maxima[3], maxima[2]);
}

// Positive.
int64_t hash_process(wire::ProcessIdentity process) {
  process.clear_client_id();
  return static_cast<int64_t>(compute_hash64(process.SerializeAsString()) >> 1 | 1);
}

// Collective. A takeover spares the last writer only if one of that run's processes requests it.
// Returns the rank whose process opened the last epoch, or else 0.
Result<uint32_t> select_takeover_rank(const Container& container,
                                      const Communicator& communicator) {
  if (communicator.size == 1) return 0;
  const auto& [client, handle] = container.get_state();
  client::Context& context = client->get_core().get_context();
  Status status;
  std::array<int64_t, 1> opener{};
  if (communicator.rank == 0) {
    const Response info = client->run(
        context.dispatcher.call(client::fetch_container_info(context.monitor, handle.get_id())));
    status = info.status();
    if (info.is_ok())
      opener[0] = hash_process(info->message.container_info().active_run().process());
  }
  RETURN_IF_ERROR(client::share_error(communicator, status, opener));
  std::array<int64_t, 1> rank{};
  if (opener[0] == hash_process(context.options.process)) rank[0] = communicator.rank;
  RETURN_IF_ERROR(client::share_error(communicator, {}, rank));
  return static_cast<uint32_t>(rank[0]);
}

std::string make_run_id(int64_t token) { return fmt::format("rollback-{:016x}", token); }

}  // namespace

Result<CommitResult> rollback(const Container& container, const Snapshot& source,
                              const Communicator& communicator, const RollbackOptions& options) {
  RETURN_IF_ERROR(client::validate_communicator(communicator));
  const client::WorkShare share = client::make_work_share(communicator, options.thread_count);
  const auto plan = plan_rollback(source, communicator, share.thread_count, options.omit_lost);
  RETURN_IF_ERROR(plan);
  const Result<uint32_t> takeover_rank = select_takeover_rank(container, communicator);
  RETURN_IF_ERROR(takeover_rank);

  std::array<int64_t, 3> shared_values{};
  auto& [token, owner_generation, epoch] = shared_values;
  std::optional<uint64_t> unreleased_generation;
  const absl::Cleanup end_ownership = [&] {
    if (!unreleased_generation) return;
    container.get_state().container.abandon_ownership(make_run_id(token), *unreleased_generation);
  };
  Status status;
  if (communicator.rank == *takeover_rank) {
    std::random_device device;
    token = std::uniform_int_distribution<int64_t>()(device);
    const Result<Takeover> takeover =
        container.take_over({.run_id = make_run_id(token),
                             .force = options.force,
                             .replaces_contents = true,
                             .restart_time_to_live = client::kUnusedPinTimeToLive});
    status = takeover.status();
    if (status.is_ok()) {
      unreleased_generation = takeover->owner_generation;
      owner_generation = static_cast<int64_t>(takeover->owner_generation);
      epoch = static_cast<int64_t>(takeover->next_epoch);
    }
  }
  RETURN_IF_ERROR(client::share_error(communicator, status, shared_values));

  const auto generation = static_cast<uint64_t>(owner_generation);
  Result<CommitResult> result =
      client::commit_copy(container, static_cast<EpochNumber>(epoch), make_run_id(token),
                          generation, source, *plan, communicator, share);
  if (unreleased_generation &&
      container.release_ownership(make_run_id(token), generation).is_ok() && result.is_ok()) {
    unreleased_generation.reset();
  }
  return result;
}

}  // namespace epochstore
