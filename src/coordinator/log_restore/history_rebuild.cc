#include "coordinator/log_restore/history_rebuild.h"

#include <algorithm>
#include <span>

#include "coordinator/state/group_histories.h"
#include "protocol/blocked_history.h"
#include "protocol/container_record.h"

namespace epochstore::coordinator {
namespace {

// Appends the pending epochs that have committed since the record.
RecordedHistory extend_history(RecordedHistory recorded, const HistoryEvidence& evidence,
                               const EpochRanges& committed) {
  for (const auto& [epoch, digest] : evidence.pending_digests) {
    if (epoch > recorded.known_epoch && contains_epoch(committed, epoch)) {
      append_commit(epoch, digest, recorded.history);
    }
  }
  return recorded;
}

RecordedHistory rebuild_group(GroupId group, const HistoryEvidence& evidence,
                              const EpochRanges& committed) {
  std::vector<RecordedHistory> candidates;
  candidates.reserve(evidence.histories.size() + 1);
  for (const RecordedHistory& recorded : evidence.histories) {
    candidates.push_back(extend_history(recorded, evidence, committed));
  }
  if (candidates.empty()) candidates.push_back(extend_history({}, evidence, committed));
  RecordedHistory result = std::ranges::max(candidates, {}, &RecordedHistory::known_epoch);
  wire::GroupHistory& history = result.history;
  history.set_group(group.value);
  // With the lowest floor, every member installs its pending batches instead of discarding them.
  for (const RecordedHistory& candidate : candidates) {
    const wire::GroupHistory& other = candidate.history;
    if (decode_digest(other.total()) == decode_digest(history.total()) &&
        get_last_written(other) == get_last_written(history) &&
        std::pair(other.digest_floor(), !other.has_missed()) <
            std::pair(history.digest_floor(), !history.has_missed())) {
      history = other;
      history.set_group(group.value);
    }
  }
  for (const RecordedHistory& candidate : candidates)
    merge_accepted_losses(candidate.history, history);
  return result;
}

RebuiltHistories extend_histories(const CommitEvidence& evidence, const EpochRanges& committed,
                                  Digest& total) {
  RebuiltHistories result;
  total = {};
  for (const auto& [group, members] : evidence.groups) {
    result.groups.push_back(rebuild_group(group, members, committed));
    total += decode_digest(result.groups.back().history.total());
  }
  result.is_complete = total == evidence.total;
  result.batch_count = total.batch_count;
  return result;
}

// Whether `sum` and some of `epochs` add up to `expected`. Adds those to `selection`.
bool select_epochs(std::span<const std::pair<EpochNumber, Digest>> epochs, Digest sum,
                   const Digest& expected, EpochRanges& selection) {
  if (sum == expected) return true;
  if (epochs.empty() || sum.batch_count >= expected.batch_count) return false;
  if (select_epochs(epochs.subspan(1), sum, expected, selection)) return true;
  sum += epochs[0].second;
  if (!select_epochs(epochs.subspan(1), sum, expected, selection)) return false;
  wire::EpochRange& range = *selection.Add();
  range.set_first(epochs[0].first);
  range.set_last(epochs[0].first);
  return true;
}

// The witnesses record every commit that a group's members may have yet to install. A pending epoch
// is older only if those that installed it are absent, or if release 0.9.0 made the records.
std::vector<std::pair<EpochNumber, Digest>> list_unlisted_epochs(const CommitEvidence& evidence,
                                                                 const RebuiltHistories& rebuilt) {
  constexpr size_t kMaxCandidateCount = 24;  // The search doubles with each.
  std::map<EpochNumber, Digest> sums;
  for (const auto& [history, known_epoch, is_verified] : rebuilt.groups) {
    for (const auto& [epoch, digest] :
         evidence.groups.at(GroupId(history.group())).pending_digests) {
      if (epoch > known_epoch && epoch <= evidence.last_epoch &&
          (evidence.committed.empty() || epoch < evidence.committed[0].first())) {
        sums[epoch] += decode_digest(digest);
      }
    }
  }
  std::vector<std::pair<EpochNumber, Digest>> epochs(sums.begin(), sums.end());
  std::ranges::sort(epochs, {}, [&](const auto& candidate) {
    return std::pair(!evidence.sealed_epochs.contains(candidate.first), candidate.first);
  });
  epochs.resize(std::min(epochs.size(), kMaxCandidateCount));
  return epochs;
}

void remove_inferred_commits(RecordedHistory& recorded) {
  auto& commits = *recorded.history.mutable_digests();
  Digest total = decode_digest(recorded.history.total());
  while (!commits.empty() && commits.rbegin()->epoch() > recorded.known_epoch) {
    total -= decode_digest(commits.rbegin()->digest());
    commits.RemoveLast();
  }
  *recorded.history.mutable_total() = encode_digest(total);
}

}  // namespace

void HistoryEvidence::add_history(wire::GroupHistory history, EpochNumber committed_epoch,
                                  bool is_verified) {
  const EpochNumber known_epoch = get_known_epoch(history, committed_epoch);
  remove_placeholders(history);
  histories.push_back({std::move(history), known_epoch, is_verified});
}

// Replicas hold subsets of what the ranks sent, so only the largest digest can be the certified
// one.
void HistoryEvidence::add_pending_epochs(const CommitList& epochs) {
  for (const wire::GroupHistory::Commit& pending : epochs) {
    wire::Digest& digest = pending_digests[pending.epoch()];
    if (pending.digest().batch_count() > digest.batch_count()) digest = pending.digest();
  }
}

RebuiltHistories rebuild_histories(const CommitEvidence& evidence) {
  Digest total;
  RebuiltHistories result = extend_histories(evidence, evidence.committed, total);
  if (result.is_complete) return result;
  if (EpochRanges committed = evidence.committed;
      select_epochs(list_unlisted_epochs(evidence, result), total, evidence.total, committed)) {
    result = extend_histories(evidence, committed, total);
  }
  if (!result.is_complete) std::ranges::for_each(result.groups, remove_inferred_commits);
  return result;
}

}  // namespace epochstore::coordinator
