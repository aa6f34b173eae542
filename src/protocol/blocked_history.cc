#include "protocol/blocked_history.h"

#include <limits>
#include <ranges>

#include "protocol/container_record.h"

namespace epochstore {
namespace {

constexpr uint64_t kPlaceholderBatchCount = std::numeric_limits<uint64_t>::max();

bool is_placeholder(const wire::GroupHistory::Commit& commit) {
  return commit.digest().batch_count() == kPlaceholderBatchCount;
}

}  // namespace

bool is_blocked(const wire::GroupHistory& history) {
  return !history.digests().empty() && is_placeholder(*history.digests().rbegin());
}

EpochNumber get_known_epoch(const wire::GroupHistory& history, EpochNumber committed_epoch) {
  EpochNumber epoch = committed_epoch;
  for (const wire::GroupHistory::Commit& commit : std::views::reverse(history.digests())) {
    if (!is_placeholder(commit)) break;
    epoch = commit.epoch() - 1;
  }
  return epoch;
}

bool confirms_record(const wire::GroupHistory& history, const wire::ContainerDirective& record,
                     GroupId group) {
  const wire::GroupHistory& recorded = get_group_history(record, group);
  const EpochNumber epoch = get_known_epoch(recorded, record.highest_committed_epoch());
  if (history.digest_floor() > epoch) return false;
  Digest total = decode_digest(history.total());
  for (const wire::GroupHistory::Commit& commit : history.digests()) {
    if (commit.epoch() > epoch && !is_placeholder(commit)) total -= decode_digest(commit.digest());
  }
  return total == decode_digest(recorded.total());
}

void append_placeholder(EpochNumber epoch, wire::GroupHistory& history) {
  wire::GroupHistory::Commit& commit = *history.add_digests();
  commit.set_epoch(epoch);
  commit.mutable_digest()->set_batch_count(kPlaceholderBatchCount);
}

void remove_placeholders(wire::GroupHistory& history) {
  while (is_blocked(history)) history.mutable_digests()->RemoveLast();
}

}  // namespace epochstore
