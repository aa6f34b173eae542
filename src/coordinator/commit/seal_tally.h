#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/state/container.h"

namespace epochstore::coordinator {

using SealReportPointer = std::shared_ptr<const wire::SealReport>;
// No result depends on their order.
using SealReports = boost::unordered_flat_map<uint32_t /*server*/, SealReportPointer>;

// What the replicas of some groups reported for one sealed epoch under one cluster map. Running
// totals keep the cost of a report proportional to its size.
class SealTally {
 public:
  struct Replica {
    ServerId server;
    uint32_t domain = 0;
    uint64_t assignment = 0;
    uint32_t slot = 0;
    Digest digest;
    uint64_t data_bytes = 0;
    uint64_t batch_bytes = 0;  // See wire::SealReport::Group::estimated_bytes.
    // For the fields that most entries lack. The tally keeps their report.
    const wire::SealReport::Group* details = nullptr;
    bool has_report = false;
    bool is_complete = false;
    // It failed or is catching up, so a commit that has two copies does not wait for it.
    bool is_excluded_from_wait = false;

    bool has_no_space() const {
      return details && details->error().code() == static_cast<uint32_t>(ErrorCode::kNoSpace);
    }
    bool has_catalog_conflict() const { return details && !details->catalog_conflict().empty(); }
    uint64_t get_finished_repair_attempt() const {
      return details ? details->finished_repair_attempt() : 0;
    }
  };
  struct Group {
    GroupId id;
    uint32_t data_count = 1;  // See GroupLayout.
    std::span<Replica> replicas;
    // The reported digest with the most batches. Replicas hold subsets of what the ranks sent, so
    // the candidates add up to the ranks' sum only if each is the whole of its group.
    Digest candidate;
    bool is_stable = false;          // See Membership::is_stable().
    uint32_t copy_member_count = 0;  // Replicas for which is_copy() holds; 0 in an empty group.

    bool is_empty() const { return candidate.batch_count == 0; }
    bool is_copy(const Replica& replica) const {
      return replica.is_complete && replica.digest == candidate;
    }
    CopySet collect_candidate_copies() const;
    int count_copies() const { return collect_candidate_copies().count_copies(); }
  };
  // Whether a commit must not wait for the replica, whose other fields are set.
  using BehindPredicate = absl::FunctionRef<bool(GroupId group, const Replica&)>;

  // `groups` ascend.
  SealTally(const Membership& membership, std::span<const GroupId> groups);
  SealTally(const SealTally&) = delete;

  // The server must have no report in the tally. Entries of other groups or assignments are
  // ignored. Unless `may_certify`, its replicas count as incomplete.
  void add_report(ServerId server, SealReportPointer report, bool may_certify,
                  BehindPredicate is_behind);
  void remove_report(ServerId server);

  // Null if the tally does not cover the group.
  const Group* find_group(GroupId group) const;
  const Group& get_group(GroupId group) const { return *find_group(group); }
  const Digest& get_sum() const { return sum_; }
  // Written groups with fewer than kMinCopyCount copies.
  size_t get_under_replicated_group_count() const { return under_replicated_group_count_; }
  // The sum over the replicas of the servers that are not abandoned. Empty unless each group has
  // such a replica, and all of them have reported the same digest, so that no repair can change it.
  std::optional<Digest> sum_agreed_digests(const std::set<ServerId>& abandoned_servers) const;
  // A coded group in which a repair has found too few fragments of a batch, and only abandoned
  // servers have not answered. The other members fill enough slots to restore a batch.
  std::optional<GroupId> find_group_with_lost_batch(
      const std::set<ServerId>& abandoned_servers) const;
  // Whether the server could add a copy to a written group with fewer than kReplicaCount.
  bool is_awaited(ServerId server) const { return awaited_counts_[server] != 0; }
  // In all of its groups, since their repairs share streams; 0 until it has reported.
  uint64_t get_missing_batch_count(ServerId server) const { return missing_batch_counts_[server]; }
  // Groups in which a reported digest is not the candidate.
  const std::set<GroupId>& get_differing_groups() const { return differing_groups_; }
  // Groups in which a copy reports a catalog conflict.
  const std::set<GroupId>& get_conflicting_groups() const { return conflicting_groups_; }
  // Groups in which too few failure domains have space for the candidate.
  const std::set<GroupId>& get_full_groups() const { return full_groups_; }

  // Whether each of its groups is complete through the base epoch in kReplicaCount copies.
  bool is_base_replicated() const;
  // Sums `field` over one copy of each group.
  uint64_t sum_bytes(uint64_t Replica::* field) const;
  void add_certificates(stored::CommitEpoch& command) const;

 private:
  // Returns nulls unless the server is a member of that group, and the tally covers it.
  std::pair<Group*, Replica*> find_replica(GroupId group, ServerId server);
  void prefetch_replicas(std::span<const uint32_t> groups, ServerId server);
  void replace_replica(Group& group, Replica& replica, const Replica& replacement);
  // Adds the group's share to the totals if `sign` is 1, and removes it if -1.
  void update_totals(Group& group, int sign);

  const Membership& membership_;
  const uint64_t map_version_;
  std::vector<Replica> replicas_;
  std::vector<ServerId>
      replica_servers_;  // Parallel to `replicas_`, and small enough to be cached.
  std::vector<Group> groups_;
  IdVector<ServerId, SealReportPointer> reports_;
  Digest sum_;
  size_t under_replicated_group_count_ = 0;
  IdVector<ServerId, int> awaited_counts_;
  IdVector<ServerId, uint64_t> missing_batch_counts_;
  std::set<GroupId> differing_groups_;
  std::set<GroupId> conflicting_groups_;
  std::set<GroupId> full_groups_;
};

}  // namespace epochstore::coordinator
