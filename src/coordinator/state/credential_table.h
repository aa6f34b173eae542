#pragma once

#include <map>

#include "coordinator/state/container.h"
#include "protocol/permissions.h"

namespace epochstore::coordinator {

// The issued credentials, and what each permits. One with an issued id and no record has ended.
class CredentialTable {
 public:
  using Containers = std::map<uint64_t, Container>;

  CredentialTable() = default;
  explicit CredentialTable(const stored::Snapshot& saved);
  void save_state(stored::Snapshot& saved) const;

  Result<wire::CredentialInfo> issue_credential(const wire::IssueCredentialRequest& request,
                                                const Containers& containers,
                                                ApplyContext& context);
  Result<wire::CredentialInfo> renew_credential(const wire::RenewCredentialRequest& request,
                                                ApplyContext& context);
  Status revoke_credential(uint64_t id, const Containers& containers, Changes& changes);
  // With protocol version 9, an earlier time also undoes an expiry, since a clock can jump.
  void update_expiries(uint64_t unix_ms, bool allows_protocol_9, const Containers& containers,
                       Changes& changes);
  bool needs_expiry_update(uint64_t unix_ms, bool allows_protocol_9) const {
    return unix_ms >= next_expiry_unix_ms_ || (allows_protocol_9 && unix_ms < last_expiry_unix_ms_);
  }
  // Also erases the credentials that have no other container.
  void erase_container(uint64_t container);
  void replace_container(uint64_t original, uint64_t copy);

  // These two are not for the cluster key. The first ignores the request's container.
  Status check_request(const Principal& principal, const wire::Message& request,
                       bool allows_protocol_9, const Containers& containers) const;
  bool covers_container(const Principal& principal, uint64_t container,
                        const Containers& containers) const;
  CredentialCheck make_check(const Principal& principal, const Containers& containers) const;

  const std::map<uint64_t, wire::CredentialInfo>& get_credentials() const { return credentials_; }
  uint64_t get_min_id() const { return min_id_; }
  uint64_t get_next_id() const { return next_id_; }

 private:
  // Erases as many ended credentials as the limits require, or none.
  Status make_room(size_t container_count, bool allows_protocol_9, const Containers& containers);
  Status set_lifetime(uint64_t lifetime_ms, uint64_t unix_ms, wire::CredentialInfo& credential);
  void note_expiry(const wire::CredentialInfo& credential);

  std::map<uint64_t, wire::CredentialInfo> credentials_;
  uint64_t min_id_ = 0;  // See wire::Directive::min_credential.
  uint64_t next_id_ = 1;
  uint64_t next_expiry_unix_ms_ = UINT64_MAX;  // No valid credential expires earlier.
  uint64_t last_expiry_unix_ms_ = 0;           // No expired one has a later expiry.
};

}  // namespace epochstore::coordinator
