#include "client/cluster/cluster_context.h"

#include "client/agent/agent_session.h"
#include "client/agent/agent_transport.h"

namespace epochstore::client {
namespace {

CoreOptions assign_client_id(Runtime& runtime, CoreOptions options) {
  if (options.process.client_id() == 0) {
    options.process.set_client_id(runtime.generate_random() | 1);
  }
  return options;
}

std::unique_ptr<CoordinatorTransport> make_session(const ClusterContext& context) {
  if (!context.agent) return std::make_unique<DirectSession>(context.runtime, context.cluster);
  return std::make_unique<AgentSession>(context.runtime, context.cluster, *context.agent,
                                        context.options.process.client_id());
}

}  // namespace

ClusterContext::ClusterContext(Runtime& event_loop, ClusterDefinition cluster_definition,
                               CoreOptions core_options, Handlers handlers,
                               std::unique_ptr<CoordinatorTransport> session)
    : runtime(event_loop),
      cluster(std::move(cluster_definition)),
      options(assign_client_id(runtime, std::move(core_options))),
      direct_dispatcher(runtime),
      agent(options.agent_connector ? std::make_unique<AgentConnection>(runtime, cluster.settings,
                                                                        options.agent_connector)
                                    : nullptr),
      monitor(runtime, cluster.settings, options,
              session ? std::move(session) : make_session(*this),
              {.on_map_change = [this] { direct_transport.apply_map_change(); },
               .fill_heartbeat = std::move(handlers.fill_heartbeat),
               .on_unreachable = std::move(handlers.on_unreachable)}),
      direct_transport(runtime, cluster.settings, options, monitor, handlers.on_batch_done,
                       [this](CatalogVersion version) {
                         return read_catalog_listing(*this, std::move(version));
                       }),
      agent_transport(agent
                          ? std::make_unique<AgentTransport>(
                                runtime, *agent, monitor, direct_transport, handlers.on_batch_done)
                          : nullptr),
      transport(agent ? *agent_transport : direct_transport),
      reads(runtime, options, transport) {
  // Now, so that an agent starts while the application prepares its first call.
  if (agent) agent->try_attach();
}

ClusterContext::~ClusterContext() = default;

}  // namespace epochstore::client
