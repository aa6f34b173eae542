#include "coordinator/state/lineage.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/container_record.h"

namespace epochstore::coordinator {
namespace {

// Of the last revision that changed more than pins; 0 if it is unknown.
uint64_t get_base_leadership(const wire::LogRevision& revision) {
  return revision.pin_revision_count() == 0 ? revision.leadership() : revision.base_leadership();
}

void erase_value(google::protobuf::RepeatedField<uint32_t>& values, uint32_t value) {
  values.erase(std::remove(values.begin(), values.end(), value), values.end());
}

}  // namespace

void Lineage::add_revision(uint64_t leadership, bool changes_only_pins) {
  EPOCHSTORE_CHECK(leadership != 0);
  if (state_.log_id() == 0) state_.set_log_id(leadership);
  const uint64_t number = get_revision().number() + 1;
  const uint64_t pin_count = changes_only_pins ? get_revision().pin_revision_count() + 1 : 0;
  const uint64_t restart_count = get_revision().majority_restart_count();
  const uint64_t base_leadership = changes_only_pins ? get_base_leadership(get_revision()) : 0;
  auto& revisions = *state_.mutable_last_revisions();
  if (get_revision().leadership() != leadership) revisions.Add();
  wire::LogRevision& revision = *revisions.rbegin();
  revision.set_log_id(state_.log_id());
  revision.set_number(number);
  revision.set_leadership(leadership);
  revision.set_pin_revision_count(pin_count);
  revision.set_base_leadership(base_leadership);
  revision.set_majority_restart_count(restart_count);
  if (revisions.size() <= kMaxLeadershipCount) return;
  state_.set_forgotten_through(revisions[0].number());
  revisions.DeleteSubrange(0, 1);
}

void Lineage::add_majority_restart(uint64_t leadership, uint64_t uptime_ms) {
  add_revision(leadership);
  wire::LogRevision& revision = *state_.mutable_last_revisions()->rbegin();
  revision.set_majority_restart_count(revision.majority_restart_count() + 1);
  state_.set_unconfirmed_restart_revision(revision.number());
  state_.set_majority_restart_uptime_ms(uptime_ms);
  state_.clear_awaited_coordinators();
  for (uint32_t index = 0; index < get_roster().coordinator_count(); ++index) {
    state_.add_awaited_coordinators(index);
  }
}

bool Lineage::has_revision(uint64_t number, uint64_t leadership) const {
  const auto& revisions = state_.last_revisions();
  const auto last = std::ranges::lower_bound(revisions, number, {}, &wire::LogRevision::number);
  return number <= state_.forgotten_through() ||
         (last != revisions.end() && last->leadership() == leadership);
}

bool Lineage::confirm_restart(uint64_t restart_count) {
  if (get_unconfirmed_restart_revision() == 0 ||
      restart_count != get_revision().majority_restart_count()) {
    return false;
  }
  state_.clear_unconfirmed_restart_revision();
  state_.clear_refusing_servers();  // Their next registrations show whether they still refuse.
  return true;
}

bool Lineage::record_roster(const stored::Roster& roster) {
  const bool is_change = state_.has_roster();
  for (uint32_t index = roster.coordinator_count(); index < get_roster().coordinator_count();
       ++index) {
    end_coordinator_hold(index);
  }
  *state_.mutable_roster() = roster;
  if (is_change) state_.set_unconfirmed_roster_revision(get_revision().number() + 1);
  return is_change;
}

void Lineage::confirm_roster(uint64_t revision) {
  if (revision == get_unconfirmed_roster_revision()) state_.clear_unconfirmed_roster_revision();
}

const wire::LogRevision& Lineage::get_revision() const {
  const auto& revisions = state_.last_revisions();
  return revisions.empty() ? wire::LogRevision::default_instance() : *revisions.rbegin();
}

std::vector<wire::Leadership> Lineage::list_leaderships(int max_count) const {
  return list_leaderships(max_count, state_.last_revisions_size());
}

std::vector<wire::Leadership> Lineage::list_fork_leaderships(
    const wire::RegisterServerRequest& request) const {
  if (check_registration(request).code() != ErrorCode::kConflict ||
      request.revision().number() < state_.rebuild_number()) {
    return {};
  }
  const auto& revisions = state_.last_revisions();
  const auto restart =
      std::ranges::upper_bound(revisions, request.revision().majority_restart_count(), {},
                               &wire::LogRevision::majority_restart_count);
  // The last ones may have left only uncommitted entries, which the server's history lacks.
  return list_leaderships(/*max_count=*/64, static_cast<int>(restart - revisions.begin()));
}

std::vector<wire::Leadership> Lineage::list_leaderships(int max_count, int end_index) const {
  const auto& revisions = state_.last_revisions();
  std::vector<wire::Leadership> leaderships;
  for (int index = std::max(end_index - max_count, 0); index < end_index; ++index) {
    wire::Leadership& leadership = leaderships.emplace_back();
    leadership.set_id(revisions[index].leadership());
    leadership.set_first_number(
        (index == 0 ? state_.forgotten_through() : revisions[index - 1].number()) + 1);
    leadership.set_last_number(revisions[index].number());
  }
  return leaderships;
}

const stored::Lineage::RebuildLimit* Lineage::find_exceeded_limit(
    const wire::RegisterServerRequest& request) const {
  const uint64_t number = get_base_number(request.revision());
  const auto limit = std::ranges::find_if(state_.rebuild_limits(), [&](const auto& entry) {
    return entry.server() == request.server() && entry.max_number() < number &&
           number < state_.rebuild_number();
  });
  return limit == state_.rebuild_limits().end() ? nullptr : &*limit;
}

Status Lineage::check_registration(const wire::RegisterServerRequest& request) const {
  const wire::LogRevision& revision = request.revision();
  if (revision.log_id() == 0) return {};
  if (state_.log_id() != 0 && revision.log_id() != state_.log_id()) {
    return make_error(ErrorCode::kVersionMismatch,
                      "the coordinators' log has id {:016x}, but server {} holds the data of log "
                      "{:016x}",
                      state_.log_id(), request.server(), revision.log_id());
  }
  if (const stored::Lineage::RebuildLimit* limit = find_exceeded_limit(request)) {
    return make_error(ErrorCode::kVersionMismatch,
                      "the coordinators' log was rebuilt without server {}, which may hold groups "
                      "that have moved since revision {}",
                      request.server(), limit->max_number());
  }
  // A rebuild replaces all pins, so it need not have seen the revisions that added them.
  const uint64_t number = get_base_number(revision);
  if (number <= state_.forgotten_through()) return {};
  const auto& revisions = state_.last_revisions();
  const bool precedes_rebuild = revision.number() < state_.rebuild_number();
  const uint64_t leadership =
      precedes_rebuild ? get_base_leadership(revision) : revision.leadership();
  const auto last = std::ranges::lower_bound(
      revisions, precedes_rebuild ? number : revision.number(), {}, &wire::LogRevision::number);
  if (last != revisions.end() && (last->leadership() == leadership ||
                                  (leadership == 0 && last->number() < state_.rebuild_number()))) {
    return {};
  }
  if (revision.majority_restart_count() < get_revision().majority_restart_count() &&
      get_unconfirmed_restart_revision() == 0) {
    return make_error(
        ErrorCode::kConflict,
        "server {} has applied revision {}, which the log has lacked since a majority "
        "of the coordinators restarted: keep its data directory, which may have a "
        "needed copy, and start it on another one",
        request.server(), revision.number());
  }
  if (remembers_revision(number, /*leadership=*/0)) {
    return make_error(ErrorCode::kVersionMismatch,
                      "server {} missed too many leader changes before the coordinators' log was "
                      "rebuilt, so its revision {} cannot be verified: start it on another data "
                      "directory",
                      request.server(), revision.number());
  }
  return make_error(ErrorCode::kVersionMismatch,
                    "the coordinators' log is stale: it lacks revision {}, which server {} has "
                    "applied",
                    revision.number(), request.server());
}

bool Lineage::is_unverifiable(const wire::RegisterServerRequest& request,
                              const Status& result) const {
  return result.code() == ErrorCode::kVersionMismatch &&
         request.revision().log_id() == state_.log_id() && !find_exceeded_limit(request) &&
         remembers_revision(get_base_number(request.revision()), /*leadership=*/0);
}

bool Lineage::proves_later_state(const wire::RegisterServerRequest& request,
                                 const Status& result) const {
  if (state_.log_id() == 0) return false;
  if (result.is_ok()) return request.refused_log_id() == state_.log_id();
  return result.code() == ErrorCode::kVersionMismatch &&
         request.revision().log_id() == state_.log_id() && !is_unverifiable(request, result);
}

void Lineage::set_refusal(uint32_t server, bool is_refusing) {
  erase_value(*state_.mutable_refusing_servers(), server);
  if (is_refusing) state_.add_refusing_servers(server);
}

void Lineage::add_hold(const stored::EpochHold& hold) {
  state_.mutable_hold()->set_restart_uptime_ms(hold.restart_uptime_ms());
  auto& servers = *state_.mutable_hold()->mutable_awaited_servers();
  for (const uint32_t server : hold.awaited_servers()) {
    if (std::ranges::count(servers, server) == 0) servers.Add(server);
  }
}

void Lineage::end_hold(uint32_t server) {
  erase_value(*state_.mutable_hold()->mutable_awaited_servers(), server);
}

bool Lineage::awaits_coordinator(uint32_t coordinator) const {
  return std::ranges::count(get_awaited_coordinators(), coordinator) != 0;
}

void Lineage::end_coordinator_hold(uint32_t coordinator) {
  erase_value(*state_.mutable_awaited_coordinators(), coordinator);
}

}  // namespace epochstore::coordinator
