#include "conversion.h"
#include "handles.h"

using namespace epochstore;
using namespace epochstore::c_api;

static_assert(EPOCHSTORE_MAX_AGE_RULE_COUNT == kMaxAgeRuleCount);

epochstore_status epochstore_set_retention(const epochstore_container* container,
                                           uint32_t retain_count, const epochstore_age_rule* rules,
                                           size_t rule_count) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    if (rule_count != 0) RETURN_IF_NULL(rules);
    RetentionPolicy policy{.retain_count = retain_count};
    for (const epochstore_age_rule& rule : std::span(rules, rule_count)) {
      policy.retain_by_age.push_back({to_timeout(rule.interval_ms), to_timeout(rule.duration_ms)});
    }
    return container->container.set_retention(policy);
  });
}

epochstore_status epochstore_get_retention(const epochstore_container* container,
                                           uint32_t* retain_count, epochstore_age_rule* rules,
                                           size_t* rule_count) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(retain_count);
    RETURN_IF_NULL(rules);
    RETURN_IF_NULL(rule_count);
    const Result<RetentionPolicy> policy = container->container.get_retention();
    RETURN_IF_ERROR(policy);
    *retain_count = policy->retain_count;
    *rule_count = std::min(policy->retain_by_age.size(), kMaxAgeRuleCount);
    for (size_t index = 0; index < *rule_count; ++index) {
      const auto& [interval, duration] = policy->retain_by_age[index];
      rules[index] = {static_cast<uint64_t>(interval.count()),
                      static_cast<uint64_t>(duration.count())};
    }
    return {};
  });
}

epochstore_status epochstore_set_quota(const epochstore_container* container,
                                       uint64_t quota_bytes) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    return container->container.set_quota(quota_bytes != 0 ? std::optional(quota_bytes)
                                                           : std::nullopt);
  });
}

epochstore_status epochstore_get_quota(const epochstore_container* container, uint64_t* quota_bytes,
                                       uint64_t* used_bytes) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(quota_bytes);
    RETURN_IF_NULL(used_bytes);
    const Result<Quota> quota = container->container.get_quota();
    RETURN_IF_ERROR(quota);
    *quota_bytes = quota->quota_bytes.value_or(0);
    *used_bytes = quota->used_bytes;
    return {};
  });
}

epochstore_status epochstore_list_retained_epochs(const epochstore_container* container,
                                                  epochstore_epoch_callback callback,
                                                  void* context) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(callback);
    const auto epochs = container->container.list_retained_epochs();
    RETURN_IF_ERROR(epochs);
    for (const auto& [epoch, commit_time] : *epochs) {
      const int64_t unix_ms =
          commit_time ? commit_time->time_since_epoch() / std::chrono::milliseconds(1) : 0;
      if (!callback(context, epoch, unix_ms)) break;
    }
    return {};
  });
}

epochstore_status epochstore_list_named_snapshots(const epochstore_container* container,
                                                  epochstore_snapshot_callback callback,
                                                  void* context) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(callback);
    const auto snapshots = container->container.list_named_snapshots();
    RETURN_IF_ERROR(snapshots);
    for (const auto& [name, epoch] : *snapshots) {
      if (!callback(context, name.c_str(), name.size(), epoch)) break;
    }
    return {};
  });
}
