#include "simulator/name_digest_checker.h"

#include "common/lookup.h"
#include "protocol/name_digest.h"

namespace epochstore::simulation {

void NameDigestChecker::record_directive(const wire::Directive& directive) {
  for (const wire::ContainerDirective& container : directive.containers()) {
    if (!container.has_info()) continue;
    wire::ContainerInfo info = container.info();
    *info.mutable_retained_epochs() = container.retained_epochs();
    for (const EpochNumber epoch : container.retained_epochs()) {
      if (epoch == 0) continue;
      const wire::NameDigest* const digest = find_name_digest(info, epoch);
      const bool is_exact = digest != nullptr && digest->first_assumed_epoch() == 0;
      sums_.emplace(container.container(), epoch,
                    is_exact ? std::optional(digest->sum()) : std::nullopt);
    }
  }
}

void NameDigestChecker::check_digests(History& history) const {
  for (const auto& [container, epoch, sum] : sums_) {
    const ContainerState* const state =
        find_or_null(history.get_committed_states(container), epoch);
    if (state == nullptr) continue;  // Not every workload has a model.
    uint64_t expected_sum = 0;
    for (const auto& [name, object] : *state) {
      if (!name.empty()) expected_sum += hash_object_name(name);
    }
    if (sum == expected_sum) continue;
    history.report_violation("the name digest of {} is {}; the model's names have the sum {}",
                             EpochId{container, epoch}, sum ? std::to_string(*sum) : "unknown",
                             expected_sum);
  }
}

}  // namespace epochstore::simulation
