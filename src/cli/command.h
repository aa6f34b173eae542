#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>

#include "cli/session.h"

namespace epochstore::cli {

// Binds subcommands to the functions that run them.
class CommandTable {
 public:
  template <typename Options>
  struct Command {
    CLI::App& parser;
    Options& options;
  };

  explicit CommandTable(CLI::App& root) : root_(root) { add_config_option(root); }

  CLI::App& get_root() { return root_; }

  CLI::App& add_group(const std::string& name, const std::string& description) {
    return *root_.add_subcommand(name, description)->require_subcommand(1);
  }

  // Adds a subcommand that has --config; the caller binds the fields of `options`.
  template <typename Options>
  Command<Options> add_command(CLI::App& parent, const std::string& name,
                               const std::string& description,
                               Status (*run)(Session&, const Options&)) {
    const auto options = std::make_shared<Options>();
    CLI::App& parser = *parent.add_subcommand(name, description);
    add_config_option(parser);
    parser.callback([this, options, run] {
      if (selected_command_) return;  // A subcommand of this command was selected.

      selected_command_ = [this, options, run] {
        Session session(global_options_);
        return run(session, *options);
      };
    });
    return {parser, *options};
  }

  // The same, with --json.
  template <typename Options>
  Command<Options> add_json_command(CLI::App& parent, const std::string& name,
                                    const std::string& description,
                                    Status (*run)(Session&, const Options&)) {
    const auto command = add_command(parent, name, description, run);
    command.parser.add_flag("--json", global_options_.use_json, "Print JSON");
    return command;
  }

  void add_directory_option(CLI::App& parser) {
    parser
        .add_option("--directory", global_options_.directory, "Directory that holds cluster.toml")
        ->check(check_path_is_not_empty)
        ->excludes("--config");
  }

  Status run_selected_command() { return selected_command_(); }

 private:
  // The value of an unset shell variable must not select the cluster of EPOCHSTORE_CONFIG.
  static std::string check_path_is_not_empty(const std::string& path) {
    return path.empty() ? "the path is empty" : "";
  }

  void add_config_option(CLI::App& parser) {
    parser
        .add_option("--config", global_options_.config_path,
                    "Config or credential file (default: $EPOCHSTORE_CONFIG)")
        ->check(check_path_is_not_empty);
  }

  CLI::App& root_;
  GlobalOptions global_options_;
  std::function<Status()> selected_command_;
};

// Rewrites a number for CLI11, whose own conversion wraps "-1" and reads "010" as octal.
CLI::Validator make_decimal_validator(uint64_t minimum, uint64_t maximum);

// Adds an option, or a positional argument, that takes decimal integers within the given limits.
template <typename T>
CLI::Option* add_number(CLI::App& parser, const std::string& name, T& value,
                        const std::string& description, uint64_t minimum, uint64_t maximum) {
  return parser.add_option(name, value, description)
      ->transform(make_decimal_validator(minimum, maximum));
}

// CLI11 runs the transform that was added last first, so this can follow add_number().
std::function<std::string(std::string)> make_prefix_remover(std::string prefix);

// Adds the required argument `role`, which takes an id such as "3" or a name such as "server-3".
void add_node_argument(CLI::App& parser, const std::string& role, uint32_t& id);

// For timeouts, in any unit from milliseconds to seconds.
inline constexpr uint64_t kMaxTimeoutValue = 4'000'000'000;

void add_cluster_commands(CommandTable& table);
void add_node_process_commands(CommandTable& table);
void add_coordinator_commands(CommandTable& table, CLI::App& parent);
void add_membership_commands(CommandTable& table);
void add_maintenance_commands(CommandTable& table, CLI::App& parent);
// These extend the groups `node` and `cluster`.
void add_format_command(CommandTable& table);
void add_rebuild_log_command(CommandTable& table);
void add_finalize_upgrade_command(CommandTable& table);
void add_container_commands(CommandTable& table);
void add_epoch_commands(CommandTable& table);
void add_snapshot_commands(CommandTable& table);
void add_list_command(CommandTable& table);
void add_get_command(CommandTable& table);
void add_mount_command(CommandTable& table);
void add_put_command(CommandTable& table);
void add_upgrade_command(CommandTable& table);
void add_verify_command(CommandTable& table);
void add_loss_commands(CommandTable& table);
void add_credential_commands(CommandTable& table);
void add_key_commands(CommandTable& table);
void add_metrics_command(CommandTable& table);

}  // namespace epochstore::cli
