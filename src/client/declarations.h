#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/epoch/rank_writes.h"
#include "common/task.h"
#include "protocol/data/record.h"

namespace epochstore::client {

struct Context;
struct RankSession;
class RankBuffer;

// A catalog record.
struct Declaration {
  RecordKind kind;
  std::string name;
  std::string value;  // An encoded CatalogValue.
};

// A rank that has written everything except its declarations.
struct FinishingRank {
  std::shared_ptr<RankSession> session;
  std::shared_ptr<RankBuffer> buffer;
  std::vector<Declaration> declarations;
  RankWrites writes;
};

// Sends the rank's staged records and its declarations, and finishes it. In a large job it omits
// the declarations if the leader knows another rank that sends the same ones; the epoch cannot
// commit without that rank. Runs on the caller's side, and does not block.
void declare_and_finish(Context& context, FinishingRank rank);

// Returns false if the leader knows another rank that sends the records with this `fingerprint`,
// and otherwise true. Of N ranks, about ln N get true. A claim only saves records, so an epoch
// waits for absent coordinators only once, and only as long as an election can take. Runs on the
// loop.
Task<Result<bool>> claim_file_records(Context& context, std::shared_ptr<RankSession> rank,
                                      Hash128 fingerprint);

// Once the epoch of `rank` has committed, lists its objects in the background, and reports their
// name digest. A failure only leaves the digest as it was.
void record_name_digest_after_commit(Context& context, std::shared_ptr<RankSession> rank);

}  // namespace epochstore::client
