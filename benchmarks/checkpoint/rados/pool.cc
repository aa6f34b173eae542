#include "benchmarks/checkpoint/rados/pool.h"

#include <cmath>

#include "common/error.h"

namespace epochstore::bench {

Status check_rados_result(int result, std::string_view operation) {
  return result < 0 ? make_system_error(-result, operation) : Status();
}

Result<std::unique_ptr<Pool>> Pool::connect(const std::filesystem::path& config_path,
                                            const std::string& container_name,
                                            double timeout_seconds) {
  auto pool = std::make_unique<Pool>();
  librados::Rados& cluster = pool->cluster_;
  RETURN_IF_ERROR(check_rados_result(cluster.init(nullptr), "initialize librados"));
  RETURN_IF_ERROR(check_rados_result(cluster.conf_read_file(config_path.c_str()), "read --config"));
  const std::string timeout = fmt::format("{:.0f}", std::ceil(timeout_seconds));
  RETURN_IF_ERROR(check_rados_result(cluster.conf_set("rados_osd_op_timeout", timeout.c_str()),
                                     "set the timeout"));
  RETURN_IF_ERROR(check_rados_result(cluster.connect(), "connect to Ceph"));
  RETURN_IF_ERROR(check_rados_result(cluster.ioctx_create("bench", pool->context_), "open pool"));
  pool->context_.set_namespace(container_name);
  return pool;
}

librados::IoCtx Pool::create_context() const {
  librados::IoCtx context;
  context.dup(context_);
  return context;
}

}  // namespace epochstore::bench
