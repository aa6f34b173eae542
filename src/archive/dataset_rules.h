#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "archive/elements.h"
#include "epochstore/types.h"

// The rules of docs/reference/datasets.md for dimension names, time bounds and missing values. The
// Zarr export uses them, and the Python extension compiles this file for xarray and NetCDF, so it
// depends on no library.
namespace epochstore::archive {

using DimensionNames = std::vector<std::string>;

// Returns the dimension names of each array, such that every name has one length. The store does
// not relate the shapes of different arrays, but xarray and NetCDF do. Unlike NetCDF, xarray also
// refuses a dimension that has the name of a scalar, which `avoids_scalar_names` prevents.
std::vector<DimensionNames> assign_dimension_names(std::span<const ObjectInfo> arrays,
                                                   bool avoids_scalar_names);

// The netCDF4 package looks a variable's dimensions up by name, starting in its group, so "g/x"
// hides "x" from "g/u". Returns a new path for each such hiding dimension. `variables` maps paths
// to the paths of dimensions, and `dimensions` also has the unused ones.
std::map<std::string, std::string> rename_hiding_dimensions(
    const std::map<std::string, DimensionNames>& variables, const DimensionNames& dimensions);

// Of a NetCDF group: a JSON object that maps the new names of its dimensions to the stored ones.
inline constexpr const char* kRenamedDimensionsAttribute = "_epochstore_renamed_dimensions";

struct VariableMetadata {
  DimensionNames dimension_names;  // As declared.
  Attributes attributes;
};

struct BoundsLink {
  std::string time_name;
  std::string bounds_name;  // Inherits the `units` and the `calendar` that it lacks.
};

bool has_date_units(const Attributes& attributes);

// Resolves the `bounds` attribute of each array with date units, relative to its NetCDF group.
// Several arrays can name the same bounds, since xarray copies attributes. The first link then has
// precedence, and those with other units or another calendar are omitted.
std::vector<BoundsLink> link_time_bounds(const std::map<std::string, VariableMetadata>& arrays);

inline constexpr const char* kFillValueAttribute = "_FillValue";
inline constexpr const char* kMissingValueAttribute = "missing_value";

struct MissingValues {
  // The elements of the two attributes in the array's data type. Each list is empty unless that
  // type represents all of them.
  std::vector<std::string> fill_values;
  std::vector<std::string> missing_values;
  // The array's own fill_value appears as _FillValue, and is the one element of `fill_values`.
  bool is_fill_value_implied = false;
  // Stands for a missing value, and replaces the unwritten elements.
  std::optional<std::string> marker;
};

// An empty `spec.fill_value` counts as zero.
MissingValues find_missing_values(const ArraySpec& spec, const Attributes& attributes);

// Whether an export must add a `scale_factor` of 1. xarray otherwise returns the missing elements
// of integers with units such as "days" as the minimum of int64, unless it decodes them as
// durations.
bool needs_unit_scale_factor(const ArraySpec& spec, const Attributes& attributes);

// Whether readers must get an integer `scale_factor` as float64. xarray unpacks in its type, which
// has neither fractions nor NaN. For 64-bit integers, the caller must check that float64 rounds no
// product. Those that it cannot check, such as times, keep xarray's error.
bool needs_float_scale_factor(const ArraySpec& spec, const Attributes& attributes);

// With `_Unsigned`, signed elements stand for the unsigned numbers with the same bits, or the
// reverse.
DataType apply_unsigned_attribute(DataType type, const Attributes& attributes);

// Empty if the attribute does not exist.
std::string_view get_text(const Attributes& attributes, const std::string& name);
// Returns the attribute's elements in the data type of `spec`, if that represents all of them.
std::vector<std::string> cast_attribute(const ArraySpec& spec, const Attributes& attributes,
                                        const std::string& name);
// Returns the value of an attribute that has exactly one number.
std::optional<Number> find_scalar_number(const Attributes& attributes, const std::string& name);
// Returns the attribute's strings, or its numbers as elements of its own type.
std::vector<std::string> split_attribute(const Attribute& attribute);

}  // namespace epochstore::archive
