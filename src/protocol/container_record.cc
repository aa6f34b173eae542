#include "protocol/container_record.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/data/catalog.h"

namespace epochstore {
namespace {

// A member can have certified several commits whose installation a crash has undone.
constexpr int kMaxMissedDigestCount = 8;

bool has_newest_commit(const wire::ContainerDirective& stored,
                       const wire::ContainerDirective& successor) {
  const EpochNumber epoch = stored.highest_committed_epoch();
  if (epoch >= successor.highest_committed_epoch()) {
    return epoch == successor.highest_committed_epoch() &&
           decode_digest(stored.total()) == decode_digest(successor.total());
  }
  // The first rebuild after `stored` has aborted every epoch above those that it kept.
  const auto& rebuilds = successor.info().rebuilds();
  if (const int index = stored.info().rebuilds_size();
      index < rebuilds.size() && epoch > rebuilds[index].highest_committed_epoch()) {
    return false;
  }
  const auto& ranges = successor.committed_epochs();
  return ranges.empty() || epoch < ranges[0].first() || contains_epoch(ranges, epoch);
}

}  // namespace

bool contains_epoch(const google::protobuf::RepeatedPtrField<wire::EpochRange>& ranges,
                    EpochNumber epoch) {
  return std::ranges::any_of(ranges, [epoch](const wire::EpochRange& range) {
    return range.first() <= epoch && epoch <= range.last();
  });
}

uint64_t get_commit_unix_ms(const wire::ContainerInfo& info, int index) {
  return index < info.retained_commit_unix_ms_size() ? info.retained_commit_unix_ms(index) : 0;
}

uint64_t get_rebuild_id(const wire::ContainerInfo& info) {
  return info.rebuilds().empty() ? 0 : info.rebuilds().rbegin()->id();
}

uint64_t get_base_number(const wire::LogRevision& revision) {
  return revision.number() - revision.pin_revision_count();
}

const wire::GroupHistory& get_group_history(const wire::ContainerDirective& container,
                                            GroupId group) {
  const auto found = std::ranges::find(container.groups(), group.value, &wire::GroupHistory::group);
  return found != container.groups().end() ? *found : wire::GroupHistory::default_instance();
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

void merge_accepted_losses(const wire::GroupHistory& source, wire::GroupHistory& target) {
  if (source.accepted_losses().count() <= target.accepted_losses().count()) return;
  *target.mutable_accepted_losses() = source.accepted_losses();
}

void add_to_total(const Digest& digest, wire::GroupHistory& history) {
  Digest total = decode_digest(history.total());
  *history.mutable_total() = encode_digest(total += digest);
}

void append_commit(EpochNumber epoch, const wire::Digest& digest, wire::GroupHistory& history) {
  wire::GroupHistory::Commit& commit = *history.add_digests();
  commit.set_epoch(epoch);
  *commit.mutable_digest() = digest;
  add_to_total(decode_digest(digest), history);
}

Status check_container_successor(const wire::ContainerDirective& stored,
                                 const wire::ContainerDirective& successor) {
  if (!has_newest_commit(stored, successor)) {
    return make_error(ErrorCode::kVersionMismatch,
                      "it lacks the commit of epoch {} of container {}, and has "
                      "highest_committed_epoch {}",
                      stored.highest_committed_epoch(), quote_text(stored.info().name()),
                      successor.highest_committed_epoch());
  }
  for (const EpochNumber epoch : successor.retained_epochs()) {
    if (epoch >= stored.highest_committed_epoch()) break;
    if (std::ranges::binary_search(stored.retained_epochs(), epoch)) continue;
    return make_error(ErrorCode::kVersionMismatch,
                      "it retains epoch {} of container {}, which was released to aggregation",
                      epoch, quote_text(stored.info().name()));
  }
  return {};
}

}  // namespace epochstore
