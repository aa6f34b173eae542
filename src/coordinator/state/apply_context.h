#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/state/certificates.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/open_epoch.h"
#include "protocol/cluster_version.h"
#include "protocol/permissions.h"

namespace epochstore::coordinator {

struct EpochId {
  uint64_t container = 0;
  EpochNumber epoch = 0;

  auto operator<=>(const EpochId&) const = default;
};

using SnapshotId = std::pair<uint64_t /*container*/, std::string /*name*/>;

struct AppliedCommit {
  EpochId id;
  EpochNumber base_epoch = 0;
  CommitCopies copies;
};

// What applying log entries changed, for the leader to act on.
struct Changes {
  // Every server has to learn of this change at once.
  void broadcast_container(uint64_t id) {
    containers.insert(id);
    broadcast_containers.insert(id);
  }

  std::set<uint64_t> containers;  // Deleted, or their directives differ other than by a seal.
  std::set<ServerId> servers;     // They joined or left a group, or became witnesses.
  std::set<uint64_t> broadcast_containers;  // A subset of `containers`.
  std::set<uint64_t> pinned_containers;     // They have a new pin.
  std::set<uint64_t> snapshot_containers;   // Those of `containers` with all new named snapshots.
  std::set<SnapshotId> snapshots;           // Created, locked or deleted in `containers`.
  std::set<uint64_t> published_containers;
  std::set<uint64_t> trimmed_containers;  // Their publication released epochs.
  std::vector<EpochId> sealed_epochs;
  std::vector<EpochId> decided_epochs;
  std::vector<AppliedCommit> commits;
  std::vector<OpenEpoch> closed_epochs;  // Their state, so that the caller chooses when to free it.
  std::vector<uint64_t> revoked_credentials;
  std::vector<uint64_t> expired_credentials;
  std::vector<uint64_t> credentials;  // Issued, or given another lifetime.
  std::vector<wire::AuditRecord> audit_records;
  bool has_pin_change = false;  // A pin was added or renewed.
};

struct ApplyContext {
  bool allows_protocol_9() const { return epochstore::allows_protocol_9(membership.get_map()); }

  uint64_t unix_ms = 0;
  uint64_t uptime_ms = 0;   // See stored::LogEntry.
  uint64_t outage_ms = 0;   // Likewise.
  uint64_t leadership = 0;  // Likewise.
  uint64_t revision = 0;    // The number of the one that the entry makes, if it makes one.
  Principal principal;
  bool is_log_unconfirmed = false;  // See stored::Request.
  const stored::Observation* observation = nullptr;
  const stored::SpaceLimit* space_limit = nullptr;
  const wire::Deferral* deferral = nullptr;
  const Membership& membership;
  Changes& changes;
};

}  // namespace epochstore::coordinator
