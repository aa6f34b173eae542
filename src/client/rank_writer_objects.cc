// How a rank requires, resizes and deletes objects, and updates their attributes.
#include <fmt/ranges.h>

#include <algorithm>

#include "client/array/object_metadata.h"
#include "client/context.h"
#include "client/epoch/rank_buffer.h"
#include "client/rank_writer.h"
#include "client/session/active_run.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"

namespace epochstore::client {
namespace {

RankWriter::Object make_object(std::string_view name, std::optional<ArraySpec> array,
                               EpochNumber absent_at = 0, bool has_rotated_cells = false) {
  return std::make_shared<WritableObject>(std::string(name), get_object_id(name), std::move(array),
                                          absent_at, has_rotated_cells);
}

// Sets the fields of `spec` that a request can omit, and that `requested` has.
void adopt_requested_options(const ArraySpec& requested, ArraySpec& spec) {
  if (requested.data_type != spec.data_type || requested.shape != spec.shape) return;
  if (!requested.chunk_shape.empty()) spec.chunk_shape = requested.chunk_shape;
  if (requested.fill_value.size() == spec.element_bytes) spec.fill_value = requested.fill_value;
  if (!requested.dimension_names.empty()) spec.dimension_names = requested.dimension_names;
  if (requested.compression) spec.compression = requested.compression;
}

void adopt_stored_options(std::optional<ArraySpec> stored, ArraySpec& spec) {
  if (!stored || stored->shape.size() != spec.shape.size()) return;
  stored->shape = spec.shape;  // The rank may have resized the array.
  adopt_requested_options(*stored, spec);
}

Status make_missing_object_error(std::string_view name, EpochNumber epoch) {
  return make_error(ErrorCode::kNotFound, "object {} does not exist in epoch {}", quote_text(name),
                    epoch);
}

}  // namespace

Task<Result<RankWriter::Object>> RankWriter::find_object(std::string_view name) {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(validate_name("object name", name));
  if (const RankCatalog::Entry* entry = catalog_.find_entry(name)) co_return entry->object;
  co_return co_await find_stored_object(name, /*needs_spec=*/false);
}

// The timeout would end the model, and with it all work since its last checkpoint.
Task<Result<RankWriter::Object>> RankWriter::wait_for_stored_object(std::string_view name) {
  while (true) {
    Result<Object> object = co_await find_stored_object(name, /*needs_spec=*/true);
    if (object.status().code() != ErrorCode::kTimeout || !is_discarding_updates()) co_return object;
    const Response info = co_await context_.dispatcher.call(
        fetch_container_info(context_.monitor, session_->epoch->container->id));
    if (!info.is_ok()) co_return info.status();
    context_.runtime.log(LogLevel::kWarning,
                         "array {} of the aborted checkpoint {} waits for its specification: {}",
                         quote_text(name), get_epoch(), object.status().to_string());
  }
}

Task<Result<RankWriter::Object>> RankWriter::find_stored_object(std::string_view name,
                                                                bool needs_spec) {
  CO_RETURN_IF_ERROR(check_memory_reserve());
  // An outdated specification would make a request conflict, so only open_array() uses one.
  const auto find_last_known = [&]() -> Object {
    if (!needs_spec || !has_lookup_timed_out_ || !is_discarding_updates()) return nullptr;
    const auto known = session_->epoch->catalog_at_abort.find_last_known(name);
    return known && known->exists ? make_object(name, known->array) : nullptr;
  };
  if (Object object = find_last_known()) co_return object;
  const EpochNumber min_epoch = session_->epoch->container->observed_epoch;
  Result<ObjectState> state =
      co_await catalog_.look_up_object(name, needs_spec || !is_discarding_updates());
  if (!is_writable()) co_return co_await get_closed_error();
  if (state.status().code() == ErrorCode::kTimeout) {
    CO_RETURN_IF_ERROR(co_await discard_updates_on_timeout(state.status()));
    has_lookup_timed_out_ = true;
    const EpochSession& session = *session_->epoch;
    if (auto cached =
            session.catalog_at_abort.find_object(name, session.container->observed_epoch)) {
      state = *std::move(cached);
    } else if (Object object = find_last_known()) {
      co_return object;
    }
  }
  if (!state.is_ok() && state.status().code() != ErrorCode::kInterrupted && !needs_spec &&
      is_discarding_updates()) {
    co_return Object();
  }
  CO_RETURN_IF_ERROR(state);
  if (state->exists) {
    co_return make_object(name, std::move(state->array), state->absent_at,
                          state->has_rotated_cells);
  }
  catalog_.record_absence(name, {std::max(min_epoch, state->absent_at), state->may_have_remains});
  co_return Object();
}

// The earlier data may have had any data type and chunk grid, so all of it counts as lost.
Task<Status> RankWriter::redefine_lost_object(const Object& object) {
  const Result<bool> is_known = co_await catalog_.is_name_known(object->name);
  if (!is_writable()) co_return co_await get_closed_error();
  if (!is_known.is_ok()) co_return co_await discard_updates_on_timeout(is_known.status());
  PartialUpdateGuard guard(*this);
  CO_RETURN_IF_ERROR(co_await add_tombstones(
      {object->name, object->id}, {.kind = RecordKind::kLostKeys, .object = object->id}));
  // `loss accept` has marked the lost attributes of the known names only.
  if (!*is_known) {
    buffer_->add_record(
        get_catalog_group(object->name, layout_),
        {.kind = RecordKind::kLostKeys, .object = get_attribute_object_id(object->name)});
  }
  RankCatalog::Entry& entry = catalog_.add_entry(object);
  entry.replaces_any_base = true;
  entry.expects_no_object = true;
  guard.dismiss();
  co_return Status();
}

// The tombstones would also erase what an overlapping epoch writes under `name`, so they are sent
// only if a loss requires them, and that epoch then makes this one abort.
Task<Status> RankWriter::erase_remaining_records(std::string_view name) {
  if (is_discarding_updates()) co_return Status();
  if (!catalog_.get_absence(name).may_have_remains) {
    if (!session_->epoch->container->has_accepted_loss) co_return Status();
    const Status status =
        co_await context_.dispatcher.call(catalog_.check_for_loss_markers(std::string(name)));
    if (!is_writable()) co_return co_await get_closed_error();
    if (status.code() != ErrorCode::kDataLost)
      co_return co_await discard_updates_on_timeout(status);
  }
  CO_RETURN_IF_ERROR(co_await delete_object(name));
  catalog_.find_entry(name)->expects_no_object = true;
  co_return Status();
}

Task<Result<RankWriter::Object>> RankWriter::require_object(std::string_view name,
                                                            std::optional<ArraySpec> requested) {
  std::optional<ArraySpec> completed;
  if (requested) {
    Result<ArraySpec> spec = complete_array_spec(*requested, layout_.group_count);
    CO_RETURN_IF_ERROR(spec);
    completed = *std::move(spec);
  }
  Result<Object> object = co_await find_object(name);
  const bool exists = object.is_ok() && *object;
  const bool should_rotate_cells =
      completed && layout_.data_count != 1 && session_->epoch->container->allows_rotated_cells;
  if (exists) {
    // Without servers, an earlier call may have assumed defaults for the fields that it omitted.
    if (auto& spec = (*object)->array; requested && spec && is_discarding_updates()) {
      adopt_requested_options(*requested, *spec);
    }
    CO_RETURN_IF_ERROR(check_compatible(name, requested, (*object)->array));
  } else if (object.status().code() == ErrorCode::kDataLost) {
    object = make_object(name, std::move(completed), 0, should_rotate_cells);
    CO_RETURN_IF_ERROR(co_await redefine_lost_object(*object));
  } else {
    CO_RETURN_IF_ERROR(object);
    if (!catalog_.find_entry(name)) CO_RETURN_IF_ERROR(co_await erase_remaining_records(name));
    *object = make_object(name, std::move(completed), catalog_.get_absence(name).absent_at,
                          should_rotate_cells);
    (*object)->is_spec_assumed = requested && is_discarding_updates() &&
                                 !catalog_.find_entry(name) && !catalog_.is_known_absent(name);
  }
  RankCatalog::Entry& entry = catalog_.add_entry(*object);
  entry.is_required = true;
  entry.is_created |= !exists;
  if (!exists) session_->adds_data.store(true, std::memory_order_relaxed);
  catalog_.declare_object(**object);
  co_return object;
}

Task<Result<RankWriter::Object>> RankWriter::require_array(std::string_view name,
                                                           const ArraySpec& spec) {
  return require_object(name, spec);
}

Task<Result<RankWriter::Object>> RankWriter::require_key_value(std::string_view name) {
  return require_object(name, std::nullopt);
}

Task<Result<RankWriter::Object>> RankWriter::open_array(std::string_view name) {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(validate_name("object name", name));
  const RankCatalog::Entry* const entry = catalog_.find_entry(name);
  Result<Object> object = entry ? entry->object : nullptr;
  if (!entry) object = co_await wait_for_stored_object(name);
  CO_RETURN_IF_ERROR(object);
  if (!*object) co_return make_missing_object_error(name, get_epoch());
  if (!(*object)->array) {
    co_return make_error(ErrorCode::kConflict, "object {} is a key-value object, not an array",
                         quote_text(name));
  }
  catalog_.add_entry(*object);
  co_return object;
}

Task<Status> RankWriter::fetch_spec(WritableObject& array) {
  if (!array.is_spec_assumed) co_return Status();
  if (!is_writable()) co_return co_await get_closed_error();
  const Result<Object> stored = co_await wait_for_stored_object(array.name);
  CO_RETURN_IF_ERROR(stored);
  if (*stored) adopt_stored_options((*stored)->array, array.array.value());
  array.is_spec_assumed = false;
  co_return Status();
}

Task<Result<std::vector<ObjectInfo>>> RankWriter::list_objects() {
  if (!is_writable()) co_return co_await get_closed_error();
  if (has_lookup_timed_out_ && is_discarding_updates()) {
    if (auto known = catalog_.list_last_known_objects()) co_return *std::move(known);
  }
  auto objects = co_await catalog_.list_objects();
  if (!is_writable()) co_return co_await get_closed_error();
  if (objects.status().code() == ErrorCode::kTimeout) {
    CO_RETURN_IF_ERROR(co_await discard_updates_on_timeout(objects.status()));
    has_lookup_timed_out_ = true;
    if (auto known = catalog_.list_last_known_objects()) co_return *std::move(known);
  }
  co_return objects;
}

Task<Status> RankWriter::add_tombstones(const WritableObject& object, Record tombstone) {
  // Apart from its own rank's records, a tombstone erases the same whichever rank sends it.
  const std::string spec = encode_object_spec(object.array).SerializeAsString();
  const bool is_first = session_->epoch->catalog.claim_record(
      make_record_identity(tombstone.kind, {object.name, spec, tombstone.region}));
  if (!is_first && !object.has_records) co_return Status();
  const bool needs_all_groups =
      session_->epoch->container->has_accepted_loss || tombstone.kind == RecordKind::kLostKeys;
  for (const GroupId group :
       list_data_groups(object.id, needs_all_groups ? std::nullopt : object.array, layout_)) {
    if (is_out_of_space()) CO_RETURN_IF_ERROR(co_await wait_for_space());
    buffer_->add_record(group, tombstone);
  }
  co_return Status();
}

Task<Status> RankWriter::clear(WritableObject& array) {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(check_object(array));
  PartialUpdateGuard guard(*this);
  CO_RETURN_IF_ERROR(
      co_await add_tombstones(array, {.kind = RecordKind::kEraseObject, .object = array.id}));
  catalog_.declare_object(array);
  writes_.add_elements(array.name);
  guard.dismiss();
  co_return Status();
}

Task<Status> RankWriter::resize(WritableObject& array, const Shape& shape) {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(check_object(array));
  ArraySpec& spec = array.array.value();
  if (shape.size() != spec.shape.size()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "shape {} must have as many dimensions as the current shape {}", shape,
                         spec.shape);
  }
  ArraySpec resized = spec;
  resized.shape = shape;
  CO_RETURN_IF_ERROR(validate_array_spec(resized));

  if (!std::ranges::equal(shape, spec.shape, std::greater_equal())) {
    const std::string truncation = encode_truncation(shape, spec.chunk_shape, spec.element_bytes);
    PartialUpdateGuard guard(*this);
    CO_RETURN_IF_ERROR(co_await add_tombstones(
        array, {.kind = RecordKind::kTruncate, .object = array.id, .region = truncation}));
    guard.dismiss();
  }
  catalog_.declare_object(array);
  if (resized.shape != spec.shape) writes_.add_elements(array.name);
  spec.shape = std::move(resized.shape);
  session_->epoch->catalog.update_spec(array.name, array.array);
  co_return Status();
}

Task<Status> RankWriter::delete_object(std::string_view name) {
  Result<Object> found = co_await find_object(name);
  if (found.status().code() == ErrorCode::kDataLost) found = Object();
  CO_RETURN_IF_ERROR(found);
  if (!*found && catalog_.find_entry(name)) co_return Status();
  // An earlier epoch that is still undecided can create the object, with any chunk grid. The
  // tombstones of a key-value object go to every group.
  const Object object =
      *found ? *found : make_object(name, std::nullopt, catalog_.get_absence(name).absent_at);

  PartialUpdateGuard guard(*this);
  CO_RETURN_IF_ERROR(
      co_await add_tombstones(*object, {.kind = RecordKind::kEraseObject, .object = object->id}));
  const GroupId group = get_catalog_group(name, layout_);
  const ObjectId attributes = get_attribute_object_id(name);
  buffer_->add_record(group, {.kind = RecordKind::kEraseObject, .object = attributes});
  writes_.add_deletion(name);
  catalog_.record_deletion(*object, /*was_found=*/*found != nullptr);
  guard.dismiss();
  co_return Status();
}

Task<Status> RankWriter::update_attribute(std::string_view object_name, Record record) {
  if (!is_writable()) co_return co_await get_closed_error();
  CO_RETURN_IF_ERROR(validate_name("attribute name", record.key));
  const size_t field_bytes = record.key.size() + record.payload.size();
  CO_RETURN_IF_ERROR(context_.write_buffer.validate_record(field_bytes));
  if (!object_name.empty()) {
    const Result<Object> object = co_await find_object(object_name);
    CO_RETURN_IF_ERROR(object);
    if (!*object && is_discarding_updates()) co_return Status();
    if (!*object) co_return make_missing_object_error(object_name, get_epoch());
    catalog_.add_entry(*object);
    catalog_.declare_object(**object);
  }
  context_.write_buffer.announce_record(field_bytes);
  PartialUpdateGuard guard(*this);
  if (is_out_of_space()) CO_RETURN_IF_ERROR(co_await wait_for_space());
  writes_.add_attribute(object_name, record.key);
  if (record.kind == RecordKind::kPut) session_->adds_data.store(true, std::memory_order_relaxed);
  record.object = get_attribute_object_id(object_name);
  buffer_->add_record(get_catalog_group(object_name, layout_), record);
  guard.dismiss();
  co_return Status();
}

Task<Status> RankWriter::set_attribute(std::string_view object_name, std::string_view name,
                                       const Attribute& value) {
  const Result<std::string> payload = encode_attribute(value);
  CO_RETURN_IF_ERROR(payload);
  co_return co_await update_attribute(object_name,
                                      {.kind = RecordKind::kPut, .key = name, .payload = *payload});
}

Task<Status> RankWriter::delete_attribute(std::string_view object_name, std::string_view name) {
  return update_attribute(object_name, {.kind = RecordKind::kDeleteKey, .key = name});
}

}  // namespace epochstore::client
