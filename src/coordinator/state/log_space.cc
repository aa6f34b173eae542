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
  switch (request.message().body_case()) {
    case wire::Message::kCreateContainer:
    case wire::Message::kCreateNamedSnapshot:
    case wire::Message::kIssueCredential:
      return request.refuses_growth();
    case wire::Message::kJoinEpoch:
      return request.refuses_growth() && container &&
             adds_ranks(request.message().join_epoch(), *container);
    case wire::Message::kAcquirePin:
      return request.refuses_pins();
    default:
      return false;
  }
}

}  // namespace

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
