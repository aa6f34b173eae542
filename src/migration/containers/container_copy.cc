#include "migration/containers/container_copy.h"

#include "client/context.h"
#include "client/library/library_thread.h"
#include "common/error.h"
#include "migration/containers/epoch_copy.h"

namespace epochstore::migration {
namespace {

// Returns the view of the committed and verified copy.
Task<Result<std::unique_ptr<EpochView>>> commit_copy(client::Context& context,
                                                     const client::ContainerClient& container,
                                                     const wire::ContainerInfo& copy,
                                                     EpochNumber epoch, EpochView& source,
                                                     const EpochView* base) {
  CO_RETURN_IF_ERROR(co_await source.load_catalog());
  const EpochOptions options{.run_id = "upgrade", .independent = true};
  const auto rank = co_await container.open_epoch(epoch, options);
  CO_RETURN_IF_ERROR(rank);
  CO_RETURN_IF_ERROR(co_await copy_epoch(source, base, **rank, container.get_layout()));
  CO_RETURN_IF_ERROR(co_await (*rank)->commit());
  auto view = std::make_unique<EpochView>(context, copy, epoch);
  CO_RETURN_IF_ERROR(co_await view->load_catalog());
  CO_RETURN_IF_ERROR(co_await verify_epoch(source, *view));
  co_return view;
}

}  // namespace

Status copy_retained_epochs(const wire::ContainerInfo& original, const wire::ContainerInfo& copy,
                            const Container& handle, const EpochHandler& on_epoch) {
  const auto& [client, container] = handle.get_state();
  if (container.get_id() != ContainerId(copy.id())) {
    return {ErrorCode::kConflict, "another `epochstore upgrade` has replaced the copy"};
  }
  client::Context& context = client->get_core().get_context();
  std::unique_ptr<EpochView> base;
  for (const EpochNumber epoch : original.retained_epochs()) {
    if (epoch == 0) continue;
    EpochView source(context, original, epoch);
    auto view = client->run(commit_copy(context, container, copy, epoch, source, base.get()));
    if (!view.is_ok()) {
      return make_error(view.status().code(), "epoch {}: {}", epoch, view.status().message());
    }
    base = *std::move(view);
    on_epoch(epoch, source.get_warnings());
  }
  return {};
}

}  // namespace epochstore::migration
