#include "agent/request_sharing.h"

namespace epochstore::agent {

std::string make_sharing_key(const wire::Message& request,
                             std::optional<Duration> unreachable_timeout) {
  wire::Message common;
  switch (request.body_case()) {
    case wire::Message::kHeartbeat:
      common.mutable_heartbeat();
      break;
    case wire::Message::kGetClusterMap:
      common.mutable_get_cluster_map();
      break;
    case wire::Message::kGetLogPosition:
      common.mutable_get_log_position();
      break;
    case wire::Message::kFinishEpoch:
      *common.mutable_finish_epoch() = request.finish_epoch();
      common.mutable_finish_epoch()->clear_ranks();
      common.mutable_finish_epoch()->clear_key_writes();
      break;
    case wire::Message::kGetContainer:
      *common.mutable_get_container() = request.get_container();
      if (request.get_container().has_process()) {
        // The other fields select the pins to check.
        wire::ProcessIdentity& process = *common.mutable_get_container()->mutable_process();
        process.clear_client_id();
        process.clear_pid();
        process.clear_start_time_ticks();
      }
      break;
    case wire::Message::kGetEpoch:
      *common.mutable_get_epoch() = request.get_epoch();
      break;
    case wire::Message::kWaitForEpoch:
      *common.mutable_wait_for_epoch() = request.wait_for_epoch();
      break;
    default:
      return "";
  }
  return fmt::format("{} {}", unreachable_timeout.value_or(Duration::max()).count(),
                     common.SerializeAsString());
}

size_t merge_request(const wire::Message& request, wire::Message& shared) {
  if (request.has_heartbeat()) {
    wire::HeartbeatRequest& heartbeat = *shared.mutable_heartbeat();
    wire::HeartbeatRequest& added = *heartbeat.add_merged() = request.heartbeat();
    heartbeat.mutable_silent_servers()->MergeFrom(added.silent_servers());
    added.clear_silent_servers();
    return request.heartbeat().ByteSizeLong();
  }
  if (!request.has_finish_epoch()) return 0;
  wire::FinishEpochRequest added;
  *added.mutable_ranks() = request.finish_epoch().ranks();
  // A write set may list an object repeatedly.
  *added.mutable_key_writes() = request.finish_epoch().key_writes();
  shared.mutable_finish_epoch()->MergeFrom(added);
  return added.ByteSizeLong();
}

bool is_decision(const Response& response) {
  if (!response.is_ok()) return false;
  const wire::EpochInfo::State state = response->message.epoch_info().state();
  return state == wire::EpochInfo::COMMITTED || state == wire::EpochInfo::ABORTED;
}

// kNotFound is about the epoch or the fingerprint of the object writes, which are in the key.
bool may_concern_one_rank(const Response& response) {
  return !response.is_ok() && response.status().code() != ErrorCode::kNotFound;
}

}  // namespace epochstore::agent
