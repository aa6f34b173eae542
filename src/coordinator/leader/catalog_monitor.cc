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
  if (container == nullptr) return;
  EpochNumber& catalog_epoch =
      catalog_epochs_.try_emplace(report.container(), container->get_committed_epoch())
          .first->second;
  if (std::ranges::any_of(report.groups(), &wire::SealReport::Group::has_catalog_change)) {
    catalog_epoch = std::max(catalog_epoch, report.epoch());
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
  for (const uint64_t container : changes.containers) {
    if (!state_.get_containers().contains(container)) catalog_epochs_.erase(container);
  }
  for (const EpochId& id : changes.decided_epochs) {
    lowest_sessions_.erase(lowest_sessions_.lower_bound({id, 0, 0}),
                           lowest_sessions_.upper_bound({id, UINT64_MAX, UINT64_MAX}));
  }
}

}  // namespace epochstore::coordinator
