#pragma once

#include <limits>
#include <map>
#include <memory>
#include <vector>

#include "coordinator/state/container.h"
#include "coordinator/test_messages.h"
#include "protocol/directive_cache.h"
#include "protocol/map_delta.h"
#include "protocol/packed_map.h"
#include "protocol/rpc/leader_search.h"
#include "protocol/seal_report.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::coordinator {

// The control protocol of a storage server, over sets of batch numbers in container 1.
class TestServer {
 public:
  using Servers = std::vector<std::unique_ptr<TestServer>>;

  std::map<std::pair<EpochNumber, uint32_t /*group*/>, Batches> batches;
  std::map<uint32_t /*group*/, EpochNumber> installed;
  bool reports_seals = true;
  bool reports_progress = false;
  bool can_transfer = true;
  bool can_repair = true;
  bool is_full = false;
  bool installs_late = false;  // Reports durable_through one heartbeat late.
  bool reports_container = true;
  uint64_t max_reported_map_version = std::numeric_limits<uint64_t>::max();
  uint64_t capacity_bytes = 0;        // Each retained epoch takes 1,000 bytes per group.
  bool has_small_old_epochs = false;  // All but the newest take one byte instead.
  uint64_t drive_bytes = 0;           // Reported at a start.
  ServerLocation location;            // The same.
  uint64_t live_bytes_per_group = 0;
  std::set<uint32_t> empty_groups;  // These have no live bytes.
  std::string catalog_conflict;
  std::string repair_error;
  wire::ClusterMap map;
  wire::ContainerDirective container;

  TestServer(simulation::SimulatedNode& node, const ClusterDefinition& cluster, uint32_t id,
             const Servers& peers)
      : node_(node), cluster_(cluster), id_(id), peers_(peers) {
    start_process();
  }

  simulation::SimulatedNode& get_node() { return node_; }

  void stop_process() {
    node_.crash(simulation::CrashKind::kProcess);
    leader_.reset();
    timer_.reset();
  }

  void start_process() {
    if (!node_.is_alive()) node_.restart();
    nonce_ = node_.generate_random();
    leader_ = std::make_unique<LeaderSearch>(
        node_, cluster_,
        LeaderSearch::Handlers{
            .on_move = [this] { register_server(); },
            .on_message = [this](const Envelope& envelope) { apply_directive(envelope); },
            .on_refusal = [](const Status& refusal) { FAIL() << refusal.to_string(); }});
    register_server();
    send_heartbeat();
  }

 private:
  void register_server() {
    is_registered_ = false;
    leader_->call(parse_text("register_server <server: {} start_nonce: {} drive_bytes: {} "
                             "address: '{}' failure_domain: '{}'>",
                             id_, nonce_, drive_bytes, location.address, location.failure_domain),
                  [this](const Response& response) {
                    is_registered_ = response.is_ok();
                    if (is_registered_) apply_directive(*response);
                  });
  }

  void apply_directive(const Envelope& envelope) {
    wire::Directive directive = envelope.message.directive();
    ASSERT_TRUE(cache_.expand_directive(directive));
    if (directive.has_map()) map = unpack_map(directive.map());
    for (const wire::GroupLayout& layout : directive.map_delta().added_layouts()) {
      while (count_groups(map) < decode_layout(layout).get_end_group()) map.add_groups();
    }
    if (directive.has_map_delta()) apply_map_delta(directive.map_delta(), map);
    map.clear_packed_groups();
    if (!directive.containers().empty()) {
      wire::ContainerDirective entry = directive.containers(0);
      if (entry.omits_groups()) *entry.mutable_groups() = container.groups();
      container = entry;
    }
    revision_ = directive.revision().number();
    if (directive.has_map() || directive.has_map_delta() || !directive.containers().empty() ||
        directive.requests_revision_record()) {
      send_report(false);
    }
  }

  void send_heartbeat() {
    if (is_registered_) send_report(true);
    timer_ = node_.start_timer(cluster_.settings.heartbeat_interval, [this] { send_heartbeat(); });
  }

  bool is_reachable() const { return node_.is_alive() && !node_.is_paused(); }

  // Returns whether the replica is complete through the highest committed epoch.
  bool install_commits(uint32_t group) {
    const auto history = std::ranges::find(container.groups(), group, &wire::GroupHistory::group);
    if (history == container.groups().end()) return true;
    for (const auto& commit : history->digests()) {
      if (installed[group] < history->digest_floor()) break;
      if (commit.epoch() <= installed[group]) continue;
      if (compute_digest(batches[{commit.epoch(), group}]) != decode_digest(commit.digest())) break;
      installed[group] = commit.epoch();
    }
    const EpochNumber last_written = get_last_written(*history);
    for (const wire::Member& member : map.groups(group).members()) {
      if (!can_transfer || member.server() >= peers_.size()) continue;
      TestServer& peer = *peers_[member.server()];
      if (peer.is_reachable() && peer.installed[group] >= last_written) {
        installed[group] = std::max(installed[group], last_written);
      }
    }
    return installed[group] >= last_written;
  }

  void fill_seal_report(const wire::SealOrder& order, wire::SealReport::Group& report) {
    Batches& held = batches[{order.epoch(), report.group()}];
    for (const wire::RepairOrder& repair : order.repairs()) {
      if (repair.group() != report.group() || is_full || !can_repair) continue;
      bool is_finished = true;
      for (const uint32_t source : repair.sources()) {
        TestServer& peer = *peers_[source];
        is_finished &= peer.is_reachable();
        if (peer.is_reachable()) held.merge(Batches(peer.batches[{order.epoch(), repair.group()}]));
      }
      if (is_finished) report.set_finished_repair_attempt(repair.attempt());
    }
    *report.mutable_digest() = encode_digest(compute_digest(held));
    report.set_catalog_conflict(catalog_conflict);
    if (is_full) *report.mutable_error() = encode_error({ErrorCode::kNoSpace, "full"});
  }

  // Per group, as report_space() has them.
  uint64_t count_uncharged_bytes() const {
    if (capacity_bytes == 0) return 0;
    return container.uncharged_epochs().size() * uint64_t{has_small_old_epochs ? 0U : 1000U};
  }

  void report_space(wire::ContainerReport& report) const {
    report.set_checkpoint_bytes(uint64_t{1000} * report.groups_size());
    report.set_max_checkpoint_bytes(report.checkpoint_bytes());
    for (const EpochNumber epoch : container.retained_epochs()) {
      auto& entry = *report.add_retained_bytes();
      entry.set_epoch(epoch);
      entry.set_byte_count(has_small_old_epochs && epoch < container.highest_committed_epoch()
                               ? 1
                               : report.checkpoint_bytes());
    }
  }

  void send_report(bool is_heartbeat) {
    wire::Message message;
    wire::ServerReport& report = *message.mutable_server_report();
    report.set_is_heartbeat(is_heartbeat);
    report.set_recorded_revision(revision_);
    report.set_map_version(std::min(map.version(), max_reported_map_version));
    report.set_progress_counter(progress_counter_ += reports_progress);
    wire::ContainerReport& progress = *report.add_containers();
    progress.set_container(1);
    *progress.mutable_uncharged_epochs() = container.uncharged_epochs();
    for (int index = 0; reports_seals && index < container.seals_size(); ++index) {
      *report.add_seals() = parse_text<wire::SealReport>("container: 1 epoch: {} base_epoch: {}",
                                                         container.seals(index).epoch(),
                                                         container.highest_committed_epoch());
    }
    wire::ReplicaSizes sizes;
    for (int group = 0; group < map.groups_size(); ++group) {
      const wire::Member* member = find_member(map.groups(group), ServerId(id_));
      if (!member) {
        installed.erase(group);
        continue;
      }
      if (container.info().has_layout() &&
          !decode_layout(container.info().layout()).contains_group(GroupId(group))) {
        continue;
      }
      const bool is_complete = install_commits(group);
      auto& entry = *progress.add_groups();
      entry.set_group(group);
      progress.set_last_assignment(std::max(progress.last_assignment(), member->assignment()));
      entry.set_repair_error(repair_error);
      const uint64_t live_bytes = empty_groups.contains(group) ? 0 : live_bytes_per_group;
      sizes.add_groups(group);
      sizes.add_charged_bytes(live_bytes - std::min(live_bytes, count_uncharged_bytes()));
      progress.set_live_bytes(progress.live_bytes() + live_bytes);
      entry.set_durable_through(installs_late ? previously_installed_[group] : installed[group]);
      sizes.add_installed_epochs(entry.durable_through());
      for (int index = 0; index < report.seals_size(); ++index) {
        wire::SealReport::Group seal;
        seal.set_group(group);
        seal.set_assignment(member->assignment());
        seal.set_is_complete(is_complete);
        fill_seal_report(container.seals(index), seal);
        add_seal_entry(std::move(seal), *report.mutable_seals(index));
      }
    }
    progress.set_replica_sizes(sizes.SerializeAsString());
    if (is_heartbeat) previously_installed_ = installed;
    report.set_capacity_bytes(capacity_bytes);
    report.set_available_bytes(capacity_bytes);
    if (capacity_bytes != 0) report_space(progress);
    if (!reports_container) report.clear_containers();
    report.set_unix_ms(node_.get_unix_milliseconds());
    if (is_heartbeat) {
      leader_->call(std::move(message), [](const Response&) {});
    } else {
      leader_->send(std::move(message));
    }
  }

  simulation::SimulatedNode& node_;
  const ClusterDefinition& cluster_;
  const uint32_t id_;
  const Servers& peers_;
  DirectiveCache cache_;
  uint64_t nonce_ = 0;
  uint64_t revision_ = 0;
  bool is_registered_ = false;
  uint64_t progress_counter_ = 0;
  std::map<uint32_t, EpochNumber> previously_installed_;
  std::unique_ptr<LeaderSearch> leader_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore::coordinator
