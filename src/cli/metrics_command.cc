#include <iostream>

#include "cli/command.h"
#include "cli/exposition.h"
#include "cli/http_server.h"

namespace epochstore::cli {
namespace {

struct MetricsOptions {
  std::optional<std::string> listen_address;
};

Status run_metrics(Session& session, const MetricsOptions& options) {
  // This also reports a bad config or key before the exporter listens.
  const auto text = collect_metrics(session);
  RETURN_IF_ERROR(text);
  if (options.listen_address) {
    return serve_metrics(*options.listen_address, [&] { return collect_metrics(session); });
  }
  std::cout << *text;
  return {};
}

}  // namespace

void add_metrics_command(CommandTable& table) {
  auto [parser, options] = table.add_command(
      table.get_root(), "metrics", "Print or serve the cluster's Prometheus metrics", run_metrics);
  parser.add_option("--listen", options.listen_address,
                    "Serve /metrics, without authentication, on an address such as 127.0.0.1:9740");
}

}  // namespace epochstore::cli
