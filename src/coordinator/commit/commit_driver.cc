#include "coordinator/commit/commit_driver.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

// In the units of RoundRobin. During a rebuild, every epoch has thousands of groups with repairs.
constexpr size_t kDifferingGroupCost = 4;

}  // namespace

CommitDriver::CommitDriver(LeaderContext& context, const LogVerifier& verifier,
                           ServerMonitor& monitor, ServerSessions& sessions, QuotaMonitor& quotas)
    : context_(context),
      verifier_(verifier),
      monitor_(monitor),
      sessions_(sessions),
      quotas_(quotas) {
  std::multimap<uint64_t /*age in ms*/, EpochId, std::greater<>> sealed_epochs;
  const uint64_t unix_ms = context.runtime.get_unix_milliseconds();
  for (const auto& [id, container] : context.state.get_containers()) {
    for (const auto& [number, epoch] : container.get_open_epochs()) {
      if (!epoch.is_sealed()) continue;
      sealed_epochs.emplace(epoch.describe_profile(unix_ms, /*is_queued=*/true).queue_ms(),
                            EpochId{id, number});
    }
  }
  for (const auto& [age_ms, id] : sealed_epochs) enqueue_epoch(id);
}

// With two slots, the servers flush one epoch while the leader decides another.
size_t CommitDriver::get_slot_count() const {
  uint32_t group_count = 1;
  for (const GroupLayout& layout : context_.get_membership().get_layouts()) {
    // A group costs in proportion to its members.
    group_count =
        std::max(group_count, layout.group_count * layout.get_member_count() / kReplicaCount);
  }
  return std::max<size_t>(2, context_.timeouts.max_sealing_group_count / group_count);
}

void CommitDriver::order_seal(EpochId id) {
  EpochProgress& progress = epochs_[id];
  if (progress.scope) return;
  // An earlier leader may have received some finishes. A commit after a deferred one also asks all
  // groups whether their copies are complete.
  const Container& container = context_.state.get_containers().at(id.container);
  if (!progress.is_sealed_early || container.get_retention().get_replicated_epoch()) {
    progress.finishing_groups.add_all_groups();
  }
  progress.scope = std::make_shared<SealScope>(context_.get_membership(), container.get_layout(),
                                               progress.finishing_groups);
  sessions_.publish_container(id.container, progress.scope->servers);
}

// An epoch behind an undecided one cannot use a slot, so it enters the queue once it is the lowest.
// Its seal order costs little meanwhile, since a server processes only a container's lowest two.
void CommitDriver::enqueue_epoch(EpochId id) {
  const Container& container = context_.state.get_containers().at(id.container);
  if (id.epoch != container.get_open_epochs().begin()->first) return order_seal(id);
  EpochProgress& progress = epochs_[id];
  if (std::exchange(progress.has_entered_queue, true)) return;
  queue_.add_epoch(id);
  admit_epochs();
  if (!progress.is_admitted) context_.increment_metric("queued_seals_total");
}

void CommitDriver::admit_epochs() {
  while (const auto id = queue_.admit_epoch(get_slot_count(), context_.get_time())) {
    epochs_.at(*id).is_admitted = true;
    order_seal(*id);
    select_epoch(id->container);
  }
}

void CommitDriver::anticipate_finish(const wire::FinishEpochRequest& request) {
  const EpochId id{request.container(), request.epoch()};
  const OpenEpoch* epoch = context_.state.find_open_epoch(id);
  if (!epoch || epoch->is_sealed() || !epoch->check_finish(request).is_ok()) return;
  EpochProgress& progress = epochs_[id];
  if (!request.has_written_groups()) progress.finishing_groups.add_all_groups();
  for (const GroupId group : view_as_ids<GroupId>(request.written_groups().groups())) {
    progress.finishing_groups.add_group(group);
  }
  for (const auto& rank : request.ranks()) {
    if (!progress.finishing_ranks.insert(rank.rank()).second) continue;
    progress.finishing_digest += decode_digest(rank.digest());
  }
  if (progress.finishing_ranks.size() == epoch->get_writer_count() &&
      !std::exchange(progress.is_sealed_early, true)) {
    context_.increment_metric("early_seals_total");
    enqueue_epoch(id);
  }
}

void CommitDriver::handle_changes(const Changes& changes, bool has_map_changed) {
  if (has_map_changed) {
    for (auto& [id, progress] : epochs_) {
      if (progress.scope) progress.scope->add_servers(context_.get_membership());
    }
  }
  for (const EpochId& id : changes.decided_epochs) {
    if (const ServerMask* servers = find_sealed_servers(id)) sessions_.request_directives(*servers);
    deleter_.add_object(epochs_.extract(id));
    queue_.erase_epoch(id);
  }
  admit_epochs();
  for (const EpochId& id : changes.sealed_epochs) {
    if (context_.state.find_open_epoch(id)) enqueue_epoch(id);
    select_epoch(id.container);
  }
  for (const uint64_t container : changes.containers) select_epoch(container);
  if (!has_map_changed) return;
  for (auto& [container, certification] : certifications_) {
    certification.needs_reports = true;
    schedule_evaluation(container);
  }
}

void CommitDriver::select_epoch(uint64_t id) {
  const Container* container = find_or_null(context_.state.get_containers(), id);
  const bool has_open_epoch = container && !container->get_open_epochs().empty();
  const EpochId lowest{id, has_open_epoch ? container->get_open_epochs().begin()->first : 0};
  if (has_open_epoch && context_.state.find_open_epoch(lowest)->is_sealed()) enqueue_epoch(lowest);
  const EpochProgress* progress = find_or_null(epochs_, lowest);
  if (!progress || !progress->is_admitted || !context_.state.find_open_epoch(lowest)->is_sealed()) {
    if (certifications_.contains(id)) deleter_.add_object(certifications_.extract(id));
    return;
  }
  if (find_certifier(lowest)) return;
  certifications_[id] = {std::make_unique<Certifier>(context_, monitor_, lowest, progress->scope)};
  // A server that got the seal order before the previous commit has reported an older base_epoch.
  sessions_.request_container_directives(id, progress->scope->servers);
  load_reports(id, certifications_[id]);
  schedule_evaluation(id);
}

void CommitDriver::load_reports(uint64_t container, Certification& certification) {
  Certifier& certifier = *certification.certifier;
  for (const auto& [server, report] : epochs_[{container, certifier.get_epoch()}].reports) {
    if (sessions_.is_current(ServerId(server))) certifier.set_report(ServerId(server), report);
  }
  certification.needs_reports = false;
}

Certifier* CommitDriver::find_current_certifier(EpochId id) const {
  Certifier* certifier = find_certifier(id);
  return certifier && !certifications_.at(id.container).needs_reports ? certifier : nullptr;
}

Certifier* CommitDriver::find_certifier(EpochId id) const {
  const Certification* certification = find_or_null(certifications_, id.container);
  if (!certification || certification->certifier->get_epoch() != id.epoch) return nullptr;
  return certification->certifier.get();
}

void CommitDriver::handle_report(ServerId server, wire::SealReport report) {
  const EpochId id{report.container(), report.epoch()};
  if (!context_.state.find_open_epoch(id)) return;
  const auto& kept = epochs_[id].reports[server.value] =
      std::make_shared<const wire::SealReport>(std::move(report));
  if (Certifier* certifier = find_current_certifier(id)) {
    certifier->set_report(server, kept);
    schedule_evaluation(id.container);
  }
}

void CommitDriver::handle_session_end(ServerId server) {
  for (auto& [id, progress] : epochs_) progress.reports.erase(server.value);
  for (auto& [container, certification] : certifications_) {
    if (!certification.needs_reports) certification.certifier->set_report(server, nullptr);
    schedule_evaluation(container);
  }
}

void CommitDriver::handle_tick(bool may_commit) {
  may_commit_ = may_commit;
  if (verifier_.is_log_current()) {
    replication_.handle_tick();
    queue_.end_expired_slots(certifications_.size() / get_slot_count(), context_.get_time());
    admit_epochs();
  }
  context_.runtime.get_metrics().set_gauge("waiting_seals",
                                           static_cast<double>(queue_.get_waiting_count()));
  deferral_planner_.handle_tick();
  for (auto& [container, certification] : certifications_) {
    certification.needs_full_check = true;
    schedule_evaluation(container);
  }
}

ServerMask CommitDriver::select_awaited_servers() const {
  ServerMask servers(context_.get_membership().get_server_count());
  for (const auto& [container, certification] : certifications_) {
    const Certifier& certifier = *certification.certifier;
    if (context_.get_time() - certifier.get_start_time() < context_.settings.heartbeat_interval) {
      continue;
    }
    for (const ServerId server : certifier.get_servers()) servers[server] = true;
  }
  return servers;
}

const ServerMask* CommitDriver::find_sealed_servers(EpochId id) const {
  const EpochProgress* progress = find_or_null(epochs_, id);
  return progress && progress->scope ? &progress->scope->servers : nullptr;
}

void CommitDriver::collect_timers(TimerSet& timers) const {
  for (const auto& [id, progress] : epochs_) {
    // The timeout of an epoch that an earlier leader has admitted pauses in the queue.
    const TimerSet::Key key{stored::Timers::CERTIFICATION, id.container, id.epoch};
    timers.set_elapsed(key, context_.inherited_timers.get_elapsed(key));
  }
  for (const auto& [container, certification] : certifications_) {
    const Certifier& certifier = *certification.certifier;
    timers.set_elapsed({stored::Timers::CERTIFICATION, container, certifier.get_epoch()},
                       certifier.get_total_duration());
  }
}

void CommitDriver::schedule_evaluation(uint64_t container) {
  pending_containers_[container] = true;
  start_evaluation_timer();
}

// Further decisions would only wait for the log, and delay all other commands.
void CommitDriver::start_evaluation_timer() {
  if (timer_ || pending_containers_.empty() || proposed_decision_count_ >= get_slot_count()) return;
  timer_ = context_.runtime.start_timer({}, [this] { evaluate_pending_containers(); });
}

void CommitDriver::evaluate_pending_containers() {
  timer_.reset();
  round_robin_.visit_entries(pending_containers_, [this](uint64_t container, bool& is_pending) {
    if (proposed_decision_count_ >= get_slot_count()) return RoundRobin::kMaxCostPerStep;
    is_pending = false;
    return evaluate_container(container);
  });
  std::erase_if(pending_containers_, [](const auto& entry) { return !entry.second; });
  start_evaluation_timer();
}

size_t CommitDriver::evaluate_container(uint64_t container) {
  Certification* certification = find_or_null(certifications_, container);
  if (!certification || certification->is_decision_proposed || !verifier_.is_log_current())
    return 0;
  Certifier& certifier = *certification->certifier;
  const size_t tally_cost = certifier.get_group_count();
  size_t cost = certifier.get_servers().size();
  if (certification->needs_reports) {
    certifier.reset_reports();
    load_reports(container, *certification);
    cost += tally_cost;
  }
  const bool needs_full_check = std::exchange(certification->needs_full_check, false);
  if (needs_full_check) update_suspicions(container, certifier);
  cost += kDifferingGroupCost * certifier.get_differing_group_count();
  for (const ServerId server : certifier.plan_repairs(needs_full_check)) {
    sessions_.publish_container(container, server);
  }
  std::optional<stored::Command> command = certifier.decide_epoch(may_commit_);
  if (command && command->has_commit_epoch() && update_suspicions(container, certifier)) {
    command = certifier.decide_epoch(may_commit_);
  }
  if (command) {
    const EpochId id{container, certifier.get_epoch()};
    cost += tally_cost;
    if (context_.state.get_containers().at(container).get_settings().quota_bytes() != 0) {
      quotas_.record_certified_bytes(id, certifier.sum_data_bytes(), certifier.sum_batch_bytes());
    }
    if (command->has_commit_epoch() && quotas_.describe_excess(id)) return cost;
    certification->is_decision_proposed = true;
    deferral_planner_.record_group_bytes(container, epochs_[id].reports);
    propose_decision({container, certifier.get_epoch()}, certifier.get_start_time(),
                     *std::move(command));
    return cost;
  }
  // During an overload, suspected servers are mostly late, and further seals would keep them so.
  if (needs_full_check && !monitor_.is_overloaded() && certifier.awaits_only_suspected_servers()) {
    queue_.end_slot({container, certifier.get_epoch()});
  }
  if (context_.get_time() - certifier.get_start_time() >
      context_.settings.lag_timeout * (int64_t{1} << certification->warning_count)) {
    ++certification->warning_count;
    context_.runtime.log(LogLevel::kWarning, "epoch {} of container {} {}", certifier.get_epoch(),
                         container, certifier.describe_wait());
  }
  return cost;
}

bool CommitDriver::update_suspicions(uint64_t container, Certifier& certifier) {
  const SealReports& reports = epochs_[{container, certifier.get_epoch()}].reports;
  bool has_changed = false;
  for (const ServerId server : certifier.get_servers()) {
    if (!certifier.has_suspicion_changed(server)) continue;
    certifier.set_report(server, sessions_.is_current(server) ? reports.at(server.value) : nullptr);
    has_changed = true;
  }
  return has_changed;
}

void CommitDriver::propose_decision(EpochId id, Duration start_time, stored::Command command) {
  auto on_reply = [this, id, start_time,
                   is_commit = command.has_commit_epoch()](const Reply& reply) {
    --proposed_decision_count_;
    start_evaluation_timer();
    if (!reply.is_ok()) {
      context_.increment_metric("refused_decisions_total");
      if (find_certifier(id)) certifications_.at(id.container).is_decision_proposed = false;
    } else if (is_commit) {
      context_.runtime.get_metrics().observe_seconds(
          "certification_seconds",
          std::chrono::duration<double>(context_.get_time() - start_time).count());
    }
  };
  ++proposed_decision_count_;
  context_.proposer.propose_command(std::move(command), std::move(on_reply));
}

void CommitDriver::add_seal_orders(ServerId server, const Container& container,
                                   wire::ContainerDirective& directive) const {
  for (const auto& [number, epoch] : container.get_open_epochs()) {
    const EpochId id{container.get_id(), number};
    const EpochProgress* progress = find_or_null(epochs_, id);
    if (!progress || !progress->scope || !progress->scope->servers[server]) continue;
    wire::SealOrder& order = *directive.add_seals();
    order.set_epoch(number);
    *order.mutable_digest() =
        encode_digest(epoch.is_sealed() ? epoch.get_digest() : progress->finishing_digest);
    if (const Certifier* certifier = find_certifier(id))
      certifier->add_repair_orders(server, order);
  }
}

std::string CommitDriver::describe_wait(EpochId id) const {
  if (const EpochProgress* progress = find_or_null(epochs_, id);
      progress && progress->has_entered_queue && !progress->is_admitted) {
    return fmt::format(
        "waits for its turn among {} finished epochs, of which the leader certifies {} at a time",
        queue_.get_waiting_count(), get_slot_count());
  }
  const Certifier* certifier = find_certifier(id);
  return certifier ? quotas_.describe_excess(id).value_or(certifier->describe_wait())
                   : std::string();
}

}  // namespace epochstore::coordinator
