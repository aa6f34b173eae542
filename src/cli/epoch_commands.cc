#include "cli/command.h"
#include "cli/epoch_profile.h"
#include "cli/output.h"
#include "epochstore/limits.h"
#include "protocol/container_record.h"

namespace epochstore::cli {
namespace {

struct EpochArguments {
  std::string container;
  std::optional<uint64_t> epoch;
  std::string reason = "aborted by an operator";
  bool should_list_retained = false;
};

Json describe_time(uint64_t unix_milliseconds) {
  return unix_milliseconds != 0 ? Json(get_age_seconds(unix_milliseconds)) : Json();
}

Json describe_epoch(const wire::EpochInfo& epoch) {
  Json ranks = Json::array();
  for (const auto& rank : epoch.ranks()) {
    const bool has_joined = !rank.host().empty() || rank.pid() != 0;
    ranks.push_back({{"rank", rank.rank()},
                     {"has_joined", has_joined},
                     {"host", has_joined ? Json(rank.host()) : Json()},
                     {"pid", has_joined ? Json(rank.pid()) : Json()}});
  }
  return {{"epoch", epoch.epoch()},
          {"state", CLI::detail::to_lower(wire::EpochInfo::State_Name(epoch.state()))},
          {"run_id", epoch.run_id()},
          {"writer_count", epoch.writer_count()},
          {"joined_count", epoch.joined_count()},
          {"finished_count", epoch.finished_count()},
          {"min_copy_count", epoch.min_copy_count()},
          {"replication", format_replication(epoch.is_replication_deferred())},
          {"unreplicated_group_count", epoch.unreplicated_group_count()},
          {"age_seconds", describe_time(epoch.open_unix_ms())},
          {"decision_age_seconds", describe_time(epoch.decision_unix_ms())},
          {"detail", epoch.detail()},
          {"blocking_rank_count", epoch.rank_count()},
          {"blocking_ranks", ranks}};
}

Status list_retained_epochs(Session& session, const std::string& container_name) {
  wire::Message request;
  request.mutable_get_container()->set_name(container_name);
  request.mutable_get_container()->set_include_commit_times(true);
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const wire::ContainerInfo& container = response->container_info();
  ListPrinter printer({"epoch", "commit_age_seconds"}, session.use_json());
  for (int index = 0; index < container.retained_epochs_size(); ++index) {
    if (container.retained_epochs(index) == 0) continue;
    const uint64_t unix_ms = get_commit_unix_ms(container, index);
    printer.add_record({{"epoch", container.retained_epochs(index)},
                        {"commit_age_seconds", describe_time(unix_ms)},
                        {"commit_unix_ms", unix_ms != 0 ? Json(unix_ms) : Json()}});
  }
  printer.finish_list();
  return {};
}

Status run_list(Session& session, const EpochArguments& arguments) {
  if (arguments.should_list_retained) return list_retained_epochs(session, arguments.container);
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  const auto epochs = session.list_epochs(container->id());
  RETURN_IF_ERROR(epochs);
  ListPrinter printer(
      {"epoch", "state", "writer_count", "finished_count", "age_seconds", "run_id", "detail"},
      session.use_json());
  for (const auto& epoch : epochs->epochs()) printer.add_record(describe_epoch(epoch));
  printer.finish_list();
  return {};
}

// The lowest open epoch is the one that the others wait for.
uint64_t choose_default_epoch(const wire::ContainerInfo& container) {
  if (!container.open_epochs().empty()) return std::ranges::min(container.open_epochs());
  return container.next_epoch() - 1;
}

Status run_show(Session& session, const EpochArguments& arguments) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  const uint64_t epoch = arguments.epoch.value_or(choose_default_epoch(*container));
  wire::Message request;
  request.mutable_get_epoch()->set_container(container->id());
  request.mutable_get_epoch()->set_epoch(epoch);
  request.mutable_get_epoch()->set_include_profile(true);
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  if (response->epoch_info().state() == wire::EpochInfo::UNKNOWN) {
    return make_error(ErrorCode::kNotFound,
                      "epoch {} was never opened, or is too old for its outcome to be recorded",
                      epoch);
  }
  Json record = describe_epoch(response->epoch_info());
  record.update(describe_profile(response->epoch_info()));
  if (Json& rank = record["last_joined_rank"]; !session.use_json() && !rank.is_null()) {
    rank = Json::array({rank});  // Printed as a table.
  }
  print_record(record, session.use_json());
  return {};
}

Status run_abort(Session& session, const EpochArguments& arguments) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  const uint64_t epoch = arguments.epoch.value_or(0);
  wire::Message request;
  request.mutable_abort_epoch()->set_container(container->id());
  request.mutable_abort_epoch()->set_epoch(epoch);
  request.mutable_abort_epoch()->set_reason(arguments.reason);
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const wire::EpochInfo& info = response->epoch_info();
  if (info.state() == wire::EpochInfo::COMMITTED) {
    return make_error(ErrorCode::kEpochClosed, "epoch {} is committed", epoch);
  }
  if (info.state() != wire::EpochInfo::ABORTED) {
    return make_error(ErrorCode::kNotFound, "epoch {} is not open", epoch);
  }
  print_result(describe_epoch(info), session.use_json(), fmt::format("aborted epoch {}", epoch));
  return {};
}

}  // namespace

void add_epoch_commands(CommandTable& table) {
  CLI::App& group = table.add_group("epoch", "Inspect and abort epochs");
  const auto list = table.add_json_command(group, "list", "List open and recent epochs", run_list);
  const auto show = table.add_json_command(
      group, "show", "Show an epoch's size, phases, and slowest ranks, hosts and servers",
      run_show);
  const auto abort = table.add_json_command(group, "abort", "Abort an undecided epoch", run_abort);
  for (const auto& command : {list, show, abort}) {
    command.parser.add_option("container", command.options.container, "Container name")->required();
  }
  list.parser.add_flag("--retained", list.options.should_list_retained,
                       "List the readable epochs instead, however old");
  add_number(show.parser, "epoch", show.options.epoch,
             "Default: the lowest open epoch, or else the newest", 1, kMaxEpoch);
  add_number(abort.parser, "epoch", abort.options.epoch, "Epoch number", 1, kMaxEpoch)->required();
  abort.parser.add_option("--reason", abort.options.reason, "Reported to the writers");
}

}  // namespace epochstore::cli
