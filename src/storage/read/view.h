#pragma once

#include "storage/manifest/replica_reader.h"

namespace epochstore::storage {

std::shared_ptr<View> make_view(Runtime& runtime, ReplicaReader source, EpochNumber epoch);

}  // namespace epochstore::storage
