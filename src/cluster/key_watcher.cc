#include "cluster/key_watcher.h"

namespace epochstore::cluster {

KeyWatcher::KeyWatcher(SystemRuntime& runtime, const Credentials& credentials,
                       CredentialLoader loader)
    : runtime_(runtime), loader_(std::move(loader)), keys_(credentials.list_secrets()) {}

Status KeyWatcher::start_thread() {
  return thread_.start([this, stop = stop_signal_.get_future()] {
    while (stop.wait_for(kInterval) == std::future_status::timeout) check_key_file();
  });
}

void KeyWatcher::check_key_file() {
  const Result<Credentials> loaded = loader_();
  const std::string message = loaded.status().message();
  if (std::exchange(error_message_, message) != message && !loaded.is_ok()) {
    runtime_.post([&runtime = runtime_, message] {
      runtime.log(LogLevel::kWarning, "keeping the current keys: {}", message);
    });
  }
  if (!loaded.is_ok() || loaded->list_secrets() == keys_) return;
  keys_ = loaded->list_secrets();
  runtime_.post([&runtime = runtime_, credentials = *loaded] {
    runtime.log(LogLevel::kInfo, "the key file has changed: accepting key {:016x} {}",
                compute_key_id(credentials.secret),
                credentials.previous_secret ? "and the previous one" : "only");
    runtime.set_secrets(credentials);
  });
}

}  // namespace epochstore::cluster
