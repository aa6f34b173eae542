#include "coordinator/state/validation.h"

#include <algorithm>
#include <vector>

#include "common/error.h"
#include "coordinator/state/age_rules.h"
#include "epochstore/limits.h"
#include "epochstore/retention.h"
#include "protocol/data/catalog.h"
#include "protocol/group_layout.h"
#include "protocol/process_liveness.h"

namespace epochstore::coordinator {
namespace {

// 100 years; a sum of two such durations fits in 63 bits of nanoseconds.
constexpr uint64_t kMaxDurationMs = uint64_t{100} * 365 * 24 * 3'600'000;
constexpr uint64_t kMaxRetainCount = 1 << 16;

Status check_limit(std::string_view parameter, uint64_t value, uint64_t limit) {
  if (value <= limit) return {};
  return make_error(ErrorCode::kLimitExceeded, "{} is {}, and the limit is {}", parameter, value,
                    limit);
}

Status validate_identity(const wire::ProcessIdentity& identity) {
  RETURN_IF_ERROR(check_limit("the length of host", identity.host().size(), kMaxNameBytes));
  return check_limit("the length of boot_id", identity.boot_id().size(), kMaxNameBytes);
}

Status validate_age_rules(const wire::AgeRules& rules) {
  RETURN_IF_ERROR(check_limit("the number of age rules", rules.rules_size(), kMaxAgeRuleCount));
  for (const wire::AgeRule& rule : rules.rules()) {
    RETURN_IF_ERROR(check_limit("an age rule's duration_ms", rule.duration_ms(), kMaxDurationMs));
    if (rule.interval_ms() != 0 && rule.interval_ms() <= rule.duration_ms()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "an age rule's interval is {} ms; it must be from 1 ms to its duration {} ms",
                      rule.interval_ms(), rule.duration_ms());
  }
  return check_limit("the number of epochs that the age rules retain", count_max_aged_epochs(rules),
                     kMaxAgedEpochCount);
}

}  // namespace

Status validate_settings(const wire::ContainerSettings& settings, uint32_t data_count) {
  if (settings.is_replication_deferred() && data_count > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "replication cannot be deferred in a container with the code {}: only one "
                      "with three full copies supports that",
                      format_code(data_count));
  }
  RETURN_IF_ERROR(check_limit("retain_count", settings.retain_count(), kMaxRetainCount));
  RETURN_IF_ERROR(check_limit("quota_bytes", settings.quota_bytes(), kMaxQuotaBytes));
  RETURN_IF_ERROR(validate_age_rules(settings.retain_by_age()));
  RETURN_IF_ERROR(check_limit("writer_timeout_ms", settings.writer_timeout_ms(), kMaxDurationMs));
  RETURN_IF_ERROR(check_limit("stall_timeout_ms", settings.stall_timeout_ms(), kMaxDurationMs));
  return check_limit("epoch_timeout_ms", settings.epoch_timeout_ms(), kMaxDurationMs);
}

Status validate_join(const wire::JoinEpochRequest& request) {
  RETURN_IF_ERROR(validate_name("run_id", request.run_id()));
  RETURN_IF_ERROR(validate_identity(request.process()));
  RETURN_IF_ERROR(check_limit("epoch", request.epoch(), kMaxEpoch));
  RETURN_IF_ERROR(check_limit("writer_count", request.writer_count(), kMaxWriterCount));
  RETURN_IF_ERROR(check_limit("writer_timeout_ms", request.writer_timeout_ms(), kMaxDurationMs));
  if (request.ranks().empty()) return {ErrorCode::kInvalidArgument, "the join names no rank"};
  std::vector<uint32_t> ranks;
  for (const auto& claim : request.ranks()) {
    if (claim.rank() >= request.writer_count()) {
      return make_error(ErrorCode::kInvalidArgument, "rank {} is not below writer_count {}",
                        claim.rank(), request.writer_count());
    }
    for (const EpochNumber dependency : claim.dependencies()) {
      if (dependency != 0 && dependency < request.epoch()) continue;
      return make_error(ErrorCode::kInvalidArgument, "epoch {} cannot depend on epoch {}",
                        request.epoch(), dependency);
    }
    ranks.push_back(claim.rank());
  }
  std::ranges::sort(ranks);
  if (const auto duplicate = std::ranges::adjacent_find(ranks); duplicate != ranks.end()) {
    return make_error(ErrorCode::kConflict, "rank {} of epoch {} is claimed twice", *duplicate,
                      request.epoch());
  }
  return {};
}

Status validate_takeover(const wire::TakeOverRequest& request) {
  RETURN_IF_ERROR(validate_name("run_id", request.run_id()));
  RETURN_IF_ERROR(
      check_limit("calling_openers", request.calling_openers_size(), kMaxRecentRunCount));
  return check_limit("writer_timeout_ms", request.writer_timeout_ms(), kMaxDurationMs);
}

Status validate_renewal(const wire::RenewPinRequest& request) {
  return check_limit("time_to_live_ms", request.time_to_live_ms(), kMaxDurationMs);
}

Status validate_acquire(const wire::AcquirePinRequest& request) {
  if (request.pin() == 0) return {ErrorCode::kInvalidArgument, "pin id 0 is reserved"};
  if (request.has_epoch() && request.has_name()) {
    return {ErrorCode::kInvalidArgument, "epoch and name are mutually exclusive"};
  }
  if (request.has_name()) RETURN_IF_ERROR(validate_name("snapshot name", request.name()));
  RETURN_IF_ERROR(check_limit("time_to_live_ms", request.time_to_live_ms(), kMaxDurationMs));
  return validate_identity(request.holder());
}

Status validate_duration(std::string_view name, uint64_t milliseconds) {
  constexpr uint64_t kMaxMilliseconds = uint64_t{36'500} * 86'400'000;
  if (milliseconds <= kMaxMilliseconds) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}; the limit is {} (36500 days)", name,
                    milliseconds, kMaxMilliseconds);
}

}  // namespace epochstore::coordinator
