#include "client/client_core.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/context.h"
#include "client/pin_pruning.h"
#include "client/session/container_settings.h"
#include "client/session/validation.h"
#include "protocol/cluster_version.h"
#include "protocol/container_record.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

using Writers = std::vector<std::unique_ptr<RankWriter>>;
using SnapshotPointer = std::shared_ptr<SnapshotReader>;

// By how much wait_for_epoch() may exceed its timeout.
constexpr Duration kFinalQueryTimeout = std::chrono::seconds(2);

Status validate_condition(EpochNumber epoch, const EpochOptions& options) {
  std::vector<std::string_view> names;
  if (options.read_epoch) names.emplace_back("read_epoch");
  if (options.base_epoch) names.emplace_back("base_epoch");
  if (options.overwrite) names.emplace_back("overwrite");
  if (options.independent) names.emplace_back("independent");
  if (names.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} and {} are mutually exclusive", names[0],
                      names[1]);
  }
  const std::optional<EpochNumber> read_epoch = std::max(options.read_epoch, options.base_epoch);
  if (!read_epoch || *read_epoch < epoch) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} {} must be below epoch {}", names[0],
                    *read_epoch, epoch);
}

Status validate_join(EpochNumber epoch, std::span<const EpochOptions> options) {
  if (epoch > kMaxEpoch) {
    return make_error(ErrorCode::kLimitExceeded, "epoch {} exceeds the limit of {}", epoch,
                      kMaxEpoch);
  }
  const EpochOptions& first = options.front();
  RETURN_IF_ERROR(validate_name("run_id", first.run_id));
  RETURN_IF_ERROR(validate_timeout("writer_timeout", first.writer_timeout));
  std::vector<uint32_t> ranks;
  for (const EpochOptions& rank : options) {
    if (rank.rank >= rank.writer_count) {
      return make_error(ErrorCode::kInvalidArgument, "rank {} must be below writer_count {}",
                        rank.rank, rank.writer_count);
    }
    RETURN_IF_ERROR(validate_condition(epoch, rank));
    if (rank.run_id != first.run_id || rank.writer_count != first.writer_count ||
        rank.writer_timeout != first.writer_timeout ||
        rank.owner_generation != first.owner_generation) {
      return make_error(
          ErrorCode::kConflict,
          "ranks {} and {} differ in run_id, writer_count, writer_timeout or owner_generation",
          first.rank, rank.rank);
    }
    ranks.push_back(rank.rank);
  }
  std::ranges::sort(ranks);
  if (const auto duplicate = std::ranges::adjacent_find(ranks); duplicate != ranks.end()) {
    return make_error(ErrorCode::kConflict, "rank {} is given twice", *duplicate);
  }
  return {};
}

// The coroutines below run on the loop.

// Sends a request that is answered with ContainerInfo.
Task<Result<ContainerClient>> fetch_container(Context& context, wire::Message request) {
  CO_RETURN_IF_ERROR(co_await context.monitor.load_map(context.options.unreachable_timeout));
  const Response response =
      co_await context.monitor.call(std::move(request), wire::Message::kContainerInfo);
  CO_RETURN_IF_ERROR(response);
  const wire::ContainerInfo& info = response->message.container_info();
  if (info.last_legacy_epoch() != 0) {
    co_return make_error(ErrorCode::kVersionMismatch,
                         "container {} has the format of a release before 0.3.0; an operator "
                         "must rewrite it with `epochstore upgrade`",
                         quote_text(info.name()));
  }
  CO_RETURN_IF_ERROR(co_await context.monitor.load_layout(decode_layout(info.layout())));
  const ContainerRegistry::Entry entry = context.containers.find_or_add_entry(info);
  entry.state->observe_description(info);
  co_await prune_listed_pins(context, info);
  co_return ContainerClient(context, entry.state, entry.default_caller);
}

Task<Result<wire::ContainerInfo>> fetch_container_info(Context& context,
                                                       std::shared_ptr<ContainerState> state) {
  wire::Message request;
  request.mutable_get_container()->set_container(state->id.value);
  Response response =
      co_await context.monitor.call(std::move(request), wire::Message::kContainerInfo);
  CO_RETURN_IF_ERROR(response);
  wire::ContainerInfo& info = *response->message.mutable_container_info();
  info.set_highest_committed_epoch(state->observe_description(info));
  co_return std::move(info);
}

Task<Result<EpochNumber>> fetch_next_epoch(Context& context, std::shared_ptr<ContainerState> state,
                                           CallerState& caller) {
  const auto info = co_await fetch_container_info(context, state);
  CO_RETURN_IF_ERROR(info);
  caller.queried_epoch = info->highest_committed_epoch();
  co_return info->next_epoch();
}

Task<Status> request_deletion(Context& context, ContainerId id, std::string name, bool force) {
  wire::Message request;
  request.mutable_delete_container()->set_container(id.value);
  request.mutable_delete_container()->set_force(force);
  if (allows_protocol_9(context.monitor.get_map())) {
    request.mutable_delete_container()->set_expected_name(std::move(name));
  }
  CO_RETURN_IF_ERROR(co_await context.monitor.call(std::move(request), wire::Message::kEmpty));
  context.containers.remove_entry(id);
  co_return Status();
}

// The writers exist before the caller resumes, so that its cancellation aborts the epoch.
Task<Result<Writers>> join_ranks(Context& context, std::shared_ptr<ContainerState> container,
                                 std::shared_ptr<CallerState> caller, EpochNumber epoch,
                                 std::span<const EpochOptions> options) {
  const auto ranks =
      co_await context.epochs.join_epoch(std::move(container), std::move(caller), epoch, options);
  CO_RETURN_IF_ERROR(ranks);
  Writers writers;
  for (const auto& rank : *ranks) writers.push_back(std::make_unique<RankWriter>(context, rank));
  co_return writers;
}

// Outlives a caller that stops waiting, and then releases the pin by destroying the reader. The
// release thus follows the answer to the request, and cannot overtake it.
Task<> run_pin_request(Context& context, std::shared_ptr<ContainerState> container,
                       wire::Message request, Callback<Result<SnapshotPointer>> on_result) {
  const uint64_t pin = request.acquire_pin().pin();
  const Response response =
      co_await context.monitor.call(std::move(request), wire::Message::kPinInfo);
  if (!response.is_ok() && response.status().code() != ErrorCode::kTimeout) {
    on_result(response.status());
    co_return;
  }
  auto snapshot = std::make_shared<SnapshotReader>(context, container, pin);
  if (!response.is_ok()) {
    on_result(response.status());
    co_return;
  }
  snapshot->set_epoch(response->message.pin_info().epoch());
  container->observe_epoch(snapshot->get_epoch());
  on_result(std::move(snapshot));
}

Task<Result<SnapshotPointer>> acquire_pin(Context& context,
                                          std::shared_ptr<ContainerState> container,
                                          SnapshotOptions options) {
  wire::Message request;
  wire::AcquirePinRequest& body = *request.mutable_acquire_pin();
  body.set_container(container->id.value);
  body.set_pin(context.runtime.generate_random() | 1);
  if (options.epoch) body.set_epoch(*options.epoch);
  if (options.name) body.set_name(*options.name);
  body.set_time_to_live_ms(encode_timeout(options.time_to_live));
  *body.mutable_holder() = context.options.process;
  Completion<Result<SnapshotPointer>> completion;
  context.cleanup.spawn(run_pin_request(context, std::move(container), std::move(request),
                                        completion.make_callback()));
  co_return co_await completion;
}

// The coordinator holds such a request until the epoch commits, even if nobody waits any more. All
// callers therefore share one, which also bounds the cost of polling with short timeouts.
Task<> request_commit_notification(Context& context, std::shared_ptr<ContainerState> container,
                                   EpochNumber epoch) {
  wire::Message request;
  request.mutable_wait_for_epoch()->set_container(container->id.value);
  request.mutable_wait_for_epoch()->set_epoch(epoch);
  const Response response =
      co_await context.monitor.call(std::move(request), wire::Message::kContainerInfo);
  if (response.is_ok()) {
    container->observe_description(response->message.container_info());
  }
  const auto waiters = container->commit_waiters.extract(epoch);
  for (const auto& [id, on_result] : waiters.mapped()) on_result(response.status());
}

Task<Result<EpochNumber>> wait_for_commit(Context& context,
                                          std::shared_ptr<ContainerState> container,
                                          EpochNumber epoch,
                                          std::optional<std::chrono::milliseconds> timeout) {
  Completion<Status> completion;
  std::unique_ptr<Timer> timer;
  if (timeout) {
    timer = context.runtime.start_timer(
        *timeout, [on_result = completion.make_callback()] { on_result(Status()); });
  }
  const uint64_t waiter_id = context.runtime.generate_random();
  const bool is_requested = container->commit_waiters.contains(epoch);
  container->commit_waiters[epoch][waiter_id] = completion.make_callback();
  const absl::Cleanup remove_waiter = [&] {
    const auto waiters = container->commit_waiters.find(epoch);
    if (waiters != container->commit_waiters.end()) waiters->second.erase(waiter_id);
  };
  if (!is_requested) context.tasks.spawn(request_commit_notification(context, container, epoch));
  CO_RETURN_IF_ERROR(co_await completion);
  if (!timeout || container->observed_epoch >= epoch) co_return container->observed_epoch.load();

  // A timeout shorter than a round trip still finds an epoch that has committed.
  Completion<Result<wire::ContainerInfo>> query;
  const auto query_timer =
      context.runtime.start_timer(kFinalQueryTimeout, [&, on_result = query.make_callback()] {
        on_result(
            make_error(ErrorCode::kTimeout,
                       "no commit of epoch {} was seen within {} ms: no coordinator leader answers",
                       epoch, timeout->count()));
      });
  context.tasks.spawn(fetch_container_info(context, container), query.make_callback());
  const auto info = co_await query;
  CO_RETURN_IF_ERROR(info);
  if (info->highest_committed_epoch() >= epoch) co_return info->highest_committed_epoch();
  co_return make_error(ErrorCode::kTimeout,
                       "epoch {} did not commit within {} ms: highest_committed_epoch is {}", epoch,
                       timeout->count(), info->highest_committed_epoch());
}

Task<Status> wait_until_cleaned_up(Context& context, Duration timeout) {
  if (co_await context.cleanup.wait_until_idle(timeout)) co_return Status();
  co_return make_error(ErrorCode::kTimeout,
                       "the coordinators did not confirm all pin releases and aborts within {} ms",
                       timeout / std::chrono::milliseconds(1));
}

Task<Result<Metrics::Values>> collect_metrics(Context& context) {
  co_return co_await context.transport.collect_metrics();
}

}  // namespace

const std::string& ContainerClient::get_name() const { return state_->name; }

ContainerId ContainerClient::get_id() const { return state_->id; }

uint64_t ContainerClient::get_rebuild_id() const { return state_->rebuild_id; }

const GroupLayout& ContainerClient::get_layout() const { return state_->layout; }

ContainerClient ContainerClient::create_separate_handle() const {
  return {*context_, state_, std::make_shared<CallerState>()};
}

EpochNumber ContainerClient::get_observed_epoch() const { return state_->observed_epoch; }

void ContainerClient::record_query() const {
  context_->dispatcher.post([caller = caller_, epoch = get_observed_epoch()] {
    caller->queried_epoch = std::max(caller->queried_epoch, epoch);
  });
}

Task<Result<std::unique_ptr<RankWriter>>> ContainerClient::open_epoch(EpochNumber epoch,
                                                                      EpochOptions options) const {
  Result<Writers> writers = co_await open_epochs(epoch, {&options, 1});
  CO_RETURN_IF_ERROR(writers);
  co_return std::move(writers->front());
}

Task<Result<Writers>> ContainerClient::open_epochs(EpochNumber epoch,
                                                   std::span<const EpochOptions> options) const {
  if (options.empty()) co_return Writers();
  CO_RETURN_IF_ERROR(validate_join(epoch, options));
  co_return co_await context_->dispatcher.call(
      join_ranks(*context_, state_, caller_, epoch, options));
}

Task<Result<SnapshotPointer>> ContainerClient::acquire_snapshot(SnapshotOptions options) const {
  if (options.epoch && options.name) {
    co_return make_error(ErrorCode::kInvalidArgument, "epoch and name are mutually exclusive");
  }
  if (options.name) CO_RETURN_IF_ERROR(validate_name("snapshot name", *options.name));
  CO_RETURN_IF_ERROR(validate_timeout("time_to_live", options.time_to_live));
  auto snapshot = co_await context_->dispatcher.call(acquire_pin(*context_, state_, options));
  if (snapshot.status().code() == ErrorCode::kNoSpace) {
    CO_RETURN_IF_ERROR(co_await context_->dispatcher.run(prune_pins(*context_, state_->id)));
    snapshot =
        co_await context_->dispatcher.call(acquire_pin(*context_, state_, std::move(options)));
  }
  if (snapshot.is_ok()) record_query();
  co_return snapshot;
}

Task<Result<SnapshotPointer>> ContainerClient::open_unpinned_snapshot(EpochNumber epoch) const {
  const auto info = co_await context_->dispatcher.call(fetch_container_info(*context_, state_));
  CO_RETURN_IF_ERROR(info);
  if (epoch != 0 && std::ranges::count(info->retained_epochs(), epoch) == 0) {
    co_return make_error(epoch > info->highest_committed_epoch() ? ErrorCode::kNotFound
                                                                 : ErrorCode::kSnapshotReleased,
                         "epoch {} is not retained: highest_committed_epoch is {}", epoch,
                         info->highest_committed_epoch());
  }
  record_query();
  const auto snapshot = std::make_shared<SnapshotReader>(*context_, state_, /*pin=*/0);
  snapshot->set_epoch(epoch);
  co_return snapshot;
}

Task<Result<EpochNumber>> ContainerClient::create_named_snapshot(
    std::string name, std::optional<EpochNumber> epoch) const {
  CO_RETURN_IF_ERROR(validate_name("snapshot name", name));
  wire::Message request;
  wire::CreateNamedSnapshotRequest& body = *request.mutable_create_named_snapshot();
  body.set_container(state_->id.value);
  body.set_name(std::move(name));
  if (epoch) body.set_epoch(*epoch);
  const Response response = co_await context_->dispatcher.call(
      context_->monitor.call(std::move(request), wire::Message::kPinInfo));
  CO_RETURN_IF_ERROR(response);
  co_return response->message.pin_info().epoch();
}

Task<Status> ContainerClient::delete_named_snapshot(std::string name) const {
  CO_RETURN_IF_ERROR(validate_name("snapshot name", name));
  wire::Message request;
  request.mutable_delete_named_snapshot()->set_container(state_->id.value);
  request.mutable_delete_named_snapshot()->set_name(std::move(name));
  co_return get_status(co_await context_->dispatcher.call(
      context_->monitor.call(std::move(request), wire::Message::kEmpty)));
}

Task<Result<EpochNumber>> ContainerClient::get_committed_epoch() const {
  const auto info = co_await context_->dispatcher.call(fetch_container_info(*context_, state_));
  CO_RETURN_IF_ERROR(info);
  co_return info->highest_committed_epoch();
}

Task<Result<EpochNumber>> ContainerClient::get_next_epoch() const {
  co_return co_await context_->dispatcher.call(fetch_next_epoch(*context_, state_, *caller_));
}

Task<Result<EpochNumber>> ContainerClient::wait_for_epoch(
    EpochNumber epoch, std::optional<std::chrono::milliseconds> timeout) const {
  if (timeout) timeout = std::clamp(*timeout, {}, kMaxTimeout);
  co_return co_await context_->dispatcher.call(wait_for_commit(*context_, state_, epoch, timeout));
}

ClientCore::ClientCore(Runtime& runtime, const ClusterDefinition& cluster, CoreOptions options,
                       Dispatcher* dispatcher)
    : context_(std::make_unique<Context>(runtime, cluster, std::move(options), dispatcher)) {}

ClientCore::~ClientCore() = default;

Task<Status> ClientCore::connect(Duration timeout) {
  return context_->dispatcher.call(context_->monitor.load_map(timeout));
}

Task<Status> ClientCore::wait_for_cleanup(Duration timeout) {
  return context_->dispatcher.call(wait_until_cleaned_up(*context_, timeout));
}

void ClientCore::abort_blocking_epochs(std::shared_ptr<RankSession> rank) {
  context_->dispatcher.post([&epochs = context_->epochs, rank = std::move(rank)] {
    epochs.abort_blocking_epochs(*rank->epoch);
  });
}

Task<Result<Metrics::Values>> ClientCore::get_metrics() {
  return context_->dispatcher.call(collect_metrics(*context_));
}

Task<Result<ContainerClient>> ClientCore::create_container(std::string name,
                                                           ContainerOptions options) {
  auto creation = encode_creation(std::move(name), options);
  CO_RETURN_IF_ERROR(creation);
  wire::Message request;
  *request.mutable_create_container() = *std::move(creation);
  co_return co_await context_->dispatcher.call(fetch_container(*context_, std::move(request)));
}

Task<Result<ContainerClient>> ClientCore::open_container(std::string name) {
  CO_RETURN_IF_ERROR(validate_name("container name", name));
  wire::Message request;
  request.mutable_get_container()->set_name(std::move(name));
  request.mutable_get_container()->set_accepts_lower_bound(true);
  if (context_->options.prunes_pins) {
    *request.mutable_get_container()->mutable_process() = context_->options.process;
  }
  co_return co_await context_->dispatcher.call(fetch_container(*context_, std::move(request)));
}

Task<Result<std::vector<std::string>>> ClientCore::list_containers() {
  wire::Message request;
  request.mutable_list_containers();
  const Response response = co_await context_->dispatcher.call(
      context_->monitor.call(std::move(request), wire::Message::kContainerList));
  CO_RETURN_IF_ERROR(response);
  std::vector<std::string> names;
  for (const auto& info : response->message.container_list().containers()) {
    names.push_back(info.name());
  }
  std::ranges::sort(names);
  co_return names;
}

Task<Status> ClientCore::delete_container(std::string name, bool force) {
  const Result<ContainerClient> container = co_await open_container(name);
  CO_RETURN_IF_ERROR(container);
  co_return co_await context_->dispatcher.call(
      request_deletion(*context_, container->get_id(), std::move(name), force));
}

}  // namespace epochstore::client
