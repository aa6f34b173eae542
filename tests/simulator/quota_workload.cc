#include "simulator/quota_workload.h"

#include "common/error.h"

namespace epochstore::simulation {
namespace {

using client::ContainerClient;

constexpr int kKeyCount = 32;
constexpr size_t kValueBytes = size_t{4} << 10;
constexpr uint64_t kEpochBytes = kKeyCount * kValueBytes;
constexpr int kFittingEpochCount = 6;
constexpr uint64_t kQuotaBytes = kFittingEpochCount * kEpochBytes + kEpochBytes / 2;

std::string get_object_name(int index) { return fmt::format("object-{}", index); }

Task<Result<std::unique_ptr<client::RankWriter>>> open_next_epoch(
    const ContainerClient& container) {
  const auto epoch = co_await container.get_next_epoch();
  CO_RETURN_IF_ERROR(epoch);
  co_return co_await container.open_epoch(*epoch, {.run_id = "run", .independent = true});
}

Task<Status> commit_object(const ContainerClient& container, int index) {
  const auto writer = co_await open_next_epoch(container);
  CO_RETURN_IF_ERROR(writer);
  const auto object = co_await (*writer)->require_key_value(get_object_name(index));
  CO_RETURN_IF_ERROR(object);
  std::string value(kValueBytes, '\0');  // Incompressible, so that it takes its full size.
  for (Random random(1); char& byte : value) byte = static_cast<char>(random.generate());
  for (int key = 0; key < kKeyCount; ++key) {
    CO_RETURN_IF_ERROR(co_await (*writer)->put(**object, std::to_string(key), value));
  }
  co_return get_status(co_await (*writer)->commit());
}

Task<Status> delete_objects(const ContainerClient& container, int object_count) {
  const auto writer = co_await open_next_epoch(container);
  CO_RETURN_IF_ERROR(writer);
  for (int index = 0; index < object_count; ++index) {
    CO_RETURN_IF_ERROR(co_await (*writer)->delete_object(get_object_name(index)));
  }
  co_return get_status(co_await (*writer)->commit());
}

// Returns the number of epochs that committed before the quota aborted one.
Task<Result<int>> fill_container(TestEnvironment& environment, const ContainerClient& container,
                                 bool restarts_node) {
  const int restart_index = environment.random.pick_value({2, kFittingEpochCount});
  for (int index = 0; index <= 2 * kFittingEpochCount; ++index) {
    if (restarts_node && index == restart_index) {
      const SimulatedCluster::NodeList nodes = environment.cluster.list_nodes();
      ClusterNode& node = *environment.random.pick_element(nodes);
      node.crash(CrashKind::kProcess);
      node.start();
    }
    const Status status = co_await commit_object(container, index);
    if (status.message().find("quota_exceeded") != std::string::npos) co_return index;
    CO_RETURN_IF_ERROR(status);
  }
  co_return make_error(ErrorCode::kConflict, "twice the quota was committed");
}

Task<Status> check_object_is_absent(const ContainerClient& container, int index) {
  const auto snapshot = co_await container.acquire_snapshot({});
  CO_RETURN_IF_ERROR(snapshot);
  CO_RETURN_IF_ERROR(co_await (*snapshot)->open_key_value(get_object_name(index - 1)));
  const auto object = co_await (*snapshot)->open_key_value(get_object_name(index));
  if (object.status().code() == ErrorCode::kNotFound) co_return co_await (*snapshot)->release();
  co_return make_error(ErrorCode::kConflict, "opening the aborted object {} gave {}", index,
                       object.status().to_string());
}

}  // namespace

Task<Status> run_quota_workload(TestEnvironment& environment) {
  client::ClientCore& core = environment.writers.front()->get_core();
  const ContainerOptions& options = environment.scenario.workload.container;
  const auto container =
      co_await core.create_container("limited", {.retain_count = 1,
                                                 .replication = options.replication,
                                                 .quota_bytes = kQuotaBytes,
                                                 .code = options.code});
  CO_RETURN_IF_ERROR(container);
  const auto other_container = co_await core.create_container("unlimited");
  CO_RETURN_IF_ERROR(other_container);
  CO_RETURN_IF_ERROR(co_await commit_object(*other_container, 0));

  const bool restarts_node = environment.random.generate_bool(0.5);
  const Result<int> count = co_await fill_container(environment, *container, restarts_node);
  CO_RETURN_IF_ERROR(count);
  // Up to a third of the copies may be missing from the servers' reports.
  if (*count < kFittingEpochCount || *count > kFittingEpochCount * 3 / 2) {
    co_return make_error(ErrorCode::kConflict, "{} epochs committed under a quota for {}", *count,
                         kFittingEpochCount);
  }
  if (*count == kFittingEpochCount) environment.count_event("exact_quotas");
  CO_RETURN_IF_ERROR(co_await check_object_is_absent(*container, *count));
  CO_RETURN_IF_ERROR(co_await commit_object(*other_container, 1));

  CO_RETURN_IF_ERROR(co_await container->set_quota(1));
  CO_RETURN_IF_ERROR(co_await delete_objects(*container, *count));
  CO_RETURN_IF_ERROR(co_await container->set_quota(kQuotaBytes));
  for (int round = 0; round < 2 * kFittingEpochCount; ++round) {
    CO_RETURN_IF_ERROR(co_await commit_object(*container, 0));
  }
  environment.count_event("quota_workloads");
  CO_RETURN_IF_ERROR(co_await core.delete_container("limited"));
  co_return co_await core.delete_container("unlimited");
}

}  // namespace epochstore::simulation
