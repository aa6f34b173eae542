#include "coordinator/query_service.h"

#include <limits>
#include <ranges>

#include "common/lookup.h"
#include "coordinator/leader/replica_problems.h"
#include "coordinator/state/request_traits.h"
#include "protocol/cluster_version.h"
#include "protocol/data/catalog.h"
#include "protocol/problem.h"

namespace epochstore::coordinator {
namespace {

using wire::Message;

constexpr size_t kMaxHeldRequestCount = 1 << 16;  // Per connection.
constexpr size_t kListedDecisionCount = 256;
constexpr size_t kPageBytes = size_t{1} << 20;
constexpr int kMaxDetailsCount = 64;  // Per page. Each visits the reports of all servers.
constexpr uint64_t kMaxId = std::numeric_limits<uint64_t>::max();

std::optional<wire::EpochInfo> describe_lost_epoch(const Lineage& lineage,
                                                   const Container& container,
                                                   const wire::GetEpochRequest& query) {
  if (!query.has_origin()) return std::nullopt;
  std::optional<wire::EpochInfo> info =
      container.describe_lost_epoch(query.epoch(), query.origin());
  // The lineage remembers far more leaderships than a container does.
  const wire::OpeningPosition& position = query.origin().opening_position();
  if (info && info->state() == wire::EpochInfo::UNKNOWN &&
      lineage.remembers_revision(position.next_revision(), position.leadership())) {
    return std::nullopt;
  }
  return info;
}

// A request that waits for an unpublished commit has no answer in the published state.
CommitPublisher::Fallback select_fallback(const Container& container, const Message& request) {
  if (request.get_container().accepts_lower_bound()) return CommitPublisher::Fallback::kLowerBound;
  const bool awaits_commit = request.wait_for_epoch().epoch() > container.get_visible_epoch() ||
                             (request.get_epoch().wait_for_decision() &&
                              container.get_outcomes().get_state(request.get_epoch().epoch()) ==
                                  wire::EpochInfo::COMMITTED);
  return awaits_commit ? CommitPublisher::Fallback::kNone
                       : CommitPublisher::Fallback::kPublishedState;
}

// Until a removed witness is replaced, the others tolerate fewer failures than the groups do.
void describe_witnesses(const wire::ClusterMap& map, wire::ClusterStatus& status) {
  for (const ServerId id : list_witnesses(map)) {
    wire::ClusterStatus::Server& server = *status.mutable_servers(id.value);
    server.set_is_witness(true);
    if (server.entry().state() != wire::ServerEntry::REMOVED) continue;
    *status.add_problems() = make_problem(
        "witness_removed", fmt::format("server-{} is removed, but is still a witness", id),
        "wait, and stop no other server: the leader is replacing it");
  }
}

void describe_legacy_containers(const StateMachine& state, wire::ClusterStatus& status) {
  std::vector<std::string_view> names;
  for (const auto& [id, container] : state.get_containers()) {
    if (container.get_info().last_legacy_epoch() != 0) names.push_back(container.get_name());
  }
  if (names.empty()) return;
  wire::Problem& problem = *status.add_problems() = make_problem(
      "upgrade_required",
      fmt::format("clients cannot open {} containers of a release before 0.3.0 (first: {})",
                  names.size(), quote_text(names.front())),
      "run `epochstore upgrade`");
  problem.set_allows_restart(true);
}

}  // namespace

bool QueryService::HeldRequests::add_request(EpochId id, const Requester& requester) {
  std::set<Key>& keys = by_connection_[requester.connection];
  if (keys.size() >= kMaxHeldRequestCount) return false;
  requests_.insert(*keys.emplace(id, requester.connection, requester.request_id).first);
  return true;
}

std::vector<Requester> QueryService::HeldRequests::take_requests(EpochId first, EpochId last) {
  std::vector<Requester> requesters;
  auto key = requests_.lower_bound({first, 0, 0});
  for (; key != requests_.end() && std::get<0>(*key) <= last; key = requests_.erase(key)) {
    const auto& [id, connection, request_id] = *key;
    requesters.push_back({connection, request_id});
    by_connection_.at(connection).erase(*key);
  }
  return requesters;
}

void QueryService::HeldRequests::erase_connection(ConnectionId connection) {
  const auto keys = by_connection_.extract(connection);
  if (!keys) return;
  for (const Key& key : keys.mapped()) requests_.erase(key);
}

void QueryService::handle_request(const Requester& requester, Message request) {
  // A decision never changes, so even a deposed leader may report one or wait for one.
  if (request.has_get_epoch()) {
    const wire::GetEpochRequest& query = request.get_epoch();
    const Container* container = find_or_null(context_.state.get_containers(), query.container());
    if (container &&
        (container->get_outcomes().get_state(query.epoch()) != wire::EpochInfo::UNKNOWN ||
         (query.wait_for_decision() && container->get_open_epochs().contains(query.epoch()))) &&
        !describe_lost_epoch(context_.state.get_lineage(), *container, query)) {
      answer_request(requester, request);
      return;
    }
  }
  if (request.get_container().name().size() > kMaxNameBytes) {
    request.mutable_get_container()->mutable_name()->resize(kMaxNameBytes + 1);  // Still invalid.
  }
  if (request.get_container().process().ByteSizeLong() > 4 * kMaxNameBytes) {
    request.mutable_get_container()->clear_process();  // No pin has such a holder.
  }
  request.DiscardUnknownFields();
  context_.proposer.order_read([this, requester, request = std::move(request)](Status status) {
    if (status.is_ok()) status = context_.state.authorize_request(requester.principal, request);
    if (!status.is_ok()) {
      context_.audit.record_denial(requester.principal, request.body_case(),
                                   context_.state.find_container_name(request), status);
      context_.connections.send_response(requester, status);
    } else if (context_.connections.is_open(requester.connection)) {
      answer_request(requester, request);
    }
  });
}

void QueryService::answer_request(const Requester& requester, const Message& request) {
  std::optional<Reply> reply;
  uint64_t container_id = 0;
  auto fallback = CommitPublisher::Fallback::kPublishedState;
  if (const auto id = get_request_traits(request)->container; id || request.has_get_container()) {
    const Result<const Container*> container =
        id ? context_.state.get_container(*id)
           : context_.state.get_container_by_name(request.get_container().name());
    if (container.is_ok()) {
      container_id = (*container)->get_id();
      fallback = select_fallback(**container, request);
    }
    reply = container.is_ok() ? query_container(requester, **container, request)
                              : Reply(container.status());
  } else {
    reply = query_cluster(requester.principal, request);
  }
  if (reply) publisher_.send_responses(container_id, {requester}, *std::move(reply), fallback);
}

std::optional<Reply> QueryService::query_container(const Requester& requester,
                                                   const Container& container,
                                                   const Message& request) {
  Message response;
  if (request.has_get_epoch()) {
    if (auto lost =
            describe_lost_epoch(context_.state.get_lineage(), container, request.get_epoch())) {
      *response.mutable_epoch_info() = *std::move(lost);
      return response;
    }
    const EpochNumber epoch = request.get_epoch().epoch();
    if (request.get_epoch().wait_for_decision() && container.get_open_epochs().contains(epoch)) {
      hold_request(decision_requests_, {container.get_id(), epoch}, requester);
      return std::nullopt;
    }
    *response.mutable_epoch_info() = describe_epoch(container, epoch);
    if (request.get_epoch().include_profile()) {
      if (auto profile = profiler_.describe_profile({container.get_id(), epoch})) {
        *response.mutable_epoch_info()->mutable_profile() = *std::move(profile);
      }
    }
  } else if (request.has_list_epochs()) {
    *response.mutable_epoch_list() = list_epochs(container, kListedDecisionCount);
  } else if (request.has_list_pins()) {
    *response.mutable_pin_list() = list_pins(requester.principal, container, request.list_pins());
  } else if (request.wait_for_epoch().epoch() > container.get_committed_epoch()) {
    hold_request(commit_requests_, {container.get_id(), request.wait_for_epoch().epoch()},
                 requester);
    return std::nullopt;
  } else {
    *response.mutable_container_info() = container.describe_container();
    if (request.get_container().include_commit_times()) {
      container.add_commit_times(*response.mutable_container_info());
    }
    if (request.get_container().include_run_openers()) {
      container.get_runs().add_run_openers(*response.mutable_container_info());
    }
    if (request.get_container().include_usage()) {
      monitor_.get_space().describe_usage(*response.mutable_container_info());
    }
    if (request.get_container().has_process()) {
      pins_.add_pins_to_check(requester.principal, request.get_container(), container,
                              *response.mutable_container_info());
    }
  }
  return response;
}

Reply QueryService::query_cluster(const Principal& principal, const Message& request) {
  Message response;
  switch (request.body_case()) {
    case Message::kGetClusterMap:
      return sessions_.make_map_response(request.get_cluster_map());
    case Message::kGetClusterStatus:
      *response.mutable_cluster_status() = monitor_.describe_cluster();
      response.mutable_cluster_status()->set_cluster_version(
          get_cluster_version(context_.get_membership().get_map()));
      describe_witnesses(context_.get_membership().get_map(), *response.mutable_cluster_status());
      for (const auto& [id, container] : context_.state.get_containers()) {
        for (wire::Problem& problem : find_replica_problems(monitor_, container)) {
          *response.mutable_cluster_status()->add_problems() = std::move(problem);
        }
      }
      describe_legacy_containers(context_.state, *response.mutable_cluster_status());
      return response;
    case Message::kListContainers: {
      wire::ContainerList& list = *response.mutable_container_list();
      for (const auto& [id, container] : context_.state.get_containers()) {
        if (!context_.state.covers_container(principal, id)) continue;
        *list.add_containers() = container.describe_container();
      }
      return response;
    }
    case Message::kListContainerDetails:
      *response.mutable_container_details_list() =
          list_container_details(principal, request.list_container_details().first_container());
      return response;
    case Message::kListCredentials: {
      wire::CredentialList& list = *response.mutable_credential_list();
      for (const auto& [id, credential] : context_.state.get_credentials()) {
        *list.add_credentials() = credential;
      }
      return response;
    }
    default:
      return Status(ErrorCode::kInvalidArgument, "the request is not a query");
  }
}

// Requests that a client has cancelled stay held. On a new connection it repeats only the others.
void QueryService::hold_request(HeldRequests& held, EpochId id, const Requester& requester) {
  if (held.add_request(id, requester)) return;
  context_.connections.close_overloaded_connection(requester.connection);
}

void QueryService::handle_changes(const Changes& changes) {
  ConnectionTable& connections = context_.connections;
  for (const uint64_t id : changes.containers) {
    const Result<const Container*> container = context_.state.get_container(id);
    if (!container.is_ok()) {
      connections.send_responses(decision_requests_.take_requests({id, 0}, {id, kMaxId}),
                                 container.status());
      connections.send_responses(commit_requests_.take_requests({id, 0}, {id, kMaxId}),
                                 container.status());
      continue;
    }
    const auto requesters =
        commit_requests_.take_requests({id, 0}, {id, (*container)->get_committed_epoch()});
    if (requesters.empty()) continue;
    Message response;
    *response.mutable_container_info() = (*container)->describe_container();
    publisher_.send_responses(id, requesters, std::move(response));
  }
  for (const EpochId& id : changes.decided_epochs) {
    const auto requesters = decision_requests_.take_requests(id, id);
    if (requesters.empty()) continue;
    Message response;
    *response.mutable_epoch_info() =
        context_.state.get_containers().at(id.container).describe_epoch(id.epoch);
    publisher_.send_responses(id.container, requesters, std::move(response));
  }
}

void QueryService::handle_close(ConnectionId connection) {
  decision_requests_.erase_connection(connection);
  commit_requests_.erase_connection(connection);
}

void QueryService::fail_held_requests(const Status& error) {
  for (HeldRequests* held : {&decision_requests_, &commit_requests_}) {
    for (const Requester& requester : held->take_requests({}, {kMaxId, kMaxId})) {
      context_.connections.send_response(requester, error);
    }
  }
}

wire::EpochInfo QueryService::describe_epoch(const Container& container, EpochNumber epoch) const {
  wire::EpochInfo info = container.describe_epoch(epoch);
  if (info.detail().empty()) info.set_detail(commits_.describe_wait({container.get_id(), epoch}));
  commits_.get_replication().describe_epoch(container, info);
  return info;
}

wire::EpochList QueryService::list_epochs(const Container& container, size_t decision_count) const {
  const auto decided = container.get_outcomes().list_recent_epochs(decision_count);
  std::set<EpochNumber> epochs(decided.begin(), decided.end());
  for (const auto& [number, epoch] : container.get_open_epochs()) epochs.insert(number);
  wire::EpochList list;
  *list.mutable_totals() = container.get_epoch_totals();
  for (const EpochNumber epoch : epochs) *list.add_epochs() = describe_epoch(container, epoch);
  return list;
}

wire::ContainerDetailsList QueryService::list_container_details(const Principal& principal,
                                                                uint64_t first_container) const {
  const auto& containers = context_.state.get_containers();
  wire::ContainerDetailsList list;
  size_t byte_count = 0;
  for (const auto& [id, container] :
       std::ranges::subrange(containers.lower_bound(first_container), containers.end())) {
    if (!context_.state.covers_container(principal, id) || container.has_unpublished_commit())
      continue;
    if (list.details_size() == kMaxDetailsCount || byte_count >= kPageBytes) {
      list.set_next_container(id);
      break;
    }
    wire::ContainerDetailsList::Details details;
    details.set_container(id);
    details.set_used_bytes(monitor_.get_space().estimate_used_bytes(id));
    *details.mutable_epochs() = list_epochs(container, /*decision_count=*/0);
    *details.mutable_pins() = list_pins(principal, container, {});
    byte_count += details.ByteSizeLong();
    if (!details.pins().has_more()) *list.add_details() = std::move(details);
  }
  return list;
}

wire::PinList QueryService::list_pins(const Principal& principal, const Container& container,
                                      const wire::ListPinsRequest& request) const {
  wire::PinList list;
  size_t byte_count = 0;
  const auto add_entry = [&](const wire::PinInfo& info) {
    list.set_has_more(byte_count >= kPageBytes);
    if (!list.has_more()) byte_count += (*list.add_pins() = info).ByteSizeLong();
    return !list.has_more();
  };
  const auto& snapshots = container.get_retention().get_named_snapshots();
  auto snapshot =
      request.after_pin() == 0 ? snapshots.upper_bound(request.after_name()) : snapshots.end();
  while (snapshot != snapshots.end() && add_entry(snapshot->second)) ++snapshot;
  const auto& pins = container.get_retention().get_pins();
  for (auto next = pins.upper_bound(request.after_pin());
       next != pins.end() && add_entry(next->second.info()); ++next) {
    const stored::Pin& pin = next->second;
    wire::PinInfo& info = *list.mutable_pins()->rbegin();
    const auto contact = contacts_.get_contact({pin.credential(), info.holder().client_id()});
    info.set_last_contact_unix_ms(std::max(info.acquire_unix_ms(), contact.unix_ms));
    info.set_can_prune(can_prune_pin(principal, pin));
    // Holders that share a credential tell their pins apart by client_id.
    if (principal.access != Access::kCluster) info.mutable_holder()->clear_client_id();
  }
  const auto retained_bytes = monitor_.get_space().sum_retained_bytes(container.get_id());
  for (wire::PinInfo& info : *list.mutable_pins()) {
    if (const uint64_t* bytes = find_or_null(retained_bytes, info.epoch())) {
      info.set_held_bytes(*bytes);
    }
  }
  return list;
}

}  // namespace epochstore::coordinator
