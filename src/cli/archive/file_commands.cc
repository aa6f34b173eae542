#include "cli/archive/file_commands.h"

#include "cli/archive/parallel_command.h"
#include "client/files/file_reader.h"
#include "client/files/get_files.h"
#include "client/files/put_files.h"

namespace epochstore::cli {
namespace {

struct TreeArguments {
  std::string directory;
  std::vector<std::string> includes;
  std::vector<std::string> excludes;
  bool is_shared = false;

  Result<files::PathFilter> parse_filter() const {
    return files::PathFilter::parse(includes.empty() ? std::vector<std::string>{"."} : includes,
                                    excludes);
  }
};

struct PutArguments : TreeArguments {
  std::string container;
  WriteArguments write;
  bool assume_closed = false;
  std::optional<EpochNumber> restored_epoch;
};

struct GetArguments : TreeArguments {
  SnapshotSelector source;
  client::WorkShare share;
  bool allow_earlier_epoch = false;
};

void print_totals(const Session& session, Json record, const std::string& message,
                  const files::FileTotals& totals) {
  record["file_count"] = totals.file_count;
  record["file_bytes"] = totals.file_bytes;
  print_result(
      record, session.use_json(),
      fmt::format("{}: {} files, {} bytes", message, totals.file_count, totals.file_bytes));
}

Status run_put_files(Session& session, const PutArguments& arguments) {
  const auto filter = arguments.parse_filter();
  RETURN_IF_ERROR(filter);
  const files::ScanOptions options{
      arguments.directory, *filter,
      arguments.assume_closed ? files::ClosedBy::kAssumption : files::ClosedBy::kProof};
  SharedWrite write{.command = "put-files",
                    .container = arguments.container,
                    .restored_epoch = arguments.restored_epoch};
  RETURN_IF_ERROR(select_token(session, arguments.write, write));
  const bool is_only_process = arguments.write.share.rank_count == 1;
  const bool is_whole_tree = arguments.is_shared || is_only_process;
  Result<files::DirectoryScan> scan = files::DirectoryScan();
  if (is_whole_tree) {
    scan = files::scan_directory(options, check_interrupt);
    // One of several processes joins even if its tree is refused, so that its abort ends the
    // others.
    if (is_only_process) RETURN_IF_ERROR(scan);
    if (scan.is_ok()) write.input_fingerprint = files::compute_inode_fingerprint(*scan);
  }
  write.write_share = [&](auto ranks, const auto& share) -> Status {
    // Hosts with smaller trees wait only for the stall_timeout, so this scan counts as progress.
    if (!is_whole_tree) {
      scan = files::scan_directory(options, [&] {
        client::report_write_progress(ranks.front());
        return check_interrupt();
      });
    }
    RETURN_IF_ERROR(scan);
    return files::put_files(ranks, *scan, is_whole_tree, share);
  };
  const auto commit = commit_shared_epoch(session, arguments.write, write);
  RETURN_IF_ERROR(scan);
  RETURN_IF_ERROR(commit);
  print_totals(session, {{"epoch", commit->epoch}, {"min_copy_count", commit->min_copy_count}},
               fmt::format("committed epoch {}", commit->epoch), files::compute_totals(scan->tree));
  return {};
}

// get-files is the restart of a job that keeps files, and that job's next put-files ends the
// choice. A job script that names the highest committed epoch must not bypass the choice unnoticed.
Status apply_restart_choice(Session& session, SnapshotSelector& source) {
  const auto container = session.get_container(source.container);
  RETURN_IF_ERROR(container);
  if (!container->has_restart_choice() || source.snapshot.name) return {};
  const wire::RestartChoice& choice = container->restart_choice();
  const EpochNumber newest_epoch = container->highest_committed_epoch();
  if (!source.snapshot.epoch && choice.has_epoch()) source.snapshot.epoch = choice.epoch();
  if (source.snapshot.epoch.value_or(newest_epoch) != newest_epoch ||
      choice.epoch() == newest_epoch)
    return {};
  return make_error(ErrorCode::kConflict,
                    "epoch {} is not the restart epoch: `container show` has restart_from {}. Give "
                    "that as --epoch, or change it with `container set --restart-from`",
                    newest_epoch,
                    choice.has_epoch() ? std::to_string(choice.epoch()) : "undecided");
}

Status run_get_files(Session& session, const GetArguments& arguments) {
  const auto filter = arguments.parse_filter();
  RETURN_IF_ERROR(filter);
  SnapshotSelector source = arguments.source;
  RETURN_IF_ERROR(check_common_epoch(arguments.share, source.snapshot));
  RETURN_IF_ERROR(apply_restart_choice(session, source));
  EpochNumber epoch = 0;
  Result<files::FileTotals> totals = files::FileTotals();
  RETURN_IF_ERROR(run_download(
      session, source, arguments.share, [&](const auto& snapshot, const auto& share) -> Status {
        if (!arguments.allow_earlier_epoch)
          RETURN_IF_ERROR(files::check_checkpoint_files(snapshot, "--allow-earlier-epoch"));
        epoch = snapshot.get_epoch();
        totals = files::get_files(snapshot, source.container, arguments.directory, *filter,
                                  arguments.is_shared, share);
        return totals.status();
      }));
  print_totals(session, {{"epoch", epoch}}, fmt::format("restored epoch {}", epoch), *totals);
  return {};
}

void add_tree_options(CLI::App& parser, TreeArguments& arguments) {
  parser
      .add_option("--include", arguments.includes,
                  "Only this relative path or pattern, and what is below it; repeatable")
      ->allow_extra_args(false);
  parser.add_option("--exclude", arguments.excludes, "Leave out this path or pattern; repeatable")
      ->allow_extra_args(false);
  parser.add_flag("--shared", arguments.is_shared,
                  "All processes see the same directory, and divide its files");
}

}  // namespace

void add_file_commands(CommandTable& table) {
  const auto put = table.add_json_command(table.get_root(), "put-files",
                                          "Commit a directory tree as a new epoch", run_put_files);
  put.parser.add_option("container", put.options.container, "Container name")->required();
  add_directory(put.parser, put.options.directory, "Input directory");
  add_write_options(put.parser, put.options.write);
  add_tree_options(put.parser, put.options);
  put.parser.add_flag("--assume-closed", put.options.assume_closed,
                      "State that all writers have finished, where no lease can prove it");
  add_number(put.parser, "--restored-epoch", put.options.restored_epoch,
             "The epoch that the job restored; refused unless it is still the restart epoch", 0,
             kMaxEpoch);

  const auto get = table.add_json_command(table.get_root(), "get-files",
                                          "Restore the directory tree of an epoch", run_get_files);
  add_snapshot_selector(get.parser, get.options.source);
  add_directory(get.parser, get.options.directory, "Output directory");
  add_share_options(get.parser, get.options.share);
  add_tree_options(get.parser, get.options);
  get.parser.add_flag("--allow-earlier-epoch", get.options.allow_earlier_epoch,
                      "Accept the files that a job added to an earlier checkpoint");
}

}  // namespace epochstore::cli
