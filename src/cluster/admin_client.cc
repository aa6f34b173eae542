#include "cluster/admin_client.h"

#include <algorithm>
#include <map>
#include <span>
#include <thread>

#include "cluster/outages.h"
#include "cluster/problems.h"
#include "cluster/process.h"
#include "common/error.h"

namespace epochstore::cluster {
namespace {

// A follower's flush may take longer than an answer from its event loop.
constexpr int kReplicationTimeoutFactor = 2;
constexpr auto kReplicationPollInterval = std::chrono::milliseconds(5);
constexpr size_t kNodesPerBatch = 64;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

Result<wire::Message> take_message(Response response) {
  RETURN_IF_ERROR(response);
  return std::move(response->message);
}

// Name lookups in progress. Timeouts start after them, because a slow name server says nothing
// about a node. The lookups have the timeouts of resolv.conf.
class LookupSet {
 public:
  LookupSet(SystemRuntime& runtime, const std::vector<std::string>& addresses)
      : state_(std::make_shared<State>(std::vector<Status>(addresses.size()), addresses.size())) {
    for (size_t index = 0; index < addresses.size(); ++index) {
      runtime.resolve_address(addresses[index],
                              [&runtime, index, weak_state = std::weak_ptr(state_)](Status status) {
                                const auto state = weak_state.lock();
                                if (!state) return;
                                state->results[index] = std::move(status);
                                if (--state->remaining_count == 0 && state->is_awaited)
                                  runtime.stop();
                              });
    }
    state_->is_awaited = true;
  }

  // The runtime is stopped when this becomes true.
  bool is_finished() const { return state_->remaining_count == 0; }
  const Status& get_result(size_t index) const { return state_->results[index]; }

 private:
  struct State {
    std::vector<Status> results;
    size_t remaining_count = 0;
    bool is_awaited = false;
  };

  std::shared_ptr<State> state_;
};

// Calls in progress on the connections of one call_nodes(). They start in batches, one per loop
// iteration, and each node's timeout starts with its batch. The handshakes with thousands of nodes
// take this thread seconds, which must not count as the nodes' delay.
class CallSet {
 public:
  // `lookups` has the finished lookup of each call.
  CallSet(SystemRuntime& runtime, const Settings& settings, std::vector<NodeCall> calls,
          const LookupSet& lookups, std::optional<Duration> timeout)
      : runtime_(runtime),
        settings_(settings),
        timeout_(timeout),
        calls_(std::move(calls)),
        results_(calls_.size(), Status()) {
    std::map<std::string_view, size_t> node_indexes;
    for (size_t index = 0; index < calls_.size(); ++index) {
      if (!lookups.get_result(index).is_ok()) {
        results_[index] = lookups.get_result(index);
        continue;
      }
      const auto [entry, is_new] = node_indexes.try_emplace(calls_[index].address, nodes_.size());
      if (is_new) nodes_.push_back({calls_[index].address});
      nodes_[entry->second].call_indexes.push_back(index);
      ++remaining_count_;
    }
  }

  std::vector<Response> wait_for_results() {
    start_batch(nodes_);
    while (remaining_count_ != 0) {
      if (const Status status = runtime_.run(); !status.is_ok()) return {results_.size(), status};
    }
    return std::move(results_);
  }

 private:
  struct Node {
    std::string address;
    std::vector<size_t> call_indexes;
    std::unique_ptr<Channel> channel;
    std::unique_ptr<Timer> timer;
  };

  void start_batch(std::span<Node> remaining_nodes) {
    const size_t count = std::min(remaining_nodes.size(), kNodesPerBatch);
    for (Node& node : remaining_nodes.first(count)) start_calls(node);
    if (count == remaining_nodes.size()) return;
    batch_timer_ = runtime_.start_timer(
        {}, [this, next_nodes = remaining_nodes.subspan(count)] { start_batch(next_nodes); });
  }

  void start_calls(Node& node) {
    node.channel = std::make_unique<Channel>(runtime_, runtime_.get_network().connect(node.address),
                                             settings_, Channel::Handlers{});
    for (const size_t index : node.call_indexes) {
      node.channel->call(std::move(calls_[index].request), {}, [this, index](Response response) {
        results_[index] = std::move(response);
        if (--remaining_count_ == 0) runtime_.stop();
      });
    }
    schedule_timeout_check(node);
  }

  void schedule_timeout_check(Node& node) {
    node.timer = runtime_.start_timer(timeout_.value_or(std::chrono::seconds(1)), [this, &node] {
      if (node.channel->is_closed()) return;
      if (!timeout_ && node.channel->get_silence() < AdminClient::kCallTimeout) {
        return schedule_timeout_check(node);
      }
      node.channel->close(make_error(ErrorCode::kTimeout, "{} did not answer within {} s",
                                     node.address,
                                     to_seconds(timeout_.value_or(AdminClient::kCallTimeout))));
    });
  }

  SystemRuntime& runtime_;
  const Settings& settings_;
  const std::optional<Duration> timeout_;
  std::vector<NodeCall> calls_;
  std::vector<Response> results_;
  size_t remaining_count_ = 0;
  std::vector<Node> nodes_;
  std::unique_ptr<Timer> batch_timer_;
};

// The config may predate a replacement or a resize, which the coordinators announce. The cluster
// map is authoritative for servers; the config substitutes while there is no leader.
std::vector<NodeHealth> list_expected_nodes(const Config& config, const LeaderChannel& leader,
                                            const Result<wire::ClusterStatus>& cluster_status) {
  std::vector<NodeHealth> nodes;
  for (uint32_t index = 0; index < leader.get_coordinator_count(); ++index) {
    nodes.push_back({{Role::kCoordinator, index}, leader.get_addresses()[index], Status()});
  }
  for (const NodeId node : list_configured_nodes(config)) {
    if (node.role == Role::kCoordinator || cluster_status.is_ok()) continue;
    nodes.push_back({node, get_node_config(config, node).address, Status()});
  }
  if (!cluster_status.is_ok()) return nodes;
  for (int index = 0; index < cluster_status->servers_size(); ++index) {
    const wire::ServerEntry& entry = cluster_status->servers(index).entry();
    if (entry.state() == wire::ServerEntry::REMOVED) continue;
    nodes.push_back({{Role::kServer, static_cast<uint32_t>(index)}, entry.address(), Status()});
  }
  return nodes;
}

// The leader has just ordered the status request through the log, so even in an idle cluster each
// coordinator has a new entry to store.
void find_lagging_coordinators(AdminClient& admin, Duration timeout, ClusterHealth& health) {
  const std::optional<NodeId> leader_id = health.find_leader();
  if (!leader_id) return;
  NodeHealth& leader = health.nodes[leader_id->index];
  const uint64_t required_index = leader.status->applied_log_index();
  const auto deadline = std::chrono::steady_clock::now() + kReplicationTimeoutFactor * timeout;
  wire::Message request;
  request.mutable_get_node_status();
  while (true) {
    const auto& indexes = leader.status->stored_log_indexes();
    for (NodeHealth& node : health.nodes) {
      node.is_log_lagging = node.id.role == Role::kCoordinator && node.status.is_ok() &&
                            node.status->is_ready() &&
                            std::cmp_less(node.id.index, indexes.size()) &&
                            indexes[static_cast<int>(node.id.index)] < required_index;
    }
    if (std::ranges::none_of(health.nodes, &NodeHealth::is_log_lagging) ||
        std::chrono::steady_clock::now() >= deadline) {
      return;
    }
    std::this_thread::sleep_for(kReplicationPollInterval);
    const Result<wire::Message> response = admin.call_node(leader.address, request, timeout);
    if (!response.is_ok()) return;
    leader.status = response->node_status();
  }
}

}  // namespace

Result<std::unique_ptr<AdminClient>> AdminClient::create(Config config) {
  CredentialLoader loader = make_credential_loader(config);
  return create(std::move(config), std::move(loader));
}

Result<std::unique_ptr<AdminClient>> AdminClient::create(Config config, CredentialLoader loader) {
  auto runtime = SystemRuntime::create({.credentials = config.credentials,
                                        .log_name = "admin",
                                        .log_level = LogLevel::kError,
                                        .credential_loader = std::move(loader)});
  RETURN_IF_ERROR(runtime);
  return std::unique_ptr<AdminClient>(new AdminClient(std::move(config), *std::move(runtime)));
}

AdminClient::AdminClient(Config config, std::unique_ptr<SystemRuntime> runtime)
    : config_(std::move(config)),
      runtime_(std::move(runtime)),
      cluster_(config_.get_cluster_definition()),
      leader_(*runtime_, cluster_) {}

Result<wire::Message> AdminClient::call_leader(wire::Message request, Duration timeout) {
  std::optional<Result<wire::Message>> result;
  const auto call = sequencer_.call(std::move(request), std::nullopt, [&](Response response) {
    result = take_message(std::move(response));
    runtime_->stop();
  });
  const auto handle_timeout = [&] {
    if (result) return;
    result = make_error(ErrorCode::kTimeout,
                        "the request was not answered within {} s: the coordinators have no "
                        "reachable leader, or it is waiting for servers",
                        to_seconds(timeout));
    runtime_->stop();
  };
  const LookupSet lookups(*runtime_, leader_.get_addresses());
  std::unique_ptr<Timer> timer;
  while (!result) {
    if (!timer && lookups.is_finished()) timer = runtime_->start_timer(timeout, handle_timeout);
    if (Status status = runtime_->run(); !status.is_ok()) result = std::move(status);
  }
  sequencer_.cancel_call(call);
  return *std::move(result);
}

Result<wire::Message> AdminClient::call_node(const std::string& address, wire::Message request,
                                             Duration timeout) {
  return std::move(call_nodes({{address, std::move(request)}}, timeout).front());
}

std::vector<Result<wire::Message>> AdminClient::call_nodes(std::vector<NodeCall> calls,
                                                           std::optional<Duration> timeout) {
  std::vector<Result<wire::Message>> messages;
  for (Response& response : exchange_with_nodes(std::move(calls), timeout)) {
    messages.push_back(take_message(std::move(response)));
  }
  return messages;
}

std::vector<Response> AdminClient::exchange_with_nodes(std::vector<NodeCall> calls,
                                                       std::optional<Duration> timeout) {
  std::vector<std::string> addresses;
  addresses.reserve(calls.size());
  for (const NodeCall& call : calls) addresses.push_back(call.address);
  const LookupSet lookups(*runtime_, addresses);
  while (!lookups.is_finished()) {
    if (const Status status = runtime_->run(); !status.is_ok()) return {calls.size(), status};
  }
  return CallSet(*runtime_, config_.settings, std::move(calls), lookups, timeout)
      .wait_for_results();
}

Result<wire::ClusterStatus> AdminClient::get_cluster_status(Duration timeout) {
  wire::Message request;
  request.mutable_get_cluster_status();
  const auto response = call_leader(std::move(request), timeout);
  RETURN_IF_ERROR(response);
  return response->cluster_status();
}

ClusterHealth AdminClient::get_health(Duration timeout) {
  ClusterHealth health{.cluster_status = get_cluster_status(timeout)};
  health.nodes = list_expected_nodes(config_, leader_, health.cluster_status);
  wire::Message request;
  request.mutable_get_node_status();
  std::vector<NodeCall> calls;
  calls.reserve(health.nodes.size());
  for (const NodeHealth& node : health.nodes) calls.push_back({node.address, request});
  auto responses = call_nodes(std::move(calls), timeout);
  for (size_t index = 0; index < responses.size(); ++index) {
    if (responses[index].is_ok()) {
      health.nodes[index].status = std::move(*responses[index]->mutable_node_status());
    } else {
      health.nodes[index].status = responses[index].status();
    }
  }
  find_lagging_coordinators(*this, timeout, health);
  add_node_details(config_, health);
  health.problems = find_problems(health);
  health.notices = find_notices(health);
  return health;
}

}  // namespace epochstore::cluster
