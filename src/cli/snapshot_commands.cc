#include "cli/command.h"
#include "cli/output.h"
#include "cli/time_text.h"
#include "common/lookup.h"
#include "epochstore/limits.h"
#include "protocol/process_liveness.h"

namespace epochstore::cli {
namespace {

struct SnapshotArguments {
  std::string container;
  std::string name;  // Of a named snapshot, or the id of a pin.
  std::optional<uint64_t> epoch;
  std::optional<std::string> duration;
};

struct ScanArguments {
  std::optional<std::string> container;
  bool is_dry_run = false;
};

// A string, since many JSON readers round integers above 2^53.
std::string format_pin_id(const wire::PinInfo& pin) { return fmt::format("{:016x}", pin.pin()); }

// Null unless the snapshot is locked, by this host's clock.
Json describe_lock(const wire::PinInfo& pin) {
  const uint64_t expiry_unix_ms = pin.lock_expiry_unix_ms();
  if (expiry_unix_ms == UINT64_MAX) return "unlock";
  return get_age_seconds(expiry_unix_ms) > 0 ? Json() : Json(format_unix_time(expiry_unix_ms));
}

Json describe_pin(const std::string& container_name, const wire::PinInfo& pin) {
  const auto unless_named = [&](Json value) { return pin.pin() != 0 ? std::move(value) : Json(); };
  return {{"container", container_name},
          {"epoch", pin.epoch()},
          {"name", pin.pin() == 0 ? Json(pin.name()) : Json()},
          {"pin", unless_named(format_pin_id(pin))},
          {"host", unless_named(pin.holder().host())},
          {"pid", unless_named(pin.holder().pid())},
          {"age_seconds", get_age_seconds(pin.acquire_unix_ms())},
          {"last_contact_seconds", pin.last_contact_unix_ms() != 0
                                       ? unless_named(get_age_seconds(pin.last_contact_unix_ms()))
                                       : Json()},
          {"time_to_live_ms", pin.time_to_live_ms() != 0 ? Json(pin.time_to_live_ms()) : Json()},
          {"held_bytes", pin.held_bytes()},
          {"creator_credential",
           pin.creator_credential() != 0 ? Json(pin.creator_credential()) : Json()},
          {"locked_until", describe_lock(pin)}};
}

Status release_pin(Session& session, uint64_t container_id, const wire::PinInfo& pin) {
  wire::Message request;
  request.mutable_release_pin()->set_container(container_id);
  request.mutable_release_pin()->set_pin(pin.pin());
  return session.call_leader(std::move(request)).status();
}

Status prune_pin(Session& session, uint64_t container_id, const wire::PinInfo& pin) {
  wire::Message request;
  request.mutable_prune_pins()->set_container(container_id);
  request.mutable_prune_pins()->add_pins(pin.pin());
  return session.call_leader(std::move(request)).status();
}

// Prints the pins for which `visit` returns true.
Status scan_pins(Session& session, const ScanArguments& arguments,
                 const std::function<Result<bool>(uint64_t, const wire::PinInfo&)>& visit) {
  const auto containers = session.select_containers(arguments.container);
  RETURN_IF_ERROR(containers);
  std::map<uint64_t, ContainerDetails> listed_details;
  if (!arguments.container) {
    auto details = session.list_container_details();
    RETURN_IF_ERROR(details);
    listed_details = *std::move(details);
  }
  ListPrinter printer({"container", "epoch", "name", "pin", "host", "pid", "age_seconds",
                       "last_contact_seconds", "held_bytes", "locked_until"},
                      session.use_json());
  for (const auto& container : *containers) {
    const ContainerDetails* listed = find_or_null(listed_details, container.id());
    const auto pins = listed ? Result(listed->pins()) : session.list_pins(container.id());
    if (pins.status().code() == ErrorCode::kNotFound) continue;  // Deleted since it was listed.
    RETURN_IF_ERROR(pins);
    for (const auto& pin : pins->pins()) {
      const auto is_selected = visit(container.id(), pin);
      RETURN_IF_ERROR(is_selected);
      if (*is_selected) printer.add_record(describe_pin(container.name(), pin));
    }
  }
  printer.finish_list();
  return {};
}

Status run_list(Session& session, const ScanArguments& arguments) {
  return scan_pins(session, arguments, [](uint64_t, const wire::PinInfo&) { return true; });
}

Status run_prune(Session& session, const ScanArguments& arguments) {
  return scan_pins(session, arguments,
                   [&](uint64_t container_id, const wire::PinInfo& pin) -> Result<bool> {
                     if (!pin.can_prune() || !is_proven_dead(pin.holder())) return false;
                     if (!arguments.is_dry_run) {
                       RETURN_IF_ERROR(prune_pin(session, container_id, pin));
                     }
                     return true;
                   });
}

Status run_create(Session& session, const SnapshotArguments& arguments) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  wire::Message request;
  auto& body = *request.mutable_create_named_snapshot();
  body.set_container(container->id());
  body.set_name(arguments.name);
  if (arguments.epoch) body.set_epoch(*arguments.epoch);
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  print_result(describe_pin(arguments.container, response->pin_info()), session.use_json(),
               fmt::format("created snapshot {} of epoch {}", escape_text(arguments.name),
                           response->pin_info().epoch()));
  return {};
}

Status run_delete(Session& session, const SnapshotArguments& arguments) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  wire::Message request;
  auto& body = *request.mutable_delete_named_snapshot();
  body.set_container(container->id());
  body.set_name(arguments.name);
  RETURN_IF_ERROR(session.call_leader(std::move(request)));
  print_result({{"name", arguments.name}}, session.use_json(),
               fmt::format("deleted snapshot {}", escape_text(arguments.name)));
  return {};
}

Status run_lock(Session& session, const SnapshotArguments& arguments) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  wire::Message request;
  auto& body = *request.mutable_lock_named_snapshot();
  body.set_container(container->id());
  body.set_name(arguments.name);
  if (arguments.duration) {
    const Result<uint64_t> duration_ms = parse_duration_option("--duration", *arguments.duration);
    RETURN_IF_ERROR(duration_ms);
    body.set_duration_ms(*duration_ms);
  }
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const wire::PinInfo& snapshot = response->pin_info();
  print_result(describe_pin(arguments.container, snapshot), session.use_json(),
               fmt::format("locked snapshot {} until {}", escape_text(arguments.name),
                           arguments.duration ? format_unix_time(snapshot.lock_expiry_unix_ms())
                                              : "`epochstore snapshot unlock`"));
  return {};
}

Status run_unlock(Session& session, const SnapshotArguments& arguments) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  wire::Message request;
  request.mutable_unlock_named_snapshot()->set_container(container->id());
  request.mutable_unlock_named_snapshot()->set_name(arguments.name);
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  print_result(describe_pin(arguments.container, response->pin_info()), session.use_json(),
               fmt::format("unlocked snapshot {}", escape_text(arguments.name)));
  return {};
}

Status run_release(Session& session, const SnapshotArguments& arguments) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  const auto pins = session.list_pins(container->id());
  RETURN_IF_ERROR(pins);
  for (const auto& pin : pins->pins()) {
    if (pin.pin() == 0 || format_pin_id(pin) != arguments.name) continue;
    RETURN_IF_ERROR(release_pin(session, container->id(), pin));
    print_result(describe_pin(arguments.container, pin), session.use_json(),
                 fmt::format("released pin {} of epoch {}", arguments.name, pin.epoch()));
    return {};
  }
  return make_error(ErrorCode::kNotFound, "container {:?} has no pin {:?}", arguments.container,
                    arguments.name);
}

}  // namespace

void add_snapshot_commands(CommandTable& table) {
  CLI::App& group = table.add_group("snapshot", "Manage named snapshots and readers' pins");
  const auto list = table.add_json_command(group, "list", "List snapshots and pins", run_list);
  const auto create = table.add_json_command(group, "create", "Name an epoch", run_create);
  const auto remove = table.add_json_command(group, "delete", "Delete a name", run_delete);
  const auto lock = table.add_json_command(
      group, "lock", "Forbid the deletion of a named snapshot and its container", run_lock);
  const auto unlock = table.add_json_command(group, "unlock", "End a lock", run_unlock);
  const auto release = table.add_json_command(
      group, "release", "Release a reader's pin, even if the reader is alive", run_release);
  const auto prune = table.add_json_command(
      group, "prune", "Release the pins of processes that have exited on this host", run_prune);
  for (const auto& command : {list, prune}) {
    command.parser.add_option("container", command.options.container, "Default: all containers");
  }
  for (const auto& command : {create, remove, lock, unlock, release}) {
    command.parser.add_option("container", command.options.container, "Container name")->required();
  }
  for (const auto& command : {create, remove, lock, unlock}) {
    command.parser.add_option("name", command.options.name, "Snapshot name")->required();
  }
  add_number(create.parser, "--epoch", create.options.epoch,
             "A retained epoch (default: the highest committed one)", 0, kMaxEpoch);
  lock.parser.add_option("--duration", lock.options.duration,
                         "Such as 30d (default: until `snapshot unlock`)");
  release.parser.add_option("pin", release.options.name, "From `snapshot list`")->required();
  prune.parser.add_flag("--dry-run", prune.options.is_dry_run, "Only list those pins");
}

}  // namespace epochstore::cli
