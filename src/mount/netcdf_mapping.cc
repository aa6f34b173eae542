#include "mount/netcdf_mapping.h"

#include <fmt/ranges.h>
#include <sodium.h>
#include <utf8proc.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "archive/decoding_defects.h"
#include "archive/elements.h"
#include "archive/netcdf_attributes.h"
#include "archive/text_encoding.h"
#include "common/coding.h"
#include "common/error.h"
#include "epochstore/limits.h"
#include "protocol/data/data_types.h"

namespace epochstore::mount {
namespace {

using Json = nlohmann::ordered_json;
using client::PlannedObject;

constexpr size_t kMaxNetcdfNameBytes = 255;
constexpr double kMaxValueBytes = 0x1p62;  // Of all variables. A file offset has 63 bits.
// Of all `string` variables, which are in memory. Further text has the type `char`.
constexpr double kMaxStringBytes = 64 << 20;
constexpr double kStringOverheadBytes = 48;

template <typename... Arguments>
Status make_refusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// The NetCDF library looks a name up in NFC, so it could find another variable by any other form.
Status check_name(const std::string& name) {
  const auto is_control = [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; };
  const std::unique_ptr<utf8proc_uint8_t, void (*)(void*)> normalized(
      utf8proc_NFC(reinterpret_cast<const utf8proc_uint8_t*>(name.c_str())), std::free);
  const auto first = static_cast<unsigned char>(name.c_str()[0]);
  if ((std::isalnum(first) != 0 || first == '_' || first >= 0x80) && !name.ends_with(' ') &&
      name.size() <= kMaxNetcdfNameBytes && name.find('/') == std::string::npos &&
      std::ranges::none_of(name, is_control) && !name.starts_with(kNonCoordinatePrefix) &&
      normalized && name == reinterpret_cast<const char*>(normalized.get())) {
    return {};
  }
  return make_refusal("{:?} is not a valid NetCDF name", name);
}

Status check_path(const std::string& path) {
  const auto [parent, name] = split_path(path);
  RETURN_IF_ERROR(check_name(name));
  return name == path ? Status() : check_path(parent);
}

Status check_attribute_name(const std::string& name) {
  static const std::set<std::string_view> kReservedNames{
      "CLASS",        "DIMENSION_LIST",      "NAME",          "REFERENCE_LIST",    "_Codecs",
      "_Format",      "_ARRAY_DIMENSIONS",   "_IsNetcdf4",    "_NCProperties",     "_nc3_strict",
      "_nczarr_attr", "_Netcdf4Coordinates", "_Netcdf4Dimid", "_SuperblockVersion"};
  if (kReservedNames.contains(name)) return make_refusal("NetCDF reserves its name");
  return check_name(name);
}

// Layouts are the JSON documents of bindings/python/epochstore/_schema.py. An accessor throws if
// one has another structure.
Json parse_layout(std::string_view text) {
  return text.empty() ? Json::object() : Json::parse(text);
}

Json get_member(const Json& layout, const std::string& name) {
  return layout.value(name, Json::object());
}

// Returns the imported names in their order of definition, and then the others.
std::vector<std::string> sort_names(std::vector<std::string> names,
                                    const std::map<std::string, Json>& layouts) {
  std::ranges::stable_sort(names, {}, [&](const std::string& name) {
    const auto layout = layouts.find(name);
    return layout == layouts.end() ? HUGE_VAL : layout->second.value("index", HUGE_VAL);
  });
  return names;
}

DataType widen_type(DataType type) {
  if (type == DataType::kFloat16) return DataType::kFloat32;
  return type == DataType::kBool ? DataType::kInt8 : type;
}

double count_elements(const Shape& shape) {
  if (std::ranges::count(shape, 0) > 0) return 0;
  double count = 1;
  for (const uint64_t length : shape) count *= static_cast<double>(length);
  return count;
}

// Readers compare markers with decoded text, and decode every attribute as UTF-8.
Status convert_text_markers(std::string_view encoding, const archive::ImportedVariable& imported,
                            Attributes& attributes) {
  for (const char* name : {archive::kFillValueAttribute, archive::kMissingValueAttribute}) {
    const auto marker = attributes.find(name);
    if (marker == attributes.end()) continue;
    std::string& bytes = marker->second.bytes;
    const std::optional<std::string> text = archive::convert_to_utf8(bytes, encoding);
    if (!text || (*text != bytes && imported.attribute_names.contains(name))) {
      return make_refusal("its {} cannot be converted from its _Encoding {:?}", name, encoding);
    }
    bytes = *text;
  }
  return {};
}

bool is_loss(const Status& status) {
  return status.code() == ErrorCode::kDataLost || status.code() == ErrorCode::kCorruption;
}

class Mapper {
 public:
  Mapper(const client::CopyPlan& contents, const ValueReader& read_values,
         const WarningHandler& warn)
      : contents_(contents),
        read_values_(read_values),
        warn_(warn),
        time_attributes_(archive::collect_time_attributes(contents)) {}

  Result<NetcdfModel> map_contents() && {
    read_layouts();
    define_groups();
    const std::vector<ObjectInfo> arrays(contents_.objects.begin(), contents_.objects.end());
    const auto dimension_names = archive::assign_dimension_names(arrays, false);
    std::map<std::string, size_t> array_indexes;
    std::vector<std::string> names;
    for (const ObjectInfo& array : arrays) {
      array_indexes.emplace(array.name, names.size());
      names.push_back(array.name);
    }
    for (const std::string& name : sort_names(names, variable_layouts_)) {
      const size_t index = array_indexes.at(name);
      RETURN_IF_ERROR(try_definition(fmt::format("the array {:?}", name), [&] {
        return define_variable(contents_.objects[index], dimension_names[index]);
      }));
    }
    define_unused_dimensions();
    sort_dimensions(dimension_names);
    RETURN_IF_ERROR(rename_hiding_dimensions());
    return std::move(model_);
  }

 private:
  enum class MemberKind : uint8_t { kGroup, kUserType, kVariableOrDimension };

  // Turns a refusal into a warning, and returns any other error.
  Status try_definition(const std::string& subject, const std::function<Status()>& define) const {
    Status status;
    try {
      status = define();
    } catch (const Json::exception& error) {
      status = make_refusal("its NetCDF layout is malformed: {}", error.what());
    }
    if (status.code() != ErrorCode::kInvalidArgument) return status;
    warn_(fmt::format("omitting {}: {}", subject, status.message()));
    return {};
  }

  void read_layouts() {
    const auto add_layout = [&](auto& layouts, const std::string& name, std::string_view text) {
      std::ignore = try_definition(fmt::format("the layout of {:?}", name), [&] {
        const Json layout = parse_layout(text);
        std::ignore = layout.value("index", HUGE_VAL);
        layouts.emplace(name, layout);
        return Status();
      });
    };
    for (const auto& [name, value] : contents_.attributes) {
      for (const auto& [prefix, layouts] :
           {std::pair(std::string_view("_epochstore/group/"), &group_layouts_),
            {"_epochstore/dimension/", &dimension_layouts_}}) {
        if (name.starts_with(prefix)) add_layout(*layouts, name.substr(prefix.size()), value.bytes);
      }
    }
    for (const PlannedObject& array : contents_.objects) {
      add_layout(variable_layouts_, array.name,
                 archive::get_text(array.attributes, "_epochstore/layout"));
    }
  }

  // Creates the groups above `path`. Only a variable and a dimension can share a name.
  Status reserve_path(const std::string& path, MemberKind kind) {
    RETURN_IF_ERROR(check_path(path));
    RETURN_IF_ERROR(ensure_group(split_path(path).first));
    if (member_kinds_.try_emplace(path, kind).first->second == kind) return {};
    return make_refusal("{:?} would name both a NetCDF group or type and another member", path);
  }

  Result<size_t> ensure_group(const std::string& path) {
    if (!group_indexes_.contains(path)) {
      RETURN_IF_ERROR(reserve_path(path, MemberKind::kGroup));
      group_indexes_.emplace(path, model_.groups.size());
      model_.groups.push_back({path});
    }
    return group_indexes_.at(path);
  }

  Result<size_t> ensure_dimension(const std::string& path, uint64_t length) {
    if (!dimension_indexes_.contains(path)) {
      RETURN_IF_ERROR(reserve_path(path, MemberKind::kVariableOrDimension));
      dimension_indexes_.emplace(path, model_.dimensions.size());
      model_.dimensions.push_back({path, length});
    }
    return dimension_indexes_.at(path);
  }

  Result<size_t> ensure_user_type(const Json& layout) {
    NetcdfUserType type{layout.at("name")};
    const auto info =
        std::ranges::find(kDataTypes, layout.at("dtype").get<std::string>(), &DataTypeInfo::name);
    type.data_type = static_cast<DataType>(info - kDataTypes.begin());
    std::set<std::string> elements;
    const Json members = get_member(layout, "members");
    for (const auto& [name, value] : members.items()) {
      RETURN_IF_ERROR(check_name(name));
      std::string element;
      append_fixed(element, value.get<uint64_t>());
      element.resize(get_data_type_info(type.data_type).element_bytes);
      elements.insert(type.members.emplace_back(name, element).second);
    }
    if (!archive::is_complex(type.data_type) &&
        (!archive::is_integer(type.data_type) || elements.empty() ||
         elements.size() < type.members.size())) {
      return make_refusal("the type {:?} is not a valid enumeration", type.path);
    }
    // Two imported files can define one name differently.
    for (auto& types = model_.user_types;; type.path += '_') {
      const auto existing = std::ranges::find(types, type.path, &NetcdfUserType::path);
      const auto index = static_cast<size_t>(existing - types.begin());
      if (existing != types.end() && *existing != type) continue;
      RETURN_IF_ERROR(reserve_path(type.path, MemberKind::kUserType));
      if (existing == types.end()) types.push_back(type);
      return index;
    }
  }

  Result<NetcdfType> map_number_type(DataType type, const Json& layout) {
    const std::string name(get_data_type_info(type).name);
    Json user_type = get_member(layout, "user_type");
    if (user_type.value("dtype", "") != name) {
      if (!archive::is_complex(type)) return NetcdfType{widen_type(type)};
      user_type = {{"name", '_' + name}, {"dtype", name}};
    }
    const auto index = ensure_user_type(user_type);
    RETURN_IF_ERROR(index);
    return NetcdfType{type, false, *index};
  }

  Result<NetcdfAttribute> map_attribute(const std::string& name, const Attribute& value,
                                        const Json& layout) {
    RETURN_IF_ERROR(check_attribute_name(name));
    RETURN_IF_ERROR(archive::check_quantization_attribute(name, value));
    const NetcdfType string_type{.is_string = true};
    const bool is_string = layout.value("is_string", false);
    const DataType type = value.data_type.value_or(DataType::kBytes);
    std::string bytes = value.bytes;
    if (type == DataType::kBytes && (value.is_scalar || !value.data_type)) {
      if (is_string && bytes.find('\0') == std::string::npos) {
        return NetcdfAttribute{name, string_type, bytes + '\0'};
      }
      bytes.append(std::min(layout.value("trailing_nul_count", size_t{0}), kMaxAttributeBytes), 0);
      if (name == archive::kFillValueAttribute && bytes.empty()) bytes += '\0';
      return NetcdfAttribute{name, {}, bytes};
    }
    // The store does not distinguish an empty list of strings from one of numbers.
    if (type == DataType::kBytes || (is_string && bytes.empty())) {
      return NetcdfAttribute{name, string_type, bytes.substr(0, bytes.rfind('\0') + 1)};
    }
    const auto number_type = map_number_type(type, layout);
    RETURN_IF_ERROR(number_type);
    return NetcdfAttribute{name, *number_type,
                           type == DataType::kFloat16 ? archive::widen_float16(bytes) : bytes};
  }

  // Those in `layouts` come first, in its order.
  std::vector<NetcdfAttribute> map_attributes(const std::string& owner, Attributes attributes,
                                              const Json& layouts) {
    std::vector<NetcdfAttribute> mapped;
    const auto add_attribute = [&](const std::string& name, const Attribute& value) {
      if (archive::is_reserved_attribute(name)) return;
      const std::string subject = fmt::format("the attribute {:?} of {:?}", name, '/' + owner);
      std::ignore = try_definition(subject, [&] {
        auto attribute = map_attribute(name, value, get_member(layouts, name));
        RETURN_IF_ERROR(attribute);
        mapped.push_back(*std::move(attribute));
        return Status();
      });
    };
    for (const auto& layout : layouts.items()) {
      if (const auto node = attributes.extract(layout.key()))
        add_attribute(node.key(), node.mapped());
    }
    for (const auto& [name, value] : attributes) add_attribute(name, value);
    return mapped;
  }

  // write_dataset() marks the coordinates that no variable's `coordinates` attribute names.
  void add_global_coordinates(Attributes& attributes) const {
    for (const auto& [name, layout] : variable_layouts_) {
      if (get_member(layout, "is_global_coordinate") != Json(true)) continue;
      std::string& names = attributes["coordinates"].bytes;
      if ((' ' + names + ' ').find(' ' + name + ' ') != std::string::npos) continue;
      names += names.empty() ? name : ' ' + name;
    }
  }

  void define_groups() {
    std::vector<std::string> paths;
    for (const auto& [path, layout] : group_layouts_) paths.push_back(path);
    for (const std::string& path : sort_names(paths, group_layouts_)) {
      std::ignore = try_definition(fmt::format("the group {:?}", path), [&]() -> Status {
        RETURN_IF_ERROR(ensure_group(path));
        for (const Json& type : get_member(group_layouts_.at(path), "user_types")) {
          RETURN_IF_ERROR(ensure_user_type(type));
        }
        return {};
      });
    }
    std::map<std::string, Attributes> group_attributes;
    for (const auto& [path, value] : contents_.attributes) {
      if (archive::is_reserved_attribute(path)) continue;
      std::ignore = try_definition(fmt::format("the attribute {:?}", path), [&]() -> Status {
        const auto [group, name] = split_path(path);
        RETURN_IF_ERROR(check_path(path));
        for (std::string parent = group; !parent.empty(); parent = split_path(parent).first) {
          if (!variable_layouts_.contains(parent)) continue;
          return make_refusal("its NetCDF group would hide the array {:?}", parent);
        }
        RETURN_IF_ERROR(ensure_group(group));
        group_attributes[group][name] = value;
        return {};
      });
    }
    add_global_coordinates(group_attributes[""]);
    for (const auto& [path, attributes] : group_attributes) {
      const Json& layout = group_layouts_.try_emplace(path, Json::object()).first->second;
      auto mapped = map_attributes(path, attributes, get_member(layout, "attributes"));
      model_.groups[group_indexes_.at(path)].attributes = std::move(mapped);
    }
  }

  // Returns false if the text has to be read on demand, as `char`.
  Result<bool> load_strings(const PlannedObject& array, std::string& strings) {
    const size_t element_bytes = array.array.value().element_bytes;
    const double byte_count = count_elements(array.array.value().shape) *
                              (static_cast<double>(element_bytes) + kStringOverheadBytes);
    if (string_bytes_ + byte_count > kMaxStringBytes) return false;
    bool has_nul = false;
    const Status status = read_values_(array, [&](std::string_view elements) {
      for (size_t offset = 0; offset < elements.size(); offset += element_bytes) {
        std::string_view text = elements.substr(offset, element_bytes);
        text = text.substr(0, text.find_last_not_of('\0') + 1);
        has_nul |= text.find('\0') != std::string_view::npos;
        strings.append(text) += '\0';
      }
    });
    if (is_loss(status) || has_nul) {
      strings.clear();
      return false;
    }
    RETURN_IF_ERROR(status);
    string_bytes_ += byte_count;
    return true;
  }

  // Changes the attributes with which xarray would return wrong values.
  Status avoid_decoding_defects(const PlannedObject& array, const Json& layout,
                                Attributes& attributes) const {
    const ArraySpec& spec = array.array.value();
    const auto scan = archive::create_array_scan(array, time_attributes_);
    if (!scan) return {};
    const std::string default_marker = archive::get_default_fill_value(spec.data_type);
    const std::string import_digest = layout.value("import_digest", "");
    bool has_default_marker = false;
    crypto_hash_sha256_state hash;
    crypto_hash_sha256_init(&hash);
    RETURN_IF_ERROR(read_values_(array, [&](std::string_view elements) {
      scan->add_elements(elements);
      for (size_t offset = 0; offset < elements.size(); offset += spec.element_bytes) {
        has_default_marker |= elements.substr(offset, spec.element_bytes) == default_marker;
      }
      if (import_digest.empty()) return;
      crypto_hash_sha256_update(&hash, reinterpret_cast<const uint8_t*>(elements.data()),
                                elements.size());
    }));
    archive::DecodingDefects defects;
    scan->add_defects(array.name, defects);
    const bool is_rounded = !defects.rounded_integers.empty();
    const bool has_factor = array.attributes.contains("scale_factor");
    const archive::MissingValues markers = archive::find_missing_values(spec, array.attributes);
    std::array<uint8_t, crypto_hash_sha256_BYTES> digest{};
    crypto_hash_sha256_final(&hash, digest.data());
    // An unchanged variable reads as in its file, without the marker that the import added.
    if (import_digest == fmt::format("{:02x}", fmt::join(digest, ""))) {
      if (is_rounded && !has_factor && layout.value("has_implicit_marker", false) &&
          markers.fill_values == std::vector{default_marker} && markers.missing_values.empty()) {
        archive::prevent_masking(markers, spec.data_type, attributes);
      }
      return {};
    }
    if (const auto wrapped = defects.wrapped_products.find(array.name);
        wrapped != defects.wrapped_products.end() &&
        (wrapped->second || attributes.at("scale_factor").data_type != DataType::kUint64)) {
      return make_refusal("its products with the integer scale_factor would wrap around in xarray");
    }
    if (!defects.undecodable_times.empty()) {
      archive::prevent_time_decoding(time_attributes_.at(array.name), attributes);
    }
    if (!is_rounded) return {};
    if (defects.rounded_integers.at(array.name) || has_default_marker || has_factor) {
      return make_refusal(
          "xarray would round its 64-bit integers to mask the missing ones; to "
          "accept that, set its attribute scale_factor to 1.0");
    }
    archive::prevent_masking(markers, spec.data_type, attributes);
    return {};
  }

  Status define_variable_dimensions(const ArraySpec& spec, const archive::DimensionNames& paths,
                                    NetcdfVariable& variable) {
    for (size_t axis = 0; axis < paths.size(); ++axis) {
      const auto index = ensure_dimension(paths[axis], spec.shape[axis]);
      RETURN_IF_ERROR(index);
      // A dimension for the characters of earlier text can have this name.
      if (model_.dimensions[*index].length != spec.shape[axis]) {
        return make_refusal("its dimension {:?} already has another length", paths[axis]);
      }
      variable.dimension_indexes.push_back(*index);
    }
    if (variable.type != NetcdfType() || spec.element_bytes == 1) return {};
    if (paths.size() == kMaxDimensionCount) return make_refusal("it has too many dimensions");
    for (std::string path = fmt::format("string{}", spec.element_bytes);; path += '_') {
      const auto index = ensure_dimension(path, spec.element_bytes);
      RETURN_IF_ERROR(index);
      if (model_.dimensions[*index].length != spec.element_bytes) continue;
      variable.dimension_indexes.push_back(*index);
      return {};
    }
  }

  Status define_variable(const PlannedObject& array, const archive::DimensionNames& dimensions) {
    const ArraySpec& spec = array.array.value();
    RETURN_IF_ERROR(check_path(array.name));
    for (const std::string& path : dimensions) {
      RETURN_IF_ERROR(check_path(path));
      if (!array.name.starts_with(path.substr(0, path.rfind('/') + 1))) {
        return make_refusal("its dimension {:?} is in another group", path);
      }
    }
    const double byte_count = count_elements(spec.shape) * spec.element_bytes *
                              (spec.data_type == DataType::kFloat16 ? 2 : 1);
    if (value_bytes_ + byte_count > kMaxValueBytes) {
      return make_refusal("its {:.3g} bytes would take the file beyond 2^62 bytes", byte_count);
    }
    const Json& layout = variable_layouts_.try_emplace(array.name, Json::object()).first->second;
    Json attribute_layouts = get_member(layout, "attributes");
    archive::ImportedVariable imported;
    for (const auto& item : attribute_layouts.items()) imported.attribute_names.insert(item.key());
    // Unlike the export, this file need not reproduce a factor under which xarray misses a marker.
    if (const auto factor = array.attributes.find("scale_factor");
        factor != array.attributes.end() && factor->second.data_type == DataType::kFloat32 &&
        !archive::is_complex(spec.data_type)) {
      imported.attribute_names.erase(factor->first);
    }
    imported.has_fill_value_of_other_type =
        get_member(attribute_layouts, archive::kFillValueAttribute).value("has_other_type", false);

    NetcdfVariable variable{array.name};
    Attributes stored = array.attributes;
    const bool is_utf8 =
        spec.element_bytes > 1 && archive::get_text(stored, "_Encoding") == "utf-8";
    if (spec.data_type != DataType::kBytes) {
      const auto type = map_number_type(spec.data_type, layout);
      RETURN_IF_ERROR(type);
      variable.type = *type;
    } else if (layout.value("is_string", is_utf8)) {
      const auto is_loaded = load_strings(array, variable.strings);
      RETURN_IF_ERROR(is_loaded);
      variable.type.is_string = *is_loaded;
      if (*is_loaded) {
        attribute_layouts[archive::kFillValueAttribute] = {{"is_string", true}};
      } else {
        stored.emplace("_Encoding", Attribute{.bytes = "utf-8"});
        // The markers of an imported `string` do not suit `char`.
        imported.attribute_names.erase(archive::kFillValueAttribute);
        imported.attribute_names.erase(archive::kMissingValueAttribute);
      }
    }
    auto attributes =
        archive::convert_variable_attributes(spec, stored, imported, variable.type.is_string);
    RETURN_IF_ERROR(attributes);
    if (const auto encoding = archive::get_text(stored, "_Encoding");
        spec.data_type == DataType::kBytes && !encoding.empty()) {
      RETURN_IF_ERROR(convert_text_markers(encoding, imported, *attributes));
    }
    variable.read_error = avoid_decoding_defects(array, layout, *attributes);
    if (!is_loss(variable.read_error)) RETURN_IF_ERROR(variable.read_error);
    // In fill mode, netCDF4 masks the bytes that equal the default fill value.
    const bool is_unmarked_byte = archive::is_integer(spec.data_type) && spec.element_bytes == 1 &&
                                  !attributes->contains(archive::kFillValueAttribute);
    variable.has_no_fill = layout.contains("storage")
                               ? layout.at("storage").value("has_no_fill", false)
                               : is_unmarked_byte;
    RETURN_IF_ERROR(reserve_path(array.name, MemberKind::kVariableOrDimension));
    RETURN_IF_ERROR(define_variable_dimensions(spec, dimensions, variable));
    variable.attributes = map_attributes(array.name, *std::move(attributes), attribute_layouts);
    value_bytes_ += byte_count;
    model_.variables.push_back(std::move(variable));
    return {};
  }

  void define_unused_dimensions() {
    for (const auto& [path, layout] : dimension_layouts_) {
      if (!layout.contains("unused_length")) continue;
      std::ignore = try_definition(fmt::format("the dimension {:?}", path), [&] {
        const uint64_t length = layout.at("unused_length");
        return ensure_dimension(path, std::min(length, kMaxDimensionLength)).status();
      });
    }
  }

  // Imported dimensions come first, then those of the arrays, and then those of characters.
  // Those of the root group precede all others, since CDO takes their ids for indexes.
  void sort_dimensions(const std::vector<archive::DimensionNames>& dimension_names) {
    std::vector<std::string> paths;
    for (const auto& [path, layout] : dimension_layouts_) paths.push_back(path);
    for (const auto& names : dimension_names) paths.insert(paths.end(), names.begin(), names.end());
    for (const NetcdfDimension& dimension : model_.dimensions) paths.push_back(dimension.path);
    std::vector<NetcdfDimension> sorted;
    std::vector<size_t> new_indexes(model_.dimensions.size());
    paths = sort_names(paths, dimension_layouts_);
    std::ranges::stable_partition(
        paths, [](const std::string& path) { return split_path(path).first.empty(); });
    for (const std::string& path : paths) {
      const auto node = dimension_indexes_.extract(path);
      if (!node) continue;
      new_indexes[node.mapped()] = sorted.size();
      sorted.push_back(model_.dimensions[node.mapped()]);
    }
    model_.dimensions = std::move(sorted);
    for (NetcdfVariable& variable : model_.variables) {
      for (size_t& index : variable.dimension_indexes) index = new_indexes[index];
    }
  }

  Status rename_hiding_dimensions() {
    std::map<std::string, archive::DimensionNames> variables;
    for (const NetcdfVariable& variable : model_.variables) {
      archive::DimensionNames& paths = variables[variable.path];
      for (const size_t index : variable.dimension_indexes) {
        paths.push_back(model_.dimensions[index].path);
      }
    }
    archive::DimensionNames paths;
    for (const NetcdfDimension& dimension : model_.dimensions) paths.push_back(dimension.path);
    const auto new_paths = archive::rename_hiding_dimensions(variables, paths);
    std::map<std::string, nlohmann::json> stored_names;  // By group.
    for (NetcdfDimension& dimension : model_.dimensions) {
      const auto entry = new_paths.find(dimension.path);
      if (entry == new_paths.end()) continue;
      RETURN_IF_ERROR(reserve_path(entry->second, MemberKind::kVariableOrDimension));
      const auto [group, new_name] = split_path(entry->second);
      stored_names[group][new_name] = split_path(dimension.path).second;
      dimension.path = entry->second;
    }
    for (const auto& [group, names] : stored_names) {
      auto& attributes = model_.groups[group_indexes_.at(group)].attributes;
      std::erase_if(attributes, [](const NetcdfAttribute& attribute) {
        return attribute.name == archive::kRenamedDimensionsAttribute;
      });
      attributes.push_back({archive::kRenamedDimensionsAttribute, {}, names.dump()});
    }
    return {};
  }

  const client::CopyPlan& contents_;
  const ValueReader& read_values_;
  const WarningHandler& warn_;
  const std::map<std::string, Attributes> time_attributes_;
  std::map<std::string, Json> group_layouts_;
  std::map<std::string, Json> dimension_layouts_;
  std::map<std::string, Json> variable_layouts_;

  NetcdfModel model_{.groups = {NetcdfGroup()}};
  std::map<std::string, MemberKind> member_kinds_;
  std::map<std::string, size_t> group_indexes_{{"", 0}};
  std::map<std::string, size_t> dimension_indexes_;
  double value_bytes_ = 0;
  double string_bytes_ = 0;
};

}  // namespace

Result<NetcdfModel> map_to_netcdf(const client::CopyPlan& contents, const ValueReader& read_values,
                                  const WarningHandler& warn) {
  return Mapper(contents, read_values, warn).map_contents();
}

}  // namespace epochstore::mount
