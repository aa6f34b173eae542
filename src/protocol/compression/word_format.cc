#include "protocol/compression/word_format.h"

#include <array>

#include "common/coding.h"
#include "protocol/compression/word_dispatch.h"
#include "protocol/compression/word_vector.h"

// block: the format (1 byte), the bytes before the first whole word, those after the last, and an
//        element block of the little-endian words
// format: kFormatFlag | log2(word size) << 4 | is_big_endian << 3 | offset
namespace epochstore {
namespace {

using compression::kVectorBytes;
using compression::run_operation;

constexpr unsigned kFormatFlag = 0x80;
constexpr size_t kMaxWordBytes = 8;

// By a byte's offset modulo the word size: how often it differs from that of the next word.
using ChangeCounts = std::array<uint32_t, kMaxWordBytes>;

struct CountChanges {
  std::string_view block;

  template <typename Word>
  EPOCHSTORE_INLINE ChangeCounts run() const {
    using Bytes = compression::WordVector<uint8_t>;
    // A block has at most 255 such vectors, so no lane overflows.
    Bytes::Vector lane_counts{};
    for (size_t offset = 0; offset + kMaxWordBytes + kVectorBytes <= block.size();
         offset += kVectorBytes) {
      const char* const bytes = block.data() + offset;
      lane_counts -= __builtin_bit_cast(
          Bytes::Vector, Bytes::load_vector(bytes) != Bytes::load_vector(bytes + sizeof(Word)));
    }
    ChangeCounts counts{};
    for (size_t lane = 0; lane < kVectorBytes; ++lane)
      counts[lane % sizeof(Word)] += lane_counts[lane];
    return counts;
  }
};

struct SwapBytes {
  std::string_view words;
  char* output;  // Can be `words`.

  template <typename Word, size_t... kLanes>
  EPOCHSTORE_INLINE size_t swap_vectors(std::index_sequence<kLanes...> /*lanes*/) const {
    using Bytes = compression::WordVector<uint8_t>;
    const char* const input = words.data();
    char* const target = output;
    const size_t size = words.size() / kVectorBytes * kVectorBytes;
    for (size_t offset = 0; offset < size; offset += kVectorBytes) {
      const Bytes::Vector bytes = Bytes::load_vector(input + offset);
      Bytes::store_vector(target + offset,
                          __builtin_shufflevector(bytes, bytes, (kLanes ^ (sizeof(Word) - 1))...));
    }
    return size;
  }

  template <typename Word>
  EPOCHSTORE_INLINE bool run() const {
    for (size_t offset = swap_vectors<Word>(std::make_index_sequence<kVectorBytes>());
         offset < words.size(); offset += sizeof(Word)) {
      std::array<char, sizeof(Word)> word;
      std::reverse_copy(&words[offset], &words[offset] + sizeof(Word), word.data());
      std::ranges::copy(word, output + offset);
    }
    return true;
  }
};

// Estimates the bytes of the differences: one that has a byte also has all less significant ones.
uint32_t estimate_bytes(const ChangeCounts& counts, const WordFormat& format) {
  const unsigned mask = format.word_bytes - 1;
  uint32_t max_count = 0;
  uint32_t total = 0;
  for (unsigned index = 0; index <= mask; ++index) {
    const unsigned position = format.offset + (format.is_big_endian ? index : mask - index);
    max_count = std::max(max_count, counts[position & mask]);
    total += max_count;
  }
  return total;
}

// Returns the bits that the differences of a few runs of words take.
unsigned sample_bits(std::string_view block, const WordFormat& format) {
  constexpr size_t kRunCount = 16;
  constexpr size_t kRunWordCount = 16;
  const size_t word_count = (block.size() - kMaxWordBytes) / format.word_bytes;
  const int unused_bits = 64 - 8 * format.word_bytes;
  const auto read_word = [&](size_t index) {
    uint64_t word = 0;
    std::memcpy(&word, &block[format.offset + index * format.word_bytes], sizeof word);
    return format.is_big_endian ? __builtin_bswap64(word) >> unused_bits << unused_bits
                                : word << unused_bits;
  };
  unsigned bit_count = 0;
  for (size_t first = 0; first + kRunWordCount < word_count;
       first += std::max(word_count / kRunCount, kRunWordCount)) {
    uint64_t bits = 0;
    for (size_t index = first + 1; index < first + kRunWordCount; ++index) {
      const uint64_t difference = read_word(index) - read_word(index - 1);
      bits |= std::min(difference, -difference);
    }
    if (bits != 0) bit_count += std::bit_width(bits) - std::countr_zero(bits);
  }
  return bit_count;
}

// The parts of an encoding with kFormatFlag.
struct WordBlock {
  WordFormat format;
  std::string_view head;
  std::string_view tail;
  std::string_view elements;

  size_t get_word_bytes(size_t decoded_bytes) const {
    return decoded_bytes - head.size() - tail.size();
  }
};

bool has_format(std::string_view encoded) {
  return !encoded.empty() && (static_cast<uint8_t>(encoded.front()) & kFormatFlag) != 0;
}

std::optional<WordBlock> parse_block(std::string_view encoded, size_t decoded_bytes) {
  ByteReader reader(encoded);
  const auto code = reader.read_fixed<uint8_t>();
  const WordFormat format{static_cast<uint8_t>(1 << (code >> 4 & 7)),
                          static_cast<uint8_t>(code & 7), (code & 8) != 0};
  if (format.offset >= format.word_bytes || format.offset > decoded_bytes) return std::nullopt;
  const WordBlock block{format, reader.read_bytes(format.offset),
                        reader.read_bytes((decoded_bytes - format.offset) % format.word_bytes),
                        reader.get_remaining()};
  if (reader.has_failed() || !block.elements.starts_with(static_cast<char>(format.word_bytes))) {
    return std::nullopt;
  }
  return block;
}

}  // namespace

std::optional<WordFormat> detect_word_format(std::string_view block,
                                             InstructionSet instruction_set) {
  if (block.size() < kMaxWordBytes + kVectorBytes || block.size() > kCompressionBlockBytes)
    return {};
  struct Candidate {
    WordFormat format;
    uint32_t bytes = UINT32_MAX;
    uint32_t max_count = 0;
  };
  std::array<Candidate, 2> candidates;  // The best of each byte order.
  for (const uint8_t word_bytes : {8, 4, 2}) {
    const ChangeCounts counts = run_operation(CountChanges{block}, word_bytes, instruction_set);
    // The bytes of text or noise change equally often at all positions.
    const auto [min_count, max_count] = std::ranges::minmax(std::span(counts).first(word_bytes));
    if (4 * min_count > 3 * max_count) continue;
    for (const bool is_big_endian : {false, true}) {
      Candidate& candidate = candidates[is_big_endian ? 1 : 0];
      for (WordFormat format{word_bytes, 0, is_big_endian}; format.offset < word_bytes;
           ++format.offset) {
        const uint32_t bytes = estimate_bytes(counts, format);
        if (bytes < candidate.bytes) candidate = {format, bytes, max_count};
      }
    }
  }
  if (candidates[1].bytes < candidates[0].bytes) std::swap(candidates[0], candidates[1]);
  const auto& [best, other] = candidates;
  if (best.bytes == UINT32_MAX) return std::nullopt;
  // If only one byte is stable, the counts do not show on which side of it the others lie.
  const bool is_ambiguous = other.bytes - best.bytes < best.max_count / 4;
  return is_ambiguous && sample_bits(block, other.format) < sample_bits(block, best.format)
             ? other.format
             : best.format;
}

size_t encode_words(std::string_view block, const WordFormat& format, char* output) {
  if (block.size() <= 2 * kMaxWordBytes || block.size() > kCompressionBlockBytes) return 0;
  const std::string_view head = block.substr(0, format.offset);
  std::string_view words = block.substr(format.offset);
  const std::string_view tail = words.substr(words.size() - words.size() % format.word_bytes);
  words.remove_suffix(tail.size());
  const ElementLayout layout{.word_bytes = format.word_bytes, .detects_rows = true};
  if (words.size() == block.size() && !format.is_big_endian) {
    return encode_elements(block, layout, output);
  }
  alignas(kVectorBytes) std::array<char, kCompressionBlockBytes> swapped;
  if (format.is_big_endian) {
    run_operation(SwapBytes{words, swapped.data()}, format.word_bytes, get_best_instruction_set());
    words = {swapped.data(), words.size()};
  }
  const auto code = static_cast<uint8_t>(kFormatFlag | std::countr_zero(format.word_bytes) << 4 |
                                         (format.is_big_endian ? 8 : 0) | format.offset);
  // An element block is smaller than its words, so the output has room for the format.
  char* const elements = write_bytes(write_bytes(write_fixed(output, code), head), tail);
  const size_t element_bytes = encode_elements(words, layout, elements);
  const size_t size = static_cast<size_t>(elements - output) + element_bytes;
  return element_bytes != 0 && size < block.size() ? size : 0;
}

bool is_valid_word_encoding(std::string_view encoded, size_t decoded_bytes) {
  if (!has_format(encoded)) return is_valid_element_encoding(encoded, decoded_bytes);
  const std::optional<WordBlock> block = parse_block(encoded, decoded_bytes);
  return block && is_valid_element_encoding(block->elements, block->get_word_bytes(decoded_bytes));
}

bool decode_words(std::string_view encoded, std::span<char> output) {
  if (!has_format(encoded)) return decode_elements(encoded, output);
  const std::optional<WordBlock> block = parse_block(encoded, output.size());
  if (!block) return false;
  const auto words = output.subspan(block->head.size(), block->get_word_bytes(output.size()));
  if (!decode_elements(block->elements, words)) return false;
  if (block->format.is_big_endian) {
    run_operation(SwapBytes{{words.data(), words.size()}, words.data()}, block->format.word_bytes,
                  get_best_instruction_set());
  }
  write_bytes(output.data(), block->head);
  write_bytes(words.data() + words.size(), block->tail);
  return true;
}

}  // namespace epochstore
