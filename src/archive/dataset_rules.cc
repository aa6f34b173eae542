#include "archive/dataset_rules.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "archive/elements.h"
#include "protocol/data/data_types.h"

namespace epochstore::archive {

std::vector<std::string> cast_attribute(const ArraySpec& spec, const Attributes& attributes,
                                        const std::string& name) {
  const auto position = attributes.find(name);
  if (position == attributes.end()) return {};
  const DataType type = position->second.data_type.value_or(DataType::kBytes);
  if ((type == DataType::kBytes) != (spec.data_type == DataType::kBytes)) return {};
  std::vector<std::string> elements = split_attribute(position->second);
  for (std::string& element : elements) {
    if (type == DataType::kBytes) {
      if (element.find_first_not_of('\0', spec.element_bytes) != std::string::npos) return {};
      element.resize(spec.element_bytes);
    } else if (auto result = cast_element(type, element, spec.data_type)) {
      element = *std::move(result);
    } else {
      return {};
    }
  }
  return elements;
}

std::string_view get_text(const Attributes& attributes, const std::string& name) {
  const auto position = attributes.find(name);
  return position == attributes.end() ? std::string_view() : position->second.bytes;
}

DataType apply_unsigned_attribute(DataType type, const Attributes& attributes) {
  constexpr int kOffset = static_cast<int>(DataType::kUint8) - static_cast<int>(DataType::kInt8);
  const std::string_view text = get_text(attributes, "_Unsigned");
  int offset = 0;
  if (text == "true" && is_signed(type)) offset = kOffset;
  if (text == "false" && type >= DataType::kUint8 && type <= DataType::kUint64) offset = -kOffset;
  return static_cast<DataType>(static_cast<int>(type) + offset);
}

namespace {

std::vector<std::string> cast_fill_attribute(const ArraySpec& spec, const Attributes& attributes) {
  std::vector<std::string> elements = cast_attribute(spec, attributes, kFillValueAttribute);
  if (!elements.empty() || !is_signed(spec.data_type)) return elements;
  return cast_attribute({.data_type = apply_unsigned_attribute(spec.data_type, attributes)},
                        attributes, kFillValueAttribute);
}

// The default fill value of 0 is data.
bool is_marker(const ArraySpec& spec) {
  return spec.data_type != DataType::kBytes && spec.data_type != DataType::kBool &&
         !spec.fill_value.empty() && decode_number(spec.data_type, spec.fill_value) != Number();
}

bool is_same_number(DataType type, std::string_view left_element, std::string_view right_element) {
  const Number left = decode_number(type, left_element);
  const Number right = decode_number(type, right_element);
  const auto is_nan = [](Number number) {
    return std::isnan(number.real()) || std::isnan(number.imag());
  };
  return left == right || (is_nan(left) && is_nan(right));
}

// Returns "ocean/" for "ocean/time" and for "ocean/surface/", and "" in the root group.
std::string_view get_parent_prefix(std::string_view path) {
  if (path.ends_with('/')) path.remove_suffix(1);
  const size_t separator = path.rfind('/');
  return path.substr(0, separator == std::string_view::npos ? 0 : separator + 1);
}

// As in the CF conventions, the search starts in the variable's group and ends in the root group.
std::optional<std::string> find_bounds(const std::map<std::string, VariableMetadata>& arrays,
                                       const std::string& time_name) {
  const VariableMetadata& time = arrays.at(time_name);
  std::string_view reference = get_text(time.attributes, "bounds");
  if (reference.empty()) return std::nullopt;
  const bool is_path = reference.find('/') != std::string_view::npos;
  std::string_view prefix = get_parent_prefix(time_name);
  if (!arrays.contains(std::string(reference))) {
    for (; reference.starts_with("../"); reference.remove_prefix(3)) {
      prefix = get_parent_prefix(prefix);
    }
    for (; reference.starts_with('/'); reference.remove_prefix(1)) prefix = {};
  }
  for (bool is_explicit = true;; is_explicit = is_path, prefix = get_parent_prefix(prefix)) {
    const auto bounds = arrays.find(std::string(prefix).append(reference));
    // An enclosing group's array without these dimensions is the bounds of another variable.
    const auto is_shared = [&](const std::string& dimension) {
      return std::ranges::count(bounds->second.dimension_names, dimension) > 0;
    };
    if (bounds != arrays.end() &&
        (is_explicit || std::ranges::all_of(time.dimension_names, is_shared))) {
      return bounds->first;
    }
    if (prefix.empty()) return std::nullopt;
  }
}

}  // namespace

bool has_date_units(const Attributes& attributes) {
  return get_text(attributes, "units").find("since") != std::string_view::npos;
}

std::vector<BoundsLink> link_time_bounds(const std::map<std::string, VariableMetadata>& arrays) {
  std::vector<BoundsLink> candidates;
  for (const auto& [name, array] : arrays) {
    if (!has_date_units(array.attributes)) continue;
    const std::optional<std::string> bounds_name = find_bounds(arrays, name);
    if (bounds_name && *bounds_name != name) candidates.push_back({name, *bounds_name});
  }
  // The group of the bounds has precedence, and then a coordinate variable.
  std::ranges::sort(candidates, {}, [&](const BoundsLink& link) {
    return std::tuple(get_parent_prefix(link.time_name) != get_parent_prefix(link.bounds_name),
                      arrays.at(link.time_name).dimension_names != DimensionNames{link.time_name},
                      link.time_name);
  });
  std::vector<BoundsLink> links;
  std::map<std::string, std::pair<std::string_view, std::string_view>> inherited_units;
  for (const BoundsLink& link : candidates) {
    const Attributes& attributes = arrays.at(link.time_name).attributes;
    const std::pair units(get_text(attributes, "units"), get_text(attributes, "calendar"));
    if (inherited_units.try_emplace(link.bounds_name, units).first->second == units) {
      links.push_back(link);
    }
  }
  return links;
}

std::vector<DimensionNames> assign_dimension_names(std::span<const ObjectInfo> arrays,
                                                   bool avoids_scalar_names) {
  std::vector<DimensionNames> names;
  std::set<std::string> used_names;
  std::set<std::string> avoided_names;
  std::map<std::string, uint64_t> first_lengths;  // A coordinate variable's length comes first.
  for (const auto& [array_name, spec] : arrays) {
    const Shape& shape = spec.value().shape;
    DimensionNames& declared_names = names.emplace_back(spec.value().dimension_names);
    if (declared_names == DimensionNames{array_name}) first_lengths[array_name] = shape.at(0);
    for (size_t index = declared_names.size(); index < shape.size(); ++index) {
      declared_names.push_back(array_name + "_dim_" + std::to_string(index));
    }
    used_names.insert(array_name);
    used_names.insert(declared_names.begin(), declared_names.end());
    if (avoids_scalar_names && shape.empty()) avoided_names.insert(array_name);
  }

  std::map<std::pair<std::string, uint64_t>, std::string> replacements;
  for (size_t array_index = 0; array_index < arrays.size(); ++array_index) {
    for (size_t index = 0; index < names[array_index].size(); ++index) {
      std::string& name = names[array_index][index];
      const uint64_t length = arrays[array_index].array.value().shape.at(index);
      const bool is_first_length = first_lengths.try_emplace(name, length).first->second == length;
      if (is_first_length && !avoided_names.contains(name)) continue;
      std::string& replacement = replacements[{name, length}];
      if (replacement.empty()) {
        replacement = name + '_' + (is_first_length ? "dim" : std::to_string(length));
        while (!used_names.insert(replacement).second) replacement += '_';
      }
      name = replacement;
    }
  }
  return names;
}

std::map<std::string, std::string> rename_hiding_dimensions(
    const std::map<std::string, DimensionNames>& variables, const DimensionNames& dimensions) {
  const auto get_name = [](const std::string& path) { return path.substr(path.rfind('/') + 1); };
  const std::set<std::string> dimension_paths(dimensions.begin(), dimensions.end());
  std::set<std::string> used_names;
  for (const std::string& path : dimensions) used_names.insert(get_name(path));
  std::map<std::string, std::string> new_paths;
  for (const auto& [variable, paths] : variables) {
    used_names.insert(get_name(variable));
    for (std::string_view prefix = get_parent_prefix(variable); !prefix.empty();
         prefix = get_parent_prefix(prefix)) {
      used_names.insert(get_name(std::string(prefix.substr(0, prefix.size() - 1))));
      for (const std::string& path : paths) {
        const std::string hiding_path = std::string(prefix) + get_name(path);
        if (hiding_path.size() > path.size() && dimension_paths.contains(hiding_path)) {
          new_paths.emplace(hiding_path, hiding_path);
        }
      }
    }
  }
  for (auto& [path, new_path] : new_paths) {
    while (!used_names.insert(get_name(new_path)).second) new_path += '_';
  }
  return new_paths;
}

MissingValues find_missing_values(const ArraySpec& spec, const Attributes& attributes) {
  MissingValues values{cast_fill_attribute(spec, attributes),
                       cast_attribute(spec, attributes, kMissingValueAttribute)};
  values.is_fill_value_implied =
      values.fill_values.empty() && is_marker(spec) &&
      (values.missing_values.empty() ||
       !is_same_number(spec.data_type, values.missing_values.front(), spec.fill_value));
  if (values.is_fill_value_implied) values.fill_values = {spec.fill_value};
  const auto& markers = values.fill_values.empty() ? values.missing_values : values.fill_values;
  if (!markers.empty()) values.marker = markers.front();
  return values;
}

bool needs_unit_scale_factor(const ArraySpec& spec, const Attributes& attributes) {
  constexpr std::array kDurationUnits{"days",         "hours",        "minutes",    "seconds",
                                      "milliseconds", "microseconds", "nanoseconds"};
  return is_integer(spec.data_type) &&
         std::ranges::count(kDurationUnits, get_text(attributes, "units")) > 0 &&
         !get_text(attributes, "dtype").starts_with("timedelta64") &&
         !attributes.contains("scale_factor") && !attributes.contains("add_offset") &&
         find_missing_values(spec, attributes).marker.has_value();
}

bool needs_float_scale_factor(const ArraySpec& spec, const Attributes& attributes) {
  const auto factor = attributes.find("scale_factor");
  if (factor == attributes.end() || !factor->second.is_scalar ||
      !is_integer(factor->second.data_type.value_or(DataType::kBytes)) ||
      attributes.contains("add_offset")) {
    return false;
  }
  if (is_float(spec.data_type)) return true;
  if (!is_integer(spec.data_type) || !find_missing_values(spec, attributes).marker) return false;
  const Number number = find_scalar_number(attributes, "scale_factor").value_or(0);
  return get_data_type_info(spec.data_type).element_bytes < 8 ||
         (std::abs(number.real()) <= 0x1p53 && !has_date_units(attributes) &&
          !attributes.contains("dtype") && !attributes.contains("_Unsigned"));
}

std::optional<Number> find_scalar_number(const Attributes& attributes, const std::string& name) {
  const auto entry = attributes.find(name);
  if (entry == attributes.end()) return std::nullopt;
  const DataType type = entry->second.data_type.value_or(DataType::kBytes);
  if (type == DataType::kBytes || split_attribute(entry->second).size() != 1) {
    return std::nullopt;
  }
  return decode_number(type, entry->second.bytes);
}

std::vector<std::string> split_attribute(const Attribute& attribute) {
  const std::string& bytes = attribute.bytes;
  const size_t size =
      get_data_type_info(attribute.data_type.value_or(DataType::kBytes)).element_bytes;
  if (!attribute.data_type || (size == 0 && attribute.is_scalar)) return {bytes};
  std::vector<std::string> elements;
  for (size_t offset = 0; size > 0 && offset + size <= bytes.size(); offset += size) {
    elements.push_back(bytes.substr(offset, size));
  }
  // In a list of strings, each is terminated by NUL.
  for (size_t start = 0, end = 0; size == 0 && start < bytes.size(); start = end + 1) {
    end = std::min(bytes.find('\0', start), bytes.size());
    elements.push_back(bytes.substr(start, end - start));
  }
  return elements;
}

}  // namespace epochstore::archive
