#pragma once

#include <functional>

#include "client/read/read_scheduler.h"
#include "client/session/server_link.h"
#include "client/transport/server_transport.h"
#include "client/write/batch_sender.h"

namespace epochstore::client {

// The transport over this process's own connections. An agent serves one to its processes.
class DirectTransport final : public ServerTransport {
 public:
  // A listing consists of calls through a transport, so a higher layer implements it.
  using ListCatalog = std::function<Task<CatalogListing>(CatalogVersion)>;

  DirectTransport(Runtime& runtime, const Settings& settings, const CoreOptions& options,
                  ClusterMonitor& monitor, BatchHandler on_batch_done, ListCatalog list_catalog);

  void send_batches(std::vector<OutgoingBatch> batches) override;
  void start_read(std::shared_ptr<ReadCall> call) override { reads_.start_read(call); }
  void call_server(ServerId server, wire::Message request, wire::Message::BodyCase expected,
                   Callback<Response> on_response) override;
  Task<CatalogListing> list_catalog(CatalogVersion version) override;
  bool is_bypassed(ServerId server) override;
  Task<Metrics::Values> collect_metrics() override;

  void apply_map_change() { sender_.apply_map_change(); }
  void connect_for_reads(const GroupLayout& layout) { read_links_.connect_members(layout); }

 private:
  Runtime& runtime_;
  const ListCatalog list_catalog_;
  BatchSender sender_;
  ServerPool read_links_;
  ReadScheduler reads_;
};

}  // namespace epochstore::client
