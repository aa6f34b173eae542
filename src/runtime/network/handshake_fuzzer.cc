// Checks that bytes from a peer without the secret neither crash nor complete a handshake.
#include "common/error.h"
#include "runtime/network/handshake.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using epochstore::Handshake;
  const epochstore::Credentials credentials{.secret = {1}};
  for (const auto role : {Handshake::Role::kInitiator, Handshake::Role::kAcceptor}) {
    Handshake handshake(role, credentials);
    // Inputs of an even size follow a valid greeting, and so reach the TLS library.
    if (size % 2 == 0) {
      Handshake initiator(Handshake::Role::kInitiator, credentials);
      Handshake acceptor(Handshake::Role::kAcceptor, credentials);
      const std::string greeting = initiator.take_output();
      std::string_view view = greeting;
      EPOCHSTORE_CHECK(acceptor.receive_bytes(view).is_ok());
      const std::string answer = acceptor.take_output();
      view = role == Handshake::Role::kAcceptor ? greeting : answer;
      EPOCHSTORE_CHECK(handshake.receive_bytes(view).is_ok());
    }
    std::string_view input(data, size);
    const bool has_failed = !handshake.receive_bytes(input).is_ok();
    EPOCHSTORE_CHECK(!handshake.is_complete());
    EPOCHSTORE_CHECK(has_failed || input.empty());
  }
  return 0;
}
