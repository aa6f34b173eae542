#include "migration/log_v8/route_fence.h"

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore::migration::log_v8 {

void RouteFence::restore_entries(const stored::Snapshot& snapshot) {
  for (const stored::Attachment& entry : snapshot.attachments())
    attachments_.insert_entry(entry.key(), entry.number());
}

void RouteFence::save_entries(stored::Snapshot& snapshot) const {
  for (const uint64_t key : attachments_.get_keys()) {
    stored::Attachment& entry = *snapshot.add_attachments();
    entry.set_key(key);
    entry.set_number(*attachments_.find_value(key));
  }
}

Status RouteFence::admit_request(uint64_t credential, const wire::Route& route) {
  std::string client;
  append_fixed(client, credential);
  append_fixed(client, route.client_id());
  const uint64_t key = compute_hash64(client);
  if (route.attachment() != 0) attachments_.insert_entry(key, route.attachment());
  uint32_t* const highest = attachments_.find_value(key);
  if (highest == nullptr) return {};
  *highest = std::max(*highest, route.attachment());
  if (!route.is_relayed() || route.attachment() == *highest) return {};
  return make_error(ErrorCode::kFenced,
                    "the request came through attachment {}, and its process has reached {}",
                    route.attachment(), *highest);
}

}  // namespace epochstore::migration::log_v8
