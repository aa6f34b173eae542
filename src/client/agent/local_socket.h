#pragma once

#include <string_view>

#include "common/file.h"

// Non-blocking Unix stream sockets with abstract names, which disappear with their last descriptor.
namespace epochstore::client {

// Fails with kAlreadyExists if another socket has `name`.
Result<ScopedDescriptor> listen_on_local_socket(std::string_view name);
// Fails with kNotFound if nobody listens, and with kPermissionDenied if another user does.
Result<ScopedDescriptor> connect_to_local_socket(std::string_view name);
// Returns the peer's pid. Fails with kPermissionDenied if it belongs to another user.
Result<pid_t> authenticate_peer(int socket);

}  // namespace epochstore::client
