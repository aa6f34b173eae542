#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/state/epoch_timeline.h"
#include "coordinator/state/stored.pb.h"
#include "coordinator/state/write_history.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/data/digest.h"

namespace epochstore::coordinator {

// An undecided epoch: which session holds each rank, and what the finished ranks wrote.
class OpenEpoch {
 public:
  struct Process {
    stored::OpenEpoch::Process record;
    uint32_t unfinished_count = 0;
    uint32_t host_index = 0;  // In the timeline.
  };

  OpenEpoch(const wire::JoinEpochRequest& request, uint64_t unix_ms, uint64_t map_version);
  explicit OpenEpoch(const stored::OpenEpoch& saved);
  stored::OpenEpoch save_state() const;

  Status check_join(const wire::JoinEpochRequest& request) const;
  // Requires check_join(). Returns the lease of the request's process in milliseconds.
  uint64_t join_ranks(const wire::JoinEpochRequest& request, uint64_t writer_timeout_ms,
                      uint64_t credential, uint64_t unix_ms);
  Status check_session(uint32_t rank, uint64_t session) const;
  Status check_finish(const wire::FinishEpochRequest& request) const;
  // Requires check_finish().
  void finish_ranks(const wire::FinishEpochRequest& request, uint64_t unix_ms);
  void add_dependency(EpochNumber epoch) { dependencies_.insert(epoch); }

  void set_deferral(wire::Deferral deferral) { deferral_ = std::move(deferral); }

  // See stored::OpenEpoch.
  void set_seal_leadership(uint64_t leadership) { seal_leadership_ = leadership; }
  uint64_t get_seal_leadership() const { return seal_leadership_; }
  void set_exclusive(bool is_exclusive) { is_exclusive_ = is_exclusive; }
  bool is_exclusive() const { return is_exclusive_; }

  void set_open_uptime(uint64_t uptime_ms) { open_uptime_ms_ = uptime_ms; }
  // See EpochTimeline for these two.
  void record_queue_end(uint64_t unix_ms);
  wire::EpochProfile describe_profile(uint64_t unix_ms, bool is_queued) const;

  // The result lists no ranks.
  wire::EpochInfo describe_epoch() const;
  // Appends one rank that has joined to `info`.
  void list_rank(uint32_t rank, wire::EpochInfo& info) const;
  // Appends the unfinished ranks of `clients` to `info`; if that is empty, all unfinished ranks,
  // joined or not.
  void list_unfinished_ranks(const std::set<uint64_t>& clients, wire::EpochInfo& info) const;
  // Appends the ranks that `abort` blames, except those that have joined or finished since.
  void list_blamed_ranks(const stored::AbortEpoch& abort, wire::EpochInfo& info) const;

  bool has_joined(uint32_t rank) const { return ranks_.contains(rank); }
  bool is_obsolete() const { return is_obsolete_; }  // See stored::OpenEpoch.
  bool is_sealed() const { return finished_count_ == writer_count_; }
  bool is_finished(uint32_t rank) const;
  uint32_t get_writer_count() const { return writer_count_; }
  uint32_t get_finished_count() const { return finished_count_; }
  uint64_t get_open_map_version() const { return open_map_version_; }
  const std::optional<wire::Deferral>& get_deferral() const { return deferral_; }
  const Digest& get_digest() const { return digest_; }
  // The sum over the finished ranks; see wire::FinishEpochRequest::Rank.
  uint64_t get_added_bytes() const { return added_bytes_; }
  const std::set<EpochNumber>& get_dependencies() const { return dependencies_; }
  const std::string& get_run_id() const { return run_id_; }
  // Its run in the write history.
  uint64_t get_run() const { return writes_.is_separate_run ? kUniqueRun : hash_run_id(run_id_); }
  const EpochWrites& get_writes() const { return writes_; }
  EpochWrites& get_writes() { return writes_; }
  // By client id.
  const std::map<uint64_t, Process>& get_processes() const { return processes_; }

 private:
  struct Rank {
    uint64_t session = 0;
    uint64_t client_id = 0;
    bool is_finished = false;
    uint64_t join_ms = 0;
  };

  uint64_t get_age_ms(uint64_t unix_ms) const { return unix_ms - std::min(open_unix_ms_, unix_ms); }

  EpochNumber epoch_;
  std::string run_id_;
  uint32_t writer_count_;
  uint64_t open_unix_ms_;
  std::optional<uint64_t> open_uptime_ms_;
  uint64_t open_map_version_;
  bool is_obsolete_ = false;
  bool is_exclusive_ = false;
  uint64_t seal_leadership_ = 0;
  std::optional<wire::Deferral> deferral_;
  uint32_t finished_count_ = 0;
  Digest digest_;
  uint64_t added_bytes_ = 0;
  std::set<EpochNumber> dependencies_;
  EpochWrites writes_;
  std::map<uint64_t, Process> processes_;
  std::map<uint32_t, Rank> ranks_;
  EpochTimeline timeline_;
};

}  // namespace epochstore::coordinator
