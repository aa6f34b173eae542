#include "agent/relay_client.h"

namespace epochstore::agent {

RelayClient::CallId RelayClient::add_call(CoordinatorRelay::Call call) {
  const CallId id = relay_.allocate_call_id();
  callbacks_.emplace(id, std::move(call.on_response));
  call.on_response = [this, id](Response response) {
    post_to_worker_(
        [this, id, response = std::move(response), addresses = relay_.get_addresses()]() mutable {
          addresses_ = std::move(addresses);
          if (auto callback = callbacks_.extract(id)) callback.mapped()(std::move(response));
        });
  };
  post_to_relay_([&relay = relay_, id, call = std::move(call)]() mutable {
    relay.add_call(id, std::move(call));
  });
  return id;
}

RelayClient::CallId RelayClient::call(wire::Message request,
                                      std::optional<Duration> unreachable_timeout,
                                      Callback<Response> on_response) {
  return add_call(
      {std::move(request), unreachable_timeout, Duration::max(), std::move(on_response)});
}

void RelayClient::cancel_call(CallId id) {
  if (callbacks_.erase(id) != 0) post_to_relay_([&relay = relay_, id] { relay.cancel_call(id); });
}

}  // namespace epochstore::agent
