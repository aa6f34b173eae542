#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <vector>

namespace epochstore {

// Sorts fewer than 2^32 `elements` stably by an unsigned key, in linear time. It is a
// least-significant-digit radix sort that skips the bits in which all keys agree.
template <typename Element, typename KeyFunction>
void sort_by_integer_key(std::vector<Element>& elements, KeyFunction get_key) {
  constexpr size_t kMinRadixSortCount = 32;
  constexpr int kDigitBits = 9;
  constexpr size_t kDigitCount = size_t{1} << kDigitBits;
  if (std::ranges::is_sorted(elements, {}, get_key)) return;
  if (elements.size() < kMinRadixSortCount) {
    for (auto next = elements.begin(); next != elements.end(); ++next) {
      std::rotate(std::ranges::upper_bound(elements.begin(), next, get_key(*next), {}, get_key),
                  next, next + 1);
    }
    return;
  }

  decltype(get_key(elements.front())) differing_bits = 0;
  constexpr int kKeyBits = 8 * sizeof differing_bits;
  for (const Element& element : elements) {
    differing_bits |= get_key(element) ^ get_key(elements.front());
  }
  std::vector<Element> sorted(elements.size());
  for (int shift = 0; shift < kKeyBits && differing_bits >> shift != 0; shift += kDigitBits) {
    while ((differing_bits >> shift & 1) == 0) ++shift;
    const auto get_digit = [&](const Element& element) {
      return static_cast<size_t>(get_key(element) >> shift) % kDigitCount;
    };
    std::array<uint32_t, kDigitCount> positions{};
    for (const Element& element : elements) ++positions[get_digit(element)];
    std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), 0U);
    for (const Element& element : elements) sorted[positions[get_digit(element)]++] = element;
    elements.swap(sorted);
  }
}

}  // namespace epochstore
