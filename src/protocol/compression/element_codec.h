#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

// A lossless codec for one block of numbers: it omits a repeated value, takes integer differences
// of neighbours, and bit-packs them. element_codec.cc describes the encoding, and
// journal/design/compression.md the reasons. Every instruction set produces the same bytes.
namespace epochstore {

inline constexpr size_t kCompressionBlockBytes = size_t{16} << 10;

// What the encoder assumes about its input. A wrong assumption only lowers the ratio.
struct ElementLayout {
  uint8_t word_bytes = 0;       // 1, 2, 4 or 8 for numbers; 0 for bytes of unknown structure.
  uint8_t component_count = 1;  // Words per element: 2 for complex numbers.
  uint32_t row_bytes = 0;       // Of the innermost dimension; 0 if it is unknown.
  bool detects_rows = false;    // Searches each block for the length of its rows instead.
  // Where the next block's data probably is, unless it follows. The encoder prefetches it.
  uintptr_t next_address = 0;
};

enum class InstructionSet : uint8_t { kBaseline, kAvx2, kAvx512 };

// The processor also supports all lower values.
InstructionSet get_best_instruction_set();

// Returns the size of the encoding, or 0 unless it is smaller than `block`. `output` has room for
// `block.size()` bytes, which is at most kCompressionBlockBytes.
size_t encode_elements(std::string_view block, const ElementLayout& layout, char* output,
                       InstructionSet instruction_set = get_best_instruction_set());

// Whether decode_elements() succeeds. It reads only the header, the mask and the bit widths.
bool is_valid_element_encoding(std::string_view encoded, size_t decoded_bytes);
// Returns false if `encoded` is malformed or does not decode to exactly `output.size()` bytes.
bool decode_elements(std::string_view encoded, std::span<char> output,
                     InstructionSet instruction_set = get_best_instruction_set());

}  // namespace epochstore
