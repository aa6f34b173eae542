// How a launch becomes the owner of a container, and ends its ownership.
#include <absl/cleanup/cleanup.h>

#include "client/client_core.h"
#include "client/context.h"
#include "client/session/active_run.h"
#include "client/session/validation.h"
#include "common/error.h"
#include "protocol/cluster_version.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

struct TakeoverCall {
  std::shared_ptr<ContainerState> container;
  std::shared_ptr<CallerState> caller;
  Callback<Result<Takeover>> on_result;
  bool is_abandoned = false;  // The caller has stopped waiting.
};

Task<Status> end_run(Context& context, ContainerId container, std::string run_id,
                     uint64_t owner_generation) {
  co_return get_status(co_await context.monitor.call(
      make_end_run_request(container, std::move(run_id), owner_generation), wire::Message::kEmpty));
}

// No caller can repeat this request, so it has no timeout.
Task<> end_abandoned_run(Context& context, ContainerId container, std::string run_id,
                         uint64_t owner_generation, uint64_t takeover_pin = 0) {
  wire::Message request = make_end_run_request(container, std::move(run_id), owner_generation);
  request.mutable_end_run()->set_takeover_pin(takeover_pin);
  static_cast<void>(
      co_await context.monitor.call(std::move(request), wire::Message::kEmpty, std::nullopt));
}

// Outlives a caller that stops waiting, and then releases the pin and the ownership.
Task<> run_takeover(Context& context, std::shared_ptr<TakeoverCall> call, wire::Message request) {
  const wire::TakeOverRequest& body = request.take_over();
  ContainerState& container = *call->container;
  const Response response = co_await call_with_liveness_check(
      context.runtime, context.options, context.monitor, request, call->is_abandoned);
  if (!response.is_ok()) call->on_result(response.status());
  if (!response.is_ok() && response.status().code() != ErrorCode::kTimeout) co_return;
  auto snapshot = std::make_shared<SnapshotReader>(context, call->container, body.pin());
  if (!response.is_ok() || call->is_abandoned) {
    co_await end_abandoned_run(context, container.id, body.run_id(), body.expected_generation() + 1,
                               body.pin());
    co_return;
  }
  const wire::TakeOverResponse& takeover = response->message.take_over_response();
  snapshot->set_epoch(takeover.restart_epoch());
  call->caller->queried_epoch = container.observe_epoch(takeover.restart_epoch());
  ++call->caller->takeover_count;
  call->caller->is_takeover_abandoned = false;
  context.epochs.start_run(container.id, takeover.writer_timeout_ms());
  Takeover result{std::move(snapshot), takeover.next_epoch(), takeover.owner_generation()};
  if (takeover.has_restart_choice()) {
    const wire::RestartChoice& choice = takeover.restart_choice();
    result.restart_choice = {choice.has_epoch() ? std::optional(choice.epoch()) : std::nullopt,
                             choice.omits_lost()};
  }
  call->on_result(std::move(result));
}

Task<Result<Takeover>> request_takeover(Context& context, std::shared_ptr<ContainerState> container,
                                        std::shared_ptr<CallerState> caller,
                                        TakeoverOptions options,
                                        std::vector<uint64_t> calling_openers) {
  wire::Message request;
  if (!options.expected_generation) {
    request.mutable_get_container()->set_container(container->id.value);
    const Response info = co_await context.monitor.call(request, wire::Message::kContainerInfo);
    CO_RETURN_IF_ERROR(info);
    options.expected_generation = info->message.container_info().owner_generation();
  }
  wire::TakeOverRequest& body = *request.mutable_take_over();
  body.set_container(container->id.value);
  body.set_rebuild_id(container->rebuild_id);
  body.set_pin(context.runtime.generate_random() | 1);
  *body.mutable_process() = context.options.process;
  body.set_run_id(std::move(options.run_id));
  body.set_writer_timeout_ms(encode_timeout(options.writer_timeout));
  body.set_pin_time_to_live_ms(encode_timeout(options.restart_time_to_live));
  body.set_expected_generation(*options.expected_generation);
  body.set_force(options.force);
  body.set_yields_to_active_run(options.yields_to_active_run);
  body.set_replaces_contents(options.replaces_contents &&
                             allows_protocol_9(context.monitor.get_map()));
  if (body.replaces_contents())
    body.mutable_calling_openers()->Assign(calling_openers.begin(), calling_openers.end());
  body.set_replaced_run_id(std::move(options.replaced_run_id));

  Completion<Result<Takeover>> completion;
  const auto call = std::make_shared<TakeoverCall>(std::move(container), std::move(caller),
                                                   completion.make_callback());
  const absl::Cleanup stop_waiting = [&] { call->is_abandoned = true; };
  context.cleanup.spawn(run_takeover(context, call, std::move(request)));
  co_return co_await completion;
}

}  // namespace

Task<Result<Takeover>> ContainerClient::take_over(TakeoverOptions options,
                                                  std::vector<uint64_t> calling_openers) const {
  CO_RETURN_IF_ERROR(validate_name("run_id", options.run_id));
  CO_RETURN_IF_ERROR(validate_timeout("writer_timeout", options.writer_timeout));
  CO_RETURN_IF_ERROR(validate_timeout("restart_time_to_live", options.restart_time_to_live));
  co_return co_await context_->dispatcher.call(
      request_takeover(*context_, state_, caller_, std::move(options), std::move(calling_openers)));
}

Task<Status> ContainerClient::release_ownership(std::string run_id,
                                                uint64_t owner_generation) const {
  CO_RETURN_IF_ERROR(validate_name("run_id", run_id));
  co_return co_await context_->dispatcher.call(
      end_run(*context_, state_->id, std::move(run_id), owner_generation));
}

void ContainerClient::abandon_ownership(std::string run_id, uint64_t owner_generation) const {
  context_->dispatcher.post([&context = *context_, id = state_->id, caller = caller_,
                             run_id = std::move(run_id), owner_generation] {
    caller->is_takeover_abandoned = true;
    context.cleanup.spawn(end_abandoned_run(context, id, run_id, owner_generation));
  });
}

}  // namespace epochstore::client
