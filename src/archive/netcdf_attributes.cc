#include "archive/netcdf_attributes.h"

#include <algorithm>
#include <cmath>

#include "archive/elements.h"
#include "common/coding.h"
#include "protocol/data/data_types.h"

namespace epochstore::archive {
namespace {

constexpr const char* kScaleFactor = "scale_factor";
constexpr const char* kAddOffset = "add_offset";

template <typename Value>
Attribute make_scalar(DataType type, Value value) {
  Attribute attribute{type};
  append_fixed(attribute.bytes, value);
  return attribute;
}

Attribute join_elements(DataType type, const std::vector<std::string>& elements) {
  Attribute attribute{type, elements.size() == 1};
  for (const std::string& element : elements) attribute.bytes += element;
  return attribute;
}

// xarray converts the elements to the type of a float32 `scale_factor` before it compares them with
// the markers. With an `add_offset`, it converts 32-bit integers to float64.
bool is_masking_inexact(const ArraySpec& spec, DataType factor_type, const Attributes& attributes) {
  const bool is_rounded = spec.data_type == DataType::kFloat64 ||
                          (is_integer(spec.data_type) &&
                           spec.element_bytes >= (attributes.contains(kAddOffset) ? 8 : 4));
  return (factor_type == DataType::kFloat16 || factor_type == DataType::kFloat32) && is_rounded &&
         find_missing_values(spec, attributes).marker.has_value();
}

// xarray unpacks in the type of `scale_factor`.
void widen_scale_factor(const ArraySpec& spec, Attributes& attributes) {
  const std::optional<Number> number = find_scalar_number(attributes, kScaleFactor);
  if (!number) return;
  Attribute& factor = attributes.at(kScaleFactor);
  factor.is_scalar = true;
  const DataType type = factor.data_type.value();
  if (needs_float_scale_factor(spec, attributes) || is_masking_inexact(spec, type, attributes)) {
    factor = make_scalar(DataType::kFloat64, static_cast<double>(number->real()));
    return;
  }
  if (!is_integer(type) || !is_integer(spec.data_type) || attributes.contains(kAddOffset)) {
    return;
  }
  auto [min_element, max_element] = get_range(spec.data_type);
  if (attributes.contains("_Unsigned")) {
    max_element -= min_element;
    min_element = -(max_element + 1) / 2;
  }
  const auto [min_product, max_product] =
      std::minmax({number->real() * min_element, number->real() * max_element});
  if (min_product >= get_range(type).first && max_product <= get_range(type).second) return;
  const bool is_unsigned = min_product >= 0 && max_product > get_range(DataType::kInt64).second;
  const DataType wide_type = is_unsigned ? DataType::kUint64 : DataType::kInt64;
  factor = {wide_type, true, cast_element(type, factor.bytes, wide_type).value_or(factor.bytes)};
}

// xarray cannot open a file that has a marker of a compound type, but masks with a real one.
void replace_complex_markers(DataType type, const MissingValues& markers, Attributes& attributes) {
  std::vector<std::string> parts;
  for (const auto* elements : {&markers.fill_values, &markers.missing_values}) {
    for (const std::string& element : *elements) {
      const Number number = decode_number(type, element);
      const bool is_nan = std::isnan(number.real()) || std::isnan(number.imag());
      if (!is_nan && number.imag() != 0) return;
      const size_t size = element.size() / 2;
      parts.push_back(element.substr(std::isnan(number.imag()) ? size : 0, size));
    }
  }
  if (parts.empty()) return;
  attributes.erase(kFillValueAttribute);
  attributes[kMissingValueAttribute] =
      join_elements(type == DataType::kComplex64 ? DataType::kFloat32 : DataType::kFloat64, parts);
}

// Readers compare a marker of a byte string without its padding.
Attribute join_text_markers(bool is_scalar, const std::vector<std::string>& elements) {
  Attribute marker{DataType::kBytes, is_scalar};
  for (const std::string& element : elements) {
    marker.bytes += element.substr(0, element.find_last_not_of('\0') + 1);
    if (!is_scalar) marker.bytes += '\0';
  }
  return marker;
}

// Readers compare by value, and 1e20 differs in float32 and float64.
void convert_markers(const ArraySpec& spec, const MissingValues& markers,
                     const ImportedVariable& imported, Attributes& attributes) {
  const DataType type = spec.data_type;
  for (const auto& [name, elements] : {std::pair(kFillValueAttribute, markers.fill_values),
                                       {kMissingValueAttribute, markers.missing_values}}) {
    if (elements.empty() || imported.kept_marker_names.contains(name)) continue;
    Attribute& attribute = attributes.at(name);
    if (imported.attribute_names.contains(name)) {
      const auto is_exact = [&](const std::string& element, const std::string& stored) {
        const auto value = decode_number(attribute.data_type.value(), stored).real();
        return std::isnan(value) || value == decode_number(type, element).real();
      };
      if (!is_float(type) || std::ranges::equal(elements, split_attribute(attribute), is_exact)) {
        continue;
      }
    }
    attribute = type == DataType::kBytes ? join_text_markers(attribute.is_scalar, elements)
                                         : join_elements(type, elements);
  }
}

// Readers return the elements of a `char` variable as text if it has an `_Encoding`, and otherwise
// as bytes. They return its _FillValue as bytes, and any other attribute as text.
void convert_character_markers(const MissingValues& markers, Attributes& attributes) {
  std::set<std::string> unique(markers.fill_values.begin(), markers.fill_values.end());
  unique.insert(markers.missing_values.begin(), markers.missing_values.end());
  std::vector<std::string> elements(unique.begin(), unique.end());
  if (elements.empty()) return;
  if (get_text(attributes, "_Encoding").empty()) {
    if (elements.size() == 1) {
      attributes[kFillValueAttribute] = join_text_markers(/*is_scalar=*/true, elements);
      return;
    }
    attributes["_Encoding"] = {.bytes = "latin-1"};
    for (std::string& element : elements) element = convert_latin1_to_utf8(element);
  }
  attributes.erase(kFillValueAttribute);
  attributes[kMissingValueAttribute] = join_text_markers(elements.size() == 1, elements);
}

}  // namespace

Result<Attributes> convert_variable_attributes(const ArraySpec& spec, Attributes attributes,
                                               const ImportedVariable& imported, bool is_text) {
  const DataType type = spec.data_type;
  const auto is_imported = [&](const char* name) {
    return imported.attribute_names.contains(name);
  };
  const MissingValues markers = find_missing_values(spec, attributes);
  const bool needs_factor = needs_unit_scale_factor(spec, attributes);
  if (markers.is_fill_value_implied)
    attributes[kFillValueAttribute] = {type, true, spec.fill_value};
  convert_markers(spec, markers, imported, attributes);
  const auto has_imported_marker = [&](const char* name) {
    return is_imported(name) && attributes.contains(name);
  };
  if (type == DataType::kBytes && !is_text && !has_imported_marker(kFillValueAttribute) &&
      !has_imported_marker(kMissingValueAttribute)) {
    convert_character_markers(markers, attributes);
  }
  // xarray would cast the NaN of a missing element to true.
  if (type == DataType::kBool && !markers.marker)
    attributes.emplace("dtype", Attribute{.bytes = "bool"});
  if (is_text && !is_imported("_Encoding")) attributes.erase("_Encoding");
  if (!is_imported(kScaleFactor)) widen_scale_factor(spec, attributes);
  if (is_complex(type)) {
    for (const auto& [name, neutral_value] : {std::pair(kScaleFactor, 1), {kAddOffset, 0}}) {
      if (!is_imported(kScaleFactor) &&
          find_scalar_number(attributes, name) == Number(neutral_value)) {
        attributes.erase(name);
      }
      if (attributes.contains(name) && !is_imported(name)) {
        return Status(ErrorCode::kInvalidArgument,
                      "xarray would drop the imaginary part of its packed complex numbers");
      }
    }
    if (!is_imported(kFillValueAttribute) && !is_imported(kMissingValueAttribute)) {
      replace_complex_markers(type, markers, attributes);
    }
  }
  if (needs_factor && !is_imported("units")) {
    attributes[kScaleFactor] = spec.element_bytes <= 2 ? make_scalar(DataType::kFloat32, 1.0F)
                                                       : make_scalar(DataType::kFloat64, 1.0);
  }
  if (attributes.contains(kFillValueAttribute) && type != DataType::kBytes &&
      !imported.has_fill_value_of_other_type) {
    const auto elements = cast_attribute(spec, attributes, kFillValueAttribute);
    if (elements.size() == 1) {
      attributes[kFillValueAttribute] = join_elements(type, elements);
    } else if (!is_imported(kFillValueAttribute)) {
      return Status(ErrorCode::kInvalidArgument, "its _FillValue is not one element of type " +
                                                     std::string(get_data_type_info(type).name));
    }
  }
  return attributes;
}

void prevent_time_decoding(const Attributes& time_attributes, Attributes& attributes) {
  constexpr std::string_view kKeyword = "since";
  std::string flags = "SINCE";  // They let import_netcdf() undo the changes.
  for (const auto& [name, value] : time_attributes) {
    if (attributes.emplace(name, value).second) flags += ' ' + name;
  }
  std::string& units = attributes.at("units").bytes;
  for (size_t start = 0; (start = units.find(kKeyword, start)) != std::string::npos;) {
    units.replace(start, kKeyword.size(), "SINCE");
  }
  attributes["_epochstore_overrides"] = {.bytes = flags};
}

void prevent_masking(const MissingValues& markers, DataType type, Attributes& attributes) {
  attributes.erase(kScaleFactor);
  for (const auto& [name, elements] : {std::pair(kFillValueAttribute, markers.fill_values),
                                       {kMissingValueAttribute, markers.missing_values}}) {
    attributes.erase(name);
    if (elements.empty()) continue;
    attributes[std::string("_epochstore_unused_") + name] = join_elements(type, elements);
  }
}

Status check_quantization_attribute(std::string_view name, const Attribute& value) {
  const DataType type = value.data_type.value_or(DataType::kBytes);
  const bool is_quantization = name == "_QuantizeBitGroomNumberOfSignificantDigits" ||
                               name == "_QuantizeGranularBitRoundNumberOfSignificantDigits" ||
                               name == "_QuantizeBitRoundNumberOfSignificantBits";
  if (!is_quantization ||
      ((is_integer(type) || is_float(type)) && split_attribute(value).size() == 1)) {
    return {};
  }
  return {ErrorCode::kInvalidArgument, "NetCDF requires one number in " + std::string(name)};
}

std::string get_default_fill_value(DataType type) {
  constexpr double kFloatFillValue = 9.9692099683868690e+36;
  const uint32_t size = std::max(1U, get_data_type_info(type).element_bytes);
  if (type == DataType::kFloat32) return make_scalar(type, float{kFloatFillValue}).bytes;
  if (type == DataType::kFloat64) return make_scalar(type, kFloatFillValue).bytes;
  if (!is_integer(type)) return std::string(size, '\0');
  const uint64_t distance = size == 8 ? 1 : 0;  // The 64-bit values are further from the limit.
  const uint64_t value =
      is_signed(type) ? (uint64_t{1} << (8 * size - 1)) + 1 + distance : ~distance;
  return make_scalar(type, value).bytes.substr(0, size);
}

}  // namespace epochstore::archive
