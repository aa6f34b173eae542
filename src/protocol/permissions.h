#pragma once

#include <functional>
#include <optional>
#include <string>

#include "protocol/schema/message.pb.h"
#include "runtime/network/network.h"

namespace epochstore {

// Which credentials may send a request, to a coordinator or a server. The cluster key always may.
struct Permission {
  bool allows_read_write = false;
  bool allows_read_only = false;
  bool allows_monitor = false;
  bool is_audited = false;  // Also when it is permitted.
};

// Empty for a type that has no entry in the table.
std::optional<Permission> find_permission(wire::Message::BodyCase type);
// A type without an entry needs the cluster key, and is audited.
Permission get_permission(const wire::Message& request);
// Such as "create_container".
std::string get_request_name(uint32_t type);

// Words the denials of one credential, which name it and its own containers.
struct CredentialCheck {
  const Principal& principal;
  const wire::CredentialInfo* credential = nullptr;  // Null if the node has no record of it.
  // Returns null for an unknown container.
  std::function<const std::string*(uint64_t container)> find_container_name;

  Status check_permission(const wire::Message& request) const;
  Status make_denial(std::string_view reason) const;
  // For a request that names a container of which the holder must learn nothing.
  Status make_container_denial() const;
};

}  // namespace epochstore
