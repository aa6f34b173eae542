#include "coordinator/commit/commit_driver.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {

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
  const size_t group_count = std::max(context_.get_membership().get_group_count(), 1U);
  return std::max<size_t>(2, context_.timeouts.max_sealing_group_count / group_count);
}

void CommitDriver::order_seal(EpochId id) {
  if (!std::exchange(epochs_[id].has_seal_order, true)) sessions_.publish_container(id.container);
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
  for (const EpochId& id : changes.decided_epochs) {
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
  certifications_[id] = {std::make_unique<Certifier>(context_, monitor_, lowest)};
  load_reports(id, certifications_[id]);
  schedule_evaluation(id);
}

void CommitDriver::load_reports(uint64_t container, Certification& certification) {
  Certifier& certifier = *certification.certifier;
  for (const auto& [server, report] : epochs_[{container, certifier.get_epoch()}].reports) {
    if (sessions_.is_current(server)) certifier.set_report(server, &report);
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
  const wire::SealReport& kept = epochs_[id].reports[server] = std::move(report);
  if (Certifier* certifier = find_current_certifier(id)) {
    certifier->set_report(server, &kept);
    schedule_evaluation(id.container);
  }
}

void CommitDriver::handle_session_end(ServerId server) {
  for (auto& [id, progress] : epochs_) progress.reports.erase(server);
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
    certification.needs_all_repairs = true;
    schedule_evaluation(container);
  }
}

Duration CommitDriver::get_longest_wait() const {
  Duration wait{};
  for (const auto& [container, certification] : certifications_)
    wait = std::max(wait, context_.get_time() - certification.certifier->get_start_time());
  return wait;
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
  // A pass that builds or reads every group's tally takes several times as long as other visits.
  const size_t tally_cost = 2 * size_t{context_.get_membership().get_group_count()};
  size_t cost = context_.get_membership().get_server_count();
  if (certification->needs_reports) {
    certifier.reset_reports();
    load_reports(container, *certification);
    cost += tally_cost;
  }
  const auto& reports = epochs_[{container, certifier.get_epoch()}].reports;
  for (const ServerId server : monitor_.get_server_ids()) {
    if (!certifier.has_suspicion_changed(server)) continue;
    certifier.set_report(server, sessions_.is_current(server) ? &reports.at(server) : nullptr);
  }
  for (const ServerId server :
       certifier.plan_repairs(std::exchange(certification->needs_all_repairs, false))) {
    sessions_.publish_container(container, server);
  }
  if (std::optional<stored::Command> command = certifier.decide_epoch(may_commit_)) {
    const EpochId id{container, certifier.get_epoch()};
    cost += tally_cost;
    quotas_.record_certified_bytes(id, certifier.sum_data_bytes());
    if (command->has_commit_epoch() && quotas_.describe_excess(id)) return cost;
    certification->is_decision_proposed = true;
    deferral_planner_.record_group_bytes(container, reports);
    propose_decision({container, certifier.get_epoch()}, certifier.get_start_time(),
                     *std::move(command));
  } else if (context_.get_time() - certifier.get_start_time() >
             context_.settings.lag_timeout * (int64_t{1} << certification->warning_count)) {
    ++certification->warning_count;
    context_.runtime.log(LogLevel::kWarning, "epoch {} of container {} {}", certifier.get_epoch(),
                         container, certifier.describe_wait());
  }
  return cost;
}

void CommitDriver::propose_decision(EpochId id, Duration start_time, stored::Command command) {
  auto on_reply = [this, id, start_time,
                   commit = command.commit_epoch()](const Reply& reply) mutable {
    --proposed_decision_count_;
    start_evaluation_timer();
    if (!reply.is_ok()) {
      context_.increment_metric("refused_decisions_total");
      if (find_certifier(id)) certifications_.at(id.container).is_decision_proposed = false;
    } else if (commit.epoch() != 0) {
      tasks_.spawn(record_commit(std::move(commit)));
      context_.runtime.get_metrics().observe_seconds(
          "certification_seconds",
          std::chrono::duration<double>(context_.get_time() - start_time).count());
    }
  };
  ++proposed_decision_count_;
  context_.proposer.propose_command(std::move(command), std::move(on_reply));
}

// This visits every replica, so it waits until the decision has been sent to the writers.
Task<> CommitDriver::record_commit(stored::CommitEpoch commit) {
  co_await context_.runtime.sleep_for({});
  if (context_.state.get_containers().contains(commit.container())) monitor_.record_commit(commit);
}

void CommitDriver::add_seal_orders(ServerId server, const Container& container,
                                   wire::ContainerDirective& directive) const {
  for (const auto& [number, epoch] : container.get_open_epochs()) {
    const EpochId id{container.get_id(), number};
    const EpochProgress* progress = find_or_null(epochs_, id);
    if (!progress || !progress->has_seal_order) continue;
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
