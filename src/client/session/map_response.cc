#include "client/session/map_response.h"

#include "protocol/map_delta.h"
#include "protocol/packed_map.h"

namespace epochstore::client {

void expand_map_delta(const wire::ClusterMap& known_map, wire::Message& response) {
  if (!response.has_cluster_map_delta()) return;
  wire::ClusterMap map = known_map;
  // A concurrent request can have brought a newer map.
  if (const wire::ClusterMapDelta& delta = response.cluster_map_delta();
      delta.version() > map.version()) {
    map = unpack_map(std::move(map));
    if (can_apply_map_delta(delta, map)) apply_map_delta(delta, map);
  }
  *response.mutable_cluster_map() = pack_map(map);
}

}  // namespace epochstore::client
