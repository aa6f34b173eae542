#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "coordinator/state/audit_history.h"
#include "coordinator/state/call_table.h"
#include "coordinator/state/container.h"
#include "coordinator/state/credential_table.h"
#include "coordinator/state/lineage.h"
#include "coordinator/state/maintenance_table.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/request_traits.h"
#include "coordinator/state/route_fence.h"
#include "coordinator/state/run_directory.h"

namespace epochstore::coordinator {

// Of stored.proto. VersionedState reads the earlier ones.
inline constexpr uint32_t kFormatVersion = 9;

// After a loss of log entries, new ids start this far above the known ones.
inline constexpr uint64_t kSkippedIdCount = 100'000;

stored::Command make_request_command(const Principal& principal, wire::Message request);

// The state that the Raft log replicates. It is a pure function of the commands applied: each is
// validated here, whatever the leader believed when it proposed it, and time enters only as an
// argument that is in the log too.
class StateMachine {
 public:
  static Result<StateMachine> restore_snapshot(std::string_view snapshot);
  // The result shares the bytes of the group histories, which are most of a large state.
  BufferList encode_snapshot() const;

  // Returns one reply per command. Adds a revision if servers must record the entry.
  std::vector<Reply> apply_entry(const stored::LogEntry& entry, Changes& changes);
  // See consensus::LogListener.
  void apply_majority_restart(uint64_t leadership);
  // The steps of apply_entry(), for tests.
  void advance_uptime(uint64_t uptime_ms) { uptime_ms_ = std::max(uptime_ms_, uptime_ms); }
  void set_outage_ms(uint64_t outage_ms) {
    outage_ms_ = std::clamp(outage_ms, outage_ms_, uptime_ms_);
  }
  Reply apply_command(const stored::Command& command, uint64_t unix_ms, Changes& changes,
                      uint64_t leadership = 0);

  // Checks that `principal` may send `request`.
  Status authorize_request(const Principal& principal, const wire::Message& request) const;
  bool covers_container(const Principal& principal, uint64_t container) const {
    return principal.access == Access::kCluster ||
           credentials_.covers_container(principal, container, containers_);
  }
  // The name of the container that `request` concerns, or empty.
  std::string find_container_name(const wire::Message& request) const;
  // Empty for an unknown credential.
  std::string find_credential_label(uint64_t id) const;
  // Whether the witness has installed the group's last write in every container.
  bool is_complete(GroupId group, const stored::Witness& witness) const;

  uint64_t get_uptime_ms() const { return uptime_ms_; }
  uint64_t get_outage_ms() const { return outage_ms_; }
  const Membership& get_membership() const { return membership_; }
  const MaintenanceTable& get_maintenance() const { return maintenance_; }
  // The runs that a takeover spares if it replaces the contents, since their own processes ask.
  RunTable::RunSet list_calling_runs(const Container& container,
                                     const wire::TakeOverRequest& request) const;
  const RunDirectory& get_run_directory() const { return run_directory_; }
  const stored::Timers& get_timers() const { return timers_; }
  const std::map<uint64_t, Container>& get_containers() const { return containers_; }
  Result<const Container*> get_container(uint64_t id) const;
  // Checks all of the request but its layout.
  Status check_creation(const wire::CreateContainerRequest& request) const;
  Result<const Container*> get_container_by_name(const std::string& name) const;
  // Null if the epoch is not undecided.
  const OpenEpoch* find_open_epoch(EpochId id) const;
  const Lineage& get_lineage() const { return lineage_; }
  const wire::LogRevision& get_revision() const { return lineage_.get_revision(); }
  wire::LogPosition get_position() const;
  uint64_t get_min_credential() const { return credentials_.get_min_id(); }
  uint64_t get_next_credential() const { return credentials_.get_next_id(); }
  // Whether an entry with this time may change whether some credential is expired.
  bool needs_expiry_update(uint64_t unix_ms) const {
    return credentials_.needs_expiry_update(unix_ms, allows_protocol_9(membership_.get_map()));
  }
  uint64_t get_next_container() const { return next_container_; }
  const std::map<uint64_t, wire::CredentialInfo>& get_credentials() const {
    return credentials_.get_credentials();
  }
  const AuditHistory& get_audit_history() const { return audit_history_; }

 private:
  bool creates_existing_name(const wire::Message& request) const;
  Reply apply_request(const stored::Request& request, ApplyContext& context);
  // Returns the reply to a request whose call must not apply.
  std::optional<Reply> admit_call(const wire::Message& request, const ApplyContext& context);
  // Also adds the audit record.
  Reply apply_admitted_request(const stored::Request& command, const RequestTraits& traits,
                               ApplyContext& context);
  Reply apply_cluster_request(const stored::Request& command, ApplyContext& context);
  Reply apply_container_request(const wire::Message& request, ApplyContext& context);
  Status register_server(const stored::RegisterServer& command);
  void release_held_epochs_if_due(ApplyContext& context);
  void restore_pins(const stored::RestorePins& command, ApplyContext& context);
  Status apply_leader_command(const stored::Command& command, ApplyContext& context);

  Result<Container*> get_mutable_container(uint64_t id);
  Result<wire::ContainerInfo> create_container(const wire::CreateContainerRequest& request,
                                               ApplyContext& context);
  Status check_new_name(const std::string& name) const;
  Status update_container(Container& container, const wire::UpdateContainerRequest& request,
                          ApplyContext& context);
  Result<wire::TakeOverResponse> take_over(Container& container,
                                           const wire::TakeOverRequest& request,
                                           ApplyContext& context);
  Status check_no_lost_pins(const Container& container) const;
  Status delete_container(const Container& container, ApplyContext& context);
  Status replace_original(Container& copy, ApplyContext& context);

  Lineage lineage_;
  Membership membership_;
  MaintenanceTable maintenance_;
  RunDirectory run_directory_;
  stored::Timers timers_;
  std::map<uint64_t, Container> containers_;
  std::map<std::string, uint64_t> container_ids_;
  uint64_t next_container_ = 1;
  CredentialTable credentials_;
  AuditHistory audit_history_;
  uint64_t uptime_ms_ = 0;
  uint64_t outage_ms_ = 0;
  RouteFence route_fence_;
  CallTable calls_;
};

}  // namespace epochstore::coordinator
