#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "archive/layout.h"
#include "client/copy/copy_plan.h"

// Presents a snapshot's arrays to Zarr and xarray by the rules of docs/reference/datasets.md.
namespace epochstore::archive {

struct ZarrMetadata {
  struct Array {
    std::string node_name;
    std::string document;
  };
  std::vector<Array> arrays;
  std::string root_document;  // Includes the arrays' documents, as consolidated metadata.
};

// The names of the arrays for which xarray would return wrong values with their stored attributes.
struct DecodingDefects {
  // Times with a missing element, whose dates datetime64[ns] cannot represent. xarray would decode
  // that element as the reference date.
  std::set<std::string> undecodable_times;
  // Integers that xarray would change by masking them in float64; true if one is missing.
  std::map<std::string, bool> rounded_integers;
  // Integers whose product with an integer `scale_factor` exceeds int64, in which xarray would
  // compute it; true if one exceeds the range of uint64 too.
  std::map<std::string, bool> wrapped_products;
};

ZarrMetadata make_zarr_metadata(const client::CopyPlan& plan, const Layout& layout,
                                const DecodingDefects& defects);

// Returns the `units` and `calendar` of each time array, including those that bounds inherit.
std::map<std::string, Attributes> collect_time_attributes(const client::CopyPlan& plan);

// A complex number becomes a pair, a number that is not finite "NaN", "Infinity" or "-Infinity",
// and a byte string that is not UTF-8 its base64 encoding.
nlohmann::json convert_attribute_to_json(const Attribute& attribute);

// The Python package stores NetCDF layouts in reserved attributes, which users are not shown.
inline bool is_reserved_attribute(std::string_view name) {
  return name.starts_with("_epochstore/");
}

// Returns what Zarr shows for the array's unwritten elements: the value of the attribute that marks
// missing values, or else the fill value.
std::string choose_placeholder(const client::PlannedObject& array);

}  // namespace epochstore::archive
