#pragma once

#include <complex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/copy/copy_plan.h"

namespace epochstore::archive {

// Returns the first archive format version whose Zarr array has the object's unpacked values, if
// any. Version 2 covers what xarray unpacks in float32: it chooses that from the type of
// `scale_factor`, which JSON cannot express. Version 3 adds complex numbers, whose imaginary part
// xarray would drop. Version 4 replaces the markers by NaN in other arrays, if several need the
// one attribute that can hold a number that is infinite or not real.
std::optional<uint64_t> find_unpacking_version(const client::PlannedObject& object);
// Whether unpack_elements() supports the data type.
bool is_unpackable(DataType type);

// Masks and scales an array's elements as xarray does.
class Unpacker {
 public:
  explicit Unpacker(const client::PlannedObject& array);

  bool has_markers() const { return !markers_.empty(); }
  // Computes in `Float`, which is float or double. A missing element becomes NaN.
  template <typename Float>
  std::vector<Float> unpack_elements(std::string_view elements) const;
  // Whether the array has markers, and 64-bit integers that stand for integers.
  bool may_round_elements() const;
  // Whether float64 rounds an element that is not missing, or a marker to such an element.
  bool has_rounded_element(std::string_view elements) const;
  // These three describe the Zarr array of an unpacked object, so they are part of the archive
  // format.
  DataType get_unpacked_type() const { return unpacked_type_; }
  bool keeps_packing() const { return keeps_packing_; }
  std::string encode_unpacked(std::string_view elements) const;

 private:
  std::string replace_markers(std::string_view elements) const;
  template <typename Stored, typename Float>
  std::vector<std::complex<Float>> unpack_complex(std::string_view elements) const;

  DataType data_type_;  // With the sign that `_Unsigned` gives it.
  bool keeps_packing_;
  DataType unpacked_type_;
  bool has_integer_factor_;  // Which readers get as float64.
  // These are real unless the array is complex.
  std::optional<std::complex<double>> scale_factor_;
  std::optional<std::complex<double>> add_offset_;
  std::vector<std::string> markers_;
};

}  // namespace epochstore::archive
