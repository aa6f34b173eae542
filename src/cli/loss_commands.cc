#include <fmt/ranges.h>

#include <ranges>
#include <thread>

#include "cli/command.h"
#include "cli/data_access.h"
#include "cli/loss_survey.h"
#include "client/api/library_thread.h"
#include "client/copy/work_share.h"
#include "protocol/current_loss.h"

namespace epochstore::cli {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(500);
// Consecutive listings in which a group is neither reported as lost nor rebuilt.
constexpr int kMaxUnreportedPollCount = 20;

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

// The losses that first appear after one retained epoch, and before or at the next.
struct LaterLosses {
  uint64_t last_epoch = 0;
  bool has_lost_names = false;
};

// An epoch can be intact again once lost data is overwritten, so the newest intact epoch is either
// the highest committed one or directly precedes a loss. Returns the latter by retained epoch, with
// the key 0 for losses that none precedes.
std::map<uint64_t, LaterLosses> find_epochs_before_losses(const wire::ContainerInfo& container,
                                                          const GroupLosses& losses,
                                                          const LossSurvey& survey) {
  const auto& retained_epochs = container.retained_epochs();
  std::map<uint64_t, LaterLosses> epochs;
  for (const auto& [group, loss] : losses) {
    for (const auto& extent : loss.report.extents()) {
      const auto next = std::ranges::lower_bound(retained_epochs, extent.epoch());
      LaterLosses& later = epochs[next == retained_epochs.begin() ? 0 : *std::prev(next)];
      later.last_epoch = std::max(later.last_epoch, extent.epoch());
      later.has_lost_names |= survey.can_hide_names(group, extent);
    }
  }
  return epochs;
}

std::string make_snapshot_name(uint64_t epoch) { return fmt::format("before-loss-{}", epoch); }

// Later epochs would release the epoch from which the affected objects can be restored.
Result<std::string> keep_epoch(Session& session, const wire::ContainerInfo& container,
                               uint64_t epoch, const LaterLosses& losses) {
  const std::string name = make_snapshot_name(epoch);
  wire::Message request;
  auto& body = *request.mutable_create_named_snapshot();
  body.set_container(container.id());
  body.set_name(name);
  body.set_epoch(epoch);
  body.set_last_lost_epoch(losses.last_epoch);
  body.set_has_lost_names(losses.has_lost_names);
  body.set_token(session.generate_token());
  const Status status = session.call_leader(std::move(request)).status();
  if (status.is_ok() || status.code() == ErrorCode::kAlreadyExists) return name;
  return make_error(
      status.code(),
      "cannot keep the epoch before a loss as snapshot {} (--no-snapshot omits it): {}", name,
      status.message());
}

// Repeats the acceptance, which a server forgets at a restart, until each group is rebuilt.
Status accept_losses(Session& session, const wire::ContainerInfo& container,
                     const GroupLosses& losses, const LossSurvey& survey) {
  ProgressBar progress("rebuilding");
  int unreported_poll_count = 0;
  for (Result<LossListing> listing = LossListing{losses};;
       listing = list_losses(session, container)) {
    RETURN_IF_ERROR(listing);
    const GroupLosses& remaining = listing->losses;
    const auto unfinished = std::ranges::find_if(
        losses, [&](const auto& entry) { return !listing->is_rebuilt(entry.second.report); });
    if (remaining.empty() && unfinished == losses.end()) return {};
    unreported_poll_count = remaining.empty() ? unreported_poll_count + 1 : 0;
    if (unreported_poll_count == kMaxUnreportedPollCount) {
      return make_error(
          ErrorCode::kUnavailable,
          "group {} is neither rebuilt nor reported as lost; follow `cluster status`, and accept "
          "any loss again. If `verify` succeeds instead, delete the new before-loss snapshots",
          unfinished->first);
    }
    std::vector<cluster::NodeCall> calls;
    for (const auto& [group, loss] : remaining) {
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
      survey.add_absences(request);
    }
    for (const auto& response :
         (*session.get_admin_client())->call_nodes(std::move(calls), std::nullopt)) {
      // The next listing shows whether the loss has ended or changed.
      if (response.status().code() != ErrorCode::kConflict) RETURN_IF_ERROR(response);
    }
    progress.show_progress(static_cast<double>(losses.size() - remaining.size()),
                           static_cast<double>(losses.size()));
    std::this_thread::sleep_for(kPollInterval);
  }
}

// A salvage that finds the data ignores the acceptance. This deletes the snapshots of the
// `new_snapshot_epochs` that then precede no loss.
Status delete_obsolete_snapshots(Session& session, const wire::ContainerInfo& container,
                                 const std::set<uint64_t>& new_snapshot_epochs,
                                 const std::map<uint64_t, LaterLosses>& earlier_epochs) {
  for (const uint64_t epoch : new_snapshot_epochs) {
    if (earlier_epochs.contains(epoch)) continue;
    wire::Message request;
    auto& body = *request.mutable_delete_named_snapshot();
    body.set_container(container.id());
    body.set_name(make_snapshot_name(epoch));
    body.set_token(session.generate_token());
    const Status status = session.call_leader(request).status();
    if (status.is_ok() || status.code() == ErrorCode::kNotFound) continue;
    return make_error(
        status.code(),
        "the data after snapshot {} was recovered, but that snapshot was not deleted: {}",
        body.name(), status.message());
  }
  return {};
}

// Removes the groups that were repaired without a loss from `losses`, which `survey` describes.
Status keep_epochs_and_accept(Session& session, const LossArguments& arguments,
                              const wire::ContainerInfo& container, GroupLosses& losses,
                              const LossSurvey& survey) {
  if (losses.empty()) {
    return {ErrorCode::kNotFound,
            "no server reports lost data of this container; `cluster status` "
            "names the servers that may still have missing data"};
  }
  // An object that the servers do not learn of would read as unwritten.
  if (const auto& groups = survey.get_unlisted_groups(); !groups.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "the object list of {} groups, such as {}, is neither readable nor "
                      "reported as lost; follow `cluster status`, and try again",
                      groups.size(), *groups.begin());
  }
  const auto pins = session.list_pins(container.id());
  RETURN_IF_ERROR(pins);
  std::set<uint64_t> new_snapshot_epochs;
  for (const auto& [epoch, later_losses] : find_epochs_before_losses(container, losses, survey)) {
    if (epoch == 0 || arguments.skip_snapshot) continue;
    const Result<std::string> name = keep_epoch(session, container, epoch, later_losses);
    RETURN_IF_ERROR(name);
    if (std::ranges::count(pins->pins(), *name, &wire::PinInfo::name) == 0)
      new_snapshot_epochs.insert(epoch);
  }
  wire::Message request;
  request.mutable_update_container()->set_container(container.id());
  request.mutable_update_container()->set_has_accepted_loss(true);
  request.mutable_update_container()->set_token(session.generate_token());
  RETURN_IF_ERROR(session.call_leader(std::move(request)));
  RETURN_IF_ERROR(accept_losses(session, container, losses, survey));
  std::erase_if(losses, [&](const auto& entry) {
    return survey.is_group_intact(**session.get_admin_client(), entry.first);
  });
  return delete_obsolete_snapshots(session, container, new_snapshot_epochs,
                                   find_epochs_before_losses(container, losses, survey));
}

Status run_command(Session& session, const LossArguments& arguments, bool should_accept) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  auto listing = list_losses(session, *container);
  RETURN_IF_ERROR(listing);
  GroupLosses& losses = listing->losses;
  const auto survey = LossSurvey::create(session, *container, losses);
  RETURN_IF_ERROR(survey);
  if (should_accept)
    RETURN_IF_ERROR(keep_epochs_and_accept(session, arguments, *container, losses, *survey));
  Json record = describe_losses(*container, losses, *survey);
  auto earlier_epochs = find_epochs_before_losses(*container, losses, *survey);
  const bool has_intact_epoch = earlier_epochs.erase(0) == 0 && !earlier_epochs.empty();
  if (has_intact_epoch) record["last_intact_epoch"] = earlier_epochs.begin()->first;
  if (!should_accept || arguments.skip_snapshot) earlier_epochs.clear();
  for (const uint64_t epoch : std::views::keys(earlier_epochs)) {
    if (record["last_intact_epoch"] == epoch) {
      record["snapshot"] = make_snapshot_name(epoch);
    } else {
      record["later_snapshots"].push_back(make_snapshot_name(epoch));
    }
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

// The epoch of a discard lacks objects without any read error, so a restart must count it as a
// loss. Returns the name of the snapshot that says so, or an empty one if no restart is affected.
Result<std::string> keep_epoch_before_discard(Session& session, const std::string& container_name,
                                              EpochNumber base_epoch, EpochNumber discard_epoch,
                                              bool has_deleted_known_names) {
  const auto container = session.get_container(container_name);
  RETURN_IF_ERROR(container);
  const auto pins = session.list_pins(container->id());
  RETURN_IF_ERROR(pins);
  bool has_lost_names = false;
  bool ends_current_loss = false;  // Any commit does, in a container without a full checkpoint.
  for (const wire::PinInfo& pin : pins->pins()) {
    if (!is_loss_current(pin, container->last_full_epoch(), base_epoch)) continue;
    has_lost_names |= has_deleted_known_names || pin.has_lost_names();
    ends_current_loss |= !is_loss_current(pin, container->last_full_epoch(), discard_epoch);
  }
  if (!has_lost_names && !ends_current_loss) return std::string();
  return keep_epoch(session, *container, base_epoch,
                    {.last_epoch = discard_epoch, .has_lost_names = has_lost_names});
}

Status run_discard(Session& session, const LossArguments& arguments) {
  const auto container = open_container(session, arguments.container);
  RETURN_IF_ERROR(container);
  const Result<EpochNumber> base_epoch = container->get_committed_epoch();
  RETURN_IF_ERROR(base_epoch);
  const Result<EpochNumber> number = container->get_next_epoch();
  RETURN_IF_ERROR(number);
  auto epoch = container->open_epoch(
      *number, {.run_id = fmt::format("discard-{:016x}", session.generate_token()),
                .base_epoch = *base_epoch,
                .yields_to_active_run = true});
  RETURN_IF_ERROR(epoch);
  const Epoch::State& rank = epoch->get_state();
  const Result<bool> has_deleted = rank.client->run(rank.object->discard_lost_names());
  Result<std::string> snapshot = has_deleted.is_ok() ? Result(std::string()) : has_deleted.status();
  if (has_deleted.is_ok() && !arguments.skip_snapshot) {
    snapshot =
        keep_epoch_before_discard(session, arguments.container, *base_epoch, *number, *has_deleted);
  }
  const CleanupScope cleanup;
  const auto commit = client::finish_thread_ranks(
      {&*epoch, 1}, snapshot.is_ok() ? check_interrupt() : snapshot.status());
  RETURN_IF_ERROR(commit);
  Json record{{"epoch", commit->epoch}};
  std::string text = fmt::format("committed epoch {}", commit->epoch);
  if (!snapshot->empty()) {
    record["snapshot"] = *snapshot;
    text += fmt::format(
        "; while the snapshot {} exists, a restart can return to an epoch before the loss",
        *snapshot);
  }
  print_result(record, session.use_json(), text);
  return {};
}

}  // namespace

void add_loss_commands(CommandTable& table) {
  CLI::App& group = table.add_group("loss", "Handle data of which no replica has an intact copy");
  const auto show = table.add_json_command(
      group, "show", "Name the objects and epochs of the losses that block commits", run_show);
  const auto accept = table.add_json_command(
      group, "accept", "Go on without the lost data, which then reads as an error", run_accept);
  const auto discard = table.add_json_command(
      group, "discard", "Delete the objects whose names or definitions are lost", run_discard);
  for (const auto& command : {show, accept, discard}) {
    command.parser.add_option("container", command.options.container, "Container name")->required();
  }
  for (const auto& command : {accept, discard}) {
    command.parser.add_flag("--no-snapshot", command.options.skip_snapshot,
                            "Do not keep the epoch before each loss as a named snapshot");
  }
}

}  // namespace epochstore::cli
