#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#include "protocol/compression/element_codec.h"

// These functions are always inlined, so the compiler translates them once for each caller's
// instruction set, and no vector crosses a function boundary.
#pragma GCC diagnostic ignored "-Wpsabi"
#define EPOCHSTORE_INLINE [[gnu::always_inline]] inline

// The vectorized loops of the element codec.
namespace epochstore::compression {

inline constexpr size_t kVectorBytes = 64;

template <typename Word>
struct WordVector {
  using Vector [[gnu::vector_size(kVectorBytes)]] = Word;
  static constexpr size_t kLaneCount = kVectorBytes / sizeof(Word);
  static constexpr unsigned kWordBits = 8 * sizeof(Word);
  // For a block, and the vectors that the loops touch after its end.
  static constexpr size_t kBufferWordCount = kCompressionBlockBytes / sizeof(Word) + 2 * kLaneCount;

  EPOCHSTORE_INLINE static Vector load_vector(const void* address) {
    Vector vector;
    std::memcpy(&vector, address, sizeof vector);
    return vector;
  }
  EPOCHSTORE_INLINE static void store_vector(void* address, Vector vector) {
    std::memcpy(address, &vector, sizeof vector);
  }
  EPOCHSTORE_INLINE static Vector rotate_right(Vector vector, unsigned bit_count) {
    return vector >> static_cast<Word>(bit_count) |
           vector << static_cast<Word>((kWordBits - bit_count) % kWordBits);
  }
  EPOCHSTORE_INLINE static Vector encode_zigzag(Vector vector) {
    return (vector << 1) ^ -(vector >> (kWordBits - 1));
  }
  EPOCHSTORE_INLINE static Word unite_lanes(Vector vector) {
#if __has_builtin(__builtin_reduce_or)
    return __builtin_reduce_or(vector);
#else
    Word bits = 0;
    for (size_t lane = 0; lane < kLaneCount; ++lane) bits |= vector[lane];
    return bits;
#endif
  }

  // `address` need not be valid.
  EPOCHSTORE_INLINE static void prefetch_vector(uintptr_t address) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a pointer must not leave its buffer.
    __builtin_prefetch(reinterpret_cast<const void*>(address), /*rw=*/0, /*locality=*/2);
  }

  // Subtracts from each word the one that is `lag` words before it.
  EPOCHSTORE_INLINE static void subtract_neighbours(Word* words, size_t count, size_t lag) {
    for (; count >= lag + kLaneCount; count -= kLaneCount) {
      Word* const last = words + count - kLaneCount;
      store_vector(last, load_vector(last) - load_vector(last - lag));
    }
    while (count-- > lag) words[count] -= words[count - lag];
  }

  template <size_t kDistance, size_t... kLanes>
  EPOCHSTORE_INLINE static Vector compute_prefix_sums(Vector vector,
                                                      std::index_sequence<kLanes...> lanes) {
    vector += __builtin_shufflevector(Vector{}, vector, (kLaneCount - kDistance + kLanes)...);
    if constexpr (2 * kDistance < kLaneCount) {
      vector = compute_prefix_sums<2 * kDistance>(vector, lanes);
    }
    return vector;
  }

  // The inverse of subtract_neighbours().
  EPOCHSTORE_INLINE static void add_neighbours(Word* words, size_t count, size_t lag) {
    if (lag == 1) {
      Vector total{};
      for (size_t index = 0; index < count; index += kLaneCount) {
        const Vector sums = compute_prefix_sums<1>(load_vector(words + index),
                                                   std::make_index_sequence<kLaneCount>());
        store_vector(words + index, sums + total);
        total += sums[kLaneCount - 1];
      }
    } else if (lag >= kLaneCount) {
      for (size_t index = lag; index < count; index += kLaneCount) {
        store_vector(words + index, load_vector(words + index) + load_vector(words + index - lag));
      }
    } else {
      for (size_t first = 0; first < lag; ++first) {
        Word sum = 0;
        for (size_t index = first; index < count; index += lag) words[index] = sum += words[index];
      }
    }
  }

  // Zigzag-codes the words, and appends each to its lane's bit stream, with the width of its
  // vector's largest word. The streams replace `words`. Returns the bit count of one stream.
  // Meanwhile it prefetches as many bytes from `prefetch_address`.
  EPOCHSTORE_INLINE static size_t pack_vectors(Word* words, size_t vector_count, uint8_t* widths,
                                               uintptr_t prefetch_address) {
    Vector pending{};
    size_t bit_count = 0;
    for (size_t index = 0; index < vector_count; ++index) {
      prefetch_vector(prefetch_address + index * kVectorBytes);
      const Vector vector = encode_zigzag(load_vector(words + index * kLaneCount));
      const unsigned width = std::bit_width(unite_lanes(vector));
      const auto shift = static_cast<Word>(bit_count % kWordBits);
      widths[index] = static_cast<uint8_t>(width);
      pending |= vector << shift;
      store_vector(words + bit_count / kWordBits * kLaneCount, pending);
      // A branch on whether the word is full would be unpredictable.
      const auto keep_mask = static_cast<Word>(Word{shift + width >= kWordBits} - 1);
      pending = (pending & keep_mask) | vector >> 1 >> static_cast<Word>(kWordBits - 1 - shift);
      bit_count += width;
    }
    store_vector(words + bit_count / kWordBits * kLaneCount, pending);
    return bit_count;
  }

  // The inverse of pack_vectors(). `streams` is readable for two vectors after its last full one.
  // Meanwhile it prefetches as many bytes from `prefetch_address`.
  EPOCHSTORE_INLINE static void unpack_vectors(const Word* streams, std::string_view widths,
                                               Word* words, uintptr_t prefetch_address) {
    size_t bit_count = 0;
    for (const char width_byte : widths) {
      const unsigned width = static_cast<uint8_t>(width_byte);
      const Word* const source = streams + bit_count / kWordBits * kLaneCount;
      prefetch_vector(prefetch_address + bit_count / kWordBits * kVectorBytes);
      const auto shift = static_cast<Word>(bit_count % kWordBits);
      const auto mask = static_cast<Word>((uint64_t{width < 64} << width % 64) - 1);
      const Vector vector =
          (load_vector(source) >> shift | load_vector(source + kLaneCount)
                                              << 1 << static_cast<Word>(kWordBits - 1 - shift)) &
          mask;
      store_vector(words, (vector >> 1) ^ -(vector & 1));
      words += kLaneCount;
      bit_count += width;
    }
  }
};

}  // namespace epochstore::compression
