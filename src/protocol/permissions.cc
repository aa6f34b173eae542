#include "protocol/permissions.h"

#include <fmt/ranges.h>

#include <span>

#include "common/error.h"
#include "protocol/data/catalog.h"

namespace epochstore {
namespace {

using wire::Message;

constexpr Permission kAnyCredential{true, true, true};
constexpr Permission kReaders{.allows_read_write = true, .allows_read_only = true};
constexpr Permission kWriters{.allows_read_write = true};
constexpr Permission kAuditedWriters{.allows_read_write = true, .is_audited = true};
constexpr Permission kMonitors{.allows_monitor = true};
constexpr Permission kClusterKey{};
constexpr Permission kAuditedClusterKey{.is_audited = true};

constexpr size_t kMaxNamedContainerCount = 3;

std::string describe_credential(const CredentialCheck& check) {
  const uint64_t id = check.principal.credential_id;
  if (!check.credential || check.credential->label().empty()) {
    return fmt::format("credential {}", id);
  }
  return fmt::format("credential {} (id {})", quote_text(check.credential->label()), id);
}

// Empty if the credential has no known container.
std::string describe_containers(const CredentialCheck& check) {
  std::span<const uint64_t> ids;
  if (check.credential) {
    ids = std::span(check.credential->containers().data(), check.credential->containers().size());
  } else if (check.principal.container.value != 0) {
    ids = std::span(&check.principal.container.value, 1);
  }
  if (ids.empty()) return "";
  std::vector<std::string> names;
  for (const uint64_t id : ids.first(std::min(ids.size(), kMaxNamedContainerCount))) {
    const std::string* name = check.find_container_name(id);
    names.push_back(name ? quote_text(*name) : std::to_string(id));
  }
  if (names.size() < ids.size()) {
    names.push_back(fmt::format("and {} more", ids.size() - names.size()));
  }
  return fmt::format("container{} {}", ids.size() == 1 ? "" : "s", fmt::join(names, ", "));
}

}  // namespace

std::optional<Permission> find_permission(Message::BodyCase type) {
  switch (type) {
    case Message::kPing:
    case Message::kGetClusterMap:
    case Message::kGetContainer:
    case Message::kGetEpoch:
    case Message::kGetLogPosition:
    case Message::kListContainerDetails:
    case Message::kListContainers:
    case Message::kListEpochs:
    case Message::kListPins:
      return kAnyCredential;

    case Message::kGetClusterStatus:
    case Message::kGetNodeStatus:
      return kMonitors;

    case Message::kAcquirePin:
    case Message::kEndCalls:
    case Message::kHeartbeat:
    case Message::kList:
    case Message::kPrunePins:
    case Message::kRead:
    case Message::kReleasePin:
    case Message::kRenewPin:
    case Message::kVerify:
    case Message::kWaitForEpoch:
      return kReaders;

    case Message::kAbortEpoch:
    case Message::kCheckConflict:
    case Message::kClaimDeclarations:
    case Message::kEndRun:
    case Message::kFinishEpoch:
    case Message::kJoinEpoch:
    case Message::kRecordNameDigest:
    case Message::kWrite:
    case Message::kWriteCredit:
      return kWriters;

    case Message::kCreateNamedSnapshot:
    case Message::kDeleteNamedSnapshot:
    case Message::kTakeOver:
      return kAuditedWriters;

    // Queries, and the traffic between nodes.
    case Message::kConsensus:
    case Message::kCountBatches:
    case Message::kGetInventory:
    case Message::kListCredentials:
    case Message::kListLosses:
    case Message::kOpenTransfer:
    case Message::kReadFragments:
    case Message::kReadTransfer:
    case Message::kRegisterServer:
    case Message::kRelayRequests:
    case Message::kServerReport:
    case Message::kWatchLeader:
    case Message::kAcceptLoss:  // The update_container that accompanies it is audited.
      return kClusterKey;

    case Message::kAddLayout:
    case Message::kAddServer:
    case Message::kCreateContainer:
    case Message::kDeleteContainer:
    case Message::kFinalizeUpgrade:
    case Message::kInstallLog:
    case Message::kIssueCredential:
    case Message::kLockNamedSnapshot:
    case Message::kRenewCredential:
    case Message::kReplaceCoordinators:
    case Message::kReplaceOriginal:
    case Message::kRevokeCredential:
    case Message::kSetMaintenance:
    case Message::kSetPlacement:
    case Message::kSetServerState:
    case Message::kUnlockNamedSnapshot:
    case Message::kUpdateContainer:
      return kAuditedClusterKey;

    default:
      return std::nullopt;
  }
}

Permission get_permission(const Message& request) {
  Permission permission = find_permission(request.body_case()).value_or(kAuditedClusterKey);
  // An operator aborts an epoch without being one of its ranks, and releases another client's pin.
  if (request.has_abort_epoch() && !request.abort_epoch().has_rank()) return kAuditedClusterKey;
  if (request.has_release_pin()) permission.is_audited = request.release_pin().client_id() == 0;
  // These forms change nothing.
  if ((request.has_install_log() && !request.install_log().is_last()) ||
      (request.has_replace_coordinators() && request.replace_coordinators().ByteSizeLong() == 0)) {
    return kClusterKey;
  }
  return permission;
}

std::string get_request_name(uint32_t type) {
  const auto* field = Message::descriptor()->FindFieldByNumber(static_cast<int>(type));
  return field ? field->name() : fmt::format("message type {}", type);
}

Status CredentialCheck::check_permission(const Message& request) const {
  const Permission permission = get_permission(request);
  const Access access = principal.access;
  if ((access == Access::kReadWrite && permission.allows_read_write) ||
      (access == Access::kReadOnly && permission.allows_read_only) ||
      (access == Access::kMonitor && permission.allows_monitor)) {
    return {};
  }
  return make_denial(
      fmt::format("does not permit {}, which needs {}", get_request_name(request.body_case()),
                  permission.allows_read_only    ? "a container's credential"
                  : permission.allows_read_write ? "read-write access"
                  : permission.allows_monitor    ? "the cluster key or a monitoring credential"
                                                 : "the cluster key"));
}

Status CredentialCheck::make_denial(std::string_view reason) const {
  const std::string containers = describe_containers(*this);
  return make_error(ErrorCode::kPermissionDenied, "{}{}{} {}", describe_credential(*this),
                    containers.empty() ? "" : " for ", containers, reason);
}

Status CredentialCheck::make_container_denial() const {
  return make_error(ErrorCode::kPermissionDenied, "{} is valid only for {}",
                    describe_credential(*this), describe_containers(*this));
}

}  // namespace epochstore
