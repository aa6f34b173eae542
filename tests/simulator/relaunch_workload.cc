#include "simulator/relaunch_workload.h"

#include <algorithm>

#include "simulator/final_checks.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kLaunchCountPerJob = 4;
constexpr uint32_t kCellCount = 12;

Task<Status> write_cell(client::RankWriter& writer, uint32_t cell) {
  const std::string name = fmt::format("tracer{}", cell / 3);
  if (cell % 3 == 0) {
    const ArraySpec spec{.shape = {4}};
    const auto array = co_await writer.require_array(name, spec);
    CO_RETURN_IF_ERROR(array);
    const double value = 1;
    const Selection selection = Hyperslab{{writer.get_epoch() % 4}, {1}};
    co_return co_await writer.write(**array, selection, {&value, sizeof(value)});
  }
  const auto table = co_await writer.require_key_value("metadata");
  CO_RETURN_IF_ERROR(table);
  if (cell % 3 == 1) co_return co_await writer.put(**table, name, "value");
  co_return co_await writer.set_attribute("metadata", name, {.bytes = "value"});
}

bool is_committed(const wire::EpochInfo& info) {
  return info.state() == wire::EpochInfo::COMMITTED;
}

}  // namespace

RelaunchWorkload::RelaunchWorkload(TestEnvironment& environment)
    : environment_(environment), random_(environment.random) {
  uint32_t index = 0;
  for (Job& job : jobs_) {
    for (Rank& rank : job.ranks) {
      rank.process = std::make_unique<ClientProcess>(
          environment.simulation.add_node(fmt::format("launch-{}", index++)), environment.scenario);
    }
  }
}

Task<> RelaunchWorkload::run_launches() {
  const Status status = co_await run_and_check();
  if (!status.is_ok()) environment_.history.report_violation("relaunches: {}", status.to_string());
}

Task<Status> RelaunchWorkload::run_and_check() {
  Rank& first_rank = jobs_[0].ranks[0];
  const auto container = co_await first_rank.process->get_core().create_container(
      "relaunched", {.writer_timeout = 1500ms, .stall_timeout = 3s, .epoch_timeout = 10s});
  CO_RETURN_IF_ERROR(container);
  container_ = {container->get_id(), container->get_name()};
  std::vector<Task<>> supervisors;
  supervisors.reserve(jobs_.size());
  for (Job& job : jobs_) supervisors.push_back(supervise_job(job));
  co_await wait_for_all(std::move(supervisors));

  // Every launch was killed, so this needs no force. It also decides all epochs.
  EpochOptions options{.run_id = "last"};
  Status status = co_await take_over(first_rank, options, false);
  for (int retry_count = 0; status.code() == ErrorCode::kConflict && retry_count < 2;
       ++retry_count) {
    // The last request of each job may have been in transit.
    status = co_await take_over(first_rank, options, false);
  }
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await fetch_outcomes());
  for (const auto& [epoch, record] : epochs_) check_outcome(epoch, record);

  // The last pin request of each killed rank can arrive between the listing and the deletion.
  for (size_t retry_count = jobs_.size() * jobs_[0].ranks.size();; --retry_count) {
    CO_RETURN_IF_ERROR(co_await release_leaked_pins(environment_, container_));
    status = co_await first_rank.process->get_core().delete_container(container_.name);
    if (retry_count == 0 || !status.message().ends_with("pins; release them first")) break;
  }
  co_return status;
}

Task<> RelaunchWorkload::supervise_job(Job& job) {
  Runtime& controller = environment_.controller;
  for (uint32_t count = 0; count < kLaunchCountPerJob; ++count) {
    job.ranks[0].process->spawn(run_launch(job));
    co_await controller.sleep_for(
        random_.generate_duration({}, random_.pick_value<Duration>({100ms, 500ms, 3s})));
    if (random_.generate_bool(0.25)) {
      SimulatedNode& node = random_.pick_element(job.ranks).process->get_node();
      node.pause();
      co_await controller.sleep_for(random_.generate_duration({}, 3s));
      node.resume();
      co_await controller.sleep_for(random_.generate_duration({}, 1s));
    }
    for (Rank& rank : job.ranks) {
      rank.process->restart(CrashKind::kProcess);
      rank.read_epoch = 0;
    }
  }
}

Task<> RelaunchWorkload::run_launch(Job& job) {
  Rank& rank = job.ranks[0];
  co_await rank.process->get_node().sleep_for({});
  EpochOptions options{.run_id = fmt::format("launch-{}", ++launch_count_),
                       .writer_count = random_.pick_value({1U, 2U})};
  Status status =
      co_await (random_.generate_bool(0.25) ? take_over(rank, options, random_.generate_bool())
                                            : open_snapshot(rank));
  if (status.is_ok()) status = co_await write_epochs(job, options);
  check_error(status);
}

Task<Status> RelaunchWorkload::take_over(Rank& rank, EpochOptions& options, bool force) {
  const auto container = co_await rank.process->open_container(container_);
  CO_RETURN_IF_ERROR(container);
  const auto takeover = co_await container->take_over({options.run_id, force});
  CO_RETURN_IF_ERROR(takeover);
  options.owner_generation = takeover->owner_generation;
  rank.read_epoch = restart_epochs_[options.run_id] = takeover->snapshot->get_epoch();
  takeovers_.push_back({rank.read_epoch, takeover->next_epoch, takeover->owner_generation});
  co_return Status();
}

Task<Status> RelaunchWorkload::open_snapshot(Rank& rank) {
  const auto container = co_await rank.process->open_container(container_);
  CO_RETURN_IF_ERROR(container);
  auto snapshot = co_await container->acquire_snapshot({});
  while (snapshot.status().code() == ErrorCode::kNoSpace && environment_.has_filled_disks) {
    co_await rank.process->get_node().sleep_for(Administrator::kPollInterval);
    snapshot = co_await container->acquire_snapshot({});
  }
  CO_RETURN_IF_ERROR(snapshot);
  rank.read_epoch = (*snapshot)->get_epoch();
  observed_epoch_ = std::max(observed_epoch_, rank.read_epoch);
  co_return Status();
}

Task<Status> RelaunchWorkload::write_epochs(Job& job, EpochOptions options) {
  auto& [first, second] = job.ranks;
  SimulatedNode& node = first.process->get_node();
  const auto container = co_await first.process->open_container(container_);
  CO_RETURN_IF_ERROR(container);
  for (uint32_t count = random_.generate_between(1, 5); count > 0; --count) {
    if (random_.generate_bool(0.3)) CO_RETURN_IF_ERROR(co_await open_snapshot(first));
    co_await node.sleep_for(random_.generate_duration({}, 100ms));
    const Result<EpochNumber> epoch = co_await container->get_next_epoch();
    CO_RETURN_IF_ERROR(epoch);
    // The number is offered again if all joins were refused, so their conditions no longer apply.
    if (EpochRecord& record = records_[{*epoch, options.run_id}]; !record.has_joined) record = {};
    options.independent = random_.generate_bool(0.2);
    options.is_separate_run = random_.generate_bool(0.1);
    if (options.writer_count == 2) second.process->spawn(run_second_rank(second, *epoch, options));
    // A fenced launch continues, so that the checks cover its later epochs too.
    check_error(co_await write_rank(first, *epoch, options));
    while (second.process->get_task_count() != 0) co_await node.sleep_for(20ms);
  }
  if (options.owner_generation == 0) co_return Status();
  co_return co_await container->release_ownership(options.run_id, options.owner_generation);
}

Task<> RelaunchWorkload::run_second_rank(Rank& rank, EpochNumber epoch, EpochOptions options) {
  co_await rank.process->get_node().sleep_for(random_.generate_duration({}, 50ms));
  options.rank = 1;
  if (random_.generate_bool(0.3)) check_error(co_await open_snapshot(rank));
  check_error(co_await write_rank(rank, epoch, options));
}

EpochOptions RelaunchWorkload::choose_condition(const Rank& rank, EpochNumber epoch,
                                                EpochOptions options) {
  if (options.independent || rank.read_epoch >= epoch) return options;
  const uint64_t choice = random_.generate_between(0, 9);
  if (choice < 5) options.read_epoch = rank.read_epoch;
  if (choice == 5) options.base_epoch = rank.read_epoch;
  options.overwrite = choice == 6;
  return options;
}

Task<Status> RelaunchWorkload::write_rank(Rank& rank, EpochNumber epoch, EpochOptions options) {
  const auto container = co_await rank.process->open_container(container_);
  CO_RETURN_IF_ERROR(container);
  options = choose_condition(rank, epoch, std::move(options));
  const EpochNumber stated_epoch =
      std::max(options.read_epoch, options.base_epoch).value_or(restart_epochs_[options.run_id]);
  // The record precedes the join, which can find the conflict. Two launches can try one number.
  EpochRecord& record = records_[{epoch, options.run_id}];
  record.options = options;
  record.min_read_epoch =
      std::min(record.min_read_epoch, options.overwrite ? observed_epoch_ : stated_epoch);
  if (!options.overwrite) record.max_read_epoch = std::min(record.max_read_epoch, stated_epoch);
  record.base_epoch = std::min(record.base_epoch, options.base_epoch.value_or(kMaxEpoch));
  const auto writer = co_await container->open_epoch(epoch, options);
  CO_RETURN_IF_ERROR(writer);
  record.has_joined = true;
  if (options.overwrite) {
    record.max_read_epoch = std::min(record.max_read_epoch, container->get_observed_epoch());
  }

  for (uint32_t count = random_.generate_between(0, 3); count > 0; --count) {
    const auto cell = static_cast<uint32_t>(random_.generate_between(0, kCellCount - 1));
    record.cells.insert(cell);
    CO_RETURN_IF_ERROR(co_await write_cell(**writer, cell));
  }
  co_await rank.process->get_node().sleep_for(
      random_.generate_duration({}, random_.pick_value<Duration>({1ms, 200ms})));
  CO_RETURN_IF_ERROR(co_await (*writer)->commit());
  observed_epoch_ = std::max(observed_epoch_, epoch);
  co_return Status();
}

void RelaunchWorkload::check_error(const Status& status) {
  switch (status.code()) {
    case ErrorCode::kFenced:
      return environment_.count_event("fenced_ranks");
    case ErrorCode::kOk:
    case ErrorCode::kConflict:
    case ErrorCode::kEpochAborted:
    case ErrorCode::kEpochClosed:
    case ErrorCode::kNoSpace:
      return;
    default:
      environment_.history.report_violation("a launch got {}", status.to_string());
  }
}

Task<Status> RelaunchWorkload::fetch_outcomes() {
  wire::Message request;
  request.mutable_list_epochs()->set_container(container_.id.value);
  const Response response = co_await environment_.administrator.call_leader(std::move(request));
  CO_RETURN_IF_ERROR(response);
  for (const wire::EpochInfo& info : response->message.epoch_list().epochs()) {
    EpochRecord& record = epochs_[info.epoch()] = records_[{info.epoch(), info.run_id()}];
    record.outcome = info;
  }
  co_return Status();
}

bool RelaunchWorkload::has_conflict(EpochNumber epoch, EpochNumber read_epoch) const {
  const EpochRecord& record = epochs_.at(epoch);
  if (record.options.independent) return false;
  return std::ranges::any_of(epochs_, [&](const auto& entry) {
    const auto& [number, other] = entry;
    const bool is_same_run = other.options.run_id == record.options.run_id &&
                             !other.options.is_separate_run && !record.options.is_separate_run;
    if (number >= epoch || is_same_run || !is_committed(other.outcome)) return false;
    return std::ranges::any_of(other.cells, [&](uint32_t cell) {
      return number > record.base_epoch || (number > read_epoch && record.cells.contains(cell));
    });
  });
}

void RelaunchWorkload::check_outcome(EpochNumber epoch, const EpochRecord& record) {
  History& history = environment_.history;
  const EpochId id{container_.id, epoch};
  if (record.outcome.state() == wire::EpochInfo::ABORTED) {
    if (record.outcome.is_fenced()) environment_.count_event("takeover_aborts");
    if (!record.outcome.detail().starts_with("conflict")) return;
    environment_.count_event("base_conflicts");
    if (has_conflict(epoch, record.min_read_epoch)) return;
    return history.report_violation("{} has a false {}", id, record.outcome.detail());
  }
  if (!is_committed(record.outcome)) {
    return history.report_violation("{} is undecided after a takeover", id);
  }
  environment_.count_event("relaunch_commits");
  if (has_conflict(epoch, record.max_read_epoch)) {
    history.report_violation("{} with read_epoch {} committed on an update of another run", id,
                             record.max_read_epoch);
  }
  for (const TakeoverRecord& takeover : takeovers_) {
    const uint64_t generation = record.options.owner_generation;
    const bool is_earlier =
        epoch < takeover.next_epoch || (generation != 0 && generation < takeover.owner_generation);
    if (!is_earlier || epoch <= takeover.restart_epoch) continue;
    history.report_violation("{} of an earlier run committed after a takeover returned epoch {}",
                             id, takeover.restart_epoch);
  }
}

}  // namespace epochstore::simulation
