#include "client/session/direct_transport.h"

#include "client/cluster_context.h"

namespace epochstore::client {

DirectTransport::DirectTransport(ClusterContext& context, BatchHandler on_batch_done)
    : context_(context),
      sender_(context.runtime, context.cluster.settings, context.options, context.monitor,
              std::move(on_batch_done)),
      read_links_(context.runtime, context.cluster.settings, context.monitor, LinkPurpose::kRead),
      reads_(context.runtime, context.cluster.settings, context.monitor, read_links_) {}

void DirectTransport::send_batches(std::vector<OutgoingBatch> batches) {
  sender_.send_batches(std::move(batches));
}

void DirectTransport::call_server(ServerId server, wire::Message request,
                                  wire::Message::BodyCase expected,
                                  Callback<Response> on_response) {
  read_links_.get_link(server).call(std::move(request), {}, expected, std::move(on_response));
}

Task<CatalogListing> DirectTransport::list_catalog(CatalogVersion version) {
  return read_catalog_listing(context_, version);
}

bool DirectTransport::is_bypassed(ServerId server) {
  return read_links_.get_link(server).is_bypassed();
}

Task<Metrics::Values> DirectTransport::collect_metrics() {
  co_return context_.runtime.get_metrics().get_values();
}

}  // namespace epochstore::client
