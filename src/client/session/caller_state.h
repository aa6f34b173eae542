#pragma once

#include <map>
#include <memory>
#include <vector>

#include "epochstore/types.h"

namespace epochstore::client {

struct RankSession;

// What one caller has done in a container. A client's handles share it, except those from
// create_separate_handle(). Used on the loop only.
struct CallerState {
  // The epochs that a rank's next one may depend on, ascending.
  std::map<uint32_t, std::vector<std::shared_ptr<RankSession>>> rank_histories;
  EpochNumber queried_epoch = 0;  // See wire::JoinEpochRequest::Run.
  uint64_t takeover_count = 0;
  // The snapshot of a takeover shows the outcome of all earlier epochs, so later ones do not depend
  // on them. A takeover is abandoned if its result may not have reached the program.
  bool is_takeover_abandoned = false;
};

}  // namespace epochstore::client
