#include "simulator/snapshot_checker.h"

namespace epochstore::simulation {

Task<Status> SnapshotChecker::read_random_object() {
  const auto objects = co_await list_objects({.limit = random_.pick_value({1U, 1000U, 1000U})});
  CO_RETURN_IF_ERROR(objects);
  if (objects->empty() || random_.generate_bool(0.05)) co_return co_await read_attributes("");
  const ObjectInfo& object = random_.pick_element(*objects);
  if (random_.generate_bool(0.1)) co_return co_await read_attributes(object.name);
  if (object.array) co_return co_await read_array(object.name, random_.generate_bool());
  if (random_.generate_bool()) co_return co_await get_random_values(object.name);
  const std::string key = generate_key(random_, environment_.scenario.workload);
  co_return co_await list_keys(object.name, {.prefix = key.substr(0, random_.pick_value({0, 0, 2})),
                                             .start_key = random_.generate_bool(0.3) ? key : "",
                                             .limit = random_.pick_value({2U, 5U, 1000U}) +
                                                      environment_.scenario.workload.key_count / 50,
                                             .include_values = random_.generate_bool(0.7)});
}

Task<Status> SnapshotChecker::read_all_objects() {
  const auto objects = co_await list_objects({});
  CO_RETURN_IF_ERROR(objects);
  for (const ObjectInfo& object : *objects) {
    CO_RETURN_IF_ERROR(co_await read_attributes(object.name));
    if (object.array) {
      CO_RETURN_IF_ERROR(co_await read_array(object.name, true));
    } else {
      CO_RETURN_IF_ERROR(co_await list_keys(object.name, {.include_values = true}));
    }
  }
  co_return co_await read_attributes("");
}

Task<Result<std::vector<ObjectInfo>>> SnapshotChecker::list_objects(ListOptions options) {
  Query query{.kind = Query::Kind::kListObjects, .list_options = options};
  Answer answer;
  std::vector<ObjectInfo> objects;
  while (true) {
    const auto page = co_await snapshot_.list_objects(options);
    CO_RETURN_IF_ERROR(page);
    record_page(page->entries.size(), options);
    for (const ObjectInfo& object : page->entries) {
      answer.push_back(format_object_entry(object.name, object.array));
      objects.push_back(object);
    }
    if (!page->next_start_key) break;
    options.start_key = *page->next_start_key;
  }
  record_read(std::move(query), std::move(answer));
  co_return objects;
}

Task<Status> SnapshotChecker::read_attributes(std::string object_name) {
  const auto attributes = co_await snapshot_.get_attributes(object_name);
  CO_RETURN_IF_ERROR(attributes);
  Answer answer;
  for (const auto& [name, value] : *attributes)
    answer.push_back(format_value_entry(name, value.bytes));
  record_read({.kind = Query::Kind::kGetAttributes, .object = object_name}, std::move(answer));
  co_return Status();
}

Task<Status> SnapshotChecker::read_array(std::string name, bool should_read_all) {
  auto array = co_await snapshot_.open_array(name);
  CO_RETURN_IF_ERROR(array);
  ArraySpec& spec = array->array.value();
  Query query{.kind = Query::Kind::kReadArray,
              .object = name,
              .spec = spec,
              .selection = should_read_all ? select_all_elements(spec.shape)
                                           : generate_selection(random_, spec.shape)};
  if (random_.generate_bool()) spec.fill_value.assign(spec.element_bytes, '!');
  query.fill_value = spec.fill_value;
  std::string bytes(expand_selection(query.selection, spec.shape).size() * spec.element_bytes, '?');
  CO_RETURN_IF_ERROR(
      co_await snapshot_.read(*array, query.selection, {bytes.data(), bytes.size()}));
  Answer answer;
  for (size_t offset = 0; offset < bytes.size(); offset += spec.element_bytes) {
    answer.push_back(bytes.substr(offset, spec.element_bytes));
  }
  record_read(std::move(query), std::move(answer));
  co_return Status();
}

Task<Status> SnapshotChecker::get_random_values(std::string name) {
  const auto object = co_await snapshot_.open_key_value(name);
  CO_RETURN_IF_ERROR(object);
  Query query{.kind = Query::Kind::kGetValues, .object = name};
  query.keys.resize(random_.generate_between(1, 12));
  for (std::string& key : query.keys) key = generate_key(random_, environment_.scenario.workload);
  const auto values = co_await snapshot_.get_many(*object, query.keys);
  CO_RETURN_IF_ERROR(values);
  Answer answer;
  for (size_t index = 0; index < values->size(); ++index) {
    answer.push_back(format_value_entry(query.keys.at(index), (*values)[index]));
  }
  record_read(std::move(query), std::move(answer));
  co_return Status();
}

Task<Status> SnapshotChecker::list_keys(std::string name, ListOptions options) {
  const auto object = co_await snapshot_.open_key_value(name);
  CO_RETURN_IF_ERROR(object);
  Query query{.kind = Query::Kind::kListKeys, .object = name, .list_options = options};
  Answer answer;
  while (true) {
    const auto page = co_await snapshot_.list_keys(*object, options);
    CO_RETURN_IF_ERROR(page);
    record_page(page->entries.size(), options);
    for (const auto& [key, value] : page->entries) answer.push_back(format_value_entry(key, value));
    if (!page->next_start_key) break;
    options.start_key = *page->next_start_key;
  }
  record_read(std::move(query), std::move(answer));
  co_return Status();
}

void SnapshotChecker::record_page(size_t entry_count, const ListOptions& options) {
  ++answer_count_;
  if (entry_count <= options.limit) return;
  environment_.history.report_violation("a page at {} has {} entries; limit is {}", id_,
                                        entry_count, options.limit);
}

void SnapshotChecker::record_read(Query query, Answer answer) {
  ++answer_count_;
  environment_.history.record_read(id_, std::move(query), std::move(answer));
}

}  // namespace epochstore::simulation
