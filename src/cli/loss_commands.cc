#include <fmt/ranges.h>

#include <ranges>
#include <thread>

#include "cli/command.h"
#include "cli/loss_survey.h"

namespace epochstore::cli {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(500);

struct LossArguments {
  std::string container;
  bool skip_snapshot = false;
};

Json describe_losses(const wire::ContainerInfo& container, const GroupLosses& losses,
                     const LossSurvey& survey) {
  const auto groups = std::views::keys(losses);
  return {{"container", container.name()},
          {"groups", std::vector(groups.begin(), groups.end())},
          {"last_intact_epoch", nullptr},
          {"objects", survey.describe_objects()}};
}

// The newest retained epoch that precedes every loss.
std::optional<uint64_t> find_last_intact_epoch(const wire::ContainerInfo& container,
                                               const GroupLosses& losses) {
  std::set<uint64_t> epochs(container.retained_epochs().begin(), container.retained_epochs().end());
  epochs.erase(0);
  for (const auto& [group, loss] : losses) {
    for (const auto& extent : loss.report.extents())
      epochs.erase(epochs.lower_bound(extent.epoch()), epochs.end());
  }
  return epochs.empty() ? std::nullopt : std::optional(*epochs.rbegin());
}

// Later epochs would release the only epoch from which the affected objects can be restored.
Result<std::string> keep_epoch(Session& session, const wire::ContainerInfo& container,
                               uint64_t epoch, const GroupLosses& losses) {
  const std::string name = fmt::format("before-loss-{}", epoch);
  wire::Message request;
  auto& body = *request.mutable_create_named_snapshot();
  body.set_container(container.id());
  body.set_name(name);
  body.set_epoch(epoch);
  for (const auto& [group, loss] : losses) {
    for (const auto& extent : loss.report.extents()) {
      body.set_last_lost_epoch(std::max(body.last_lost_epoch(), extent.epoch()));
    }
  }
  body.set_token(session.generate_token());
  const Status status = session.call_leader(std::move(request)).status();
  if (status.is_ok() || status.code() == ErrorCode::kAlreadyExists) return name;
  return make_error(status.code(),
                    "cannot keep the last intact epoch as snapshot {} (--no-snapshot omits it): {}",
                    name, status.message());
}

// Repeats the acceptance, which a server forgets at a restart, until no server reports a loss.
Status accept_losses(Session& session, const wire::ContainerInfo& container,
                     const GroupLosses& losses, const LossSurvey& survey) {
  ProgressBar progress("rebuilding");
  for (Result<GroupLosses> remaining = losses;; remaining = list_losses(session, container)) {
    RETURN_IF_ERROR(remaining);
    if (remaining->empty()) return {};
    std::vector<cluster::NodeCall> calls;
    for (const auto& [group, loss] : *remaining) {
      if (!losses.contains(group) ||
          losses.at(group).report.fingerprint() != loss.report.fingerprint()) {
        return make_error(ErrorCode::kConflict,
                          "the loss in group {} differs from the one that was listed; "
                          "review it with `loss show`, and accept it again",
                          group);
      }
      wire::AcceptLossRequest& request =
          *calls.emplace_back(loss.server_address).request.mutable_accept_loss();
      request.set_container(container.id());
      request.set_group(group);
      request.set_fingerprint(loss.report.fingerprint());
      for (std::string& id : survey.list_object_ids(group)) request.add_objects(std::move(id));
    }
    for (const auto& response :
         (*session.get_admin_client())->call_nodes(std::move(calls), std::nullopt)) {
      // The next listing shows whether the loss has ended or changed.
      if (response.status().code() != ErrorCode::kConflict) RETURN_IF_ERROR(response);
    }
    progress.show_progress(static_cast<double>(losses.size() - remaining->size()),
                           static_cast<double>(losses.size()));
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status run_command(Session& session, const LossArguments& arguments, bool should_accept) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  const auto losses = list_losses(session, *container);
  RETURN_IF_ERROR(losses);
  const auto survey = LossSurvey::create(session, *container, *losses);
  RETURN_IF_ERROR(survey);
  Json record = describe_losses(*container, *losses, *survey);
  const std::optional<uint64_t> intact_epoch = find_last_intact_epoch(*container, *losses);
  if (intact_epoch && !losses->empty()) record["last_intact_epoch"] = *intact_epoch;
  if (should_accept) {
    if (losses->empty()) {
      return {ErrorCode::kNotFound,
              "no server reports lost data of this container; `cluster status` "
              "names the servers that may still have missing data"};
    }
    // An object that the servers do not learn of would read as unwritten.
    if (const auto& groups = survey->get_unlisted_groups(); !groups.empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "the object list of {} groups, such as {}, is neither readable nor "
                        "reported as lost; follow `cluster status`, and try again",
                        groups.size(), *groups.begin());
    }
    if (intact_epoch && !arguments.skip_snapshot) {
      const Result<std::string> name = keep_epoch(session, *container, *intact_epoch, *losses);
      RETURN_IF_ERROR(name);
      record["snapshot"] = *name;
    }
    RETURN_IF_ERROR(accept_losses(session, *container, *losses, *survey));
  }
  print_record(record, session.use_json());
  return {};
}

Status run_show(Session& session, const LossArguments& arguments) {
  return run_command(session, arguments, /*should_accept=*/false);
}

Status run_accept(Session& session, const LossArguments& arguments) {
  return run_command(session, arguments, /*should_accept=*/true);
}

}  // namespace

void add_loss_commands(CommandTable& table) {
  CLI::App& group = table.add_group("loss", "Handle data of which no replica has an intact copy");
  const auto show = table.add_json_command(
      group, "show", "Name the objects and epochs of the losses that block commits", run_show);
  const auto accept = table.add_json_command(
      group, "accept", "Go on without the lost data, which then reads as an error", run_accept);
  for (const auto& command : {show, accept}) {
    command.parser.add_option("container", command.options.container, "Container name")->required();
  }
  accept.parser.add_flag("--no-snapshot", accept.options.skip_snapshot,
                         "Do not keep the last intact epoch as a named snapshot");
}

}  // namespace epochstore::cli
