#include "benchmarks/checkpoint/payload.h"

#include <bit>

namespace epochstore::bench {
namespace {

// A bijection, because each multiplier is even. Unlike mix_bits(), it needs only the 32 x 32-bit
// multiplication that every vector instruction set has.
constexpr uint64_t compute_element(uint64_t value) {
  for (const uint64_t multiplier : {0x9e3779b0U, 0x85ebca76U, 0xc2b2ae3cU}) {
    value += (value & UINT32_MAX) * multiplier;
    value = std::rotl(value, 32) ^ (value & UINT32_MAX);
  }
  return value;
}

// The compiler vectorizes this loop once for each caller's instruction set.
[[gnu::always_inline]] inline void store_elements(std::span<uint64_t> elements, auto get_counter) {
  for (size_t index = 0; index < elements.size(); ++index) {
    elements[index] = compute_element(get_counter(index));
  }
}

#ifdef __x86_64__
[[gnu::target("avx2")]] void store_with_avx2(std::span<uint64_t> elements, auto get_counter) {
  store_elements(elements, get_counter);
}

[[gnu::target("avx512f")]] void store_with_avx512(std::span<uint64_t> elements, auto get_counter) {
  store_elements(elements, get_counter);
}
#endif

void dispatch_store(std::span<uint64_t> elements, auto get_counter) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return store_with_avx512(elements, get_counter);
  if (__builtin_cpu_supports("avx2")) return store_with_avx2(elements, get_counter);
#endif
  store_elements(elements, get_counter);
}

}  // namespace

void fill_payload(uint64_t stream, uint64_t first_index, std::span<uint64_t> elements) {
  dispatch_store(elements, [=](size_t index) { return stream + first_index + index; });
}

void gather_payload(uint64_t stream, std::span<const uint64_t> indexes,
                    std::span<uint64_t> elements) {
  dispatch_store(elements, [=](size_t index) { return stream + indexes[index]; });
}

}  // namespace epochstore::bench
