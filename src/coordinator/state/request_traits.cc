#include "coordinator/state/request_traits.h"

namespace epochstore::coordinator {

std::optional<RequestTraits> get_request_traits(const wire::Message& request) {
  using Message = wire::Message;
  const auto describe_read = [](std::optional<uint64_t> container = {}) {
    return RequestTraits{false, container};
  };
  const auto describe_write = [](std::optional<uint64_t> container = {}) {
    return RequestTraits{true, container};
  };
  switch (request.body_case()) {
    case Message::kConsensus:
    case Message::kReplaceCoordinators:
    case Message::kInstallLog:
    case Message::kGetNodeStatus:
    case Message::kRegisterServer:
    case Message::kServerReport:
    case Message::kWatchLeader:
    case Message::kRelayRequests:
    case Message::kGetClusterStatus:
    case Message::kListCredentials:
    case Message::kGetClusterMap:
    case Message::kListContainerDetails:
    case Message::kListContainers:
    case Message::kHeartbeat:
    case Message::kGetLogPosition:
      return describe_read();
    case Message::kGetContainer:
      if (request.get_container().container() == 0) return describe_read();
      return describe_read(request.get_container().container());
    case Message::kGetEpoch:
      return describe_read(request.get_epoch().container());
    case Message::kListEpochs:
      return describe_read(request.list_epochs().container());
    case Message::kWaitForEpoch:
      return describe_read(request.wait_for_epoch().container());
    case Message::kListPins:
      return describe_read(request.list_pins().container());
    case Message::kClaimDeclarations:
      return describe_read(request.claim_declarations().container());
    case Message::kAcquirePin:
      return describe_write(request.acquire_pin().container());
    case Message::kReleasePin:
      return describe_write(request.release_pin().container());
    case Message::kRenewPin:
      return describe_write(request.renew_pin().container());
    case Message::kPrunePins:
      return describe_write(request.prune_pins().container());
    case Message::kTakeOver:
      return describe_write(request.take_over().container());
    case Message::kEndRun:
      return describe_write(request.end_run().container());
    case Message::kJoinEpoch:
      return describe_write(request.join_epoch().container());
    case Message::kFinishEpoch:
      return describe_write(request.finish_epoch().container());
    case Message::kRecordNameDigest:
      return describe_write(request.record_name_digest().container());
    case Message::kCheckConflict:
      return describe_write(request.check_conflict().container());
    case Message::kAbortEpoch:
      return describe_write(request.abort_epoch().container());
    case Message::kCreateNamedSnapshot:
      return describe_write(request.create_named_snapshot().container());
    case Message::kDeleteNamedSnapshot:
      return describe_write(request.delete_named_snapshot().container());
    case Message::kLockNamedSnapshot:
      return describe_write(request.lock_named_snapshot().container());
    case Message::kUnlockNamedSnapshot:
      return describe_write(request.unlock_named_snapshot().container());
    case Message::kUpdateContainer:
      return describe_write(request.update_container().container());
    case Message::kDeleteContainer:
      return describe_write(request.delete_container().container());
    case Message::kReplaceOriginal:
      return describe_write(request.replace_original().container());
    case Message::kIssueCredential:
    case Message::kCreateContainer:
    case Message::kAddLayout:
    case Message::kAddServer:
    case Message::kSetMaintenance:
    case Message::kSetServerState:
    case Message::kSetPlacement:
    case Message::kEndCalls:
    case Message::kFinalizeUpgrade:
    case Message::kRenewCredential:
    case Message::kRevokeCredential:
      return describe_write();
    default:
      return std::nullopt;
  }
}

}  // namespace epochstore::coordinator
