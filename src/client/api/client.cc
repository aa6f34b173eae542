#include "epochstore/client.h"

#include <fmt/ranges.h>

#include "client/api/restart.h"
#include "client/library/library_thread.h"

namespace epochstore {
namespace {

Result<Container> wrap_container(const std::shared_ptr<Client::State>& owner,
                                 Result<client::ContainerClient> container) {
  RETURN_IF_ERROR(container);
  return Container(std::make_shared<Container::State>(owner, *std::move(container)));
}

Result<Snapshot> wrap_snapshot(const std::shared_ptr<Client::State>& owner,
                               Result<std::shared_ptr<client::SnapshotReader>> snapshot) {
  RETURN_IF_ERROR(snapshot);
  return Snapshot(std::make_shared<Snapshot::State>(owner, *std::move(snapshot)));
}

}  // namespace

const std::string& Container::get_name() const { return state_->container.get_name(); }

std::string Container::get_identity() const {
  return fmt::format("{}/{}", Client(state_->client).get_cluster_identity(),
                     state_->container.get_id().value);
}

uint64_t Container::get_rebuild_id() const { return state_->container.get_rebuild_id(); }

Container Container::create_separate_handle() const {
  return Container(
      std::make_shared<State>(state_->client, state_->container.create_separate_handle()));
}

EpochNumber Container::get_observed_epoch() const { return state_->container.get_observed_epoch(); }

Result<Takeover> Container::take_over(const TakeoverOptions& options) const {
  const Result<client::Restart> restart = client::start_run(state_, options, {});
  RETURN_IF_ERROR(restart);
  return Takeover{restart->pin.value(), restart->next_epoch, restart->owner_generation};
}

Status Container::release_ownership(std::string_view run_id, uint64_t owner_generation) const {
  return state_->client->run(
      state_->container.release_ownership(std::string(run_id), owner_generation));
}

void Container::abandon_ownership(std::string_view run_id, uint64_t owner_generation) const {
  if (state_->client->is_forked()) return;
  state_->container.abandon_ownership(std::string(run_id), owner_generation);
}

Result<Epoch> Container::open_epoch(EpochNumber epoch, const EpochOptions& options) const {
  Result<std::vector<Epoch>> epochs = open_epochs(epoch, {&options, 1});
  RETURN_IF_ERROR(epochs);
  return std::move(epochs->front());
}

Result<std::vector<Epoch>> Container::open_epochs(EpochNumber epoch,
                                                  std::span<const EpochOptions> options) const {
  auto writers = state_->client->run(state_->container.open_epochs(epoch, options));
  RETURN_IF_ERROR(writers);
  std::vector<Epoch> epochs;
  for (auto& writer : *writers) {
    epochs.emplace_back(std::make_shared<Epoch::State>(state_->client, std::move(writer)));
  }
  return epochs;
}

Result<Snapshot> Container::acquire_snapshot(const SnapshotOptions& options) const {
  return wrap_snapshot(state_->client,
                       state_->client->run(state_->container.acquire_snapshot(options)));
}

Result<Snapshot> Container::borrow_snapshot(EpochNumber epoch) const {
  // Epoch 0 is empty, so it needs no pin.
  return epoch == 0 ? open_unpinned_snapshot(epoch) : acquire_snapshot({.epoch = epoch});
}

Result<Snapshot> Container::open_unpinned_snapshot(EpochNumber epoch) const {
  return wrap_snapshot(state_->client,
                       state_->client->run(state_->container.open_unpinned_snapshot(epoch)));
}

Status Container::acquire_lease(uint64_t lease_id, EpochNumber epoch,
                                std::chrono::milliseconds time_to_live) const {
  return state_->client->run(state_->container.acquire_lease(lease_id, epoch, time_to_live));
}

Status Container::renew_lease(uint64_t lease_id) const {
  return state_->client->run(state_->container.renew_lease(lease_id));
}

Status Container::release_lease(uint64_t lease_id) const {
  return state_->client->run(state_->container.release_lease(lease_id));
}

Result<EpochNumber> Container::create_named_snapshot(std::string_view name,
                                                     std::optional<EpochNumber> epoch) const {
  return state_->client->run(state_->container.create_named_snapshot(std::string(name), epoch));
}

Status Container::delete_named_snapshot(std::string_view name) const {
  return state_->client->run(state_->container.delete_named_snapshot(std::string(name)));
}

Result<std::vector<NamedSnapshot>> Container::list_named_snapshots() const {
  return state_->client->run(state_->container.list_named_snapshots());
}

Result<std::vector<RetainedEpoch>> Container::list_retained_epochs() const {
  return state_->client->run(state_->container.list_retained_epochs());
}

Result<RetentionPolicy> Container::get_retention() const {
  return state_->client->run(state_->container.get_retention());
}

Result<Quota> Container::get_quota() const {
  return state_->client->run(state_->container.get_quota());
}

Status Container::set_quota(std::optional<uint64_t> quota_bytes) const {
  return state_->client->run(state_->container.set_quota(quota_bytes));
}

Status Container::set_retention(const RetentionPolicy& policy) const {
  return state_->client->run(state_->container.set_retention(policy));
}

Result<EpochNumber> Container::get_committed_epoch() const {
  return state_->client->run(state_->container.get_committed_epoch());
}

Result<EpochNumber> Container::get_next_epoch() const {
  return state_->client->run(state_->container.get_next_epoch());
}

Result<EpochNumber> Container::wait_for_epoch(
    EpochNumber epoch, std::optional<std::chrono::milliseconds> timeout) const {
  return state_->client->run(state_->container.wait_for_epoch(epoch, timeout));
}

Result<Client> Client::connect(const std::filesystem::path& config_path,
                               const ClientOptions& options) {
  Result<std::shared_ptr<State>> state = State::start(config_path, options);
  RETURN_IF_ERROR(state);
  return Client(*std::move(state));
}

Result<Container> Client::create_container(std::string_view name,
                                           const ContainerOptions& options) const {
  return wrap_container(
      state_, state_->run(state_->get_core().create_container(std::string(name), options)));
}

Result<Container> Client::open_container(std::string_view name) const {
  return wrap_container(state_, state_->run(state_->get_core().open_container(std::string(name))));
}

Result<std::vector<std::string>> Client::list_containers() const {
  return state_->run(state_->get_core().list_containers());
}

Status Client::delete_container(std::string_view name, bool force) const {
  return state_->run(state_->get_core().delete_container(std::string(name), force));
}

std::string Client::get_cluster_identity() const {
  return fmt::format("{:02x}", fmt::join(state_->get_cluster_id(), ""));
}

Result<std::map<std::string, double>> Client::get_metrics() const {
  const Result<Metrics::Values> values = state_->run(state_->get_metrics());
  RETURN_IF_ERROR(values);
  return std::map<std::string, double>(values->begin(), values->end());
}

}  // namespace epochstore
