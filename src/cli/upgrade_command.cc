// Rewrites the containers from before release 0.3.0; see docs/guides/upgrading.md.
#include <iostream>

#include "cli/data_access.h"
#include "cli/loss_survey.h"
#include "migration/containers/container_copy.h"
#include "migration/containers/object_ids.h"
#include "protocol/data/catalog.h"

namespace epochstore::cli {
namespace {

// An epoch of the copy stays open while the unchanged data of the original is compared.
constexpr uint64_t kCopyTimeoutMs = uint64_t{30} * 24 * 3'600'000;

struct UpgradeOptions {
  std::optional<std::string> container;
  bool assume_current_log = false;
};

// Servers of 0.2.0 stored nothing that reveals a restored backup of the coordinators, in which an
// epoch that they have freed is retained again. Only the operator knows whether there was one.
Status check_epochs_are_verifiable(const wire::ContainerInfo& container) {
  const auto epoch = std::ranges::find_if(container.retained_epochs(), [&](EpochNumber number) {
    return number != 0 && number < container.last_legacy_epoch();
  });
  if (epoch == container.retained_epochs().end()) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "it retains epoch {} of release 0.2.0 or earlier, which can lack data if that release's "
      "coordinators were restored from a backup. If they were, delete the snapshots and pins that "
      "ended after the backup, and repeat any reduction of retain_count. Then, or if they were "
      "not, pass --assume-current-log",
      *epoch);
}

// The copy loses this name in the log entry in which it replaces its original.
std::string make_copy_name(const wire::ContainerInfo& original) {
  return fmt::format("unfinished-upgrade-{}", original.id());
}

// The log lets no copy with a named snapshot replace its original. Fails if it has already done so.
Status prevent_replacement(Session& session, const wire::ContainerInfo& copy) {
  wire::Message request;
  request.mutable_create_named_snapshot()->set_container(copy.id());
  request.mutable_create_named_snapshot()->set_name(copy.name());
  const Status status = session.call_leader(request).status();
  if (status.code() != ErrorCode::kAlreadyExists) RETURN_IF_ERROR(status);
  request.mutable_get_container()->set_container(copy.id());
  const auto current = session.call_leader(request);
  RETURN_IF_ERROR(current);
  if (current->container_info().name() == copy.name()) return {};
  request.mutable_delete_named_snapshot()->set_container(copy.id());
  request.mutable_delete_named_snapshot()->set_name(copy.name());
  RETURN_IF_ERROR(session.call_leader(request));
  return {ErrorCode::kConflict, "another `epochstore upgrade` has just rewritten it"};
}

// An epoch number that a killed command has left open cannot be used again, so no copy is resumed.
// The earlier command may also be alive, and finish its copy before the deletion arrives.
Status delete_unfinished_copy(Session& session, const wire::ContainerInfo& original) {
  const auto copy = session.get_container(make_copy_name(original));
  if (copy.status().code() == ErrorCode::kNotFound) return {};
  RETURN_IF_ERROR(copy);
  if (copy->original_id() != original.id()) return {};
  const Result<bool> is_conditional = session.can_delete_conditionally();
  RETURN_IF_ERROR(is_conditional);
  if (!*is_conditional) RETURN_IF_ERROR(prevent_replacement(session, *copy));
  return session.delete_container(*copy, /*force=*/true);
}

// Each server needs its groups' share of the original's bytes.
Status check_space(Session& session, const wire::ContainerInfo& original) {
  wire::Message request;
  request.mutable_get_cluster_status();
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const wire::ClusterStatus& status = response->cluster_status();
  for (const auto& server : status.servers()) {
    const uint64_t needed_bytes =
        original.used_bytes() / status.group_count() * server.group_count();
    if (!server.is_up() || needed_bytes <= server.available_bytes()) continue;
    return make_error(ErrorCode::kNoSpace,
                      "its copy needs about {} bytes on the server at {}, which has {} available; "
                      "delete snapshots or containers, or add servers",
                      needed_bytes, server.entry().address(), server.available_bytes());
  }
  return {};
}

Result<wire::ContainerInfo> create_copy(Session& session, const wire::ContainerInfo& original) {
  wire::Message request;
  wire::CreateContainerRequest& body = *request.mutable_create_container();
  body.set_name(make_copy_name(original));
  body.set_original_id(original.id());
  body.mutable_settings()->set_retain_count(original.retained_epochs_size());
  body.mutable_settings()->set_stall_timeout_ms(kCopyTimeoutMs);
  body.mutable_settings()->set_epoch_timeout_ms(kCopyTimeoutMs);
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  return response->container_info();
}

// Returns false if another command has rewritten or deleted the container since it was listed.
Result<bool> rewrite_container(Session& session, const wire::ContainerInfo& listed,
                               const UpgradeOptions& options) {
  RETURN_IF_ERROR(delete_unfinished_copy(session, listed));
  wire::Message query;
  query.mutable_get_container()->set_container(listed.id());
  query.mutable_get_container()->set_include_usage(true);
  const auto response = session.call_leader(std::move(query));
  if (response.status().code() == ErrorCode::kNotFound) return false;
  RETURN_IF_ERROR(response);
  const wire::ContainerInfo& original = response->container_info();
  if (!options.assume_current_log) RETURN_IF_ERROR(check_epochs_are_verifiable(original));
  const Result<LossListing> listing = list_losses(session, original);
  RETURN_IF_ERROR(listing);
  if (!listing->losses.empty()) {
    return Status(ErrorCode::kDataLost,
                  "it has a loss that is not accepted; see `epochstore loss show`");
  }
  RETURN_IF_ERROR(check_space(session, original));
  const auto copy = create_copy(session, original);
  RETURN_IF_ERROR(copy);
  const auto report_epoch = [&](EpochNumber epoch, const std::vector<std::string>& warnings) {
    const std::string subject = fmt::format("{}, epoch {}", quote_text(original.name()), epoch);
    for (const std::string& warning : warnings) {
      std::cerr << fmt::format("warning: {}: {}\n", subject, warning);
    }
    std::cout << subject << ": copied and verified\n" << std::flush;
  };
  const Result<Container> handle = open_container(session, copy->name());
  Status status = handle.status();
  if (status.is_ok())
    status = migration::copy_retained_epochs(original, *copy, *handle, report_epoch);
  if (!status.is_ok()) {
    // If this fails too, the next command deletes the copy.
    std::ignore = session.delete_container(*copy, /*force=*/true);
    return status;
  }
  wire::Message request;
  request.mutable_replace_original()->set_container(copy->id());
  RETURN_IF_ERROR(session.call_leader(std::move(request)));
  return true;
}

Status run_upgrade(Session& session, const UpgradeOptions& options) {
  const auto containers = session.select_containers(options.container);
  RETURN_IF_ERROR(containers);
  size_t rewritten_count = 0;
  for (const wire::ContainerInfo& container : *containers) {
    if (!migration::has_legacy_ids(container)) continue;
    const Result<bool> is_rewritten = rewrite_container(session, container, options);
    if (const Status status = is_rewritten.status(); !status.is_ok()) {
      return make_error(status.code(), "container {}: {}", quote_text(container.name()),
                        status.message());
    }
    if (*is_rewritten) ++rewritten_count;
  }
  std::cout << fmt::format("rewrote {} containers\n", rewritten_count);
  return {};
}

}  // namespace

void add_upgrade_command(CommandTable& table) {
  const auto command = table.add_command(
      table.get_root(), "upgrade", "Rewrite the containers of releases before 0.3.0", run_upgrade);
  command.parser.add_option("container", command.options.container,
                            "Container name (default: all that need it)");
  command.parser.add_flag(
      "--assume-current-log", command.options.assume_current_log,
      "State that no restored backup of 0.2.0 has brought back a released epoch");
}

}  // namespace epochstore::cli
