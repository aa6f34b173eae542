#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "epochstore/status.h"
#include "epochstore/types.h"

// The documented semantics of a container, element by element. It knows no chunks, groups, regions
// or order keys, so it shares no logic with the system that it checks.
namespace epochstore::simulation {

using ObjectSpec = std::optional<ArraySpec>;  // Empty for a key-value object.
using Coordinates = std::vector<uint64_t>;

// One call of the writer API.
struct Operation {
  enum class Kind : uint8_t {
    kDeclare,    // `spec`
    kOpenArray,  // Fails unless the array exists with `spec`; then equal to kDeclare.
    kWrite,      // `selection`, `data`
    kPunch,      // `selection`
    kResize,     // `spec` has the new shape.
    kDeleteObject,
    kPut,              // `key`, `data`
    kDeleteKey,        // `key`
    kSetAttribute,     // `key`, `data`
    kDeleteAttribute,  // `key`
    kClear,
  };
  Kind kind = Kind::kDeclare;
  std::string object;
  ObjectSpec spec;
  Selection selection;
  std::string key;
  std::string data;
};
using OperationList = std::vector<Operation>;

// One complete read, over all pages.
struct Query {
  enum class Kind : uint8_t {
    kListObjects,  // `list_options`
    kGetAttributes,
    kReadArray,  // `spec` as the reader saw it, `selection`, `fill_value`
    kGetValues,  // `keys`
    kListKeys,   // `list_options`
  };
  Kind kind = Kind::kListObjects;
  std::string object;
  ObjectSpec spec;
  Selection selection;
  std::string fill_value;  // Of this read, which shows whether elements are unwritten.
  std::vector<std::string> keys;
  ListOptions list_options;
};

// The elements or entries that a query returns, in order.
using Answer = std::vector<std::string>;

struct ObjectState {
  ObjectSpec spec;
  std::map<Coordinates, std::string> elements;
  std::map<std::string, std::string> values;
  std::map<std::string, std::string> attributes;
};

// By object name. The empty name holds the container's attributes. Epochs share unchanged objects.
using ContainerState = std::map<std::string, std::shared_ptr<const ObjectState>>;

std::vector<Coordinates> expand_selection(const Selection& selection, const Shape& shape);

// Fails with kConflict if the declarations contradict each other or `base`: such an epoch must
// not commit.
Result<ContainerState> apply_epoch(const ContainerState& base,
                                   const std::vector<OperationList>& operations_by_rank);
Answer evaluate_query(const ContainerState& state, const Query& query);

// Entries of an Answer.
std::string format_object_entry(std::string_view name, const ObjectSpec& spec);
std::string format_value_entry(std::string_view key, std::optional<std::string_view> value);

std::string describe_operation(const Operation& operation);
std::string describe_query(const Query& query);

}  // namespace epochstore::simulation
