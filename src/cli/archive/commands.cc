#include "cli/archive/commands.h"

#include <future>

#include "archive/archive_reader.h"
#include "archive/archive_writer.h"
#include "cli/archive/file_commands.h"
#include "cli/archive/parallel_command.h"
#include "client/api/warning.h"
#include "client/library/library_thread.h"
#include "common/hash.h"
#include "protocol/container_record.h"
#include "protocol/group_layout.h"
#include "runtime/thread_pool.h"

namespace epochstore::cli {
namespace {

struct LaunchArguments {
  std::string container;
  LaunchOptions options;
  bool creates_container = false;
  TargetCode code;
};

struct RollbackArguments {
  SnapshotSelector source;
  std::optional<std::string> target;
  TargetCode code;
  bool omit_lost = false;
  WriteArguments write;
};

struct UploadArguments {
  std::string container;
  std::string directory;
  WriteArguments write;
  TargetCode code;
};

struct DownloadArguments {
  SnapshotSelector source;
  std::string directory;
  client::WorkShare share;
};

Status print_commit(const Session& session, const Result<CommitResult>& commit) {
  RETURN_IF_ERROR(commit);
  print_result({{"epoch", commit->epoch}, {"min_copy_count", commit->min_copy_count}},
               session.use_json(), fmt::format("committed epoch {}", commit->epoch));
  return {};
}

Status run_launch(Session& session, const LaunchArguments& arguments) {
  if (arguments.creates_container) {
    RETURN_IF_ERROR(ensure_container(session, arguments.container, arguments.code));
  }
  // The pin of an exited process may retain the epoch to which the launch rolls back.
  const auto container = open_container(session, arguments.container, /*prunes_pins=*/false);
  RETURN_IF_ERROR(container);
  const auto token = issue_launch_token(session, *container, arguments.options);
  RETURN_IF_ERROR(token);
  print_result({{"token", *token}}, session.use_json(), *token);
  return {};
}

Status run_rollback(Session& session, const RollbackArguments& arguments) {
  const auto& [source_name, selected] = arguments.source;
  if (!arguments.target && !selected.epoch && !selected.name) {
    return {ErrorCode::kInvalidArgument, "give --epoch or --snapshot, or --target for a clone"};
  }
  RETURN_IF_ERROR(check_common_epoch(arguments.write.share, selected));
  const auto source_info = session.get_container(source_name);
  RETURN_IF_ERROR(source_info);
  const TargetCode code{arguments.code.required, format_code(source_info->layout().data_count())};
  return read_snapshot(session, arguments.source, [&](const Snapshot& snapshot) -> Status {
    SharedWrite write{.command = "rollback",
                      .container = arguments.target.value_or(source_name),
                      .replaces_contents = true,
                      .code = code,
                      .prunes_pins = false,
                      .input_fingerprint = compute_hash64(source_name, snapshot.get_epoch())};
    RETURN_IF_ERROR(select_token(session, arguments.write, write));
    std::atomic<bool> is_plan_cancelled = false;
    std::packaged_task make_plan([&] {
      const client::InterruptScope scope(&is_plan_cancelled);
      return client::plan_copy(snapshot, arguments.omit_lost);
    });
    const auto plan = make_plan.get_future().share();
    ThreadPool planner(1);
    const absl::Cleanup cancel_plan = [&] { is_plan_cancelled = true; };
    planner.submit_job(std::move(make_plan));
    // A refusal should precede the takeover. Other processes wait only for the stall_timeout,
    // though, so with several the listing continues after the join, where it counts as progress.
    if (arguments.write.share.rank_count == 1) RETURN_IF_ERROR(plan.get());
    // The processes can find different omissions, and must then not commit together. One without a
    // plan still joins, so that its abort ends the others.
    if (arguments.omit_lost && plan.get().is_ok()) {
      write.input_fingerprint ^= plan.get()->compute_fingerprint();
    }
    const client::SnapshotSource source(snapshot);
    write.write_share = [&](std::span<Epoch> ranks, const client::WorkShare& share) -> Status {
      while (plan.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) {
        client::report_write_progress(ranks.front());
      }
      RETURN_IF_ERROR(plan.get());
      return replace_contents(ranks, *plan.get(), source, share);
    };
    const Result<CommitResult> commit = commit_shared_epoch(session, arguments.write, write);
    if (arguments.omit_lost) RETURN_IF_ERROR(plan.get());
    RETURN_IF_ERROR(print_commit(session, commit));
    for (const std::string& omission : plan.get()->omissions) {
      client::print_warning("omitted " + omission);
    }
    return {};
  });
}

Status run_import(Session& session, const UploadArguments& arguments) {
  SharedWrite write{.command = "import",
                    .container = arguments.container,
                    .replaces_contents = true,
                    .code = arguments.code};
  RETURN_IF_ERROR(select_token(session, arguments.write, write));
  const auto reader = archive::ArchiveReader::open(arguments.directory, arguments.write.share);
  RETURN_IF_ERROR(reader);
  const archive::Manifest& manifest = reader->get_manifest();
  write.input_fingerprint = manifest.checksum;
  write.write_share = [&](auto ranks, const auto& share) {
    return replace_contents(ranks, manifest.plan, *reader, share);
  };
  return print_commit(session, commit_shared_epoch(session, arguments.write, write));
}

// `epoch` must be pinned.
Result<archive::CommitIdentity> get_commit_identity(Session& session, const std::string& container,
                                                    EpochNumber epoch) {
  wire::Message request;
  request.mutable_get_container()->set_name(container);
  request.mutable_get_container()->set_include_commit_times(true);
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const wire::ContainerInfo& info = response->container_info();
  const auto& epochs = info.retained_epochs();
  const auto index = static_cast<int>(std::ranges::find(epochs, epoch) - epochs.begin());
  const uint64_t unix_ms = get_commit_unix_ms(info, index);
  return archive::CommitIdentity{unix_ms, unix_ms == 0 ? get_rebuild_id(info) : 0};
}

Status run_export(Session& session, const DownloadArguments& arguments) {
  const auto container = open_container(session, arguments.source.container, /*prunes_pins=*/false);
  RETURN_IF_ERROR(container);
  SnapshotSelector source = arguments.source;
  if (!source.snapshot.epoch && !source.snapshot.name) {
    source.snapshot.epoch = archive::find_unfinished_export(arguments.directory, *container);
  }
  EpochNumber epoch = 0;
  archive::ExportResult result;
  RETURN_IF_ERROR(run_download(
      session, source, arguments.share, [&](const auto& snapshot, const auto& share) -> Status {
        epoch = snapshot.get_epoch();
        const auto commit = get_commit_identity(session, source.container, epoch);
        if (!commit.is_ok()) return commit.status();
        const auto exported =
            archive::export_snapshot(*container, snapshot, *commit, arguments.directory, share);
        if (exported.is_ok()) result = *exported;
        return exported.status();
      }));
  print_result({{"epoch", epoch},
                {"is_complete", result.is_complete},
                {"written_bytes", result.written_bytes}},
               session.use_json(),
               result.is_complete
                   ? fmt::format("exported epoch {}", epoch)
                   : fmt::format("rank {} wrote its share of epoch {}; other ranks are unfinished",
                                 arguments.share.rank, epoch));
  return {};
}

void add_force_flag(CLI::App& parser, LaunchOptions& options) {
  parser.add_flag("--force", options.force, "Also take over from a job that is alive");
}

void add_arguments(const CommandTable::Command<UploadArguments>& command) {
  const auto& [parser, arguments] = command;
  parser.add_option("container", arguments.container, "Container name")->required();
  add_directory(parser, arguments.directory, "Input directory");
  add_write_options(parser, arguments.write);
}

void add_arguments(const CommandTable::Command<DownloadArguments>& command) {
  const auto& [parser, arguments] = command;
  add_snapshot_selector(parser, arguments.source);
  add_directory(parser, arguments.directory, "Output directory");
  add_share_options(parser, arguments.share);
}

void add_arguments(const CommandTable::Command<LaunchArguments>& command) {
  const auto& [parser, arguments] = command;
  parser.add_option("container", arguments.container, "Container name")->required();
  parser.add_option("--run-id", arguments.options.job_name,
                    "Names the job, whose earlier launch is replaced even if it is alive");
  CLI::Option* const create =
      parser.add_flag("--create", arguments.creates_container, "Create the container if necessary");
  add_code_option(parser, arguments.code, "three copies")->needs(create);
  add_force_flag(parser, arguments.options);
}

}  // namespace

void add_archive_commands(CommandTable& table) {
  CLI::App& root = table.get_root();
  add_arguments(table.add_json_command(
      root, "export", "Write a snapshot as a Zarr version 3 directory", run_export));
  const auto import_command = table.add_json_command(
      root, "import", "Commit an epoch that equals an exported directory", run_import);
  add_arguments(import_command);
  add_force_flag(import_command.parser, import_command.options.write.launch);
  add_code_option(import_command.parser, import_command.options.code, "three copies")
      ->excludes("--launch");
  add_file_commands(table);
  add_arguments(table.add_json_command(
      root, "launch", "Print the token for one parallel put-files, import or rollback",
      run_launch));

  auto [parser, arguments] =
      table.add_json_command(*root.get_subcommand("container"), "rollback",
                             "Commit a new epoch that equals a retained one", run_rollback);
  add_snapshot_selector(parser, arguments.source);
  parser.get_option("--epoch")->description("A retained epoch");
  parser.add_flag("--omit-lost", arguments.omit_lost,
                  "List and leave out the objects, attributes and keys that the epoch has lost");
  parser.add_option("--target", arguments.target, "Clone into this container instead");
  add_force_flag(parser, arguments.write.launch);
  add_write_options(parser, arguments.write);
  add_code_option(parser, arguments.code, "that of the source")
      ->needs("--target")
      ->excludes("--launch");
}

}  // namespace epochstore::cli
