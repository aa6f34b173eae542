#pragma once

#include <optional>
#include <set>
#include <tuple>

#include "protocol/schema/control_service.pb.h"
#include "simulator/history.h"

namespace epochstore::simulation {

// Compares the name digest of each commit with the model's object names. Clients use a digest only
// after a loss, which is outside the fault model, so they cannot observe a wrong one.
class NameDigestChecker {
 public:
  void record_directive(const wire::Directive& directive);
  void check_digests(History& history) const;

 private:
  // By container and epoch. A later directive can report another sum for the same epoch.
  std::set<std::tuple<ContainerId, EpochNumber, std::optional<uint64_t>>> sums_;
};

}  // namespace epochstore::simulation
