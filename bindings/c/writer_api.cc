#include "conversion.h"
#include "handles.h"

using namespace epochstore;
using namespace epochstore::c_api;

namespace {

template <typename Writer, typename Handle>
Status store_writer(Result<Writer> result, const char* name, std::map<std::string, Handle>& handles,
                    Handle** handle) {
  RETURN_IF_ERROR(result);
  *handle = &handles.insert_or_assign(name, Handle{*std::move(result)}).first->second;
  return {};
}

Status require_array(epochstore_epoch* epoch, const char* name, const epochstore_array_spec* spec,
                     std::optional<bool> compression, epochstore_array_writer** writer) {
  RETURN_IF_NULL(epoch);
  RETURN_IF_NULL(name);
  RETURN_IF_NULL(spec);
  RETURN_IF_NULL(writer);
  Result<ArraySpec> converted = to_array_spec(*spec);
  RETURN_IF_ERROR(converted);
  converted->compression = compression;
  return store_writer(epoch->epoch.require_array(name, *converted), name, epoch->arrays, writer);
}

}  // namespace

epochstore_status epochstore_open_epoch(const epochstore_container* container, uint64_t number,
                                        const epochstore_epoch_options* options,
                                        epochstore_epoch** epoch) {
  return epochstore_open_conditional_epoch(container, number, options, nullptr, epoch);
}

epochstore_status epochstore_open_conditional_epoch(const epochstore_container* container,
                                                    uint64_t number,
                                                    const epochstore_epoch_options* options,
                                                    const epochstore_epoch_conditions* conditions,
                                                    epochstore_epoch** epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(options);
    RETURN_IF_NULL(options->run_id);
    RETURN_IF_NULL(epoch);
    EpochOptions converted{options->run_id, options->rank, options->writer_count,
                           options->independent, to_optional_timeout(options->writer_timeout_ms)};
    if (conditions != nullptr) {
      if (conditions->has_base_epoch) converted.base_epoch = conditions->base_epoch;
      if (conditions->has_read_epoch) converted.read_epoch = conditions->read_epoch;
      converted.overwrite = conditions->overwrite;
      converted.owner_generation = conditions->owner_generation;
    }
    return store_handle(container->container.open_epoch(number, converted), epoch);
  });
}

epochstore_status epochstore_commit(epochstore_epoch* epoch, epochstore_commit_result* result) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    const Result<CommitResult> decision = epoch->epoch.commit();
    if (decision.is_ok() && result != nullptr)
      *result = {decision->epoch, decision->min_copy_count};
    return decision.status();
  });
}

epochstore_status epochstore_commit_async(epochstore_epoch* epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    epoch->pending_commit = epoch->epoch.commit_async();
    return {};
  });
}

epochstore_status epochstore_poll_commit(const epochstore_epoch* epoch, bool* is_ready) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    RETURN_IF_NULL(is_ready);
    if (!epoch->pending_commit) {
      return make_error(ErrorCode::kInvalidArgument, "commit_async was not called on epoch {}",
                        epoch->epoch.get_number());
    }
    *is_ready = epoch->pending_commit->wait_for(std::chrono::nanoseconds::zero());
    return {};
  });
}

epochstore_status epochstore_abort(epochstore_epoch* epoch, const char* reason) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    return reason == nullptr ? epoch->epoch.abort() : epoch->epoch.abort(reason);
  });
}

void epochstore_close_epoch(epochstore_epoch* epoch) { delete epoch; }

epochstore_status epochstore_require_array(epochstore_epoch* epoch, const char* name,
                                           const epochstore_array_spec* spec,
                                           epochstore_array_writer** writer) {
  return run_call([&] { return require_array(epoch, name, spec, std::nullopt, writer); });
}

epochstore_status epochstore_require_array_with_compression(epochstore_epoch* epoch,
                                                            const char* name,
                                                            const epochstore_array_spec* spec,
                                                            bool compression,
                                                            epochstore_array_writer** writer) {
  return run_call([&] { return require_array(epoch, name, spec, compression, writer); });
}

epochstore_status epochstore_open_array_writer(epochstore_epoch* epoch, const char* name,
                                               epochstore_array_writer** writer) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    RETURN_IF_NULL(name);
    RETURN_IF_NULL(writer);
    return store_writer(epoch->epoch.open_array(name), name, epoch->arrays, writer);
  });
}

epochstore_status epochstore_get_writer_spec(epochstore_array_writer* writer,
                                             epochstore_array_spec* spec) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(writer);
    RETURN_IF_NULL(spec);
    const ArraySpec& current = writer->writer.get_spec();
    // An unchanged vector keeps the pointers of earlier calls valid.
    if (auto names = get_dimension_names(current); names != writer->dimension_names) {
      writer->dimension_names = std::move(names);
    }
    *spec = make_spec_view(current, writer->dimension_names);
    return {};
  });
}

epochstore_status epochstore_write_array(epochstore_array_writer* writer,
                                         const epochstore_selection* selection, const void* data,
                                         size_t byte_count, const int64_t* strides) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(writer);
    RETURN_IF_ERROR(to_bytes("data", data, byte_count));
    const Result<Selection> converted = to_selection(selection, writer->writer.get_spec());
    RETURN_IF_ERROR(converted);
    return writer->writer.write(*converted, {data, byte_count, to_strides(strides, *converted)});
  });
}

epochstore_status epochstore_punch_array(epochstore_array_writer* writer,
                                         const epochstore_selection* selection) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(writer);
    const Result<Selection> converted = to_selection(selection, writer->writer.get_spec());
    RETURN_IF_ERROR(converted);
    return writer->writer.punch(*converted);
  });
}

epochstore_status epochstore_clear_array(epochstore_array_writer* writer) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(writer);
    return writer->writer.clear();
  });
}

epochstore_status epochstore_resize_array(epochstore_array_writer* writer, size_t dimension_count,
                                          const uint64_t* shape) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(writer);
    const Result<Shape> converted = to_shape("shape", shape, dimension_count);
    RETURN_IF_ERROR(converted);
    return writer->writer.resize(*converted);
  });
}

epochstore_status epochstore_require_key_value(epochstore_epoch* epoch, const char* name,
                                               epochstore_key_value_writer** writer) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    RETURN_IF_NULL(name);
    RETURN_IF_NULL(writer);
    return store_writer(epoch->epoch.require_key_value(name), name, epoch->key_values, writer);
  });
}

epochstore_status epochstore_put_value(epochstore_key_value_writer* writer, const char* key,
                                       size_t key_bytes, const void* value, size_t value_bytes) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(writer);
    const auto key_view = to_bytes("key", key, key_bytes);
    RETURN_IF_ERROR(key_view);
    const auto value_view = to_bytes("value", value, value_bytes);
    RETURN_IF_ERROR(value_view);
    return writer->writer.put(*key_view, *value_view);
  });
}

epochstore_status epochstore_delete_key(epochstore_key_value_writer* writer, const char* key,
                                        size_t key_bytes) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(writer);
    const auto key_view = to_bytes("key", key, key_bytes);
    RETURN_IF_ERROR(key_view);
    return writer->writer.delete_key(*key_view);
  });
}

epochstore_status epochstore_delete_object(epochstore_epoch* epoch, const char* name) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    RETURN_IF_NULL(name);
    return epoch->epoch.delete_object(name);
  });
}

epochstore_status epochstore_set_attribute(epochstore_epoch* epoch, const char* object_name,
                                           const char* name, epochstore_data_type data_type,
                                           bool is_scalar, const void* data, size_t byte_count) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    RETURN_IF_NULL(object_name);
    RETURN_IF_NULL(name);
    const auto bytes = to_bytes("data", data, byte_count);
    RETURN_IF_ERROR(bytes);
    Attribute value{.is_scalar = is_scalar, .bytes = std::string(*bytes)};
    if (data_type != EPOCHSTORE_TEXT) {
      RETURN_IF_ERROR(store_value(to_data_type(data_type), &value.data_type.emplace()));
    }
    return epoch->epoch.set_attribute(object_name, name, value);
  });
}

epochstore_status epochstore_delete_attribute(epochstore_epoch* epoch, const char* object_name,
                                              const char* name) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    RETURN_IF_NULL(object_name);
    RETURN_IF_NULL(name);
    return epoch->epoch.delete_attribute(object_name, name);
  });
}
