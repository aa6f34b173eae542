#pragma once

#include <optional>

#include "protocol/compression/element_codec.h"

// Numbers within bytes of unknown structure, such as a NetCDF file: they can be big-endian, and
// start at any offset. journal/design/file-compression.md has the reasons.
namespace epochstore {

struct WordFormat {
  uint8_t word_bytes = 8;  // 2, 4 or 8.
  uint8_t offset = 0;      // Of the first whole word; below `word_bytes`.
  bool is_big_endian = false;

  bool operator==(const WordFormat&) const = default;
};

// Returns the format in which neighbouring words are most similar, or nothing if `block` does not
// look like numbers. Every instruction set gives the same result.
std::optional<WordFormat> detect_word_format(
    std::string_view block, InstructionSet instruction_set = get_best_instruction_set());

// As the functions of element_codec.h, whose encodings the last two also accept.
size_t encode_words(std::string_view block, const WordFormat& format, char* output);
bool is_valid_word_encoding(std::string_view encoded, size_t decoded_bytes);
bool decode_words(std::string_view encoded, std::span<char> output);

}  // namespace epochstore
