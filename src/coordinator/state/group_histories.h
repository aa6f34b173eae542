#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <ranges>
#include <string_view>
#include <vector>

#include "common/buffer.h"
#include "common/identifiers.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/limits.h"
#include "epochstore/types.h"
#include "protocol/data/digest.h"

namespace epochstore::coordinator {

// The last committed epoch that wrote to the group, or 0.
EpochNumber get_last_written(const wire::GroupHistory& history);

// The wire::GroupHistory of each group that one container has ever written. A cluster has millions
// of them, so they are kept encoded in immutable pages: a directive copies their bytes, a snapshot
// shares them, and a commit replaces only the pages of its groups. An index answers the frequent
// questions without parsing.
class GroupHistories {
 public:
  struct Entry {
    GroupId group;
    uint32_t offset = 0;  // Of the encoded history in its page.
    uint32_t size = 0;
    uint32_t digest_count = 0;
    uint32_t total_size = 0;             // Of its last field if that is `total`, and otherwise 0.
    bool is_blocked = false;             // See protocol/blocked_history.h.
    uint16_t loss_count = 0;             // The low bits of wire::AcceptedLosses::count.
    EpochNumber first_listed_epoch = 0;  // Of the first digest; 0 if there is none.
    EpochNumber last_written = 0;
    EpochNumber previous_written = 0;  // Equals `last_written` if there is no digest.
  };

  GroupHistories() = default;
  explicit GroupHistories(const google::protobuf::RepeatedPtrField<wire::GroupHistory>& histories);

  // `epoch` is above all earlier ones, and `digests` has parallel lists without a repeated group.
  void append_commit(EpochNumber epoch, const wire::GroupDigests& digests);
  // `groups` and `through_epochs` have equal lengths. Ignores groups without a history.
  void drop_digests(const stored::DropDigests& command);
  // `epoch` is the highest committed one. Ignores groups without a history.
  void accept_losses(const google::protobuf::RepeatedField<uint32_t>& groups, EpochNumber epoch);
  // Once no history is blocked, their totals add up to `total`, that of the container.
  void restore_histories(const stored::RestoreHistories& command, const Digest& total);

  // Ascending by group.
  auto get_entries() const {
    const auto get_page_entries = [](const std::shared_ptr<const Page>& page) {
      return page ? std::span<const Entry>(page->entries) : std::span<const Entry>();
    };
    return pages_ | std::views::transform(get_page_entries) | std::views::join;
  }
  size_t get_entry_count() const { return entry_count_; }
  size_t get_blocked_count() const { return blocked_count_; }
  uint64_t get_loss_count() const { return loss_count_; }  // The sum over the entries.
  // Returns `total` less the totals of all histories.
  Digest compute_remainder(Digest total) const;
  // restore_histories() adds the remainder to this one. Null if no group is written.
  const Entry* find_first_written_entry() const;
  // The lowest epoch of any listed digest, or kMaxEpoch.
  EpochNumber get_min_listed_epoch() const;
  // Null if the group was never written. Takes constant time.
  const Entry* find_entry(GroupId group) const;
  // 0 if the group was never written.
  EpochNumber get_last_written(GroupId group) const;
  std::string_view get_encoded_history(const Entry& entry) const;
  wire::GroupHistory decode_history(const Entry& entry) const;
  // All histories, as the field `histories` of stored::Container.
  BufferList list_encoded_fields() const;
  // The listed digests of epochs below `epoch`, which is at least the last that wrote to any group.
  uint64_t count_digests_below(EpochNumber epoch) const {
    return digest_count_ - (epoch == newest_epoch_ ? newest_digest_count_ : 0);
  }

 private:
  // Covers 64 consecutive groups.
  struct Page {
    uint64_t written_groups = 0;  // A bit for each.
    EpochNumber min_listed_epoch = kMaxEpoch;
    std::vector<Entry> entries;
    Buffer encoded_fields;
  };
  // A group to change, and the argument for the function that changes it.
  using Update = std::pair<GroupId, int>;
  // Changes an encoded history, which is empty for a new group, and the fields of its entry that
  // follow `size`.
  using Updater = absl::FunctionRef<void(int, Entry&, std::string& encoded)>;

  void update_histories(std::vector<Update> updates, Updater update_history);
  // `updates` ascend, and are in one page.
  void update_page(std::span<const Update> updates, Updater update_history);
  // Adds the entry's digests to the counts if `sign` is 1, and removes them if -1.
  void count_digests(const Entry& entry, int sign);

  std::vector<std::shared_ptr<const Page>> pages_;  // Null where no group is written.
  size_t entry_count_ = 0;
  size_t blocked_count_ = 0;
  uint64_t loss_count_ = 0;
  EpochNumber newest_epoch_ = 0;
  uint64_t digest_count_ = 0;
  uint64_t newest_digest_count_ = 0;  // Of `newest_epoch_`.
};

}  // namespace epochstore::coordinator
