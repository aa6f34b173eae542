#include "coordinator/state/maintenance_table.h"

#include <algorithm>
#include <chrono>

#include "common/error.h"

namespace epochstore::coordinator {
namespace {

using EndTimes = google::protobuf::RepeatedField<uint64_t>;

// Groups have fewer copies for this long. A longer absence calls for a drain.
constexpr std::chrono::days kMaxDuration(30);
constexpr int kMaxCoordinatorCount = 64;

uint64_t get_end_time(const EndTimes& end_times, uint32_t index) {
  return std::cmp_less(index, end_times.size()) ? end_times[static_cast<int>(index)] : 0;
}

}  // namespace

Status MaintenanceTable::validate_request(const wire::SetMaintenanceRequest& request,
                                          uint32_t server_count) {
  if (std::cmp_greater(request.duration_ms(), std::chrono::milliseconds(kMaxDuration).count())) {
    return make_error(ErrorCode::kLimitExceeded, "duration_ms is {}: the limit is {} days",
                      request.duration_ms(), kMaxDuration.count());
  }
  for (const uint32_t server : request.servers()) {
    if (server < server_count) continue;
    return make_error(ErrorCode::kNotFound, "server {} does not exist: the cluster has {} servers",
                      server, server_count);
  }
  for (const uint32_t index : request.coordinators()) {
    if (std::cmp_less(index, std::min(request.is_coordinator_ready_size(), kMaxCoordinatorCount)))
      continue;
    return make_error(ErrorCode::kNotFound, "coordinator {} does not exist", index);
  }
  return {};
}

Status MaintenanceTable::apply_request(const wire::SetMaintenanceRequest& request,
                                       uint64_t checked_version, uint32_t server_count,
                                       uint64_t uptime_ms) {
  RETURN_IF_ERROR(validate_request(request, server_count));
  const bool is_start = request.duration_ms() != 0;
  if (is_start && checked_version != get_version()) {
    return {ErrorCode::kConflict, "another maintenance started concurrently: repeat the request"};
  }
  state_.set_version(get_version() + is_start);
  const auto set_end_time = [&](EndTimes& end_times, uint32_t id) {
    const auto index = static_cast<int>(id);
    end_times.Resize(std::max(end_times.size(), index + 1), 0);
    end_times[index] =
        is_start ? uptime_ms + request.duration_ms() : std::min(end_times[index], uptime_ms);
  };
  for (const uint32_t server : request.servers()) {
    set_end_time(*state_.mutable_server_end_uptime_ms(), server);
  }
  for (const uint32_t index : request.coordinators()) {
    set_end_time(*state_.mutable_coordinator_end_uptime_ms(), index);
  }
  return {};
}

uint64_t MaintenanceTable::get_server_end_ms(ServerId server) const {
  return get_end_time(state_.server_end_uptime_ms(), server.value);
}

uint64_t MaintenanceTable::get_coordinator_end_ms(uint32_t index) const {
  return get_end_time(state_.coordinator_end_uptime_ms(), index);
}

}  // namespace epochstore::coordinator
