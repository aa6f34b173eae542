#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "epochstore/status.h"

namespace epochstore::migration {
namespace log_v8 {
class StateMachine;
}

inline constexpr uint32_t kLastOldLogFormat = 8;

// The coordinators' state while their log has only entries of earlier releases. Such an entry must
// apply as it did in its release, so log_v8/ is a frozen copy of the state machine of 0.8.0, with
// its own schemas. Never change what that copy computes.
class OldLogState {
 public:
  OldLogState();
  ~OldLogState();

  // The arguments are serialized messages of format versions 1 to kLastOldLogFormat.
  Status restore_snapshot(std::string_view snapshot);
  Status apply_entry(std::string_view entry);
  std::string save_snapshot() const;
  // Returns the containers in which 0.8.0 would not restart a job from the highest committed epoch,
  // because of lost names. After `loss discard`, that epoch lacks objects without any read error.
  std::set<uint64_t> list_containers_with_lost_names() const;

  // Returns the last snapshot. `unix_ms` is the time of the first log entry of a newer format.
  std::string finish_log(uint64_t unix_ms);

 private:
  std::unique_ptr<log_v8::StateMachine> state_;
};

}  // namespace epochstore::migration
