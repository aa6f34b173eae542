#include "client/context.h"

namespace epochstore::client {

Context::Context(Runtime& event_loop, ClusterDefinition cluster_definition,
                 CoreOptions core_options, Dispatcher* custom_dispatcher)
    : ClusterContext(
          event_loop, std::move(cluster_definition), std::move(core_options),
          {.on_batch_done = [this](
                                const OutgoingBatch& batch,
                                const Status& status) { epochs.handle_batch_done(batch, status); },
           .fill_heartbeat = [this](auto& heartbeat) { epochs.fill_heartbeat(heartbeat); },
           .on_unreachable = [this](const Status& error) { epochs.handle_unreachable(error); }}),
      dispatcher(custom_dispatcher != nullptr ? *custom_dispatcher : direct_dispatcher),
      write_buffer(runtime, dispatcher, options,
                   {.on_submit = EpochTracker::handle_batch_submitted,
                    .on_send = [this](auto batches) { transport.send_batches(std::move(batches)); },
                    .on_memory_pressure =
                        [this](const RankSession& rank, const Status& reason) {
                          epochs.abort_epoch(rank, reason.message());
                        }}),
      epochs(runtime, options, monitor, write_buffer, cleanup),
      cleanup(runtime, dispatcher) {}

}  // namespace epochstore::client
