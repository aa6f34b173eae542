#pragma once

#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {

// Its container has the code 4+2.
class CodedClusterTest : public ClientFaultsTest {
 protected:
  void start_coded_cluster(uint32_t server_count, ContainerOptions options = {}) {
    start_cluster(server_count, /*unreachable_timeout=*/30s);
    options.code = "4+2";
    container_ = *run(core_->create_container("coded", options));
    simulation_.run_for(1s);
  }

  double sum_metric(const std::string& name) { return simulation_.sum_metrics()[name]; }
};

}  // namespace epochstore::client
