#include "cluster/coordinator_replacement.h"

#include <fmt/ranges.h>

#include <algorithm>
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
    node.address = replacement.address;
    node.listen_address = inherit_wildcard_address(node, address->port);
  }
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

// After a power cycle, they may still be starting. Returns the last status of each coordinator.
Responses wait_for_other_coordinators(AdminClient& admin, uint32_t index) {
  wire::Message request;
  request.mutable_get_node_status();
  const auto deadline = std::chrono::steady_clock::now() + kStartTimeout;
  while (true) {
    Responses responses = call_coordinators(admin, request);
    const auto answer_count = std::ranges::count_if(responses, &Result<wire::Message>::is_ok) -
                              (responses[index].is_ok() ? 1 : 0);
    if (std::cmp_greater_equal(answer_count, get_recovery_quorum(responses.size())) ||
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

Status check_config_is_current(AdminClient& admin) {
  const Config& config = admin.get_config();
  wire::Message request;
  request.mutable_replace_coordinators();
  for (const auto& response : call_coordinators(admin, request)) {
    if (!response.is_ok()) continue;
    for (const auto& entry : response->coordinator_replacements().entries()) {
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
  return {};
}

Status announce_replacement(AdminClient& admin, uint32_t index, const NodeConfig& node) {
  wire::Message request;
  auto& announced = *request.mutable_replace_coordinators()->add_entries();
  announced.set_coordinator(index);
  announced.set_generation(node.generation);
  announced.set_address(node.address);
  const auto has_stored = [&](const Result<wire::Message>& response) {
    return response.is_ok() &&
           std::ranges::any_of(response->coordinator_replacements().entries(),
                               [&](const auto& entry) {
                                 return entry.SerializeAsString() == announced.SerializeAsString();
                               });
  };
  const size_t quorum = get_recovery_quorum(admin.get_config().coordinators.size());
  const auto deadline = std::chrono::steady_clock::now() + AdminClient::kCallTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const auto stored_count = std::ranges::count_if(call_coordinators(admin, request), has_stored);
    if (std::cmp_greater_equal(stored_count, quorum)) return {};
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ErrorCode::kTimeout,
                    "the config is updated, but fewer than {} coordinators stored generation {}: "
                    "run the command again",
                    quorum, node.generation);
}

}  // namespace

Result<Config> replace_coordinator(const std::filesystem::path& config_path, uint32_t index,
                                   const NodeConfig& replacement) {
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
  RETURN_IF_ERROR(check_config_is_current(**admin));
  RETURN_IF_ERROR(check_other_coordinators(responses, index));
  RETURN_IF_ERROR(check_other_logs(**admin, responses, index));
  // Saving first keeps a repeated command from giving one generation to two hosts.
  RETURN_IF_ERROR(save_config(*config));
  RETURN_IF_ERROR(announce_replacement(**admin, index, node));
  return config;
}

}  // namespace epochstore::cluster
