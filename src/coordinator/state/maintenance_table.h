#pragma once

#include "common/identifiers.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"

namespace epochstore::coordinator {

// The nodes that an operator may stop, and until when. See wire::SetMaintenanceRequest.
class MaintenanceTable {
 public:
  explicit MaintenanceTable(stored::Maintenance saved = {}) : state_(std::move(saved)) {}
  const stored::Maintenance& save_state() const { return state_; }

  static Status validate_request(const wire::SetMaintenanceRequest& request, uint32_t server_count);
  // The leader has checked `request` under `checked_version`. Two requests that are each safe may
  // not be safe together, so it is refused under any other version.
  Status apply_request(const wire::SetMaintenanceRequest& request, uint64_t checked_version,
                       uint32_t server_count, uint64_t uptime_ms);

  uint64_t get_version() const { return state_.version(); }
  // These are uptimes, and 0 for a node that has never been in maintenance.
  uint64_t get_server_end_ms(ServerId server) const;
  uint64_t get_coordinator_end_ms(uint32_t index) const;

 private:
  stored::Maintenance state_;
};

}  // namespace epochstore::coordinator
