#pragma once

#include <google/protobuf/message_lite.h>

#include <span>
#include <string>

#include "common/file.h"
#include "epochstore/status.h"

// Blocking stream sockets. Deadlines are values of get_time().
namespace epochstore::bench {

Result<ScopedDescriptor> listen_at(const std::string& address);
Result<ScopedDescriptor> accept_connection(const ScopedDescriptor& listener, double deadline);
// Retries until `deadline`, because the listener's process can start later.
Result<ScopedDescriptor> connect_to(const std::string& address, double deadline);

// Returns the timeout argument of poll() for `deadline`.
int get_poll_timeout(double deadline);
Status send_bytes(const ScopedDescriptor& socket, std::string_view bytes);
Status receive_bytes(const ScopedDescriptor& socket, std::span<char> bytes, double deadline);

// A message is preceded by its length.
Status send_message(const ScopedDescriptor& socket, const google::protobuf::MessageLite& message);
Status receive_message(const ScopedDescriptor& socket, google::protobuf::MessageLite& message,
                       double deadline);

}  // namespace epochstore::bench
