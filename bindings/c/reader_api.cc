#include "conversion.h"
#include "handles.h"
#include "protocol/data/catalog.h"

using namespace epochstore;
using namespace epochstore::c_api;

namespace {

// Passes the member `name` of each entry of each page to `callback`.
template <typename Entry, typename GetPage>
Status list_names(GetPage get_page, std::string Entry::* name, std::string_view prefix,
                  epochstore_name_callback callback, void* context) {
  ListOptions options{.prefix = std::string(prefix)};
  while (true) {
    const Result<Page<Entry>> page = get_page(options);
    RETURN_IF_ERROR(page);
    for (const Entry& entry : page->entries) {
      if (!callback(context, (entry.*name).c_str(), (entry.*name).size())) return {};
    }
    if (!page->next_start_key) return {};
    options.start_key = *page->next_start_key;
  }
}

Result<ArrayRead> to_array_read(const epochstore_array_reader* reader,
                                const epochstore_selection* selection, void* data,
                                size_t byte_count, const int64_t* strides) {
  RETURN_IF_NULL(reader);
  RETURN_IF_ERROR(to_bytes("data", data, byte_count));
  Result<Selection> converted = to_selection(selection, reader->reader.get_spec());
  RETURN_IF_ERROR(converted);
  MutableMemoryView destination{data, byte_count, to_strides(strides, *converted)};
  return ArrayRead{reader->reader, *std::move(converted), std::move(destination)};
}

}  // namespace

epochstore_status epochstore_acquire_snapshot(const epochstore_container* container,
                                              const epochstore_snapshot_options* options,
                                              epochstore_snapshot** snapshot) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(snapshot);
    SnapshotOptions converted;
    if (options != nullptr) {
      if (options->epoch != 0) converted.epoch = options->epoch;
      if (options->name != nullptr) converted.name = options->name;
      converted.time_to_live = to_optional_timeout(options->time_to_live_ms);
    }
    return store_handle(container->container.acquire_snapshot(converted), snapshot);
  });
}

epochstore_status epochstore_borrow_snapshot(const epochstore_container* container, uint64_t epoch,
                                             epochstore_snapshot** snapshot) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(container);
    RETURN_IF_NULL(snapshot);
    return store_handle(container->container.borrow_snapshot(epoch), snapshot);
  });
}

epochstore_status epochstore_get_snapshot_epoch(const epochstore_snapshot* snapshot,
                                                uint64_t* epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    RETURN_IF_NULL(epoch);
    *epoch = snapshot->snapshot.get_epoch();
    return {};
  });
}

epochstore_status epochstore_release_snapshot(epochstore_snapshot* snapshot) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    RETURN_IF_ERROR(snapshot->snapshot.release());
    return snapshot->read_queue.drop_unrun_reads();
  });
}

epochstore_status epochstore_renew_snapshot(const epochstore_snapshot* snapshot,
                                            uint64_t time_to_live_ms) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    return snapshot->snapshot.renew(to_optional_timeout(time_to_live_ms));
  });
}

void epochstore_close_snapshot(epochstore_snapshot* snapshot) { delete snapshot; }

epochstore_status epochstore_list_objects(const epochstore_snapshot* snapshot, const char* prefix,
                                          epochstore_name_callback callback, void* context) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    RETURN_IF_NULL(callback);
    return list_names(
        [&](const ListOptions& options) { return snapshot->snapshot.list_objects(options); },
        &ObjectInfo::name, prefix == nullptr ? "" : prefix, callback, context);
  });
}

epochstore_status epochstore_get_write_epoch(const epochstore_snapshot* snapshot, const char* name,
                                             uint64_t* epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    RETURN_IF_NULL(name);
    RETURN_IF_NULL(epoch);
    const Result<EpochNumber> write_epoch = snapshot->snapshot.get_write_epoch(name);
    if (write_epoch.is_ok()) *epoch = *write_epoch;
    return write_epoch.status();
  });
}

epochstore_status epochstore_get_attribute(const epochstore_snapshot* snapshot,
                                           const char* object_name, const char* name,
                                           epochstore_data_type* data_type,
                                           epochstore_buffer* value) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    RETURN_IF_NULL(object_name);
    RETURN_IF_NULL(name);
    RETURN_IF_NULL(data_type);
    RETURN_IF_NULL(value);
    const Result<Attributes> attributes = snapshot->snapshot.get_attributes(object_name);
    RETURN_IF_ERROR(attributes);
    const auto entry = attributes->find(name);
    if (entry == attributes->end()) {
      return make_error(ErrorCode::kNotFound, "object {} has no attribute {}",
                        quote_text(object_name), quote_text(name));
    }
    const Attribute& attribute = entry->second;
    RETURN_IF_ERROR(store_buffer(attribute.bytes, value));
    *data_type = attribute.data_type ? static_cast<epochstore_data_type>(*attribute.data_type)
                                     : EPOCHSTORE_TEXT;
    return {};
  });
}

epochstore_status epochstore_open_array(epochstore_snapshot* snapshot, const char* name,
                                        const epochstore_array_reader** reader) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    RETURN_IF_NULL(name);
    RETURN_IF_NULL(reader);
    const Result<ArrayReader> opened = snapshot->snapshot.open_array(name);
    RETURN_IF_ERROR(opened);
    const MutexLock lock(snapshot->mutex);
    *reader = &snapshot->arrays
                   .try_emplace(name,
                                epochstore_array_reader{
                                    *opened, get_dimension_names(opened->get_spec()), snapshot})
                   .first->second;
    return {};
  });
}

epochstore_status epochstore_get_reader_spec(const epochstore_array_reader* reader,
                                             epochstore_array_spec* spec) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(reader);
    RETURN_IF_NULL(spec);
    *spec = make_spec_view(reader->reader.get_spec(), reader->dimension_names);
    return {};
  });
}

epochstore_status epochstore_read_array(const epochstore_array_reader* reader,
                                        const epochstore_selection* selection, void* data,
                                        size_t byte_count, const int64_t* strides) {
  return run_call([&]() -> Status {
    const Result<ArrayRead> read = to_array_read(reader, selection, data, byte_count, strides);
    RETURN_IF_ERROR(read);
    return read->array.read(read->selection, read->destination);
  });
}

epochstore_status epochstore_queue_read(const epochstore_array_reader* reader,
                                        const epochstore_selection* selection, void* data,
                                        size_t byte_count, const int64_t* strides) {
  return run_call([&]() -> Status {
    Result<ArrayRead> read = to_array_read(reader, selection, data, byte_count, strides);
    RETURN_IF_ERROR(read);
    reader->snapshot->read_queue.add_read(*std::move(read));
    return {};
  });
}

epochstore_status epochstore_run_queued_reads(epochstore_snapshot* snapshot) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    return snapshot->read_queue.run_reads(snapshot->snapshot);
  });
}

epochstore_status epochstore_open_key_value(epochstore_snapshot* snapshot, const char* name,
                                            const epochstore_key_value_reader** reader) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    RETURN_IF_NULL(name);
    RETURN_IF_NULL(reader);
    const Result<KeyValueReader> opened = snapshot->snapshot.open_key_value(name);
    RETURN_IF_ERROR(opened);
    const MutexLock lock(snapshot->mutex);
    *reader =
        &snapshot->key_values.try_emplace(name, epochstore_key_value_reader{*opened}).first->second;
    return {};
  });
}

epochstore_status epochstore_get_value(const epochstore_key_value_reader* reader, const char* key,
                                       size_t key_bytes, epochstore_buffer* value) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(reader);
    RETURN_IF_NULL(value);
    const auto key_view = to_bytes("key", key, key_bytes);
    RETURN_IF_ERROR(key_view);
    const Result<std::string> bytes = reader->reader.get(*key_view);
    RETURN_IF_ERROR(bytes);
    return store_buffer(*bytes, value);
  });
}

epochstore_status epochstore_list_keys(const epochstore_key_value_reader* reader,
                                       const char* prefix, size_t prefix_bytes,
                                       epochstore_name_callback callback, void* context) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(reader);
    RETURN_IF_NULL(callback);
    const auto prefix_view = to_bytes("prefix", prefix, prefix_bytes);
    RETURN_IF_ERROR(prefix_view);
    return list_names([&](const ListOptions& options) { return reader->reader.list_keys(options); },
                      &KeyValuePair::key, *prefix_view, callback, context);
  });
}
