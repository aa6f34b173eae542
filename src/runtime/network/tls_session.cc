#include "runtime/network/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "common/error.h"
#include "common/memory_reserve.h"

namespace epochstore {
namespace {

constexpr std::array<uint8_t, 2> kCipherId = {0x13, 0x01};
constexpr const char* kCipherName = "TLS_AES_128_GCM_SHA256";
constexpr size_t kMaxHandshakeOutputBytes = 2048;

// Uses the library's memory reserve, like operator new, so that a process at its limit can connect.
void* reallocate_memory(void* memory, size_t size, const char* /*file*/, int /*line*/) {
  do {
    if (void* result = std::realloc(memory, size); result || size == 0) return result;
  } while (release_memory_reserve(size));
  return nullptr;
}

void* allocate_memory(size_t size, const char* file, int line) {
  return reallocate_memory(nullptr, size, file, line);
}

Status make_tls_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return make_error(ErrorCode::kUnavailable, "TLS {} failed: {}", operation,
                    reason ? reason : "closed by the peer");
}

}  // namespace

struct TlsCallbacks {
  static int read_bytes(BIO* bio, char* data, size_t size, size_t* byte_count) {
    std::string_view* input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
    *byte_count = input ? input->copy(data, size) : 0;
    BIO_clear_retry_flags(bio);
    if (*byte_count == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    input->remove_prefix(*byte_count);
    return 1;
  }

  // Without an output it fails, which drops the alert that follows a decryption error.
  static int write_bytes(BIO* bio, const char* data, size_t size, size_t* byte_count) {
    std::span<char>* output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
    if (!output || output->size() < size) return 0;
    std::copy_n(data, size, output->data());
    *output = output->subspan(size);
    *byte_count = size;
    return 1;
  }

  // Leaves `session` null for an unknown identity.
  static int find_session(SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** session) {
    const auto& self = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
    const std::optional<Secret> key =
        self.find_key_({reinterpret_cast<const char*>(identity), size});
    *session = key ? SSL_SESSION_new() : nullptr;
    if (!key) return 1;
    if (*session && SSL_SESSION_set1_master_key(*session, key->data(), key->size()) == 1 &&
        SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kCipherId.data())) == 1 &&
        SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION) == 1) {
      return 1;
    }
    SSL_SESSION_free(std::exchange(*session, nullptr));
    return 0;
  }

  static int use_session(SSL* ssl, const EVP_MD* /*digest*/, const uint8_t** identity, size_t* size,
                         SSL_SESSION** session) {
    const auto& self = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
    *identity = reinterpret_cast<const uint8_t*>(self.identity_.data());
    *size = self.identity_.size();
    return find_session(ssl, *identity, *size, session);
  }

  // OpenSSL calls this before it processes a message. That of a key update fetches an algorithm.
  static void observe_message(int /*is_sent*/, int /*version*/, int type, const void* /*data*/,
                              size_t /*size*/, SSL* ssl, void* /*argument*/) {
    if (type != SSL3_RT_HANDSHAKE) return;
    auto* const guard = static_cast<TlsSession*>(SSL_get_app_data(ssl))->decryption_guard_;
    if (guard && !*guard) guard->emplace();
  }

  // These two live as long as the process, and are null if their creation has failed.
  static BIO_METHOD* create_bio_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "memory views");
    if (!method) return nullptr;
    BIO_meth_set_read_ex(method, read_bytes);
    BIO_meth_set_write_ex(method, write_bytes);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }

  static SSL_CTX* create_context() {
    CRYPTO_set_mem_functions(allocate_memory, reallocate_memory, nullptr);
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    if (!context || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
        SSL_CTX_set_ciphersuites(context, kCipherName) != 1 ||
        SSL_CTX_set1_groups_list(context, "X25519") != 1) {
      SSL_CTX_free(context);
      return nullptr;
    }
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    // An idle connection then holds no record buffers.
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_psk_find_session_callback(context, find_session);
    SSL_CTX_set_psk_use_session_callback(context, use_session);
    SSL_CTX_set_msg_callback(context, observe_message);
    return context;
  }
};

// OpenSSL takes process-wide locks in handshakes, key updates, after errors and at a thread's exit,
// and has no fork handlers. Each of those therefore has a ForkGuard.
Result<std::unique_ptr<TlsSession>> TlsSession::create_client(std::string identity,
                                                              const Secret& key) {
  auto session = create_server([key](std::string_view) { return key; });
  RETURN_IF_ERROR(session);
  (*session)->identity_ = std::move(identity);
  const ForkGuard guard;
  SSL_set_connect_state((*session)->ssl_);
  // No certificate is trusted, so a server without the key cannot offer one instead.
  SSL_set_verify((*session)->ssl_, SSL_VERIFY_PEER, nullptr);
  return session;
}

Result<std::unique_ptr<TlsSession>> TlsSession::create_server(KeyFinder find_key) {
  std::unique_ptr<TlsSession> session(new TlsSession());
  session->find_key_ = std::move(find_key);
  RETURN_IF_ERROR(session->initialize());
  return session;
}

Status TlsSession::initialize() {
  const ForkGuard guard;
  static SSL_CTX* const context = TlsCallbacks::create_context();
  static const BIO_METHOD* const method = TlsCallbacks::create_bio_method();
  ssl_ = context && method ? SSL_new(context) : nullptr;
  BIO* bio = ssl_ ? BIO_new(method) : nullptr;
  if (!bio) return make_tls_error("initialization");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_app_data(ssl_, this);
  SSL_set_accept_state(ssl_);
  return {};
}

TlsSession::~TlsSession() {
  const ForkGuard guard;
  SSL_free(ssl_);
}

void TlsSession::release_thread_state() {
  const ForkGuard guard;
  OPENSSL_thread_stop();
}

bool TlsSession::has_failed(int result) const {
  return result != 1 && SSL_get_error(ssl_, result) != SSL_ERROR_WANT_READ;
}

Result<bool> TlsSession::advance_handshake(std::string_view& input, std::string& output) {
  const ForkGuard guard;
  std::array<char, kMaxHandshakeOutputBytes> buffer;
  std::span<char> free_space(buffer);
  input_ = &input;
  output_ = &free_space;
  const int result = SSL_do_handshake(ssl_);
  input_ = nullptr;
  output_ = nullptr;
  output.append(buffer.data(), free_space.data());
  if (has_failed(result)) return make_tls_error("handshake");
  if (result != 1) return false;
  find_key_ = nullptr;
  if (SSL_session_reused(ssl_) == 1) return true;
  return Status(ErrorCode::kPermissionDenied, "the peer did not use the pre-shared key");
}

Status TlsSession::encrypt_record(std::string_view plaintext, std::span<char>& output) {
  std::optional<ForkGuard> guard;  // All threads would contend for one per record.
  if (++sent_record_count_ % record_count_per_key == 0) {
    guard.emplace();
    if (SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1)
      return make_tls_error("key update");
  }
  size_t byte_count = 0;
  output_ = &output;
  const int result = SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &byte_count);
  output_ = nullptr;
  if (result == 1) return {};
  if (!guard) guard.emplace();
  return make_tls_error("encryption");
}

Result<size_t> TlsSession::decrypt_record(std::string_view& input, std::span<char> output) {
  if (input.empty() && SSL_pending(ssl_) == 0) return 0;
  size_t byte_count = 0;
  std::optional<ForkGuard> guard;
  input_ = &input;
  decryption_guard_ = &guard;
  const int result = SSL_read_ex(ssl_, output.data(), output.size(), &byte_count);
  input_ = nullptr;
  decryption_guard_ = nullptr;
  if (!has_failed(result)) return byte_count;
  if (!guard) guard.emplace();
  return make_tls_error("decryption");
}

}  // namespace epochstore
