#pragma once

#include <memory>
#include <utility>

#include "client/agent/local_channel.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::simulation {

using ChannelPointer = std::unique_ptr<client::LocalChannel>;

// Returns the two ends of a LocalChannel between the current processes of two nodes. Messages are
// encoded and cost processor time; buffers are passed by reference, like shared memory. A paused
// process receives its messages when it resumes, and only then learns that the peer has left.
std::pair<ChannelPointer, ChannelPointer> make_memory_channel(Simulation& simulation,
                                                              const SimulatedNode& first,
                                                              const SimulatedNode& second);

}  // namespace epochstore::simulation
