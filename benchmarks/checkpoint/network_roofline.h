#pragma once

#include "benchmarks/checkpoint/roofline.h"

namespace epochstore::bench {

// Adds this host's rates in all-to-all TCP traffic to `report`. Every host must call it.
Status measure_network(const RooflineOptions& options, const std::filesystem::path& directory,
                       Json& report);

}  // namespace epochstore::bench
