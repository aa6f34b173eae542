#include "coordinator/state/run_table.h"

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/state/write_history.h"
#include "protocol/data/catalog.h"
#include "protocol/process_liveness.h"

namespace epochstore::coordinator {
namespace {

auto find_lost_epoch(const stored::Ownership& state, const std::string& run_id) {
  return std::find_if(state.lost_epochs().begin(), state.lost_epochs().end(),
                      [run = hash_run_id(run_id)](const auto& lost) { return lost.run() == run; });
}

// A run's joins mostly find it at the end.
auto find_recent_run(const stored::Ownership& state, const std::string& run_id) {
  const auto& runs = state.recent_runs();
  const auto found =
      std::find_if(runs.rbegin(), runs.rend(),
                   [run = hash_run_id(run_id)](auto& entry) { return entry.run() == run; });
  return found == runs.rend() ? runs.end() : std::prev(found.base());
}

EpochNumber get_last_epoch(const stored::Ownership::RunEpoch& lost) {
  return std::max(lost.epoch(), lost.last_epoch());
}

// An exit ends all clients of a process.
bool is_same_process(wire::ProcessIdentity left, wire::ProcessIdentity right) {
  left.clear_client_id();
  right.clear_client_id();
  return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace

Status RunTable::check_not_fenced(const wire::JoinEpochRequest& request) const {
  const uint64_t generation = request.run().owner_generation();
  // A log that is rebuilt from the servers counts generations from 0 again.
  const bool has_other_owner =
      !state_.owner_run_id().empty() && state_.owner_run_id() != request.run_id();
  const bool is_fenced =
      generation != 0 ? generation != get_generation() || has_other_owner
                      : std::ranges::count(state_.fenced_runs(), hash_run_id(request.run_id())) > 0;
  if (!is_fenced) return {};
  return make_error(ErrorCode::kFenced,
                    "run {} is fenced: another launch took the container over, and "
                    "owner_generation is now {}",
                    quote_text(request.run_id()), get_generation());
}

Status RunTable::check_not_outdated(const wire::JoinEpochRequest& request,
                                    const OpenEpochs& open_epochs) const {
  // The lowest read_epoch of an epoch's ranks applies to all of them.
  const OpenEpoch* epoch = find_or_null(open_epochs, request.epoch());
  if (epoch && epoch->get_writes().read_epoch) return {};
  const auto is_unchecked = [](const auto& rank) { return rank.overwrite() || rank.independent(); };
  const auto run = find_recent_run(state_, request.run_id());
  if (run == state_.recent_runs().end() || !run->is_outdated() ||
      !std::ranges::all_of(request.ranks(), is_unchecked)) {
    return {};
  }
  return make_error(ErrorCode::kFenced,
                    "run {} began before a rollback, import, launch or restart choice, which "
                    "overwrite or independent could undo: pass read_epoch, or use a new run_id",
                    quote_text(request.run_id()));
}

Status RunTable::refuse_if_active(const wire::LivenessCheck& liveness, ErrorCode code,
                                  std::string_view consequence) const {
  const wire::ActiveRun& active = state_.active_run();
  const bool has_verdict = liveness.client_id() == get_active_client();
  if (has_verdict && !liveness.is_alive()) return {};
  const std::string run = fmt::format("run {} (pid {} on host {})", quote_text(active.run_id()),
                                      active.process().pid(), quote_text(active.process().host()));
  if (!has_verdict) return make_error(ErrorCode::kUnavailable, "{} may still be running", run);
  return make_error(code, "{} is running {}", run, consequence);
}

Status RunTable::check_new_epoch(const wire::JoinEpochRequest& request,
                                 const OpenEpochs& open_epochs) const {
  // The owner's epoch would include the lower one. It stays open after its finished ranks exit.
  for (auto next = open_epochs.upper_bound(request.epoch()); next != open_epochs.end(); ++next) {
    const auto& [number, epoch] = *next;
    if (!epoch.is_exclusive() || epoch.get_run_id() == request.run_id()) continue;
    return make_error(ErrorCode::kFenced,
                      "run {} took the container over, and its open epoch {} is above epoch {}",
                      quote_text(epoch.get_run_id()), number, request.epoch());
  }
  if (!state_.has_active_run() || request.run_id() == state_.active_run().run_id() ||
      request.run_id() == state_.owner_run_id()) {
    return {};
  }
  const wire::JoinEpochRequest::Run& run = request.run();
  if (state_.active_run().is_owner()) {
    return refuse_if_active(run.liveness(), ErrorCode::kFenced,
                            "and owns the container: wait until it ends, or use another container");
  }
  if (run.yields_to_active_run()) {
    return refuse_if_active(run.liveness(), ErrorCode::kConflict,
                            fmt::format("and may use epoch {} next", request.epoch()));
  }
  // A rank that resumes after its job was replaced continues with its own count of epochs.
  const auto lost = find_lost_epoch(state_, request.run_id());
  if (lost == state_.lost_epochs().end() || state_.active_epoch() < lost->epoch() ||
      run.queried_epoch() > get_last_epoch(*lost) ||
      request.process().client_id() == get_active_client()) {
    return {};
  }
  return refuse_if_active(run.liveness(), ErrorCode::kFenced,
                          fmt::format("and has replaced run {}, whose epoch {} was aborted",
                                      quote_text(request.run_id()), lost->epoch()));
}

bool RunTable::is_applied(const wire::TakeOverRequest& request) const {
  return request.pin() == state_.takeover_pin() &&
         request.expected_generation() + 1 == get_generation();
}

Status RunTable::check_takeover(const wire::TakeOverRequest& request, const OpenEpochs& open_epochs,
                                const RunSet& calling_runs) const {
  const wire::ActiveRun& active = state_.active_run();
  const bool names_run = !request.replaced_run_id().empty();
  if (names_run || (request.yields_to_active_run() && !request.force())) {
    // The process that opened an epoch may have exited while the run's other ranks still write.
    for (const auto& [number, epoch] : open_epochs) {
      if (epoch.get_run_id() == active.run_id() && (names_run || active.is_owner())) continue;
      return make_error(ErrorCode::kConflict, "another writer has epoch {} open", number);
    }
  }
  if (request.expected_generation() != get_generation()) {
    return make_error(ErrorCode::kConflict,
                      "another launch took the container over at the same time: owner_generation "
                      "is {}, not {}",
                      get_generation(), request.expected_generation());
  }
  if (names_run) {
    if (request.replaced_run_id() == active.run_id()) return {};
    return make_error(ErrorCode::kConflict, "run {} is not the active run",
                      quote_text(request.replaced_run_id()));
  }
  if (request.force() || !state_.has_active_run()) return {};
  if (state_.active_run().is_owner()) {
    return refuse_if_active(request.liveness(), ErrorCode::kConflict,
                            "and owns the container: stop it, or take over with force");
  }
  const bool fences_active_run =
      request.replaces_contents() && !calling_runs.contains(hash_run_id(active.run_id()));
  if (!request.yields_to_active_run() && !fences_active_run) return {};
  return refuse_if_active(request.liveness(), ErrorCode::kConflict, "and may open another epoch");
}

void RunTable::activate_run(const std::string& run_id, const wire::ProcessIdentity& process,
                            uint64_t writer_timeout_ms, uint64_t credential) {
  wire::ActiveRun& active = *state_.mutable_active_run();
  active.set_run_id(run_id);
  *active.mutable_process() = process;
  active.set_is_owner(run_id == state_.owner_run_id());
  state_.set_active_credential(credential);
  state_.set_active_timeout_ms(writer_timeout_ms);
  state_.clear_displaced_run();
}

void RunTable::deactivate_run() {
  if (!state_.has_displaced_run()) return state_.clear_active_run();
  const stored::Ownership::Run run = state_.displaced_run();
  const stored::Ownership::Process& process = run.process();
  activate_run(run.run_id(), process.identity(), process.timeout_ms(), process.credential());
}

void RunTable::erase_lost_epoch(const std::string& run_id) {
  if (const auto lost = find_lost_epoch(state_, run_id); lost != state_.lost_epochs().end()) {
    state_.mutable_lost_epochs()->erase(lost);
  }
}

void RunTable::record_new_epoch(const wire::JoinEpochRequest& request, uint64_t writer_timeout_ms,
                                uint64_t credential) {
  activate_run(request.run_id(), request.process(), writer_timeout_ms, credential);
  state_.set_active_epoch(request.epoch());
}

stored::Ownership::RecentRun& RunTable::add_recent_run(const std::string& run_id,
                                                       const wire::ProcessIdentity& opener) {
  auto& runs = *state_.mutable_recent_runs();
  stored::Ownership::RecentRun run;
  if (const auto previous = find_recent_run(state_, run_id); previous != runs.cend()) {
    run = *previous;
    runs.erase(previous);
  } else if (runs.size() == kMaxRecentRunCount) {
    runs.erase(runs.begin());
  }
  run.set_run(hash_run_id(run_id));
  run.set_opener(hash_process(opener));
  return *runs.Add() = std::move(run);
}

std::vector<stored::Ownership::RecentRun> RunTable::list_recent_runs() const {
  std::vector<stored::Ownership::RecentRun> runs;
  const auto add_run = [&](const std::string& run_id, const wire::ProcessIdentity& opener) {
    if (run_id.empty()) return;
    runs.emplace_back().set_run(hash_run_id(run_id));
    runs.back().set_opener(hash_process(opener));
  };
  add_run(state_.active_run().run_id(), state_.active_run().process());
  add_run(state_.displaced_run().run_id(), state_.displaced_run().process().identity());
  runs.insert(runs.end(), state_.recent_runs().rbegin(), state_.recent_runs().rend());
  return runs;
}

void RunTable::add_calling_runs(const wire::TakeOverRequest& request, RunSet& runs) const {
  std::set<uint64_t> callers(request.calling_openers().begin(), request.calling_openers().end());
  callers.insert(hash_process(request.process()));
  for (const stored::Ownership::RecentRun& run : list_recent_runs()) {
    if (callers.contains(run.opener())) runs.insert(run.run());
  }
}

void RunTable::add_run_openers(wire::ContainerInfo& info) const {
  std::set<uint64_t> openers;
  for (const stored::Ownership::RecentRun& run : list_recent_runs()) {
    if (openers.size() < kMaxRecentRunCount) openers.insert(run.opener());
  }
  info.mutable_run_openers()->Assign(openers.begin(), openers.end());
}

void RunTable::record_commit(const std::string& run_id, EpochNumber epoch) {
  const auto lost = find_lost_epoch(state_, run_id);
  if (lost != state_.lost_epochs().end() && get_last_epoch(*lost) < epoch) erase_lost_epoch(run_id);
}

void RunTable::record_lost_epoch(const std::string& run_id, EpochNumber epoch) {
  auto& lost_epochs = *state_.mutable_lost_epochs();
  if (const auto lost = find_lost_epoch(state_, run_id); lost != lost_epochs.cend()) {
    if (epoch > get_last_epoch(*lost)) {
      lost_epochs[static_cast<int>(lost - lost_epochs.cbegin())].set_last_epoch(epoch);
    }
    return;
  }
  if (lost_epochs.size() == kMaxRunCount) lost_epochs.erase(lost_epochs.begin());
  stored::Ownership::RunEpoch& lost = *lost_epochs.Add();
  lost.set_run(hash_run_id(run_id));
  lost.set_epoch(epoch);
}

void RunTable::fence_run(const std::string& run_id) {
  auto& runs = *state_.mutable_fenced_runs();
  if (std::ranges::count(runs, hash_run_id(run_id)) > 0) return;
  if (runs.size() == kMaxRunCount) runs.erase(runs.begin());
  runs.Add(hash_run_id(run_id));
}

void RunTable::fence_earlier_runs(const RunSet& calling_runs) {
  for (const std::string& run_id :
       {state_.active_run().run_id(), state_.displaced_run().run_id()}) {
    if (!run_id.empty() && !calling_runs.contains(hash_run_id(run_id))) fence_run(run_id);
  }
  for (stored::Ownership::RecentRun& run : *state_.mutable_recent_runs()) {
    run.set_is_outdated(!calling_runs.contains(run.run()));
  }
}

void RunTable::record_takeover(const wire::TakeOverRequest& request, const OpenEpochs& open_epochs,
                               wire::TakeOverResponse response, uint64_t credential) {
  for (const auto& [number, epoch] : open_epochs) fence_run(epoch.get_run_id());
  if (!state_.owner_run_id().empty()) fence_run(state_.owner_run_id());
  auto& runs = *state_.mutable_fenced_runs();
  runs.erase(std::remove(runs.begin(), runs.end(), hash_run_id(request.run_id())), runs.end());
  response.set_owner_generation(get_generation() + 1);
  *state_.mutable_takeover() = response;
  state_.set_takeover_pin(request.pin());
  state_.set_owner_run_id(request.run_id());
  activate_run(request.run_id(), request.process(), response.writer_timeout_ms(), credential);
  erase_lost_epoch(request.run_id());
  stored::Ownership::Process& process = *state_.mutable_owner_process();
  *process.mutable_identity() = request.process();
  process.set_credential(credential);
  process.set_timeout_ms(response.writer_timeout_ms());
}

void RunTable::end_run(const wire::EndRunRequest& request) {
  if (request.owner_generation() != get_generation()) return;
  if (request.takeover_pin() != 0 && request.takeover_pin() != state_.takeover_pin()) return;
  if (request.has_exited_process()) return record_process_exit(request.exited_process());
  if (request.run_id() == state_.displaced_run().run_id()) state_.clear_displaced_run();
  if (request.run_id() == state_.active_run().run_id()) deactivate_run();
  if (request.run_id() == state_.owner_run_id() && !request.is_process_exit()) {
    state_.clear_owner_run_id();
    state_.clear_owner_process();
  }
}

void RunTable::resume_owner(const stored::ResumeOwner& command) {
  if (!has_inactive_owner() || command.owner_generation() != get_generation()) return;
  std::optional<stored::Ownership::Run> displaced_run;
  if (state_.has_active_run()) {
    displaced_run.emplace().set_run_id(state_.active_run().run_id());
    *displaced_run->mutable_process() = list_active_processes().front();
  }
  const stored::Ownership::Process& owner = state_.owner_process();
  activate_run(state_.owner_run_id(), owner.identity(), owner.timeout_ms(), owner.credential());
  if (displaced_run) *state_.mutable_displaced_run() = *std::move(displaced_run);
}

void RunTable::suspend_owner(const stored::SuspendOwner& command) {
  if (state_.has_displaced_run() && command.owner_generation() == get_generation())
    deactivate_run();
}

void RunTable::record_process_exit(const wire::ProcessIdentity& process) {
  const stored::Ownership::Process owner = state_.owner_process();
  if (is_same_process(owner.identity(), process)) state_.clear_owner_process();
  if (!is_same_process(state_.active_run().process(), process)) return;
  if (state_.active_run().is_owner() && state_.has_owner_process()) {
    activate_run(state_.owner_run_id(), owner.identity(), owner.timeout_ms(), owner.credential());
  } else {
    deactivate_run();
  }
}

std::vector<stored::Ownership::Process> RunTable::list_active_processes() const {
  if (!state_.has_active_run()) return {};
  std::vector<stored::Ownership::Process> processes(1);
  *processes[0].mutable_identity() = state_.active_run().process();
  processes[0].set_credential(state_.active_credential());
  processes[0].set_timeout_ms(state_.active_timeout_ms());
  if (state_.active_run().is_owner() && state_.has_owner_process() &&
      state_.owner_process().identity().client_id() != get_active_client()) {
    processes.push_back(state_.owner_process());
  }
  return processes;
}

std::vector<stored::Ownership::Process> RunTable::list_monitored_processes() const {
  std::vector<stored::Ownership::Process> processes = list_active_processes();
  if (state_.has_displaced_run()) processes.push_back(state_.displaced_run().process());
  return processes;
}

bool RunTable::is_active_client(uint64_t client_id) const {
  return client_id == get_active_client() ||
         (state_.active_run().is_owner() && state_.has_owner_process() &&
          client_id == state_.owner_process().identity().client_id());
}

void RunTable::describe_ownership(wire::ContainerInfo& info) const {
  info.set_owner_generation(get_generation());
  if (!state_.has_active_run()) return;
  *info.mutable_active_run() = state_.active_run();
  info.mutable_active_run()->set_writer_timeout_ms(
      std::ranges::max(list_monitored_processes(), {}, &stored::Ownership::Process::timeout_ms)
          .timeout_ms());
  // Holders of one credential tell their pins apart by client_id.
  info.mutable_active_run()->mutable_process()->clear_client_id();
}

}  // namespace epochstore::coordinator
