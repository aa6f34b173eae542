#include "migration/log_v8/container_record.h"

#include <algorithm>

#include "migration/log_v8/definitions.h"
#include "migration/log_v8/digest.h"

namespace epochstore::migration::log_v8 {
namespace {

// A member can have certified several commits whose installation a crash has undone.
constexpr int kMaxMissedDigestCount = 8;

}  // namespace

bool contains_epoch(const google::protobuf::RepeatedPtrField<wire::EpochRange>& ranges,
                    EpochNumber epoch) {
  return std::ranges::any_of(ranges, [epoch](const wire::EpochRange& range) {
    return range.first() <= epoch && epoch <= range.last();
  });
}

uint64_t get_rebuild_id(const wire::ContainerInfo& info) {
  return info.rebuilds().empty() ? 0 : info.rebuilds().rbegin()->id();
}

void drop_digests_through(EpochNumber epoch, wire::GroupHistory& history) {
  int drop_count = 0;
  for (const wire::GroupHistory::Commit& commit : history.digests()) {
    if (commit.epoch() > epoch) break;
    history.set_digest_floor(commit.epoch());
    ++drop_count;
  }
  history.mutable_digests()->DeleteSubrange(0, drop_count);
  history.clear_missed();
}

void drop_missed_digests_through(EpochNumber epoch, EpochNumber lagging_epoch,
                                 wire::GroupHistory& history) {
  if (lagging_epoch >= epoch) return drop_digests_through(epoch, history);
  wire::GroupHistory missed = history.missed();
  auto& commits = *missed.mutable_digests();
  drop_digests_through(lagging_epoch, missed);
  if (commits.empty()) missed.set_digest_floor(history.digest_floor());
  // The list must not skip a commit.
  if (commits.empty() || commits.rbegin()->epoch() == history.digest_floor()) {
    for (const wire::GroupHistory::Commit& commit : history.digests()) {
      if (commit.epoch() <= epoch) *commits.Add() = commit;
    }
  }
  drop_digests_through(lagging_epoch, missed);
  while (commits.size() > kMaxMissedDigestCount) commits.RemoveLast();
  drop_digests_through(epoch, history);
  if (!commits.empty()) *history.mutable_missed() = std::move(missed);
}

void append_commit(EpochNumber epoch, const wire::Digest& digest, wire::GroupHistory& history) {
  wire::GroupHistory::Commit& commit = *history.add_digests();
  commit.set_epoch(epoch);
  *commit.mutable_digest() = digest;
  Digest total = decode_digest(history.total());
  *history.mutable_total() = encode_digest(total += decode_digest(digest));
}

}  // namespace epochstore::migration::log_v8
