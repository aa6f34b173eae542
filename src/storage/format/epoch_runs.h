#pragma once

#include <set>
#include <span>
#include <string>

#include "epochstore/types.h"

// Epochs as arithmetic progressions, the newest first: varints of the last epoch, step and count.
namespace epochstore::storage {

// Encodes a bounded number of runs from the end of the ascending `epochs`, and removes those
// epochs.
std::string take_epoch_runs(std::span<const EpochNumber>& epochs);
std::set<EpochNumber> decode_epoch_runs(std::string_view encoded);

}  // namespace epochstore::storage
