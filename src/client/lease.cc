// Pins that several processes share; see Container::acquire_lease(). The lease's id is also its
// holder's client_id, which the coordinators require for a renewal or a release.
#include "client/client_core.h"
#include "client/context.h"
#include "client/session/validation.h"

namespace epochstore::client {

Task<Status> ContainerClient::acquire_lease(uint64_t lease_id, EpochNumber epoch,
                                            std::chrono::milliseconds time_to_live) const {
  CO_RETURN_IF_ERROR(validate_timeout("time_to_live", time_to_live));
  wire::Message request;
  wire::AcquirePinRequest& body = *request.mutable_acquire_pin();
  body.set_container(state_->id.value);
  body.set_pin(lease_id);
  body.set_epoch(epoch);
  body.set_time_to_live_ms(encode_timeout(time_to_live));
  // Without a boot_id, the exit of this process cannot be proven, so no client prunes the pin.
  body.mutable_holder()->set_host(context_->options.process.host());
  body.mutable_holder()->set_pid(context_->options.process.pid());
  body.mutable_holder()->set_client_id(lease_id);
  co_return get_status(co_await context_->dispatcher.call(
      context_->monitor.call(std::move(request), wire::Message::kPinInfo)));
}

Task<Status> ContainerClient::renew_lease(uint64_t lease_id) const {
  wire::Message request;
  request.mutable_renew_pin()->set_container(state_->id.value);
  request.mutable_renew_pin()->set_pin(lease_id);
  request.mutable_renew_pin()->set_client_id(lease_id);
  co_return get_status(co_await context_->dispatcher.call(
      context_->monitor.call(std::move(request), wire::Message::kEmpty)));
}

Task<Status> ContainerClient::release_lease(uint64_t lease_id) const {
  wire::Message request;
  request.mutable_release_pin()->set_container(state_->id.value);
  request.mutable_release_pin()->set_pin(lease_id);
  request.mutable_release_pin()->set_client_id(lease_id);
  co_return get_status(co_await context_->dispatcher.call(
      context_->monitor.call(std::move(request), wire::Message::kEmpty)));
}

}  // namespace epochstore::client
