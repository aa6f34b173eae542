#pragma once

#include <chrono>
#include <list>
#include <optional>

#include "common/metrics.h"
#include "runtime/network/credentials.h"

namespace epochstore {

// The gauge that counts a process's secrets: 2 during a key rotation, and otherwise 1.
inline constexpr std::string_view kKeyCountMetric = "network_keys";

// The credentials of one event loop, and the connections that each of their secrets has
// authenticated. A key rotation replaces the secrets while the process runs.
class KeyRing {
 public:
  struct Use {
    Secret secret;
    Callback<> on_removal;  // Must call remove_use().
  };
  using UsePosition = std::list<Use>::iterator;

  // `loader` may be null.
  KeyRing(const Credentials& credentials, CredentialLoader loader, Metrics& metrics);

  const Credentials& get_credentials() const { return credentials_; }
  // Takes the secrets of `credentials`, and ends the uses of all others.
  void set_secrets(const Credentials& credentials);
  // Takes the secrets from the loader. After an error they are unchanged. Returns kUnavailable for
  // the first seconds of errors, in which the file may be in the middle of a copy.
  Status reload_secrets();

  UsePosition add_use(Use use) { return uses_.insert(uses_.end(), std::move(use)); }
  void remove_use(UsePosition position) { uses_.erase(position); }

 private:
  Credentials credentials_;
  const CredentialLoader loader_;
  double& key_count_;
  std::list<Use> uses_;
  std::optional<std::chrono::steady_clock::time_point> first_error_time_;
};

}  // namespace epochstore
