#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <list>
#include <random>
#include <thread>

#include "common/file.h"
#include "runtime/network/frame_codec.h"
#include "runtime/network/handshake.h"
#include "runtime/test_support.h"

namespace epochstore {
namespace {

using ::testing::HasSubstr;

// One end of a connection, with all that it received.
struct Endpoint {
  std::unique_ptr<Connection> connection;
  std::vector<Frame> frames;
  std::optional<Status> close_reason;

  Endpoint(std::unique_ptr<Connection> transport, bool should_echo)
      : connection(std::move(transport)) {
    connection->set_handlers({
        .on_frame =
            [this, should_echo](std::string_view header, Buffer payload) {
              if (should_echo) connection->send_frame(std::string(header), {payload});
              frames.push_back({std::string(header), std::move(payload)});
            },
        .on_close = [this](const Status& reason) { close_reason = reason; },
    });
  }
};

class TcpNetworkTest : public ::testing::Test {
 protected:
  void SetUp() override {
    // The bound socket reserves the port for the whole test, and shares it with the listener.
    const int enabled = 1;
    socklen_t size = sizeof socket_address_;
    ASSERT_EQ(setsockopt(reservation_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled),
              0);
    ASSERT_EQ(bind(reservation_.get(), get_sockaddr(), size), 0);
    ASSERT_EQ(getsockname(reservation_.get(), get_sockaddr(), &size), 0);
    start_echo_server();
  }

  sockaddr* get_sockaddr() { return reinterpret_cast<sockaddr*>(&socket_address_); }
  std::string get_address(std::string_view host = "127.0.0.1") const {
    return fmt::format("{}:{}", host, ntohs(socket_address_.sin_port));
  }

  std::unique_ptr<SystemRuntime> create_runtime() const {
    return *SystemRuntime::create({.credentials = credentials_,
                                   .max_transfer_thread_count = has_threads_ ? 3 : 0,
                                   .always_uses_transfer_threads = true});
  }

  void start_echo_server() {
    listener_.reset();
    server_ = create_runtime();
    listener_ = *server_->get_network().listen(get_address(), [this](auto connection) {
      accepted_.emplace_back(std::move(connection), /*should_echo=*/true);
    });
  }

  Endpoint& connect_client(const std::string& address) {
    return connected_.emplace_back(client_->get_network().connect(address), /*should_echo=*/false);
  }

  bool run_both_until(absl::FunctionRef<bool()> condition) {
    return run_until({client_.get(), server_.get()}, condition);
  }

  Status wait_for_close(const Endpoint& endpoint) {
    EXPECT_TRUE(run_both_until([&] { return endpoint.close_reason.has_value(); }));
    return endpoint.close_reason.value_or(Status());
  }

  bool exchange_frame(Endpoint& endpoint) {
    endpoint.frames.clear();
    endpoint.connection->send_frame("header", {});
    return run_both_until([&] { return !endpoint.frames.empty() || endpoint.close_reason; }) &&
           !endpoint.close_reason;
  }

  ScopedDescriptor connect_raw_socket() {
    ScopedDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(descriptor.get(), get_sockaddr(), sizeof socket_address_), 0);
    return descriptor;
  }

  static void send_bytes(const ScopedDescriptor& descriptor, std::string_view bytes) {
    EXPECT_EQ(send(descriptor.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
  }

  // The server's end is the last of `accepted_`.
  ScopedDescriptor connect_authenticated_socket() {
    ScopedDescriptor descriptor = connect_raw_socket();
    Handshake handshake(Handshake::Role::kInitiator, credentials_, Protection::kNone);
    const size_t expected_count = accepted_.size() + 1;
    EPOCHSTORE_CHECK(run_both_until([&] {
      std::array<char, 256> buffer{};
      const ssize_t size = recv(descriptor.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      std::string_view input(buffer.data(), std::max<ssize_t>(size, 0));
      EXPECT_TRUE(handshake.receive_bytes(input).is_ok());
      send_bytes(descriptor, handshake.take_output());
      return accepted_.size() == expected_count;
    }));
    return descriptor;
  }

  // Sends `bytes` after a valid handshake, closes, and returns the server's end.
  const Endpoint& send_raw_stream(std::string_view bytes) {
    send_bytes(connect_authenticated_socket(), bytes);
    return accepted_.back();
  }

  Credentials credentials_ = generate_cluster_credentials();
  const ScopedDescriptor reservation_{socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in socket_address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  bool has_threads_ = false;
  std::unique_ptr<SystemRuntime> client_ = create_runtime();
  std::unique_ptr<SystemRuntime> server_;
  std::unique_ptr<Listener> listener_;
  std::list<Endpoint> accepted_;
  std::list<Endpoint> connected_;
};

// The second parameter is whether large transfers run on threads.
class ProtectionTest : public TcpNetworkTest,
                       public ::testing::WithParamInterface<std::tuple<Protection, bool>> {
 protected:
  static Protection get_protection() { return std::get<Protection>(GetParam()); }

  void SetUp() override {
    setenv(kVariable, get_protection() == Protection::kNone ? "0" : "1", /*overwrite=*/1);
    credentials_.is_network_trusted = get_protection() == Protection::kHeaders;
    has_threads_ = std::get<bool>(GetParam());
    client_ = create_runtime();
    TcpNetworkTest::SetUp();
  }
  void TearDown() override { unsetenv(kVariable); }

  static constexpr const char* kVariable = "EPOCHSTORE_ENCRYPT_LOOPBACK";
};

const auto kProtections =
    ::testing::Values(Protection::kNone, Protection::kHeaders, Protection::kAll);
INSTANTIATE_TEST_SUITE_P(Levels, ProtectionTest,
                         ::testing::Combine(kProtections, ::testing::Bool()));

class TransferThreadTest : public ProtectionTest {
 protected:
  const Buffer payload_ = Buffer::copy_from(generate_bytes(size_t{1} << 20, 1));
};

INSTANTIATE_TEST_SUITE_P(Levels, TransferThreadTest,
                         ::testing::Combine(kProtections, ::testing::Values(true)));

TEST_P(TransferThreadTest, DecodesPayloadsOnAThreadAndReleasesThemOnTheLoop) {
  Endpoint& client = connect_client(get_address());
  ASSERT_TRUE(exchange_frame(client));
  Connection& accepted = *accepted_.back().connection;
  accepted.set_payload_decoder([](const Buffer& payload) -> std::any {
    return std::pair(std::this_thread::get_id(), payload.data());
  });
  size_t frame_count = 0;
  accepted.set_handlers({.on_frame = [&](std::string_view /*header*/, const Buffer& payload) {
    const auto [thread, data] =
        std::any_cast<std::pair<std::thread::id, char*>>(accepted.take_decoded_payload());
    EXPECT_NE(thread, std::this_thread::get_id());
    EXPECT_TRUE(data == payload.data() && payload.view() == payload_.view());
    ++frame_count;
  }});
  size_t release_count = 0;
  const auto release_payload = [&, loop_thread = std::this_thread::get_id()](char* /*data*/) {
    EXPECT_EQ(std::this_thread::get_id(), loop_thread);
    ++release_count;
  };
  for (int index = 0; index < 30; ++index) {
    client.connection->send_frame("header",
                                  {Buffer({payload_.data(), release_payload}, payload_.size())});
  }
  ASSERT_TRUE(run_both_until([&] { return frame_count == 30 && release_count == 30; }));
  EXPECT_GT(client_->get_metrics().get_series("network_threaded_bytes_total"),
            29 * payload_.size());
}

TEST_P(TransferThreadTest, EitherEndCanCloseDuringATransfer) {
  for (size_t round = 0; round < 60; ++round) {
    Endpoint& client = connect_client(get_address());
    ASSERT_TRUE(exchange_frame(client));
    Endpoint& server = accepted_.back();
    for (int index = 0; index < 40; ++index) client.connection->send_frame("header", {payload_});
    ASSERT_TRUE(run_both_until([&] { return server.frames.size() > round / 6; }));
    auto [closed, other] = round % 2 == 0 ? std::tie(client, server) : std::tie(server, client);
    closed.connection.reset();
    const size_t closed_frame_count = closed.frames.size();
    EXPECT_EQ(wait_for_close(other).code(), ErrorCode::kUnavailable);
    EXPECT_EQ(closed.frames.size(), closed_frame_count);
    for (const Frame& frame : other.frames) {
      EXPECT_TRUE(frame.payload.empty() || frame.payload.view() == payload_.view());
    }
    connected_.clear();
    accepted_.clear();
  }
}

TEST_P(TransferThreadTest, SendsTheLastFrameOfAConnectionThatClosesDuringATransfer) {
  Endpoint& client = connect_client(get_address());
  ASSERT_TRUE(exchange_frame(client));
  Endpoint& server = accepted_.back();
  server.connection->send_frame("large", {payload_.slice(0, size_t{64} << 10)});
  ASSERT_TRUE(run_until({server_.get()}, [&] { return server.connection->has_unread_input(); }));
  server.connection->send_frame("last", {});
  server.connection.reset();
  std::ignore = wait_for_close(client);
  EXPECT_EQ(client.frames.back().header, "last");
}

TEST_F(TcpNetworkTest, AnInvalidFrameOnAThreadClosesOnlyItsConnection) {
  has_threads_ = true;
  start_echo_server();
  const std::string payload(size_t{100} << 10, 'x');
  const Endpoint& server =
      send_raw_stream(std::string(encode_frame_head("header", payload.size()).view()) + payload +
                      std::string(kFramePrefixBytes, '\xff'));
  EXPECT_FALSE(wait_for_close(server).is_ok());
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_GT(server_->get_metrics().get_series("network_threaded_bytes_total"), 0);
  EXPECT_EQ(server_->get_metrics().get_series("network_invalid_frames_total"), 1);
  EXPECT_TRUE(exchange_frame(connect_client(get_address())));
}

TEST_P(ProtectionTest, DeliversRandomFramesInOrder) {
  Endpoint& client = connect_client(get_address());
  std::mt19937_64 random(1);
  const auto draw_size = [&] { return random() % (size_t{1} << random() % 20); };
  std::vector<std::pair<std::string, std::string>> expected;
  while (expected.size() < 1000) {
    for (size_t count = 1 + random() % 40; count > 0; --count) {
      auto& [header, payload] =
          expected.emplace_back(generate_bytes(1 + draw_size() / 8, random()), "");
      BufferList parts(random() % 4);
      for (Buffer& part : parts) {
        part = Buffer::copy_from(generate_bytes(draw_size(), random()));
        payload += part.view();
      }
      client.connection->send_frame(header, std::move(parts));
    }
    ASSERT_TRUE(run_both_until([&] { return client.frames.size() >= expected.size() * 9 / 10; }));
  }
  ASSERT_TRUE(run_both_until([&] { return client.frames.size() == expected.size(); }));
  for (size_t index = 0; index < expected.size(); ++index) {
    ASSERT_TRUE(client.frames[index].header == expected[index].first) << index;
    ASSERT_TRUE(client.frames[index].payload.view() == expected[index].second) << index;
  }
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
  EXPECT_EQ(client_->get_metrics().get_series("network_encrypted_handshakes_total"),
            get_protection() == Protection::kNone ? 0 : 1);
}

TEST_P(ProtectionTest, RetiringAKeyClosesOnlyItsConnections) {
  const Credentials both_keys{credentials_.cluster_id, {}, Secret{1}, credentials_.secret};
  const Credentials new_key{credentials_.cluster_id, {}, Secret{1}};
  for (SystemRuntime* retiring_end : {server_.get(), client_.get()}) {
    client_->set_secrets(credentials_);
    server_->set_secrets(both_keys);
    Endpoint& old_client = connect_client(get_address());
    ASSERT_TRUE(exchange_frame(old_client));
    client_->set_secrets(both_keys);
    Endpoint& new_client = connect_client(get_address());
    ASSERT_TRUE(exchange_frame(new_client));
    ASSERT_TRUE(exchange_frame(old_client));

    retiring_end->set_secrets(new_key);
    EXPECT_EQ(wait_for_close(old_client).code(), ErrorCode::kUnavailable);
    EXPECT_TRUE(exchange_frame(new_client));
  }
}

TEST_F(TcpNetworkTest, LoadsTheSecretAgainOnlyAfterARefusal) {
  const Credentials new_key{credentials_.cluster_id, {}, Secret{1}};
  int load_count = 0;
  client_ = *SystemRuntime::create({.credentials = credentials_, .credential_loader = [&] {
                                      ++load_count;
                                      return Result(new_key);
                                    }});
  ASSERT_TRUE(exchange_frame(connect_client(get_address())));
  EXPECT_EQ(load_count, 0);
  server_->set_secrets(new_key);
  EXPECT_TRUE(exchange_frame(connect_client(get_address())));
  EXPECT_EQ(load_count, 1);
  server_->set_secrets(credentials_);
  EXPECT_EQ(wait_for_close(connect_client(get_address())).code(), ErrorCode::kPermissionDenied);
}

TEST_F(TcpNetworkTest, RefusalIsNotFinalWhileTheKeyFileIsBeingCopied) {
  const Credentials new_key{credentials_.cluster_id, {}, Secret{1}};
  Result<Credentials> loaded = Status(ErrorCode::kInvalidArgument, "the key file is empty");
  client_ = *SystemRuntime::create(
      {.credentials = credentials_, .credential_loader = [&] { return loaded; }});
  server_->set_secrets(new_key);
  EXPECT_EQ(wait_for_close(connect_client(get_address())).code(), ErrorCode::kUnavailable);
  loaded = new_key;
  EXPECT_TRUE(exchange_frame(connect_client(get_address())));
}

TEST_P(ProtectionTest, DeliversFramesOfAllSizesInOrder) {
  Endpoint& client = connect_client(get_address());
  const std::vector<size_t> sizes = {0, 1, 32 << 10, 7, 20 << 20, 0, (32 << 10) - 17, 100'001};
  std::vector<std::string> payloads;
  for (const size_t size : sizes) {
    const Buffer payload = Buffer::copy_from(payloads.emplace_back(generate_bytes(size, size)));
    BufferList parts = {Buffer()};
    for (size_t offset = 0; offset < size; offset += 500) {
      parts.push_back(payload.slice(offset, std::min<size_t>(500, size - offset)));
    }
    client.connection->send_frame(generate_bytes(1 + size % 70'000, 1), parts);
  }
  ASSERT_TRUE(run_both_until([&] { return client.frames.size() == sizes.size(); }));
  for (size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_TRUE(client.frames[index].header == generate_bytes(1 + sizes[index] % 70'000, 1));
    EXPECT_TRUE(client.frames[index].payload.view() == payloads[index]) << "frame " << index;
  }
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
}

TEST_P(ProtectionTest, CoalescesTheFramesOfOneIteration) {
  Endpoint& client = connect_client(get_address());
  ASSERT_TRUE(exchange_frame(client));
  const double& call_count = client_->get_metrics().get_series("network_system_calls_total");
  const double initial_count = call_count;
  for (int index = 0; index < 100; ++index) client.connection->send_frame("header", {});
  ASSERT_TRUE(run_until({client_.get()}, [&] { return !client.connection->get_queued_bytes(); }));
  EXPECT_EQ(call_count - initial_count, 1);
}

TEST_F(TcpNetworkTest, ReceivesASlowPayloadBelowTheLowWaterMark) {
  const ScopedDescriptor descriptor = connect_authenticated_socket();
  const Connection& connection = *accepted_.back().connection;
  const std::string head(encode_frame_head("header", 1 << 20).view());
  for (const std::string& part : {head, std::string("first"), std::string("second")}) {
    const uint64_t expected_bytes = connection.get_received_bytes() + part.size();
    send_bytes(descriptor, part);
    ASSERT_TRUE(run_both_until([&] { return connection.get_received_bytes() == expected_bytes; }));
  }
  std::array<char, kFramePrefixBytes> liveness_frame{};
  EXPECT_TRUE(run_both_until([&] {
    return recv(descriptor.get(), liveness_frame.data(), kFramePrefixBytes, MSG_DONTWAIT) > 0;
  }));
}

TEST_F(TcpNetworkTest, ResolvesHostNames) {
  const auto listener = server_->get_network().listen(get_address("localhost"), [&](auto accepted) {
    accepted_.emplace_back(std::move(accepted), /*should_echo=*/true);
  });  // Fails, harmlessly, where the name resolves to the address of the fixture's listener.
  EXPECT_TRUE(exchange_frame(connect_client(get_address("localhost"))));
}

TEST_F(TcpNetworkTest, ReportsAWrongKey) {
  client_ = *SystemRuntime::create({{.cluster_id = credentials_.cluster_id}});
  EXPECT_THAT(wait_for_close(connect_client(get_address())).message(), HasSubstr("wrong key"));
  EXPECT_EQ(connected_.back().close_reason->code(), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(accepted_.empty());
}

TEST_F(TcpNetworkTest, ReportsAWrongClusterId) {
  client_ = *SystemRuntime::create({generate_cluster_credentials()});
  EXPECT_THAT(wait_for_close(connect_client(get_address())).message(), HasSubstr("cluster id"));
  EXPECT_TRUE(accepted_.empty());
}

TEST_F(TcpNetworkTest, ReportsAddressErrors) {
  EXPECT_THAT(server_->get_network().listen(get_address(), {}).status().message(),
              HasSubstr("in use"));
  listener_.reset();
  EXPECT_EQ(wait_for_close(connect_client(get_address())).code(), ErrorCode::kUnavailable);
  EXPECT_THAT(wait_for_close(connect_client("no-port")).message(), HasSubstr("host:port"));
}

TEST_F(TcpNetworkTest, ClosesAnUnauthenticatedConnectionAndKeepsServing) {
  const ScopedDescriptor descriptor = connect_raw_socket();
  send_bytes(descriptor, generate_bytes(1000, 1));
  const double& failure_count =
      server_->get_metrics().get_series("network_failed_handshakes_total");
  ASSERT_TRUE(run_both_until([&] { return failure_count == 1; }));
  EXPECT_TRUE(accepted_.empty());
  EXPECT_TRUE(exchange_frame(connect_client(get_address())));
}

TEST_F(TcpNetworkTest, ClosesOnInvalidFramesAndKeepsServing) {
  const std::string head(encode_frame_head("header", 100).view());
  const std::vector<std::pair<std::string, std::string>> cases = {
      {head + "truncated", "closed by the peer"},
      {std::string(kFramePrefixBytes, '\xff'), "exceeds the limits"},
      {head.substr(0, head.size() - 1) + "X", "checksum"}};
  for (const auto& [bytes, expected_message] : cases) {
    const Endpoint& endpoint = send_raw_stream(bytes);
    const Status reason = wait_for_close(endpoint);
    EXPECT_EQ(reason.code(), ErrorCode::kUnavailable);
    EXPECT_THAT(reason.message(), HasSubstr(expected_message));
    EXPECT_TRUE(endpoint.frames.empty());
  }
  EXPECT_TRUE(exchange_frame(connect_client(get_address())));
}

TEST_P(ProtectionTest, StopsCallbacksWhenOneDestroysTheConnection) {
  Endpoint& client = connect_client(get_address());
  int frame_count = 0;
  client.connection->set_handlers({.on_frame = [&](std::string_view, Buffer) {
    client.connection.reset();
    ++frame_count;
  }});
  for (int index = 0; index < 3; ++index) client.connection->send_frame("header", {});
  ASSERT_TRUE(run_both_until([&] { return !accepted_.empty() && accepted_.back().close_reason; }));
  EXPECT_EQ(frame_count, 1);
}

TEST_P(ProtectionTest, ReportsASendToAClosedPeerWithoutSigpipe) {
  Endpoint& client = connect_client(get_address());
  ASSERT_TRUE(exchange_frame(client));
  client.connection->send_frame("header", {Buffer::copy_from(std::string(8 << 20, 'x'))});
  accepted_.clear();
  EXPECT_EQ(wait_for_close(client).code(), ErrorCode::kUnavailable);
}

TEST_F(TcpNetworkTest, ConnectionWaitsWhileAllOthersAreBusy) {
  client_ = *SystemRuntime::create(
      {.credentials = credentials_, .is_library = true, .max_socket_count = 3});
  const auto connect_for_data = [&](const bool& is_busy) -> Endpoint& {
    Endpoint& endpoint = connect_client(get_address());
    endpoint.connection->set_busy_check([&is_busy] { return is_busy; });
    return endpoint;
  };
  const bool is_always_busy = true;
  bool is_second_busy = true;
  Endpoint& session = connect_client(get_address());
  Endpoint& first = connect_for_data(is_always_busy);
  Endpoint& second = connect_for_data(is_second_busy);
  for (Endpoint* const endpoint : {&session, &first, &second})
    ASSERT_TRUE(exchange_frame(*endpoint));

  Endpoint& third = connect_for_data(is_always_busy);
  ASSERT_TRUE(run_both_until(
      [&] { return third.connection->is_waiting_for_descriptor() || accepted_.size() == 4; }));
  for (Endpoint* const endpoint : {&session, &first, &second})
    ASSERT_TRUE(exchange_frame(*endpoint));
  EXPECT_TRUE(third.connection->is_waiting_for_descriptor());
  is_second_busy = false;
  EXPECT_TRUE(exchange_frame(third));
  EXPECT_THAT(wait_for_close(second).message(), HasSubstr("evicted"));

  // A connection without data does not wait, and ends the newest transfer.
  EXPECT_TRUE(exchange_frame(connect_client(get_address())));
  EXPECT_THAT(wait_for_close(third).message(), HasSubstr("evicted"));
  EXPECT_TRUE(exchange_frame(session));
  EXPECT_TRUE(exchange_frame(first));
}

TEST_F(TcpNetworkTest, ListenerEvictsTheNewestBusyConnectionAfterADelay) {
  listener_.reset();
  server_ = *SystemRuntime::create({.credentials = credentials_, .max_socket_count = 2});
  listener_ = *server_->get_network().listen(get_address(), [&](auto accepted) {
    accepted->set_busy_check([] { return true; });
    accepted_.emplace_back(std::move(accepted), /*should_echo=*/true);
  });
  Endpoint& first = connect_client(get_address());
  ASSERT_TRUE(exchange_frame(first));
  Endpoint& second = connect_client(get_address());
  ASSERT_TRUE(exchange_frame(second));
  const Time start_time = client_->get_time();
  EXPECT_TRUE(exchange_frame(connect_client(get_address())));
  EXPECT_GE(client_->get_time() - start_time, std::chrono::seconds(1));
  EXPECT_EQ(wait_for_close(second).code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(exchange_frame(first));
}

// The server runs in a child process, because a lowered hard limit cannot be raised again.
TEST_F(TcpNetworkTest, EvictsIdleConnectionsAtTheDescriptorLimit) {
  listener_.reset();
  const pid_t server_pid = fork();
  if (server_pid == 0) {
    const rlimit limit{64, 64};
    EPOCHSTORE_CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    EPOCHSTORE_CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0);
    start_echo_server();
    raise(SIGSTOP);
    _exit(server_->run().is_ok() ? 0 : 1);
  }
  ASSERT_EQ(waitpid(server_pid, nullptr, WUNTRACED), server_pid);
  kill(server_pid, SIGCONT);

  Endpoint& active_client = connect_client(get_address());
  const Endpoint& idle_client = connect_client(get_address());
  for (int index = 0; index < 200 && !HasFailure(); ++index) {
    EXPECT_TRUE(exchange_frame(connect_client(get_address()))) << "connection " << index;
    EXPECT_TRUE(exchange_frame(active_client));
  }
  EXPECT_EQ(wait_for_close(idle_client).code(), ErrorCode::kUnavailable);
  // Half of so low a limit is reserved for the disk.
  EXPECT_LE(client_->get_metrics().get_series("network_connections"), 32 + 1);
  kill(server_pid, SIGKILL);
  waitpid(server_pid, nullptr, 0);
}

}  // namespace
}  // namespace epochstore
