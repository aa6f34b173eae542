#include "client/context.h"

namespace epochstore::client {
namespace {

CoreOptions assign_client_id(Runtime& runtime, CoreOptions options) {
  if (options.process.client_id() == 0) {
    options.process.set_client_id(runtime.generate_random() | 1);
  }
  return options;
}

}  // namespace

Context::Context(Runtime& event_loop, ClusterDefinition cluster_definition,
                 CoreOptions core_options, Dispatcher* custom_dispatcher,
                 BatchHandler batch_handler)
    : runtime(event_loop),
      cluster(std::move(cluster_definition)),
      options(assign_client_id(runtime, std::move(core_options))),
      direct_dispatcher(runtime),
      dispatcher(custom_dispatcher != nullptr ? *custom_dispatcher : direct_dispatcher),
      monitor(
          runtime, cluster, options,
          {.on_map_change = [this] { direct_transport.apply_map_change(); },
           .fill_heartbeat = [this](auto& heartbeat) { epochs.fill_heartbeat(heartbeat); },
           .on_unreachable = [this](const Status& error) { epochs.handle_unreachable(error); }}),
      write_buffer(runtime, dispatcher, options.write_buffer_bytes,
                   [this](std::vector<OutgoingBatch> batches) {
                     for (const auto& batch : batches) EpochTracker::handle_batch_submitted(batch);
                     transport.send_batches(std::move(batches));
                   }),
      on_batch_done(batch_handler ? std::move(batch_handler)
                                  : std::bind_front(&EpochTracker::handle_batch_done, &epochs)),
      direct_transport(*this, on_batch_done),
      agent_transport(options.make_agent_transport ? options.make_agent_transport(*this) : nullptr),
      transport(agent_transport ? *agent_transport : direct_transport),
      epochs(runtime, options, monitor, write_buffer, cleanup),
      reads(runtime, cluster.settings, options, monitor, transport),
      cleanup(runtime) {}

}  // namespace epochstore::client
