#include "client/transport/direct_transport.h"

namespace epochstore::client {

DirectTransport::DirectTransport(Runtime& runtime, const Settings& settings,
                                 const CoreOptions& options, ClusterMonitor& monitor,
                                 BatchHandler on_batch_done, ListCatalog list_catalog)
    : runtime_(runtime),
      list_catalog_(std::move(list_catalog)),
      sender_(runtime, settings, options, monitor, std::move(on_batch_done)),
      read_links_(runtime, settings, monitor, LinkPurpose::kRead),
      reads_(runtime, settings, monitor, read_links_) {}

void DirectTransport::send_batches(std::vector<OutgoingBatch> batches) {
  sender_.send_batches(std::move(batches));
}

void DirectTransport::call_server(ServerId server, wire::Message request,
                                  wire::Message::BodyCase expected,
                                  Callback<Response> on_response) {
  read_links_.get_link(server).call(std::move(request), {}, expected, std::move(on_response));
}

Task<CatalogListing> DirectTransport::list_catalog(CatalogVersion version) {
  return list_catalog_(std::move(version));
}

bool DirectTransport::is_bypassed(ServerId server) {
  return read_links_.get_link(server).is_bypassed();
}

Task<Metrics::Values> DirectTransport::collect_metrics() {
  co_return runtime_.get_metrics().get_values();
}

}  // namespace epochstore::client
