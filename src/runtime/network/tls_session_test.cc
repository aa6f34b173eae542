#include "runtime/network/tls_session.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <future>
#include <thread>

#include "runtime/fork_guard.h"

namespace epochstore {
namespace {

class TlsSessionTest : public ::testing::Test {
 protected:
  void SetUp() override {
    std::string bytes;
    for (TlsSession* session : {client_.get(), server_.get(), client_.get(), server_.get()}) {
      const std::string received = std::exchange(bytes, {});
      std::string_view input = received;
      ASSERT_TRUE(session->advance_handshake(input, bytes).is_ok());
    }
  }

  std::string encrypt_record(std::string_view plaintext) {
    std::string ciphertext(plaintext.size() + TlsSession::kMaxOverheadBytes, '\0');
    std::span<char> free_space(ciphertext);
    EXPECT_TRUE(client_->encrypt_record(plaintext, free_space).is_ok());
    return ciphertext.substr(0, ciphertext.size() - free_space.size());
  }

  std::string decrypt_record(std::string_view ciphertext) {
    std::array<char, TlsSession::kMaxRecordBytes> buffer{};
    const Result<size_t> size = server_->decrypt_record(ciphertext, buffer);
    return size.is_ok() ? std::string(buffer.data(), *size) : "error";
  }

  std::unique_ptr<TlsSession> client_ = *TlsSession::create_client("id", {1});
  std::unique_ptr<TlsSession> server_ =
      *TlsSession::create_server([](std::string_view) { return Secret{1}; });
};

TEST_F(TlsSessionTest, UpdatesItsKeyWithinTheOverheadLimit) {
  client_->record_count_per_key = 3;
  const std::string plaintext(TlsSession::kMaxRecordBytes, 'x');
  std::vector<size_t> sizes;
  for (int index = 0; index < 7; ++index) {
    const std::string ciphertext = encrypt_record(plaintext);
    sizes.push_back(ciphertext.size());
    EXPECT_TRUE(decrypt_record(ciphertext) == plaintext);
  }
  EXPECT_EQ(std::ranges::count(sizes, sizes[0]), 5);
}

TEST_F(TlsSessionTest, ReceivedKeyUpdateWaitsForAFork) {
  client_->record_count_per_key = 2;
  const std::string ordinary = encrypt_record("first");
  const std::string with_update = encrypt_record("second");
  constexpr std::chrono::milliseconds kBlockedDuration{500};
  std::optional<ForkGuard> guard(std::in_place);
  // While fork() waits for `guard`, no further one can be created.
  static std::atomic<bool> has_fork_begun;
  has_fork_begun = false;
  ::pthread_atfork([] { has_fork_begun = true; }, nullptr, nullptr);
  std::jthread forking_thread([] {
    const pid_t pid = ::fork();
    if (pid == 0) ::_exit(0);
    ::waitpid(pid, nullptr, 0);
  });
  while (!has_fork_begun) std::this_thread::yield();
  std::future<void> probe;
  do {
    probe = std::async(std::launch::async, [] { const ForkGuard second_guard; });
  } while (probe.wait_for(kBlockedDuration) == std::future_status::ready);

  EXPECT_EQ(decrypt_record(ordinary), "first");
  auto plaintext = std::async(std::launch::async, [&] { return decrypt_record(with_update); });
  EXPECT_EQ(plaintext.wait_for(kBlockedDuration), std::future_status::timeout);
  guard.reset();
  EXPECT_EQ(plaintext.get(), "second");
}

TEST_F(TlsSessionTest, RefusesAReplayedRecord) {
  const std::string ciphertext = encrypt_record("first");
  EXPECT_EQ(decrypt_record(ciphertext), "first");
  EXPECT_EQ(decrypt_record(ciphertext), "error");
}

TEST_F(TlsSessionTest, RefusesARecordAfterAMissingOne) {
  encrypt_record("first");
  EXPECT_EQ(decrypt_record(encrypt_record("second")), "error");
}

}  // namespace
}  // namespace epochstore
