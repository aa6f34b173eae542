#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/copy/copy_plan.h"

namespace epochstore::archive {

// Whether xarray unpacks the array in float32. It chooses that from the type of `scale_factor`,
// which Zarr's JSON metadata cannot express.
bool is_packed_as_float32(const client::PlannedObject& object);
// Whether an Unpacker supports the data type.
bool is_unpackable(DataType type);

// Masks and scales an array's elements as xarray does.
class Unpacker {
 public:
  explicit Unpacker(const client::PlannedObject& array);

  bool has_markers() const { return !markers_.empty(); }
  // Computes in `Float`, which is float or double. A missing element becomes NaN.
  template <typename Float>
  std::vector<Float> unpack_elements(std::string_view elements) const;
  // Whether the array has markers and 64-bit integers that are not packed.
  bool may_round_elements() const;
  // Whether float64 rounds an element that is not missing, or a marker to such an element.
  bool has_rounded_element(std::string_view elements) const;
  // Returns the bytes of unpack_elements<float>(). They are part of the archive format.
  std::string encode_float32(std::string_view elements) const;

 private:
  DataType data_type_;  // With the sign that `_Unsigned` gives it.
  std::optional<double> scale_factor_;
  std::optional<double> add_offset_;
  std::vector<std::string> markers_;
};

}  // namespace epochstore::archive
