#include "coordinator/state/log_space.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

bool adds_ranks(const wire::JoinEpochRequest& join, const Container& container) {
  const OpenEpoch* epoch = find_or_null(container.get_open_epochs(), join.epoch());
  return !epoch || std::ranges::any_of(join.ranks(), [&](const auto& claim) {
    return !epoch->has_joined(claim.rank());
  });
}

bool is_refused(const stored::Request& request, const Container* container) {
  const wire::Message& message = request.message();
  if (message.has_acquire_pin()) return request.refuses_pins();
  return request.refuses_growth() && is_growth(message) &&
         (!message.has_join_epoch() || (container && adds_ranks(message.join_epoch(), *container)));
}

}  // namespace

bool is_growth(const wire::Message& request) {
  return request.has_create_container() || request.has_create_named_snapshot() ||
         request.has_issue_credential() || request.has_join_epoch();
}

uint64_t estimate_commit_growth(const std::map<uint64_t, Container>& containers) {
  // Encoded sizes in stored::WriteHistory.
  constexpr uint64_t kPartBytes = 24;
  constexpr uint64_t kObjectBytes = 48;
  uint64_t byte_count = 0;
  for (const auto& [id, container] : containers) {
    for (const auto& [number, epoch] : container.get_open_epochs()) {
      for (const auto& [object, parts] : epoch.get_writes().writes.get_objects()) {
        byte_count += kObjectBytes + kPartBytes * parts.size();
      }
    }
  }
  return byte_count;
}

Status check_log_space(const stored::Request& request, const Container* container,
                       bool has_existing_name) {
  const wire::Message& message = request.message();
  const bool lacks_manifest_space =
      request.has_full_manifests() &&
      (message.has_create_container() || message.has_create_named_snapshot());
  if (!lacks_manifest_space && !is_refused(request, container)) return {};
  // The messages are short, since the call table stores one for each caller.
  if (has_existing_name) return {ErrorCode::kAlreadyExists, "the name already exists"};
  return {ErrorCode::kNoSpace, lacks_manifest_space ? "the servers' drives are full"
                                                    : "the coordinators' drives are full"};
}

}  // namespace epochstore::coordinator
