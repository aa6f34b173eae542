#pragma once

#include <set>
#include <string>

#include "archive/dataset_rules.h"
#include "epochstore/status.h"
#include "epochstore/types.h"

// The attributes that make NetCDF readers decode an array as docs/reference/datasets.md specifies.
// The mount uses them, and the Python extension compiles this file for export_netcdf(), so it
// depends on no library.
namespace epochstore::archive {

// What the layout of an imported variable says. Imported attributes keep their values and types,
// except for a marker that the variable's type rounds.
struct ImportedVariable {
  std::set<std::string> attribute_names;
  std::set<std::string> kept_marker_names;  // These are not even rounded.
  bool has_fill_value_of_other_type = false;
};

// Returns the attributes of the variable for the array `spec`. `is_text` selects the type `string`.
// Fails with kInvalidArgument if readers would decode it wrongly with any attributes.
// Markers of byte strings stay in the array's `_Encoding`, whereas readers expect UTF-8.
Result<Attributes> convert_variable_attributes(const ArraySpec& spec, Attributes attributes,
                                               const ImportedVariable& imported, bool is_text);

// xarray decodes a missing time as the reference date, unless `units` has "SINCE" in upper case.
// `time_attributes` includes those that bounds inherit.
void prevent_time_decoding(const Attributes& time_attributes, Attributes& attributes);
// xarray masks 64-bit integers in float64, which rounds them.
void prevent_masking(const MissingValues& markers, DataType type, Attributes& attributes);

// The NetCDF library reads a variable's `_Quantize...` attribute into one `int`, and cannot open a
// file in which that fails.
Status check_quantization_attribute(std::string_view name, const Attribute& value);

// Returns the element that NetCDF readers mask in a variable without a `_FillValue`.
std::string get_default_fill_value(DataType type);

}  // namespace epochstore::archive
