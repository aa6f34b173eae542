#include <fmt/ranges.h>

#include <iostream>
#include <ranges>
#include <thread>

#include "cli/command.h"
#include "cli/data_access.h"
#include "cli/loss_survey.h"
#include "client/container_replacer.h"
#include "client/copy/copy_plan.h"
#include "client/copy/work_share.h"
#include "client/library/library_thread.h"
#include "protocol/cluster_version.h"
#include "protocol/data/catalog.h"

namespace epochstore::cli {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(500);
// Consecutive listings in which a group is neither reported as lost nor rebuilt.
constexpr int kMaxUnreportedPollCount = 20;
constexpr auto kReportTimeout = kMaxUnreportedPollCount * kPollInterval;

struct LossArguments {
  std::string container;
  bool skip_snapshot = false;
  bool force = false;
};

Json describe_losses(const wire::ContainerInfo& container, const GroupLosses& losses,
                     const LossSurvey& survey) {
  const auto groups = std::views::keys(losses);
  return {{"container", container.name()},
          {"groups", std::vector(groups.begin(), groups.end())},
          {"last_intact_epoch", nullptr},
          {"objects", survey.describe_objects()}};
}

// Returns the last retained epoch before each loss, and 0 for a loss that none precedes.
std::set<uint64_t> find_epochs_before_losses(const wire::ContainerInfo& container,
                                             const GroupLosses& losses) {
  const auto& retained_epochs = container.retained_epochs();
  std::set<uint64_t> epochs;
  for (const auto& [group, loss] : losses) {
    for (const auto& extent : loss.report.extents()) {
      const auto next = std::ranges::lower_bound(retained_epochs, extent.epoch());
      epochs.insert(next == retained_epochs.begin() ? 0 : *std::prev(next));
    }
  }
  return epochs;
}

std::string make_snapshot_name(uint64_t epoch) { return fmt::format("before-loss-{}", epoch); }

// Later epochs would release the epoch from which the affected objects can be restored.
Status keep_epoch(Session& session, const wire::ContainerInfo& container, uint64_t epoch) {
  const std::string name = make_snapshot_name(epoch);
  wire::Message request;
  auto& body = *request.mutable_create_named_snapshot();
  body.set_container(container.id());
  body.set_name(name);
  body.set_epoch(epoch);
  const Status status = session.call_leader(std::move(request)).status();
  if (status.is_ok() || status.code() == ErrorCode::kAlreadyExists) return {};
  return make_error(
      status.code(),
      "cannot keep the epoch before a loss as snapshot {} (--no-snapshot omits it): {}", name,
      status.message());
}

using GroupMembers = std::map<uint32_t /*group*/, std::vector<uint32_t>>;

// A member of a coded group can have intact fragments of a lost record, and so report no loss.
// Removes those from `members` that have the loss markers, or have left the group. As for full
// copies, the command does not wait for a member that is down or whose repair fails. Those move to
// `skipped_servers`.
Status update_unmarked_members(Session& session, const wire::ContainerInfo& container,
                               const LossSurvey& survey, GroupMembers& members,
                               std::set<uint32_t>& skipped_servers) {
  if (members.empty()) return {};
  cluster::AdminClient& admin = **session.get_admin_client();
  const auto status = admin.get_cluster_status(cluster::AdminClient::kCallTimeout);
  RETURN_IF_ERROR(status);
  wire::Message request;
  request.mutable_get_cluster_map();
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const std::string subject = fmt::format("container {}:", quote_text(container.name()));
  const bool has_failed_repair =
      std::ranges::any_of(status->problems(), [&](const wire::Problem& problem) {
        return problem.kind() == "repair_failed" && problem.cause().starts_with(subject);
      });
  const auto skip_server = [&](uint32_t server) {
    skipped_servers.insert(server);
    return true;
  };
  for (auto& [group, servers] : members) {
    const auto& entries = response->cluster_map().groups(static_cast<int>(group)).members();
    std::erase_if(servers, [&](uint32_t server) {
      if (std::ranges::count(entries, server, &wire::Member::server) == 0) return true;
      const wire::ClusterStatus::Server& member = status->servers(static_cast<int>(server));
      return !member.is_up() &&
             (member.entry().state() == wire::ServerEntry::REMOVED || skip_server(server));
    });
    servers = survey.find_unmarked_members(admin, group, std::move(servers));
    if (has_failed_repair) std::erase_if(servers, skip_server);
  }
  std::erase_if(members, [](const auto& entry) { return entry.second.empty(); });
  return {};
}

// Repeats the acceptance, which a server forgets at a restart, until each group is rebuilt.
Status accept_losses(Session& session, const wire::ContainerInfo& container,
                     const GroupLosses& losses, const LossSurvey& survey) {
  ProgressBar progress("rebuilding");
  int unreported_poll_count = 0;
  bool has_explained_wait = false;
  GroupMembers unmarked_members;
  std::set<uint32_t> skipped_servers;
  if (decode_layout(container.layout()).is_coded()) {
    for (const auto& [group, loss] : losses) unmarked_members[group] = survey.list_members(group);
  }
  for (Result<LossListing> listing = LossListing{losses};;
       listing = list_losses(session, container)) {
    RETURN_IF_ERROR(listing);
    const GroupLosses& remaining = listing->losses;
    const auto unfinished = std::ranges::find_if(
        losses, [&](const auto& entry) { return !listing->is_rebuilt(entry.second.report); });
    if (remaining.empty() && unfinished == losses.end()) {
      RETURN_IF_ERROR(
          update_unmarked_members(session, container, survey, unmarked_members, skipped_servers));
      if (unmarked_members.empty()) break;
    }
    const bool is_unreported = remaining.empty() && unfinished != losses.end() &&
                               !listing->has_undamaged_member(unfinished->second.report);
    unreported_poll_count = is_unreported ? unreported_poll_count + 1 : 0;
    if (unreported_poll_count == kMaxUnreportedPollCount) {
      return make_error(
          ErrorCode::kUnavailable,
          "group {} is neither rebuilt nor reported as lost; follow `cluster status`, and accept "
          "any loss again",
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
      // The listing prefers a member without such an error.
      if (loss.report.has_repair_error() && !std::exchange(has_explained_wait, true)) {
        std::cerr << fmt::format(
            "waiting: every member fails to rebuild group {}, which needs space for one more copy "
            "of it; `cluster status` shows the error as repair_failed\n",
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
  if (!skipped_servers.empty()) {
    std::cerr << fmt::format(
        "servers {} are down or fail to repair, so they may lack the loss markers; once "
        "`cluster status` is healthy, run `epochstore verify {}`\n",
        fmt::join(skipped_servers, ", "), escape_text(container.name()));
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
  for (const uint64_t epoch : find_epochs_before_losses(container, losses)) {
    if (epoch != 0 && !arguments.skip_snapshot)
      RETURN_IF_ERROR(keep_epoch(session, container, epoch));
  }
  wire::Message request;
  request.mutable_update_container()->set_container(container.id());
  request.mutable_update_container()->set_has_accepted_loss(true);
  if (allows_protocol_9(survey.get_map())) {
    for (const auto& [group, loss] : losses)
      request.mutable_update_container()->add_lost_groups(group);
  }
  RETURN_IF_ERROR(session.call_leader(std::move(request)));
  RETURN_IF_ERROR(accept_losses(session, container, losses, survey));
  std::erase_if(losses, [&](const auto& entry) {
    return survey.is_group_intact(**session.get_admin_client(), entry.first);
  });
  return {};
}

// `record` describes the losses that wait for the acceptance, or that it has just covered.
std::string make_verdict(const wire::ContainerInfo& container, const Json& record,
                         bool is_accepted) {
  const std::string name = escape_text(container.name());
  if (record["groups"].empty()) {
    if (is_accepted) return "no data is lost: the servers have recovered all of it";
    if (!container.has_accepted_loss())
      return fmt::format("no server reports lost data of {}", name);
    return fmt::format(
        "no server reports a new loss in {0}; `epochstore verify {0}` shows whether an accepted "
        "one "
        "still affects it",
        name);
  }
  const Json& intact_epoch = record["last_intact_epoch"];
  const std::string extent = fmt::format(
      "{} has lost data in {} group(s), and {}", name, record["groups"].size(),
      intact_epoch.is_null()
          ? "no retained epoch precedes the loss"
          : fmt::format("epoch {} is the last one before the loss", intact_epoch.dump()));
  if (!is_accepted) {
    return fmt::format(
        "{}.\nCommits wait until a disk with the data returns, or until `epochstore loss accept "
        "{}`.",
        extent, name);
  }
  return fmt::format(
      "{}.\nCommits continue. A job restarts from the newest epoch, and stops if it reads lost "
      "data.\nTo restart it from an earlier one, run `epochstore container set {} --restart-from "
      "EPOCH`.",
      extent, name);
}

Status run_command(Session& session, const LossArguments& arguments, bool should_accept) {
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  GroupLosses losses;
  std::optional<LossSurvey> survey;
  // The status reports the first group's loss while the salvages of others are still running.
  const auto deadline = std::chrono::steady_clock::now() + kReportTimeout;
  while (true) {
    auto listing = list_losses(session, *container);
    RETURN_IF_ERROR(listing);
    losses = std::move(listing->losses);
    auto result = LossSurvey::create(session, *container, losses);
    RETURN_IF_ERROR(result);
    survey.emplace(*std::move(result));
    if (!should_accept || survey->get_unlisted_groups().empty() ||
        std::chrono::steady_clock::now() >= deadline) {
      break;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  if (should_accept)
    RETURN_IF_ERROR(keep_epochs_and_accept(session, arguments, *container, losses, *survey));
  Json record = describe_losses(*container, losses, *survey);
  auto earlier_epochs = find_epochs_before_losses(*container, losses);
  const bool has_intact_epoch = earlier_epochs.erase(0) == 0 && !earlier_epochs.empty();
  if (has_intact_epoch) record["last_intact_epoch"] = *earlier_epochs.begin();
  if (!should_accept || arguments.skip_snapshot) earlier_epochs.clear();
  for (const uint64_t epoch : earlier_epochs) {
    if (record["last_intact_epoch"] == epoch) {
      record["snapshot"] = make_snapshot_name(epoch);
    } else {
      record["later_snapshots"].push_back(make_snapshot_name(epoch));
    }
  }
  if (session.use_json() || !losses.empty()) print_record(record, session.use_json());
  if (!session.use_json()) std::cout << make_verdict(*container, record, should_accept) << '\n';
  return {};
}

Status run_show(Session& session, const LossArguments& arguments) {
  return run_command(session, arguments, /*should_accept=*/false);
}

// Commits can release the epoch before a loss during the survey. That precedes the acceptance, and
// each repetition has fewer such epochs.
Status run_accept(Session& session, const LossArguments& arguments) {
  while (true) {
    const Status status = run_command(session, arguments, /*should_accept=*/true);
    if (status.code() != ErrorCode::kSnapshotReleased) return status;
  }
}

// Commits an epoch that follows `base_epoch`, and lacks the names that it has lost.
Result<CommitResult> commit_discard(Session& session, const Container& container,
                                    EpochNumber base_epoch) {
  const Result<EpochNumber> number = container.get_next_epoch();
  RETURN_IF_ERROR(number);
  auto epoch = container.open_epoch(
      *number, {.run_id = fmt::format("discard-{:016x}", session.generate_token()),
                .base_epoch = base_epoch,
                .yields_to_active_run = true});
  RETURN_IF_ERROR(epoch);
  const Epoch::State& rank = epoch->get_state();
  const Status status =
      rank.client->run(client::ContainerReplacer(*rank.object).discard_lost_names());
  const CleanupScope cleanup;
  return client::finish_thread_ranks({&*epoch, 1}, status.is_ok() ? check_interrupt() : status);
}

Status run_discard(Session& session, const LossArguments& arguments) {
  const auto info = session.get_container(arguments.container);
  RETURN_IF_ERROR(info);
  if (info->has_restart_choice()) {
    return {ErrorCode::kConflict,
            "a restart choice is pending, and the commit of a discard would end it; relaunch the "
            "job, or end the choice with `container set --restart-from none`"};
  }
  const auto container = open_container(session, arguments.container);
  RETURN_IF_ERROR(container);
  const Result<Snapshot> snapshot =
      container->open_unpinned_snapshot(info->highest_committed_epoch());
  RETURN_IF_ERROR(snapshot);
  const auto deletions = client::list_lost_names(*snapshot);
  RETURN_IF_ERROR(deletions);
  Json record{{"epoch", nullptr}, {"deletions", *deletions}};
  std::string text;
  for (const std::string& deletion : *deletions) {
    text += fmt::format("{} {}\n", arguments.force ? "deleted" : "would delete", deletion);
  }
  if (arguments.force) {
    const Result<CommitResult> commit = commit_discard(session, *container, snapshot->get_epoch());
    RETURN_IF_ERROR(commit);
    record["epoch"] = commit->epoch;
    text += fmt::format("committed epoch {}\n", commit->epoch);
  } else if (deletions->empty()) {
    text = fmt::format("epoch {} has lost no object and no container attribute\n",
                       snapshot->get_epoch());
  }
  std::cout << (session.use_json() ? format_json(record, 2) + '\n' : text);
  if (arguments.force || deletions->empty()) return {};
  return {
      ErrorCode::kInvalidArgument,
      "nothing was deleted. Repeat the command with --force, after which a job restarts without "
      "these; or choose an earlier epoch with `container set --restart-from`"};
}

}  // namespace

void add_loss_commands(CommandTable& table) {
  CLI::App& group = table.add_group("loss", "Handle data of which no replica has an intact copy");
  const auto show = table.add_json_command(
      group, "show", "Name the objects and epochs of the losses that block commits", run_show);
  const auto accept = table.add_json_command(
      group, "accept", "Go on without the lost data, which then reads as an error", run_accept);
  const auto discard = table.add_json_command(
      group, "discard", "List or delete the objects whose names or definitions are lost",
      run_discard);
  for (const auto& command : {show, accept, discard}) {
    command.parser.add_option("container", command.options.container, "Container name")->required();
  }
  accept.parser.add_flag("--no-snapshot", accept.options.skip_snapshot,
                         "Do not keep the epoch before each loss as a named snapshot");
  discard.parser.add_flag("--force", discard.options.force,
                          "Delete them; without it, only list them");
}

}  // namespace epochstore::cli
