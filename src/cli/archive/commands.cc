#include "cli/archive/commands.h"

#include <future>

#include "archive/archive_reader.h"
#include "archive/archive_writer.h"
#include "archive/directory_scan.h"
#include "archive/file_tree.h"
#include "cli/archive/parallel_command.h"
#include "client/api/library_thread.h"
#include "common/hash.h"
#include "protocol/container_record.h"
#include "runtime/thread_pool.h"

namespace epochstore::cli {
namespace {

struct RollbackArguments {
  SnapshotSelector source;
  std::optional<std::string> target;
  WriteArguments write;
};

struct UploadArguments {
  std::string container;
  std::string directory;
  WriteArguments write;
  bool is_shared = false;
};

struct DownloadArguments {
  SnapshotSelector source;
  std::string directory;
  client::WorkShare share;
  bool is_shared = false;
};

// Appends the totals to the result, unless `files` is null.
void print_file_result(const Session& session, Json record, std::string message,
                       const archive::FileTotals* files) {
  if (files != nullptr) {
    record["file_count"] = files->file_count;
    record["file_bytes"] = files->file_bytes;
    message += fmt::format(": {} files, {} bytes", files->file_count, files->file_bytes);
  }
  print_result(record, session.use_json(), message);
}

Status print_commit(const Session& session, const Result<CommitResult>& commit,
                    const archive::FileTotals* files = nullptr) {
  RETURN_IF_ERROR(commit);
  print_file_result(session, {{"epoch", commit->epoch}, {"min_copy_count", commit->min_copy_count}},
                    fmt::format("committed epoch {}", commit->epoch), files);
  return {};
}

Status run_rollback(Session& session, const RollbackArguments& arguments) {
  const auto& [source_name, selected] = arguments.source;
  if (!arguments.target && !selected.epoch && !selected.name) {
    return {ErrorCode::kInvalidArgument, "give --epoch or --snapshot, or --target for a clone"};
  }
  RETURN_IF_ERROR(check_common_epoch(arguments.write.share, selected));
  const std::string target = arguments.target.value_or(source_name);
  const auto start = record_process_start(session, target, arguments.write.share);
  RETURN_IF_ERROR(start);
  return read_snapshot(session, arguments.source, [&](const Snapshot& snapshot) -> Status {
    std::atomic<bool> is_plan_cancelled = false;
    std::packaged_task make_plan([&] {
      const client::InterruptScope scope(&is_plan_cancelled);
      return client::plan_copy(snapshot);
    });
    const auto plan = make_plan.get_future().share();
    ThreadPool planner(1);
    const absl::Cleanup cancel_plan = [&] { is_plan_cancelled = true; };
    planner.submit_job(std::move(make_plan));
    // A refusal should precede the takeover. Faster processes wait only for the stall_timeout,
    // though, so a long listing continues after the join, where it counts as progress.
    if (arguments.write.share.rank_count == 1 ||
        plan.wait_for(start->stall_timeout / 4) == std::future_status::ready) {
      RETURN_IF_ERROR(plan.get());
    }
    const client::SnapshotSource source(snapshot);
    const auto write_share = [&](std::span<Epoch> ranks, const client::WorkShare& share) -> Status {
      while (plan.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) {
        client::report_write_progress(ranks.front());
      }
      RETURN_IF_ERROR(plan.get());
      return replace_contents(ranks, *plan.get(), source, share);
    };
    const auto commit =
        commit_shared_epoch(session, arguments.write,
                            {.command = "rollback",
                             .container = target,
                             .start = *start,
                             .creates_container = true,
                             .takes_over = true,
                             .prunes_pins = false,
                             .input_fingerprint = compute_hash64(source_name, snapshot.get_epoch()),
                             .write_share = write_share});
    return print_commit(session, commit);
  });
}

Status run_import(Session& session, const UploadArguments& arguments) {
  const auto start = record_process_start(session, arguments.container, arguments.write.share);
  RETURN_IF_ERROR(start);
  const auto reader = archive::ArchiveReader::open(arguments.directory, arguments.write.share);
  RETURN_IF_ERROR(reader);
  const archive::Manifest& manifest = reader->get_manifest();
  const auto commit =
      commit_shared_epoch(session, arguments.write,
                          {.command = "import",
                           .container = arguments.container,
                           .start = *start,
                           .creates_container = true,
                           .takes_over = true,
                           .input_fingerprint = manifest.checksum,
                           .write_share = [&](auto ranks, const auto& share) {
                             return replace_contents(ranks, manifest.plan, *reader, share);
                           }});
  return print_commit(session, commit);
}

// Holds a pin and shows progress while `download` runs.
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

Status run_put_files(Session& session, const UploadArguments& arguments) {
  const auto start = record_process_start(session, arguments.container, arguments.write.share);
  RETURN_IF_ERROR(start);
  const bool is_only_process = arguments.write.share.rank_count == 1;
  const bool is_whole_tree = arguments.is_shared || is_only_process;
  // Hosts with smaller trees wait only for the stall_timeout, so a long scan restarts after the
  // join, where it counts as progress.
  const auto deadline = std::chrono::steady_clock::now() + start->stall_timeout / 4;
  bool is_scan_deferred = false;
  auto scan = archive::scan_directory(arguments.directory, [&] {
    is_scan_deferred = !is_whole_tree && std::chrono::steady_clock::now() > deadline;
    return is_scan_deferred ? Status(ErrorCode::kTimeout, "the scan is deferred") : Status();
  });
  // A process whose tree is refused still joins, so that its abort ends the others at once.
  if (is_only_process) RETURN_IF_ERROR(scan);
  const auto commit = commit_shared_epoch(
      session, arguments.write,
      {.command = "put-files",
       .container = arguments.container,
       .start = *start,
       .input_fingerprint =
           is_whole_tree && scan.is_ok() ? archive::compute_fingerprint(scan->tree) : 0,
       .write_share = [&](auto ranks, const auto& share) -> Status {
         if (std::exchange(is_scan_deferred, false)) {
           scan = archive::scan_directory(arguments.directory, [&] {
             client::report_write_progress(ranks.front());
             return check_interrupt();
           });
         }
         RETURN_IF_ERROR(scan);
         return archive::put_files(ranks, arguments.directory, *scan, is_whole_tree, share);
       }});
  if (is_scan_deferred) return commit.status();
  RETURN_IF_ERROR(scan);
  const archive::FileTotals totals = archive::compute_totals(scan->tree);
  return print_commit(session, commit, &totals);
}

Status run_get_files(Session& session, const DownloadArguments& arguments) {
  EpochNumber epoch = 0;
  archive::FileTotals totals;
  RETURN_IF_ERROR(run_download(
      session, arguments.source, arguments.share, [&](const auto& snapshot, const auto& share) {
        const auto restored = archive::get_files(snapshot, arguments.source.container,
                                                 arguments.directory, arguments.is_shared, share);
        epoch = snapshot.get_epoch();
        if (restored.is_ok()) totals = *restored;
        return restored.status();
      }));
  print_file_result(session, {{"epoch", epoch}}, fmt::format("restored epoch {}", epoch), &totals);
  return {};
}

void add_force_flag(CLI::App& parser, WriteArguments& arguments) {
  parser.add_flag("--force", arguments.force, "Also take over from a job that is alive");
}

void add_directory(CLI::App& parser, std::string& directory, const std::string& description) {
  parser.add_option("directory", directory, description)
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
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

template <typename Arguments>
void add_file_arguments(const CommandTable::Command<Arguments>& command) {
  add_arguments(command);
  command.parser.add_flag("--shared", command.options.is_shared,
                          "All processes see the same directory, and divide its files");
}

}  // namespace

void add_archive_commands(CommandTable& table) {
  CLI::App& root = table.get_root();
  add_arguments(table.add_json_command(
      root, "export", "Write a snapshot as a Zarr version 3 directory", run_export));
  const auto import_command = table.add_json_command(
      root, "import", "Commit an epoch that equals an exported directory", run_import);
  add_arguments(import_command);
  add_force_flag(import_command.parser, import_command.options.write);
  add_file_arguments(table.add_json_command(
      root, "put-files", "Commit a directory tree as a new epoch", run_put_files));
  add_file_arguments(table.add_json_command(
      root, "get-files", "Restore the directory tree of an epoch", run_get_files));

  auto [parser, arguments] =
      table.add_json_command(*root.get_subcommand("container"), "rollback",
                             "Commit a new epoch that equals a retained one", run_rollback);
  add_snapshot_selector(parser, arguments.source);
  parser.get_option("--epoch")->description("A retained epoch");
  parser.add_option("--target", arguments.target, "Clone into this container instead");
  add_force_flag(parser, arguments.write);
  add_write_options(parser, arguments.write);
}

}  // namespace epochstore::cli
