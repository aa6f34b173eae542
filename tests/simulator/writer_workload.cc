#include "simulator/writer_workload.h"

#include <algorithm>

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;
using client::RankWriter;
using Kind = Operation::Kind;

constexpr size_t kMaxRunningEpochCount = 3;

// Tasks of different processes poll each other's progress: a notification would run the code of a
// paused process, or run it inside the destructor of a killed one.
template <typename Condition>
Task<> poll_until(Runtime& runtime, Condition condition) {
  for (Duration interval = 100us; !condition(); interval = std::min<Duration>(2 * interval, 50ms)) {
    co_await runtime.sleep_for(interval);
  }
}

Task<Status> declare_object(RankWriter& writer, const Operation& operation,
                            RankWriter::Object& object) {
  const auto declared =
      co_await (operation.kind == Kind::kOpenArray ? writer.open_array(operation.object)
                : operation.spec ? writer.require_array(operation.object, *operation.spec)
                                 : writer.require_key_value(operation.object));
  CO_RETURN_IF_ERROR(declared);
  object = *declared;
  if (object->array != operation.spec)
    co_return Status(ErrorCode::kConflict, "the array differs from the planned one");
  co_return Status();
}

// `object` is the one that the rank declared last.
Task<Status> execute_operation(RankWriter& writer, const Operation& operation,
                               RankWriter::Object& object) {
  switch (operation.kind) {
    case Kind::kDeclare:
    case Kind::kOpenArray:
      co_return co_await declare_object(writer, operation, object);
    case Kind::kWrite:
      co_return co_await writer.write(*object, operation.selection,
                                      {operation.data.data(), operation.data.size()});
    case Kind::kPunch:
      co_return co_await writer.punch(*object, operation.selection);
    case Kind::kClear:
      co_return co_await writer.clear(*object);
    case Kind::kResize:
      co_return co_await writer.resize(*object, operation.spec.value().shape);
    case Kind::kDeleteObject:
      co_return co_await writer.delete_object(operation.object);
    case Kind::kPut:
      co_return co_await writer.put(*object, operation.key, operation.data);
    case Kind::kDeleteKey:
      co_return co_await writer.delete_keys(*object, {&operation.key, 1});
    case Kind::kSetAttribute:
      co_return co_await writer.set_attribute(operation.object, operation.key,
                                              {.bytes = operation.data});
    case Kind::kDeleteAttribute:
      co_return co_await writer.delete_attribute(operation.object, operation.key);
  }
}

}  // namespace

// Marks a rank as ended when its task returns or its process is killed.
class WriterWorkload::RankLifetime {
 public:
  explicit RankLifetime(RankProgress& progress) : progress_(progress) {}
  RankLifetime(const RankLifetime&) = delete;
  RankLifetime& operator=(const RankLifetime&) = delete;
  ~RankLifetime() { progress_ = {.is_submitted = true, .is_ended = true}; }

 private:
  RankProgress& progress_;
};

Task<> WriterWorkload::write_epochs(uint32_t epoch_count, WorkloadOptions options) {
  Schema schema;
  uint32_t writer_count = random_.generate_between(1, options.max_writer_count);
  for (; epoch_count > 0; --epoch_count) {
    const bool is_pipelined = random_.generate_bool(options.pipeline_probability);
    co_await wait_for_settled_epochs(is_pipelined ? kMaxRunningEpochCount - 1 : 0);
    if (!is_pipelined) {
      co_await environment_.controller.sleep_for(
          random_.generate_duration({}, options.max_epoch_interval));
      if (random_.generate_bool(0.3)) {
        writer_count = random_.generate_between(1, options.max_writer_count);
      }
      if (random_.generate_bool(options.rollback_probability)) {
        const Status status = co_await roll_back_container(writer_count);
        if (!status.is_ok()) history_.report_violation("rollback: {}", status.to_string());
      }
    }
    const bool is_schema_known = std::ranges::none_of(
        running_epochs_, [](const auto& epoch) { return epoch->plan->changes_schema; });
    if (is_schema_known) {
      schema = extract_schema(history_.get_committed_states(container_.id).rbegin()->second);
    }
    last_epoch_ += random_.pick_value({1, 1, 1, 2, 7});
    EpochPlan plan = generate_epoch_plan(random_, options, last_epoch_, writer_count, schema);
    // A declaration creates the object if the epoch that was expected to create it aborts.
    plan.changes_schema |= !is_schema_known;
    start_epoch(std::move(plan));
  }
  co_await wait_for_settled_epochs(0);
}

Task<> WriterWorkload::write_epoch(OperationList operations) {
  start_epoch({.epoch = ++last_epoch_, .operations_by_rank = {std::move(operations)}});
  co_await wait_for_settled_epochs(0);
}

void WriterWorkload::start_epoch(EpochPlan plan) {
  const std::vector<EpochPointer> predecessors(running_epochs_.begin(), running_epochs_.end());
  std::vector<EpochNumber> predecessor_numbers;
  predecessor_numbers.reserve(predecessors.size());
  for (const EpochPointer& predecessor : predecessors) {
    predecessor_numbers.push_back(predecessor->id.epoch);
  }
  const auto epoch = std::make_shared<RunningEpoch>();
  epoch->id = {container_.id, plan.epoch};
  epoch->ranks.resize(plan.operations_by_rank.size());
  environment_.controller.log(
      LogLevel::kInfo, "starting {}: writer_count={} independent={} failure={} failing_rank={}",
      epoch->id, epoch->ranks.size(), plan.is_independent, static_cast<int>(plan.failure),
      plan.failing_rank);
  epoch->plan = &history_.record_plan(container_.id, std::move(plan), predecessor_numbers);
  running_epochs_.push_back(epoch);

  const auto& writers = environment_.writers;
  for (uint32_t rank = 0; rank < epoch->ranks.size(); ++rank) {
    ClientProcess& process = *writers[(rank + container_.id.value) % writers.size()];
    process.spawn(run_rank(process, epoch, rank, predecessors));
  }
  tasks_.spawn(settle_epoch(epoch));
}

Task<> WriterWorkload::wait_for_settled_epochs(size_t max_running_count) {
  co_await poll_until(environment_.controller, [&] {
    while (!running_epochs_.empty() && running_epochs_.front()->is_settled) {
      running_epochs_.pop_front();
    }
    return running_epochs_.size() <= max_running_count;
  });
}

Task<> WriterWorkload::settle_epoch(EpochPointer epoch) {
  Runtime& controller = environment_.controller;
  co_await poll_until(controller,
                      [&] { return std::ranges::all_of(epoch->ranks, &RankProgress::is_ended); });
  co_await fetch_outcome(epoch->id);
  epoch->is_settled = true;
}

// Also cross-checks the outcome that the ranks were told.
Task<> WriterWorkload::fetch_outcome(EpochId id) {
  wire::Message request;
  request.mutable_get_epoch()->set_container(id.container.value);
  request.mutable_get_epoch()->set_epoch(id.epoch);
  while (true) {
    const Response response = co_await environment_.administrator.call_leader(request);
    if (!response.is_ok()) {
      co_return history_.report_violation("get_epoch for {}: {}", id,
                                          response.status().to_string());
    }
    const wire::EpochInfo& info = response->message.epoch_info();
    if (info.state() == wire::EpochInfo::COMMITTED) {
      co_return history_.record_commit(id, info.min_copy_count());
    }
    if (info.state() == wire::EpochInfo::ABORTED)
      co_return history_.record_abort(id, info.detail());
    if (info.state() == wire::EpochInfo::UNKNOWN) {
      if (history_.was_joined(id)) history_.report_violation("{} was joined, but is unknown", id);
      co_return history_.record_abort(id, "no rank joined");
    }
    request.mutable_get_epoch()->set_wait_for_decision(true);
  }
}

Task<> WriterWorkload::run_rank(ClientProcess& process, EpochPointer epoch, uint32_t rank,
                                std::vector<EpochPointer> predecessors) {
  const RankLifetime lifetime(epoch->ranks[rank]);
  const EpochPlan& plan = *epoch->plan;
  SimulatedNode& node = process.get_node();
  co_await node.sleep_for(random_.generate_duration({}, random_.pick_value<Duration>({1ms, 50ms})));
  co_await poll_until(node, [&] {
    return std::ranges::all_of(predecessors, [&](const EpochPointer& predecessor) {
      return predecessor->ranks[rank].is_submitted;
    });
  });
  if (plan.failure == RankFailure::kNeverStart && plan.failing_rank == rank) co_return;

  const auto container = co_await process.open_container(container_);
  if (!container.is_ok()) co_return check_refusal(epoch->id, container.status());
  const EpochNumber observed_epoch = history_.get_observed_epoch(container_.id);
  const auto writer = co_await container->open_epoch(
      plan.epoch, {.run_id = std::string(kRunId),
                   .rank = rank,
                   .writer_count = static_cast<uint32_t>(epoch->ranks.size()),
                   .independent = plan.is_independent,
                   .owner_generation = plan.rollback ? plan.rollback->owner_generation : 0});
  if (!writer.is_ok()) co_return check_refusal(epoch->id, writer.status());
  history_.record_join(epoch->id);
  if (plan.epoch <= observed_epoch) {
    history_.report_violation("{} was opened after epoch {} committed", epoch->id, observed_epoch);
  }
  for (const EpochPointer& predecessor : predecessors) {
    if (plan.is_independent || !predecessor->ranks[rank].is_awaiting_decision) continue;
    history_.record_dependency(epoch->id, predecessor->id.epoch);
  }
  co_await write_and_commit(process, **writer, *epoch, rank);
}

Task<> WriterWorkload::write_and_commit(ClientProcess& process, RankWriter& writer,
                                        RunningEpoch& epoch, uint32_t rank) {
  SimulatedNode& node = process.get_node();
  const EpochPlan& plan = *epoch.plan;
  const double delay_probability = random_.pick_value({0.0, 0.0, 0.2});
  Status status;
  if (plan.rollback) status = co_await copy_share(process, writer, plan, rank);
  RankWriter::Object object;
  for (const Operation& operation : plan.operations_by_rank[rank]) {
    if (random_.generate_bool(delay_probability)) {
      co_await node.sleep_for(random_.generate_duration({}, 100ms));
    }
    status = co_await execute_operation(writer, operation, object);
    if (node.is_logging(LogLevel::kDebug)) {
      node.log(LogLevel::kDebug, "{} rank {}: {}: {}", epoch.id, rank,
               describe_operation(operation), status.to_string());
    }
    if (!status.is_ok()) break;
  }
  if (!status.is_ok()) {
    check_refusal(epoch.id, status);
    co_return co_await abort_epoch(writer, epoch.id, status.to_string());
  }

  const RankFailure failure = plan.failing_rank == rank ? plan.failure : RankFailure::kNone;
  if (failure == RankFailure::kDropHandle) co_return;
  if (failure == RankFailure::kAbort) co_return co_await abort_epoch(writer, epoch.id, "planned");
  epoch.ranks[rank].is_submitted = true;
  if (failure == RankFailure::kHang) co_await hang_until_outcome(node, epoch.id);

  history_.record_finish(epoch.id, rank);
  writer.finish();
  writer.size_backlog();
  epoch.ranks[rank].is_awaiting_decision = true;
  if (++epoch.finished_count == epoch.ranks.size()) faults_.handle_last_finish();
  const Result<CommitResult> result = co_await writer.commit();
  if (result.is_ok()) {
    history_.record_commit(epoch.id, result->min_copy_count);
    if (!std::exchange(epoch.has_returned_commit, true)) faults_.handle_commit();
  } else if (result.status().code() == ErrorCode::kEpochAborted) {
    history_.record_abort(epoch.id, result.status().message());
  } else {
    history_.report_violation("commit of {}: {}", epoch.id, result.status().to_string());
  }
}

// Without stall_timeout, this would never return. After a fault, no other rank may be left to
// finish and so to start that timeout.
Task<> WriterWorkload::hang_until_outcome(SimulatedNode& node, EpochId id) {
  environment_.count_event("hung_ranks");
  co_await poll_until(node, [&] { return history_.has_outcome(id) || history_.was_disturbed(id); });
}

Task<> WriterWorkload::abort_epoch(RankWriter& writer, EpochId id, std::string reason) {
  const Status status = co_await writer.abort(reason);
  if (status.is_ok()) {
    history_.record_abort(id, reason);
  } else {
    history_.report_violation("abort of {}: {}", id, status.to_string());
  }
}

// The history decides later whether the abort that follows a refusal had a valid cause.
void WriterWorkload::check_refusal(EpochId id, const Status& error) {
  switch (error.code()) {
    case ErrorCode::kEpochAborted:
      return history_.record_abort(id, error.message());
    case ErrorCode::kEpochClosed:
    case ErrorCode::kConflict:
    case ErrorCode::kNotFound:
    case ErrorCode::kNoSpace:
      return;
    default:
      history_.report_violation("a writer of {} got {}", id, error.to_string());
  }
}

}  // namespace epochstore::simulation
