#include "cli/archive/parallel_command.h"

#include <iostream>

#include "client/session/container_settings.h"
#include "protocol/data/catalog.h"
#include "protocol/group_layout.h"
#include "runtime/process_limits.h"

namespace epochstore::cli {

CLI::Option* add_code_option(CLI::App& parser, TargetCode& code, std::string_view default_text) {
  return parser.add_option(
      "--code", code.required,
      fmt::format("Erasure code of a new container, such as 8+2 (default: {})", default_text));
}

Status ensure_container(Session& session, const std::string& name, const TargetCode& code) {
  auto container = session.get_container(name);
  if (container.status().code() == ErrorCode::kNotFound) {
    const auto creation =
        client::encode_creation(name, {.code = code.required ? code.required : code.fallback});
    RETURN_IF_ERROR(creation);
    wire::Message request;
    *request.mutable_create_container() = *creation;
    const Status status = session.call_leader(std::move(request)).status();
    if (status.code() != ErrorCode::kAlreadyExists) return status;
    container = session.get_container(name);
  }
  RETURN_IF_ERROR(container);
  const std::string stored_code = format_code(container->layout().data_count());
  if (code.required.value_or(stored_code) == stored_code) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--code is {}, but container {} exists with the code {}, which never changes",
                    quote_text(*code.required), quote_text(name), stored_code);
}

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

Status run_download(
    const Session& session, const SnapshotSelector& source,
    const client::WorkShare& requested_share,
    const std::function<Status(const Snapshot&, const client::WorkShare&)>& download) {
  ProgressBar progress("reading");
  const auto share = prepare_share(requested_share, progress);
  RETURN_IF_ERROR(share);
  RETURN_IF_ERROR(check_common_epoch(*share, source.snapshot));
  return read_snapshot(session, source,
                       [&](const Snapshot& snapshot) { return download(snapshot, *share); });
}

void add_directory(CLI::App& parser, std::string& directory, const std::string& description) {
  parser.add_option("directory", directory, description)
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
}

void add_write_options(CLI::App& parser, WriteArguments& arguments) {
  add_share_options(parser, arguments.share);
  parser.add_option("--launch", arguments.token,
                    "The token from `epochstore launch`; required for several processes");
  parser
      .add_option("--run-id", arguments.launch.job_name,
                  "For a single process: first replace the earlier launch of this job")
      ->excludes("--launch");
}

Status select_token(Session& session, const WriteArguments& arguments, SharedWrite& write) {
  write.token = arguments.token;
  if (write.token) return {};
  if (arguments.share.rank_count > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--launch is required if --rank-count is {}: run `token=$(epochstore launch "
                      "CONTAINER --run-id JOB)` once, and give each process `--launch $token` "
                      "instead of --run-id",
                      arguments.share.rank_count);
  }
  if (arguments.launch.job_name.empty()) return {};
  if (write.replaces_contents)
    RETURN_IF_ERROR(ensure_container(session, write.container, write.code));
  const auto container = open_container(session, write.container, write.prunes_pins);
  RETURN_IF_ERROR(container);
  const auto token = issue_launch_token(session, *container, arguments.launch);
  RETURN_IF_ERROR(token);
  write.token = *token;
  return {};
}

namespace {

Result<CommitResult> commit_to_container(Session& session, const WriteArguments& arguments,
                                         const SharedWrite& write) {
  ProgressBar progress("writing");
  const auto share = prepare_share(arguments.share, progress);
  RETURN_IF_ERROR(share);
  const auto container = open_container(session, write.container, write.prunes_pins);
  RETURN_IF_ERROR(container);
  auto launch = join_launch(session, *container,
                            {.command = write.command,
                             .token = write.token,
                             .input_fingerprint = write.input_fingerprint,
                             .takes_over = write.replaces_contents,
                             .force = arguments.launch.force,
                             .restored_epoch = write.restored_epoch},
                            *share);
  RETURN_IF_ERROR(launch);
  return finish_launch(*container, *launch, *share, write.write_share(launch->ranks, *share));
}

// No other program opens the container under its temporary name, so a failure can delete it.
Result<CommitResult> commit_to_new_container(Session& session, const WriteArguments& arguments,
                                             SharedWrite write) {
  RETURN_IF_ERROR(validate_name("container name", write.container));
  const std::string name =
      std::exchange(write.container,
                    fmt::format("unfinished-{}-{:016x}", write.command, session.generate_token()));
  RETURN_IF_ERROR(ensure_container(session, write.container, write.code));
  const auto container = session.get_container(write.container);
  RETURN_IF_ERROR(container);
  auto commit = commit_to_container(session, arguments, write);
  if (!commit.is_ok()) {
    std::ignore = session.delete_container(*container, /*force=*/true);
    return commit;
  }
  wire::Message request;
  request.mutable_update_container()->set_container(container->id());
  request.mutable_update_container()->set_name(name);
  const Status status = session.call_leader(std::move(request)).status();
  if (status.is_ok()) return commit;
  return make_error(status.code(),
                    "the data is committed, but renaming container {} to {} failed: {}",
                    quote_text(write.container), quote_text(name), status.message());
}

}  // namespace

Result<CommitResult> commit_shared_epoch(Session& session, const WriteArguments& arguments,
                                         const SharedWrite& write) {
  if (write.replaces_contents && !write.token) {
    if (session.get_container(write.container).status().code() == ErrorCode::kNotFound) {
      return commit_to_new_container(session, arguments, write);
    }
    RETURN_IF_ERROR(ensure_container(session, write.container, write.code));
  }
  return commit_to_container(session, arguments, write);
}

}  // namespace epochstore::cli
