#include "cli/archive/parallel_command.h"

#include <thread>

#include "common/hash.h"
#include "protocol/data/catalog.h"
#include "runtime/process_limits.h"

namespace epochstore::cli {
namespace {

using namespace std::chrono_literals;

// The run_id is `<command>/<--run-id>/<fingerprint>`. Rank 0 opens the epoch, and the other ranks
// look for an open epoch whose run_id has their prefix.
struct RunName {
  std::string get_run_id() const { return fmt::format("{}{:016x}", prefix, fingerprint); }
  bool has_same_prefix(const std::string& run_id) const {
    return run_id.size() == get_run_id().size() && run_id.starts_with(prefix);
  }

  std::string prefix;
  uint64_t fingerprint = 0;
};

struct Join {
  EpochNumber epoch = 0;
  EpochOptions options;
};

// An independent epoch of the owner counts as a full checkpoint, so a launch after a data loss
// restarts from it. `owner_generation` is 0 without a takeover.
Join make_join(EpochNumber epoch, std::string run_id, uint64_t owner_generation) {
  return {epoch,
          {.run_id = std::move(run_id),
           .independent = true,
           .owner_generation = owner_generation,
           .yields_to_active_run = true}};
}

Status add_remedy(const Status& status, const SharedWrite& write) {
  if (status.code() != ErrorCode::kConflict) return status;
  return make_error(ErrorCode::kConflict, "{}: wait until it ends{}", status.message(),
                    write.takes_over ? ", or give --force" : "");
}

// A takeover asks only whether an owner is alive. A job that numbers its epochs itself is no owner,
// so a join that yields to it asks instead.
Status check_no_live_writer(const Container& container, const wire::ContainerInfo& info,
                            const RunName& name) {
  if (!info.has_active_run() || info.active_run().is_owner()) return {};
  auto probe = container.open_epoch(
      info.next_epoch(),
      {.run_id = name.prefix + "probe", .independent = true, .yields_to_active_run = true});
  RETURN_IF_ERROR(probe);
  return probe->abort("this epoch only checked that the last run has ended");
}

Result<Join> choose_epoch(Session& session, const Container& container, const RunName& name,
                          const SharedWrite& write, bool force) {
  const auto info = session.get_container(write.container);
  RETURN_IF_ERROR(info);
  // The process that opened an epoch may have exited while the job's other ranks still write.
  if (!info->open_epochs().empty() && !force &&
      !(write.takes_over && info->active_run().is_owner())) {
    return add_remedy(
        make_error(ErrorCode::kConflict, "another writer has epoch {} open", info->open_epochs(0)),
        write);
  }
  if (!write.takes_over) return make_join(info->next_epoch(), name.get_run_id(), 0);
  if (!force) RETURN_IF_ERROR(add_remedy(check_no_live_writer(container, *info, name), write));
  auto takeover =
      container.take_over({.run_id = name.get_run_id(), .force = force, .replaces_contents = true});
  RETURN_IF_ERROR(takeover);
  RETURN_IF_ERROR(takeover->snapshot.release());
  return make_join(takeover->next_epoch, name.get_run_id(), takeover->owner_generation);
}

Result<Join> wait_for_first_rank(Session& session, const std::string& container,
                                 const RunName& name) {
  const auto initial = session.get_container(container);
  RETURN_IF_ERROR(initial);
  // Rank 0 may first wait for the writer_timeout of a job that has died.
  const std::chrono::milliseconds timeout(initial->settings().stall_timeout_ms() +
                                          initial->settings().writer_timeout_ms());
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (auto delay = 10ms; std::chrono::steady_clock::now() < deadline;
       delay = std::min(2 * delay, 1000ms)) {
    const auto list = session.list_epochs(initial->id());
    RETURN_IF_ERROR(list);
    for (const wire::EpochInfo& epoch : list->epochs()) {
      if (!name.has_same_prefix(epoch.run_id())) continue;
      if (epoch.state() == wire::EpochInfo::ABORTED && epoch.epoch() >= initial->next_epoch()) {
        return make_error(ErrorCode::kEpochAborted, "epoch {} was aborted: {}", epoch.epoch(),
                          epoch.detail());
      }
      if (epoch.state() != wire::EpochInfo::OPEN) continue;
      const auto info = session.get_container(container);
      RETURN_IF_ERROR(info);
      return make_join(epoch.epoch(), epoch.run_id(),
                       info->active_run().is_owner() ? info->owner_generation() : 0);
    }
    std::this_thread::sleep_for(delay);
    RETURN_IF_ERROR(check_interrupt());
  }
  return make_error(ErrorCode::kTimeout,
                    "rank 0 of run {} had no open epoch for {} ms: see the error of that rank",
                    quote_text(name.prefix), timeout.count());
}

Status ensure_container(Session& session, const std::string& name) {
  Status status = session.get_container(name).status();
  if (status.code() != ErrorCode::kNotFound) return status;
  wire::Message request;
  request.mutable_create_container()->set_name(name);
  request.mutable_create_container()->set_token(session.generate_token());
  status = session.call_leader(std::move(request)).status();
  return status.code() == ErrorCode::kAlreadyExists ? Status() : status;
}

Result<CommitResult> write_epoch(Session& session, const WriteArguments& arguments,
                                 const SharedWrite& write) {
  ProgressBar progress("writing");
  const auto share = prepare_share(arguments.share, progress);
  RETURN_IF_ERROR(share);
  if (arguments.run_id.empty() && share->rank_count > 1) {
    return make_error(ErrorCode::kInvalidArgument, "--run-id is required if --rank-count is {}",
                      share->rank_count);
  }
  const RunName name{
      fmt::format("{}/{}/", write.command,
                  arguments.run_id.empty() ? fmt::format("{:016x}", session.generate_token())
                                           : arguments.run_id),
      compute_hash64(fmt::format("{} {}", share->rank_count, share->thread_count),
                     write.input_fingerprint)};
  RETURN_IF_ERROR(validate_name("--run-id", name.get_run_id()));
  if (write.creates_container) RETURN_IF_ERROR(ensure_container(session, write.container));
  const auto container = open_container(session, write.container);
  RETURN_IF_ERROR(container);
  const auto join = share->rank == 0
                        ? choose_epoch(session, *container, name, write, arguments.force)
                        : wait_for_first_rank(session, write.container, name);
  RETURN_IF_ERROR(join);
  auto ranks = client::open_thread_ranks(*container, join->epoch, join->options, *share);
  RETURN_IF_ERROR(share->rank == 0 ? add_remedy(ranks.status(), write) : ranks.status());
  const Status status =
      join->options.run_id == name.get_run_id()
          ? write.write_share(*container, *ranks, *share)
          : make_error(ErrorCode::kInvalidArgument,
                       "the input or the options of rank {} differ from those of rank 0",
                       share->rank);
  Result<CommitResult> commit = client::finish_thread_ranks(*ranks, status);
  // After a failure here, the ownership still ends with this process.
  if (write.takes_over && share->rank == 0) {
    std::ignore = container->release_ownership(name.get_run_id(), join->options.owner_generation);
  }
  return commit;
}

}  // namespace

void add_share_options(CLI::App& parser, client::WorkShare& share) {
  CLI::Option* rank_count = add_number(parser, "--rank-count", share.rank_count,
                                       "Processes that run this command", 1, kMaxWriterCount);
  CLI::Option* rank =
      add_number(parser, "--rank", share.rank, "This process, from 0", 0, kMaxWriterCount - 1);
  rank->needs(rank_count);
  rank_count->needs(rank);
  add_number(parser, "--threads", share.thread_count,
             fmt::format("Threads per process (default: {})", share.thread_count), 1,
             client::kMaxThreadCount);
}

Result<client::WorkShare> prepare_share(client::WorkShare share, ProgressBar& progress) {
  if (share.rank >= share.rank_count) {
    return make_error(ErrorCode::kInvalidArgument, "--rank {} must be below --rank-count {}",
                      share.rank, share.rank_count);
  }
  // Each task allocates several MiB, whose page faults would cost more than the copy.
  retain_freed_memory(32 << 20);
  share.report_progress = [&progress](uint64_t completed_count, uint64_t task_count) {
    progress.show_progress(static_cast<double>(completed_count), static_cast<double>(task_count));
    return check_interrupt();
  };
  return share;
}

Status check_common_epoch(const client::WorkShare& share, const SnapshotOptions& snapshot) {
  if (share.rank_count == 1 || snapshot.epoch || snapshot.name) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--epoch or --snapshot is required if --rank-count is {}, so that all "
                    "processes read the same epoch",
                    share.rank_count);
}

void add_write_options(CLI::App& parser, WriteArguments& arguments) {
  add_share_options(parser, arguments.share);
  parser.add_option("--run-id", arguments.run_id, "Unique per launch, and equal in its processes");
}

Status commit_shared_epoch(Session& session, const WriteArguments& arguments,
                           const SharedWrite& write) {
  const auto commit = write_epoch(session, arguments, write);
  RETURN_IF_ERROR(commit);
  print_result({{"epoch", commit->epoch}, {"min_copy_count", commit->min_copy_count}},
               session.use_json(), fmt::format("committed epoch {}", commit->epoch));
  return {};
}

}  // namespace epochstore::cli
