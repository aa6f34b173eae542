// Checks that bytes from a peer without the secret neither crash nor complete a handshake.
#include "common/error.h"
#include "runtime/network/handshake.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using epochstore::Handshake;
  const epochstore::Credentials credentials{.secret = {1}};
  for (const auto role : {Handshake::Role::kInitiator, Handshake::Role::kAcceptor}) {
    Handshake handshake(role, credentials);
    std::string_view input(data, size);
    const bool has_failed = !handshake.receive_bytes(input).is_ok();
    EPOCHSTORE_CHECK(!handshake.is_complete());
    EPOCHSTORE_CHECK(has_failed || input.empty());
  }
  return 0;
}
