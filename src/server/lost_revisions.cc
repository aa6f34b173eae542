// How a server rejoins after a majority restart has lost its last revisions. A replica whose
// assignment is lost is dropped like any unassigned one: no removal has counted it as a copy.
#include <algorithm>

#include "server/record_keys.h"
#include "server/state_recorder.h"

namespace epochstore::server {
namespace {

// Returns the number of the last revision of `record` that the log has too.
std::optional<uint64_t> find_common_revision(const wire::ClusterRecord& record,
                                             const wire::Directive& directive) {
  std::optional<uint64_t> number;
  for (const wire::Leadership& kept : directive.fork_leaderships()) {
    const auto own = std::ranges::find(record.leaderships(), kept.id(), &wire::Leadership::id);
    if (own == record.leaderships().end()) continue;
    const bool is_last = kept.id() == record.revision().leadership();
    number =
        std::min(kept.last_number(), is_last ? record.revision().number() : own->last_number());
  }
  return number;
}

// Returns the newest commit of `stored` that the log has too, unless its view was released. The
// predecessor of an unpublished commit is retained, except right after a rebuild or an upgrade.
std::optional<EpochNumber> find_common_epoch(const wire::ContainerDirective& stored,
                                             uint64_t common_revision) {
  const auto& revisions = stored.unpublished_revisions();
  const auto index =
      static_cast<int>(std::ranges::upper_bound(revisions, common_revision) - revisions.begin());
  if (index >= stored.unpublished_epochs_size()) return stored.highest_committed_epoch();
  const auto& retained = stored.retained_epochs();
  const auto lost = std::ranges::lower_bound(retained, stored.unpublished_epochs(index));
  if (lost == retained.begin()) return std::nullopt;
  const EpochNumber epoch = *std::prev(lost);
  if (index > 0 && epoch != stored.unpublished_epochs(index - 1)) return std::nullopt;
  return epoch;
}

}  // namespace

Result<RejoinPlan> StateRecorder::plan_rejoin(const wire::Directive& directive) const {
  const auto make_refusal = [this](std::string_view reason) {
    return make_error(ErrorCode::kConflict,
                      "a majority restart has lost revision {} of server {}, and {}: keep its data "
                      "directory, which may have a needed copy, and start it on another one",
                      get_revision().number(), self_, reason);
  };
  const std::optional<uint64_t> common_revision = find_common_revision(record_, directive);
  // An earlier record does not list its unpublished commits.
  if (!common_revision || get_cluster_version() < 9) {
    return make_refusal("its record does not show what else is lost");
  }
  RejoinPlan plan;
  for (const wire::ContainerDirective& container : directive.containers()) {
    const auto stored = load_container(container.container());
    if (!stored) continue;
    const std::optional<EpochNumber> epoch = find_common_epoch(*stored, *common_revision);
    if (!epoch || *epoch > container.highest_committed_epoch()) {
      return make_refusal(
          fmt::format("it cannot undo the lost commit of container {}", container.container()));
    }
    const ContainerId id(container.container());
    if (*epoch < stored->highest_committed_epoch()) plan.rewind_epochs[id] = *epoch;
    for (const EpochNumber retained_epoch : container.retained_epochs()) {
      if (retained_epoch != 0 && retained_epoch < *epoch &&
          !std::ranges::binary_search(stored->retained_epochs(), retained_epoch)) {
        plan.freed_epochs[id].insert(retained_epoch);
      }
    }
  }
  return plan;
}

void StateRecorder::forget_lost_commits(const RejoinPlan& plan) {
  for (const auto& [id, epoch] : plan.rewind_epochs) {
    store_.set_metadata(make_key(kContainerPrefix, id.value), {});
  }
}

}  // namespace epochstore::server
