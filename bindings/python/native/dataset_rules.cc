#include "dataset_rules.h"

#include <nanobind/stl/map.h>
#include <nanobind/stl/set.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include "archive/dataset_rules.h"
#include "archive/netcdf_attributes.h"

namespace epochstore::python {
namespace {

namespace nb = nanobind;
using ArrayTuple = std::tuple<std::string, Shape, archive::DimensionNames>;
using AttributeTuples = std::map<std::string, std::tuple<uint8_t, bool, nb::bytes>>;

std::string to_string(const nb::bytes& bytes) { return {bytes.c_str(), bytes.size()}; }

nb::bytes join_elements(const std::vector<std::string>& elements) {
  std::string bytes;
  for (const std::string& element : elements) bytes += element;
  return nb::bytes(bytes.data(), bytes.size());
}

std::vector<archive::DimensionNames> assign_dimension_names(const std::vector<ArrayTuple>& tuples,
                                                            bool avoids_scalar_names) {
  std::vector<ObjectInfo> arrays;
  arrays.reserve(tuples.size());
  for (const auto& [name, shape, dimension_names] : tuples) {
    arrays.push_back({name, ArraySpec{.shape = shape, .dimension_names = dimension_names}});
  }
  return archive::assign_dimension_names(arrays, avoids_scalar_names);
}

Attributes convert_attributes(const AttributeTuples& tuples) {
  Attributes attributes;
  for (const auto& [name, fields] : tuples) {
    const auto& [attribute_type, is_scalar, bytes] = fields;
    attributes[name] = {.is_scalar = is_scalar, .bytes = to_string(bytes)};
    if (attribute_type != 0) attributes[name].data_type = static_cast<DataType>(attribute_type);
  }
  return attributes;
}

std::vector<std::tuple<std::string, std::string>> link_time_bounds(
    const std::vector<std::tuple<std::string, archive::DimensionNames, AttributeTuples>>& tuples) {
  std::map<std::string, archive::VariableMetadata> arrays;
  for (const auto& [name, dimension_names, attributes] : tuples) {
    arrays[name] = {dimension_names, convert_attributes(attributes)};
  }
  std::vector<std::tuple<std::string, std::string>> links;
  for (const archive::BoundsLink& link : archive::link_time_bounds(arrays)) {
    links.emplace_back(link.time_name, link.bounds_name);
  }
  return links;
}

nb::tuple find_missing_values(uint8_t data_type, uint32_t element_bytes,
                              const nb::bytes& fill_value, const AttributeTuples& tuples) {
  const Attributes attributes = convert_attributes(tuples);
  const ArraySpec spec{.data_type = static_cast<DataType>(data_type),
                       .fill_value = to_string(fill_value),
                       .element_bytes = element_bytes};
  const archive::MissingValues values = archive::find_missing_values(spec, attributes);
  return nb::make_tuple(join_elements(values.fill_values), join_elements(values.missing_values),
                        values.is_fill_value_implied, join_elements({values.marker.value_or("")}),
                        archive::needs_float_scale_factor(spec, attributes));
}

AttributeTuples convert_netcdf_attributes(uint8_t data_type, uint32_t element_bytes,
                                          const AttributeTuples& tuples, bool is_text,
                                          const std::set<std::string>& imported_names,
                                          const std::set<std::string>& kept_marker_names,
                                          bool has_fill_value_of_other_type) {
  const auto attributes = archive::convert_variable_attributes(
      {.data_type = static_cast<DataType>(data_type), .element_bytes = element_bytes},
      convert_attributes(tuples), {imported_names, kept_marker_names, has_fill_value_of_other_type},
      is_text);
  if (!attributes.is_ok()) throw nb::value_error(attributes.status().message().c_str());
  AttributeTuples converted;
  for (const auto& [name, value] : *attributes) {
    converted[name] = {static_cast<uint8_t>(value.data_type.value_or(DataType{})), value.is_scalar,
                       nb::bytes(value.bytes.data(), value.bytes.size())};
  }
  return converted;
}

void check_quantization_attributes(const AttributeTuples& tuples) {
  for (const auto& [name, value] : convert_attributes(tuples)) {
    const Status status = archive::check_quantization_attribute(name, value);
    if (!status.is_ok()) throw nb::value_error(status.message().c_str());
  }
}

}  // namespace

void bind_dataset_rules(nb::module_& module) {
  module.def("assign_dimension_names", assign_dimension_names);
  module.def("rename_hiding_dimensions", archive::rename_hiding_dimensions);
  module.attr("RENAMED_DIMENSIONS_ATTRIBUTE") = archive::kRenamedDimensionsAttribute;
  module.def("link_time_bounds", link_time_bounds);
  module.def("convert_netcdf_attributes", convert_netcdf_attributes);
  module.def("check_quantization_attributes", check_quantization_attributes);
  module.def("find_missing_values", find_missing_values);
}

}  // namespace epochstore::python
