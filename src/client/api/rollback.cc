#include "epochstore/rollback.h"

#include <algorithm>
#include <array>
#include <random>
#include <tuple>

#include "client/api/collective_copy.h"
#include "client/api/restart.h"
#include "client/context.h"
#include "client/library/collective.h"
#include "client/library/library_thread.h"
#include "common/error.h"
#include "protocol/process_liveness.h"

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

// Collective. See wire::TakeOverRequest::calling_openers.
Result<std::vector<uint64_t>> list_calling_openers(const Container& container,
                                                   const Communicator& communicator) {
  if (communicator.size == 1) return std::vector<uint64_t>();
  const auto& [client, handle] = container.get_state();
  client::Context& context = client->get_core().get_context();
  Status status;
  std::vector<int64_t> openers;
  if (communicator.rank == 0) {
    wire::Message request;
    request.mutable_get_container()->set_container(handle.get_id().value);
    request.mutable_get_container()->set_include_run_openers(true);
    const Response response = client->run(context.dispatcher.call(
        context.monitor.call(std::move(request), wire::Message::kContainerInfo)));
    status = response.status();
    if (response.is_ok()) {
      const auto& hashes = response->message.container_info().run_openers();
      openers.assign(hashes.begin(), hashes.end());
    }
  }
  openers.resize(kMaxRecentRunCount);
  RETURN_IF_ERROR(client::share_error(communicator, status, openers));
  const auto own_hash = static_cast<int64_t>(hash_process(context.options.process));
  std::ranges::replace_if(openers, [&](int64_t opener) { return opener != own_hash; }, 0);
  RETURN_IF_ERROR(client::share_error(communicator, {}, openers));
  std::erase(openers, 0);
  return std::vector<uint64_t>(openers.begin(), openers.end());
}

std::string make_run_id(int64_t token) { return fmt::format("rollback-{:016x}", token); }

}  // namespace

Result<CommitResult> rollback(const Container& container, const Snapshot& source,
                              const Communicator& communicator, const RollbackOptions& options) {
  RETURN_IF_ERROR(client::validate_communicator(communicator));
  const client::WorkShare share = client::make_work_share(communicator, options.thread_count);
  const auto plan = plan_rollback(source, communicator, share.thread_count, options.omit_lost);
  RETURN_IF_ERROR(plan);
  const auto calling_openers = list_calling_openers(container, communicator);
  RETURN_IF_ERROR(calling_openers);

  std::array<int64_t, 3> shared_values{};
  auto& [token, owner_generation, epoch] = shared_values;
  std::optional<uint64_t> unreleased_generation;
  const absl::Cleanup end_ownership = [&] {
    if (!unreleased_generation) return;
    container.get_state().container.abandon_ownership(make_run_id(token), *unreleased_generation);
  };
  Status status;
  if (communicator.rank == 0) {
    std::random_device device;
    token = std::uniform_int_distribution<int64_t>()(device);
    const Result<client::Restart> takeover =
        client::start_run(std::make_shared<Container::State>(container.get_state()),
                          {.run_id = make_run_id(token),
                           .force = options.force,
                           .replaces_contents = true,
                           .restart_time_to_live = client::kUnusedPinTimeToLive},
                          {}, *calling_openers);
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
