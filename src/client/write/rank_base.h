#pragma once

#include "client/session/sessions.h"

namespace epochstore::client {

// Returns what a finishing rank, which is not independent, has not read. Runs on the loop.
wire::RankBase encode_rank_base(const RankSession& rank, const RankWrites& writes);

}  // namespace epochstore::client
