#include "coordinator/state/run_directory.h"

#include <algorithm>
#include <ranges>

#include "common/lookup.h"
#include "coordinator/state/write_history.h"

namespace epochstore::coordinator {
namespace {

using Rank = RunDirectory::Rank;
using Processes = RunDirectory::Processes;

// Nothing announces the end of a run, so a container's older runs are forgotten beyond these
// totals.
constexpr size_t kMaxRunCount = 1024;
constexpr size_t kMaxRankCount = size_t{1} << 17;
constexpr size_t kMaxHostBytes = 64;

// `Epoch` is a JoinEpochRequest or an EpochInfo.
template <typename Epoch>
auto match_run(const Epoch& epoch) {
  return [&epoch](const RunDirectory::Run& run) {
    return run.writer_count == epoch.writer_count() && run.run_id == epoch.run_id();
  };
}

void add_process(Rank process, const RunDirectory::OpenEpochs& open_epochs, Processes& processes) {
  if (!processes.empty()) {
    const Rank& expected = RunDirectory::select_process(processes, process.epoch());
    if (expected.client_id() == process.client_id()) {
      const EpochNumber first_epoch = std::min(expected.epoch(), process.epoch());
      process.set_epoch(first_epoch);
      processes[&expected - processes.data()] = std::move(process);
      return;
    }
  }
  while (!processes.empty() && processes.back().epoch() >= process.epoch()) processes.pop_back();
  // The direct predecessor stays, since a slower rank may still open one of its epochs.
  for (auto entry = processes.begin(); processes.end() - entry > 1;) {
    const auto open = open_epochs.lower_bound(entry->epoch());
    const bool is_awaited = open != open_epochs.end() && open->first < std::next(entry)->epoch();
    entry = is_awaited ? std::next(entry) : processes.erase(entry);
  }
  processes.push_back(std::move(process));
}

// The effect of a join before protocol version 9.
void replace_process(Rank process, std::map<uint32_t, Processes>& ranks) {
  if (const Processes* previous = find_or_null(ranks, process.rank())) {
    if (previous->back().epoch() >= process.epoch()) return;
    if (previous->back().client_id() != process.client_id()) {
      std::erase_if(
          ranks, [&](const auto& entry) { return entry.second.back().epoch() < process.epoch(); });
    }
  }
  Processes& processes = ranks[process.rank()];
  processes = {std::move(process)};
}

}  // namespace

RunDirectory::RunDirectory(const stored::Snapshot& saved) {
  for (const stored::RunProcesses& saved_run : saved.run_processes()) {
    Run& run = containers_[saved_run.container()].emplace_back(
        saved_run.run_id(), saved_run.writer_count(), saved_run.has_owner_generation(),
        ++join_count_);
    for (const Rank& rank : saved_run.ranks()) run.ranks[rank.rank()].push_back(rank);
  }
}

void RunDirectory::save_state(stored::Snapshot& saved) const {
  std::map<uint64_t, std::pair<uint64_t /*container*/, const Run*>> ordered_runs;
  for (const auto& [container, runs] : containers_) {
    for (const Run& run : runs) ordered_runs[run.join_sequence] = {container, &run};
  }
  for (const auto& [container, run] : std::views::values(ordered_runs)) {
    stored::RunProcesses& saved_run = *saved.add_run_processes();
    saved_run.set_container(container);
    saved_run.set_run_id(run->run_id);
    saved_run.set_writer_count(run->writer_count);
    saved_run.set_has_owner_generation(run->has_owner_generation);
    for (const auto& [number, processes] : run->ranks) {
      saved_run.mutable_ranks()->Add(processes.begin(), processes.end());
    }
  }
}

void RunDirectory::record_join(const wire::JoinEpochRequest& request, uint64_t credential,
                               uint64_t writer_timeout_ms, const OpenEpochs& open_epochs,
                               bool allows_protocol_9) {
  if (request.writer_count() == 1) return;
  Run& run = move_run_to_back(request, /*has_limits_per_container=*/allows_protocol_9);
  run.has_owner_generation = allows_protocol_9 && request.run().owner_generation() != 0;
  for (const auto& claim : request.ranks()) {
    Rank process;
    process.set_rank(claim.rank());
    process.set_epoch(request.epoch());
    process.set_client_id(request.process().client_id());
    process.set_credential(credential);
    process.set_writer_timeout_ms(writer_timeout_ms);
    process.set_host(request.process().host().substr(0, kMaxHostBytes));
    process.set_pid(request.process().pid());
    if (allows_protocol_9) {
      add_process(std::move(process), open_epochs, run.ranks[claim.rank()]);
    } else {
      replace_process(std::move(process), run.ranks);
    }
  }
}

RunDirectory::Run& RunDirectory::move_run_to_back(const wire::JoinEpochRequest& request,
                                                  bool has_limits_per_container) {
  Runs& runs = containers_[request.container()];
  if (const auto run = std::find_if(runs.rbegin(), runs.rend(), match_run(request));
      run != runs.rend()) {
    std::rotate(std::prev(run.base()), run.base(), runs.end());
  } else {
    evict_runs(request, has_limits_per_container);
    runs.push_back({request.run_id(), request.writer_count()});
  }
  runs.back().join_sequence = ++join_count_;
  return runs.back();
}

void RunDirectory::evict_runs(const wire::JoinEpochRequest& request,
                              bool has_limits_per_container) {
  const auto [first, last] = has_limits_per_container
                                 ? containers_.equal_range(request.container())
                                 : std::pair(containers_.begin(), containers_.end());
  std::map<uint64_t /*join_sequence*/, Runs*> candidates;
  size_t rank_count = request.writer_count();
  for (auto& [container, runs] : std::ranges::subrange(first, last)) {
    for (const Run& run : runs) {
      candidates[run.join_sequence] = &runs;
      rank_count += run.writer_count;
    }
  }
  while (!candidates.empty() && (candidates.size() >= kMaxRunCount || rank_count > kMaxRankCount)) {
    Runs& runs = *candidates.extract(candidates.begin()).mapped();
    rank_count -= runs.front().writer_count;
    runs.erase(runs.begin());
  }
}

void RunDirectory::record_takeover(const wire::TakeOverRequest& request) {
  Runs* runs = find_or_null(containers_, request.container());
  if (!runs) return;
  std::erase_if(*runs, [&](const Run& run) {
    return run.has_owner_generation || run.run_id == request.run_id();
  });
}

const RunDirectory::Run* RunDirectory::find_run(uint64_t container,
                                                const wire::EpochInfo& epoch) const {
  const Runs* runs = find_or_null(containers_, container);
  if (!runs) return nullptr;
  const auto run = std::find_if(runs->rbegin(), runs->rend(), match_run(epoch));
  return run == runs->rend() ? nullptr : &*run;
}

// A rank may join its epochs in any order, so its first process also stands for the lower ones.
const Rank& RunDirectory::select_process(const Processes& processes, EpochNumber epoch) {
  const auto next = std::ranges::upper_bound(processes, epoch, {}, &Rank::epoch);
  return next == processes.begin() ? *next : *std::prev(next);
}

std::set<uint64_t> RunDirectory::list_runs_of(uint64_t container,
                                              const wire::ProcessIdentity& process) const {
  const auto is_process = [&](const Processes& processes) {
    return processes.back().pid() == process.pid() &&
           processes.back().host() == std::string_view(process.host()).substr(0, kMaxHostBytes);
  };
  const Runs* runs = find_or_null(containers_, container);
  if (!runs) return {};
  std::set<uint64_t> hashes;
  for (const Run& run : *runs) {
    if (std::ranges::any_of(std::views::values(run.ranks), is_process)) {
      hashes.insert(hash_run_id(run.run_id));
    }
  }
  return hashes;
}

}  // namespace epochstore::coordinator
