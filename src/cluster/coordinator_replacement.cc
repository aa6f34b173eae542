#include "cluster/coordinator_replacement.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>
#include <thread>

#include "cluster/admin_client.h"
#include "common/error.h"
#include "common/file.h"
#include "protocol/quorum.h"
#include "runtime/network/address.h"

namespace epochstore::cluster {
namespace {

using Responses = std::vector<Result<wire::Message>>;  // By coordinator.

constexpr auto kPollInterval = std::chrono::milliseconds(20);
constexpr auto kStartTimeout = std::chrono::seconds(10);

Responses call_coordinators(AdminClient& admin, const wire::Message& request) {
  std::vector<NodeCall> calls;
  for (const NodeConfig& node : admin.get_config().coordinators) {
    calls.push_back({node.address, request});
  }
  return admin.call_nodes(std::move(calls), AdminClient::kStatusTimeout);
}

Status update_location(const NodeConfig& replacement, NodeConfig& node) {
  if (!replacement.address.empty()) {
    const auto address = split_address(replacement.address);
    RETURN_IF_ERROR(address);
    if (split_address(node.address)->host != address->host) node.failure_domain.clear();
    node.address = replacement.address;
    node.listen_address = inherit_wildcard_address(node, address->port);
  }
  if (!replacement.failure_domain.empty()) node.failure_domain = replacement.failure_domain;
  if (!replacement.listen_address.empty()) {
    RETURN_IF_ERROR(split_address(replacement.listen_address));
    node.listen_address = replacement.listen_address;
  }
  if (!replacement.data_directory.empty()) {
    node.data_directory = replacement.data_directory;
    node.is_data_directory_absolute = replacement.is_data_directory_absolute;
  }
  return {};
}

size_t count_other_answers(const Responses& responses, uint32_t index) {
  return std::ranges::count_if(responses, &Result<wire::Message>::is_ok) -
         (responses[index].is_ok() ? 1 : 0);
}

// After a power cycle, they may still be starting. Returns the last status of each coordinator.
Responses wait_for_other_coordinators(AdminClient& admin, uint32_t index) {
  wire::Message request;
  request.mutable_get_node_status();
  const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  while (true) {
    Responses responses = call_coordinators(admin, request);
    if (count_other_answers(responses, index) >= get_recovery_quorum(responses.size()) ||
        std::chrono::steady_clock::now() >= deadline) {
      return responses;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// The new coordinator must be able to recover, and the old one must not be needed by another's
// recovery.
Status check_other_coordinators(const Responses& responses, uint32_t index) {
  std::vector<std::string> failures;
  for (uint32_t other = 0; other < responses.size(); ++other) {
    if (other == index) continue;
    const std::string name = get_node_name({Role::kCoordinator, other});
    if (!responses[other].is_ok()) {
      failures.push_back(fmt::format("{}: {}", name, responses[other].status().message()));
    } else if (responses[index].is_ok() && !responses[other]->node_status().is_ready()) {
      return make_error(ErrorCode::kUnavailable,
                        "{} is still recovering, and may need the log of coordinator-{}", name,
                        index);
    }
  }
  const size_t quorum = get_recovery_quorum(responses.size());
  const size_t answer_count = responses.size() - 1 - failures.size();
  if (answer_count >= quorum) return {};
  return make_error(ErrorCode::kUnavailable,
                    "a replacement needs {} other coordinators, and {} answered ({})", quorum,
                    answer_count, fmt::join(failures, "; "));
}

bool has_problem(const wire::NodeStatus& status, std::string_view kind) {
  return std::ranges::count(status.problems(), kind, &wire::Problem::kind) != 0;
}

size_t count_other_logs(const Responses& responses, uint32_t index) {
  size_t log_count = 0;
  for (uint32_t other = 0; other < responses.size(); ++other) {
    log_count +=
        other != index && responses[other].is_ok() && !responses[other]->node_status().has_no_log();
  }
  return log_count;
}

// Whether the coordinators that do not answer, with the removed ones, may be a majority that leads
// behind a partition. No message can stop it, so it would answer queries and grant pins beside the
// new one. The lost coordinators are replaced one by one, and a survivor's log counts as a backup.
bool has_lost_majority(const Responses& responses, uint32_t index, size_t cluster_count) {
  if (responses[index].is_ok() || count_other_answers(responses, index) == 0) return false;
  const auto is_removal_unfinished = [](const Result<wire::Message>& response) {
    return response.is_ok() && has_problem(response->node_status(), "resize_unfinished");
  };
  return count_other_logs(responses, index) <= cluster_count / 2 ||
         std::ranges::any_of(responses, is_removal_unfinished);
}

// See the recovery rule for an empty log.
bool can_recover(const Responses& responses, uint32_t index) {
  return count_other_logs(responses, index) >= get_recovery_quorum(responses.size()) ||
         count_other_answers(responses, index) + 1 == responses.size();
}

// One that cannot store a new term cannot take part in the new coordinator's recovery.
Status check_other_logs(AdminClient& admin, const Responses& responses, uint32_t index) {
  if (std::ranges::none_of(responses, [](const Result<wire::Message>& response) {
        return response.is_ok() && response->node_status().is_leader();
      })) {
    return {};
  }
  Responses usable_responses = responses;
  for (const NodeHealth& node : admin.get_health().nodes) {
    if (!node.is_log_lagging) continue;
    usable_responses[node.id.index] =
        Status(ErrorCode::kUnavailable, "it does not store the leader's newest log entries");
  }
  return check_other_coordinators(usable_responses, index);
}

// Returns the number of coordinators that the cluster has, which differs from the config's while a
// resize is unfinished.
Result<size_t> check_config_is_current(AdminClient& admin) {
  const Config& config = admin.get_config();
  size_t coordinator_count = config.coordinators.size();
  wire::Message request;
  request.mutable_replace_coordinators();
  for (const auto& response : call_coordinators(admin, request)) {
    if (!response.is_ok()) continue;
    const wire::CoordinatorReplacements& table = response->coordinator_replacements();
    if (table.resize_count() < config.coordinator_resize_count) {
      coordinator_count = table.coordinator_count();
      continue;
    }
    if (table.resize_count() > config.coordinator_resize_count ||
        table.coordinator_count() != config.coordinators.size()) {
      return make_error(ErrorCode::kConflict,
                        "{} is outdated or was edited: use the newest config, which has {} "
                        "coordinators; only `epochstore coordinator resize` changes their number",
                        config.path.native(), table.coordinator_count());
    }
    for (const auto& entry : table.entries()) {
      if (entry.coordinator() < config.coordinators.size() &&
          entry.generation() <= config.coordinators[entry.coordinator()].generation) {
        continue;
      }
      return make_error(ErrorCode::kConflict,
                        "{} is outdated: use the newest config, in which coordinator-{} has "
                        "generation {} and address {}",
                        config.path.native(), entry.coordinator(), entry.generation(),
                        entry.address());
    }
  }
  return coordinator_count;
}

// Waits until `quorum` coordinators have stored the number and the generations of `config`.
Status announce_config(AdminClient& admin, const Config& config, size_t quorum) {
  wire::Message request;
  wire::CoordinatorReplacements& table = *request.mutable_replace_coordinators();
  table.set_coordinator_count(static_cast<uint32_t>(config.coordinators.size()));
  table.set_resize_count(config.coordinator_resize_count);
  for (uint32_t index = 0; index < config.coordinators.size(); ++index) {
    if (config.coordinators[index].generation == 0) continue;
    wire::CoordinatorReplacements::Entry& entry = *table.add_entries();
    entry.set_coordinator(index);
    entry.set_generation(config.coordinators[index].generation);
    entry.set_address(config.coordinators[index].address);
  }
  const auto has_stored = [&](const Result<wire::Message>& response) {
    return response.is_ok() &&
           response->coordinator_replacements().resize_count() == table.resize_count() &&
           std::ranges::equal(response->coordinator_replacements().entries(), table.entries(), {},
                              &wire::CoordinatorReplacements::Entry::generation,
                              &wire::CoordinatorReplacements::Entry::generation);
  };
  const auto deadline = std::chrono::steady_clock::now() + AdminClient::kCallTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const auto stored_count = std::ranges::count_if(call_coordinators(admin, request), has_stored);
    if (std::cmp_greater_equal(stored_count, quorum)) return {};
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ErrorCode::kTimeout,
                    "the config is updated, but fewer than {} coordinators stored the change: run "
                    "the command again",
                    quorum);
}

// Returns once a leader of the remaining coordinators serves, so that they tolerate a failure.
Status finish_removal(AdminClient& admin, const Config& config) {
  RETURN_IF_ERROR(announce_config(admin, config, config.coordinators.size()));
  wire::Message request;
  request.mutable_list_credentials();  // Any query that needs a current log.
  const Status status = admin.call_leader(std::move(request)).status();
  if (status.is_ok()) return {};
  return make_error(status.code(),
                    "the remaining coordinators have stored the removal, but do not serve yet: {}; "
                    "see `epochstore cluster status`",
                    status.message());
}

// A change needs no joint configuration if the recovery of the new set includes a member of every
// majority of the old one. That holds for steps of two, except from three to one.
Status check_new_count(size_t old_count, size_t new_count, size_t address_count) {
  if (new_count == old_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster already has {} coordinators: if an added one does not run, run "
                      "`epochstore node format` for it and start it",
                      old_count);
  }
  if (new_count != old_count + 2 && (new_count + 2 != old_count || new_count == 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster has {} coordinators, and cannot change to {}: their number "
                      "changes by two at a time, and not to 1",
                      old_count, new_count);
  }
  if (address_count == (new_count > old_count ? 2 : 0)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--address is given {} times; expected once for each added coordinator",
                    address_count);
}

// The first `count` coordinators remain.
Status check_remaining_coordinators(AdminClient& admin, size_t count) {
  const ClusterHealth health = admin.get_health();
  RETURN_IF_ERROR(health.cluster_status);
  // The log of an earlier version has no roster.
  if (health.cluster_status->cluster_version() < 9) {
    return {ErrorCode::kVersionMismatch,
            "a resize needs protocol version 9: finish the upgrade with `epochstore cluster "
            "finalize-upgrade`"};
  }
  const auto coordinators = std::span(health.nodes).first(admin.get_config().coordinators.size());
  const bool has_hold = std::ranges::any_of(coordinators, [](const NodeHealth& node) {
    return node.status.is_ok() && has_problem(*node.status, "epochs_held");
  });
  for (const NodeHealth& node : coordinators.subspan(count)) {
    if (!has_hold || (node.status.is_ok() && node.status->is_ready() && !node.is_log_lagging)) {
      continue;
    }
    return make_error(ErrorCode::kUnavailable,
                      "{} may have the only copy of a pin since a majority restart: start or "
                      "replace it first",
                      get_node_name(node.id));
  }
  for (const NodeHealth& node : std::span(health.nodes).first(count)) {
    if (node.status.is_ok() && node.status->is_ready() && !node.is_log_lagging) continue;
    return make_error(ErrorCode::kUnavailable,
                      "{} is down, recovering or lagging: start or replace it first",
                      get_node_name(node.id));
  }
  return {};
}

}  // namespace

Result<Replacement> replace_coordinator(const std::filesystem::path& config_path, uint32_t index,
                                        const NodeConfig& replacement, bool are_lost_hosts_off) {
  const auto lock = lock_directory(config_path.parent_path());
  RETURN_IF_ERROR(lock);
  auto config = load_config(config_path);
  RETURN_IF_ERROR(config);
  if (index >= config->coordinators.size()) {
    return make_error(ErrorCode::kNotFound, "coordinator {} does not exist: the highest id is {}",
                      index, config->coordinators.size() - 1);
  }
  if (config->coordinators.size() == 1) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "no other coordinator has the log: move the data directory and edit the "
        "address in the config, or run `epochstore cluster rebuild-log` if it is lost");
  }
  // It keeps the old address, so that the old coordinator is told to stop if it still runs.
  const auto admin = AdminClient::create(*config);
  RETURN_IF_ERROR(admin);
  NodeConfig& node = config->coordinators[index];
  RETURN_IF_ERROR(update_location(replacement, node));
  ++node.generation;
  RETURN_IF_ERROR(validate_topology(*config));
  const Responses responses = wait_for_other_coordinators(**admin, index);
  const Result<size_t> cluster_count = check_config_is_current(**admin);
  RETURN_IF_ERROR(cluster_count);
  if (!has_lost_majority(responses, index, *cluster_count)) {
    RETURN_IF_ERROR(check_other_coordinators(responses, index));
    RETURN_IF_ERROR(check_other_logs(**admin, responses, index));
  } else if (!are_lost_hosts_off) {
    return make_error(
        ErrorCode::kUnavailable,
        "the coordinators that do not answer may be a majority that still serves behind a "
        "partition: switch off their hosts, and those of any that `coordinator resize` has just "
        "removed, and repeat the command with --lost-hosts-are-off");
  }
  // Saving first keeps a repeated command from giving one generation to two hosts.
  RETURN_IF_ERROR(save_config(*config));
  // An added coordinator announces its addition itself, once it runs.
  if (index < *cluster_count) {
    RETURN_IF_ERROR(announce_config(
        **admin, *config,
        std::min(get_recovery_quorum(responses.size()), count_other_answers(responses, index))));
  }
  return Replacement{*std::move(config), can_recover(responses, index)};
}

Result<Config> resize_coordinators(const std::filesystem::path& config_path, size_t count,
                                   const std::vector<NodeConfig>& added_nodes) {
  const auto lock = lock_directory(config_path.parent_path());
  RETURN_IF_ERROR(lock);
  auto config = load_config(config_path);
  RETURN_IF_ERROR(config);
  const auto admin = AdminClient::create(*config);
  RETURN_IF_ERROR(admin);
  const Result<size_t> old_count = check_config_is_current(**admin);
  RETURN_IF_ERROR(old_count);
  if (*old_count != config->coordinators.size()) {
    if (count == config->coordinators.size() && count < *old_count) {
      RETURN_IF_ERROR(finish_removal(**admin, *config));
      return config;
    }
    return make_error(
        ErrorCode::kConflict,
        "the change to {} coordinators is unfinished: start the added ones, or repeat "
        "the removal",
        config->coordinators.size());
  }
  RETURN_IF_ERROR(check_new_count(*old_count, count, added_nodes.size()));
  ++config->coordinator_resize_count;
  config->coordinators.resize(std::min(count, *old_count));
  for (const NodeConfig& added_node : added_nodes) {
    const NodeId id{Role::kCoordinator, static_cast<uint32_t>(config->coordinators.size())};
    // The generation makes the coordinators announce its address.
    NodeConfig node = config->coordinators.back();
    node.generation = 1;
    node.data_directory.replace_filename(get_node_name(id));
    RETURN_IF_ERROR(update_location(added_node, node));
    config->coordinators.push_back(std::move(node));
  }
  RETURN_IF_ERROR(validate_topology(*config));
  RETURN_IF_ERROR(check_remaining_coordinators(**admin, std::min(count, *old_count)));
  RETURN_IF_ERROR(save_config(*config));
  // An added coordinator announces the change itself, so no recovery waits for it to start.
  if (count < *old_count) RETURN_IF_ERROR(finish_removal(**admin, *config));
  return config;
}

}  // namespace epochstore::cluster
