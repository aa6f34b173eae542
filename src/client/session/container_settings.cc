#include "client/session/container_settings.h"

#include "client/session/validation.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/data/catalog.h"
#include "protocol/group_layout.h"

namespace epochstore::client {

Result<wire::ContainerSettings> encode_settings(const ContainerOptions& options) {
  if (options.retain_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "retain_count is 0; it must be at least 1");
  }
  if (options.quota_bytes == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "quota_bytes is 0; it must be at least 1, or absent for no quota");
  }
  RETURN_IF_ERROR(validate_timeout("writer_timeout", options.writer_timeout));
  RETURN_IF_ERROR(validate_timeout("stall_timeout", options.stall_timeout));
  RETURN_IF_ERROR(validate_timeout("epoch_timeout", options.epoch_timeout));
  wire::ContainerSettings settings;
  settings.set_retain_count(options.retain_count.value_or(0));
  settings.set_writer_timeout_ms(encode_timeout(options.writer_timeout));
  settings.set_stall_timeout_ms(encode_timeout(options.stall_timeout));
  settings.set_epoch_timeout_ms(encode_timeout(options.epoch_timeout));
  if (options.quota_bytes) settings.set_quota_bytes(*options.quota_bytes);
  if (options.replication) {
    settings.set_is_replication_deferred(options.replication == Replication::kDeferred);
  }
  if (!options.retain_by_age) return settings;
  wire::AgeRules& rules = *settings.mutable_retain_by_age();
  for (const auto& [interval, duration] : *options.retain_by_age) {
    RETURN_IF_ERROR(validate_timeout("an age rule's interval", interval));
    RETURN_IF_ERROR(validate_timeout("an age rule's duration", duration));
    wire::AgeRule& rule = *rules.add_rules();
    rule.set_interval_ms(encode_timeout(interval));
    rule.set_duration_ms(encode_timeout(duration));
  }
  return settings;
}

Result<uint32_t> parse_code(std::string_view code) {
  uint32_t data_count = 1;
  while (data_count <= kMaxDataCount && code != format_code(data_count)) ++data_count;
  if (data_count > kMaxDataCount) {
    return make_error(ErrorCode::kInvalidArgument, "code is {}; expected one of {} to {}",
                      quote_text(code), format_code(1), format_code(kMaxDataCount));
  }
  return data_count;
}

Result<wire::CreateContainerRequest> encode_creation(std::string name,
                                                     const ContainerOptions& options) {
  RETURN_IF_ERROR(validate_name("container name", name));
  Result<wire::ContainerSettings> settings = encode_settings(options);
  RETURN_IF_ERROR(settings);
  if (options.group_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "group_count is 0; it must be at least 1, or absent for all groups");
  }
  wire::CreateContainerRequest request;
  request.set_name(std::move(name));
  *request.mutable_settings() = *std::move(settings);
  request.set_group_count(options.group_count.value_or(0));
  if (options.code) {
    const Result<uint32_t> data_count = parse_code(*options.code);
    RETURN_IF_ERROR(data_count);
    request.set_data_count(*data_count);
  }
  return request;
}

}  // namespace epochstore::client
