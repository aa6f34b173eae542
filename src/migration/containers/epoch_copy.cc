#include "migration/containers/epoch_copy.h"

#include <functional>

#include "client/cluster/lost_names.h"
#include "client/copy/copy_plan.h"
#include "common/coding.h"
#include "common/error.h"
#include "common/lookup.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"

namespace epochstore::migration {
namespace {

template <typename Part>
using PairVisitor = std::function<Task<Status>(const Part& source, const Part& other)>;

// Visits the equal key ranges of two views. A null `other` has no keys.
Task<Status> visit_key_ranges(const EpochView& source, const EpochView* other, std::string name,
                              PairVisitor<KeyRange> visit) {
  for (std::optional<std::string> start_key = ""; start_key;) {
    Result<KeyRange> range = co_await source.read_keys(name, *start_key);
    CO_RETURN_IF_ERROR(range);
    Result<KeyRange> other_range = KeyRange();
    if (other != nullptr) other_range = co_await other->read_keys(name, *start_key);
    CO_RETURN_IF_ERROR(other_range);
    range->truncate_at(other_range->next_key);
    other_range->truncate_at(range->next_key);
    CO_RETURN_IF_ERROR(co_await visit(*range, *other_range));
    start_key = range->next_key;
  }
  co_return Status();
}

// Visits the blocks that differ between two views. A null `other` has no written element.
Task<Status> visit_changed_blocks(const EpochView& source, const EpochView* other, std::string name,
                                  const ArraySpec& spec, PairVisitor<BlockContents> visit) {
  const Shape block_shape = client::choose_block_shape(spec);
  std::set<uint64_t> stored_indexes;
  Result<bool> is_listed =
      co_await source.find_stored_blocks(name, spec, block_shape, stored_indexes);
  if (is_listed.is_ok() && *is_listed && other != nullptr) {
    is_listed = co_await other->find_stored_blocks(name, spec, block_shape, stored_indexes);
  }
  CO_RETURN_IF_ERROR(is_listed);
  const double block_count = *is_listed ? static_cast<double>(stored_indexes.size())
                                        : client::count_blocks(spec.shape, block_shape);
  if (!*is_listed && block_count > client::kMaxCopyTaskCount) {
    co_return make_error(ErrorCode::kLimitExceeded,
                         "a loss may affect each of its {:.0f} blocks; the limit is {}",
                         block_count, client::kMaxCopyTaskCount);
  }
  BlockContents contents;
  BlockContents other_contents;
  auto stored_index = stored_indexes.begin();
  for (uint64_t count = 0; count < static_cast<uint64_t>(block_count); ++count) {
    const uint64_t index = *is_listed ? *stored_index++ : count;
    contents.block.select_block(spec, block_shape, index);
    CO_RETURN_IF_ERROR(co_await source.read_block(name, spec, contents));
    if (other != nullptr) {
      other_contents.block.select_block(spec, block_shape, index);
      CO_RETURN_IF_ERROR(co_await other->read_block(name, spec, other_contents));
    }
    if (contents.is_equal(other_contents)) continue;
    CO_RETURN_IF_ERROR(co_await visit(contents, other_contents));
  }
  co_return Status();
}

// Whether the records of the `previous` object are valid for `next`, as after an array has grown.
bool can_keep_data(ObjectDefinition previous, const ObjectDefinition& next) {
  if (previous.array && next.array &&
      std::ranges::equal(previous.array->shape, next.array->shape, std::less_equal())) {
    previous.array->shape = next.array->shape;
  }
  return !previous.is_lost && !next.is_lost && previous.array == next.array;
}

// Writes records directly, since the calls of a RankWriter cannot produce loss markers, and would
// react to those of earlier epochs.
class EpochCopier {
 public:
  EpochCopier(const EpochView& source, const EpochView* base, client::RankWriter& rank,
              const GroupLayout& layout)
      : source_(source), base_(base), rank_(rank), layout_(layout) {}

  Task<Status> copy_contents() {
    const Catalog& catalog = source_.get_catalog();
    if (base_ != nullptr) {
      CO_RETURN_IF_ERROR(co_await end_lost_names());
      for (const auto& [name, previous] : base_->get_catalog().objects) {
        const ObjectDefinition* const next = find_or_null(catalog.objects, name);
        if (next != nullptr && can_keep_data(previous, *next)) {
          kept_names_.insert(name);
        } else {
          CO_RETURN_IF_ERROR(co_await erase_object(name, previous));
        }
      }
    }
    // These markers hide the earlier entries of their groups, so every entry is written again.
    const std::vector groups(catalog.incomplete_groups.begin(), catalog.incomplete_groups.end());
    CO_RETURN_IF_ERROR(co_await add_tombstones(RecordKind::kLostKeys, kCatalogObject, groups));
    for (const auto& [name, definition] : catalog.objects) {
      CO_RETURN_IF_ERROR(client::add_object_name(co_await copy_object(name, definition), name));
    }
    co_return co_await copy_attributes("", base_);
  }

 private:
  Task<Status> add_record(GroupId group, RecordKind kind, ObjectId object,
                          std::string_view key = {}, std::string_view payload = {}) {
    return rank_.add_record(group,
                            {.kind = kind, .object = object, .key = key, .payload = payload});
  }

  Task<Status> add_tombstones(RecordKind kind, ObjectId object, std::vector<GroupId> groups) {
    // A kLostKeys without a range would yield to a kEraseObject of its own epoch.
    const std::string range = kind == RecordKind::kLostKeys ? encode_key_range("", {}) : "";
    const Record tombstone{.kind = kind, .object = object, .region = range};
    for (const GroupId group : groups)
      CO_RETURN_IF_ERROR(co_await rank_.add_record(group, tombstone));
    co_return Status();
  }

  // This epoch marks the groups that are still incomplete again.
  Task<Status> end_lost_names() {
    if (base_->get_catalog().incomplete_groups.empty()) co_return Status();
    const ObjectId object = client::get_replacement_object_id();
    co_return co_await add_record(get_group(object, client::kReplacementKey, layout_),
                                  RecordKind::kPut, object, client::kReplacementKey,
                                  client::encode_replacement(rank_.get_epoch()));
  }

  Task<Status> erase_object(std::string name, const ObjectDefinition& definition) {
    const ObjectId id = get_object_id(name);
    CO_RETURN_IF_ERROR(co_await add_tombstones(RecordKind::kEraseObject, id,
                                               list_data_groups(id, definition.array, layout_)));
    const GroupId group = get_catalog_group(name, layout_);
    CO_RETURN_IF_ERROR(
        co_await add_record(group, RecordKind::kEraseObject, get_attribute_object_id(name)));
    wire::CatalogValue value;
    *value.mutable_base() = encode_object_spec(definition.array);
    value.set_replaces_any_base(true);
    co_return co_await add_record(group, RecordKind::kEraseKey, kCatalogObject, name,
                                  value.SerializeAsString());
  }

  Task<Status> copy_object(std::string name, const ObjectDefinition& definition) {
    const EpochView* const base = kept_names_.contains(name) ? base_ : nullptr;
    CO_RETURN_IF_ERROR(co_await copy_attributes(name, base));
    const GroupId group = get_catalog_group(name, layout_);
    if (definition.is_lost) {
      co_return co_await add_record(group, RecordKind::kLostValue, kCatalogObject, name);
    }
    wire::CatalogValue value;
    *value.mutable_spec() = encode_object_spec(definition.array);
    value.set_replaces_any_base(true);
    value.set_is_creation(base == nullptr);
    encode_write_epoch(definition.write_epoch, value);
    CO_RETURN_IF_ERROR(co_await add_record(group, RecordKind::kPut, kCatalogObject, name,
                                           value.SerializeAsString()));
    client::WritableObject object{
        .name = name, .id = get_object_id(name), .array = definition.array, .is_declared = true};
    if (!definition.array) co_return co_await copy_keys(object, base);
    co_return co_await visit_changed_blocks(source_, base, name, *definition.array,
                                            [&](const auto& next, const auto& previous) {
                                              return write_block(object, next, previous);
                                            });
  }

  Task<Status> write_block(client::WritableObject& array, const BlockContents& next,
                           const BlockContents& previous) {
    if (next.block.coverage != client::Coverage::kAll &&
        (previous.block.coverage != client::Coverage::kNone || !previous.lost_pieces.empty())) {
      const Selection box = next.block.get_box();
      CO_RETURN_IF_ERROR(co_await rank_.punch(array, box));
    }
    for (const client::ChunkPiece& piece : next.lost_pieces) {
      const Record marker{.kind = RecordKind::kLostRegion,
                          .object = array.id,
                          .key = piece.key,
                          .region = piece.region};
      CO_RETURN_IF_ERROR(
          co_await rank_.add_record(get_group(array.id, piece.key, layout_), marker));
    }
    co_return co_await next.block.write_to(rank_, array);
  }

  // A marker of unknown keys hides all older keys, and only the erasure of its object ends it. If
  // either side has one, this erases the object and returns true: all keys must be written again.
  Task<Result<bool>> reset_unknown_keys(ObjectId object, std::vector<GroupId> groups,
                                        const KeyRange& next, const KeyRange& previous) {
    if (!next.has_unknown_keys && !previous.has_unknown_keys) co_return false;
    CO_RETURN_IF_ERROR(co_await add_tombstones(RecordKind::kEraseObject, object, groups));
    if (next.has_unknown_keys) {
      CO_RETURN_IF_ERROR(co_await add_tombstones(RecordKind::kLostKeys, object, groups));
    }
    co_return true;
  }

  // Attributes have an `only_group`.
  Task<Status> write_keys(client::WritableObject& object, std::optional<GroupId> only_group,
                          const KeyRange& next, const KeyRange& previous) {
    const auto add_key_record = [&](RecordKind kind, std::string_view key, std::string_view value) {
      const GroupId group = only_group.value_or(get_group(object.id, key, layout_));
      return add_record(group, kind, object.id, key, value);
    };
    for (const auto& [key, value] : previous.values) {
      if (next.values.contains(key)) continue;
      CO_RETURN_IF_ERROR(co_await add_key_record(RecordKind::kDeleteKey, key, {}));
    }
    for (const auto& [key, value] : next.values) {
      const auto* const previous_value = find_or_null(previous.values, key);
      if (previous_value != nullptr && *previous_value == value) continue;
      CO_RETURN_IF_ERROR(co_await (!value       ? add_key_record(RecordKind::kLostValue, key, {})
                                   : only_group ? add_key_record(RecordKind::kPut, key, *value)
                                                : rank_.put(object, key, *value)));
    }
    co_return Status();
  }

  // `is_reset` is shared by all ranges of the object, which have the same has_unknown_keys.
  Task<Status> write_key_range(client::WritableObject& object, const KeyRange& next,
                               const KeyRange& previous, bool& is_reset) {
    if (!is_reset) {
      const Result<bool> has_reset = co_await reset_unknown_keys(
          object.id, list_data_groups(object.id, std::nullopt, layout_), next, previous);
      CO_RETURN_IF_ERROR(has_reset);
      is_reset = *has_reset;
    }
    const KeyRange no_keys;
    co_return co_await write_keys(object, std::nullopt, next, is_reset ? no_keys : previous);
  }

  Task<Status> copy_keys(client::WritableObject& object, const EpochView* base) {
    bool is_reset = false;
    co_return co_await visit_key_ranges(source_, base, object.name,
                                        [&](const KeyRange& next, const KeyRange& previous) {
                                          return write_key_range(object, next, previous, is_reset);
                                        });
  }

  Task<Status> copy_attributes(std::string name, const EpochView* base) {
    const Result<KeyRange> next = co_await source_.read_attributes(name);
    CO_RETURN_IF_ERROR(next);
    Result<KeyRange> previous = KeyRange();
    if (base != nullptr) previous = co_await base->read_attributes(name);
    CO_RETURN_IF_ERROR(previous);
    client::WritableObject object{.id = get_attribute_object_id(name)};
    const GroupId group = get_catalog_group(name, layout_);
    const auto is_reset =
        co_await reset_unknown_keys(object.id, std::vector{group}, *next, *previous);
    CO_RETURN_IF_ERROR(is_reset);
    if (*is_reset) previous->values.clear();
    co_return co_await write_keys(object, group, *next, *previous);
  }

  const EpochView& source_;
  const EpochView* const base_;
  client::RankWriter& rank_;
  const GroupLayout layout_;
  std::set<std::string> kept_names_;  // Their records of `base_` remain.
};

Task<Status> check_equality(bool is_equal, std::string_view part) {
  if (is_equal) co_return Status();
  co_return make_error(ErrorCode::kCorruption, "the copy has other {} than the original", part);
}

Task<Status> verify_attributes(const EpochView& source, const EpochView& copy, std::string name) {
  const Result<KeyRange> expected = co_await source.read_attributes(name);
  CO_RETURN_IF_ERROR(expected);
  const Result<KeyRange> actual = co_await copy.read_attributes(name);
  CO_RETURN_IF_ERROR(actual);
  co_return co_await check_equality(*actual == *expected, "attributes");
}

Task<Status> verify_object(const EpochView& source, const EpochView& copy, std::string name,
                           const ObjectDefinition& definition) {
  CO_RETURN_IF_ERROR(co_await verify_attributes(source, copy, name));
  if (definition.is_lost) co_return Status();
  if (definition.array) {
    co_return co_await visit_changed_blocks(
        source, &copy, name, *definition.array,
        [](const auto&, const auto&) { return check_equality(false, "elements"); });
  }
  co_return co_await visit_key_ranges(source, &copy, name,
                                      [](const KeyRange& expected, const KeyRange& actual) {
                                        return check_equality(actual == expected, "keys");
                                      });
}

}  // namespace

Task<Status> copy_epoch(const EpochView& source, const EpochView* base, client::RankWriter& rank,
                        const GroupLayout& layout) {
  EpochCopier copier(source, base, rank, layout);
  co_return co_await copier.copy_contents();
}

Task<Status> verify_epoch(const EpochView& source, const EpochView& copy) {
  CO_RETURN_IF_ERROR(
      co_await check_equality(copy.get_catalog() == source.get_catalog(), "objects"));
  for (const auto& [name, definition] : source.get_catalog().objects) {
    CO_RETURN_IF_ERROR(
        client::add_object_name(co_await verify_object(source, copy, name, definition), name));
  }
  co_return co_await verify_attributes(source, copy, "");
}

}  // namespace epochstore::migration
