#include <cmath>

#include "cli/age_rule_text.h"
#include "cli/archive/launch.h"
#include "cli/command.h"
#include "cli/data_access.h"
#include "cli/layout_options.h"
#include "cli/output.h"
#include "client/api/warning.h"
#include "client/copy/copy.h"
#include "client/session/container_settings.h"
#include "coordinator/state/age_rules.h"
#include "protocol/group_layout.h"

namespace epochstore::cli {
namespace {

// 0 keeps the default or the current value.
struct ContainerArguments {
  std::string name;
  uint32_t retain_count = 0;
  std::optional<std::string> retain_by_age;
  uint64_t writer_timeout_ms = 0;
  uint64_t stall_timeout_ms = 0;
  uint64_t epoch_timeout_ms = 0;
  std::string replication;
  std::optional<uint64_t> quota_bytes;  // 0 removes the quota.
  ContainerOptions layout;              // Only `code` and `group_count`.
  bool force = false;
  std::optional<uint64_t> restart_epoch;  // 0 ends the choice.
  bool omit_lost = false;
  bool skip_data_check = false;
};

Result<wire::ContainerSettings> encode_settings(const ContainerArguments& arguments) {
  wire::ContainerSettings settings;
  if (arguments.retain_by_age) {
    Result<wire::AgeRules> rules = parse_age_rules(*arguments.retain_by_age);
    RETURN_IF_ERROR(rules);
    *settings.mutable_retain_by_age() = *std::move(rules);
  }
  settings.set_retain_count(arguments.retain_count);
  settings.set_writer_timeout_ms(arguments.writer_timeout_ms);
  settings.set_stall_timeout_ms(arguments.stall_timeout_ms);
  settings.set_epoch_timeout_ms(arguments.epoch_timeout_ms);
  if (arguments.quota_bytes) settings.set_quota_bytes(*arguments.quota_bytes);
  if (!arguments.replication.empty()) {
    settings.set_is_replication_deferred(arguments.replication == "deferred");
  }
  return settings;
}

Json describe_restart_choice(const wire::ContainerInfo& container) {
  if (!container.has_restart_choice()) return {};
  const wire::RestartChoice& choice = container.restart_choice();
  return choice.has_epoch() ? Json(choice.epoch()) : Json("undecided");
}

Json describe_container(const wire::ContainerInfo& container) {
  const bool has_commit = container.highest_committed_epoch() != 0;
  const uint64_t quota_bytes = container.settings().quota_bytes();
  return {
      {"name", container.name()},
      {"id", container.id()},
      {"committed_epoch", container.highest_committed_epoch()},
      {"commit_age_seconds",
       has_commit ? Json(get_age_seconds(container.commit_unix_ms())) : Json()},
      {"next_epoch", container.next_epoch()},
      {"open_epochs", container.open_epochs()},
      {"last_run_id", container.has_active_run() ? Json(container.active_run().run_id()) : Json()},
      {"is_owned", container.active_run().is_owner()},
      {"owner_generation", container.owner_generation()},
      {"restart_from", describe_restart_choice(container)},
      {"restart_omits_lost", container.restart_choice().omits_lost()},
      {"retained_epochs", container.retained_epochs()},
      {"retain_count", container.settings().retain_count()},
      {"retain_by_age", format_age_rules(container.settings().retain_by_age())},
      {"max_retained_count", coordinator::count_max_retained_epochs(container.settings())},
      {"code", format_code(container.layout().data_count())},
      {"group_count", container.layout().group_count()},
      {"replication", format_replication(container.settings().is_replication_deferred())},
      {"replicated_epoch",
       container.has_replicated_epoch() ? Json(container.replicated_epoch()) : Json()},
      {"writer_timeout_ms", container.settings().writer_timeout_ms()},
      {"stall_timeout_ms", container.settings().stall_timeout_ms()},
      {"epoch_timeout_ms", container.settings().epoch_timeout_ms()},
      {"quota_bytes", quota_bytes != 0 ? Json(quota_bytes) : Json()}};
}

Status run_create(Session& session, const ContainerArguments& arguments) {
  const auto settings = encode_settings(arguments);
  RETURN_IF_ERROR(settings);
  const auto creation = client::encode_creation(arguments.name, arguments.layout);
  RETURN_IF_ERROR(creation);
  wire::Message request;
  *request.mutable_create_container() = *creation;
  *request.mutable_create_container()->mutable_settings() = *settings;
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  print_result(describe_container(response->container_info()), session.use_json(),
               fmt::format("created container {}", escape_text(arguments.name)));
  return {};
}

Status run_list(Session& session, const ContainerArguments& /*arguments*/) {
  const auto containers = session.list_containers();
  RETURN_IF_ERROR(containers);
  ListPrinter printer({"name", "committed_epoch", "commit_age_seconds", "open_epochs"},
                      session.use_json());
  for (const auto& container : *containers) printer.add_record(describe_container(container));
  printer.finish_list();
  return {};
}

// The cost of redundancy and of dead space. Small records cost as many copies as a group has
// members.
Json compute_storage_ratio(const wire::ContainerInfo& container) {
  if (container.used_bytes() == 0) return {};
  const double ratio =
      static_cast<double>(container.stored_bytes()) / static_cast<double>(container.used_bytes());
  return std::round(100 * ratio) / 100;
}

Status run_show(Session& session, const ContainerArguments& arguments) {
  wire::Message request;
  request.mutable_get_container()->set_name(arguments.name);
  request.mutable_get_container()->set_include_usage(true);
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const wire::ContainerInfo& container = response->container_info();
  Json record = describe_container(container);
  record["used_bytes"] = container.used_bytes();
  record["logical_bytes"] = container.logical_bytes();
  record["stored_bytes"] = container.stored_bytes();
  record["stored_per_used_byte"] = compute_storage_ratio(container);
  print_record(record, session.use_json());
  return {};
}

// Checks that a job can copy `snapshot`, and returns what the copy omits. An error here saves the
// job a wait in the batch queue.
Result<std::vector<std::string>> check_restart_source(const Snapshot& snapshot,
                                                      const wire::ContainerInfo& container,
                                                      const ContainerArguments& arguments) {
  const Result<client::CopyPlan> plan = client::plan_copy(snapshot, arguments.omit_lost);
  RETURN_IF_ERROR(plan);
  if (container.has_accepted_loss() && !arguments.skip_data_check) {
    ProgressBar progress("reading");
    client::WorkShare share;
    share.report_progress = [&](uint64_t completed_count, uint64_t task_count) {
      progress.show_progress(static_cast<double>(completed_count), static_cast<double>(task_count));
      return check_interrupt();
    };
    RETURN_IF_ERROR(client::check_readable(snapshot, *plan, share));
  }
  return plan->omissions;
}

Status update_container(Session& session, const wire::UpdateContainerRequest& update) {
  wire::Message request;
  *request.mutable_update_container() = update;
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  print_record(describe_container(response->container_info()), session.use_json());
  return {};
}

// Any commit ends the choice, so no run that started before it may commit after it.
Status update_restart_choice(Session& session, wire::UpdateContainerRequest update,
                             const ContainerArguments& arguments) {
  const Result<Container> container = open_container(session, arguments.name);
  RETURN_IF_ERROR(container);
  RETURN_IF_ERROR(
      run_as_owner(session, *container, "restart-from", arguments.force, [&](uint64_t generation) {
        wire::Message request;
        update.set_expected_generation(generation);
        *request.mutable_update_container() = update;
        return session.call_leader(std::move(request)).status();
      }));
  const auto info = session.get_container(arguments.name);
  RETURN_IF_ERROR(info);
  print_record(describe_container(*info), session.use_json());
  return {};
}

Status run_set(Session& session, const ContainerArguments& arguments) {
  const auto settings = encode_settings(arguments);
  RETURN_IF_ERROR(settings);
  if (settings->ByteSizeLong() == 0 && !arguments.restart_epoch) {
    return {ErrorCode::kInvalidArgument, "no setting was given (see --help)"};
  }
  const auto container = session.get_container(arguments.name);
  RETURN_IF_ERROR(container);
  wire::UpdateContainerRequest update;
  update.set_container(container->id());
  *update.mutable_settings() = *settings;
  if (!arguments.restart_epoch) return update_container(session, update);
  update.mutable_restart_choice();
  if (*arguments.restart_epoch == 0) return update_restart_choice(session, update, arguments);

  update.mutable_restart_choice()->set_epoch(*arguments.restart_epoch);
  update.mutable_restart_choice()->set_omits_lost(arguments.omit_lost);
  const SnapshotSelector source{arguments.name, {.epoch = arguments.restart_epoch}};
  return read_snapshot(session, source, [&](const Snapshot& snapshot) {
    const auto omissions = check_restart_source(snapshot, *container, arguments);
    if (!omissions.is_ok()) {
      return make_error(omissions.status().code(), "a job cannot restart from epoch {}: {}",
                        snapshot.get_epoch(), omissions.status().message());
    }
    for (const std::string& omission : *omissions) {
      client::print_warning("the restart will omit " + omission);
    }
    return update_restart_choice(session, update, arguments);
  });
}

Status run_delete(Session& session, const ContainerArguments& arguments) {
  const auto container = session.get_container(arguments.name);
  RETURN_IF_ERROR(container);
  RETURN_IF_ERROR(session.delete_container(*container, arguments.force));
  print_result({{"name", arguments.name}}, session.use_json(),
               fmt::format("deleted container {}", escape_text(arguments.name)));
  return {};
}

// Accepts a number from 1 to `maximum`, or "none", which becomes 0.
CLI::Validator make_number_or_none_validator(uint64_t maximum) {
  const auto parse_text = [validate = make_decimal_validator(1, maximum)](std::string& text) {
    if (text != "none") return validate(text);
    text = "0";
    return std::string();
  };
  return {parse_text, ""};
}

void add_restart_options(const CommandTable::Command<ContainerArguments>& command) {
  const auto& [parser, arguments] = command;
  CLI::Option* restart_from =
      parser
          .add_option("--restart-from", arguments.restart_epoch,
                      "The next job restarts from a copy of this retained epoch; or `none`")
          ->transform(make_number_or_none_validator(kMaxEpoch));
  parser
      .add_flag("--omit-lost", arguments.omit_lost,
                "List the objects, attributes and keys that the epoch has lost, and leave them out")
      ->needs(restart_from);
  parser
      .add_flag("--skip-data-check", arguments.skip_data_check,
                "Do not read the epoch's data; the job's copy then finds any lost elements")
      ->needs(restart_from);
  parser.add_flag("--force", arguments.force, "Fence a job that is still running")
      ->needs(restart_from);
}

void add_name(const CommandTable::Command<ContainerArguments>& command) {
  command.parser.add_option("container", command.options.name, "Container name")->required();
}

void add_name_and_settings(const CommandTable::Command<ContainerArguments>& command) {
  add_name(command);
  const auto& [parser, arguments] = command;
  add_number(parser, "--retain-count", arguments.retain_count,
             "Newest committed epochs that stay readable", 1, UINT32_MAX);
  parser.add_option(
      "--retain-by-age", arguments.retain_by_age,
      "Also keep one epoch per INTERVAL for DURATION, such as 1h:1d,1d:30d; or `none`");
  add_number(parser, "--writer-timeout-ms", arguments.writer_timeout_ms,
             "Abort an epoch when an unfinished rank is silent for this long", 1, kMaxTimeoutValue);
  add_number(parser, "--stall-timeout-ms", arguments.stall_timeout_ms,
             "Abort an epoch when no unfinished rank writes for this long", 1, kMaxTimeoutValue);
  add_number(parser, "--epoch-timeout-ms", arguments.epoch_timeout_ms,
             "Abort an epoch that makes no progress, or blocks a later one, for this long", 1,
             kMaxTimeoutValue);
  parser
      .add_option("--quota-bytes", arguments.quota_bytes,
                  "Limit on one compressed copy of the retained epochs and a new one; or `none`")
      ->transform(make_number_or_none_validator(kMaxQuotaBytes));
  parser
      .add_option("--replication", arguments.replication,
                  "deferred: commit with two copies, and make the third afterwards")
      ->check(CLI::IsMember({"immediate", "deferred"}));
}

}  // namespace

void add_container_commands(CommandTable& table) {
  CLI::App& group = table.add_group("container", "Manage containers");
  const auto create = table.add_json_command(group, "create", "Create a container", run_create);
  add_name_and_settings(create);
  add_layout_options(create.parser, create.options.layout);
  table.add_json_command(group, "list", "List the containers", run_list);
  add_name(table.add_json_command(group, "show", "Show a container", run_show));
  const auto set =
      table.add_json_command(group, "set", "Change settings, or choose the restart epoch", run_set);
  add_name_and_settings(set);
  add_restart_options(set);
  const auto remove =
      table.add_json_command(group, "delete", "Delete a container and its data", run_delete);
  add_name(remove);
  remove.parser.add_flag("--force", remove.options.force,
                         "Also delete its named snapshots and open epochs");
}

}  // namespace epochstore::cli
