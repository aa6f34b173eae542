#include "coordinator/state/route_fence.h"

#include "common/error.h"

namespace epochstore::coordinator {

void RouteFence::restore_entries(const stored::Snapshot& snapshot) {
  for (const wire::Route& route : snapshot.routes())
    attachments_.insert_entry(route.client_id(), route.attachment());
}

void RouteFence::save_entries(stored::Snapshot& snapshot) const {
  for (const uint64_t client_id : attachments_.get_keys()) {
    wire::Route& route = *snapshot.add_routes();
    route.set_client_id(client_id);
    route.set_attachment(*attachments_.find_value(client_id));
  }
}

Status RouteFence::admit_request(const wire::Route& route) {
  if (route.attachment() != 0) attachments_.insert_entry(route.client_id(), route.attachment());
  uint32_t* const highest = attachments_.find_value(route.client_id());
  if (highest == nullptr) return {};
  *highest = std::max(*highest, route.attachment());
  if (!route.is_relayed() || route.attachment() == *highest) return {};
  return make_error(ErrorCode::kFenced,
                    "the request came through attachment {}, and its process has reached {}",
                    route.attachment(), *highest);
}

}  // namespace epochstore::coordinator
