// How a container applies the conflict check of write_history.h to its epochs.
#include "common/error.h"
#include "coordinator/state/container.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {

EpochNumber Container::get_default_read_epoch(const OpenEpoch& epoch) const {
  const stored::Ownership& ownership = runs_.get_state();
  return epoch.get_run_id() == ownership.owner_run_id() ? ownership.takeover().restart_epoch() : 0;
}

bool Container::may_conflict(const OpenEpoch& epoch) const {
  const std::optional<EpochNumber> read_epoch = epoch.get_writes().read_epoch;
  return read_epoch && write_history_.get_epoch_of_others(epoch.get_run()) > *read_epoch;
}

std::string Container::describe_author(EpochNumber epoch, const OpenEpoch& conflicting) const {
  const std::string run_id = get_outcomes().describe_epoch(epoch).run_id();
  if (run_id == conflicting.get_run_id()) return fmt::format("epoch {}, a separate run,", epoch);
  return fmt::format("epoch {} of {}", epoch,
                     run_id.empty() ? "another run" : "run " + quote_text(run_id));
}

Status Container::abort_on_conflict(const OpenEpoch& epoch, const WriteSet& writes,
                                    std::optional<EpochNumber> read_epoch, ApplyContext& context) {
  if (!read_epoch) return {};
  const std::optional<EpochNumber> base_epoch = epoch.get_writes().base_epoch;
  const EpochNumber other_run_epoch = write_history_.get_epoch_of_others(epoch.get_run());
  WriteConflict conflict;
  std::string detail;
  if (base_epoch && other_run_epoch > *base_epoch) {
    detail = fmt::format(
        "conflict: its base_epoch is {}, but {} has since updated the container; read the newest "
        "snapshot, and pass its epoch as base_epoch",
        *base_epoch, describe_author(other_run_epoch, epoch));
  } else if (auto found = write_history_.find_conflict(writes, epoch.get_run(), *read_epoch)) {
    conflict = *std::move(found);
    detail = fmt::format(
        "conflict: its read_epoch is {}, but {} {} an item that it updates; read the newest "
        "snapshot and pass its epoch as read_epoch, or replace the item with overwrite=True",
        *read_epoch, describe_author(conflict.epoch, epoch),
        conflict.item.has_object() ? "has since updated" : "may have since updated");
  } else {
    return {};
  }
  wire::EpochInfo info = epoch.describe_epoch();
  *info.mutable_conflict() = std::move(conflict.item);
  info.set_detail(std::move(detail));
  const EpochNumber number = info.epoch();
  epochs_.abort_with_dependents(std::move(info), context);
  return epochs_.make_aborted_error(number);
}

Status Container::abort_on_conflict(const OpenEpoch& epoch, ApplyContext& context) {
  const EpochWrites& writes = epoch.get_writes();
  return abort_on_conflict(epoch, writes.writes, writes.read_epoch, context);
}

Status Container::check_conflict(const wire::CheckConflictRequest& request, ApplyContext& context) {
  const OpenEpoch* epoch = epochs_.find_open_epoch(request.epoch());
  if (!epoch) {
    if (get_outcomes().get_state(request.epoch()) == wire::EpochInfo::ABORTED) {
      return epochs_.make_aborted_error(request.epoch());
    }
    return make_error(ErrorCode::kEpochClosed, "epoch {} is not open", request.epoch());
  }
  RETURN_IF_ERROR(epoch->check_session(request.rank(), request.session()));
  WriteSet writes;
  writes.add_writes(request.writes());
  const std::optional<EpochNumber> read_epoch = request.uses_default_read_epoch()
                                                    ? get_default_read_epoch(*epoch)
                                                    : epoch->get_writes().read_epoch;
  return abort_on_conflict(*epoch, writes, read_epoch, context);
}

}  // namespace epochstore::coordinator
