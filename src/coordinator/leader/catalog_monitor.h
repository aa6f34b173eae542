#pragma once

#include <map>
#include <set>
#include <tuple>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// Avoids the catalog requests that all processes of a job would repeat: it tells clients
// whether their cached entries are current, and selects the few ranks that send a set of
// declarations. A new leader knows neither, which only causes more traffic.
class CatalogMonitor {
 public:
  explicit CatalogMonitor(const StateMachine& state) : state_(state) {}

  void record_report(const wire::SealReport& report);
  // An accepted loss can remove definitions from any committed epoch.
  void record_accepted_loss(uint64_t container);
  // See JoinEpochResponse.catalog_epoch.
  EpochNumber get_catalog_epoch(uint64_t container, EpochNumber highest_committed_epoch) const;
  // Sets `catalog_epoch` in the description of `container`, or of one of its commits.
  void add_catalog_epoch(uint64_t container, wire::Message& response) const;
  // Returns false if a rank with a lower session has claimed the same declarations. The lowest
  // session is therefore granted by every leader, however requests are lost or repeated.
  bool claim_declarations(const wire::ClaimDeclarationsRequest& request);
  void handle_changes(const Changes& changes);

 private:
  using ClaimKey = std::tuple<EpochId, uint64_t, uint64_t>;  // With the fingerprint.

  const StateMachine& state_;
  // By container: no epoch above it that has committed has changed the catalog.
  std::map<uint64_t, EpochNumber> catalog_epochs_;
  std::set<EpochId> changing_epochs_;  // Undecided, and reported to change the catalog.
  std::map<ClaimKey, uint64_t> lowest_sessions_;
};

}  // namespace epochstore::coordinator
