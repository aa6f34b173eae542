#include "migration/containers/epoch_view.h"

#include "client/array/object_metadata.h"
#include "client/array/selection.h"
#include "client/cluster/key_lister.h"
#include "client/cluster/lost_names.h"
#include "client/cluster/readable_keys.h"
#include "client/context.h"
#include "client/epoch/sessions.h"
#include "common/coding.h"
#include "migration/containers/legacy_attributes.h"
#include "migration/containers/object_ids.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"

namespace epochstore::migration {
namespace {

constexpr uint32_t kKeysPerRange = 1 << 16;

// Converts the status of a read to whether it needs lost data.
Result<bool> is_data_lost(const Status& status) {
  if (status.code() == ErrorCode::kDataLost) return true;
  RETURN_IF_ERROR(status);
  return false;
}

// Empty for a chunk outside the array, or one of an earlier array with the same id.
std::optional<uint64_t> find_block_index(const ArraySpec& spec, const Shape& block_shape,
                                         std::string_view chunk_key) {
  ByteReader reader(chunk_key);
  uint64_t index = 0;
  for (size_t dimension = 0; dimension < spec.shape.size(); ++dimension) {
    const uint64_t coordinate = reader.read_varint();
    const uint64_t length = spec.shape[dimension];
    if (length == 0 || coordinate > (length - 1) / spec.chunk_shape[dimension]) return std::nullopt;
    index = index * ((length - 1) / block_shape[dimension] + 1) +
            coordinate * spec.chunk_shape[dimension] / block_shape[dimension];
  }
  return reader.has_failed() || !reader.is_at_end() ? std::nullopt : std::optional(index);
}

}  // namespace

bool BlockContents::is_equal(const BlockContents& other) const {
  const auto is_same_piece = [](const client::ChunkPiece& left, const client::ChunkPiece& right) {
    return left.key == right.key && left.region == right.region;
  };
  return std::ranges::equal(lost_pieces, other.lost_pieces, is_same_piece) &&
         block.coverage == other.block.coverage &&
         (block.coverage == client::Coverage::kNone || block.elements == other.block.elements) &&
         (block.coverage != client::Coverage::kPartial ||
          block.unwritten_mask == other.block.unwritten_mask);
}

EpochView::EpochView(client::Context& context, const wire::ContainerInfo& container,
                     EpochNumber epoch)
    : context_(context),
      container_(container),
      epoch_(epoch),
      layout_(decode_layout(container.layout())),
      snapshot_(context,
                std::make_shared<client::ContainerState>(
                    ContainerId(container.id()), container.name(), /*rebuild_id=*/0, layout_),
                /*pin=*/0) {
  snapshot_.set_epoch(epoch);
}

client::ReadTarget EpochView::make_target(const ObjectId& object) const {
  return {.container = ContainerId(container_.id()),
          .layout = layout_,
          .epoch = epoch_,
          .object = object};
}

GroupId EpochView::get_attribute_group(std::string_view name) const {
  return get_catalog_group(name, layout_);
}

Task<Result<bool>> EpochView::has_unknown_keys(ObjectId object, std::vector<GroupId> groups,
                                               EpochNumber min_epoch) const {
  client::ReadTarget target = make_target(object);
  target.min_lost_name_epoch = min_epoch;
  co_return is_data_lost(co_await context_.dispatcher.call(
      client::check_for_lost_keys(context_, target, std::move(groups))));
}

Task<Result<KeyRange>> EpochView::list_range(ObjectId object, std::vector<GroupId> groups,
                                             std::string start_key) const {
  KeyRange range;
  if (groups.empty()) co_return range;
  client::ReadTarget target = make_target(object);
  const ListOptions options{.start_key = start_key, .limit = kKeysPerRange, .include_values = true};
  auto page =
      co_await context_.dispatcher.call(client::list_key_page(context_, target, groups, options));
  if (page.status().code() == ErrorCode::kDataLost) {
    target.may_omit_lost_keys = true;
    page =
        co_await context_.dispatcher.call(client::list_key_page(context_, target, groups, options));
  }
  CO_RETURN_IF_ERROR(page);
  range.next_key = std::move(page->next_start_key);
  for (auto& [key, value] : page->entries) {
    Result<bool> is_lost = false;
    if (target.may_omit_lost_keys &&
        value.empty()) {  // Such a listing shows a lost value as empty.
      const GroupId group = groups.size() == 1 ? groups[0] : get_group(object, key, layout_);
      is_lost = is_data_lost(
          co_await client::check_value(context_, context_.dispatcher, target, group, key));
      CO_RETURN_IF_ERROR(is_lost);
    }
    range.values[std::move(key)] = *is_lost ? std::nullopt : std::optional(std::move(value));
  }
  co_return range;
}

Task<Result<KeyRange>> EpochView::list_all_ranges(ObjectId object,
                                                  std::vector<GroupId> groups) const {
  KeyRange all_keys{.next_key = ""};
  while (all_keys.next_key) {
    Result<KeyRange> range = co_await list_range(object, groups, *all_keys.next_key);
    CO_RETURN_IF_ERROR(range);
    all_keys.values.merge(range->values);
    all_keys.next_key = std::move(range->next_key);
  }
  co_return all_keys;
}

Task<Status> EpochView::load_catalog() {
  const Result<EpochNumber> replacement_epoch =
      co_await client::read_replacement_epoch(context_, context_.dispatcher, make_target({}));
  CO_RETURN_IF_ERROR(is_data_lost(replacement_epoch.status()));
  if (replacement_epoch.is_ok())
    min_lost_name_epoch_ = std::max<EpochNumber>(*replacement_epoch, 1);

  const auto entries = co_await list_all_ranges(kCatalogObject, layout_.list_groups());
  CO_RETURN_IF_ERROR(entries);
  for (const auto& [name, value] : entries->values) {
    ObjectDefinition& definition = catalog_.objects[name] = {.is_lost = !value};
    if (!value) continue;
    auto array = client::decode_catalog_entry(name, *value, &definition.write_epoch);
    CO_RETURN_IF_ERROR(array);
    definition.array = *std::move(array);
  }
  CO_RETURN_IF_ERROR(co_await find_incomplete_groups());
  find_shared_ids();
  co_return co_await check_for_released_epoch();
}

Task<Status> EpochView::find_incomplete_groups() {
  const std::vector<GroupId> groups = layout_.list_groups();
  const auto has_loss = co_await has_unknown_keys(kCatalogObject, groups, min_lost_name_epoch_);
  if (!has_loss.is_ok() || !*has_loss) co_return has_loss.status();
  for (const GroupId group : groups) {
    const auto is_incomplete =
        co_await has_unknown_keys(kCatalogObject, std::vector{group}, min_lost_name_epoch_);
    CO_RETURN_IF_ERROR(is_incomplete);
    if (*is_incomplete) catalog_.incomplete_groups.insert(group);
  }
  co_return Status();
}

void EpochView::find_shared_ids() {
  std::map<ObjectId, std::string> names;
  std::set<ObjectId> key_value_ids;
  for (const auto& [name, definition] : catalog_.objects) {
    const ObjectId id = get_data_id(container_, name);
    if (!definition.is_lost && !definition.array) key_value_ids.insert(id);
    const auto [entry, is_new] = names.emplace(id, name);
    if (is_new) continue;
    mixed_names_.insert({name, entry->second});
    warnings_.push_back(fmt::format("objects {} and {} share an id, so their data is lost",
                                    quote_text(entry->second), quote_text(name)));
  }
  if (!has_legacy_attributes()) return;
  for (const auto& [name, definition] : catalog_.objects) {
    const ObjectId id = get_legacy_attribute_id(name);
    if (key_value_ids.contains(id)) shared_ids_.emplace(id, get_attribute_group(name));
  }
}

// Releases before 0.3.0 accepted a restored log, which may retain an epoch that their servers have
// freed. That epoch cannot be told from an empty one. No server has freed the last legacy epoch.
Task<Status> EpochView::check_for_released_epoch() {
  if (epoch_ >= container_.last_legacy_epoch() || !catalog_.objects.empty()) co_return Status();
  const Result<KeyRange> attributes = co_await read_attributes("");
  if (!attributes.is_ok() || !attributes->values.empty()) co_return attributes.status();
  may_be_released_ = true;
  const std::vector<GroupId> groups = layout_.list_groups();
  catalog_.incomplete_groups.insert(groups.begin(), groups.end());
  warnings_.emplace_back(
      "it has no data, so it counts as lost: either it was empty, or it was released and the "
      "coordinators' log is an older backup");
  co_return Status();
}

Task<Result<KeyRange>> EpochView::read_attributes(std::string name) const {
  const ObjectId legacy_id = get_legacy_attribute_id(name);
  const ObjectId id = has_legacy_attributes() ? legacy_id : get_attribute_object_id(name);
  const std::vector groups{get_attribute_group(name)};
  Result<KeyRange> records = co_await list_all_ranges(id, groups);
  CO_RETURN_IF_ERROR(records);
  // A replacement ends the losses of the container's attributes, and a deletion those of an object.
  const EpochNumber min_epoch = name.empty() ? min_lost_name_epoch_ : 1;
  // A salvage also marks the current id in the legacy epochs, in which it had no records.
  const EpochNumber first_epoch = has_legacy_attributes() ? 1 : container_.last_legacy_epoch() + 1;
  const auto is_incomplete =
      co_await has_unknown_keys(id, groups, std::max(min_epoch, first_epoch));
  CO_RETURN_IF_ERROR(is_incomplete);
  records->has_unknown_keys = *is_incomplete || may_be_released_;
  if (shared_ids_.contains(id)) remove_keys(id, groups.front(), layout_, *records);
  if (!has_legacy_ids(container_) || has_legacy_attributes()) co_return records;

  KeyRange attributes = resolve_migrated_attributes(*std::move(records));
  if (name.empty()) {  // The copies of the container's attributes do not record such a loss.
    const auto was_incomplete = co_await has_unknown_keys(legacy_id, groups, min_epoch);
    CO_RETURN_IF_ERROR(was_incomplete);
    attributes.has_unknown_keys |= *was_incomplete;
  }
  co_return attributes;
}

Task<Result<KeyRange>> EpochView::read_keys(std::string name, std::string start_key) const {
  if (mixed_names_.contains(name)) co_return KeyRange{.has_unknown_keys = true};
  const ObjectId id = get_data_id(container_, name);
  std::vector<GroupId> groups = layout_.list_groups();
  const Result<bool> is_incomplete = co_await has_unknown_keys(id, groups, /*min_epoch=*/1);
  CO_RETURN_IF_ERROR(is_incomplete);
  // A merged listing does not tell a record's group, so a shared group is listed separately.
  const auto shared = shared_ids_.find(id);
  if (shared != shared_ids_.end()) std::erase(groups, shared->second);
  Result<KeyRange> range = co_await list_range(id, groups, start_key);
  CO_RETURN_IF_ERROR(range);
  range->has_unknown_keys = *is_incomplete;
  if (shared == shared_ids_.end()) co_return range;

  Result<KeyRange> records = co_await list_range(id, std::vector{shared->second}, start_key);
  CO_RETURN_IF_ERROR(records);
  remove_attributes(id, shared->second, layout_, *records);
  range->truncate_at(records->next_key);
  records->truncate_at(range->next_key);
  range->values.merge(records->values);
  co_return range;
}

Task<Result<bool>> EpochView::find_stored_blocks(std::string name, const ArraySpec& spec,
                                                 const Shape& block_shape,
                                                 std::set<uint64_t>& indexes) const {
  if (mixed_names_.contains(name)) co_return false;
  client::ReadTarget target = make_target(get_data_id(container_, name));
  target.lists_stored_chunks = true;
  target.min_lost_name_epoch = 1;
  const std::vector<GroupId> groups = layout_.list_groups();
  for (std::optional<std::string> start_key = ""; start_key;) {
    const ListOptions options{.start_key = *start_key, .limit = kKeysPerRange};
    auto page =
        co_await context_.dispatcher.call(client::list_key_page(context_, target, groups, options));
    if (page.status().code() == ErrorCode::kDataLost) co_return false;
    CO_RETURN_IF_ERROR(page);
    for (const KeyValuePair& entry : page->entries) {
      if (const auto index = find_block_index(spec, block_shape, entry.key)) indexes.insert(*index);
    }
    start_key = std::move(page->next_start_key);
  }
  co_return true;
}

Task<Status> EpochView::read_block(std::string name, const ArraySpec& spec,
                                   BlockContents& contents) const {
  client::ReadableObject array{get_data_id(container_, name), spec, name};
  client::Block& block = contents.block;
  contents.lost_pieces.clear();
  const bool is_mixed = mixed_names_.contains(name);
  if (!is_mixed) {
    const Status status = co_await block.read_from(snapshot_, array, spec.fill_value);
    if (status.code() != ErrorCode::kDataLost) co_return status;
  }
  const Selection box = block.get_box();
  const auto splitter = client::split_selection(spec, box, std::nullopt);
  CO_RETURN_IF_ERROR(splitter);
  client::ReadTarget target = make_target(array.id);
  target.fill_value = spec.fill_value;
  for (client::ChunkPiece piece; (*splitter)->get_next_piece(piece);) {
    bool is_requested = false;
    const auto source = [&](client::ReadItem& item) {
      item = {get_group(array.id, piece.key, layout_), piece.key, piece.region, piece.byte_count};
      return !std::exchange(is_requested, true);
    };
    const auto sink = [](uint64_t /*number*/, const client::ItemData& /*data*/) {
      return Status();
    };
    const Result<bool> is_lost =
        is_data_lost(co_await context_.reads.read_items(context_.dispatcher, target, source, sink));
    CO_RETURN_IF_ERROR(is_lost);
    if (*is_lost || is_mixed) contents.lost_pieces.push_back(piece);
  }
  if (is_mixed) co_return Status();
  array.omits_lost_bytes = true;
  co_return co_await block.read_from(snapshot_, array, spec.fill_value);
}

}  // namespace epochstore::migration
