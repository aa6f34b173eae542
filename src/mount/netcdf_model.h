#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "epochstore/status.h"
#include "epochstore/types.h"

// The contents of a NetCDF-4 file. Names are paths: `x` in the group `/ocean` is "ocean/x", and the
// root group is "".
namespace epochstore::mount {

// An enumeration, or the compound type of a complex `data_type`.
struct NetcdfUserType {
  std::string path;
  DataType data_type = DataType::kInt8;
  std::vector<std::pair<std::string, std::string>> members;  // Each has a name and an element.

  bool operator==(const NetcdfUserType&) const = default;
};

struct NetcdfType {
  DataType data_type = DataType::kBytes;  // kBytes is `char`. Never kBool or kFloat16.
  bool is_string = false;
  std::optional<size_t> user_type_index;

  bool operator==(const NetcdfType&) const = default;
};

struct NetcdfAttribute {
  std::string name;
  NetcdfType type;
  std::string elements;  // Each `string` is terminated by NUL.
};

struct NetcdfGroup {
  std::string path;
  std::vector<NetcdfAttribute> attributes;
};

struct NetcdfDimension {
  std::string path;
  uint64_t length = 0;
};

struct NetcdfVariable {
  std::string path;  // Also the name of its array.
  NetcdfType type;
  std::vector<size_t> dimension_indexes;
  std::vector<NetcdfAttribute> attributes;
  bool has_no_fill = false;
  // The values of a `string` variable, each terminated by NUL. HDF5 keeps them among its metadata.
  std::string strings;
  // The error of every read, if the attributes depend on values that are lost.
  Status read_error;
};

// Each list is in the order of definition, and a group precedes its members.
struct NetcdfModel {
  std::vector<NetcdfGroup> groups;
  std::vector<NetcdfUserType> user_types;
  std::vector<NetcdfDimension> dimensions;
  std::vector<NetcdfVariable> variables;
};

// The HDF5 name of a variable starts with this if a dimension that it does not define has its name.
inline constexpr std::string_view kNonCoordinatePrefix = "_nc4_non_coord_";

// Returns the parent's path and the last component.
inline std::pair<std::string, std::string> split_path(const std::string& path) {
  const size_t separator = path.rfind('/');
  if (separator == std::string::npos) return {"", path};
  return {path.substr(0, separator), path.substr(separator + 1)};
}

}  // namespace epochstore::mount
