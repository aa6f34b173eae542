#include "archive/zarr_metadata.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "archive/layout.h"
#include "common/coding.h"
#include "protocol/data/catalog.h"

namespace epochstore::archive {
namespace {

using Json = nlohmann::json;
using client::PlannedObject;

bool is_signed(DataType type) { return type >= DataType::kInt8 && type <= DataType::kInt64; }
bool is_unsigned(DataType type) { return type >= DataType::kUint8 && type <= DataType::kUint64; }
bool is_float(DataType type) { return type >= DataType::kFloat16 && type <= DataType::kFloat64; }
bool is_complex(DataType type) {
  return type == DataType::kComplex64 || type == DataType::kComplex128;
}

std::string encode_base64(std::string_view bytes) {
  constexpr int kVariant = sodium_base64_VARIANT_ORIGINAL;
  std::string text(sodium_base64_encoded_len(bytes.size(), kVariant), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const uint8_t*>(bytes.data()),
                    bytes.size(), kVariant);
  text.pop_back();
  return text;
}

double decode_float16(uint16_t bits) {
  const int exponent = bits >> 10 & 0x1f;
  const int fraction = bits & 0x3ff;
  double magnitude = std::ldexp(exponent == 0 ? 2 * fraction : 0x400 + fraction, exponent - 25);
  if (exponent == 0x1f) magnitude = fraction == 0 ? HUGE_VAL : std::nan("");
  return bits >> 15 != 0 ? -magnitude : magnitude;
}

double decode_float(std::string_view bytes) {
  ByteReader reader(bytes);
  if (bytes.size() == 2) return decode_float16(reader.read_fixed<uint16_t>());
  return bytes.size() == 4 ? reader.read_fixed<float>() : reader.read_fixed<double>();
}

uint16_t encode_float16(double value) {
  const int sign = std::signbit(value) ? 0x8000 : 0;
  if (std::isnan(value)) return 0x7e00;
  if (std::abs(value) >= 0x10000) return static_cast<uint16_t>(sign | 0x7c00);
  const int exponent = std::max(std::ilogb(value), -14);
  const auto significand = std::lrint(std::ldexp(std::abs(value), 10 - exponent));
  return static_cast<uint16_t>(sign + ((exponent + 14) << 10) + significand);
}

std::string encode_float(double value, size_t size) {
  std::string bytes;
  if (size == 2) append_fixed(bytes, encode_float16(value));
  if (size == 4) append_fixed(bytes, static_cast<float>(value));
  if (size == 8) append_fixed(bytes, value);
  return bytes;
}

// The result may hold numbers that are not finite; see quote_non_finite().
Json decode_element(DataType type, std::string_view bytes) {
  if (type == DataType::kBytes) return encode_base64(bytes);
  if (type == DataType::kBool) return bytes.front() != 0;
  if (is_float(type)) return decode_float(bytes);
  if (is_complex(type)) {
    const size_t size = bytes.size() / 2;
    return Json::array({decode_float(bytes.substr(0, size)), decode_float(bytes.substr(size))});
  }
  uint64_t value = is_signed(type) && static_cast<int8_t>(bytes.back()) < 0 ? UINT64_MAX : 0;
  std::memcpy(&value, bytes.data(), bytes.size());
  return is_signed(type) ? Json(static_cast<int64_t>(value)) : Json(value);
}

// JSON has no literals for these numbers.
Json quote_non_finite(Json value) {
  if (value.is_array()) {
    for (Json& item : value) item = quote_non_finite(std::move(item));
  }
  if (!value.is_number_float() || std::isfinite(value.get<double>())) return value;
  if (std::isnan(value.get<double>())) return "NaN";
  return value.get<double>() > 0 ? "Infinity" : "-Infinity";
}

// Returns the attribute's elements in the array's data type. Floating-point numbers are rounded;
// the result is empty if the type cannot otherwise represent all of them.
std::vector<std::string> cast_attribute(const PlannedObject& array, const std::string& name) {
  const ArraySpec& spec = array.array.value();
  const auto position = array.attributes.find(name);
  if (position == array.attributes.end()) return {};
  const DataType type = position->second.data_type.value_or(DataType::kBytes);
  const std::string_view bytes = position->second.bytes;
  const size_t size = get_element_bytes(type);
  std::vector<std::string> elements;
  for (size_t offset = 0; size > 0 && offset + size <= bytes.size(); offset += size) {
    std::string& element = elements.emplace_back(bytes.substr(offset, size));
    if (type == spec.data_type) continue;
    const Json value = decode_element(type, element);
    if (!value.is_number()) return {};
    const auto number = value.get<double>();
    if (is_float(spec.data_type) || is_complex(spec.data_type)) {
      element = encode_float(number, spec.element_bytes / (is_complex(spec.data_type) ? 2 : 1));
      if (std::isfinite(number) && !std::isfinite(decode_float(element))) return {};
      element.resize(spec.element_bytes);
    } else if ((is_signed(spec.data_type) || is_unsigned(spec.data_type)) &&
               (!value.is_number_float() || std::abs(number) < 0x1p63)) {
      element.clear();
      append_fixed(element, value.get<int64_t>());
      element.resize(spec.element_bytes);
      if (decode_element(spec.data_type, element).get<double>() != number) return {};
    } else {
      return {};
    }
  }
  return elements;
}

Json encode_attributes(const Attributes& attributes) {
  Json encoded = Json::object();
  for (const auto& [name, value] : attributes) {
    if (!is_reserved_attribute(name)) encoded[name] = convert_attribute_to_json(value);
  }
  return encoded;
}

// xarray expects the floating-point numbers of this attribute as float64 in base64.
Json encode_fill_attribute(Json value) {
  if (value.is_number_float()) return encode_base64(encode_float(value.get<double>(), 8));
  if (value.is_array()) {
    for (Json& item : value) item = encode_fill_attribute(std::move(item));
  }
  return value;
}

Json encode_array_attributes(const PlannedObject& array) {
  const ArraySpec& spec = array.array.value();
  Json attributes = encode_attributes(array.attributes);
  attributes.erase("_FillValue");
  if (spec.data_type == DataType::kBytes || spec.data_type == DataType::kBool) return attributes;

  // xarray compares by value, and 1e20 in float64 differs from 1e20 in float32.
  const std::vector<std::string> missing_values = cast_attribute(array, "missing_value");
  if (!missing_values.empty()) attributes.erase("missing_value");
  for (const std::string& element : missing_values) {
    Json value = quote_non_finite(decode_element(spec.data_type, element));
    if (!value.is_number()) continue;
    Json& encoded = attributes["missing_value"];
    (missing_values.size() == 1 ? encoded : encoded.emplace_back()) = std::move(value);
  }

  std::vector<std::string> markers = cast_attribute(array, "_FillValue");
  if (!missing_values.empty() && !attributes.contains("missing_value")) {
    markers.push_back(missing_values.front());
  }
  const Json zero = decode_element(spec.data_type, std::string(spec.element_bytes, '\0'));
  if (!(decode_element(spec.data_type, spec.fill_value) == zero) &&
      std::ranges::count(missing_values, spec.fill_value) == 0) {
    markers.push_back(spec.fill_value);
  }
  if (!markers.empty()) {
    attributes["_FillValue"] = encode_fill_attribute(decode_element(spec.data_type, markers[0]));
  }
  return attributes;
}

// The store does not relate the shapes of different arrays, but xarray needs one length per
// dimension name, and refuses a dimension that has the name of a scalar.
class DimensionNamer {
 public:
  DimensionNamer(const client::CopyPlan& plan, const std::vector<std::string>& node_names) {
    for (size_t index = 0; index < plan.objects.size(); ++index) {
      const auto& [name, spec] = static_cast<const ObjectInfo&>(plan.objects[index]);
      if (!spec) continue;
      used_names_.insert(node_names[index]);
      used_names_.insert(spec->dimension_names.begin(), spec->dimension_names.end());
      if (spec->shape.empty()) scalar_names_.insert(node_names[index]);
      if (spec->dimension_names == std::vector{name}) {
        assigned_names_[{name, spec->shape[0]}] = node_names[index];
        taken_names_.insert(node_names[index]);
      }
    }
  }

  std::vector<std::string> assign_names(const std::string& node_name, const ArraySpec& spec) {
    std::vector<std::string> names;
    for (size_t index = 0; index < spec.shape.size(); ++index) {
      const std::string declared_name = spec.dimension_names.empty()
                                            ? fmt::format("{}_dim_{}", node_name, index)
                                            : spec.dimension_names[index];
      std::string& name = assigned_names_[{declared_name, spec.shape[index]}];
      if (name.empty()) name = choose_name(declared_name, spec.shape[index]);
      names.push_back(name);
    }
    return names;
  }

 private:
  std::string choose_name(std::string name, uint64_t length) {
    const bool is_first_length = taken_names_.insert(name).second;
    if (is_first_length && !scalar_names_.contains(name)) return name;
    name += is_first_length ? "_dim" : fmt::format("_{}", length);
    while (used_names_.contains(name) || !taken_names_.insert(name).second) name += '_';
    return name;
  }

  std::set<std::string> used_names_;   // Of arrays and of declared dimensions.
  std::set<std::string> taken_names_;  // Dimension names that have a length.
  std::set<std::string> scalar_names_;
  std::map<std::pair<std::string, uint64_t>, std::string> assigned_names_;
};

Json make_extension(const char* name, const char* option, Json value) {
  return {{"name", name}, {"configuration", Json::object({{option, std::move(value)}})}};
}

Json describe_array(const PlannedObject& array, const std::vector<std::string>& dimension_names) {
  const ArraySpec& spec = array.array.value();
  return {
      {"zarr_format", 3},
      {"node_type", "array"},
      {"shape", spec.shape},
      {"data_type",
       spec.data_type == DataType::kBytes
           ? make_extension("null_terminated_bytes", "length_bytes", spec.element_bytes)
           : Json(get_data_type_name(spec.data_type))},
      {"chunk_grid", make_extension("regular", "chunk_shape", array.block_shape)},
      {"chunk_key_encoding", make_extension("default", "separator", "/")},
      {"fill_value", quote_non_finite(decode_element(spec.data_type, choose_placeholder(array)))},
      {"codecs", Json::array({make_extension("bytes", "endian", "little")})},
      {"attributes", encode_array_attributes(array)},
      {"dimension_names", dimension_names}};
}

// write_dataset() sets this for a coordinate that no variable's `coordinates` attribute names.
bool is_global_coordinate(const PlannedObject& array) {
  const auto attribute = array.attributes.find("_epochstore/layout");
  if (attribute == array.attributes.end()) return false;
  Json layout = Json::parse(attribute->second.bytes, nullptr, /*allow_exceptions=*/false);
  return layout.is_object() && layout["is_global_coordinate"] == Json(true);
}

std::string format_document(const Json& document) {
  return document.dump(1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace

Json convert_attribute_to_json(const Attribute& attribute) {
  if (!attribute.data_type) return attribute.bytes;
  const DataType type = *attribute.data_type;
  const std::string_view bytes = attribute.bytes;
  if (type == DataType::kBytes && attribute.is_scalar) {
    return is_utf8(bytes) ? attribute.bytes : encode_base64(bytes);
  }
  Json values = Json::array();
  if (const size_t size = get_element_bytes(type); size > 0) {
    for (size_t offset = 0; offset + size <= bytes.size(); offset += size) {
      values.push_back(quote_non_finite(decode_element(type, bytes.substr(offset, size))));
    }
  } else {  // A list of strings, each terminated by NUL.
    for (size_t start = 0, end = 0; start < bytes.size(); start = end + 1) {
      end = std::min(bytes.find('\0', start), bytes.size());
      values.push_back(bytes.substr(start, end - start));
    }
  }
  return attribute.is_scalar && !values.empty() ? values.front() : values;
}

std::string choose_placeholder(const PlannedObject& array) {
  const ArraySpec& spec = array.array.value();
  std::vector<std::string> markers = cast_attribute(array, "_FillValue");
  if (markers.empty() && spec.fill_value == std::string(spec.element_bytes, '\0')) {
    markers = cast_attribute(array, "missing_value");
  }
  return markers.empty() ? spec.fill_value : markers.front();
}

ZarrMetadata make_zarr_metadata(const client::CopyPlan& plan) {
  const std::vector<std::string> node_names = assign_node_names(plan);
  DimensionNamer namer(plan, node_names);
  ZarrMetadata metadata;
  Json root = {{"zarr_format", 3},
               {"node_type", "group"},
               {"attributes", encode_attributes(plan.attributes)},
               {"consolidated_metadata",
                {{"kind", "inline"}, {"must_understand", false}, {"metadata", Json::object()}}}};
  for (size_t index = 0; index < plan.objects.size(); ++index) {
    const PlannedObject& object = plan.objects[index];
    if (!object.array) continue;
    const std::string& node_name = node_names[index];
    Json document = describe_array(object, namer.assign_names(node_name, *object.array));
    metadata.arrays.push_back({node_name, format_document(document)});
    root["consolidated_metadata"]["metadata"][node_name] = std::move(document);
    if (is_global_coordinate(object)) {
      Json& names = root["attributes"]["coordinates"];
      names = names.is_string() ? names.get<std::string>() + ' ' + node_name : node_name;
    }
  }
  metadata.root_document = format_document(root);
  return metadata;
}

}  // namespace epochstore::archive
