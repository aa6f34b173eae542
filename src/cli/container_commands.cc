#include "cli/age_rule_text.h"
#include "cli/command.h"
#include "cli/output.h"
#include "coordinator/state/age_rules.h"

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
  bool force = false;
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
      {"retained_epochs", container.retained_epochs()},
      {"retain_count", container.settings().retain_count()},
      {"retain_by_age", format_age_rules(container.settings().retain_by_age())},
      {"max_retained_count", coordinator::count_max_retained_epochs(container.settings())},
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
  wire::Message request;
  auto& body = *request.mutable_create_container();
  body.set_name(arguments.name);
  *body.mutable_settings() = *settings;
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
  print_record(record, session.use_json());
  return {};
}

Status run_set(Session& session, const ContainerArguments& arguments) {
  const auto settings = encode_settings(arguments);
  RETURN_IF_ERROR(settings);
  if (settings->ByteSizeLong() == 0) {
    return {ErrorCode::kInvalidArgument, "no setting was given (see --help)"};
  }
  const auto container = session.get_container(arguments.name);
  RETURN_IF_ERROR(container);
  wire::Message request;
  auto& body = *request.mutable_update_container();
  body.set_container(container->id());
  *body.mutable_settings() = *settings;
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  print_record(describe_container(response->container_info()), session.use_json());
  return {};
}

Status run_delete(Session& session, const ContainerArguments& arguments) {
  const auto container = session.get_container(arguments.name);
  RETURN_IF_ERROR(container);
  wire::Message request;
  request.mutable_delete_container()->set_container(container->id());
  request.mutable_delete_container()->set_force(arguments.force);
  RETURN_IF_ERROR(session.call_leader(std::move(request)));
  print_result({{"name", arguments.name}}, session.use_json(),
               fmt::format("deleted container {}", escape_text(arguments.name)));
  return {};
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
  const auto parse_quota = [validate =
                                make_decimal_validator(1, kMaxQuotaBytes)](std::string& text) {
    if (text != "none") return validate(text);
    text = "0";
    return std::string();
  };
  parser
      .add_option("--quota-bytes", arguments.quota_bytes,
                  "Limit on one compressed copy of the retained epochs and a new one; or `none`")
      ->transform(CLI::Validator(parse_quota, ""));
  parser
      .add_option("--replication", arguments.replication,
                  "deferred: commit with two copies, and make the third afterwards")
      ->check(CLI::IsMember({"immediate", "deferred"}));
}

}  // namespace

void add_container_commands(CommandTable& table) {
  CLI::App& group = table.add_group("container", "Manage containers");
  add_name_and_settings(table.add_json_command(group, "create", "Create a container", run_create));
  table.add_json_command(group, "list", "List the containers", run_list);
  add_name(table.add_json_command(group, "show", "Show a container", run_show));
  add_name_and_settings(table.add_json_command(group, "set", "Change settings", run_set));
  const auto remove =
      table.add_json_command(group, "delete", "Delete a container and its data", run_delete);
  add_name(remove);
  remove.parser.add_flag("--force", remove.options.force,
                         "Also delete its named snapshots and open epochs");
}

}  // namespace epochstore::cli
