#include "cli/archive/launch.h"

#include <cinttypes>
#include <cstdio>
#include <thread>

#include "cli/data_access.h"
#include "client/agent/job_environment.h"
#include "protocol/data/catalog.h"
#include "protocol/process_liveness.h"

namespace epochstore::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The fields of a launch's run_id, through which rank 0 publishes its options.
struct RunName {
  static std::optional<RunName> parse_run_id(const std::string& run_id) {
    const size_t separator = run_id.rfind('/');
    if (separator == std::string::npos) return std::nullopt;
    RunName name{run_id.substr(0, separator)};
    // NOLINTNEXTLINE(cert-err34-c): formatting the fields again detects every conversion error.
    std::ignore =
        std::sscanf(&run_id[separator], "/%9u-%9u-%9u-%16" SCNx64 "-%16" SCNx64 "-%16" SCNx64,
                    &name.restart_count, &name.rank_count, &name.thread_count,
                    &name.input_fingerprint, &name.start_unix_us, &name.token);
    const bool is_valid = name.get_run_id() == run_id && name.thread_count > 0 &&
                          name.thread_count <= client::kMaxThreadCount;
    return is_valid ? std::optional(name) : std::nullopt;
  }

  std::string get_run_id() const {
    return fmt::format("{}/{}-{}-{}-{:016x}-{:x}-{:016x}", job_name, restart_count, rank_count,
                       thread_count, input_fingerprint, start_unix_us, token);
  }
  // See client::find_launcher_id().
  uint32_t get_launcher_id() const { return static_cast<uint32_t>(token >> 32); }
  uint32_t get_extra_rank_count() const { return rank_count == 1 ? 0 : rank_count; }
  // Returns how many processes have joined `epoch`, including rank 0's.
  uint32_t count_joined_processes(const wire::EpochInfo& epoch) const {
    return (epoch.joined_count() - std::min(epoch.joined_count(), rank_count)) / thread_count;
  }

  std::string job_name;
  uint32_t restart_count = 0;
  uint32_t rank_count = 1;
  uint32_t thread_count = 1;
  uint64_t input_fingerprint = 0;
  uint64_t start_unix_us = 0;  // Of rank 0.
  uint64_t token = 0;          // Its low half is random, so no two launches share a run_id.
};

uint64_t make_launch_token(Session& session, uint64_t launcher_id) {
  return launcher_id << 32 | static_cast<uint32_t>(session.generate_token());
}

uint64_t get_unix_time_us() {
  return static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us);
}

// The interval grows with the time waited, which bounds both the delay and the coordinator's load.
Status sleep_until_next_poll(Clock::time_point start_time) {
  std::this_thread::sleep_for(std::min<Clock::duration>(2ms + (Clock::now() - start_time) / 4, 1s));
  return check_interrupt();
}

Status make_aborted_error(const RunName& name, const wire::EpochInfo& epoch) {
  return make_error(ErrorCode::kEpochAborted,
                    "epoch {} was aborted after {} of {} processes had joined: {}", epoch.epoch(),
                    name.count_joined_processes(epoch), name.rank_count, epoch.detail());
}

class Launcher {
 public:
  Launcher(Session& session, const Container& container, const LaunchOptions& options,
           const client::WorkShare& share)
      : session_(session),
        container_(container),
        options_(options),
        share_(share),
        name_{options.job_name,
              options.restart_count,
              share.rank_count,
              share.thread_count,
              options.input_fingerprint,
              options.start.unix_us,
              make_launch_token(session, options.start.launcher_id)} {}

  Result<Launch> join_launch() {
    RETURN_IF_ERROR(validate_name("--run-id", name_.get_run_id()));
    RETURN_IF_ERROR(refresh_container_info());
    RETURN_IF_ERROR(check_launch_order(name_));
    return share_.rank == 0 ? open_epoch() : find_epoch();
  }

 private:
  Status refresh_container_info() {
    auto info = session_.get_container(container_.get_name());
    RETURN_IF_ERROR(info);
    info_ = *std::move(info);
    return {};
  }

  // Fails with kConflict unless `epoch` belongs to the launch `name`.
  Result<wire::EpochInfo> get_epoch_info(const RunName& name, EpochNumber epoch) {
    wire::Message request;
    request.mutable_get_epoch()->set_container(info_.id());
    request.mutable_get_epoch()->set_epoch(epoch);
    const auto response = session_.call_leader(std::move(request));
    RETURN_IF_ERROR(response);
    if (response->epoch_info().run_id() == name.get_run_id()) return response->epoch_info();
    return make_error(ErrorCode::kConflict, "epoch {} does not belong to run {}", epoch,
                      quote_text(name.get_run_id()));
  }

  // Fails if one of the container's recent epochs shows that `name` is not the launch with which
  // this process may commit.
  Status check_launch_order(const RunName& name) {
    RETURN_IF_ERROR(check_interrupt());
    const auto list = session_.list_epochs(info_.id());
    RETURN_IF_ERROR(list);
    const EpochNumber start_epoch = options_.start.next_epoch;
    if (share_.rank == 0 && !options_.force && start_epoch != 0 && !list->epochs().empty() &&
        list->epochs(0).epoch() > start_epoch) {
      return make_error(ErrorCode::kConflict,
                        "other writers have used epochs since this process started, and those "
                        "below {} may belong to a later launch",
                        list->epochs(0).epoch());
    }
    for (const wire::EpochInfo& epoch : list->epochs()) {
      const std::optional<RunName> other = RunName::parse_run_id(epoch.run_id());
      if (!other || other->job_name != name.job_name) continue;
      // The hosts' clocks are compared only between launches that are known to overlap.
      const bool is_concurrent =
          other->restart_count == name.restart_count && epoch.epoch() >= start_epoch;
      if (other->restart_count > name.restart_count ||
          (is_concurrent && share_.rank == 0 && other->start_unix_us > name.start_unix_us)) {
        return make_error(ErrorCode::kFenced,
                          "a later launch of run {}, with --restart-count {}, has epoch {}{}",
                          quote_text(name.job_name), other->restart_count, epoch.epoch(),
                          epoch.state() == wire::EpochInfo::OPEN ? " open" : "");
      }
      if (is_concurrent && other->start_unix_us < name.start_unix_us &&
          get_start_distance_us(*other) < get_start_distance_us(name)) {
        return make_error(
            ErrorCode::kFenced,
            "rank {} started with the launch of epoch {}, which a later launch of run "
            "{} has replaced",
            share_.rank, epoch.epoch(), quote_text(name.job_name));
      }
    }
    return {};
  }

  uint64_t get_start_distance_us(const RunName& name) const {
    const auto [earlier_us, later_us] = std::minmax(name.start_unix_us, name_.start_unix_us);
    return later_us - earlier_us;
  }

  // The log checks for other runs in the entry that takes over, so none can start in between.
  Result<Takeover> take_over(const std::string& replaced_run_id = "") {
    auto takeover = container_.take_over({.run_id = name_.get_run_id(),
                                          .force = options_.force,
                                          .replaces_contents = true,
                                          .yields_to_active_run = true,
                                          .replaced_run_id = replaced_run_id});
    RETURN_IF_ERROR(takeover);
    RETURN_IF_ERROR(takeover->snapshot.release());
    return takeover;
  }

  // An independent epoch of the owner counts as a full checkpoint, so a launch after a data loss
  // restarts from it.
  Result<Launch> join_ranks(const RunName& name, EpochNumber epoch, uint64_t owner_generation,
                            bool is_owner) {
    auto ranks = client::open_thread_ranks(container_, epoch,
                                           {.run_id = name.get_run_id(),
                                            .independent = true,
                                            .owner_generation = is_owner ? owner_generation : 0,
                                            .yields_to_active_run = true},
                                           {share_.rank, name.rank_count, name.thread_count},
                                           name.get_extra_rank_count());
    RETURN_IF_ERROR(ranks);
    return Launch{name.get_run_id(), owner_generation, *std::move(ranks)};
  }

  // The methods of rank 0 follow.

  Status add_remedy(const Status& status) const {
    if (status.code() != ErrorCode::kConflict) return status;
    return make_error(ErrorCode::kConflict, "{}: wait until it ends{}", status.message(),
                      options_.takes_over && !options_.force ? ", or give --force" : "");
  }

  // Ends the active run if it is an earlier launch of this job, or a launch whose rank 0 has
  // exited.
  Status end_obsolete_launch() {
    std::string run_id = info_.active_run().run_id();
    const std::optional<RunName> active = RunName::parse_run_id(run_id);
    if (!active) return {};
    const bool is_superseded =
        active->job_name == name_.job_name && active->restart_count <= name_.restart_count;
    if (!is_superseded && !is_proven_dead(info_.active_run().process())) return {};
    uint64_t owner_generation = info_.owner_generation();
    if (!info_.open_epochs().empty()) {
      // Unlike an operator's abort, a takeover needs only a read-write credential.
      const auto takeover = take_over(std::exchange(run_id, name_.get_run_id()));
      if (takeover.status().code() == ErrorCode::kConflict) return refresh_container_info();
      RETURN_IF_ERROR(takeover);
      owner_generation = takeover->owner_generation;
    }
    RETURN_IF_ERROR(container_.release_ownership(run_id, owner_generation));
    return refresh_container_info();
  }

  Result<Launch> request_epoch() {
    RETURN_IF_ERROR(end_obsolete_launch());
    EpochNumber epoch = info_.next_epoch();
    uint64_t owner_generation = info_.owner_generation();
    if (options_.takes_over) {
      const auto takeover = take_over();
      // An owner's refusal has its own remedy.
      RETURN_IF_ERROR(info_.active_run().is_owner() ? takeover.status()
                                                    : add_remedy(takeover.status()));
      epoch = takeover->next_epoch;
      owner_generation = takeover->owner_generation;
    } else if (!options_.force && !info_.open_epochs().empty()) {
      // The process that opened it may have exited while the job's other ranks still write.
      return add_remedy(make_error(ErrorCode::kConflict, "another writer has epoch {} open",
                                   info_.open_epochs(0)));
    }
    auto launch = join_ranks(name_, epoch, owner_generation, options_.takes_over);
    RETURN_IF_ERROR(add_remedy(launch.status()));
    return launch;
  }

  // Whether the rank 0 of an earlier launch has taken over or opened an epoch since `previous`.
  bool has_earlier_launch_advanced(const wire::ContainerInfo& previous) const {
    const std::optional<RunName> active = RunName::parse_run_id(info_.active_run().run_id());
    return active && active->job_name == name_.job_name &&
           std::pair(active->restart_count, active->start_unix_us) <
               std::pair(name_.restart_count, name_.start_unix_us) &&
           (info_.owner_generation() != previous.owner_generation() ||
            info_.next_epoch() != previous.next_epoch());
  }

  Result<Launch> open_epoch() {
    const wire::ContainerInfo previous = info_;
    auto launch = request_epoch();
    if (launch.status().code() == ErrorCode::kConflict && refresh_container_info().is_ok() &&
        has_earlier_launch_advanced(previous)) {
      return open_epoch();
    }
    RETURN_IF_ERROR(launch);
    // A launch that this check does not see gets a higher epoch.
    Status status = check_launch_order(name_);
    if (status.is_ok()) {
      status = acknowledge_processes(std::span(launch->ranks).subspan(name_.thread_count));
    }
    if (status.is_ok()) return launch;
    return finish_launch(container_, *launch, share_, status).status();
  }

  // Returns once the acknowledgements are logged, so that no abort overtakes them. The first one
  // starts the epoch's stall_timeout, which bounds this wait.
  Status acknowledge_processes(std::span<Epoch> extra_ranks) {
    if (extra_ranks.empty()) return {};
    size_t acknowledged_count = 0;
    for (const Clock::time_point start_time = Clock::now();;) {
      const auto epoch = get_epoch_info(name_, extra_ranks.front().get_number());
      RETURN_IF_ERROR(epoch);
      if (epoch->finished_count() >= name_.rank_count) return {};
      if (epoch->state() != wire::EpochInfo::OPEN) return make_aborted_error(name_, *epoch);
      while (acknowledged_count < name_.count_joined_processes(*epoch)) {
        std::ignore = extra_ranks[acknowledged_count++].commit_async();
      }
      RETURN_IF_ERROR(sleep_until_next_poll(start_time));
    }
  }

  // The methods of the other ranks follow.

  Result<Launch> find_epoch() {
    // Rank 0 may first wait for the writer_timeout of a job that has died.
    const std::chrono::milliseconds timeout(info_.settings().stall_timeout_ms() +
                                            info_.settings().writer_timeout_ms());
    const Clock::time_point start_time = Clock::now();
    std::string tried_run_id;
    std::string hint = "see the error of that rank";
    while (Clock::now() - start_time < timeout) {
      const std::optional<RunName> active = RunName::parse_run_id(info_.active_run().run_id());
      if (active && active->job_name == name_.job_name && !info_.open_epochs().empty() &&
          active->get_run_id() != tried_run_id) {
        tried_run_id = active->get_run_id();
        bool is_final = false;
        auto launch = join_open_epoch(*active, is_final);
        if (launch.is_ok() || is_final) return launch;
        hint = launch.status().message();
      }
      RETURN_IF_ERROR(sleep_until_next_poll(start_time));
      RETURN_IF_ERROR(refresh_container_info());
    }
    return make_error(ErrorCode::kTimeout,
                      "rank 0 of run {} opened no epoch that rank {} could join within {} ms: {}",
                      quote_text(name_.job_name), share_.rank, timeout.count(), hint);
  }

  // Unless it sets `is_final`, a failure may concern the epoch of another launch.
  Result<Launch> join_open_epoch(const RunName& active, bool& is_final) {
    if (active.restart_count != name_.restart_count || active.rank_count <= share_.rank) {
      return make_error(ErrorCode::kConflict, "it has --restart-count {} and --rank-count {}",
                        active.restart_count, active.rank_count);
    }
    if (client::are_launchers_distinct(active.get_launcher_id(), name_.get_launcher_id())) {
      return Status(ErrorCode::kConflict, "another srun or mpirun command started it");
    }
    is_final = true;
    RETURN_IF_ERROR(check_launch_order(active));
    RETURN_IF_ERROR(yield_to_later_process(active));
    const EpochNumber number = *info_.open_epochs().rbegin();
    auto launch =
        join_ranks(active, number, info_.owner_generation(), info_.active_run().is_owner());
    if (!launch.is_ok()) {
      const ErrorCode code = launch.status().code();
      is_final = code != ErrorCode::kConflict && code != ErrorCode::kEpochAborted &&
                 code != ErrorCode::kEpochClosed && code != ErrorCode::kFenced;
      return launch;
    }
    if (active.rank_count != name_.rank_count || active.thread_count != name_.thread_count ||
        active.input_fingerprint != name_.input_fingerprint) {
      launch->agreement = make_error(
          ErrorCode::kInvalidArgument,
          "the input or the options of rank {} differ from those of rank 0", share_.rank);
    }
    const Status status = wait_for_acknowledgements(active, number, is_final);
    if (status.is_ok()) return launch;
    const CleanupScope cleanup;
    return client::finish_thread_ranks(launch->ranks, status).status();
  }

  // A process that started before rank 0 may be the survivor of a launch that left no epoch. It
  // waits for as long as it started earlier, so that the relaunch's own process gets the rank
  // first.
  Status yield_to_later_process(const RunName& active) const {
    // This host's clock bounds the effect of a wrong clock on the host of rank 0.
    const uint64_t rank_0_start_us = std::min(active.start_unix_us, get_unix_time_us());
    if (rank_0_start_us <= name_.start_unix_us) return {};
    const std::chrono::microseconds delay(
        std::min<uint64_t>(rank_0_start_us - name_.start_unix_us,
                           uint64_t{info_.settings().stall_timeout_ms()} * 1000 / 2));
    for (const Clock::time_point end_time = Clock::now() + delay; Clock::now() < end_time;) {
      std::this_thread::sleep_until(std::min(end_time, Clock::now() + 50ms));
      RETURN_IF_ERROR(check_interrupt());
    }
    return {};
  }

  // No data rank finishes before all extra ranks have, so finished_count counts acknowledgements.
  Status wait_for_acknowledgements(const RunName& active, EpochNumber number, bool& is_final) {
    is_final = true;
    std::optional<uint32_t> required_count;  // This many acknowledgements include this process's.
    for (const Clock::time_point start_time = Clock::now();;) {
      const auto epoch = get_epoch_info(active, number);
      RETURN_IF_ERROR(epoch);
      if (epoch->finished_count() >= active.rank_count) return {};
      if (!required_count) required_count = active.count_joined_processes(*epoch);
      if (epoch->state() != wire::EpochInfo::OPEN) {
        is_final = epoch->finished_count() >= *required_count;
        return make_aborted_error(active, *epoch);
      }
      RETURN_IF_ERROR(sleep_until_next_poll(start_time));
    }
  }

  Session& session_;
  const Container& container_;
  const LaunchOptions& options_;
  const client::WorkShare& share_;
  const RunName name_;
  wire::ContainerInfo info_;
};

}  // namespace

Result<ProcessStart> record_process_start(Session& session, const std::string& container,
                                          const client::WorkShare& share) {
  ProcessStart start{.unix_us = get_unix_time_us(),
                     .launcher_id = client::find_launcher_id(client::read_environment_variable,
                                                             share.rank, share.rank_count)};
  const auto info = session.get_container(container);
  if (info.status().code() == ErrorCode::kNotFound) return start;
  RETURN_IF_ERROR(info);
  start.next_epoch = info->next_epoch();
  start.stall_timeout = std::chrono::milliseconds(info->settings().stall_timeout_ms());
  return start;
}

Result<Launch> join_launch(Session& session, const Container& container,
                           const LaunchOptions& options, const client::WorkShare& share) {
  return Launcher(session, container, options, share).join_launch();
}

Result<CommitResult> finish_launch(const Container& container, Launch& launch,
                                   const client::WorkShare& share, const Status& write_status) {
  const CleanupScope cleanup;
  Result<CommitResult> commit = client::finish_thread_ranks(
      launch.ranks, write_status.is_ok() ? check_interrupt() : write_status);
  // The next writer then need not wait for a writer_timeout. After a failure here, it does.
  if (share.rank == 0) {
    std::ignore = container.release_ownership(launch.run_id, launch.owner_generation);
  }
  return commit;
}

}  // namespace epochstore::cli
