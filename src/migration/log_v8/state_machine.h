#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "common/bounded_map.h"
#include "migration/log_v8/call_table.h"
#include "migration/log_v8/container.h"
#include "migration/log_v8/lineage.h"
#include "migration/log_v8/membership.h"
#include "migration/log_v8/route_fence.h"
#include "migration/log_v8/run_directory.h"

namespace epochstore::migration::log_v8 {

// Of stored.proto. Every version since 1 is read.
inline constexpr uint32_t kFormatVersion = 8;
constexpr bool is_readable_format(uint32_t version) {
  return version >= 1 && version <= kFormatVersion;
}

// Rewrites an entry of an earlier format so that it applies as it did then.
void upgrade_entry(stored::LogEntry& entry);

// The state that the Raft log replicates. It is a pure function of the commands applied: each is
// validated here, whatever the leader believed when it proposed it, and time enters only as an
// argument that is in the log too.
class StateMachine {
 public:
  static Result<StateMachine> restore_snapshot(std::string_view snapshot);
  std::string save_snapshot() const;

  // Precedes the commands of each log entry. The first entry of a newer format upgrades the state.
  void begin_entry(uint32_t format_version, uint64_t unix_ms, Changes& changes);
  // Applies the upgrade from format version 1 or 2, if the last entry had one of those.
  void end_legacy_formats(uint64_t unix_ms);
  // Call with each entry's uptime_ms, before its commands.
  void advance_uptime(uint64_t uptime_ms) { uptime_ms_ = std::max(uptime_ms_, uptime_ms); }
  void set_outage_ms(uint64_t outage_ms) { outage_ms_ = std::min(outage_ms, uptime_ms_); }
  Reply apply_command(const stored::Command& command, uint64_t unix_ms, Changes& changes,
                      uint64_t leadership = 0);
  // Follows the commands of each log entry. Adds a revision if servers must record the entry.
  void end_entry(uint64_t leadership, const Changes& changes);

  // Checks that `principal` may send `request`.
  Status authorize_request(const Principal& principal, const wire::Message& request) const;
  // Whether the witness has installed the group's last write in every container.
  bool is_complete(GroupId group, const stored::Witness& witness) const;

  Result<const Container*> get_container(uint64_t id) const;
  const wire::LogRevision& get_revision() const { return lineage_.get_revision(); }

 private:
  static constexpr size_t kTokenResultCount = 4096;

  bool creates_existing_name(const wire::Message& request) const;
  Reply apply_request(const stored::Request& request, ApplyContext& context);
  // Returns the reply to a request whose call must not apply.
  std::optional<Reply> admit_call(const wire::Message& request, const ApplyContext& context);
  Reply apply_cluster_request(const wire::Message& request, ApplyContext& context);
  Reply apply_container_request(const wire::Message& request, ApplyContext& context);
  Status register_server(const stored::RegisterServer& command);
  Status apply_leader_command(const stored::Command& command, ApplyContext& context);

  Result<Container*> get_mutable_container(uint64_t id);
  Result<wire::ContainerInfo> create_container(const wire::CreateContainerRequest& request,
                                               ApplyContext& context);
  Status delete_container(const Container& container, ApplyContext& context);
  Result<wire::CredentialInfo> issue_credential(const wire::IssueCredentialRequest& request);
  Result<wire::CredentialInfo> renew_credential(const wire::RenewCredentialRequest& request);
  Status revoke_credential(uint64_t id, ApplyContext& context);

  uint32_t format_version_ = kFormatVersion;  // Of the last entry applied.
  Lineage lineage_;
  std::pair<uint64_t, uint64_t> counters_before_entry_;  // The map version and next_credential_.
  Membership membership_;
  RunDirectory run_directory_;
  stored::Timers timers_;
  std::map<uint64_t, Container> containers_;
  std::map<std::string, uint64_t> container_ids_;
  uint64_t next_container_ = 1;
  std::map<uint64_t, wire::CredentialInfo> credentials_;  // Of the existing containers.
  uint64_t min_credential_ = 0;
  uint64_t next_credential_ = 1;
  uint64_t uptime_ms_ = 0;
  uint64_t outage_ms_ = 0;
  BoundedMap<wire::Message, kTokenResultCount> token_results_;
  RouteFence route_fence_;
  CallTable calls_;
};

}  // namespace epochstore::migration::log_v8
