#include "client/pin_pruning.h"

#include "client/context.h"

namespace epochstore::client {

Task<> prune_listed_pins(Context& context, const wire::ContainerInfo& info) {
  if (!context.options.is_proven_dead) co_return;
  wire::Message request;
  wire::PrunePinsRequest& body = *request.mutable_prune_pins();
  body.set_container(info.id());
  for (const wire::PinInfo& pin : info.pins_to_check()) {
    if (context.options.is_proven_dead(pin.holder())) body.add_pins(pin.pin());
  }
  const int pin_count = body.pins_size();
  if (pin_count == 0) co_return;
  const Response response =
      co_await context.monitor.call(std::move(request), wire::Message::kEmpty);
  if (response.is_ok())
    context.runtime.get_metrics().increment("client_pruned_pins_total", pin_count);
}

Task<> prune_pins(Context& context, ContainerId container) {
  wire::Message request;
  request.mutable_get_container()->set_container(container.value);
  *request.mutable_get_container()->mutable_process() = context.options.process;
  const Response response =
      co_await context.monitor.call(std::move(request), wire::Message::kContainerInfo);
  if (response.is_ok()) co_await prune_listed_pins(context, response->message.container_info());
}

}  // namespace epochstore::client
