#include "coordinator/state/group_histories.h"

#include <algorithm>
#include <array>
#include <bit>

#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/container_record.h"
#include "protocol/encoded_field.h"

namespace epochstore::coordinator {
namespace {

constexpr uint32_t kGroupsPerWord = 64;
constexpr size_t kArenaBytes = size_t{16} << 10;  // Parsing one history then allocates nothing.

void parse_history(std::string_view encoded, wire::GroupHistory& history) {
  EPOCHSTORE_CHECK(history.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())));
}

}  // namespace

EpochNumber get_last_written(const wire::GroupHistory& history) {
  return history.digests().empty() ? history.digest_floor() : history.digests().rbegin()->epoch();
}

GroupHistories::GroupHistories(
    const google::protobuf::RepeatedPtrField<wire::GroupHistory>& histories) {
  std::vector<Update> updates;
  for (int index = 0; index < histories.size(); ++index) {
    updates.emplace_back(GroupId(histories[index].group()), index);
  }
  update_histories(std::move(updates),
                   [&](int index, wire::GroupHistory& history) { history = histories[index]; });
}

void GroupHistories::append_commit(const stored::CommitEpoch& command) {
  std::vector<Update> updates;
  for (int index = 0; index < command.certificates_size(); ++index) {
    updates.emplace_back(GroupId(command.certificates(index).group()), index);
  }
  update_histories(std::move(updates), [&](int index, wire::GroupHistory& history) {
    epochstore::append_commit(command.epoch(), command.certificates(index).digest(), history);
  });
}

void GroupHistories::drop_digests(const stored::DropDigests& command) {
  std::vector<Update> updates;
  for (int index = 0; index < command.groups_size(); ++index) {
    const GroupId group(command.groups(index));
    if (find_entry(group) != nullptr) updates.emplace_back(group, index);
  }
  update_histories(std::move(updates), [&](int index, wire::GroupHistory& history) {
    drop_missed_digests_through(
        command.through_epochs(index),
        index < command.installed_epochs_size() ? command.installed_epochs(index) : kMaxEpoch,
        history);
  });
}

const GroupHistories::Entry* GroupHistories::find_entry(GroupId group) const {
  if (group.value / kGroupsPerWord >= index_.size()) return nullptr;
  const IndexWord& word = index_[group.value / kGroupsPerWord];
  const uint64_t bit = uint64_t{1} << group.value % kGroupsPerWord;
  if ((word.written_groups & bit) == 0) return nullptr;
  return &entries_[word.first_entry_index + std::popcount(word.written_groups & (bit - 1))];
}

EpochNumber GroupHistories::get_last_written(GroupId group) const {
  const Entry* entry = find_entry(group);
  return entry ? entry->last_written : 0;
}

wire::GroupHistory GroupHistories::decode_history(const Entry& entry) const {
  wire::GroupHistory history;
  parse_history(get_encoded_history(entry), history);
  return history;
}

void GroupHistories::update_histories(
    std::vector<Update> updates, absl::FunctionRef<void(int, wire::GroupHistory&)> update_history) {
  if (updates.empty()) return;
  if (!std::ranges::is_sorted(updates)) std::ranges::sort(updates);
  std::string fields;
  fields.reserve(encoded_fields_.size());
  std::vector<Entry> entries;
  entries.reserve(std::max(entries_.size(), updates.size()));
  size_t kept_index = 0;
  const auto get_field_offset = [this](size_t index) {
    return index == 0 ? 0 : entries_[index - 1].offset + entries_[index - 1].size;
  };
  const auto keep_entries_below = [&](size_t end_index) {
    const uint32_t offset = get_field_offset(kept_index);
    const uint32_t shift = static_cast<uint32_t>(fields.size()) - offset;  // May wrap around.
    fields += encoded_fields_.view().substr(offset, get_field_offset(end_index) - offset);
    for (; kept_index < end_index; ++kept_index) {
      entries.emplace_back(entries_[kept_index]).offset += shift;
    }
  };

  alignas(std::max_align_t) std::array<char, kArenaBytes> arena_block;
  for (auto update = updates.begin(); update != updates.end();) {
    const GroupId group = update->first;
    size_t index = kept_index;
    while (index < entries_.size() && entries_[index].group < group) ++index;
    keep_entries_below(index);
    google::protobuf::Arena arena(arena_block.data(), arena_block.size());
    auto& history = *google::protobuf::Arena::CreateMessage<wire::GroupHistory>(&arena);
    if (index < entries_.size() && entries_[index].group == group) {
      parse_history(get_encoded_history(entries_[kept_index++]), history);
    }
    history.set_group(group.value);
    for (; update != updates.end() && update->first == group; ++update) {
      update_history(update->second, history);
    }
    const size_t size = history.ByteSizeLong();
    fields += encode_field_header(stored::Container::kHistoriesFieldNumber, size);
    entries.push_back({group, static_cast<uint32_t>(fields.size()), static_cast<uint32_t>(size),
                       static_cast<uint32_t>(history.digests_size()),
                       history.digests().empty() ? 0 : history.digests(0).epoch(),
                       coordinator::get_last_written(history),
                       history.digests_size() < 2
                           ? history.digest_floor()
                           : history.digests(history.digests_size() - 2).epoch()});
    fields.resize(fields.size() + size);
    history.SerializeWithCachedSizesToArray(
        reinterpret_cast<uint8_t*>(&fields[entries.back().offset]));
  }
  keep_entries_below(entries_.size());
  encoded_fields_ = Buffer::copy_from(fields);
  entries_ = std::move(entries);
  index_entries();
}

void GroupHistories::index_entries() {
  index_.assign(entries_.back().group.value / kGroupsPerWord + 1, {});
  newest_epoch_ = std::ranges::max(entries_, {}, &Entry::last_written).last_written;
  digest_count_ = newest_digest_count_ = 0;
  for (uint32_t entry_index = 0; const Entry& entry : entries_) {
    IndexWord& word = index_[entry.group.value / kGroupsPerWord];
    if (word.written_groups == 0) word.first_entry_index = entry_index;
    word.written_groups |= uint64_t{1} << entry.group.value % kGroupsPerWord;
    digest_count_ += entry.digest_count;
    newest_digest_count_ += entry.digest_count != 0 && entry.last_written == newest_epoch_;
    ++entry_index;
  }
}

}  // namespace epochstore::coordinator
