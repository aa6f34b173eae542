#include "archive/unpacker.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <set>

#include "archive/dataset_rules.h"
#include "archive/elements.h"
#include "common/coding.h"

namespace epochstore::archive {
namespace {

bool is_float32_scalar(const Attributes& attributes, const std::string& name) {
  const auto position = attributes.find(name);
  return position != attributes.end() && position->second.is_scalar &&
         position->second.data_type == DataType::kFloat32;
}

std::optional<std::complex<double>> find_number(const client::PlannedObject& array,
                                                const std::string& name) {
  const DataType type =
      is_complex(array.array.value().data_type) ? DataType::kComplex128 : DataType::kFloat64;
  const auto elements = cast_attribute({.data_type = type}, array.attributes, name);
  if (elements.size() != 1) return std::nullopt;
  return std::complex<double>(decode_number(type, elements.front()));
}

bool has_float32_packing(const Attributes& attributes) {
  return is_float32_scalar(attributes, "scale_factor") &&
         (!attributes.contains("add_offset") || is_float32_scalar(attributes, "add_offset"));
}

DataType choose_unpacked_type(const client::PlannedObject& array) {
  const DataType type = array.array.value().data_type;
  if (!is_complex(type)) return DataType::kFloat32;
  return has_float32_packing(array.attributes) ? type : DataType::kComplex128;
}

template <typename Element>
Element load_element(std::string_view bytes, size_t index) {
  Element element{};
  std::memcpy(&element, &bytes[index * sizeof(element)], sizeof(element));
  return element;
}

template <typename Value>
std::string encode_values(const std::vector<Value>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value)};
}

template <typename Element, typename Float>
std::vector<Float> mask_elements(std::string_view elements,
                                 const std::vector<std::string>& markers) {
  std::vector<Float> values(elements.size() / sizeof(Element));
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = static_cast<Float>(load_element<Element>(elements, index));
  }
  for (const std::string& bytes : markers) {
    const auto marker = load_element<Element>(bytes, 0);
    for (size_t index = 0; index < values.size(); ++index) {
      if (load_element<Element>(elements, index) == marker) {
        values[index] = std::numeric_limits<Float>::quiet_NaN();
      }
    }
  }
  return values;
}

template <typename Float>
std::vector<Float> mask_float16(std::string_view elements,
                                const std::vector<std::string>& markers) {
  std::vector<std::string> widened_markers(markers.size());
  std::ranges::transform(markers, widened_markers.begin(), widen_float16);
  return mask_elements<float, Float>(widen_float16(elements), widened_markers);
}

template <typename Float>
auto select_mask_function(DataType type) {
  switch (type) {
    case DataType::kInt8:
      return mask_elements<int8_t, Float>;
    case DataType::kInt16:
      return mask_elements<int16_t, Float>;
    case DataType::kInt32:
      return mask_elements<int32_t, Float>;
    case DataType::kInt64:
      return mask_elements<int64_t, Float>;
    case DataType::kUint8:
      return mask_elements<uint8_t, Float>;
    case DataType::kUint16:
      return mask_elements<uint16_t, Float>;
    case DataType::kUint32:
      return mask_elements<uint32_t, Float>;
    case DataType::kUint64:
      return mask_elements<uint64_t, Float>;
    case DataType::kFloat16:
      return mask_float16<Float>;
    case DataType::kFloat32:
      return mask_elements<float, Float>;
    default:
      return mask_elements<double, Float>;
  }
}

std::optional<uint64_t> find_scaling_version(const client::PlannedObject& object) {
  const DataType type = object.array.value().data_type;
  if (is_complex(type)) {
    const bool is_packed = find_number(object, "scale_factor").value_or(1) != 1.0 ||
                           find_number(object, "add_offset").value_or(0) != 0.0;
    return is_packed ? std::optional<uint64_t>(3) : std::nullopt;
  }
  const bool needs_float64 = object.attributes.contains("add_offset") &&
                             (type == DataType::kInt32 || type == DataType::kUint32);
  if (!is_unpackable(type) || type == DataType::kFloat16 || needs_float64) return std::nullopt;
  if (has_float32_packing(object.attributes)) return 2;
  return std::nullopt;
}

bool has_inexpressible_markers(const client::PlannedObject& array) {
  const DataType type = array.array.value().data_type;
  if (!is_float(type) && !is_complex(type)) return false;
  const MissingValues markers = find_missing_values(array.array.value(), array.attributes);
  std::set<std::string> elements;
  for (const auto* list : {&markers.fill_values, &markers.missing_values}) {
    for (const std::string& element : *list) {
      const Number number = decode_number(type, element);
      if (std::isinf(number.real()) || std::abs(number.imag()) > 0) elements.insert(element);
    }
  }
  return elements.size() > 1;
}

}  // namespace

bool is_unpackable(DataType type) { return type >= DataType::kInt8 && type <= DataType::kFloat64; }

std::optional<uint64_t> find_unpacking_version(const client::PlannedObject& object) {
  if (!object.array) return std::nullopt;
  if (const auto version = find_scaling_version(object)) return version;
  return has_inexpressible_markers(object) ? std::optional<uint64_t>(4) : std::nullopt;
}

Unpacker::Unpacker(const client::PlannedObject& array)
    : data_type_(apply_unsigned_attribute(array.array.value().data_type, array.attributes)),
      keeps_packing_(!find_scaling_version(array)),
      unpacked_type_(keeps_packing_ ? data_type_ : choose_unpacked_type(array)),
      has_integer_factor_(needs_float_scale_factor(array.array.value(), array.attributes)),
      scale_factor_(find_number(array, "scale_factor")),
      add_offset_(find_number(array, "add_offset")),
      markers_(
          cast_attribute({.data_type = data_type_}, array.attributes, kMissingValueAttribute)) {
  const MissingValues values = find_missing_values(array.array.value(), array.attributes);
  markers_.insert(markers_.end(), values.fill_values.begin(), values.fill_values.end());
}

template <typename Float>
std::vector<Float> Unpacker::unpack_elements(std::string_view elements) const {
  std::vector<Float> values = select_mask_function<Float>(data_type_)(elements, markers_);
  const auto scale_factor = static_cast<Float>(scale_factor_.value_or(1).real());
  const auto add_offset = static_cast<Float>(add_offset_.value_or(-0.0).real());
  for (Float& value : values) {
    const Float result = value * scale_factor + add_offset;
    // The bits of a computed NaN depend on the processor.
    value = std::isnan(result) ? std::numeric_limits<Float>::quiet_NaN() : result;
  }
  return values;
}

template std::vector<double> Unpacker::unpack_elements(std::string_view) const;

bool Unpacker::may_round_elements() const {
  return (data_type_ == DataType::kInt64 || data_type_ == DataType::kUint64) && has_markers() &&
         (!scale_factor_ || has_integer_factor_) && !add_offset_;
}

bool Unpacker::has_rounded_element(std::string_view elements) const {
  if (!may_round_elements()) return false;
  const std::vector<double> values = unpack_elements<double>(elements);
  const auto decode_integer = [&](std::string_view bytes) {
    return decode_number(data_type_, bytes).real();
  };
  for (size_t index = 0; index < values.size(); ++index) {
    const double value = values[index];
    if (std::isnan(value) || std::abs(value) < 0x1p53) continue;
    const long double element =
        decode_integer(elements.substr(index * sizeof(int64_t), sizeof(int64_t)));
    const auto rounded = static_cast<double>(element);
    const auto is_equal_in_float64 = [&](const std::string& marker) {
      return static_cast<double>(decode_integer(marker)) == rounded;
    };
    if (element != static_cast<long double>(rounded) ||
        std::fma(rounded, scale_factor_.value_or(1).real(), -value) != 0 ||
        std::ranges::any_of(markers_, is_equal_in_float64)) {
      return true;
    }
  }
  return false;
}

template <typename Stored, typename Float>
std::vector<std::complex<Float>> Unpacker::unpack_complex(std::string_view elements) const {
  using Element = std::complex<Stored>;
  constexpr Float kNan = std::numeric_limits<Float>::quiet_NaN();
  const std::complex<Float> scale_factor(scale_factor_.value_or(1));
  const std::complex<Float> add_offset(add_offset_.value_or(0));
  std::vector<std::complex<Float>> values(elements.size() / sizeof(Element));
  for (size_t index = 0; index < values.size(); ++index) {
    const auto element = load_element<Element>(elements, index);
    const bool is_missing = std::ranges::any_of(markers_, [&](const std::string& marker) {
      return load_element<Element>(marker, 0) == element;
    });
    const std::complex<Float> result = std::complex<Float>(element) * scale_factor + add_offset;
    values[index] = {is_missing || std::isnan(result.real()) ? kNan : result.real(),
                     is_missing || std::isnan(result.imag()) ? kNan : result.imag()};
  }
  return values;
}

std::string Unpacker::replace_markers(std::string_view elements) const {
  std::string float64_nan;
  append_fixed(float64_nan, std::numeric_limits<double>::quiet_NaN());
  const std::string nan = cast_element(DataType::kFloat64, float64_nan, data_type_).value();
  std::vector<Number> markers;
  for (const std::string& marker : markers_) markers.push_back(decode_number(data_type_, marker));
  std::string result(elements);
  for (size_t offset = 0; offset < result.size(); offset += nan.size()) {
    const Number number = decode_number(data_type_, elements.substr(offset, nan.size()));
    if (std::ranges::count(markers, number) > 0) result.replace(offset, nan.size(), nan);
  }
  return result;
}

std::string Unpacker::encode_unpacked(std::string_view elements) const {
  if (keeps_packing_) return replace_markers(elements);
  if (!is_complex(data_type_)) return encode_values(unpack_elements<float>(elements));
  if (unpacked_type_ == DataType::kComplex64) {
    return encode_values(unpack_complex<float, float>(elements));
  }
  return encode_values(data_type_ == DataType::kComplex64
                           ? unpack_complex<float, double>(elements)
                           : unpack_complex<double, double>(elements));
}

}  // namespace epochstore::archive
