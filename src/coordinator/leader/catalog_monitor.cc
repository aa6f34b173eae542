#include "coordinator/leader/catalog_monitor.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxClaimCount = 65'536;

}  // namespace

// An epoch commits only after the reports of complete copies, so none of its changes is missed.
void CatalogMonitor::record_report(const wire::SealReport& report) {
  const Container* container = find_or_null(state_.get_containers(), report.container());
  if (container == nullptr || !container->get_open_epochs().contains(report.epoch())) return;
  catalog_epochs_.try_emplace(report.container(), container->get_committed_epoch());
  if (std::ranges::any_of(report.groups(), &wire::SealReport::Group::has_catalog_change)) {
    changing_epochs_.insert({report.container(), report.epoch()});
  }
}

void CatalogMonitor::record_accepted_loss(uint64_t container) {
  const Container* state = find_or_null(state_.get_containers(), container);
  EpochNumber* const catalog_epoch = find_or_null(catalog_epochs_, container);
  if (state == nullptr || catalog_epoch == nullptr) return;
  *catalog_epoch = std::max(*catalog_epoch, state->get_committed_epoch());
}

EpochNumber CatalogMonitor::get_catalog_epoch(uint64_t container,
                                              EpochNumber highest_committed_epoch) const {
  const EpochNumber* epoch = find_or_null(catalog_epochs_, container);
  return epoch != nullptr ? std::min(*epoch, highest_committed_epoch) : highest_committed_epoch;
}

void CatalogMonitor::add_catalog_epoch(uint64_t container, wire::Message& response) const {
  if (response.has_container_info()) {
    wire::ContainerInfo& info = *response.mutable_container_info();
    info.set_catalog_epoch(get_catalog_epoch(info.id(), info.highest_committed_epoch()));
  } else if (response.epoch_info().state() == wire::EpochInfo::COMMITTED) {
    wire::EpochInfo& info = *response.mutable_epoch_info();
    info.set_catalog_epoch(get_catalog_epoch(container, info.epoch()));
  }
}

bool CatalogMonitor::claim_declarations(const wire::ClaimDeclarationsRequest& request) {
  const Container* container = find_or_null(state_.get_containers(), request.container());
  if (container == nullptr || !container->get_open_epochs().contains(request.epoch())) return true;
  if (lowest_sessions_.size() == kMaxClaimCount) lowest_sessions_.clear();
  const ClaimKey key{EpochId{request.container(), request.epoch()}, request.fingerprint_high(),
                     request.fingerprint_low()};
  uint64_t& lowest_session = lowest_sessions_.try_emplace(key, request.session()).first->second;
  lowest_session = std::min(lowest_session, request.session());
  return lowest_session == request.session();
}

void CatalogMonitor::handle_changes(const Changes& changes) {
  for (const AppliedCommit& commit : changes.commits) {
    if (changing_epochs_.contains(commit.id))
      catalog_epochs_[commit.id.container] = commit.id.epoch;
  }
  for (const uint64_t container : changes.containers) {
    if (!state_.get_containers().contains(container)) catalog_epochs_.erase(container);
  }
  for (const EpochId& id : changes.decided_epochs) {
    changing_epochs_.erase(id);
    lowest_sessions_.erase(lowest_sessions_.lower_bound({id, 0, 0}),
                           lowest_sessions_.upper_bound({id, UINT64_MAX, UINT64_MAX}));
  }
}

}  // namespace epochstore::coordinator
