#include "migration/log_v8/run_directory.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::migration::log_v8 {
namespace {

// Nothing announces the end of a run, so older runs are forgotten beyond these totals.
constexpr size_t kMaxRunCount = 1024;
constexpr size_t kMaxRankCount = size_t{1} << 17;
constexpr size_t kMaxHostBytes = 64;

// `Epoch` is a JoinEpochRequest or an EpochInfo.
template <typename Epoch>
auto match_run(uint64_t container, const Epoch& epoch) {
  return [container, &epoch](const RunDirectory::Run& run) {
    return run.container == container && run.writer_count == epoch.writer_count() &&
           run.run_id == epoch.run_id();
  };
}

}  // namespace

RunDirectory::RunDirectory(const stored::Snapshot& saved) {
  for (const stored::RunProcesses& run : saved.run_processes()) {
    runs_.push_back({run.container(), run.run_id(), run.writer_count()});
    for (const Rank& rank : run.ranks()) runs_.back().ranks[rank.rank()] = rank;
  }
}

void RunDirectory::save_state(stored::Snapshot& saved) const {
  for (const Run& run : runs_) {
    stored::RunProcesses& saved_run = *saved.add_run_processes();
    saved_run.set_container(run.container);
    saved_run.set_run_id(run.run_id);
    saved_run.set_writer_count(run.writer_count);
    for (const auto& [number, rank] : run.ranks) *saved_run.add_ranks() = rank;
  }
}

void RunDirectory::record_join(const wire::JoinEpochRequest& request, uint64_t credential,
                               uint64_t writer_timeout_ms) {
  if (request.writer_count() == 1) return;
  std::map<uint32_t, Rank>& ranks = move_run_to_back(request).ranks;
  for (const auto& claim : request.ranks()) {
    if (const Rank* previous = find_or_null(ranks, claim.rank())) {
      if (previous->epoch() >= request.epoch()) continue;
      // The job may have been launched again with the same run_id. The silence of its earlier
      // processes then says nothing about the ranks that are still starting.
      if (previous->client_id() != request.process().client_id()) {
        std::erase_if(ranks,
                      [&](const auto& entry) { return entry.second.epoch() < request.epoch(); });
      }
    }
    Rank& rank = ranks[claim.rank()];
    rank.set_rank(claim.rank());
    rank.set_epoch(request.epoch());
    rank.set_client_id(request.process().client_id());
    rank.set_credential(credential);
    rank.set_writer_timeout_ms(writer_timeout_ms);
    rank.set_host(request.process().host().substr(0, kMaxHostBytes));
    rank.set_pid(request.process().pid());
  }
}

RunDirectory::Run& RunDirectory::move_run_to_back(const wire::JoinEpochRequest& request) {
  const auto run =
      std::find_if(runs_.rbegin(), runs_.rend(), match_run(request.container(), request));
  if (run != runs_.rend()) {
    runs_.splice(runs_.end(), runs_, std::prev(run.base()));
    return runs_.back();
  }
  size_t rank_count = request.writer_count();
  for (const Run& other : runs_) rank_count += other.writer_count;
  while (!runs_.empty() && (runs_.size() >= kMaxRunCount || rank_count > kMaxRankCount)) {
    rank_count -= runs_.front().writer_count;
    runs_.pop_front();
  }
  runs_.push_back({request.container(), request.run_id(), request.writer_count()});
  return runs_.back();
}

void RunDirectory::erase_container(uint64_t container) {
  std::erase_if(runs_, [&](const Run& run) { return run.container == container; });
}

}  // namespace epochstore::migration::log_v8
