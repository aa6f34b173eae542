#pragma once

#include <chrono>
#include <string>

#include "client/read/replica_selector.h"
#include "common/error.h"
#include "common/identifiers.h"
#include "epochstore/status.h"
#include "protocol/coding/cells.h"
#include "protocol/data/record.h"
#include "protocol/group_layout.h"
#include "protocol/schema/storage_service.pb.h"

namespace epochstore::client {

// One object in one view; see wire::ReadView.
struct ReadTarget {
  ContainerId container;
  GroupLayout layout;  // The container's. In an agent, that of the map.
  EpochNumber epoch = 0;
  bool is_lower_bound = false;
  ObjectId object;
  std::string fill_value;
  ReplicaPolicy policy = ReplicaPolicy::kAffinity;
  // See wire::ListRequest for these four.
  bool may_omit_lost_keys = false;
  EpochNumber min_lost_name_epoch = 0;
  bool lists_stored_objects = false;
  bool lists_stored_chunks = false;
  bool has_unchecked_names = false;
  bool omits_lost_bytes = false;
  // That of an array's chunks. For values, only `data_count` matters.
  CellGrid grid;

  bool has_same_view(const ReadTarget& other) const {
    return container == other.container && epoch == other.epoch &&
           is_lower_bound == other.is_lower_bound &&
           has_unchecked_names == other.has_unchecked_names &&
           omits_lost_bytes == other.omits_lost_bytes;
  }
  wire::ReadView encode_view() const {
    wire::ReadView view;
    view.set_container(container.value);
    view.set_epoch(epoch);
    view.set_is_lower_bound(is_lower_bound);
    view.set_has_unchecked_names(has_unchecked_names);
    view.set_omits_lost_bytes(omits_lost_bytes);
    return view;
  }
};

// Whether every replica would give the same answer as the one that sent this error.
inline bool is_final_read_error(ErrorCode code) {
  return code == ErrorCode::kSnapshotReleased || code == ErrorCode::kNotFound ||
         code == ErrorCode::kInvalidArgument || code == ErrorCode::kLimitExceeded ||
         code == ErrorCode::kDataLost;
}

// Whether retries are useless once every replica has been tried.
inline bool is_refusal(ErrorCode code) {
  return code == ErrorCode::kPermissionDenied || code == ErrorCode::kVersionMismatch;
}

inline Status make_unreadable_error(GroupId group, std::chrono::nanoseconds timeout,
                                    const Status& last_error) {
  return make_error(
      last_error.code() == ErrorCode::kCorruption ? ErrorCode::kCorruption : ErrorCode::kTimeout,
      "no replica of group {} could be read in {} ms{}", group,
      timeout / std::chrono::milliseconds(1),
      last_error.is_ok() ? "" : "; last error: " + last_error.message());
}

}  // namespace epochstore::client
