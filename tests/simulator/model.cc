#include "simulator/model.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <set>

#include "common/error.h"
#include "protocol/data/catalog.h"

namespace epochstore::simulation {
namespace {

using Kind = Operation::Kind;

// The net effect of one rank on one object. An empty value is a punch or a deletion.
struct RankUpdates {
  std::optional<ObjectSpec> spec;  // Empty if the rank's last declaration was a deletion.
  std::map<Coordinates, std::optional<std::string>> elements;
  std::map<std::string, std::optional<std::string>> values;
  std::map<std::string, std::optional<std::string>> attributes;
};

template <typename Map>
void erase_elements_outside(Map& elements, const Shape& shape) {
  std::erase_if(elements, [&](const auto& element) {
    for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
      if (element.first[dimension] >= shape[dimension]) return true;
    }
    return false;
  });
}

void add_operation(RankUpdates& updates, const Operation& operation) {
  switch (operation.kind) {
    case Kind::kDeclare:
    case Kind::kOpenArray:
      updates.spec = operation.spec;
      break;
    case Kind::kWrite:
    case Kind::kPunch: {
      const ArraySpec& spec = updates.spec.value().value();
      size_t offset = 0;
      for (const Coordinates& coordinates : expand_selection(operation.selection, spec.shape)) {
        auto& element = updates.elements[coordinates];
        element.reset();
        if (operation.kind == Kind::kWrite)
          element = operation.data.substr(offset, spec.element_bytes);
        offset += spec.element_bytes;
      }
      break;
    }
    case Kind::kClear:
      updates.elements.clear();
      break;
    case Kind::kResize:
      updates.spec = operation.spec;
      erase_elements_outside(updates.elements, operation.spec.value().shape);
      break;
    case Kind::kDeleteObject:
      updates = {};
      break;
    case Kind::kPut:
      updates.values[operation.key] = operation.data;
      break;
    case Kind::kDeleteKey:
      updates.values[operation.key].reset();
      break;
    case Kind::kSetAttribute:
      updates.attributes[operation.key] = operation.data;
      break;
    case Kind::kDeleteAttribute:
      updates.attributes[operation.key].reset();
      break;
  }
}

template <typename Key>
void merge_updates(std::map<Key, std::string>& target,
                   const std::map<Key, std::optional<std::string>>& updates) {
  for (const auto& [key, value] : updates) {
    if (value) {
      target[key] = *value;
    } else {
      target.erase(key);
    }
  }
}

// Returns null if the object does not exist after the epoch.
Result<std::shared_ptr<const ObjectState>> apply_to_object(
    const std::string& name, const ObjectState* base,
    const std::vector<OperationList>& operations_by_rank) {
  ObjectState object = base ? *base : ObjectState();
  std::vector<RankUpdates> updates_by_rank;
  // Deletions and shrinks of all ranks apply to earlier epochs before any write of this one does.
  for (const OperationList& operations : operations_by_rank) {
    const bool has_only_opened = std::ranges::all_of(operations, [&](const Operation& operation) {
      return operation.object != name || operation.kind == Kind::kOpenArray;
    });
    if (has_only_opened) continue;
    RankUpdates& updates = updates_by_rank.emplace_back();
    bool is_first = true;
    for (const Operation& operation : operations) {
      if (operation.object != name) continue;
      if (is_first && !base && operation.kind == Kind::kOpenArray) {
        return make_error(ErrorCode::kConflict, "object {} was opened, but does not exist", name);
      }
      if (std::exchange(is_first, false) && base && operation.kind != Kind::kDeleteObject &&
          !name.empty() && operation.spec != base->spec) {
        return make_error(ErrorCode::kConflict, "object {} was declared as {}, but it is {}", name,
                          describe_object_spec(operation.spec), describe_object_spec(base->spec));
      }
      if (operation.kind == Kind::kDeleteObject) object = {};
      if (operation.kind == Kind::kClear) object.elements.clear();
      if (operation.kind == Kind::kResize && object.spec &&
          object.spec->shape.size() == operation.spec.value().shape.size()) {
        erase_elements_outside(object.elements, operation.spec.value().shape);
      }
      add_operation(updates, operation);
    }
  }

  std::optional<ObjectSpec> spec;
  if (base && updates_by_rank.empty()) spec = base->spec;
  for (const RankUpdates& updates : updates_by_rank) {
    if (spec && updates.spec && *spec != *updates.spec) {
      return make_error(ErrorCode::kConflict, "ranks declared object {} as {} and as {}", name,
                        describe_object_spec(*spec), describe_object_spec(*updates.spec));
    }
    if (updates.spec) spec = updates.spec;
    merge_updates(object.elements, updates.elements);
    merge_updates(object.values, updates.values);
    merge_updates(object.attributes, updates.attributes);
  }
  if (!spec && !name.empty()) return std::shared_ptr<const ObjectState>();
  object.spec = spec.value_or(ObjectSpec());
  return std::make_shared<const ObjectState>(std::move(object));
}

bool is_listed(const std::string& key, const ListOptions& options) {
  return key.starts_with(options.prefix) && key >= options.start_key;
}

Answer read_array(const ObjectState& object, const Query& query) {
  if (!object.spec || object.spec != query.spec) {
    return {format_object_entry(query.object, object.spec)};
  }
  Answer answer;
  for (const Coordinates& coordinates : expand_selection(query.selection, object.spec->shape)) {
    const auto element = object.elements.find(coordinates);
    answer.push_back(element == object.elements.end() ? query.fill_value : element->second);
  }
  return answer;
}

Answer query_object(const ObjectState& object, const Query& query) {
  if (query.kind == Query::Kind::kReadArray) return read_array(object, query);
  Answer answer;
  if (query.kind == Query::Kind::kGetAttributes) {
    for (const auto& [key, value] : object.attributes)
      answer.push_back(format_value_entry(key, value));
  } else if (query.kind == Query::Kind::kGetValues) {
    for (const std::string& key : query.keys) {
      const auto entry = object.values.find(key);
      answer.push_back(entry == object.values.end() ? format_value_entry(key, std::nullopt)
                                                    : format_value_entry(key, entry->second));
    }
  } else {
    for (const auto& [key, value] : object.values) {
      if (!is_listed(key, query.list_options)) continue;
      answer.push_back(format_value_entry(
          key, query.list_options.include_values ? std::string_view(value) : ""));
    }
  }
  return answer;
}

std::string describe_selection(const Selection& selection) {
  if (const auto* list = std::get_if<IndexList>(&selection)) {
    return fmt::format("indexes={}", list->indexes);
  }
  const auto& hyperslab = std::get<Hyperslab>(selection);
  return fmt::format("start={} count={} step={}", hyperslab.start, hyperslab.count, hyperslab.step);
}

}  // namespace

std::vector<Coordinates> expand_selection(const Selection& selection, const Shape& shape) {
  const auto unravel_index = [](uint64_t index, const Shape& extents) {
    Coordinates coordinates(extents.size());
    for (size_t dimension = extents.size(); dimension-- > 0; index /= extents[dimension]) {
      coordinates[dimension] = index % extents[dimension];
    }
    return coordinates;
  };
  std::vector<Coordinates> result;
  if (const auto* list = std::get_if<IndexList>(&selection)) {
    for (const uint64_t index : list->indexes) result.push_back(unravel_index(index, shape));
    return result;
  }
  const auto& hyperslab = std::get<Hyperslab>(selection);
  uint64_t element_count = 1;
  for (const uint64_t count : hyperslab.count) element_count *= count;
  for (uint64_t index = 0; index < element_count; ++index) {
    Coordinates& coordinates = result.emplace_back(unravel_index(index, hyperslab.count));
    for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
      const uint64_t step = hyperslab.step.empty() ? 1 : hyperslab.step[dimension];
      coordinates[dimension] = hyperslab.start[dimension] + coordinates[dimension] * step;
    }
  }
  return result;
}

Result<ContainerState> apply_epoch(const ContainerState& base,
                                   const std::vector<OperationList>& operations_by_rank) {
  std::set<std::string> names;
  for (const OperationList& operations : operations_by_rank) {
    for (const Operation& operation : operations) names.insert(operation.object);
  }
  ContainerState state = base;
  for (const std::string& name : names) {
    const auto object = apply_to_object(name, state[name].get(), operations_by_rank);
    RETURN_IF_ERROR(object);
    state[name] = *object;
    if (!*object) state.erase(name);
  }
  return state;
}

Answer evaluate_query(const ContainerState& state, const Query& query) {
  if (query.kind == Query::Kind::kListObjects) {
    Answer answer;
    for (const auto& [name, object] : state) {
      if (name.empty() || !is_listed(name, query.list_options)) continue;
      answer.push_back(format_object_entry(name, object->spec));
    }
    return answer;
  }
  const auto object = state.find(query.object);
  if (object != state.end()) return query_object(*object->second, query);
  return query.object.empty() ? Answer() : Answer{"no such object"};
}

std::string format_object_entry(std::string_view name, const ObjectSpec& spec) {
  return fmt::format("{}: {}", name, describe_object_spec(spec));
}

std::string format_value_entry(std::string_view key, std::optional<std::string_view> value) {
  return std::string(key).append(value ? "=" : " is absent").append(value.value_or(""));
}

std::string describe_operation(const Operation& operation) {
  static constexpr std::array kNames = {"declare",       "open_array",       "write", "punch",
                                        "resize",        "delete_object",    "put",   "delete_key",
                                        "set_attribute", "delete_attribute", "clear"};
  std::string argument = operation.key;
  if (operation.spec || operation.kind == Kind::kDeclare) {
    argument = describe_object_spec(operation.spec);
  } else if (operation.kind == Kind::kWrite || operation.kind == Kind::kPunch) {
    argument = describe_selection(operation.selection);
  }
  return fmt::format("{} '{}' {} ({} bytes)", kNames.at(static_cast<size_t>(operation.kind)),
                     operation.object, argument.substr(0, 160), operation.data.size());
}

std::string describe_query(const Query& query) {
  static constexpr std::array kNames = {"list_objects", "get_attributes", "read", "get_many",
                                        "list_keys"};
  return fmt::format("{} '{}' {}", kNames.at(static_cast<size_t>(query.kind)), query.object,
                     query.kind == Query::Kind::kReadArray
                         ? describe_selection(query.selection)
                         : fmt::format("prefix='{}' start_key='{}'", query.list_options.prefix,
                                       query.list_options.start_key));
}

}  // namespace epochstore::simulation
