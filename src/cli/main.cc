#include <iostream>

#include "cli/archive/commands.h"
#include "cli/argument_help.h"
#include "cli/command.h"
#include "cli/output.h"
#include "common/version.h"
#include "runtime/cached_operator_new.h"

namespace epochstore::cli {
namespace {

// The exit codes are listed in docs/reference/cli.md.
int get_exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOk:
      return 0;
    case ErrorCode::kInvalidArgument:
      return 2;
    case ErrorCode::kNotFound:
      return 3;
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
      return 4;
    case ErrorCode::kPermissionDenied:
      return 5;
    case ErrorCode::kCorruption:
    case ErrorCode::kDataLost:
      return 6;
    case ErrorCode::kInterrupted:
      return 130;
    default:
      return 1;
  }
}

// CLI11 takes the argument "++" for the end of a subcommand, and splits "[a,b]" as a list. Such an
// argument is therefore parsed with a trailing NUL, which no argument can have.
std::string escape_argument(const std::string& text) {
  return text == "++" || text.ends_with(']') ? text + '\0' : text;
}

void unescape_arguments(CLI::App& parser) {
  for (CLI::Option* option : parser.get_options()) {
    option->transform([](const std::string& text) { return text.substr(0, text.find('\0')); });
  }
  for (CLI::App* subcommand : parser.get_subcommands({})) unescape_arguments(*subcommand);
}

void parse_arguments(CLI::App& root, int argument_count, char** arguments) {
  accept_units(root);
  unescape_arguments(root);
  std::vector<std::string> reversed_arguments;
  for (int index = argument_count - 1; index > 0; --index) {
    reversed_arguments.push_back(escape_argument(arguments[index]));
  }
  root.parse(reversed_arguments);
}

Status run_command_line(int argument_count, char** arguments) {
  CLI::App root("EpochStore: a sharded object store with atomic, numbered epochs", "epochstore");
  root.require_subcommand(1);
  root.set_version_flag("--version",
                        fmt::format("{} (protocol {}, formats {:08x})", get_build_version(),
                                    get_formats().protocol_version, get_formats().fingerprint));
  CommandTable table(root);
  add_cluster_commands(table);
  add_node_process_commands(table);
  add_membership_commands(table);
  add_format_command(table);
  add_rebuild_log_command(table);
  add_finalize_upgrade_command(table);
  add_container_commands(table);
  add_epoch_commands(table);
  add_snapshot_commands(table);
  add_list_command(table);
  add_get_command(table);
  add_put_command(table);
  add_archive_commands(table);
  add_mount_command(table);
  add_upgrade_command(table);
  add_verify_command(table);
  add_loss_commands(table);
  add_credential_commands(table);
  add_key_commands(table);
  add_metrics_command(table);
  try {
    parse_arguments(root, argument_count, arguments);
  } catch (const CLI::Success& request) {
    root.exit(request);
    return {};
  } catch (const CLI::ParseError& error) {
    return make_error(ErrorCode::kInvalidArgument, "{} (see --help)",
                      describe_unknown_command(root).value_or(error.what()));
  }
  RETURN_IF_ERROR(table.run_selected_command());
  if (std::cout.flush()) return {};
  return {ErrorCode::kIoError, "cannot write to standard output"};
}

}  // namespace
}  // namespace epochstore::cli

int main(int argument_count, char** arguments) {
  const epochstore::Status status = epochstore::cli::run_command_line(argument_count, arguments);
  if (!status.is_ok()) {
    std::cerr << "epochstore: " << epochstore::escape_message(status.to_string()) << '\n';
  }
  return epochstore::cli::get_exit_code(status.code());
}
