#include "client/cluster/catalog_verifier.h"

#include "client/cluster/cluster_context.h"
#include "client/cluster/key_lister.h"
#include "client/cluster/lost_names.h"
#include "client/session/active_run.h"
#include "protocol/name_digest.h"

namespace epochstore::client {

uint64_t sum_name_hashes(std::span<const KeyValuePair> entries) {
  uint64_t sum = 0;
  for (const KeyValuePair& entry : entries) sum += hash_object_name(entry.key);
  return sum;
}

Task<Result<CatalogVerifier::Catalog>> CatalogVerifier::verify_catalog(ReadTarget view) {
  const auto lock = co_await mutex_.acquire_permit();
  if (last_catalog_ && last_catalog_->container == view.container &&
      (view.is_lower_bound ? last_catalog_->epoch >= view.epoch
                           : last_catalog_->epoch == view.epoch)) {
    co_return last_catalog_;
  }
  while (true) {
    Result<Catalog> catalog = co_await read_catalog(view);
    // A writer has no pin, so a commit can release the epoch that it lists.
    if (!view.is_lower_bound || catalog.status().code() != ErrorCode::kSnapshotReleased) {
      co_return catalog;
    }
  }
}

Task<Result<CatalogVerifier::Catalog>> CatalogVerifier::read_catalog(ReadTarget view) {
  const Response response = co_await fetch_container_info(context_.monitor, view.container);
  CO_RETURN_IF_ERROR(response);
  const wire::ContainerInfo& info = response->message.container_info();
  const EpochNumber epoch =
      view.is_lower_bound ? std::max(view.epoch, info.highest_committed_epoch()) : view.epoch;
  const auto catalog = std::make_shared<SurvivingCatalog>(view.container, epoch);
  const wire::NameDigest* const digest = find_name_digest(info, epoch);
  if (digest == nullptr) co_return Catalog(catalog);

  ReadTarget target{.container = view.container,
                    .layout = view.layout,
                    .epoch = epoch,
                    .object = kCatalogObject,
                    .may_omit_lost_keys = true};
  auto entries = co_await list_all_keys(context_, target, target.layout.list_groups());
  CO_RETURN_IF_ERROR(entries);
  catalog->is_complete = sum_name_hashes(*entries) == digest->sum();
  if (catalog->is_complete && digest->first_assumed_epoch() != 0) {
    target.may_omit_lost_keys = false;
    target.min_lost_name_epoch = digest->first_assumed_epoch();
    const Status status =
        co_await check_for_lost_keys(context_, target, target.layout.list_groups());
    if (status.code() != ErrorCode::kDataLost) CO_RETURN_IF_ERROR(status);
    catalog->is_complete = status.is_ok();
  }
  if (catalog->is_complete) catalog->entries = *std::move(entries);
  last_catalog_ = catalog;
  co_return last_catalog_;
}

}  // namespace epochstore::client
