#include "runtime/network/handshake.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/version.h"

namespace epochstore {
namespace {

using ::testing::HasSubstr;
using Role = Handshake::Role;

constexpr size_t kInitiatorGreetingBytes = 77;
constexpr size_t kAcceptorGreetingBytes = 92;

struct Outcome {
  Status initiator_status;
  bool is_accepted = false;
  Principal principal;
  std::string initiator_bytes;
  size_t total_bytes = 0;
  Protection protection = Protection::kNone;
};

// Delivers one byte at a time. `corrupt_offset` counts the bytes of both directions.
Outcome run_handshake(const Credentials& client, const Credentials& server,
                      size_t corrupt_offset = SIZE_MAX,
                      std::array<Protection, 2> minimums = {Protection::kAll, Protection::kAll},
                      std::array<Formats, 2> formats = {get_formats(), get_formats()}) {
  Handshake initiator(Role::kInitiator, client, minimums[0], nullptr, formats[0]);
  Handshake acceptor(Role::kAcceptor, server, minimums[1], nullptr, formats[1]);
  Outcome outcome;
  const auto deliver_output = [&](Handshake& source, Handshake& target) {
    Status status;
    for (char byte : source.take_output()) {
      if (outcome.total_bytes++ == corrupt_offset) byte ^= 1;
      if (&source == &initiator) outcome.initiator_bytes += byte;
      std::string_view input(&byte, 1);
      if (status.is_ok()) status = target.receive_bytes(input);
    }
    return status;
  };
  // A socket closes at its first error.
  Status acceptor_status = deliver_output(initiator, acceptor);
  for (int round = 0; round < 2; ++round) {
    outcome.initiator_status = deliver_output(acceptor, initiator);
    if (!acceptor_status.is_ok() || !outcome.initiator_status.is_ok()) break;
    acceptor_status = deliver_output(initiator, acceptor);
  }
  outcome.protection = acceptor.get_protection();
  if (acceptor.is_complete()) EXPECT_EQ(initiator.get_protection(), outcome.protection);
  outcome.is_accepted = acceptor.is_complete();
  outcome.principal = acceptor.get_principal();
  return outcome;
}

class HandshakeTest : public ::testing::Test {
 protected:
  const Credentials cluster_ = generate_cluster_credentials();
  const Credentials reader_ = derive_credentials(cluster_, {Access::kReadOnly, ContainerId(7), 9});
};

TEST_F(HandshakeTest, ProvesThePrincipalWithoutSendingTheSecret) {
  const Outcome outcome = run_handshake(reader_, cluster_);
  EXPECT_TRUE(outcome.initiator_status.is_ok());
  EXPECT_TRUE(outcome.is_accepted);
  EXPECT_EQ(outcome.principal.access, Access::kReadOnly);
  EXPECT_EQ(outcome.principal.container, ContainerId(7));
  EXPECT_EQ(outcome.principal.credential_id, 9);
  EXPECT_THAT(outcome.initiator_bytes,
              ::testing::Not(HasSubstr(std::string(reader_.secret.begin(), reader_.secret.end()))));
}

// See journal/bugs/operations/credential-holder-poses-as-node.md.
TEST_F(HandshakeTest, KnownIssueRefusesAnAcceptorWithoutTheClusterKey) {
  Handshake initiator(Role::kInitiator, reader_);
  const std::string initiator_greeting = initiator.take_output();
  // A node's greeting is public.
  Handshake node(Role::kAcceptor, cluster_);
  std::string_view input = initiator_greeting;
  ASSERT_TRUE(node.receive_bytes(input).is_ok());
  std::string output = node.take_output();
  const Secret key = compute_mac(reader_.secret, "tls" + initiator_greeting + output);
  const auto acceptor = *TlsSession::create_server([&](std::string_view) { return key; });
  for (int round = 0; round < 2; ++round) {
    input = output;
    if (!initiator.receive_bytes(input).is_ok()) break;
    const std::string bytes = initiator.take_output();
    input = bytes;
    output.clear();
    ASSERT_TRUE(acceptor->advance_handshake(input, output).is_ok());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(initiator.is_complete()), "is_complete");
}

TEST_F(HandshakeTest, RefusesASecretOfAnotherPrincipal) {
  for (const Principal& claimed : {Principal{}, Principal{Access::kReadWrite, ContainerId(7), 9},
                                   Principal{Access::kReadOnly, ContainerId(8), 9},
                                   Principal{Access::kReadOnly, ContainerId(7), 10}}) {
    const Outcome outcome = run_handshake({reader_.cluster_id, claimed, reader_.secret}, cluster_);
    EXPECT_FALSE(outcome.is_accepted);
    EXPECT_THAT(outcome.initiator_status.to_string(), HasSubstr("permission_denied: wrong key"));
  }
}

TEST_F(HandshakeTest, SucceedsExactlyIfBothEndsShareAKey) {
  std::vector<Credentials> stages;  // Those of two rotations.
  for (uint8_t key = 1; key <= 3; ++key) {
    if (key > 1) stages.push_back({.secret = {key}, .previous_secret = stages.back().secret});
    stages.push_back({.secret = {key}});
  }
  for (const Credentials& node : stages) {
    const std::vector<Secret> keys = node.list_secrets();
    for (const Credentials& peer : stages) {
      const bool shares_key = std::ranges::find_first_of(keys, peer.list_secrets()) != keys.end();
      EXPECT_EQ(run_handshake(peer, node).is_accepted, shares_key);
      EXPECT_EQ(run_handshake(peer, node).initiator_status.is_ok(), shares_key);
      EXPECT_EQ(run_handshake(derive_credentials(peer, reader_.principal), node).is_accepted,
                std::ranges::count(keys, peer.secret) == 1);
    }
  }
}

TEST_F(HandshakeTest, RefusesAKeyThatIsRetiredBeforeTheProofArrives) {
  for (const int round_count : {1, 2}) {
    Credentials node{cluster_.cluster_id, {}, Secret{1}, cluster_.secret};
    Handshake initiator(Role::kInitiator, cluster_);
    Handshake acceptor(Role::kAcceptor, node);
    const auto deliver_output = [](Handshake& source, Handshake& target) {
      const std::string output = source.take_output();
      std::string_view input = output;
      return target.receive_bytes(input).code();
    };
    for (int round = 0; round < round_count; ++round) {
      ASSERT_EQ(deliver_output(initiator, acceptor), ErrorCode::kOk);
      ASSERT_EQ(deliver_output(acceptor, initiator), ErrorCode::kOk);
    }
    node.previous_secret.reset();
    EXPECT_NE(deliver_output(initiator, acceptor), ErrorCode::kOk);
    EXPECT_FALSE(acceptor.is_complete());
  }
}

TEST_F(HandshakeTest, UsesTheHigherMinimumProtection) {
  constexpr std::array kLevels = {Protection::kNone, Protection::kHeaders, Protection::kAll};
  for (const Protection first : kLevels) {
    for (const Protection second : kLevels) {
      const Outcome outcome = run_handshake(reader_, cluster_, SIZE_MAX, {first, second});
      EXPECT_TRUE(outcome.is_accepted);
      EXPECT_EQ(outcome.protection, std::max(first, second));
    }
  }
}

// The secret ids of the greetings are public, and must prove nothing.
TEST_F(HandshakeTest, RefusesAPeerThatKnowsOnlyTheSecretId) {
  const std::string recorded = run_handshake(cluster_, cluster_).initiator_bytes;
  std::string_view greeting = std::string_view(recorded).substr(0, kInitiatorGreetingBytes);
  Handshake acceptor(Role::kAcceptor, cluster_);
  ASSERT_TRUE(acceptor.receive_bytes(greeting).is_ok());
  std::string id;
  append_fixed(id, compute_key_id(cluster_.secret));
  std::string client_hello;
  ASSERT_TRUE(
      (*TlsSession::create_client(id, {}))->advance_handshake(greeting, client_hello).is_ok());
  std::string_view input = client_hello;
  EXPECT_THAT(acceptor.receive_bytes(input).message(), HasSubstr("binder does not verify"));
}

TEST_F(HandshakeTest, NamesAClusterIdMismatch) {
  const Outcome outcome = run_handshake(generate_cluster_credentials(), cluster_);
  EXPECT_FALSE(outcome.is_accepted);
  EXPECT_THAT(outcome.initiator_status.message(), HasSubstr("cluster id"));
}

TEST_F(HandshakeTest, NamesAVersionMismatch) {
  constexpr size_t kVersionOffset = 8;
  const size_t hello_bytes = Handshake(Role::kInitiator, cluster_).take_output().size();
  const Outcome outcome = run_handshake(cluster_, cluster_, hello_bytes + kVersionOffset);
  EXPECT_EQ(outcome.initiator_status.code(), ErrorCode::kVersionMismatch);
}

TEST_F(HandshakeTest, RefusesABuildWithOtherFormatsInBothRoles) {
  constexpr size_t kFingerprintOffset = 36;
  std::string hello = Handshake(Role::kInitiator, cluster_).take_output();
  const Outcome outcome = run_handshake(cluster_, cluster_, hello.size() + kFingerprintOffset);
  EXPECT_FALSE(outcome.is_accepted);

  hello[kFingerprintOffset] ^= 1;
  std::string_view input = hello;
  for (const Status& status :
       {outcome.initiator_status, Handshake(Role::kAcceptor, cluster_).receive_bytes(input)}) {
    EXPECT_THAT(status.to_string(),
                HasSubstr("version_mismatch: the peer has version \"" +
                          std::string(get_build_version()) + "\" with formats"));
  }
}

TEST_F(HandshakeTest, NegotiatesOnlyBetweenAdjacentReleases) {
  const std::vector<Formats> releases = {{8, 0xa, 0}, {9, 0xb, 0xa}, {10, 0xc, 0xb}};
  const auto connect = [&](const Formats& client, const Formats& server) {
    return run_handshake(reader_, cluster_, SIZE_MAX, {}, {client, server});
  };
  for (const Formats& client : releases) {
    for (const Formats& server : releases) {
      const auto [older, newer] = std::minmax({client.protocol_version, server.protocol_version});
      const Outcome outcome = connect(client, server);
      ASSERT_EQ(outcome.is_accepted, newer - older <= 1);
      if (outcome.is_accepted) EXPECT_EQ(outcome.principal.protocol_version, older);
    }
  }
  const Formats unreleased{8, 0xd, 0};
  EXPECT_EQ(connect(unreleased, releases[1]).initiator_status.code(), ErrorCode::kVersionMismatch);
  EXPECT_EQ(connect(releases[1], unreleased).initiator_status.code(), ErrorCode::kVersionMismatch);
}

TEST_F(HandshakeTest, FailsIfTheGreetingsAreReplacedByThoseOfThePreviousRelease) {
  const Formats previous{8, 0xa, 0};
  const Formats current{9, 0xb, 0xa};
  const auto deliver = [](const std::string& bytes, Handshake& target) {
    std::string_view input = bytes;
    return target.receive_bytes(input);
  };
  Handshake initiator(Role::kInitiator, cluster_, Protection::kAll, nullptr, current);
  Handshake acceptor(Role::kAcceptor, cluster_, Protection::kAll, nullptr, current);
  Handshake old_initiator(Role::kInitiator, cluster_, Protection::kAll, nullptr, previous);
  Handshake old_acceptor(Role::kAcceptor, cluster_, Protection::kAll, nullptr, previous);
  ASSERT_TRUE(deliver(initiator.take_output(), old_acceptor).is_ok());
  ASSERT_TRUE(deliver(old_acceptor.take_output(), initiator).is_ok());
  ASSERT_TRUE(deliver(old_initiator.take_output(), acceptor).is_ok());
  EXPECT_THAT(deliver(initiator.take_output(), acceptor).message(),
              HasSubstr("binder does not verify"));
}

TEST_F(HandshakeTest, FailsAfterTheCorruptionOfAnyByte) {
  const Outcome intact = run_handshake(reader_, cluster_);
  ASSERT_TRUE(intact.is_accepted);
  // TLS 1.3 ignores legacy_record_version in the records of ClientHello and ServerHello.
  const size_t client_hello = kInitiatorGreetingBytes + kAcceptorGreetingBytes;
  const std::string_view size =
      std::string_view(intact.initiator_bytes).substr(kInitiatorGreetingBytes + 3);
  const size_t server_hello = client_hello + 5 + size_t{256} * static_cast<uint8_t>(size[0]) +
                              static_cast<uint8_t>(size[1]);
  for (size_t offset = 0; offset < intact.total_bytes; ++offset) {
    if (offset - client_hello - 1 < 2 || offset - server_hello - 1 < 2) continue;
    EXPECT_FALSE(run_handshake(reader_, cluster_, offset).is_accepted) << "offset " << offset;
  }
}

TEST_F(HandshakeTest, RefusesAReplay) {
  const std::string recorded = run_handshake(cluster_, cluster_).initiator_bytes;
  std::string_view input = recorded;
  Handshake acceptor(Role::kAcceptor, cluster_);
  EXPECT_THAT(acceptor.receive_bytes(input).message(), HasSubstr("TLS handshake failed"));
  EXPECT_FALSE(acceptor.is_complete());
}

}  // namespace
}  // namespace epochstore
