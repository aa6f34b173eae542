#include "coordinator/commit/commit_driver.h"

#include "common/lookup.h"

namespace epochstore::coordinator {

CommitDriver::CommitDriver(LeaderContext& context, const LogVerifier& verifier,
                           ServerMonitor& monitor, ServerSessions& sessions, QuotaMonitor& quotas)
    : context_(context),
      verifier_(verifier),
      monitor_(monitor),
      sessions_(sessions),
      quotas_(quotas) {
  for (const auto& [id, container] : context.state.get_containers()) select_epoch(id);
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
    sessions_.publish_container(id.container);
  }
}

void CommitDriver::handle_changes(const Changes& changes, bool has_map_changed) {
  for (const EpochId& id : changes.decided_epochs) deleter_.add_object(epochs_.extract(id));
  for (const EpochId& id : changes.sealed_epochs) {
    const EpochProgress* progress = find_or_null(epochs_, id);
    if (!progress || !progress->is_sealed_early) sessions_.publish_container(id.container);
    select_epoch(id.container);
  }
  for (const uint64_t container : changes.containers) select_epoch(container);
  if (!has_map_changed) return;
  for (auto& [container, certification] : certifications_) {
    certification.certifier->reset_reports();
    load_reports(container, *certification.certifier);
  }
}

void CommitDriver::select_epoch(uint64_t id) {
  const Container* container = find_or_null(context_.state.get_containers(), id);
  if (!container || container->get_open_epochs().empty() ||
      !container->get_open_epochs().begin()->second.is_sealed()) {
    if (certifications_.contains(id)) deleter_.add_object(certifications_.extract(id));
    return;
  }
  const EpochId lowest{id, container->get_open_epochs().begin()->first};
  if (find_certifier(lowest)) return;
  certifications_[id] = {std::make_unique<Certifier>(context_, monitor_, lowest)};
  load_reports(id, *certifications_[id].certifier);
}

void CommitDriver::load_reports(uint64_t container, Certifier& certifier) {
  for (const auto& [server, report] : epochs_[{container, certifier.get_epoch()}].reports) {
    if (sessions_.is_current(server)) certifier.set_report(server, &report);
  }
  schedule_evaluation(container);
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
  if (Certifier* certifier = find_certifier(id)) {
    certifier->set_report(server, &kept);
    schedule_evaluation(id.container);
  }
}

void CommitDriver::handle_session_end(ServerId server) {
  for (auto& [id, progress] : epochs_) progress.reports.erase(server);
  for (auto& [container, certification] : certifications_) {
    certification.certifier->set_report(server, nullptr);
    schedule_evaluation(container);
  }
}

void CommitDriver::handle_tick(bool may_commit) {
  may_commit_ = may_commit;
  if (verifier_.is_log_current()) replication_.handle_tick();
  deferral_planner_.handle_tick();
  for (const auto& [container, certification] : certifications_)
    evaluate_container(container, true);
}

Duration CommitDriver::get_longest_wait() const {
  Duration wait{};
  for (const auto& [container, certification] : certifications_)
    wait = std::max(wait, context_.get_time() - certification.certifier->get_start_time());
  return wait;
}

void CommitDriver::collect_timers(TimerSet& timers) const {
  for (const auto& [container, certification] : certifications_) {
    const Certifier& certifier = *certification.certifier;
    timers.set_elapsed({stored::Timers::CERTIFICATION, container, certifier.get_epoch()},
                       certifier.get_total_duration());
  }
}

void CommitDriver::schedule_evaluation(uint64_t container) {
  pending_containers_.insert(container);
  if (timer_) return;
  timer_ = context_.runtime.start_timer({}, [this] {
    timer_.reset();
    for (const uint64_t id : std::exchange(pending_containers_, {})) evaluate_container(id, false);
  });
}

void CommitDriver::evaluate_container(uint64_t container, bool is_tick) {
  Certification* certification = find_or_null(certifications_, container);
  if (!certification || certification->is_decision_proposed || !verifier_.is_log_current()) return;
  Certifier& certifier = *certification->certifier;
  for (const auto& [server, report] : epochs_[{container, certifier.get_epoch()}].reports) {
    if (certifier.has_suspicion_changed(server)) {
      certifier.set_report(server, sessions_.is_current(server) ? &report : nullptr);
    }
  }
  for (const ServerId server : certifier.plan_repairs(is_tick)) {
    sessions_.publish_container(container, server);
  }
  if (std::optional<stored::Command> command = certifier.decide_epoch(may_commit_)) {
    const EpochId id{container, certifier.get_epoch()};
    quotas_.record_certified_bytes(id, certifier.sum_data_bytes());
    if (command->has_commit_epoch() && quotas_.describe_excess(id)) return;
    certification->is_decision_proposed = true;
    deferral_planner_.record_group_bytes(container,
                                         epochs_[{container, certifier.get_epoch()}].reports);
    propose_decision({container, certifier.get_epoch()}, certifier.get_start_time(),
                     *std::move(command));
  } else if (context_.get_time() - certifier.get_start_time() >
             context_.settings.lag_timeout * (int64_t{1} << certification->warning_count)) {
    ++certification->warning_count;
    context_.runtime.log(LogLevel::kWarning, "epoch {} of container {} {}", certifier.get_epoch(),
                         container, certifier.describe_wait());
  }
}

void CommitDriver::propose_decision(EpochId id, Duration start_time, stored::Command command) {
  auto on_reply = [this, id, start_time,
                   commit = command.commit_epoch()](const Reply& reply) mutable {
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
    if (!epoch.is_sealed() && !(progress && progress->is_sealed_early)) continue;
    wire::SealOrder& order = *directive.add_seals();
    order.set_epoch(number);
    *order.mutable_digest() =
        encode_digest(epoch.is_sealed() ? epoch.get_digest() : progress->finishing_digest);
    if (const Certifier* certifier = find_certifier(id))
      certifier->add_repair_orders(server, order);
  }
}

std::string CommitDriver::describe_wait(EpochId id) const {
  const Certifier* certifier = find_certifier(id);
  return certifier ? quotas_.describe_excess(id).value_or(certifier->describe_wait())
                   : std::string();
}

}  // namespace epochstore::coordinator
