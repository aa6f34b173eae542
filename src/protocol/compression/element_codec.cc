#include "protocol/compression/element_codec.h"

#include <array>
#include <optional>

#include "common/coding.h"
#include "protocol/compression/word_dispatch.h"
#include "protocol/compression/word_vector.h"

// block: word size (1 byte), mask mode (1); unless the mode is kNone, the repeated word; if it is
//        kMixed, per 64 words a mode (1) and, if that is kMixed, a bitmap of the kept words (8)
//        then, if any word is kept: rotation (1), kMaxLagCount varint lags, the base word, a bit
//        width per vector, the full vectors of the lanes' bit streams, and each lane's last bytes
//
// Each kept word is rotated right, and the base is subtracted. For each lag that is not 0, every
// word then has the word that many positions before it subtracted. Arithmetic wraps, and the
// results are zigzag-coded. They form vectors of 64 bytes, and word i of every vector is appended,
// low bits first, to the bit stream of lane i. The streams are interleaved word by word.
namespace epochstore {
namespace {

using compression::kVectorBytes;
using compression::run_operation;
using compression::WordVector;

// Which words equal the repeated word, and are omitted.
enum class MaskMode : uint8_t { kNone = 0, kAll = 1, kMixed = 2 };

constexpr size_t kMaskWordCount = 64;
constexpr size_t kMaxLagCount = 3;
constexpr size_t kMaxHeaderBytes =
    64 + kCompressionBlockBytes / kMaskWordCount * 9 + kCompressionBlockBytes / kVectorBytes;
constexpr size_t kProbeCount = 32;
constexpr size_t kSampleVectorCount = 8;

// Turns the kept words into small numbers: it rotates them, subtracts the first, and then takes
// differences at each lag that is not 0.
struct Predictor {
  unsigned rotation = 0;
  std::array<uint32_t, kMaxLagCount> lags{};
};

// The parts of a valid encoding.
template <typename Word>
struct BlockView {
  MaskMode mask_mode = MaskMode::kNone;
  Word repeated_word = 0;
  std::string_view mask;
  size_t kept_count = 0;
  Predictor predictor;
  Word base = 0;
  std::string_view widths;
  std::string_view full_vectors;
  std::string_view last_bytes;
};

uint64_t get_full_bitmap(size_t remaining_count) {
  return ~uint64_t{0} >> (kMaskWordCount - std::min(remaining_count, kMaskWordCount));
}

EPOCHSTORE_INLINE uint64_t read_bitmap(ByteReader& reader, size_t remaining_count) {
  const auto mode = MaskMode{reader.read_fixed<uint8_t>()};
  if (mode == MaskMode::kNone) return get_full_bitmap(remaining_count);
  if (mode == MaskMode::kAll) return 0;
  const auto bitmap = reader.read_fixed<uint64_t>();
  if (mode != MaskMode::kMixed || bitmap > get_full_bitmap(remaining_count)) reader.set_failed();
  return bitmap;
}

template <typename Word>
class Encoder : WordVector<Word> {
  using Base = WordVector<Word>;
  using Base::kLaneCount, Base::kWordBits, Base::load_vector, Base::rotate_right;
  using typename Base::Vector;

 public:
  Encoder(std::string_view block, const ElementLayout& layout)
      : block_(block),
        count_(block.size() / sizeof(Word)),
        element_lag_(layout.component_count),
        row_lag_(layout.row_bytes / sizeof(Word)),
        detects_rows_(layout.detects_rows),
        next_address_(layout.next_address != 0
                          ? layout.next_address
                          : reinterpret_cast<uintptr_t>(block.data() + block.size())) {}

  EPOCHSTORE_INLINE size_t encode_block(char* output) {
    if (block_.size() % sizeof(Word) != 0 || !has_similar_neighbours()) return 0;
    std::array<char, kMaxHeaderBytes> header;
    char* cursor = write_mask(write_fixed(header.data(), uint8_t{sizeof(Word)}));
    size_t bit_count = 0;
    if (kept_count_ != 0) {
      cursor = apply_predictor(choose_predictor(), cursor);
      const size_t vector_count = (kept_count_ + kLaneCount - 1) / kLaneCount;
      bit_count = Base::pack_vectors(words_.data(), vector_count,
                                     reinterpret_cast<uint8_t*>(cursor), next_address_);
      cursor += vector_count;
    }
    const size_t full_count = bit_count / kWordBits * kLaneCount;
    const size_t lane_bytes = (bit_count % kWordBits + 7) / 8;
    const size_t size = static_cast<size_t>(cursor - header.data()) + full_count * sizeof(Word) +
                        lane_bytes * kLaneCount;
    if (size >= block_.size()) return 0;
    output = std::copy(header.data(), cursor, output);
    std::memcpy(output, words_.data(), full_count * sizeof(Word));
    output += full_count * sizeof(Word);
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      std::memcpy(output + lane * lane_bytes, &words_[full_count + lane], lane_bytes);
    }
    return size;
  }

 private:
  EPOCHSTORE_INLINE Word get_word(size_t index) const {
    Word word = 0;
    std::memcpy(&word, block_.data() + index * sizeof(Word), sizeof word);
    return word;
  }

  // Odd, so that the probes do not all fall into one column.
  size_t get_probe_step() const { return std::max<size_t>(count_ / kProbeCount, 2) | 1; }

  // Rejects random bits at about 1% of the cost of encoding them. Two random words agree in the
  // five bits below the sign with a probability of 1/32.
  EPOCHSTORE_INLINE bool has_similar_neighbours() const {
    constexpr auto kHighBits = static_cast<Word>(Word{0x1f} << (kWordBits - 6));
    size_t probe_count = 0;
    size_t similar_count = 0;
#ifdef __clang__
#pragma clang loop vectorize(disable)  // Gather instructions are slower than single loads.
#endif
    for (size_t index = 0; index + element_lag_ < count_; index += get_probe_step()) {
      const Word different_bits = (get_word(index) ^ get_word(index + element_lag_)) & kHighBits;
      similar_count += different_bits == 0;
      ++probe_count;
    }
    return 6 * similar_count > probe_count;
  }

  // A majority vote among the probed words that equal their neighbour. It compares bits, since
  // land can be -0.0 or a NaN.
  EPOCHSTORE_INLINE std::optional<Word> find_repeated_word() const {
    std::optional<Word> candidate;
    size_t vote_count = 0;
    for (size_t index = 0; index + element_lag_ < count_; index += get_probe_step()) {
      const Word word = get_word(index);
      if (word != 0 && word != get_word(index + element_lag_)) continue;
      if (vote_count == 0) candidate = word;
      vote_count = word == candidate ? vote_count + 1 : vote_count - 1;
    }
    return candidate;
  }

  // The common case, which needs no bitmap: copies kMaskWordCount words to `kept`, and succeeds
  // if none is the repeated word. It then adds their bits to `used_bits`.
  EPOCHSTORE_INLINE static bool try_keep_group(const char* group, Word repeated_word, Word* kept,
                                               Vector& used_bits) {
    Vector group_bits{};
    Vector matches{};
#pragma GCC unroll 8
    for (size_t index = 0; index < kMaskWordCount; index += kLaneCount) {
      const Vector vector = load_vector(group + index * sizeof(Word));
      Base::store_vector(kept + index, vector);
      group_bits |= vector;
      matches |= __builtin_bit_cast(Vector, vector == repeated_word);
    }
    if (Base::unite_lanes(matches) != 0) return false;
    used_bits |= group_bits;
    return true;
  }

  // Copies the kept words to `words_`.
  EPOCHSTORE_INLINE char* write_mask(char* const output) {
    // The probes can miss a few zeros, each of which would widen two differences.
    const Word repeated_word = find_repeated_word().value_or(0);
    char* const mask = write_fixed(write_fixed(output, MaskMode::kMixed), repeated_word);
    char* cursor = mask;
    Word* kept = words_.data();
    Vector used_bits{};
    for (size_t first = 0; first < count_; first += kMaskWordCount) {
      std::array<Word, kMaskWordCount> group;
      if (count_ - first >= kMaskWordCount) {
        if (try_keep_group(block_.data() + first * sizeof(Word), repeated_word, kept, used_bits)) {
          cursor = write_fixed(cursor, MaskMode::kNone);
          kept += kMaskWordCount;
          continue;
        }
        std::memcpy(group.data(), block_.data() + first * sizeof(Word), sizeof group);
      } else {
        group.fill(repeated_word);
        block_.copy(reinterpret_cast<char*>(group.data()), sizeof group, first * sizeof(Word));
      }
      uint64_t bitmap = 0;
      for (size_t index = 0; index < kMaskWordCount; ++index) {
        bitmap |= uint64_t{group[index] != repeated_word} << index;
        used_bits_ |= group[index] != repeated_word ? group[index] : 0;
      }
      if (bitmap == 0) {
        cursor = write_fixed(cursor, MaskMode::kAll);
      } else if (bitmap == get_full_bitmap(count_ - first)) {
        cursor = write_fixed(cursor, MaskMode::kNone);
        std::memcpy(kept, group.data(), sizeof group);
        kept += std::popcount(bitmap);
      } else {
        cursor = write_fixed(write_fixed(cursor, MaskMode::kMixed), bitmap);
        for (; bitmap != 0; bitmap &= bitmap - 1) *kept++ = group[std::countr_zero(bitmap)];
      }
    }
    kept_count_ = static_cast<size_t>(kept - words_.data());
    used_bits_ |= Base::unite_lanes(used_bits);
    Base::store_vector(kept, Vector{});
    if (kept_count_ == count_) return write_fixed(output, MaskMode::kNone);
    if (kept_count_ != 0) return cursor;
    write_fixed(output, MaskMode::kAll);
    return mask;
  }

  using LagSets = std::array<std::array<uint32_t, kMaxLagCount>, 8>;
  using Costs = std::array<unsigned, std::tuple_size_v<LagSets>>;

  // Adds the bit width of the vector at `words` under each lag set of choose_predictor().
  EPOCHSTORE_INLINE static void add_sample_costs(const Word* words, size_t element, size_t row,
                                                 unsigned rotation, Costs& costs) {
    const Vector value = rotate_right(load_vector(words), rotation);
    const Vector left = rotate_right(load_vector(words - element), rotation);
    const Vector left2 = rotate_right(load_vector(words - 2 * element), rotation);
    const Vector left3 = rotate_right(load_vector(words - 3 * element), rotation);
    const Vector up = rotate_right(load_vector(words - row), rotation);
    const Vector up_left = rotate_right(load_vector(words - row - element), rotation);
    const Vector up_left2 = rotate_right(load_vector(words - row - 2 * element), rotation);
    const Vector up2 = rotate_right(load_vector(words - 2 * row), rotation);
    const Vector first = value - left;
    const Vector second = first - (left - left2);
    // NOLINTNEXTLINE(modernize-avoid-c-arrays): a template argument loses the vector attribute.
    const Vector residuals[] = {first,
                                second,
                                second - (left - left2 - left2 + left3),
                                value - up,
                                value - up - up + up2,
                                first - (up - up_left),
                                second - (up - up_left - up_left + up_left2)};
    for (size_t index = 1; const Vector& residual : residuals) {
      costs[index++] += std::bit_width(Base::unite_lanes(Base::encode_zigzag(residual)));
    }
  }

  // Returns the lag at which the slopes at a few probes repeat best, or 0. Each lane tries one lag.
  EPOCHSTORE_INLINE uint32_t detect_row_lag() const {
    constexpr size_t kRowProbeCount = 8;
    constexpr size_t kMinLag = 8;
    const size_t max_lag = kept_count_ / 3;
    if (max_lag <= kMinLag + kLaneCount) return 0;
    std::array<const Word*, kRowProbeCount> probes;
    std::array<Word, kRowProbeCount> slopes;
    for (size_t index = 0; index < kRowProbeCount; ++index) {
      // The squares spread the probes over the columns for any row length.
      const size_t distance = (kept_count_ - max_lag - 2) * (index * index + 3 * index) / 71;
      probes[index] = &words_[kept_count_ - 1 - distance];
      slopes[index] = probes[index][0] - probes[index][-1];
    }
    Vector min_errors = ~Vector{};
    Vector best_lags{};
    for (size_t lag = max_lag - 1; lag >= kMinLag + kLaneCount; lag -= kLaneCount) {
      Vector errors{};
      for (size_t index = 0; index < kRowProbeCount; ++index) {
        const Word* const words = probes[index] - lag;
        errors +=
            Base::encode_zigzag(load_vector(words) - load_vector(words - 1) - slopes[index]) >> 3;
      }
      const auto is_better = __builtin_bit_cast(Vector, errors <= min_errors);
      min_errors = (errors & is_better) | (min_errors & ~is_better);
      best_lags = (static_cast<Word>(lag) & is_better) | (best_lags & ~is_better);
    }
    size_t best_lane = 0;
    for (size_t lane = 1; lane < kLaneCount; ++lane) {
      if (min_errors[lane] < min_errors[best_lane]) best_lane = lane;
    }
    return static_cast<uint32_t>(best_lags[best_lane] - best_lane);
  }

  // Tries each predictor on a few vectors.
  EPOCHSTORE_INLINE Predictor choose_predictor() const {
    // The first removes common trailing zeros. The second moves the sign to the lowest bit, which
    // keeps differences small where a floating-point field changes its sign.
    const std::array<unsigned, 2> rotations{std::countr_zero(used_bits_) % kWordBits,
                                            kWordBits - 1};
    const size_t rotation_count = 1 + (used_bits_ >> (kWordBits - 1));
    const uint32_t element = element_lag_;
    const uint32_t lag = detects_rows_ ? detect_row_lag() : row_lag_;
    const uint32_t row = lag != 0 && lag < kept_count_ / 3 ? lag : 2 * element;
    const LagSets lag_sets{{{},
                            {element},
                            {element, element},
                            {element, element, element},
                            {row},
                            {row, row},
                            {element, row},
                            {element, element, row}}};
    const size_t first_index = std::max(3 * element, row + std::max(row, 2 * element));
    Predictor best{rotations[0], {element}};
    if (first_index + kLaneCount > kept_count_) return best;
    const size_t step =
        std::max((kept_count_ - first_index) / kSampleVectorCount, 4 * kLaneCount) | 1;
    unsigned best_cost = UINT32_MAX;
    for (const unsigned rotation : std::span(rotations).first(rotation_count)) {
      Costs costs{};
      const Word base = std::rotr(words_[0], static_cast<int>(rotation));
      for (size_t end = kept_count_; end >= first_index + kLaneCount; end -= std::min(end, step)) {
        const Word* const sample = &words_[end - kLaneCount];
        costs[0] += std::bit_width(Base::unite_lanes(
            Base::encode_zigzag(rotate_right(load_vector(sample), rotation) - base)));
        add_sample_costs(sample, element, row, rotation, costs);
      }
      const auto cheapest = std::ranges::min_element(costs);
      if (*cheapest >= best_cost) continue;
      best_cost = *cheapest;
      best = {rotation, lag_sets[cheapest - costs.begin()]};
    }
    return best;
  }

  EPOCHSTORE_INLINE char* apply_predictor(const Predictor predictor, char* output) {
    const size_t count = kept_count_;
    const Word base = std::rotr(words_[0], static_cast<int>(predictor.rotation));
    for (size_t index = 0; index < count; index += kLaneCount) {
      Base::store_vector(&words_[index],
                         rotate_right(load_vector(&words_[index]), predictor.rotation) - base);
    }
    output = write_fixed(output, static_cast<uint8_t>(predictor.rotation));
    for (const uint32_t lag : predictor.lags) {
      output = write_varint(output, lag);
      if (lag != 0) Base::subtract_neighbours(words_.data(), count, lag);
    }
    Base::store_vector(&words_[count], Vector{});
    return write_fixed(output, base);
  }

  alignas(kVectorBytes) std::array<Word, Base::kBufferWordCount> words_;
  const std::string_view block_;
  const size_t count_;
  const uint32_t element_lag_;
  const uint32_t row_lag_;
  const bool detects_rows_;
  const uintptr_t next_address_;
  size_t kept_count_ = 0;
  Word used_bits_ = 0;  // The union of the kept words.
};

template <typename Word>
EPOCHSTORE_INLINE std::optional<BlockView<Word>> parse_block(std::string_view encoded,
                                                             size_t decoded_bytes) {
  using Vectors = WordVector<Word>;
  if (decoded_bytes > kCompressionBlockBytes || decoded_bytes % sizeof(Word) != 0) return {};
  const size_t count = decoded_bytes / sizeof(Word);
  ByteReader reader(encoded.substr(1));
  BlockView<Word> block{.mask_mode = MaskMode{reader.read_fixed<uint8_t>()}};
  if (block.mask_mode > MaskMode::kMixed) return {};
  if (block.mask_mode == MaskMode::kNone) {
    block.kept_count = count;
  } else {
    block.repeated_word = reader.read_fixed<Word>();
  }
  if (block.mask_mode == MaskMode::kMixed) {
    block.mask = reader.get_remaining();
    for (size_t first = 0; first < count; first += kMaskWordCount) {
      block.kept_count += std::popcount(read_bitmap(reader, count - first));
    }
  }
  if (block.kept_count != 0) {
    block.predictor.rotation = reader.read_fixed<uint8_t>();
    for (uint32_t& lag : block.predictor.lags) lag = reader.read_varint<uint32_t>();
    block.base = reader.read_fixed<Word>();
    block.widths =
        reader.read_bytes((block.kept_count + Vectors::kLaneCount - 1) / Vectors::kLaneCount);
    uint32_t bit_count = 0;
    uint8_t max_width = 0;
    for (const char width : block.widths) {
      bit_count += static_cast<uint8_t>(width);
      max_width = std::max(max_width, static_cast<uint8_t>(width));
    }
    if (max_width > Vectors::kWordBits || block.predictor.rotation >= Vectors::kWordBits) return {};
    block.full_vectors = reader.read_bytes(bit_count / Vectors::kWordBits * kVectorBytes);
    block.last_bytes =
        reader.read_bytes((bit_count % Vectors::kWordBits + 7) / 8 * Vectors::kLaneCount);
  }
  if (reader.has_failed() || !reader.is_at_end()) return {};
  return block;
}

// `output` may be `words`, and has room for whole vectors.
template <typename Word>
EPOCHSTORE_INLINE void decode_kept_words(const BlockView<Word> block, Word* words, void* output) {
  using Vectors = WordVector<Word>;
  // The copy has padding, so that the loop needs no bounds check.
  alignas(kVectorBytes) std::array<Word, Vectors::kBufferWordCount> streams;
  std::memcpy(streams.data(), block.full_vectors.data(), block.full_vectors.size());
  Word* const last_words = &streams[block.full_vectors.size() / sizeof(Word)];
  std::fill_n(last_words, 2 * Vectors::kLaneCount, 0);
  const size_t lane_bytes = block.last_bytes.size() / Vectors::kLaneCount;
  for (size_t lane = 0; lane < Vectors::kLaneCount; ++lane) {
    std::memcpy(last_words + lane, block.last_bytes.data() + lane * lane_bytes, lane_bytes);
  }
  // The payload's next block follows this one, and is otherwise in no cache when it is copied.
  Vectors::unpack_vectors(streams.data(), block.widths, words,
                          reinterpret_cast<uintptr_t>(block.last_bytes.data()));
  // Differences at different lags commute, so their order is irrelevant.
  for (const uint32_t lag : block.predictor.lags) {
    if (lag != 0) Vectors::add_neighbours(words, block.kept_count, lag);
  }
  const unsigned rotation = (Vectors::kWordBits - block.predictor.rotation) % Vectors::kWordBits;
  for (size_t index = 0; index < block.kept_count; index += Vectors::kLaneCount) {
    Vectors::store_vector(
        static_cast<char*>(output) + index * sizeof(Word),
        Vectors::rotate_right(Vectors::load_vector(words + index) + block.base, rotation));
  }
}

template <typename Word>
EPOCHSTORE_INLINE bool decode_block(std::string_view encoded, std::span<char> output) {
  const std::optional<BlockView<Word>> block = parse_block<Word>(encoded, output.size());
  if (!block) return false;
  alignas(kVectorBytes) std::array<Word, WordVector<Word>::kBufferWordCount> words;
  const bool is_direct = block->mask_mode == MaskMode::kNone && output.size() % kVectorBytes == 0;
  if (block->kept_count != 0) {
    decode_kept_words(*block, words.data(),
                      is_direct ? output.data() : static_cast<void*>(words.data()));
  }
  if (is_direct) return true;
  if (block->mask_mode == MaskMode::kNone) {
    std::copy_n(reinterpret_cast<const char*>(words.data()), output.size(), output.data());
    return true;
  }
  const size_t count = output.size() / sizeof(Word);
  const Word* kept = words.data();
  ByteReader mask(block->mask);
  for (size_t first = 0; first < count; first += kMaskWordCount) {
    uint64_t bitmap = block->mask_mode == MaskMode::kAll ? 0 : read_bitmap(mask, count - first);
    std::array<Word, kMaskWordCount> group;
    const Word* source = group.data();
    if (bitmap == ~uint64_t{0}) {
      source = std::exchange(kept, kept + kMaskWordCount);
    } else {
      group.fill(block->repeated_word);
      for (; bitmap != 0; bitmap &= bitmap - 1) group[std::countr_zero(bitmap)] = *kept++;
    }
    char* const target = output.data() + first * sizeof(Word);
    // A copy of constant size needs no call.
    if (count - first >= kMaskWordCount) {
      std::memcpy(target, source, sizeof group);
    } else {
      std::memcpy(target, source, (count - first) * sizeof(Word));
    }
  }
  return true;
}

struct Encode {
  std::string_view block;
  const ElementLayout& layout;
  char* output;

  template <typename Word>
  EPOCHSTORE_INLINE size_t run() const {
    return Encoder<Word>(block, layout).encode_block(output);
  }
};

struct Validate {
  std::string_view encoded;
  size_t decoded_bytes;

  template <typename Word>
  EPOCHSTORE_INLINE bool run() const {
    return parse_block<Word>(encoded, decoded_bytes).has_value();
  }
};

struct Decode {
  std::string_view encoded;
  std::span<char> output;

  template <typename Word>
  EPOCHSTORE_INLINE bool run() const {
    return decode_block<Word>(encoded, output);
  }
};

}  // namespace

InstructionSet get_best_instruction_set() {
#ifdef __x86_64__
  // Every processor with BMI2 also has BMI, LZCNT and POPCNT.
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) {
    return InstructionSet::kBaseline;
  }
  // Processors older than VBMI2 lower their clock rate for 512-bit instructions.
  return __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vl") &&
                 __builtin_cpu_supports("avx512dq")
             ? InstructionSet::kAvx512
             : InstructionSet::kAvx2;
#else
  return InstructionSet::kBaseline;
#endif
}

size_t encode_elements(std::string_view block, const ElementLayout& layout, char* output,
                       InstructionSet instruction_set) {
  if (block.size() > kCompressionBlockBytes) return 0;
  return run_operation(Encode{block, layout, output}, layout.word_bytes, instruction_set);
}

bool is_valid_element_encoding(std::string_view encoded, size_t decoded_bytes) {
  return !encoded.empty() && run_operation(Validate{encoded, decoded_bytes}, encoded.front(),
                                           get_best_instruction_set());
}

bool decode_elements(std::string_view encoded, std::span<char> output,
                     InstructionSet instruction_set) {
  return !encoded.empty() &&
         run_operation(Decode{encoded, output}, encoded.front(), instruction_set);
}

}  // namespace epochstore
