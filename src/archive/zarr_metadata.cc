#include "archive/zarr_metadata.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "archive/dataset_rules.h"
#include "archive/elements.h"
#include "archive/text_encoding.h"
#include "archive/unpacker.h"
#include "common/coding.h"
#include "protocol/data/catalog.h"

namespace epochstore::archive {
namespace {

using Json = nlohmann::json;
using client::PlannedObject;

// The CF attributes whose words can be names of variables.
constexpr std::array kReferenceAttributes{
    "ancillary_variables", "bounds",           "cell_measures", "climatology",
    "coordinates",         "formula_terms",    "geometry",      "grid_mapping",
    "interior_ring",       "node_coordinates", "node_count",    "part_node_count"};

std::string encode_base64(std::string_view bytes) {
  constexpr int kVariant = sodium_base64_VARIANT_ORIGINAL;
  std::string text(sodium_base64_encoded_len(bytes.size(), kVariant), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const uint8_t*>(bytes.data()),
                    bytes.size(), kVariant);
  text.pop_back();
  return text;
}

// The result may hold numbers that are not finite; see quote_non_finite().
Json decode_element(DataType type, std::string_view bytes) {
  if (type == DataType::kBytes) return encode_base64(bytes);
  const Number number = decode_number(type, bytes);
  const auto real = static_cast<double>(number.real());
  if (is_complex(type)) return Json::array({real, static_cast<double>(number.imag())});
  if (is_float(type)) return real;
  if (type == DataType::kBool) return real != 0;
  return is_signed(type) ? Json(static_cast<int64_t>(number.real()))
                         : Json(static_cast<uint64_t>(number.real()));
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

// Maps the names of arrays to their node names, wherever a document mentions them.
class NodeNames {
 public:
  explicit NodeNames(const client::CopyPlan& plan) {
    const std::vector<std::string> node_names = assign_node_names(plan);
    for (size_t index = 0; index < plan.objects.size(); ++index) {
      if (plan.objects[index].array) names_[plan.objects[index].name] = node_names[index];
    }
  }

  const std::string& convert_name(const std::string& name) const {
    const auto position = names_.find(name);
    return position == names_.end() ? name : position->second;
  }

  // Words are separated by white space, and in `grid_mapping` a colon can follow a name.
  std::string convert_words(const std::string& text) const {
    if (names_.contains(text)) return convert_name(text);
    std::string result;
    for (size_t start = 0, end = 0; start < text.size(); start = end + 1) {
      end = std::min(text.find_first_of(" \t\n", start), text.size());
      if (end > start && text[end - 1] == ':' &&
          !names_.contains(text.substr(start, end - start))) {
        --end;
      }
      result += convert_name(text.substr(start, end - start)) + text.substr(end, 1);
    }
    return result;
  }

  // A dimension keeps its coordinate variable, and does not gain one through an escaped name.
  void convert_dimension_names(std::vector<DimensionNames>& dimensions) const {
    std::set<std::string> node_names;
    for (const auto& [name, node_name] : names_) node_names.insert(node_name);
    std::set<std::string> used_names = node_names;
    for (const DimensionNames& names : dimensions) used_names.insert(names.begin(), names.end());
    std::map<std::string, std::string> replacements = names_;
    for (DimensionNames& names : dimensions) {
      for (std::string& name : names) {
        const auto [entry, is_new] = replacements.try_emplace(name, name);
        if (is_new && node_names.contains(name)) {
          while (!used_names.insert(entry->second).second) entry->second += '_';
        }
        name = entry->second;
      }
    }
  }

 private:
  std::map<std::string, std::string> names_;
};

Json encode_attributes(const Attributes& attributes, const NodeNames& node_names) {
  Json encoded = Json::object();
  for (const auto& [name, value] : attributes) {
    if (is_reserved_attribute(name)) continue;
    const bool is_reference =
        !value.data_type && std::ranges::count(kReferenceAttributes, name) > 0;
    encoded[name] = is_reference ? Json(node_names.convert_words(value.bytes))
                                 : convert_attribute_to_json(value);
  }
  return encoded;
}

// xarray expects the floating-point numbers of this attribute as float64 in base64.
Json encode_fill_attribute(Json value) {
  if (value.is_number_float()) {
    std::string bytes;
    append_fixed(bytes, value.get<double>());
    return encode_base64(bytes);
  }
  if (value.is_array()) {
    for (Json& item : value) item = encode_fill_attribute(std::move(item));
  }
  return value;
}

void set_missing_value(const Json& values, Json& attributes) {
  attributes[kMissingValueAttribute] = values.size() == 1 ? values.front() : values;
  if (values.empty()) attributes.erase(kMissingValueAttribute);
}

// xarray cannot read a _FillValue of strings from Zarr, so the markers become `missing_value`. That
// is JSON text, which matches only decoded strings, so byte strings are declared as Latin-1.
void add_text_markers(const Attributes& stored, Json& attributes) {
  const bool is_text = stored.contains("_Encoding");
  const std::string_view encoding = is_text ? get_text(stored, "_Encoding") : "latin-1";
  Json values = Json::array();
  for (const char* name : {kFillValueAttribute, kMissingValueAttribute}) {
    const auto position = stored.find(name);
    if (position == stored.end()) continue;
    const Attribute& attribute = position->second;
    if (attribute.data_type.value_or(DataType::kBytes) != DataType::kBytes) continue;
    for (std::string value : split_attribute(attribute)) {
      value.erase(value.find_last_not_of('\0') + 1);
      const Json text = convert_to_utf8(value, encoding).value_or(value);
      if (std::count(values.begin(), values.end(), text) == 0) values.push_back(text);
    }
  }
  if (values.empty()) return;
  set_missing_value(values, attributes);
  if (!is_text) attributes["_Encoding"] = "latin-1";
}

// xarray compares by value, and 1e20 in float64 differs from 1e20 in float32.
void add_numeric_markers(const PlannedObject& array, Json& attributes) {
  const DataType type = array.array.value().data_type;
  MissingValues markers = find_missing_values(array.array.value(), array.attributes);
  const auto decode_marker = [&](const std::string& element) {
    const Json value = quote_non_finite(decode_element(type, element));
    return value.is_array() && value[1] == 0 ? value[0] : value;
  };
  const auto is_plain = [](const Json& value) { return value.is_number() || value.is_boolean(); };
  Json values = Json::array();
  for (const std::string& element : markers.missing_values) {
    if (Json value = decode_marker(element); is_plain(value)) {
      values.push_back(std::move(value));
      continue;
    }
    // Only _FillValue can hold a number that is not finite or not real. NaN needs no marker.
    markers.fill_values.push_back(element);
    const Json first = decode_marker(markers.fill_values.front());
    if (decode_marker(element) != "NaN" && (is_plain(first) || first == "NaN")) {
      if (is_plain(first)) values.push_back(first);
      markers.fill_values.front() = element;
    }
  }
  if (!markers.missing_values.empty()) set_missing_value(values, attributes);
  if (markers.fill_values.empty()) return;
  attributes[kFillValueAttribute] =
      encode_fill_attribute(decode_element(type, markers.fill_values[0]));
}

Json encode_array_attributes(const PlannedObject& array, const NodeNames& node_names) {
  Json attributes = encode_attributes(array.attributes, node_names);
  attributes.erase(kFillValueAttribute);
  if (array.array.value().data_type == DataType::kBytes) {
    add_text_markers(array.attributes, attributes);
  } else {
    add_numeric_markers(array, attributes);
  }
  if (needs_unit_scale_factor(array.array.value(), array.attributes))
    attributes["scale_factor"] = 1.0;
  if (needs_float_scale_factor(array.array.value(), array.attributes))
    attributes["scale_factor"] = attributes["scale_factor"].get<double>();
  // xarray unpacks complex numbers in a real type.
  for (const auto& [name, neutral_value] : {std::pair("scale_factor", 1), {"add_offset", 0}}) {
    if (is_complex(array.array.value().data_type) &&
        attributes.value(name, Json()) == neutral_value) {
      attributes.erase(name);
    }
  }
  return attributes;
}

Json make_extension(const char* name, const char* option, Json value) {
  return {{"name", name}, {"configuration", Json::object({{option, std::move(value)}})}};
}

Json describe_array(const PlannedObject& array, const DimensionNames& dimension_names,
                    const NodeNames& node_names) {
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
      {"attributes", encode_array_attributes(array, node_names)},
      {"dimension_names", dimension_names}};
}

// write_dataset() sets this for a coordinate that no variable's `coordinates` attribute names.
bool is_global_coordinate(const PlannedObject& array) {
  const auto attribute = array.attributes.find("_epochstore/layout");
  if (attribute == array.attributes.end()) return false;
  Json layout = Json::parse(attribute->second.bytes, nullptr, /*allow_exceptions=*/false);
  return layout.is_object() && layout["is_global_coordinate"] == Json(true);
}

std::map<std::string, VariableMetadata> collect_variables(const client::CopyPlan& plan) {
  std::map<std::string, VariableMetadata> arrays;
  for (const PlannedObject& object : plan.objects) {
    if (object.array) arrays[object.name] = {object.array->dimension_names, object.attributes};
  }
  return arrays;
}

// Returns the name of each time variable's bounds.
std::map<std::string, std::string> find_bounds_names(const client::CopyPlan& plan) {
  const auto arrays = collect_variables(plan);
  std::map<std::string, std::string> bounds_names;
  // xarray would give the units to any array that the attribute names, so "" removes it.
  for (const auto& [name, array] : arrays) {
    const auto reference = array.attributes.find("bounds");
    if (has_date_units(array.attributes) && reference != array.attributes.end() &&
        reference->second.bytes != name && arrays.contains(reference->second.bytes)) {
      bounds_names[name] = "";
    }
  }
  for (const BoundsLink& link : link_time_bounds(arrays)) {
    bounds_names[link.time_name] = link.bounds_name;
  }
  return bounds_names;
}

Json describe_unpacked_array(const PlannedObject& packed, const DimensionNames& dimension_names,
                             const NodeNames& node_names) {
  PlannedObject array = packed;
  ArraySpec& spec = array.array.value();
  const Unpacker unpacker(packed);
  const std::string fill_value = unpacker.encode_unpacked(choose_placeholder(packed));
  spec.data_type = unpacker.get_unpacked_type();
  spec.element_bytes = static_cast<uint32_t>(fill_value.size());
  spec.fill_value.assign(fill_value.size(), '\0');
  for (const char* name : {"_Unsigned", kFillValueAttribute, kMissingValueAttribute}) {
    array.attributes.erase(name);
  }
  if (!unpacker.keeps_packing()) {
    for (const char* name : {"scale_factor", "add_offset"}) array.attributes.erase(name);
  }
  Json document = describe_array(array, dimension_names, node_names);
  document["fill_value"] = quote_non_finite(decode_element(spec.data_type, fill_value));
  return document;
}

// Returns the attributes with which xarray reads `undecodable_times` as numbers. It decodes only
// units with "since" in lower case, whereas cftime accepts any case. Their bounds inherit no units
// then, and need their own.
std::map<std::string, Attributes> make_time_overrides(
    const client::CopyPlan& plan, const std::map<std::string, std::string>& bounds_names,
    const std::set<std::string>& undecodable_times) {
  constexpr std::string_view kKeyword = "since";
  const auto times = collect_time_attributes(plan);
  std::map<std::string, Attributes> overrides;
  for (const auto& [time_name, bounds_name] : bounds_names) {
    if (undecodable_times.contains(time_name) && times.contains(bounds_name)) {
      overrides[bounds_name] = times.at(bounds_name);
    }
  }
  for (const std::string& name : undecodable_times) {
    overrides[name] = times.at(name);
    std::string& units = overrides[name].at("units").bytes;
    units.replace(units.find(kKeyword), kKeyword.size(), "SINCE");
  }
  return overrides;
}

// Without markers, xarray keeps the integer type. Otherwise it masks in the Python type of
// `scale_factor`, and that of a list gives an array of exact Python integers and NaN.
void prevent_rounding(const Attributes& stored, bool has_missing_element, Json& attributes) {
  const auto factor = stored.find("scale_factor");
  if (has_missing_element || factor != stored.end()) {
    attributes["scale_factor"] =
        Json::array({factor != stored.end() ? convert_attribute_to_json(factor->second) : Json(1)});
    return;
  }
  for (const char* name : {"scale_factor", kFillValueAttribute, kMissingValueAttribute}) {
    attributes.erase(name);
  }
}

std::string format_document(const Json& document) {
  return document.dump(1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace

Json convert_attribute_to_json(const Attribute& attribute) {
  if (!attribute.data_type) return attribute.bytes;
  const DataType type = *attribute.data_type;
  if (type == DataType::kBytes && attribute.is_scalar) {
    return is_utf8(attribute.bytes) ? attribute.bytes : encode_base64(attribute.bytes);
  }
  Json values = Json::array();
  for (const std::string& element : split_attribute(attribute)) {
    values.push_back(type == DataType::kBytes ? Json(element)
                                              : quote_non_finite(decode_element(type, element)));
  }
  return attribute.is_scalar && !values.empty() ? values.front() : values;
}

std::string choose_placeholder(const PlannedObject& array) {
  const ArraySpec& spec = array.array.value();
  return find_missing_values(spec, array.attributes).marker.value_or(spec.fill_value);
}

std::map<std::string, Attributes> collect_time_attributes(const client::CopyPlan& plan) {
  const auto arrays = collect_variables(plan);
  std::map<std::string, Attributes> times;
  const auto add_missing_attributes = [&](const std::string& name, const Attributes& source) {
    for (const char* key : {"units", "calendar"}) {
      if (const auto entry = source.find(key); entry != source.end()) times[name].insert(*entry);
    }
  };
  for (const auto& [name, array] : arrays) add_missing_attributes(name, array.attributes);
  for (const BoundsLink& link : link_time_bounds(arrays)) {
    add_missing_attributes(link.bounds_name, arrays.at(link.time_name).attributes);
  }
  std::erase_if(times, [](const auto& entry) { return !has_date_units(entry.second); });
  return times;
}

ZarrMetadata make_zarr_metadata(const client::CopyPlan& plan, const Layout& layout,
                                const DecodingDefects& defects) {
  const NodeNames node_names(plan);
  std::vector<ObjectInfo> arrays;
  for (const ObjectInfo& object : plan.objects) {
    if (object.array) arrays.push_back(object);
  }
  auto dimensions = assign_dimension_names(arrays, /*avoids_scalar_names=*/true);
  node_names.convert_dimension_names(dimensions);
  const auto bounds_names = find_bounds_names(plan);
  const auto time_overrides = make_time_overrides(plan, bounds_names, defects.undecodable_times);
  ZarrMetadata metadata;
  Json root = {{"zarr_format", 3},
               {"node_type", "group"},
               {"attributes", encode_attributes(plan.attributes, node_names)},
               {"consolidated_metadata",
                {{"kind", "inline"}, {"must_understand", false}, {"metadata", Json::object()}}}};
  for (const PlannedObject& object : plan.objects) {
    if (!object.array) continue;
    const std::string& node_name = node_names.convert_name(object.name);
    const auto describe_node =
        layout.is_unpacked(object) ? describe_unpacked_array : describe_array;
    Json document = describe_node(object, dimensions[metadata.arrays.size()], node_names);
    if (const auto time = time_overrides.find(object.name); time != time_overrides.end()) {
      document["attributes"].update(encode_attributes(time->second, node_names));
    }
    if (const auto rounded = defects.rounded_integers.find(object.name);
        rounded != defects.rounded_integers.end()) {
      prevent_rounding(object.attributes, rounded->second, document["attributes"]);
    }
    // As in prevent_rounding(), a list makes xarray compute in Python integers.
    if (defects.wrapped_products.contains(object.name)) {
      Json& factor = document["attributes"]["scale_factor"];
      if (!factor.is_array()) factor = Json::array({factor});
    }
    if (const auto bounds = bounds_names.find(object.name); bounds != bounds_names.end()) {
      document["attributes"]["bounds"] = node_names.convert_name(bounds->second);
      if (bounds->second.empty()) document["attributes"].erase("bounds");
    }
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
