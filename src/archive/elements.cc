#include "archive/elements.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "protocol/data/data_types.h"

namespace epochstore::archive {
namespace {

static_assert(std::numeric_limits<long double>::digits >= 64);

template <typename T>
T load_value(std::string_view bytes) {
  T value{};
  std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

template <typename T>
std::string store_value(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

double decode_float16(uint16_t bits) {
  const int exponent = bits >> 10 & 0x1f;
  const int fraction = bits & 0x3ff;
  double magnitude = std::ldexp(exponent == 0 ? 2 * fraction : 0x400 + fraction, exponent - 25);
  if (exponent == 0x1f) magnitude = fraction == 0 ? HUGE_VAL : std::nan("");
  return bits >> 15 != 0 ? -magnitude : magnitude;
}

uint16_t encode_float16(double value) {
  const int sign = std::signbit(value) ? 0x8000 : 0;
  if (std::isnan(value)) return static_cast<uint16_t>(sign | 0x7e00);
  if (std::abs(value) >= 0x10000) return static_cast<uint16_t>(sign | 0x7c00);
  const int exponent = std::max(std::ilogb(value), -14);
  const auto significand = std::lrint(std::ldexp(std::abs(value), 10 - exponent));
  return static_cast<uint16_t>(sign + ((exponent + 14) << 10) + significand);
}

double decode_float(std::string_view bytes) {
  if (bytes.size() == 2) return decode_float16(load_value<uint16_t>(bytes));
  return bytes.size() == 4 ? load_value<float>(bytes) : load_value<double>(bytes);
}

std::string encode_float(long double value, size_t size) {
  if (size == 2) return store_value(encode_float16(static_cast<double>(value)));
  return size == 4 ? store_value(static_cast<float>(value))
                   : store_value(static_cast<double>(value));
}

// The result need not decode to `number`.
std::string encode_number(DataType type, Number number) {
  const size_t size = get_data_type_info(type).element_bytes;
  const long double value = number.real();
  if (is_complex(type))
    return encode_float(value, size / 2) + encode_float(number.imag(), size / 2);
  if (is_float(type)) return encode_float(value, size);
  uint64_t bits = 0;
  if (value >= 0 && value < 0x1p64L) bits = static_cast<uint64_t>(value);
  if (value < 0 && value >= -0x1p63L) bits = static_cast<uint64_t>(static_cast<int64_t>(value));
  return store_value(bits).substr(0, size);
}

bool is_finite(Number number) {
  return std::isfinite(number.real()) && std::isfinite(number.imag());
}

}  // namespace

std::pair<long double, long double> get_range(DataType type) {
  const long double count = std::ldexp(1.0L, 8 * get_data_type_info(type).element_bytes);
  return is_signed(type) ? std::pair(-count / 2, count / 2 - 1) : std::pair(0.0L, count - 1);
}

Number decode_number(DataType type, std::string_view element) {
  if (type == DataType::kBool) return element.front() != 0 ? 1 : 0;
  if (is_float(type)) return decode_float(element);
  if (is_complex(type)) {
    const size_t size = element.size() / 2;
    return {decode_float(element.substr(0, size)), decode_float(element.substr(size))};
  }
  const bool is_negative = is_signed(type) && static_cast<int8_t>(element.back()) < 0;
  uint64_t bits = is_negative ? UINT64_MAX : 0;
  std::memcpy(&bits, element.data(), element.size());
  return is_negative ? static_cast<long double>(static_cast<int64_t>(bits))
                     : static_cast<long double>(bits);
}

std::optional<std::string> cast_element(DataType source_type, std::string_view element,
                                        DataType type) {
  if (source_type == type) return std::string(element);
  const Number number = decode_number(source_type, element);
  if (!is_complex(type) && number.imag() != 0) return std::nullopt;
  std::string result = encode_number(type, number);
  const Number decoded = decode_number(type, result);
  const bool may_round = is_float(type) || is_complex(type);
  if (may_round ? is_finite(decoded) == is_finite(number) : decoded == number) return result;
  return std::nullopt;
}

std::string widen_float16(std::string_view elements) {
  static const std::vector<float> kValues = [] {
    std::vector<float> values;
    for (uint32_t bits = 0; bits <= UINT16_MAX; ++bits) {
      values.push_back(static_cast<float>(decode_float16(static_cast<uint16_t>(bits))));
    }
    return values;
  }();
  std::string widened(2 * elements.size(), '\0');
  for (size_t offset = 0; offset + 1 < elements.size(); offset += 2) {
    const float value = kValues[load_value<uint16_t>(elements.substr(offset, 2))];
    std::memcpy(&widened[2 * offset], &value, sizeof(value));
  }
  return widened;
}

std::string convert_latin1_to_utf8(std::string_view bytes) {
  std::string text;
  for (const uint8_t byte : bytes) {
    if (byte >= 0x80) text += static_cast<char>(0xc0 | byte >> 6);
    text += static_cast<char>(byte >= 0x80 ? byte & 0xbf : byte);
  }
  return text;
}

}  // namespace epochstore::archive
