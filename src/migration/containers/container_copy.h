#pragma once

#include <functional>
#include <string>
#include <vector>

#include "epochstore/client.h"
#include "protocol/schema/coordinator_service.pb.h"

namespace epochstore::migration {

// Called for each verified epoch, with the descriptions of what the copy has marked as lost.
using EpochHandler = std::function<void(EpochNumber, const std::vector<std::string>& warnings)>;

// Commits each retained epoch of `original` under the same number in the empty container `copy`,
// and verifies it. `copy` must retain them all. `handle` is its open container.
Status copy_retained_epochs(const wire::ContainerInfo& original, const wire::ContainerInfo& copy,
                            const Container& handle, const EpochHandler& on_epoch);

}  // namespace epochstore::migration
