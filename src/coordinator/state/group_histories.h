#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>
#include <vector>

#include "common/buffer.h"
#include "common/identifiers.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/types.h"

namespace epochstore::coordinator {

// The last committed epoch that wrote to the group, or 0.
EpochNumber get_last_written(const wire::GroupHistory& history);

// The wire::GroupHistory of each group that one container has ever written. A cluster has millions
// of them, so they are kept encoded in one immutable buffer: a directive copies its bytes, and a
// snapshot shares them. An index answers the frequent questions without parsing.
class GroupHistories {
 public:
  struct Entry {
    GroupId group;
    uint32_t offset = 0;  // Of the encoded history in get_encoded_fields().
    uint32_t size = 0;
    uint32_t digest_count = 0;
    EpochNumber first_listed_epoch = 0;  // Of the first digest; 0 if there is none.
    EpochNumber last_written = 0;
    EpochNumber previous_written = 0;  // Equals `last_written` if there is no digest.
  };

  GroupHistories() = default;
  explicit GroupHistories(const google::protobuf::RepeatedPtrField<wire::GroupHistory>& histories);

  // The certificates ascend by group.
  void append_commit(const stored::CommitEpoch& command);
  // `groups` and `through_epochs` have equal lengths. Ignores groups without a history.
  void drop_digests(const stored::DropDigests& command);

  // Ascending by group.
  std::span<const Entry> get_entries() const { return entries_; }
  // Null if the group was never written. Takes constant time.
  const Entry* find_entry(GroupId group) const;
  // 0 if the group was never written.
  EpochNumber get_last_written(GroupId group) const;
  std::string_view get_encoded_history(const Entry& entry) const {
    return encoded_fields_.view().substr(entry.offset, entry.size);
  }
  wire::GroupHistory decode_history(const Entry& entry) const;
  // All histories, as the field `histories` of stored::Container.
  const Buffer& get_encoded_fields() const { return encoded_fields_; }
  // The listed digests of epochs below `epoch`, which is at least the last that wrote to any group.
  uint64_t count_digests_below(EpochNumber epoch) const {
    return digest_count_ - (epoch == newest_epoch_ ? newest_digest_count_ : 0);
  }

 private:
  // Covers 64 consecutive groups.
  struct IndexWord {
    uint64_t written_groups = 0;  // A bit for each.
    uint32_t first_entry_index = 0;
  };
  // A group to change, and the argument for the function that changes it.
  using Update = std::pair<GroupId, int>;

  // Calls `update_history` for each of `updates`, with an empty history for a new group.
  void update_histories(std::vector<Update> updates,
                        absl::FunctionRef<void(int, wire::GroupHistory&)> update_history);
  void index_entries();

  Buffer encoded_fields_;
  std::vector<Entry> entries_;
  std::vector<IndexWord> index_;
  EpochNumber newest_epoch_ = 0;
  uint64_t digest_count_ = 0;
  uint64_t newest_digest_count_ = 0;  // Of `newest_epoch_`.
};

}  // namespace epochstore::coordinator
