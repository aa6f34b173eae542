#include "cli/archive/parallel_command.h"

#include <iostream>

#include "runtime/process_limits.h"

namespace epochstore::cli {
namespace {

Status ensure_container(Session& session, const std::string& name) {
  Status status = session.get_container(name).status();
  if (status.code() != ErrorCode::kNotFound) return status;
  wire::Message request;
  request.mutable_create_container()->set_name(name);
  request.mutable_create_container()->set_token(session.generate_token());
  status = session.call_leader(std::move(request)).status();
  return status.code() == ErrorCode::kAlreadyExists ? Status() : status;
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
  const auto print_progress = [&share, printed_percent = uint64_t{0}](uint64_t completed_count,
                                                                      uint64_t task_count) mutable {
    const uint64_t percent = completed_count * 100 / task_count;
    if (percent > printed_percent) {
      std::cerr << fmt::format("rank {}: {}%\n", share.rank, percent);
      printed_percent = percent;
    }
    return Status();
  };
  parser.add_flag_callback(
      "--progress", [&share, print_progress] { share.report_progress = print_progress; },
      "Print each percent on standard error, instead of a terminal's bar");
}

Result<client::WorkShare> prepare_share(client::WorkShare share, ProgressBar& progress) {
  if (share.rank >= share.rank_count) {
    return make_error(ErrorCode::kInvalidArgument, "--rank {} must be below --rank-count {}",
                      share.rank, share.rank_count);
  }
  // Each task allocates several MiB, whose page faults would cost more than the copy.
  retain_freed_memory(32 << 20);
  share.report_progress = [&progress, print_progress = share.report_progress](
                              uint64_t completed_count, uint64_t task_count) {
    if (print_progress) {
      RETURN_IF_ERROR(print_progress(completed_count, task_count));
    } else {
      progress.show_progress(static_cast<double>(completed_count), static_cast<double>(task_count));
    }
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
  parser.add_option("--run-id", arguments.run_id, "Names the job; equal in all its processes");
  add_number(parser, "--restart-count", arguments.restart_count,
             "Distinguishes launches with the same --run-id that overlap in time", 0, 999'999'999)
      ->envname("SLURM_RESTART_COUNT");
}

Result<CommitResult> commit_shared_epoch(Session& session, const WriteArguments& arguments,
                                         const SharedWrite& write) {
  ProgressBar progress("writing");
  const auto share = prepare_share(arguments.share, progress);
  RETURN_IF_ERROR(share);
  if (arguments.run_id.empty() && share->rank_count > 1) {
    return make_error(ErrorCode::kInvalidArgument, "--run-id is required if --rank-count is {}",
                      share->rank_count);
  }
  if (write.creates_container) RETURN_IF_ERROR(ensure_container(session, write.container));
  const auto container = open_container(session, write.container, write.prunes_pins);
  RETURN_IF_ERROR(container);
  const std::string job_id = arguments.run_id.empty()
                                 ? fmt::format("{:016x}", session.generate_token())
                                 : arguments.run_id;
  auto launch = join_launch(session, *container,
                            {.job_name = fmt::format("{}/{}", write.command, job_id),
                             .restart_count = arguments.restart_count,
                             .input_fingerprint = write.input_fingerprint,
                             .takes_over = write.takes_over,
                             .force = arguments.force,
                             .start = write.start},
                            *share);
  RETURN_IF_ERROR(launch);
  const Status status =
      launch->agreement.is_ok()
          ? write.write_share(std::span(launch->ranks).first(share->thread_count), *share)
          : launch->agreement;
  return finish_launch(*container, *launch, *share, status);
}

}  // namespace epochstore::cli
