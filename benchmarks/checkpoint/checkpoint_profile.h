// Shows which links a checkpoint waited for: when each server and host went idle, and its bytes.
#pragma once

#include "benchmarks/checkpoint/report.h"

namespace epochstore::bench {

// The servers' figures are as exact as the interval of `timeline`, whose first sample precedes the
// first step.
Json describe_checkpoint_links(const StepMeasurement& step, std::span<const UsageSample> timeline);

}  // namespace epochstore::bench
