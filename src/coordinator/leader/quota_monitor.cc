#include "coordinator/leader/quota_monitor.h"

#include <algorithm>

#include "common/lookup.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {
namespace {

// A tombstone in a batch of its own can take ten times the stored size of a short key, and that of
// an object goes to each of its groups.
constexpr double kDeletionLimitFactor = 16;
constexpr double kDeletionBytesPerGroup = 32 << 10;

std::vector<std::pair<GroupId, EpochNumber>> list_writes(const Container& container,
                                                         EpochNumber min_epoch) {
  std::vector<std::pair<GroupId, EpochNumber>> writes;
  for (const GroupHistories::Entry& entry : container.get_histories().get_entries()) {
    if (entry.last_written >= min_epoch) writes.emplace_back(entry.group, entry.last_written);
  }
  return writes;
}

}  // namespace

void QuotaMonitor::record_heartbeat(const Principal& principal,
                                    const wire::HeartbeatRequest& heartbeat) {
  for (const wire::HeartbeatRequest::Epoch& entry : heartbeat.epochs()) {
    const Container* container = find_or_null(context_.state.get_containers(), entry.container());
    if (!container || container->get_settings().quota_bytes() == 0) continue;
    const OpenEpoch* epoch = find_or_null(container->get_open_epochs(), entry.epoch());
    const auto* process =
        epoch ? find_or_null(epoch->get_processes(), heartbeat.client_id()) : nullptr;
    if (!process || process->record.credential() != principal.credential_id) continue;
    Watch& watch = watches_[{entry.container(), entry.epoch()}];
    uint64_t& byte_count = watch.added_bytes_by_client[heartbeat.client_id()];
    if (entry.added_bytes() <= byte_count) continue;
    watch.added_bytes += static_cast<double>(entry.added_bytes() - byte_count);
    byte_count = entry.added_bytes();
  }
}

void QuotaMonitor::record_certified_bytes(EpochId id, uint64_t data_bytes, uint64_t batch_bytes) {
  const Container& container = context_.state.get_containers().at(id.container);
  watches_[id].batch_bytes = batch_bytes;
  watches_[id].certified_bytes = static_cast<double>(
      std::max(data_bytes, context_.state.find_open_epoch(id)->get_added_bytes()));
  if (const auto [entry, is_new] = unreported_usage_.try_emplace(id.container); is_new) {
    entry->second.inherited_writes = list_writes(container, /*min_epoch=*/1);
    entry->second.deadline = context_.get_time() + context_.timeouts.server_failover;
  }
  erase_reported_writes(id.container);
  update_deletion_limit(container);
}

double QuotaMonitor::estimate_used_bytes(uint64_t container) const {
  auto used_bytes = static_cast<double>(space_.estimate_used_bytes(container));
  if (const UnreportedUsage* usage = find_or_null(unreported_usage_, container)) {
    for (const auto& [byte_count, writes] : usage->commits) used_bytes += byte_count;
  }
  return used_bytes;
}

// The quota may have been lowered below the used bytes, which must therefore be known.
void QuotaMonitor::update_deletion_limit(const Container& container) {
  const uint64_t id = container.get_id();
  const uint64_t quota_bytes = container.get_settings().quota_bytes();
  const DeletionLimit* limit = find_or_null(deletion_limits_, id);
  if (limit && limit->quota_bytes == quota_bytes) return;
  deletion_limits_.erase(id);
  if (!unreported_usage_.at(id).inherited_writes.empty()) return;
  const double base_bytes = std::max(static_cast<double>(quota_bytes), estimate_used_bytes(id));
  deletion_limits_[id] = {quota_bytes,
                          kDeletionLimitFactor * base_bytes +
                              kDeletionBytesPerGroup * container.get_layout().group_count};
}

std::optional<std::string> QuotaMonitor::describe_deletion_excess(const Container& container,
                                                                  EpochId id) const {
  const Watch* watch = find_or_null(watches_, id);
  const DeletionLimit* limit = find_or_null(deletion_limits_, id.container);
  if (!watch || watch->batch_bytes == 0 || !limit ||
      limit->quota_bytes != container.get_settings().quota_bytes()) {
    return std::nullopt;
  }
  const uint64_t used_bytes = space_.estimate_used_bytes(id.container);
  if (static_cast<double>(used_bytes) + static_cast<double>(watch->batch_bytes) <= limit->max_bytes)
    return std::nullopt;
  return fmt::format(
      "quota_exceeded: container {} has quota_bytes {} and used_bytes {}, and the deletions and "
      "declarations of epoch {} take {} bytes; the limit of that sum is {:.0f}; delete less per "
      "epoch, or raise the quota with `epochstore container set`",
      quote_text(container.get_name()), limit->quota_bytes, used_bytes, id.epoch,
      watch->batch_bytes, limit->max_bytes);
}

void QuotaMonitor::record_commit(EpochId id) {
  UnreportedUsage* usage = find_or_null(unreported_usage_, id.container);
  const Container* container = find_or_null(context_.state.get_containers(), id.container);
  if (!usage || !container) return;
  const Watch* watch = find_or_null(watches_, id);
  if (!watch || watch->certified_bytes == 0) return;
  usage->commits.emplace_back(watch->certified_bytes, list_writes(*container, id.epoch));
}

void QuotaMonitor::erase_reported_writes(uint64_t container) {
  UnreportedUsage* usage = find_or_null(unreported_usage_, container);
  if (!usage) return;
  const auto erase_reported = [&](Writes& writes) {
    while (!writes.empty() && monitor_.find_epoch_with_copies(container, writes.back().first, 1) >=
                                  writes.back().second) {
      writes.pop_back();
    }
  };
  if (context_.get_time() >= usage->deadline) usage->inherited_writes.clear();
  erase_reported(usage->inherited_writes);
  if (usage->inherited_writes.empty()) usage->inherited_writes.shrink_to_fit();
  for (auto& [byte_count, writes] : usage->commits) erase_reported(writes);
  std::erase_if(usage->commits, [](const auto& commit) { return commit.second.empty(); });
}

bool QuotaMonitor::has_unreported_writes(uint64_t container) const {
  const UnreportedUsage* usage = find_or_null(unreported_usage_, container);
  return usage && !(usage->commits.empty() && usage->inherited_writes.empty());
}

// All sums are lower bounds. The first is exact once all ranks have finished, if they report
// correctly.
double QuotaMonitor::get_added_bytes(EpochId id) const {
  const Watch* watch = find_or_null(watches_, id);
  return std::max(static_cast<double>(context_.state.find_open_epoch(id)->get_added_bytes()),
                  watch ? std::max(watch->added_bytes, watch->certified_bytes) : 0);
}

std::optional<std::string> QuotaMonitor::describe_excess(EpochId id) const {
  const Container& container = context_.state.get_containers().at(id.container);
  const uint64_t quota_bytes = container.get_settings().quota_bytes();
  const double added_bytes = get_added_bytes(id);
  if (quota_bytes == 0) return std::nullopt;
  if (added_bytes == 0) return describe_deletion_excess(container, id);
  const double available_bytes = static_cast<double>(quota_bytes) - added_bytes;
  // The commit of a lower epoch can still free space.
  const bool is_next = id.epoch == container.get_open_epochs().begin()->first;
  if (!is_next && available_bytes >= 0) return std::nullopt;
  const double used_bytes = estimate_used_bytes(id.container);
  const UnreportedUsage* usage = find_or_null(unreported_usage_, id.container);
  if (used_bytes <= available_bytes) {
    if (!usage || usage->inherited_writes.empty()) return describe_deletion_excess(container, id);
    return "waits for the servers to report used_bytes";
  }
  return fmt::format(
      "quota_exceeded: container {} has quota_bytes {} and used_bytes {:.0f}, and epoch {} adds "
      "{}{:.0f} bytes; delete objects or snapshots, lower the retention, or raise the quota with "
      "`epochstore container set`",
      quote_text(container.get_name()), quota_bytes, used_bytes, id.epoch,
      container.get_open_epochs().at(id.epoch).is_sealed() ? "" : "at least ", added_bytes);
}

void QuotaMonitor::handle_tick() {
  std::erase_if(watches_, [this](const auto& entry) {
    return !context_.state.find_open_epoch(entry.first) ||
           context_.state.get_containers().at(entry.first.container).get_settings().quota_bytes() ==
               0;
  });
  const auto has_no_quota = [this](const auto& entry) {
    const Container* container = find_or_null(context_.state.get_containers(), entry.first);
    return !container || container->get_settings().quota_bytes() == 0;
  };
  std::erase_if(unreported_usage_, has_no_quota);
  std::erase_if(deletion_limits_, has_no_quota);
  round_robin_.visit_entries(context_.state.get_containers(), [&](uint64_t /*id*/,
                                                                  const Container& container) {
    if (container.get_settings().quota_bytes() == 0) return size_t{0};
    erase_reported_writes(container.get_id());
    for (const auto& [number, epoch] : container.get_open_epochs()) check_epoch(container, number);
    return container.get_open_epochs().empty() ? 0 : container.get_histories().get_entry_count();
  });
}

bool QuotaMonitor::is_awaiting_analysis(const Container& container) const {
  if (container.get_open_epochs().empty()) return false;
  const Watch* watch = find_or_null(
      watches_, EpochId{container.get_id(), container.get_open_epochs().begin()->first});
  return watch && watch->excess_start_time;
}

// The analysis that the epoch waits for has to follow each release.
void QuotaMonitor::handle_changes(const Changes& changes) {
  for (const AppliedCommit& commit : changes.commits) record_commit(commit.id);
  for (const auto* ids : {&changes.containers, &changes.trimmed_containers}) {
    for (const uint64_t id : *ids) {
      const Container* container = find_or_null(context_.state.get_containers(), id);
      if (container && is_awaiting_analysis(*container)) sessions_.publish_container(id);
    }
  }
}

void QuotaMonitor::check_epoch(const Container& container, EpochNumber epoch) {
  const EpochId id{container.get_id(), epoch};
  Watch& watch = watches_[id];
  const std::optional<std::string> excess = describe_excess(id);
  if (!excess) return watch.excess_start_time.reset();
  const Duration now = context_.get_time();
  if (!watch.excess_start_time) {
    watch.excess_start_time = now;
    sessions_.publish_container(id.container);
  }
  const wire::ContainerSettings& settings = container.get_settings();
  const bool fits_alone = get_added_bytes(id) <= static_cast<double>(settings.quota_bytes());
  const bool is_usage_stale = container.has_unpublished_commit() ||
                              has_unreported_writes(id.container) || !space_.is_analyzed(container);
  const Duration timeout = std::max<Duration>(
      std::chrono::milliseconds(settings.stall_timeout_ms()), context_.timeouts.server_failover);
  const bool may_still_fit = fits_alone && now - *watch.excess_start_time < timeout &&
                             (is_usage_stale || container.get_retention().get_replicated_epoch());
  // An abort that blames no rank is refused only if the epoch is decided.
  if (watch.is_abort_proposed || may_still_fit) return;
  watch.is_abort_proposed = true;
  context_.increment_metric("quota_aborts_total");
  stored::Command command;
  stored::AbortEpoch& abort = *command.mutable_abort_epoch();
  abort.set_container(id.container);
  abort.set_epoch(id.epoch);
  abort.set_reason(*excess + "; " +
                   container.get_retention().describe_holders(/*omits_read_only_pins=*/true));
  context_.proposer.propose_command(std::move(command));
}

}  // namespace epochstore::coordinator
