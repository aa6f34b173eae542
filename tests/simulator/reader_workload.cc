#include "simulator/reader_workload.h"

#include <algorithm>

#include "protocol/data/batch.h"
#include "protocol/data/placement.h"
#include "simulator/snapshot_checker.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSessionsPerProcess = 3;

bool is_not_retained(const Status& status) {
  return status.code() == ErrorCode::kSnapshotReleased || status.code() == ErrorCode::kNotFound;
}

}  // namespace

void ReaderWorkload::start() {
  for (const auto& process : environment_.readers) tasks_.spawn(start_sessions(*process));
  if (random_.generate_bool(0.3)) tasks_.spawn(send_late_batches());
}

Task<> ReaderWorkload::stop() {
  is_stopping_ = true;
  while (std::ranges::any_of(environment_.readers, &ClientProcess::get_task_count)) {
    co_await environment_.controller.sleep_for(50ms);
  }
}

Task<> ReaderWorkload::start_sessions(ClientProcess& process) {
  while (!is_stopping_) {
    if (process.get_task_count() < kSessionsPerProcess) {
      process.spawn(run_session(process, random_.pick_element(environment_.containers)));
    }
    const Duration epoch_interval = environment_.scenario.workload.max_epoch_interval;
    co_await environment_.controller.sleep_for(
        random_.generate_duration({}, std::clamp<Duration>(epoch_interval, 200ms, 600ms)));
  }
}

Task<> ReaderWorkload::run_session(ClientProcess& process, ContainerHandle handle) {
  SimulatedNode& node = process.get_node();
  co_await node.sleep_for({});
  const auto container = co_await process.open_container(handle);
  const Status status =
      container.is_ok() ? co_await run_random_action(node, *container) : container.status();
  // Full disks may refuse a pin or a name, but never a read, a release or a deletion.
  const bool is_refused_hold = environment_.has_filled_disks &&
                               status.code() == ErrorCode::kNoSpace &&
                               status.message().starts_with("holding epoch");
  if (status.is_ok() || is_refused_hold) co_return;
  history_.report_violation("{} of container {} got {}", node.get_name(), handle.id,
                            status.to_string());
}

Task<Status> ReaderWorkload::run_random_action(SimulatedNode& node, const Container& container) {
  switch (random_.generate_below(10)) {
    case 0:
      return read_old_epoch(node, container);
    case 1:
      return read_until_pin_expires(node, container);
    case 2:
      return read_borrowed_epoch(node, container);
    case 3:
      return read_named_snapshot(node, container);
    case 4:
    case 5:
      return query_epoch_numbers(container);
    case 6:
      return open_closed_epoch(container);
    default:
      return read_latest_snapshot(node, container);
  }
}

Task<Status> ReaderWorkload::read_latest_snapshot(SimulatedNode& node, const Container& container) {
  const ContainerId id = container.get_id();
  if (random_.generate_bool(0.3)) {
    // Reads right after a commit, when replicas may not have learned of it.
    const auto epoch = co_await container.wait_for_epoch(history_.get_observed_epoch(id) + 1, 1s);
    if (epoch.status().code() != ErrorCode::kTimeout) CO_RETURN_IF_ERROR(epoch);
    if (epoch.is_ok()) history_.record_highest_committed_epoch({id, *epoch}, 0);
  }
  const EpochNumber lower_bound = history_.get_observed_epoch(id);
  const auto snapshot = co_await container.acquire_snapshot({});
  CO_RETURN_IF_ERROR(snapshot);
  history_.record_highest_committed_epoch({id, (*snapshot)->get_epoch()}, lower_bound);
  co_return co_await hold_snapshot(node, id, **snapshot);
}

Task<Status> ReaderWorkload::read_old_epoch(SimulatedNode& node, const Container& container) {
  const auto snapshot =
      co_await container.acquire_snapshot({.epoch = pick_recent_epoch(container.get_id())});
  if (is_not_retained(snapshot.status())) co_return Status();
  CO_RETURN_IF_ERROR(snapshot);
  co_return co_await hold_snapshot(node, container.get_id(), **snapshot);
}

Task<Status> ReaderWorkload::read_borrowed_epoch(SimulatedNode& node, const Container& container) {
  const auto snapshot =
      co_await container.open_unpinned_snapshot(pick_recent_epoch(container.get_id()));
  if (is_not_retained(snapshot.status())) co_return Status();
  CO_RETURN_IF_ERROR(snapshot);
  co_return co_await read_without_pin(node, container.get_id(), **snapshot);
}

Task<Status> ReaderWorkload::read_until_pin_expires(SimulatedNode& node,
                                                    const Container& container) {
  const auto snapshot = co_await container.acquire_snapshot({.time_to_live = 100ms});
  // A retry of the request may arrive after the expiry.
  if (is_not_retained(snapshot.status())) co_return Status();
  CO_RETURN_IF_ERROR(snapshot);
  co_return co_await read_without_pin(node, container.get_id(), **snapshot);
}

// Without a pin, a read may be refused at any time, but it must never be wrong.
Task<Status> ReaderWorkload::read_without_pin(SimulatedNode& node, ContainerId container,
                                              const client::SnapshotReader& snapshot) {
  SnapshotChecker checker(environment_, container, snapshot, environment_.reader_answer_count);
  Status status;
  for (int round = 0; round < 4 && status.is_ok(); ++round) {
    status = co_await checker.read_random_object();
    co_await node.sleep_for(random_.generate_duration({}, 500ms));
  }
  if (status.code() != ErrorCode::kSnapshotReleased &&
      history_.get_committed_states(container).contains(snapshot.get_epoch()))
    co_return status;
  if (!status.is_ok()) environment_.count_event("refused_unpinned_reads");
  co_return Status();
}

Task<Status> ReaderWorkload::read_named_snapshot(SimulatedNode& node, const Container& container) {
  const std::string name = fmt::format("snapshot-{}", ++named_snapshot_count_);
  const EpochNumber lower_bound = history_.get_observed_epoch(container.get_id());
  const auto epoch = co_await container.create_named_snapshot(name, std::nullopt);
  if (environment_.has_filled_disks && epoch.status().code() == ErrorCode::kNoSpace &&
      epoch.status().message() == "the servers' drives are full") {
    co_return Status();  // Their manifests have no room for the name.
  }
  CO_RETURN_IF_ERROR(epoch);
  history_.record_highest_committed_epoch({container.get_id(), *epoch}, lower_bound);
  co_await node.sleep_for(random_.generate_duration({}, 3s));

  const auto snapshot = co_await container.acquire_snapshot({.name = name});
  CO_RETURN_IF_ERROR(snapshot);
  if ((*snapshot)->get_epoch() != *epoch) {
    history_.report_violation("{} moved from epoch {} to {}", name, *epoch,
                              (*snapshot)->get_epoch());
  }
  CO_RETURN_IF_ERROR(co_await container.delete_named_snapshot(name));
  co_return co_await hold_snapshot(node, container.get_id(), **snapshot);
}

Task<Status> ReaderWorkload::hold_snapshot(SimulatedNode& node, ContainerId container,
                                           client::SnapshotReader& snapshot) {
  node.log(LogLevel::kDebug, "holds {}", EpochId{container, snapshot.get_epoch()});
  SnapshotChecker checker(environment_, container, snapshot, environment_.reader_answer_count);
  const int round_count = random_.pick_value({1, 1, 1, 1, 3, 3, 10, 1000});
  for (int round = 0; round < round_count && !is_stopping_; ++round) {
    if (round > 0) co_await node.sleep_for(random_.generate_duration({}, 1s));
    CO_RETURN_IF_ERROR(co_await checker.read_random_object());
  }
  if (round_count > 3) CO_RETURN_IF_ERROR(co_await checker.read_all_objects());
  node.log(LogLevel::kDebug, "releases {}", EpochId{container, snapshot.get_epoch()});
  co_return co_await snapshot.release();
}

Task<Status> ReaderWorkload::query_epoch_numbers(const Container& container) {
  const ContainerId id = container.get_id();
  const EpochNumber lower_bound = history_.get_observed_epoch(id);
  const auto committed_epoch = co_await container.get_committed_epoch();
  CO_RETURN_IF_ERROR(committed_epoch);
  history_.record_highest_committed_epoch({id, *committed_epoch}, lower_bound);

  const EpochId joined{id, history_.get_highest_joined_epoch(id)};
  const auto next_epoch = co_await container.get_next_epoch();
  CO_RETURN_IF_ERROR(next_epoch);
  if (*next_epoch <= joined.epoch) {
    history_.report_violation("get_next_epoch returned {} after {} was opened", *next_epoch,
                              joined);
  }
  co_return Status();
}

Task<Status> ReaderWorkload::open_closed_epoch(const Container& container) {
  const EpochNumber observed_epoch = history_.get_observed_epoch(container.get_id());
  if (observed_epoch == 0) co_return Status();
  const EpochId id{container.get_id(), random_.generate_bool()
                                           ? observed_epoch
                                           : random_.generate_between(1, observed_epoch)};
  const auto writer = co_await container.open_epoch(id.epoch, {.run_id = "run"});
  if (writer.is_ok()) history_.report_violation("{} was opened after it was closed", id);
  const ErrorCode code = writer.status().code();
  co_return code == ErrorCode::kEpochClosed || code == ErrorCode::kEpochAborted ? Status()
                                                                                : writer.status();
}

// A server that has missed the commit may accept such a batch, but must never show it.
Task<> ReaderWorkload::send_late_batches() {
  while (!is_stopping_) {
    co_await environment_.controller.sleep_for(random_.generate_duration({}, 300ms));
    const ContainerId container = random_.pick_element(environment_.containers).id;
    const EpochNumber epoch = history_.get_observed_epoch(container);
    if (epoch == 0) continue;
    const std::string key = generate_key(random_, environment_.scenario.workload);
    const ObjectId object = get_object_id(environment_.scenario.workload.object_names.front());
    BatchBuilder builder;
    builder.add_record({.kind = RecordKind::kPut, .object = object, .key = key, .payload = "late"});
    const GroupId group = get_group(object, key, environment_.scenario.layout);
    const Batch batch = builder.finish({container, epoch, group, {99, random_.generate(), 0}});
    wire::Message request;
    request.mutable_write();
    const SimulatedCluster::NodeList servers = environment_.cluster.list_servers();
    const Response response = co_await environment_.administrator.call_node(
        *random_.pick_element(servers), std::move(request), {batch.bytes});
    if (!response.is_ok()) continue;
    const bool is_accepted = response->message.write_response().refusals().empty();
    environment_.count_event(is_accepted ? "accepted_late_batches" : "refused_late_batches");
  }
}

// Mostly one of the last committed epochs; sometimes an aborted or unused number.
EpochNumber ReaderWorkload::pick_recent_epoch(ContainerId container) {
  const auto& states = history_.get_committed_states(container);
  const auto distance =
      static_cast<ptrdiff_t>(random_.generate_below(std::min<size_t>(states.size(), 5)));
  const EpochNumber epoch = std::next(states.rbegin(), distance)->first;
  return epoch > 1 && random_.generate_bool(0.2) ? epoch - 1 : epoch;
}

}  // namespace epochstore::simulation
