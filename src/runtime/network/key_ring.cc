#include "runtime/network/key_ring.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore {
namespace {

constexpr auto kFileCopyTimeout = std::chrono::seconds(10);

}  // namespace

KeyRing::KeyRing(const Credentials& credentials, CredentialLoader loader, Metrics& metrics)
    : credentials_(credentials),
      loader_(std::move(loader)),
      key_count_(metrics.get_series(kKeyCountMetric)) {
  set_secrets(credentials);
}

void KeyRing::set_secrets(const Credentials& credentials) {
  credentials_.secret = credentials.secret;
  credentials_.previous_secret = credentials.previous_secret;
  const std::vector<Secret> secrets = credentials_.list_secrets();
  key_count_ = static_cast<double>(secrets.size());
  for (auto next = uses_.begin(); next != uses_.end();) {
    Use& use = *next++;
    if (std::ranges::count(secrets, use.secret) == 0) std::exchange(use.on_removal, nullptr)();
  }
}

Status KeyRing::reload_secrets() {
  if (!loader_) return {};
  const Result<Credentials> loaded = loader_();
  if (loaded.is_ok()) set_secrets(*loaded);
  // kConflict is a complete file with another credential.
  if (loaded.is_ok() || loaded.status().code() == ErrorCode::kConflict) {
    first_error_time_.reset();
    return {};
  }
  const auto now = std::chrono::steady_clock::now();
  if (!first_error_time_) first_error_time_ = now;
  if (now - *first_error_time_ > kFileCopyTimeout) return {};
  return make_error(ErrorCode::kUnavailable, "the peer has another key, and {}",
                    loaded.status().message());
}

}  // namespace epochstore
