#pragma once

#include <memory>
#include <rados/librados.hpp>
#include <string>

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

// Converts a librados result, which is a negated errno on failure.
Status check_rados_result(int result, std::string_view operation);

// A connection to the pool "bench", with one RADOS namespace per container.
class Pool {
 public:
  // `timeout_seconds` limits each OSD request; 0 sets no limit, and saves a timer per request.
  static Result<std::unique_ptr<Pool>> connect(const std::filesystem::path& config_path,
                                               const std::string& container_name,
                                               double timeout_seconds);

  // Each context has its own snapshot settings.
  librados::IoCtx create_context() const;
  librados::Rados& get_cluster() { return cluster_; }

 private:
  librados::Rados cluster_;
  librados::IoCtx context_;
};

Result<std::unique_ptr<Session>> connect_rados_session(const CheckpointOptions& options,
                                                       const std::string& container_name);
// `pid_directory` holds osd.<id>.pid for each OSD of this host.
std::unique_ptr<Deployment> create_rados_deployment(const CheckpointOptions& options,
                                                    std::filesystem::path pid_directory,
                                                    bool has_rank_objects);

}  // namespace epochstore::bench
