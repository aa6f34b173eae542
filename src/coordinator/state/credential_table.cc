#include "coordinator/state/credential_table.h"

#include <algorithm>
#include <ranges>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/state/validation.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {
namespace {

// These bound a server's first directive, which has all credentials.
constexpr size_t kMaxCredentialCount = 1 << 16;
constexpr size_t kMaxContainerEntryCount = 1 << 18;

// Returns the container count if the credential does not list `container`.
int find_container_index(const wire::CredentialInfo& credential, uint64_t container) {
  return static_cast<int>(std::ranges::find(credential.containers(), container) -
                          credential.containers().begin());
}

void record_end_epochs(const CredentialTable::Containers& containers,
                       wire::CredentialInfo& credential) {
  if (!credential.end_epochs().empty()) return;
  for (const uint64_t id : credential.containers()) {
    credential.add_end_epochs(containers.at(id).describe_container().next_epoch());
  }
}

// An epoch can commit after its writer's credential has ended, so the writer may still learn the
// decision, or abort the epoch if it cannot finish.
// Its pins would otherwise take other users' space for good.
bool is_permitted_after_end(const wire::CredentialInfo& credential, const wire::Message& request,
                            bool allows_protocol_9) {
  if (request.has_release_pin() || request.has_prune_pins()) return allows_protocol_9;
  const auto precedes_end = [&](const auto& body) {
    const int index = find_container_index(credential, body.container());
    return index < credential.end_epochs_size() && body.epoch() < credential.end_epochs(index);
  };
  return credential.can_write() &&
         ((request.has_abort_epoch() && precedes_end(request.abort_epoch())) ||
          (request.has_get_epoch() && precedes_end(request.get_epoch())));
}

bool has_ended(const wire::CredentialInfo& credential) {
  return credential.is_revoked() || credential.is_expired();
}

bool holds_pins(const wire::CredentialInfo& credential,
                const CredentialTable::Containers& containers) {
  return std::ranges::any_of(credential.containers(), [&](uint64_t id) {
    return containers.at(id).get_retention().get_pin_table().has_pins_of(credential.id());
  });
}

Status check_limits(size_t credential_count, size_t entry_count) {
  if (credential_count > kMaxCredentialCount) {
    return make_error(ErrorCode::kLimitExceeded, "the cluster has {} credentials, the limit",
                      kMaxCredentialCount);
  }
  if (entry_count <= kMaxContainerEntryCount) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the credentials would list {} containers in all; the limit is {}", entry_count,
                    kMaxContainerEntryCount);
}

}  // namespace

CredentialTable::CredentialTable(const stored::Snapshot& saved)
    : min_id_(saved.min_credential()), next_id_(saved.next_credential()) {
  for (const wire::CredentialInfo& credential : saved.credentials()) {
    note_expiry(credentials_[credential.id()] = credential);
  }
}

void CredentialTable::save_state(stored::Snapshot& saved) const {
  for (const auto& [id, credential] : credentials_) *saved.add_credentials() = credential;
  saved.set_min_credential(min_id_);
  saved.set_next_credential(next_id_);
}

Result<wire::CredentialInfo> CredentialTable::issue_credential(
    const wire::IssueCredentialRequest& request, const Containers& containers,
    ApplyContext& context) {
  if (!request.label().empty()) RETURN_IF_ERROR(validate_name("label", request.label()));
  std::set<uint64_t> ids(request.other_containers().begin(), request.other_containers().end());
  if (request.container() != 0 || !request.is_monitor()) ids.insert(request.container());
  if (request.is_monitor() && (!ids.empty() || request.can_write())) {
    return Status(ErrorCode::kInvalidArgument,
                  "a monitoring credential has no container and cannot write");
  }
  for (const uint64_t id : ids) {
    if (containers.contains(id)) continue;
    return make_error(ErrorCode::kNotFound, "container {} does not exist", id);
  }
  RETURN_IF_ERROR(validate_duration("lifetime_ms", request.lifetime_ms()));
  RETURN_IF_ERROR(make_room(ids.size(), context.allows_protocol_9(), containers));
  wire::CredentialInfo credential;
  RETURN_IF_ERROR(set_lifetime(request.lifetime_ms(), context.unix_ms, credential));
  credential.set_id(next_id_++);
  // A server accepts a principal with a container before it has the record, and so its expiry.
  if (ids.size() == 1 && request.lifetime_ms() == 0) credential.set_container(*ids.begin());
  credential.mutable_containers()->Add(ids.begin(), ids.end());
  credential.set_can_write(request.can_write());
  credential.set_is_monitor(request.is_monitor());
  credential.set_label(request.label());
  credential.set_key_id(request.key_id());
  context.changes.credentials.push_back(credential.id());
  return credentials_[credential.id()] = credential;
}

// Revoked credentials go first, and then those that expired first, since these can be renewed.
Status CredentialTable::make_room(size_t container_count, bool allows_protocol_9,
                                  const Containers& containers) {
  size_t credential_count = credentials_.size() + 1;
  size_t entry_count = container_count;
  const bool counts_entries = container_count > 1;
  if (counts_entries) {
    for (const auto& [id, credential] : credentials_) entry_count += credential.containers().size();
  }
  Status status = check_limits(credential_count, entry_count);
  if (status.is_ok() || !allows_protocol_9) return status;
  std::vector<std::pair<uint64_t /*expiry_unix_ms*/, uint64_t /*id*/>> candidates;
  for (const auto& [id, credential] : credentials_) {
    if (has_ended(credential))
      candidates.emplace_back(credential.is_revoked() ? 0 : credential.expiry_unix_ms(), id);
  }
  std::ranges::sort(candidates);
  std::vector<uint64_t> erased_ids;
  for (const uint64_t id : std::views::values(candidates)) {
    const wire::CredentialInfo& credential = credentials_.at(id);
    if (holds_pins(credential, containers)) continue;
    erased_ids.push_back(id);
    if (counts_entries) entry_count -= credential.containers().size();
    status = check_limits(--credential_count, entry_count);
    if (status.is_ok()) break;
  }
  RETURN_IF_ERROR(status);
  for (const uint64_t id : erased_ids) credentials_.erase(id);
  return {};
}

Result<wire::CredentialInfo> CredentialTable::renew_credential(
    const wire::RenewCredentialRequest& request, ApplyContext& context) {
  const uint64_t id = request.credential();
  wire::CredentialInfo* credential = find_or_null(credentials_, id);
  if (!credential) return make_error(ErrorCode::kNotFound, "credential {} does not exist", id);
  if (credential->is_revoked()) {
    return make_error(ErrorCode::kPermissionDenied, "credential {} is revoked", id);
  }
  if (request.has_lifetime_ms()) {
    RETURN_IF_ERROR(set_lifetime(request.lifetime_ms(), context.unix_ms, *credential));
    context.changes.credentials.push_back(id);
  } else if (credential->is_expired()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "credential {} has expired: renew it with a lifetime (--lifetime)", id);
  }
  if (request.has_key_id()) credential->set_key_id(request.key_id());
  return *credential;
}

Status CredentialTable::set_lifetime(uint64_t lifetime_ms, uint64_t unix_ms,
                                     wire::CredentialInfo& credential) {
  RETURN_IF_ERROR(validate_duration("lifetime_ms", lifetime_ms));
  credential.set_expiry_unix_ms(lifetime_ms == 0 ? 0 : unix_ms + lifetime_ms);
  credential.clear_is_expired();
  credential.clear_end_epochs();
  note_expiry(credential);
  return {};
}

void CredentialTable::note_expiry(const wire::CredentialInfo& credential) {
  if (credential.expiry_unix_ms() == 0) return;
  if (credential.is_expired()) {
    last_expiry_unix_ms_ = std::max(last_expiry_unix_ms_, credential.expiry_unix_ms());
  } else {
    next_expiry_unix_ms_ = std::min(next_expiry_unix_ms_, credential.expiry_unix_ms());
  }
}

Status CredentialTable::revoke_credential(uint64_t id, const Containers& containers,
                                          Changes& changes) {
  wire::CredentialInfo* credential = find_or_null(credentials_, id);
  if (!credential) return make_error(ErrorCode::kNotFound, "credential {} does not exist", id);
  if (credential->is_revoked()) return {};
  changes.revoked_credentials.push_back(id);
  record_end_epochs(containers, *credential);
  credential->set_is_revoked(true);
  return {};
}

void CredentialTable::update_expiries(uint64_t unix_ms, bool allows_protocol_9,
                                      const Containers& containers, Changes& changes) {
  if (!needs_expiry_update(unix_ms, allows_protocol_9)) return;
  next_expiry_unix_ms_ = UINT64_MAX;
  last_expiry_unix_ms_ = 0;
  for (auto& [id, credential] : credentials_) {
    const bool is_due = credential.expiry_unix_ms() != 0 && unix_ms >= credential.expiry_unix_ms();
    if (is_due && !credential.is_expired()) {
      changes.expired_credentials.push_back(id);
      record_end_epochs(containers, credential);
      credential.set_is_expired(true);
    } else if (!is_due && credential.is_expired() && allows_protocol_9) {
      credential.clear_is_expired();
      if (!credential.is_revoked()) credential.clear_end_epochs();
    }
    note_expiry(credential);
  }
}

void CredentialTable::erase_container(uint64_t container) {
  for (auto next = credentials_.begin(); next != credentials_.end();) {
    auto& [id, credential] = *next++;
    const int index = find_container_index(credential, container);
    if (index == credential.containers_size()) continue;
    for (auto* list : {credential.mutable_containers(), credential.mutable_end_epochs()}) {
      if (!list->empty()) list->erase(list->begin() + index);
    }
    if (credential.containers().empty()) credentials_.erase(credential.id());
  }
}

void CredentialTable::replace_container(uint64_t original, uint64_t copy) {
  for (auto& [id, credential] : credentials_) {
    if (credential.container() == original) credential.set_container(copy);
    std::ranges::replace(*credential.mutable_containers(), original, copy);
  }
}

CredentialCheck CredentialTable::make_check(const Principal& principal,
                                            const Containers& containers) const {
  return {principal, find_or_null(credentials_, principal.credential_id),
          [&containers](uint64_t id) {
            const Container* container = find_or_null(containers, id);
            return container ? &container->get_name() : nullptr;
          }};
}

Status CredentialTable::check_request(const Principal& principal, const wire::Message& request,
                                      bool allows_protocol_9, const Containers& containers) const {
  const CredentialCheck check = make_check(principal, containers);
  if (principal.credential_id < min_id_) {
    return check.make_denial("was issued before the coordinators' log was rebuilt");
  }
  const wire::CredentialInfo* credential = check.credential;
  if (credential && has_ended(*credential) &&
      !is_permitted_after_end(*credential, request, allows_protocol_9)) {
    return check.make_denial(credential->is_revoked() ? "is revoked" : "has expired");
  }
  RETURN_IF_ERROR(check.check_permission(request));
  // Deleting a container forgets its revocations, so it must end all of its credentials.
  if (credential) return {};
  if (principal.access == Access::kMonitor || containers.contains(principal.container.value)) {
    return allows_protocol_9 && principal.credential_id < next_id_ ? check.make_denial("has ended")
                                                                   : Status();
  }
  return make_error(ErrorCode::kNotFound,
                    "the container of credential {} was deleted, or the credential has ended",
                    principal.credential_id);
}

bool CredentialTable::covers_container(const Principal& principal, uint64_t container,
                                       const Containers& containers) const {
  if (principal.access == Access::kMonitor || principal.container.value == container) return true;
  const wire::CredentialInfo* credential = find_or_null(credentials_, principal.credential_id);
  if (!credential || std::ranges::count(credential->containers(), container) == 0) return false;
  // A credential's file names the original of a container that `epochstore upgrade` has replaced.
  return principal.container.value == 0 ||
         containers.at(container).get_info().original_id() == principal.container.value;
}

}  // namespace epochstore::coordinator
