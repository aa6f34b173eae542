#include "mount/hdf5_image.h"

#include <absl/cleanup/cleanup.h>
#include <hdf5.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>
#include <stdexcept>

#include "archive/dataset_rules.h"
#include "archive/elements.h"
#include "archive/netcdf_attributes.h"
#include "common/error.h"
#include "common/version.h"
#include "mount/hdf5_driver.h"
#include "protocol/data/data_types.h"

namespace epochstore::mount {
namespace {

// To open a file, NetCDF 4.9.3 reads its first 4 MiB, and stdio its last page. With padding around
// the values, that fetches nothing, and succeeds even if a variable is lost.
constexpr uint64_t kLeadingPaddingBytes = 4 << 20;
constexpr uint64_t kTrailingPaddingBytes = 4096;
constexpr const char* kFileName = "arrays.nc";
constexpr unsigned kCreationOrderFlags = H5P_CRT_ORDER_TRACKED | H5P_CRT_ORDER_INDEXED;
// HDF5 tracks the order of at most 65,535 attributes, including those that NetCDF hides.
constexpr size_t kMaxOrderedAttributeCount = 65'500;

// Throws the innermost error of the library, which create_hdf5_image() turns into a Status.
template <typename Value>
Value check_result(Value result) {
  if (result >= 0) return result;
  std::string message;
  const auto copy_message = [](unsigned /*depth*/, const H5E_error2_t* error, void* output) {
    *static_cast<std::string*>(output) = fmt::format("{}: {}", error->func_name, error->desc);
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_DOWNWARD, copy_message, &message);
  throw std::runtime_error(message);
}

// Owns an HDF5 identifier of any kind.
class Handle {
 public:
  explicit Handle(hid_t id) : id_(check_result(id)) {}
  Handle(Handle&& other) noexcept : id_(std::exchange(other.id_, H5I_INVALID_HID)) {}
  ~Handle() {
    if (id_ >= 0) H5Idec_ref(id_);
  }

  operator hid_t() const { return id_; }  // NOLINT(google-explicit-constructor)

 private:
  hid_t id_;
};

hid_t get_number_type(DataType type) {
  const std::array ids{H5T_STD_I8LE,   H5T_STD_I16LE,  H5T_STD_I32LE,  H5T_STD_I64LE,
                       H5T_STD_U8LE,   H5T_STD_U16LE,  H5T_STD_U32LE,  H5T_STD_U64LE,
                       H5T_IEEE_F32LE, H5T_IEEE_F32LE, H5T_IEEE_F64LE, H5T_IEEE_F32LE,
                       H5T_IEEE_F64LE};  // A complex type has the type of its parts.
  return ids.at(static_cast<size_t>(type) - static_cast<size_t>(DataType::kInt8));
}

Handle create_text_type(size_t byte_count) {
  Handle type(H5Tcopy(H5T_C_S1));
  check_result(H5Tset_size(type, byte_count));
  if (byte_count == H5T_VARIABLE) check_result(H5Tset_cset(type, H5T_CSET_UTF8));
  return type;
}

Handle create_user_type(const NetcdfUserType& user_type) {
  const hid_t number_type = get_number_type(user_type.data_type);
  if (archive::is_complex(user_type.data_type)) {
    const size_t part_bytes = H5Tget_size(number_type);
    Handle type(H5Tcreate(H5T_COMPOUND, 2 * part_bytes));
    check_result(H5Tinsert(type, "r", 0, number_type));
    check_result(H5Tinsert(type, "i", part_bytes, number_type));
    return type;
  }
  Handle type(H5Tenum_create(number_type));
  for (const auto& [name, element] : user_type.members) {
    check_result(H5Tenum_insert(type, name.c_str(), element.data()));
  }
  return type;
}

Handle create_space(std::span<const hsize_t> shape) {
  return Handle(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr));
}

Handle create_list_space(hsize_t length) {
  return length == 0 ? Handle(H5Screate(H5S_NULL)) : create_space({&length, 1});
}

// NetCDF lists the members and attributes of an object in their order of creation.
Handle create_object_properties(hid_t property_class, size_t attribute_count = 0) {
  Handle properties(H5Pcreate(property_class));
  check_result(H5Pset_obj_track_times(properties, false));
  if (attribute_count <= kMaxOrderedAttributeCount) {
    check_result(H5Pset_attr_creation_order(properties, kCreationOrderFlags));
  }
  if (property_class != H5P_DATASET_CREATE) {
    check_result(H5Pset_link_creation_order(properties, kCreationOrderFlags));
  }
  return properties;
}

void write_attribute(hid_t owner, const std::string& name, hid_t type, hid_t space,
                     const void* data) {
  const Handle attribute(H5Acreate2(owner, name.c_str(), type, space, H5P_DEFAULT, H5P_DEFAULT));
  if (H5Sget_simple_extent_npoints(space) > 0) check_result(H5Awrite(attribute, type, data));
}

void write_text_attribute(hid_t owner, const std::string& name, std::string_view text) {
  write_attribute(owner, name, create_text_type(std::max<size_t>(text.size(), 1)),
                  text.empty() ? create_list_space(0) : create_space({}), text.data());
}

std::vector<const char*> split_strings(const std::string& strings) {
  std::vector<const char*> pointers;
  for (size_t start = 0; start < strings.size(); start = strings.find('\0', start) + 1) {
    pointers.push_back(&strings[start]);
  }
  return pointers;
}

class ImageWriter {
 public:
  ImageWriter(const NetcdfModel& model, Hdf5Storage& storage) : model_(model) {
    check_result(H5Pset_libver_bounds(access_, H5F_LIBVER_V18, H5F_LIBVER_V18));
    check_result(select_storage(access_, storage));
    std::set<std::string> dimension_paths;
    for (const NetcdfDimension& dimension : model.dimensions)
      dimension_paths.insert(dimension.path);
    for (const NetcdfVariable& variable : model.variables) {
      const auto [group, name] = split_path(variable.path);
      const bool needs_prefix = dimension_paths.contains(variable.path) && !is_scale(variable);
      dataset_paths_.push_back(
          fmt::format("{}/{}{}", group, needs_prefix ? kNonCoordinatePrefix : "", name));
    }
  }

  void write_metadata() {
    const Handle file(H5Fcreate(
        kFileName, H5F_ACC_TRUNC,
        create_object_properties(H5P_FILE_CREATE, model_.groups.front().attributes.size()),
        access_));
    const absl::Cleanup close_types = [&] { user_types_.clear(); };
    write_text_attribute(file, "_NCProperties",
                         fmt::format("version=2,epochstore={}", get_build_version()));
    for (const NetcdfGroup& group : model_.groups) {
      if (group.path.empty()) continue;
      const Handle created(H5Gcreate2(
          file, group.path.c_str(), H5P_DEFAULT,
          create_object_properties(H5P_GROUP_CREATE, group.attributes.size()), H5P_DEFAULT));
    }
    for (const NetcdfUserType& type : model_.user_types) {
      check_result(H5Tcommit2(file, type.path.c_str(),
                              user_types_.emplace_back(create_user_type(type)), H5P_DEFAULT,
                              H5P_DEFAULT, H5P_DEFAULT));
    }
    for (const NetcdfGroup& group : model_.groups) {
      write_attributes(open_object(file, '/' + group.path), group.attributes);
    }
    for (size_t index = 0; index < model_.variables.size(); ++index) create_variable(file, index);
    write_dimension_scales(file);
    check_result(H5Fflush(file, H5F_SCOPE_LOCAL));
  }

  // The library allocates a dataset at its first write. In a reopened file, that is at the end.
  std::vector<Hdf5Image::Hole> allocate_values() const {
    const Handle file(H5Fopen(kFileName, H5F_ACC_RDWR, access_));
    std::vector<Hdf5Image::Hole> holes;
    for (size_t index = 0; index < model_.variables.size(); ++index) {
      const std::vector<hsize_t> shape = get_shape(model_.variables[index]);
      if (model_.variables[index].type.is_string || std::ranges::count(shape, 0) > 0) continue;
      const Handle dataset = open_object(file, dataset_paths_[index]);
      const Handle space = create_space(shape);
      if (!shape.empty()) {
        const std::vector<hsize_t> origin(shape.size());
        const std::vector<hsize_t> count(shape.size(), 1);
        // H5Sselect_elements() of HDF5 1.14 corrupts the heap with 32 dimensions.
        check_result(H5Sselect_hyperslab(space, H5S_SELECT_SET, origin.data(), nullptr,
                                         count.data(), nullptr));
      }
      const std::array<char, 16> element{};
      check_result(H5Dwrite(dataset, Handle(H5Dget_type(dataset)), create_space({}), space,
                            H5P_DEFAULT, element.data()));
      const auto offset = check_result(static_cast<int64_t>(H5Dget_offset(dataset)));
      holes.push_back({index, static_cast<uint64_t>(offset), H5Dget_storage_size(dataset)});
    }
    check_result(H5Fflush(file, H5F_SCOPE_LOCAL));
    std::ranges::sort(holes, {}, &Hdf5Image::Hole::offset);
    return holes;
  }

 private:
  // An element of REFERENCE_LIST in the HDF5 Dimension Scale Specification.
  struct ScaleUse {
    hobj_ref_t dataset;
    int axis;
  };

  static Handle open_object(hid_t file, const std::string& path) {
    return Handle(H5Oopen(file, path.c_str(), H5P_DEFAULT));
  }

  static hobj_ref_t create_reference(hid_t file, const std::string& path) {
    hobj_ref_t reference = 0;
    check_result(H5Rcreate(&reference, file, path.c_str(), H5R_OBJECT, -1));
    return reference;
  }

  // Whether the variable's dataset also defines its first dimension.
  bool is_scale(const NetcdfVariable& variable) const {
    return !variable.dimension_indexes.empty() &&
           model_.dimensions[variable.dimension_indexes.front()].path == variable.path;
  }

  std::vector<hsize_t> get_shape(const NetcdfVariable& variable) const {
    std::vector<hsize_t> shape;
    for (const size_t index : variable.dimension_indexes) {
      shape.push_back(model_.dimensions[index].length);
    }
    return shape;
  }

  Handle get_type(const NetcdfType& type) const {
    if (type.user_type_index) {
      const hid_t id = user_types_[*type.user_type_index];
      check_result(H5Iinc_ref(id));
      return Handle(id);
    }
    if (type.data_type != DataType::kBytes) return Handle(H5Tcopy(get_number_type(type.data_type)));
    return create_text_type(type.is_string ? H5T_VARIABLE : 1);
  }

  void write_attributes(hid_t owner, const std::vector<NetcdfAttribute>& attributes) const {
    for (const auto& [name, type, elements] : attributes) {
      if (type.is_string) {
        const std::vector<const char*> strings = split_strings(elements);
        write_attribute(owner, name, get_type(type), create_list_space(strings.size()),
                        static_cast<const void*>(strings.data()));
      } else if (type.data_type == DataType::kBytes) {
        write_text_attribute(owner, name, elements);
      } else {
        const size_t length = elements.size() / get_data_type_info(type.data_type).element_bytes;
        write_attribute(owner, name, get_type(type), create_list_space(length), elements.data());
      }
    }
  }

  // Readers take the marker from `_FillValue`, and only the fill mode from this value.
  static void set_fill_value(hid_t properties, hid_t type, const NetcdfVariable& variable) {
    check_result(H5Pset_fill_time(properties, H5D_FILL_TIME_NEVER));
    if (variable.has_no_fill) return;
    std::string element = archive::get_default_fill_value(variable.type.data_type);
    for (const NetcdfAttribute& attribute : variable.attributes) {
      if (attribute.name == archive::kFillValueAttribute && attribute.type == variable.type &&
          attribute.elements.size() == element.size()) {
        element = attribute.elements;
      }
    }
    check_result(H5Pset_fill_value(properties, type, element.data()));
  }

  void create_variable(hid_t file, size_t index) const {
    const NetcdfVariable& variable = model_.variables[index];
    const Handle type = get_type(variable.type);
    const Handle properties =
        create_object_properties(H5P_DATASET_CREATE, variable.attributes.size());
    if (!variable.type.is_string) set_fill_value(properties, type, variable);
    const Handle dataset(H5Dcreate2(file, dataset_paths_[index].c_str(), type,
                                    create_space(get_shape(variable)), H5P_DEFAULT, properties,
                                    H5P_DEFAULT));
    if (!variable.strings.empty()) {
      check_result(H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT,
                            static_cast<const void*>(split_strings(variable.strings).data())));
    }
    const std::vector<int> ids(variable.dimension_indexes.begin(),
                               variable.dimension_indexes.end());
    if (!ids.empty()) {
      write_attribute(dataset, "_Netcdf4Coordinates", H5T_NATIVE_INT, create_list_space(ids.size()),
                      ids.data());
    }
    write_attributes(dataset, variable.attributes);
  }

  // H5DSattach_scale() rewrites a scale's whole list of uses, which takes quadratic time.
  void write_dimension_scales(hid_t file) const {
    std::vector<hobj_ref_t> scales;
    std::set<size_t> coordinate_indexes;
    for (const NetcdfVariable& variable : model_.variables) {
      if (is_scale(variable)) coordinate_indexes.insert(variable.dimension_indexes.front());
    }
    for (size_t index = 0; index < model_.dimensions.size(); ++index) {
      scales.push_back(create_scale(file, index, coordinate_indexes.contains(index)));
    }
    std::map<size_t, std::vector<ScaleUse>> uses;  // By dimension index.
    const Handle list_type(H5Tvlen_create(H5T_STD_REF_OBJ));
    for (size_t index = 0; index < model_.variables.size(); ++index) {
      const NetcdfVariable& variable = model_.variables[index];
      if (variable.dimension_indexes.empty() || is_scale(variable)) continue;
      const hobj_ref_t reference = create_reference(file, dataset_paths_[index]);
      std::vector<hvl_t> lists;
      for (const size_t dimension_index : variable.dimension_indexes) {
        uses[dimension_index].push_back({reference, static_cast<int>(lists.size())});
        lists.push_back({1, &scales[dimension_index]});
      }
      write_attribute(open_object(file, dataset_paths_[index]), "DIMENSION_LIST", list_type,
                      create_list_space(lists.size()), lists.data());
    }
    const Handle use_type(H5Tcreate(H5T_COMPOUND, sizeof(ScaleUse)));
    check_result(H5Tinsert(use_type, "dataset", offsetof(ScaleUse, dataset), H5T_STD_REF_OBJ));
    check_result(H5Tinsert(use_type, "dimension", offsetof(ScaleUse, axis), H5T_NATIVE_INT));
    for (const auto& [index, list] : uses) {
      write_attribute(open_object(file, model_.dimensions[index].path), "REFERENCE_LIST", use_type,
                      create_list_space(list.size()), list.data());
    }
  }

  hobj_ref_t create_scale(hid_t file, size_t index, bool has_variable) const {
    const auto& [path, length] = model_.dimensions[index];
    const Handle scale =
        has_variable
            ? open_object(file, path)
            : Handle(H5Dcreate2(file, path.c_str(), H5T_STD_I8LE,
                                create_space(std::array{hsize_t{length}}), H5P_DEFAULT,
                                create_object_properties(H5P_DATASET_CREATE), H5P_DEFAULT));
    const std::string name =
        has_variable
            ? split_path(path).second
            : fmt::format("This is a netCDF dimension but not a netCDF variable.{:10}", length);
    write_text_attribute(scale, "CLASS", std::string("DIMENSION_SCALE") + '\0');
    write_text_attribute(scale, "NAME", name + '\0');
    const auto id = static_cast<int>(index);
    write_attribute(scale, "_Netcdf4Dimid", H5T_NATIVE_INT, create_space({}), &id);
    return create_reference(file, path);
  }

  const NetcdfModel& model_;
  const Handle access_{H5Pcreate(H5P_FILE_ACCESS)};
  std::vector<std::string> dataset_paths_;  // By variable index.
  std::vector<Handle> user_types_;
};

}  // namespace

Result<Hdf5Image> create_hdf5_image(const NetcdfModel& model) try {
  H5dont_atexit();  // That handler would close a failed file, whose storage is gone by then.
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  Hdf5Storage storage;
  ImageWriter writer(model, storage);
  writer.write_metadata();
  storage.header.resize(storage.size);
  storage.values_offset = storage.size + kLeadingPaddingBytes;
  std::vector<Hdf5Image::Hole> holes = writer.allocate_values();
  return Hdf5Image{std::move(storage.header), storage.size + kTrailingPaddingBytes,
                   std::move(holes)};
} catch (const std::runtime_error& error) {
  return make_error(ErrorCode::kIoError, "cannot create the NetCDF file: {}", error.what());
}

}  // namespace epochstore::mount
