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
                 CoreOptions core_options, Dispatcher* custom_dispatcher)
    : runtime(event_loop),
      cluster(std::move(cluster_definition)),
      options(assign_client_id(runtime, std::move(core_options))),
      direct_dispatcher(runtime),
      dispatcher(custom_dispatcher != nullptr ? *custom_dispatcher : direct_dispatcher),
      monitor(
          runtime, cluster, options,
          {.on_map_change = [this] { sender.apply_map_change(); },
           .fill_heartbeat = [this](auto& heartbeat) { epochs.fill_heartbeat(heartbeat); },
           .on_unreachable = [this](const Status& error) { epochs.handle_unreachable(error); }}),
      write_buffer(runtime, dispatcher, options.write_buffer_bytes,
                   [this](std::vector<OutgoingBatch> batches) {
                     for (const auto& batch : batches) EpochTracker::handle_batch_submitted(batch);
                     send_batches(std::move(batches));
                   }),
      on_batch_done(std::bind_front(&EpochTracker::handle_batch_done, &epochs)),
      sender(runtime, cluster.settings, options, monitor,
             [this](const OutgoingBatch& batch, const Status& status) {
               on_batch_done(batch, status);
             }),
      epochs(runtime, options, monitor, write_buffer, cleanup),
      read_links(runtime, cluster.settings, monitor),
      reads(runtime, cluster.settings, options, monitor, read_links),
      cleanup(runtime) {
  if (options.make_agent_link) agent = options.make_agent_link(*this);
  read_links.set_agent(agent.get());
  // Now, so that an agent starts while this client loads the cluster map.
  if (agent) agent->try_attach();
}

void Context::send_batches(std::vector<OutgoingBatch> batches) {
  if (has_agent()) {
    agent->send_batches(std::move(batches));
  } else {
    sender.send_batches(std::move(batches));
  }
}

}  // namespace epochstore::client
