#include "cluster/key_survey.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <thread>

#include "cluster/key_watcher.h"
#include "common/error.h"
#include "runtime/network/key_ring.h"

namespace epochstore::cluster {
namespace {

constexpr Duration kSurveyTimeout = 10 * KeyWatcher::kInterval;
constexpr size_t kMaxNamedNodeCount = 8;

KeyState classify_response(const Result<wire::Message>& response) {
  if (response.status().code() == ErrorCode::kPermissionDenied) return KeyState::kLacksNewKey;
  if (!response.is_ok()) return KeyState::kDown;
  const bool has_two_keys = std::ranges::any_of(
      response->node_status().metrics(),
      [](const auto& metric) { return metric.name() == kKeyCountMetric && metric.value() > 1; });
  return has_two_keys ? KeyState::kBothKeys : KeyState::kNewKeyOnly;
}

}  // namespace

std::string_view get_key_state_name(KeyState state) {
  static constexpr auto kNames =
      std::to_array({"new_key_only", "both_keys", "lacks_new_key", "down"});
  return kNames.at(static_cast<size_t>(state));
}

Result<KeySurvey> survey_keys(AdminClient& admin) {
  Config config = admin.get_config();
  const KeyState expected_state = std::exchange(config.credentials.previous_secret, std::nullopt)
                                      ? KeyState::kBothKeys
                                      : KeyState::kNewKeyOnly;
  const auto prober = AdminClient::create(std::move(config), /*loader=*/nullptr);
  RETURN_IF_ERROR(prober);
  wire::Message request;
  request.mutable_get_node_status();
  std::vector<NodeKeyState> nodes;
  std::vector<NodeCall> calls;
  ClusterHealth health = admin.get_health();
  if (health.cluster_status.status().code() == ErrorCode::kTimeout &&
      admin.get_cluster_status(AdminClient::kCallTimeout).is_ok()) {
    health = admin.get_health();
  }
  Status completeness = health.cluster_status.status();
  if (!completeness.is_ok()) {
    completeness = make_error(ErrorCode::kUnavailable,
                              "the keys of servers that {} does not list are unknown: {}",
                              admin.get_config().path.native(), completeness.message());
  }
  for (const NodeHealth& node : health.nodes) {
    nodes.push_back({node.id});
    calls.push_back({node.address, request});
  }
  const Time deadline = std::chrono::steady_clock::now() + kSurveyTimeout;
  while (true) {
    std::ranges::transform((*prober)->call_nodes(calls, AdminClient::kStatusTimeout), nodes,
                           nodes.begin(), [](const auto& response, const NodeKeyState& node) {
                             return NodeKeyState{node.id, classify_response(response)};
                           });
    if (std::ranges::count(nodes, expected_state, &NodeKeyState::state) == std::ssize(nodes) ||
        std::chrono::steady_clock::now() >= deadline) {
      return KeySurvey{std::move(nodes), std::move(completeness)};
    }
    std::this_thread::sleep_for(KeyWatcher::kInterval / 2);
  }
}

std::string format_nodes_in_state(std::span<const NodeKeyState> nodes, KeyState state) {
  std::vector<std::string> names;
  for (const NodeKeyState& node : nodes) {
    if (node.state == state) names.push_back(get_node_name(node.id));
  }
  if (names.size() <= kMaxNamedNodeCount) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span(names).first(kMaxNamedNodeCount), ", "),
                     names.size() - kMaxNamedNodeCount);
}

}  // namespace epochstore::cluster
