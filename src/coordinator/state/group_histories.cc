#include "coordinator/state/group_histories.h"

#include <algorithm>
#include <bit>

#include "common/error.h"
#include "protocol/blocked_history.h"
#include "protocol/container_record.h"
#include "protocol/encoded_field.h"
#include "protocol/group_digests.h"

namespace epochstore::coordinator {
namespace {

using Entry = GroupHistories::Entry;

constexpr uint32_t kGroupsPerPage = 64;
// A wire::Digest has fewer than 128 bytes, so its length takes one byte, as does the tag of
// `total`.
constexpr uint32_t kTotalHeaderBytes = 2;

void parse_message(std::string_view encoded, google::protobuf::MessageLite& message) {
  EPOCHSTORE_CHECK(message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())));
}

uint32_t measure_total_field(const wire::GroupHistory& history) {
  if (!history.has_total() || history.has_missed() || history.has_accepted_losses()) return 0;
  return kTotalHeaderBytes + static_cast<uint32_t>(history.total().ByteSizeLong());
}

void encode_history(const wire::GroupHistory& history, Entry& entry, std::string& encoded) {
  const auto& commits = history.digests();
  entry.digest_count = static_cast<uint32_t>(commits.size());
  entry.total_size = measure_total_field(history);
  entry.is_blocked = is_blocked(history);
  entry.loss_count = static_cast<uint16_t>(history.accepted_losses().count());
  entry.first_listed_epoch = commits.empty() ? 0 : commits[0].epoch();
  entry.last_written = get_last_written(history);
  entry.previous_written =
      commits.size() < 2 ? history.digest_floor() : commits[commits.size() - 2].epoch();
  history.SerializeToString(&encoded);
}

void edit_parsed_history(Entry& entry, std::string& encoded,
                         absl::FunctionRef<void(wire::GroupHistory&)> edit) {
  wire::GroupHistory history;
  parse_message(encoded, history);
  edit(history);
  encode_history(history, entry, encoded);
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
    newest_epoch_ = std::max(newest_epoch_, coordinator::get_last_written(histories[index]));
  }
  update_histories(std::move(updates), [&](int index, Entry& entry, std::string& encoded) {
    encode_history(histories[index], entry, encoded);
  });
}

// Parsing a history would take most of the time, so this replaces only its last field, `total`.
void GroupHistories::append_commit(EpochNumber epoch, const wire::GroupDigests& digests) {
  std::vector<Update> updates;
  for (int index = 0; index < digests.groups_size(); ++index) {
    updates.emplace_back(GroupId(digests.groups(index)), index);
  }
  newest_epoch_ = epoch;
  newest_digest_count_ = 0;
  wire::GroupHistory suffix;
  suffix.add_digests()->set_epoch(epoch);
  update_histories(std::move(updates), [&](int index, Entry& entry, std::string& encoded) {
    Digest digest = get_group_digest(digests, index);
    if (entry.total_size == 0 && !encoded.empty()) {
      return edit_parsed_history(entry, encoded, [&](wire::GroupHistory& history) {
        epochstore::append_commit(epoch, encode_digest(digest), history);
      });
    }
    *suffix.mutable_digests(0)->mutable_digest() = encode_digest(digest);
    suffix.set_group(encoded.empty() ? entry.group.value : 0);
    if (!encoded.empty()) {
      const size_t total_offset = encoded.size() - entry.total_size;
      parse_message(std::string_view(encoded).substr(total_offset + kTotalHeaderBytes),
                    *suffix.mutable_total());
      digest += decode_digest(suffix.total());
      encoded.resize(total_offset);
    }
    *suffix.mutable_total() = encode_digest(digest);
    suffix.AppendToString(&encoded);
    entry.total_size = measure_total_field(suffix);
    entry.is_blocked = false;
    if (entry.digest_count++ == 0) entry.first_listed_epoch = epoch;
    entry.previous_written = std::exchange(entry.last_written, epoch);
  });
}

// Usually all digests are dropped, which leaves only `total` of the earlier bytes.
void GroupHistories::drop_digests(const stored::DropDigests& command) {
  std::vector<Update> updates;
  for (int index = 0; index < command.groups_size(); ++index) {
    const GroupId group(command.groups(index));
    if (find_entry(group) != nullptr) updates.emplace_back(group, index);
  }
  wire::GroupHistory prefix;
  std::string encoded_prefix;
  update_histories(std::move(updates), [&](int index, Entry& entry, std::string& encoded) {
    const EpochNumber epoch = command.through_epochs(index);
    const EpochNumber installed_epoch =
        index < command.installed_epochs_size() ? command.installed_epochs(index) : kMaxEpoch;
    if (entry.total_size == 0 || epoch < entry.last_written || installed_epoch < epoch) {
      return edit_parsed_history(entry, encoded, [&](wire::GroupHistory& history) {
        drop_missed_digests_through(epoch, installed_epoch, history);
      });
    }
    prefix.set_group(entry.group.value);
    prefix.set_digest_floor(entry.last_written);
    prefix.SerializeToString(&encoded_prefix);
    encoded.replace(0, encoded.size() - entry.total_size, encoded_prefix);
    entry.digest_count = 0;
    entry.is_blocked = false;
    entry.first_listed_epoch = 0;
    entry.previous_written = entry.last_written;
  });
}

void GroupHistories::accept_losses(const google::protobuf::RepeatedField<uint32_t>& groups,
                                   EpochNumber epoch) {
  std::vector<Update> updates;
  for (const uint32_t group : groups) {
    if (get_last_written(GroupId(group)) != 0) updates.emplace_back(GroupId(group), 0);
  }
  update_histories(std::move(updates), [&](int /*argument*/, Entry& entry, std::string& encoded) {
    edit_parsed_history(entry, encoded, [&](wire::GroupHistory& history) {
      wire::AcceptedLosses& losses = *history.mutable_accepted_losses();
      losses.set_count(losses.count() + 1);
      losses.set_last_epoch(epoch);
    });
  });
}

void GroupHistories::restore_histories(const stored::RestoreHistories& command,
                                       const Digest& total) {
  std::vector<Update> updates;
  for (int index = 0; index < command.histories_size(); ++index) {
    const Entry* entry = find_entry(GroupId(command.histories(index).group()));
    if (entry != nullptr && entry->is_blocked) updates.emplace_back(entry->group, index);
  }
  update_histories(std::move(updates), [&](int index, Entry& entry, std::string& encoded) {
    edit_parsed_history(entry, encoded, [&](wire::GroupHistory& history) {
      merge_accepted_losses(std::exchange(history, command.histories(index)), history);
    });
  });
  if (blocked_count_ != 0) return;
  // The digests of an accepted loss are in no history, and a later rebuild would search for them.
  const Digest remainder = compute_remainder(total);
  const Entry* first_entry = find_first_written_entry();
  if (remainder == Digest() || first_entry == nullptr) return;
  const GroupId group = first_entry->group;
  update_histories({{group, 0}}, [&](int /*argument*/, Entry& entry, std::string& encoded) {
    edit_parsed_history(entry, encoded,
                        [&](wire::GroupHistory& history) { add_to_total(remainder, history); });
  });
}

Digest GroupHistories::compute_remainder(Digest total) const {
  for (const Entry& entry : get_entries()) total -= decode_digest(decode_history(entry).total());
  return total;
}

const Entry* GroupHistories::find_first_written_entry() const {
  for (const Entry& entry : get_entries()) {
    if (entry.last_written != 0) return &entry;
  }
  return nullptr;
}

EpochNumber GroupHistories::get_min_listed_epoch() const {
  EpochNumber epoch = kMaxEpoch;
  for (const std::shared_ptr<const Page>& page : pages_) {
    if (page) epoch = std::min(epoch, page->min_listed_epoch);
  }
  return epoch;
}

const Entry* GroupHistories::find_entry(GroupId group) const {
  if (group.value / kGroupsPerPage >= pages_.size()) return nullptr;
  const Page* page = pages_[group.value / kGroupsPerPage].get();
  const uint64_t bit = uint64_t{1} << group.value % kGroupsPerPage;
  if (!page || (page->written_groups & bit) == 0) return nullptr;
  return &page->entries[std::popcount(page->written_groups & (bit - 1))];
}

EpochNumber GroupHistories::get_last_written(GroupId group) const {
  const Entry* entry = find_entry(group);
  return entry ? entry->last_written : 0;
}

std::string_view GroupHistories::get_encoded_history(const Entry& entry) const {
  const Page& page = *pages_[entry.group.value / kGroupsPerPage];
  return page.encoded_fields.view().substr(entry.offset, entry.size);
}

wire::GroupHistory GroupHistories::decode_history(const Entry& entry) const {
  wire::GroupHistory history;
  parse_message(get_encoded_history(entry), history);
  return history;
}

BufferList GroupHistories::list_encoded_fields() const {
  BufferList fields;
  for (const std::shared_ptr<const Page>& page : pages_) {
    if (page) fields.push_back(page->encoded_fields);
  }
  return fields;
}

void GroupHistories::update_histories(std::vector<Update> updates, Updater update_history) {
  if (!std::ranges::is_sorted(updates)) std::ranges::sort(updates);
  for (auto first = updates.begin(); first != updates.end();) {
    const auto end = std::find_if(first, updates.end(), [&](const Update& update) {
      return update.first.value / kGroupsPerPage != first->first.value / kGroupsPerPage;
    });
    update_page({first, end}, update_history);
    first = end;
  }
}

void GroupHistories::update_page(std::span<const Update> updates, Updater update_history) {
  static const Page kEmptyPage;
  const size_t page_index = updates.front().first.value / kGroupsPerPage;
  if (page_index >= pages_.size()) pages_.resize(page_index + 1);
  const Page& previous = pages_[page_index] ? *pages_[page_index] : kEmptyPage;
  Page page{.written_groups = previous.written_groups};
  for (const auto& [group, argument] : updates) {
    page.written_groups |= uint64_t{1} << group.value % kGroupsPerPage;
  }
  page.entries.reserve(std::popcount(page.written_groups));
  std::string fields;
  fields.reserve(2 * previous.encoded_fields.size());
  const auto add_entry = [&](Entry entry, std::string_view encoded) {
    append_field(stored::Container::kHistoriesFieldNumber, encoded, fields);
    entry.offset = static_cast<uint32_t>(fields.size() - encoded.size());
    entry.size = static_cast<uint32_t>(encoded.size());
    page.entries.push_back(entry);
    if (entry.digest_count != 0) {
      page.min_listed_epoch = std::min(page.min_listed_epoch, entry.first_listed_epoch);
    }
  };

  auto kept = previous.entries.begin();
  std::string encoded;
  for (auto update = updates.begin(); update != updates.end();) {
    Entry entry{.group = update->first};
    for (; kept != previous.entries.end() && kept->group < entry.group; ++kept) {
      add_entry(*kept, get_encoded_history(*kept));
    }
    encoded.clear();
    if (kept != previous.entries.end() && kept->group == entry.group) {
      entry = *kept++;
      encoded = get_encoded_history(entry);
    }
    count_digests(entry, -1);
    for (; update != updates.end() && update->first == entry.group; ++update) {
      update_history(update->second, entry, encoded);
    }
    count_digests(entry, 1);
    add_entry(entry, encoded);
  }
  for (; kept != previous.entries.end(); ++kept) add_entry(*kept, get_encoded_history(*kept));
  page.encoded_fields = Buffer::copy_from(fields);
  entry_count_ += page.entries.size() - previous.entries.size();
  pages_[page_index] = std::make_shared<const Page>(std::move(page));
}

void GroupHistories::count_digests(const Entry& entry, int sign) {
  digest_count_ += sign * int64_t{entry.digest_count};
  loss_count_ += sign * int64_t{entry.loss_count};
  if (entry.is_blocked) blocked_count_ += sign;
  if (entry.digest_count != 0 && entry.last_written == newest_epoch_) newest_digest_count_ += sign;
}

}  // namespace epochstore::coordinator
