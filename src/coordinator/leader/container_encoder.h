#pragma once

#include <array>
#include <map>
#include <string>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// Encodes the wire::ContainerDirective of each server. Most fields are equal for all servers, so
// they are encoded once per log entry.
class ContainerEncoder {
 public:
  explicit ContainerEncoder(const LeaderContext& context) : context_(context) {}

  // `fields` has the seal orders and the named snapshots. `groups_token` is the one that the server
  // has, or 0, and becomes that of the result.
  std::string encode_container(ServerId server, const Container& container,
                               wire::ContainerDirective fields, uint64_t& groups_token);

 private:
  const std::string& get_shared_fields(const Container& container, bool is_witness);

  const LeaderContext& context_;
  uint64_t log_index_ = 0;
  // As of `log_index_`: by container, for other servers and for witnesses. Empty until needed.
  std::map<uint64_t, std::array<std::string, 2>> shared_fields_;
};

}  // namespace epochstore::coordinator
