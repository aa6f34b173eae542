#include "client/snapshot_reader.h"

#include <unordered_map>

#include "client/array/object_metadata.h"
#include "client/array/selection.h"
#include "client/cluster/key_lister.h"
#include "client/cluster/lost_names.h"
#include "client/context.h"
#include "client/session/validation.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

// So few keys give a preferred server about one each, and gain more from sharing requests.
constexpr size_t kMaxSpreadKeyCount = 32;
// A read that starts only after another has ended is paced by the slowest server, and then reaches
// each of the others in a request of its own. ItemReader limits the bytes.
constexpr size_t kMaxConcurrentReadCount = 128;

Task<Status> release_pin(Context& context, ContainerId container, uint64_t pin,
                         std::optional<Duration> unreachable_timeout) {
  wire::Message request;
  request.mutable_release_pin()->set_container(container.value);
  request.mutable_release_pin()->set_pin(pin);
  request.mutable_release_pin()->set_client_id(context.options.process.client_id());
  const Response response =
      co_await context.monitor.call(std::move(request), wire::Message::kEmpty, unreachable_timeout);
  // A deleted container has no pins.
  co_return response.status().code() == ErrorCode::kNotFound ? Status() : response.status();
}

Task<> release_abandoned_pin(Context& context, ContainerId container, uint64_t pin) {
  const Status status = co_await release_pin(context, container, pin, std::nullopt);
  if (status.is_ok()) co_return;
  context.runtime.log(LogLevel::kInfo, "pin {:016x} was not released: {}", pin, status.to_string());
}

// Takes reads from the back of `reads` until none is left.
Task<Status> run_next_reads(std::vector<Task<Status>>& reads) {
  while (!reads.empty()) {
    Task<Status> read = std::move(reads.back());
    reads.pop_back();
    const Status status = co_await read;
    if (status.is_ok()) continue;
    reads.clear();
    co_return status;
  }
  co_return Status();
}

// Decodes into the caller's `memory`. Only an index list needs a copy of the whole piece.
Status store_piece(const ChunkPiece& piece, const RegionParts& parts, void* memory,
                   BufferPool& pool) {
  if (PieceWriter::can_write(piece)) {
    PieceWriter writer(piece, memory);
    return decode_region_data(parts, [&](std::string_view bytes) { writer.append_bytes(bytes); });
  }
  const Result<Buffer> data = decode_region_data(parts, pool);
  RETURN_IF_ERROR(data);
  scatter_piece(piece, data->data(), memory);
  return {};
}

}  // namespace

SnapshotReader::SnapshotReader(Context& context, std::shared_ptr<const ContainerState> container,
                               uint64_t pin)
    : context_(context), container_(std::move(container)), pin_(pin) {}

SnapshotReader::~SnapshotReader() {
  if (pin_ == 0 || is_release_confirmed_) return;
  context_.dispatcher.post([&context = context_, container = container_->id, pin = pin_] {
    context.cleanup.spawn(release_abandoned_pin(context, container, pin));
  });
}

ContainerIdentity SnapshotReader::get_container_identity() const {
  return {context_.options.cluster_id, container_->id};
}

Task<Status> SnapshotReader::release() {
  is_released_ = true;
  if (pin_ == 0 || is_release_confirmed_) co_return Status();
  CO_RETURN_IF_ERROR(co_await context_.dispatcher.call(
      release_pin(context_, container_->id, pin_, context_.options.unreachable_timeout)));
  is_release_confirmed_ = true;
  co_return Status();
}

Task<Status> SnapshotReader::renew(std::optional<std::chrono::milliseconds> time_to_live) const {
  CO_RETURN_IF_ERROR(check_held());
  CO_RETURN_IF_ERROR(validate_timeout("time_to_live", time_to_live));
  if (pin_ == 0) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the snapshot of epoch {} has no pin of its own to renew", epoch_);
  }
  wire::Message request;
  wire::RenewPinRequest& body = *request.mutable_renew_pin();
  body.set_container(container_->id.value);
  body.set_pin(pin_);
  body.set_client_id(context_.options.process.client_id());
  if (time_to_live) body.set_time_to_live_ms(static_cast<uint64_t>(time_to_live->count()));
  co_return get_status(co_await context_.dispatcher.call(
      context_.monitor.call(std::move(request), wire::Message::kEmpty)));
}

Status SnapshotReader::check_held() const {
  if (!is_released_) return {};
  return make_error(ErrorCode::kSnapshotReleased, "the snapshot of epoch {} was released", epoch_);
}

ReadTarget SnapshotReader::make_target(const ObjectId& object) const {
  return {.container = container_->id,
          .layout = container_->layout,
          .epoch = epoch_,
          .object = object,
          .grid = {.data_count = container_->layout.data_count}};
}

template <typename Read>
std::invoke_result_t<Read, ReadTarget> SnapshotReader::read_object(std::string_view name,
                                                                   ObjectId id, Read read) const {
  ReadTarget target = make_target(id);
  target.has_unchecked_names = true;
  auto result = co_await read(target);
  if (result.status().code() != ErrorCode::kDataLost) co_return result;
  target.has_unchecked_names = false;
  result = co_await read(target);
  CO_RETURN_IF_ERROR(result);
  // A name that is known now was known to every loss that the read has met.
  CO_RETURN_IF_ERROR(co_await read_object_state(
      context_, context_.dispatcher, {container_->id, container_->layout, epoch_}, name));
  co_return result;
}

Task<Result<ReadableObject>> SnapshotReader::open_object(std::string_view name) const {
  CO_RETURN_IF_ERROR(check_held());
  CO_RETURN_IF_ERROR(validate_name("object name", name));
  if (epoch_ != 0) {
    Result<ObjectState> state =
        co_await catalog_reader_.find_object(context_, context_.dispatcher, container_->catalog,
                                             {container_->id, container_->layout, epoch_}, name);
    CO_RETURN_IF_ERROR(state);
    if (state->exists) {
      co_return ReadableObject{get_object_id(name), std::move(state->array), std::string(name),
                               state->write_epoch, state->has_rotated_cells};
    }
  }
  co_return make_error(ErrorCode::kNotFound, "object {} does not exist at epoch {}",
                       quote_text(name), epoch_);
}

Task<Result<ReadableObject>> SnapshotReader::open_array(std::string_view name) const {
  Result<ReadableObject> object = co_await open_object(name);
  if (!object.is_ok() || object->array) co_return object;
  co_return make_error(ErrorCode::kConflict, "object {} is a key-value object, not an array",
                       quote_text(name));
}

Task<Result<ReadableObject>> SnapshotReader::open_key_value(std::string_view name) const {
  Result<ReadableObject> object = co_await open_object(name);
  if (!object.is_ok() || !object->array) co_return object;
  co_return make_error(ErrorCode::kConflict, "object {} is an array, not a key-value object",
                       quote_text(name));
}

Task<Result<EpochNumber>> SnapshotReader::get_write_epoch(std::string_view name) const {
  const Result<ReadableObject> object = co_await open_object(name);
  CO_RETURN_IF_ERROR(object);
  co_return object->write_epoch;
}

Task<Result<Page<KeyValuePair>>> SnapshotReader::list_page(ReadTarget target,
                                                           ListOptions options) const {
  CO_RETURN_IF_ERROR(check_held());
  CO_RETURN_IF_ERROR(validate_size("prefix", options.prefix, kMaxKeyBytes));
  CO_RETURN_IF_ERROR(validate_size("start_key", options.start_key, kMaxKeyBytes));
  if (options.limit == 0) co_return make_error(ErrorCode::kInvalidArgument, "limit is 0");
  if (epoch_ == 0) co_return Page<KeyValuePair>();
  if (target.object != kCatalogObject) {
    co_return co_await context_.dispatcher.call(
        list_key_page(context_, target, target.layout.list_groups(), options));
  }
  co_return co_await list_complete_catalog_page(context_, context_.dispatcher, target, options);
}

Task<Result<Page<ObjectInfo>>> SnapshotReader::list_objects(ListOptions options) const try {
  options.include_values = true;
  auto entries = co_await list_page(make_target(kCatalogObject), std::move(options));
  CO_RETURN_IF_ERROR(entries);
  Page<ObjectInfo> page{.next_start_key = std::move(entries->next_start_key)};
  for (KeyValuePair& entry : entries->entries) {
    CO_RETURN_IF_ERROR(check_memory_reserve());
    auto spec = decode_catalog_entry(entry.key, entry.value);
    CO_RETURN_IF_ERROR(spec);
    page.entries.push_back({std::move(entry.key), *std::move(spec)});
  }
  co_return page;
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Result<std::vector<KeyValuePair>>> SnapshotReader::list_attributes(
    ReadTarget target, std::string_view object_name) const try {
  if (epoch_ == 0) co_return std::vector<KeyValuePair>();
  const std::vector groups{get_catalog_group(object_name, container_->layout)};
  const auto list = [&](const ReadTarget& listed) {
    return list_all_keys(context_, listed, groups);
  };
  if (!object_name.empty()) co_return co_await context_.dispatcher.call(list(target));
  co_return co_await list_complete_names(context_, context_.dispatcher, target, list);
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Result<Attributes>> SnapshotReader::get_attributes(std::string_view object_name) const try {
  CO_RETURN_IF_ERROR(check_held());
  if (!object_name.empty()) CO_RETURN_IF_ERROR(co_await open_object(object_name));
  const ObjectId id = get_attribute_object_id(object_name);
  const auto read = [&](const ReadTarget& target) { return list_attributes(target, object_name); };
  const auto values =
      co_await (object_name.empty() ? read(make_target(id)) : read_object(object_name, id, read));
  CO_RETURN_IF_ERROR(values);
  Attributes attributes;
  for (const auto& [name, value] : *values) {
    Result<Attribute> attribute = decode_attribute(name, value);
    CO_RETURN_IF_ERROR(attribute);
    attributes.emplace(name, *std::move(attribute));
  }
  co_return attributes;
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Result<ReadablePage>> SnapshotReader::list_readable_entries(
    ObjectId object, ListOptions options, std::optional<std::string> attribute_owner) const {
  CO_RETURN_IF_ERROR(check_held());
  std::optional<GroupId> group;
  if (attribute_owner) {
    group = get_catalog_group(*attribute_owner, container_->layout);
  }
  co_return co_await list_readable_page(context_, context_.dispatcher, make_target(object), group,
                                        std::move(options));
}

Task<Status> SnapshotReader::read(const ReadableObject& array, const Selection& selection,
                                  const MutableMemoryView& destination) const {
  const auto read = [&](const ReadTarget& target) {
    return read_pieces(target, array, selection, destination,
                       /*should_always_fill=*/true);
  };
  co_return (co_await read_object(array.name, array.id, read)).status();
}

Task<Result<bool>> SnapshotReader::read_if_written(const ReadableObject& array,
                                                   const Selection& selection,
                                                   const MutableMemoryView& destination) const {
  return read_object(array.name, array.id, [&](const ReadTarget& target) {
    return read_pieces(target, array, selection, destination,
                       /*should_always_fill=*/false);
  });
}

// Returns whether it has filled `destination`.
Task<Result<bool>> SnapshotReader::read_pieces(ReadTarget target, const ReadableObject& array,
                                               const Selection& selection,
                                               const MutableMemoryView& destination,
                                               bool should_always_fill) const try {
  CO_RETURN_IF_ERROR(check_held());
  const ObjectId object = target.object;
  const ArraySpec& spec = array.array.value();
  const auto splitter = split_selection(spec, selection, MemoryLayout(destination));
  CO_RETURN_IF_ERROR(splitter);

  std::unordered_map<uint64_t, ChunkPiece> pieces;
  uint64_t piece_count = 0;
  const auto source = [&](ReadItem& item) {
    ChunkPiece piece;
    if (!(*splitter)->get_next_piece(piece)) return false;
    item.group = get_group(object, piece.key, container_->layout);
    item.key = std::exchange(piece.key, {});
    item.region = std::exchange(piece.region, {});
    item.byte_count = piece.byte_count;
    pieces.emplace(piece_count++, std::move(piece));
    return true;
  };
  BufferPool& pool = context_.runtime.get_buffer_pool();
  bool should_fill = should_always_fill;
  const auto sink = [&](uint64_t number, const ItemData& data) {
    should_fill |= data.is_present;
    if (!should_fill) return Status();
    return store_piece(pieces.extract(number).mapped(), data.parts, destination.data, pool);
  };
  target.fill_value = spec.fill_value;
  target.grid = make_chunk_grid(spec, target.layout.data_count, array.has_rotated_cells);
  target.omits_lost_bytes = array.omits_lost_bytes;
  // Such a read shares no record with a neighbour's, and every rank may be making it.
  const auto* slab = std::get_if<Hyperslab>(&selection);
  if (slab != nullptr && slab->count == spec.shape) target.policy = ReplicaPolicy::kSpread;
  CO_RETURN_IF_ERROR(
      co_await context_.reads.read_items(context_.dispatcher, std::move(target), source, sink));
  if (!should_fill) co_return false;
  const RegionData no_data;
  for (const auto& [number, piece] : pieces) {
    const std::string region = encode_region({{0, piece.byte_count}});
    CO_RETURN_IF_ERROR(store_piece(
        piece, {region, piece.byte_count, spec.fill_value, {&no_data, 1}}, destination.data, pool));
  }
  co_return true;
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Status> SnapshotReader::run_reads(std::vector<Task<Status>> reads) const {
  std::ranges::reverse(reads);
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(reads.size(), kMaxConcurrentReadCount)) {
    workers.push_back(run_next_reads(reads));
  }
  co_return co_await context_.dispatcher.call(wait_for_success(std::move(workers)));
}

Task<Result<SnapshotReader::Values>> SnapshotReader::get_many(
    const ReadableObject& object, std::span<const std::string> keys) const {
  return read_object(object.name, object.id,
                     [this, keys](const ReadTarget& target) { return read_values(target, keys); });
}

Task<Result<SnapshotReader::Values>> SnapshotReader::read_values(
    ReadTarget target, std::span<const std::string> keys) const try {
  CO_RETURN_IF_ERROR(check_held());
  const ObjectId object = target.object;
  for (const std::string& key : keys) CO_RETURN_IF_ERROR(validate_key(key));
  size_t key_index = 0;
  const auto source = [&](ReadItem& item) {
    if (key_index == keys.size()) return false;
    item.key = keys[key_index++];
    item.group = get_group(object, item.key, container_->layout);
    return true;
  };
  Values values(keys.size());
  const auto sink = [&](uint64_t number, const ItemData& data) {
    return data.decode_value(values[number]);
  };
  if (keys.size() <= kMaxSpreadKeyCount) target.policy = ReplicaPolicy::kSpread;
  CO_RETURN_IF_ERROR(
      co_await context_.reads.read_items(context_.dispatcher, std::move(target), source, sink));
  co_return values;
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Task<Result<Page<KeyValuePair>>> SnapshotReader::list_keys(const ReadableObject& object,
                                                           ListOptions options) const {
  return read_object(object.name, object.id,
                     [this, options = std::move(options)](const ReadTarget& target) {
                       return list_page(target, options);
                     });
}

}  // namespace epochstore::client
