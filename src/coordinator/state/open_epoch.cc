#include "coordinator/state/open_epoch.h"

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {
namespace {

constexpr int kMaxListedRankCount = 32;

EpochTimeline::Rank identify_rank(uint32_t rank, const OpenEpoch::Process& process,
                                  uint64_t join_ms) {
  return {rank, process.host_index, process.record.identity().pid(), join_ms};
}

}  // namespace

OpenEpoch::OpenEpoch(const wire::JoinEpochRequest& request, uint64_t unix_ms, uint64_t map_version)
    : epoch_(request.epoch()),
      run_id_(request.run_id()),
      writer_count_(request.writer_count()),
      open_unix_ms_(unix_ms),
      open_map_version_(map_version) {}

OpenEpoch::OpenEpoch(const stored::OpenEpoch& saved)
    : epoch_(saved.epoch()),
      run_id_(saved.run_id()),
      writer_count_(saved.writer_count()),
      open_unix_ms_(saved.open_unix_ms()),
      open_map_version_(saved.open_map_version()),
      is_obsolete_(saved.is_obsolete()),
      is_exclusive_(saved.is_exclusive()),
      seal_leadership_(saved.seal_leadership()),
      digest_(decode_digest(saved.digest())),
      added_bytes_(saved.added_bytes()),
      dependencies_(saved.dependencies().begin(), saved.dependencies().end()),
      writes_(saved.writes()) {
  if (saved.has_open_uptime_ms()) open_uptime_ms_ = saved.open_uptime_ms();
  if (saved.has_deferral()) deferral_ = saved.deferral();
  timeline_ = EpochTimeline(saved.timeline());
  for (const auto& process : saved.processes()) {
    Process& entry = processes_[process.identity().client_id()] = {process};
    entry.host_index = timeline_.add_host(process.identity().host());
  }
  for (const auto& rank : saved.ranks()) {
    ranks_[rank.rank()] = {rank.session(), rank.client_id(), rank.is_finished(), rank.join_ms()};
    ++(rank.is_finished() ? finished_count_ : processes_[rank.client_id()].unfinished_count);
  }
}

stored::OpenEpoch OpenEpoch::save_state() const {
  stored::OpenEpoch saved;
  saved.set_epoch(epoch_);
  saved.set_run_id(run_id_);
  saved.set_writer_count(writer_count_);
  saved.set_open_unix_ms(open_unix_ms_);
  if (open_uptime_ms_) saved.set_open_uptime_ms(*open_uptime_ms_);
  saved.set_open_map_version(open_map_version_);
  saved.set_is_obsolete(is_obsolete_);
  saved.set_is_exclusive(is_exclusive_);
  saved.set_seal_leadership(seal_leadership_);
  *saved.mutable_digest() = encode_digest(digest_);
  saved.set_added_bytes(added_bytes_);
  saved.mutable_dependencies()->Add(dependencies_.begin(), dependencies_.end());
  if (deferral_) *saved.mutable_deferral() = *deferral_;
  *saved.mutable_writes() = writes_.save_state();
  *saved.mutable_timeline() = timeline_.save_state();
  for (const auto& [client_id, process] : processes_) *saved.add_processes() = process.record;
  for (const auto& [number, rank] : ranks_) {
    auto& saved_rank = *saved.add_ranks();
    saved_rank.set_rank(number);
    saved_rank.set_session(rank.session);
    saved_rank.set_client_id(rank.client_id);
    saved_rank.set_is_finished(rank.is_finished);
    saved_rank.set_join_ms(rank.join_ms);
  }
  return saved;
}

Status OpenEpoch::check_join(const wire::JoinEpochRequest& request) const {
  if (request.run_id() != run_id_) {
    return make_error(ErrorCode::kConflict, "epoch {} was opened with run_id {}, not {}", epoch_,
                      quote_text(run_id_), quote_text(request.run_id()));
  }
  if (request.writer_count() != writer_count_) {
    return make_error(ErrorCode::kConflict, "epoch {} was opened with writer_count {}, not {}",
                      epoch_, writer_count_, request.writer_count());
  }
  for (const auto& claim : request.ranks()) {
    if (ranks_.contains(claim.rank()))
      RETURN_IF_ERROR(check_session(claim.rank(), claim.session()));
  }
  return {};
}

uint64_t OpenEpoch::join_ranks(const wire::JoinEpochRequest& request, uint64_t writer_timeout_ms,
                               uint64_t credential, uint64_t unix_ms) {
  const uint64_t join_ms = get_age_ms(unix_ms);
  const uint64_t client_id = request.process().client_id();
  for (const auto& claim : request.ranks()) {
    const Rank rank{claim.session(), client_id, false, join_ms};
    if (!ranks_.try_emplace(claim.rank(), rank).second) continue;
    const auto [entry, is_new] = processes_.try_emplace(client_id);
    auto& record = entry->second.record;
    if (is_new) {
      *record.mutable_identity() = request.process();
      record.set_credential(credential);
      entry->second.host_index = timeline_.add_host(request.process().host());
    }
    if (is_new || writer_timeout_ms < record.writer_timeout_ms()) {
      record.set_writer_timeout_ms(writer_timeout_ms);
    }
    ++entry->second.unfinished_count;
    timeline_.record_join(identify_rank(claim.rank(), entry->second, join_ms),
                          ranks_.size() == writer_count_);
  }
  const Process* process = find_or_null(processes_, client_id);
  return process ? process->record.writer_timeout_ms() : writer_timeout_ms;
}

Status OpenEpoch::check_session(uint32_t rank, uint64_t session) const {
  const Rank* joined = find_or_null(ranks_, rank);
  if (!joined) {
    return make_error(ErrorCode::kConflict, "rank {} has not joined epoch {}", rank, epoch_);
  }
  if (joined->session == session) return {};
  const auto& identity = processes_.at(joined->client_id).record.identity();
  return make_error(ErrorCode::kConflict,
                    "rank {} of epoch {} was already joined by pid {} on host {}", rank, epoch_,
                    identity.pid(), quote_text(identity.host()));
}

Status OpenEpoch::check_finish(const wire::FinishEpochRequest& request) const {
  for (const auto& rank : request.ranks()) {
    RETURN_IF_ERROR(check_session(rank.rank(), rank.session()));
  }
  return {};
}

void OpenEpoch::finish_ranks(const wire::FinishEpochRequest& request, uint64_t unix_ms) {
  for (const auto& finish : request.ranks()) {
    Rank& rank = ranks_.at(finish.rank());
    if (std::exchange(rank.is_finished, true)) continue;
    ++finished_count_;
    Process& process = processes_.at(rank.client_id);
    --process.unfinished_count;
    digest_ += decode_digest(finish.digest());
    added_bytes_ += std::min(finish.added_bytes(), UINT64_MAX - added_bytes_);
    timeline_.record_finish(identify_rank(finish.rank(), process, rank.join_ms),
                            get_age_ms(unix_ms), finish.cost(), finished_count_, writer_count_);
  }
}

void OpenEpoch::record_queue_end(uint64_t unix_ms) {
  timeline_.record_queue_end(get_age_ms(unix_ms));
}

wire::EpochProfile OpenEpoch::describe_profile(uint64_t unix_ms, bool is_queued) const {
  return timeline_.describe_profile(get_age_ms(unix_ms), is_queued);
}

bool OpenEpoch::is_finished(uint32_t rank) const {
  const Rank* joined = find_or_null(ranks_, rank);
  return joined && joined->is_finished;
}

wire::EpochInfo OpenEpoch::describe_epoch() const {
  wire::EpochInfo info;
  info.set_epoch(epoch_);
  info.set_state(is_sealed() ? wire::EpochInfo::SEALING : wire::EpochInfo::OPEN);
  info.set_run_id(run_id_);
  info.set_writer_count(writer_count_);
  info.set_joined_count(static_cast<uint32_t>(ranks_.size()));
  info.set_finished_count(finished_count_);
  info.set_open_unix_ms(open_unix_ms_);
  if (open_uptime_ms_) info.set_open_uptime_ms(*open_uptime_ms_);
  info.set_is_replication_deferred(deferral_.has_value());
  return info;
}

void OpenEpoch::list_rank(uint32_t rank, wire::EpochInfo& info) const {
  info.set_rank_count(info.rank_count() + 1);
  if (info.ranks_size() == kMaxListedRankCount) return;
  auto& listed = *info.add_ranks();
  listed.set_rank(rank);
  if (const Rank* joined = find_or_null(ranks_, rank)) {
    const auto& identity = processes_.at(joined->client_id).record.identity();
    listed.set_host(identity.host());
    listed.set_pid(identity.pid());
  }
}

void OpenEpoch::list_blamed_ranks(const stored::AbortEpoch& abort, wire::EpochInfo& info) const {
  if (!abort.silent_clients().empty() || abort.absent_ranks().empty()) {
    list_unfinished_ranks({abort.silent_clients().begin(), abort.silent_clients().end()}, info);
  }
  for (const wire::EpochInfo::Rank& rank : abort.absent_ranks()) {
    if (has_joined(rank.rank())) continue;
    info.set_rank_count(info.rank_count() + 1);
    if (info.ranks_size() < kMaxListedRankCount) *info.add_ranks() = rank;
  }
}

void OpenEpoch::list_unfinished_ranks(const std::set<uint64_t>& clients,
                                      wire::EpochInfo& info) const {
  if (!clients.empty()) {
    for (const auto& [number, rank] : ranks_) {
      if (!rank.is_finished && clients.contains(rank.client_id)) list_rank(number, info);
    }
    return;
  }
  for (uint32_t rank = 0; rank < writer_count_ && info.ranks_size() < kMaxListedRankCount; ++rank) {
    if (!is_finished(rank)) list_rank(rank, info);
  }
  info.set_rank_count(writer_count_ - finished_count_);
}

}  // namespace epochstore::coordinator
