// The epochs of WriterWorkload that are rollbacks or clones. They run the production copy code.
#include "client/copy/copy.h"
#include "client/epoch/sessions.h"
#include "simulator/writer_workload.h"

namespace epochstore::simulation {

Task<Status> WriterWorkload::roll_back_container(uint32_t writer_count) {
  ClientProcess& process = environment_.operator_process;
  const ContainerHandle source_handle =
      random_.generate_bool(0.7) ? container_ : random_.pick_element(environment_.containers);
  const auto source = co_await process.open_container(source_handle);
  CO_RETURN_IF_ERROR(source);
  auto epochs = co_await source->list_retained_epochs();
  CO_RETURN_IF_ERROR(epochs);
  const auto& states = history_.get_committed_states(source_handle.id);
  std::erase_if(*epochs, [&](const RetainedEpoch& entry) { return !states.contains(entry.epoch); });
  if (epochs->empty()) co_return Status();
  const EpochNumber source_epoch = random_.pick_element(*epochs).epoch;
  const auto snapshot = co_await source->acquire_snapshot({.epoch = source_epoch});
  // A reader's release or another job's commit may have followed the listing.
  if (snapshot.status().code() == ErrorCode::kSnapshotReleased) co_return Status();
  if (snapshot.status().code() == ErrorCode::kNoSpace && environment_.has_filled_disks) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(snapshot);

  const auto target = co_await process.open_container(container_);
  CO_RETURN_IF_ERROR(target);
  const auto takeover = co_await target->take_over({std::string(kRunId), /*force=*/true});
  CO_RETURN_IF_ERROR(takeover);
  CO_RETURN_IF_ERROR(co_await takeover->snapshot->release());
  last_epoch_ = std::max(last_epoch_ + 1, takeover->next_epoch);
  start_epoch({.epoch = last_epoch_,
               .is_independent = true,
               .operations_by_rank = std::vector<OperationList>(writer_count),
               .changes_schema = true,
               .rollback = {{source_handle, source_epoch, states.at(source_epoch),
                             takeover->owner_generation}}});
  co_await wait_for_settled_epochs(0);
  if (history_.get_committed_states(container_.id).contains(last_epoch_)) {
    environment_.count_event(source_handle.id == container_.id ? "rollbacks" : "clones");
  }
  CO_RETURN_IF_ERROR(co_await (*snapshot)->release());
  co_return co_await target->release_ownership(std::string(kRunId), takeover->owner_generation);
}

Task<Status> WriterWorkload::copy_share(ClientProcess& process, client::RankWriter& writer,
                                        const EpochPlan& epoch, uint32_t rank) {
  const PlannedRollback& rollback = epoch.rollback.value();
  const auto container = co_await process.open_container(rollback.source);
  CO_RETURN_IF_ERROR(container);
  const auto snapshot = co_await container->open_unpinned_snapshot(rollback.source_epoch);
  CO_RETURN_IF_ERROR(snapshot);
  // A real rollback plans before it opens its epoch, so a slow listing is no stall.
  client::EpochSession& session = *writer.get_session()->epoch;
  ++session.server_wait_count;
  const auto plan = co_await client::plan_copy(**snapshot);
  --session.server_wait_count;
  CO_RETURN_IF_ERROR(plan);
  const auto previous = co_await client::ContainerReplacer(writer).list_committed_contents();
  CO_RETURN_IF_ERROR(previous);
  const client::SnapshotSource source(**snapshot);
  client::RankCopier copier(writer, *plan, source, *previous);
  if (rank == 0) CO_RETURN_IF_ERROR(co_await copier.prepare_container());
  for (uint64_t index = rank; index < plan->task_count; index += epoch.operations_by_rank.size()) {
    CO_RETURN_IF_ERROR(co_await copier.run_task(index));
  }
  co_return Status();
}

}  // namespace epochstore::simulation
