#include "coordinator/leader/pin_monitor.h"

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

constexpr auto kCheckInterval = std::chrono::seconds(1);
constexpr int kMaxCheckCount = 1024;      // Per response.
constexpr size_t kMaxExpiryCount = 4096;  // In flight.
constexpr size_t kMinRebuildCount = 1024;

}  // namespace

PinMonitor::PinMonitor(LeaderContext& context) : context_(context) { rebuild_queues(); }

PinMonitor::HostKey PinMonitor::make_host_key(uint64_t container, uint64_t credential,
                                              const wire::ProcessIdentity& process) {
  return {container, credential, process.pid_namespace(), process.boot_id(), process.host()};
}

void PinMonitor::queue_pin(uint64_t container, const stored::Pin& pin) {
  queues_[make_host_key(container, pin.credential(), pin.info().holder())].emplace(
      Duration::zero(), pin.info().pin());
  ++queued_count_;
}

// Drops released pins. It runs when the queues have doubled, so its cost per pin is constant.
void PinMonitor::rebuild_queues() {
  queues_.clear();
  queued_count_ = 0;
  for (const auto& [id, container] : context_.state.get_containers()) {
    for (const auto& [pin_id, pin] : container.get_retention().get_pins()) queue_pin(id, pin);
  }
  rebuild_count_ = 2 * queued_count_ + context_.state.get_containers().size() + kMinRebuildCount;
}

void PinMonitor::record_pin(uint64_t container, uint64_t pin) {
  // A later command of the same entry may have released the pin.
  const Container* owner = find_or_null(context_.state.get_containers(), container);
  const stored::Pin* held = owner ? find_or_null(owner->get_retention().get_pins(), pin) : nullptr;
  if (held) queue_pin(container, *held);
  if (queued_count_ >= rebuild_count_) rebuild_queues();
}

void PinMonitor::restore_pins(const stored::RestorePins& report) {
  if (!context_.state.get_lineage().awaits_coordinator(report.coordinator())) return;
  stored::Command command;
  *command.mutable_restore_pins() = report;
  context_.proposer.propose_command(std::move(command), [this, report](const Reply& reply) {
    if (!reply.is_ok()) return;
    context_.increment_metric("salvaged_pins_total", report.lost().entries_size());
    for (const auto& entry : report.lost().entries()) {
      record_pin(entry.container(), entry.pin().info().pin());
    }
  });
}

void PinMonitor::add_pins_to_check(const Principal& principal,
                                   const wire::GetContainerRequest& request,
                                   const Container& container, wire::ContainerInfo& info) {
  const uint64_t credential = principal.access == Access::kCluster ? 0 : principal.credential_id;
  CheckQueue* queue =
      find_or_null(queues_, make_host_key(container.get_id(), credential, request.process()));
  const Duration now = context_.get_time();
  // A check after a refused pin is often the live holder's own, so it does not delay the next one.
  const bool is_opening = request.container() == 0;
  for (size_t count = queue ? queue->size() : 0;
       count > 0 && info.pins_to_check_size() < kMaxCheckCount; --count) {
    if (is_opening && queue->begin()->first > now) return;
    const uint64_t id = queue->extract(queue->begin()).mapped();
    const stored::Pin* pin = find_or_null(container.get_retention().get_pins(), id);
    if (!pin) continue;
    wire::PinInfo& listed = *info.add_pins_to_check() = pin->info();
    listed.mutable_holder()->clear_client_id();
    queue->emplace(is_opening ? now + kCheckInterval : now, id);
  }
}

void PinMonitor::handle_tick() {
  if (proposed_expiry_count_ != 0) return;
  for (const auto& [id, container] : context_.state.get_containers()) expire_pins(container);
}

void PinMonitor::expire_pins(const Container& container) {
  const auto& expiries = container.get_retention().get_pin_table().get_expiries();
  // Age rules run on the uptime too.
  if (!expiries.empty() || !container.get_settings().retain_by_age().rules().empty()) {
    context_.proposer.replicate_uptime();
  }
  for (const auto& [expiry_uptime_ms, pin] : expiries) {
    if (expiry_uptime_ms > context_.get_uptime_ms() || proposed_expiry_count_ == kMaxExpiryCount) {
      return;
    }
    // An absent coordinator may have a renewal, and the expiry would release no epoch.
    const Retention& retention = container.get_retention();
    if (!context_.state.get_lineage().get_awaited_coordinators().empty() &&
        retention.get_hold_epochs().contains(retention.get_pins().at(pin).info().epoch())) {
      continue;
    }
    stored::Command command;
    command.mutable_expire_pin()->set_container(container.get_id());
    command.mutable_expire_pin()->set_pin(pin);
    command.mutable_expire_pin()->set_expiry_uptime_ms(expiry_uptime_ms);
    ++proposed_expiry_count_;
    context_.proposer.propose_command(std::move(command), [this](const Reply& reply) {
      --proposed_expiry_count_;
      if (reply.is_ok()) context_.increment_metric("expired_pins_total");
    });
  }
}

}  // namespace epochstore::coordinator
