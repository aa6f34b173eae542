#include "cli/attribute_output.h"

#include <cmath>
#include <complex>
#include <cstring>

#include "common/error.h"
#include "protocol/data/catalog.h"

namespace epochstore::cli {
namespace {

constexpr std::string_view kReservedPrefix = "_epochstore/";
constexpr size_t kMaxSummaryValueBytes = 40;
constexpr size_t kMaxSummaryAttributeCount = 8;

struct Float16 {
  uint16_t bits;
};

struct Boolean {
  uint8_t byte;
};

Json convert_element(std::integral auto value) { return value; }

Json convert_element(Boolean value) { return value.byte != 0; }

Json convert_element(double value) {
  if (std::isnan(value)) return "NaN";
  if (std::isinf(value)) return value > 0 ? "Infinity" : "-Infinity";
  return value;
}

Json convert_element(Float16 value) {
  const int exponent = (value.bits >> 10) & 0x1f;
  const int fraction = value.bits & 0x3ff;
  double magnitude = std::ldexp(fraction + 0x400, exponent - 25);
  if (exponent == 0) magnitude = std::ldexp(fraction, -24);
  if (exponent == 0x1f) magnitude = fraction == 0 ? INFINITY : NAN;
  return convert_element((value.bits & 0x8000) != 0 ? -magnitude : magnitude);
}

template <typename Real>
Json convert_element(std::complex<Real> value) {
  return Json::array({convert_element(value.real()), convert_element(value.imag())});
}

template <typename Element>
Json convert_elements(const Attribute& attribute) {
  Json values = Json::array();
  for (size_t index = 0; index < attribute.bytes.size() / sizeof(Element); ++index) {
    Element element{};
    std::memcpy(&element, attribute.bytes.data() + (index * sizeof(Element)), sizeof(Element));
    values.push_back(convert_element(element));
  }
  return attribute.is_scalar && values.size() == 1 ? values.front() : values;
}

// Each string of a list ends with NUL.
Json split_strings(std::string_view bytes) {
  Json strings = Json::array();
  while (!bytes.empty()) {
    const std::string_view text = bytes.substr(0, bytes.find('\0'));
    strings.push_back(text);
    bytes.remove_prefix(std::min(text.size() + 1, bytes.size()));
  }
  return strings;
}

Json convert_value(const Attribute& attribute) {
  if (!attribute.data_type) return attribute.bytes;
  switch (*attribute.data_type) {
    case DataType::kInt8:
      return convert_elements<int8_t>(attribute);
    case DataType::kInt16:
      return convert_elements<int16_t>(attribute);
    case DataType::kInt32:
      return convert_elements<int32_t>(attribute);
    case DataType::kInt64:
      return convert_elements<int64_t>(attribute);
    case DataType::kUint8:
      return convert_elements<uint8_t>(attribute);
    case DataType::kUint16:
      return convert_elements<uint16_t>(attribute);
    case DataType::kUint32:
      return convert_elements<uint32_t>(attribute);
    case DataType::kUint64:
      return convert_elements<uint64_t>(attribute);
    case DataType::kFloat16:
      return convert_elements<Float16>(attribute);
    case DataType::kFloat32:
      return convert_elements<float>(attribute);
    case DataType::kFloat64:
      return convert_elements<double>(attribute);
    case DataType::kComplex64:
      return convert_elements<std::complex<float>>(attribute);
    case DataType::kComplex128:
      return convert_elements<std::complex<double>>(attribute);
    case DataType::kBool:
      return convert_elements<Boolean>(attribute);
    case DataType::kBytes:
      break;
  }
  return attribute.is_scalar ? Json(attribute.bytes) : split_strings(attribute.bytes);
}

std::string truncate_text(std::string text) {
  if (text.size() <= kMaxSummaryValueBytes) return text;
  size_t size = kMaxSummaryValueBytes;
  // A UTF-8 continuation byte stays with its character.
  while (size > 0 && (static_cast<uint8_t>(text[size]) & 0xc0) == 0x80) --size;
  return text.substr(0, size) + "...";
}

}  // namespace

Result<Attributes> read_user_attributes(const Snapshot& snapshot, std::string_view object_name) {
  Result<Attributes> attributes = snapshot.get_attributes(object_name);
  RETURN_IF_ERROR(attributes);
  std::erase_if(*attributes,
                [](const auto& entry) { return entry.first.starts_with(kReservedPrefix); });
  return attributes;
}

Json describe_attribute(const std::string& name, const Attribute& attribute) {
  return {{"name", name},
          {"dtype", attribute.data_type ? get_data_type_name(*attribute.data_type) : "text"},
          {"value", convert_value(attribute)}};
}

Json summarize_attributes(const Attributes& attributes) {
  Json summary = Json::array();
  for (const auto& [name, attribute] : attributes) {
    if (summary.size() == kMaxSummaryAttributeCount) {
      summary.push_back("...");
      break;
    }
    const Json value = convert_value(attribute);
    summary.push_back(
        name + "=" +
        truncate_text(value.is_string() ? value.get<std::string>() : format_json(value)));
  }
  return summary;
}

}  // namespace epochstore::cli
