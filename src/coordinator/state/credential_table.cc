#include "coordinator/state/credential_table.h"

#include <algorithm>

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
bool is_permitted_after_end(const wire::CredentialInfo& credential, const wire::Message& request) {
  const auto precedes_end = [&](const auto& body) {
    const int index = find_container_index(credential, body.container());
    return index < credential.end_epochs_size() && body.epoch() < credential.end_epochs(index);
  };
  return credential.can_write() &&
         ((request.has_abort_epoch() && precedes_end(request.abort_epoch())) ||
          (request.has_get_epoch() && precedes_end(request.get_epoch())));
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
  if (credentials_.size() >= kMaxCredentialCount) {
    return make_error(ErrorCode::kLimitExceeded, "the cluster has {} credentials, the limit",
                      kMaxCredentialCount);
  }
  if (size_t entry_count = ids.size(); entry_count > 1) {
    for (const auto& [id, other] : credentials_) entry_count += other.containers().size();
    if (entry_count > kMaxContainerEntryCount) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the credentials would list {} containers in all; the limit is {}",
                        entry_count, kMaxContainerEntryCount);
    }
  }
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
  if (credential.expiry_unix_ms() == 0 || credential.is_expired()) return;
  next_expiry_unix_ms_ = std::min(next_expiry_unix_ms_, credential.expiry_unix_ms());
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

void CredentialTable::expire_credentials(uint64_t unix_ms, const Containers& containers,
                                         Changes& changes) {
  if (unix_ms < next_expiry_unix_ms_) return;
  next_expiry_unix_ms_ = UINT64_MAX;
  for (auto& [id, credential] : credentials_) {
    if (credential.expiry_unix_ms() == 0 || credential.is_expired()) continue;
    if (unix_ms >= credential.expiry_unix_ms()) {
      changes.expired_credentials.push_back(id);
      record_end_epochs(containers, credential);
      credential.set_is_expired(true);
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
                                      const Containers& containers) const {
  const CredentialCheck check = make_check(principal, containers);
  if (principal.credential_id < min_id_) {
    return check.make_denial("was issued before the coordinators' log was rebuilt");
  }
  const wire::CredentialInfo* credential = check.credential;
  if (credential && (credential->is_revoked() || credential->is_expired()) &&
      !is_permitted_after_end(*credential, request)) {
    return check.make_denial(credential->is_revoked() ? "is revoked" : "has expired");
  }
  RETURN_IF_ERROR(check.check_permission(request));
  // Deleting a container forgets its revocations, so it must end all of its credentials.
  if (credential || principal.access == Access::kMonitor ||
      containers.contains(principal.container.value)) {
    return {};
  }
  return make_error(ErrorCode::kNotFound, "the container of credential {} was deleted",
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
