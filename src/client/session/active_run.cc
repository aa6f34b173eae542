#include "client/session/active_run.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::client {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(2);

// Reports the exit of the active run's process. Returns false if that process is on another host,
// where no later call can tell.
Task<bool> end_exited_run(const CoreOptions& options, ClusterMonitor& monitor,
                          ContainerId container) {
  const Response response = co_await fetch_container_info(monitor, container);
  if (!response.is_ok()) co_return true;
  const wire::ContainerInfo& info = response->message.container_info();
  const wire::ActiveRun& run = info.active_run();
  if (options.is_proven_dead(run.process())) {
    wire::Message request = make_end_run_request(container, run.run_id(), info.owner_generation());
    request.mutable_end_run()->set_is_process_exit(true);
    *request.mutable_end_run()->mutable_exited_process() = run.process();
    static_cast<void>(co_await monitor.call(std::move(request), wire::Message::kEmpty));
  }
  co_return run.process().host() == options.process.host();
}

// Returns 0 if the coordinators do not answer.
Task<Duration> fetch_run_timeout(ClusterMonitor& monitor, ContainerId container) {
  const Response response = co_await fetch_container_info(monitor, container);
  co_return std::chrono::milliseconds(
      response.is_ok() ? response->message.container_info().active_run().writer_timeout_ms() : 0);
}

}  // namespace

Task<Response> fetch_container_info(ClusterMonitor& monitor, ContainerId container) {
  wire::Message request;
  request.mutable_get_container()->set_container(container.value);
  co_return co_await monitor.call(std::move(request), wire::Message::kContainerInfo);
}

wire::Message make_end_run_request(ContainerId container, std::string run_id,
                                   uint64_t owner_generation) {
  wire::Message request;
  wire::EndRunRequest& body = *request.mutable_end_run();
  body.set_container(container.value);
  body.set_run_id(std::move(run_id));
  body.set_owner_generation(owner_generation);
  return request;
}

Task<Response> call_with_liveness_check(Runtime& runtime, const CoreOptions& options,
                                        ClusterMonitor& monitor, wire::Message request,
                                        const bool& is_abandoned) {
  const bool is_join = request.has_join_epoch();
  const ContainerId container(is_join ? request.join_epoch().container()
                                      : request.take_over().container());
  const auto expected =
      is_join ? wire::Message::kJoinEpochResponse : wire::Message::kTakeOverResponse;
  Response response = co_await monitor.call(request, expected);
  const Time start_time = runtime.get_time();
  bool may_be_local = options.is_proven_dead != nullptr;
  Duration waited_duration{};  // When the last request was sent.
  Duration timeout = options.unreachable_timeout;
  for (Duration delay = kMinRetryDelay; response.status().code() == ErrorCode::kUnavailable;
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    // A leader that hears no server counts no silence, and one with a stale log refuses everything.
    if (waited_duration >= timeout) {
      timeout = options.unreachable_timeout + co_await fetch_run_timeout(monitor, container);
    }
    if (waited_duration >= timeout) {
      co_return make_error(ErrorCode::kTimeout,
                           "the coordinators could not decide the request within {} ms: {}; see "
                           "`epochstore cluster status`",
                           timeout / std::chrono::milliseconds(1), response.status().message());
    }
    runtime.get_metrics().increment("client_liveness_retries_total");
    if (may_be_local) may_be_local = co_await end_exited_run(options, monitor, container);
    // The jitter spreads the retries of a job's ranks.
    const auto jitter_percent = static_cast<int64_t>(runtime.generate_random() % 50);
    co_await runtime.sleep_for(delay - delay * jitter_percent / 100);
    if (is_abandoned) break;
    wire::LivenessCheck& liveness =
        is_join ? *request.mutable_join_epoch()->mutable_run()->mutable_liveness()
                : *request.mutable_take_over()->mutable_liveness();
    waited_duration = runtime.get_time() - start_time;
    liveness.set_waited_ms(waited_duration / std::chrono::milliseconds(1));
    response = co_await monitor.call(request, expected);
  }
  co_return response;
}

}  // namespace epochstore::client
