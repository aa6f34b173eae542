#include "runtime/network/key_ring.h"

#include <algorithm>

namespace epochstore {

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

void KeyRing::reload_secrets() {
  if (!loader_) return;
  if (const Result<Credentials> loaded = loader_(); loaded.is_ok()) set_secrets(*loaded);
}

}  // namespace epochstore
