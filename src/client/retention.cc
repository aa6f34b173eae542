// A container's retention policy and quota, and the listings of what it retains.
#include "client/client_core.h"
#include "client/context.h"
#include "client/session/container_settings.h"
#include "common/error.h"
#include "protocol/container_record.h"

namespace epochstore::client {
namespace {

using std::chrono::milliseconds;

Task<Response> update_settings(Context& context, ContainerId container,
                               wire::ContainerSettings settings) {
  wire::Message request;
  request.mutable_update_container()->set_container(container.value);
  *request.mutable_update_container()->mutable_settings() = std::move(settings);
  co_return co_await context.monitor.call(std::move(request), wire::Message::kContainerInfo);
}

Task<Response> fetch_info(Context& context, ContainerId container, bool include_commit_times) {
  wire::Message request;
  request.mutable_get_container()->set_container(container.value);
  request.mutable_get_container()->set_include_commit_times(include_commit_times);
  co_return co_await context.monitor.call(std::move(request), wire::Message::kContainerInfo);
}

}  // namespace

Task<Status> ContainerClient::set_retention(RetentionPolicy policy) const {
  auto settings = encode_settings(
      {.retain_count = policy.retain_count, .retain_by_age = std::move(policy.retain_by_age)});
  CO_RETURN_IF_ERROR(settings);
  co_return get_status(co_await context_->dispatcher.call(
      update_settings(*context_, state_->id, *std::move(settings))));
}

Task<Status> ContainerClient::set_quota(std::optional<uint64_t> quota_bytes) const {
  auto settings = encode_settings({.quota_bytes = quota_bytes});
  CO_RETURN_IF_ERROR(settings);
  if (!quota_bytes) settings->set_quota_bytes(0);
  co_return get_status(co_await context_->dispatcher.call(
      update_settings(*context_, state_->id, *std::move(settings))));
}

Task<Result<Quota>> ContainerClient::get_quota() const {
  wire::Message request;
  request.mutable_get_container()->set_container(state_->id.value);
  request.mutable_get_container()->set_include_usage(true);
  const Response response = co_await context_->dispatcher.call(
      context_->monitor.call(std::move(request), wire::Message::kContainerInfo));
  CO_RETURN_IF_ERROR(response);
  const wire::ContainerInfo& info = response->message.container_info();
  Quota quota{.used_bytes = info.used_bytes()};
  if (info.settings().quota_bytes() != 0) quota.quota_bytes = info.settings().quota_bytes();
  co_return quota;
}

Task<Result<RetentionPolicy>> ContainerClient::get_retention() const {
  const Response response = co_await context_->dispatcher.call(
      fetch_info(*context_, state_->id, /*include_commit_times=*/false));
  CO_RETURN_IF_ERROR(response);
  const wire::ContainerSettings& settings = response->message.container_info().settings();
  RetentionPolicy policy{.retain_count = settings.retain_count()};
  for (const wire::AgeRule& rule : settings.retain_by_age().rules()) {
    policy.retain_by_age.push_back(
        {milliseconds(rule.interval_ms()), milliseconds(rule.duration_ms())});
  }
  co_return policy;
}

Task<Result<std::vector<RetainedEpoch>>> ContainerClient::list_retained_epochs() const {
  const Response response = co_await context_->dispatcher.call(
      fetch_info(*context_, state_->id, /*include_commit_times=*/true));
  CO_RETURN_IF_ERROR(response);
  const wire::ContainerInfo& info = response->message.container_info();
  std::vector<RetainedEpoch> epochs;
  for (int index = 0; index < info.retained_epochs_size(); ++index) {
    if (info.retained_epochs(index) == 0) continue;
    RetainedEpoch& epoch = epochs.emplace_back(info.retained_epochs(index));
    if (const uint64_t unix_ms = get_commit_unix_ms(info, index); unix_ms != 0) {
      epoch.commit_time.emplace(milliseconds(unix_ms));
    }
  }
  co_return epochs;
}

Task<Result<std::vector<NamedSnapshot>>> ContainerClient::list_named_snapshots() const {
  wire::Message request;
  request.mutable_list_pins()->set_container(state_->id.value);
  std::vector<NamedSnapshot> snapshots;
  while (true) {
    const Response response = co_await context_->dispatcher.call(
        context_->monitor.call(request, wire::Message::kPinList));
    CO_RETURN_IF_ERROR(response);
    const wire::PinList& page = response->message.pin_list();
    for (const wire::PinInfo& pin : page.pins()) {
      if (pin.pin() != 0) co_return snapshots;  // Pins follow the last name.
      snapshots.push_back({pin.name(), pin.epoch()});
    }
    if (!page.has_more() || page.pins().empty()) co_return snapshots;
    request.mutable_list_pins()->set_after_name(snapshots.back().name);
  }
}

}  // namespace epochstore::client
