#pragma once

#include <map>
#include <set>
#include <utility>

#include "protocol/schema/message.pb.h"
#include "runtime/runtime.h"

namespace epochstore::agent {

// Decides how long a coordinator request may wait for those of other processes. Ranks finish one by
// one over a whole checkpoint, but the commit waits only for the last. So their claims and finishes
// wait as long as periodic heartbeats do, until the host's last one arrives.
class DelayPolicy {
 public:
  // Records a new call, and returns the longest time between the previous burst and its own.
  Duration admit_call(const wire::Message& request, Duration writer_timeout, int process_count);
  // Called when that call is answered or cancelled.
  void end_call(const wire::Message& request);

 private:
  // The processes that wait for an epoch's decision, by client id.
  struct EpochClients {
    std::set<uint64_t> writing;  // They have neither claimed their declarations nor finished.
    std::set<uint64_t> unfinished;
  };
  using EpochKey = std::pair<uint64_t /*container*/, uint64_t /*epoch*/>;

  // Returns whether the claim or finish can wait for a later one.
  bool record_progress(EpochKey key, uint64_t client_id, bool is_finish);

  std::map<EpochKey, EpochClients> epochs_;
};

}  // namespace epochstore::agent
