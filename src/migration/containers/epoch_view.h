#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/array/chunk_piece.h"
#include "client/copy/block.h"
#include "client/read/read_target.h"
#include "client/snapshot_reader.h"
#include "migration/containers/key_range.h"
#include "protocol/schema/coordinator_service.pb.h"

namespace epochstore::migration {

struct ObjectDefinition {
  bool operator==(const ObjectDefinition&) const = default;

  bool is_lost = false;            // Then only the object's attributes can be read.
  std::optional<ArraySpec> array;  // Empty for a key-value object.
  EpochNumber write_epoch = 0;
};

struct Catalog {
  bool operator==(const Catalog&) const = default;

  std::map<std::string, ObjectDefinition> objects;
  std::set<GroupId> incomplete_groups;  // An unlisted name of such a group is lost.
};

// A block, in which the elements of `lost_pieces` are lost unless they are written.
struct BlockContents {
  bool is_equal(const BlockContents& other) const;

  client::Block block;
  std::vector<client::ChunkPiece> lost_pieces;
};

// One retained epoch of a container with either kind of object ids. Unlike a snapshot, it reports
// lost data as content, not as an error. Its tasks run on the caller's side, and need no pin.
class EpochView {
 public:
  // The references outlive the object.
  EpochView(client::Context& context, const wire::ContainerInfo& container, EpochNumber epoch);

  // Precedes all other calls.
  Task<Status> load_catalog();
  const Catalog& get_catalog() const { return catalog_; }
  // Describes what the view reports as lost, although no server does.
  const std::vector<std::string>& get_warnings() const { return warnings_; }

  // The empty name is the container's.
  Task<Result<KeyRange>> read_attributes(std::string name) const;
  Task<Result<KeyRange>> read_keys(std::string name, std::string start_key) const;
  // Adds the row-major indexes of all blocks that may have written or lost elements. Returns false
  // if a loss may affect any block.
  Task<Result<bool>> find_stored_blocks(std::string name, const ArraySpec& spec,
                                        const Shape& block_shape,
                                        std::set<uint64_t>& indexes) const;
  // Fills `contents`, in which a block is selected. `spec` may have a larger shape than the array.
  Task<Status> read_block(std::string name, const ArraySpec& spec, BlockContents& contents) const;

 private:
  client::ReadTarget make_target(const ObjectId& object) const;
  GroupId get_attribute_group(std::string_view name) const;
  bool has_legacy_attributes() const { return epoch_ <= container_.last_legacy_epoch(); }

  // Whether an epoch from `min_epoch` on has lost a key range of `object` in `groups`.
  Task<Result<bool>> has_unknown_keys(ObjectId object, std::vector<GroupId> groups,
                                      EpochNumber min_epoch) const;
  // Sets no has_unknown_keys. A key of several `groups` must be in the group of its hash.
  Task<Result<KeyRange>> list_range(ObjectId object, std::vector<GroupId> groups,
                                    std::string start_key) const;
  Task<Result<KeyRange>> list_all_ranges(ObjectId object, std::vector<GroupId> groups) const;
  Task<Status> find_incomplete_groups();
  void find_shared_ids();
  Task<Status> check_for_released_epoch();

  client::Context& context_;
  const wire::ContainerInfo& container_;
  const EpochNumber epoch_;
  const GroupLayout layout_;
  client::SnapshotReader snapshot_;
  Catalog catalog_;
  EpochNumber min_lost_name_epoch_ = 1;  // See client/cluster/lost_names.h.
  // The ids that hold both keys and attributes, with the group of the attributes.
  std::map<ObjectId, GroupId> shared_ids_;
  std::set<std::string> mixed_names_;  // They share a data id, so all their data counts as lost.
  bool may_be_released_ = false;
  std::vector<std::string> warnings_;
};

}  // namespace epochstore::migration
