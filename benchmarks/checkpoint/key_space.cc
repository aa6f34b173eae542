#include "benchmarks/checkpoint/key_space.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace epochstore::bench {

KeySpace::KeySpace(const Options& options)
    : options_(options), shares_(options.owned_key_count, options.writer_count, options.seed) {}

std::string KeySpace::format_key(uint64_t key_id) { return fmt::format("key/{:010x}", key_id); }

std::vector<KeyUpdate> KeySpace::list_updates(History history, uint32_t rank) const {
  std::vector<KeyUpdate> updates;
  const auto append_updates = [&](uint64_t first_id, uint64_t count) {
    for (uint64_t key_id = first_id; key_id < first_id + count; ++key_id) {
      const Operation operation = get_operation(history.size() - 1, key_id);
      if (operation == Operation::kDelete) updates.push_back({key_id, std::nullopt});
      if (operation != Operation::kPut) continue;
      updates.push_back({key_id, make_value(history, key_id, rank)});
    }
  };
  const Range share = shares_.get_part(rank);
  append_updates(0, options_.hot_key_count);
  append_updates(options_.hot_key_count + share.begin, share.get_length());
  return updates;
}

std::optional<std::string> KeySpace::get_expected_value(History history, uint64_t key_id) const {
  const auto step = find_visible_step(history.size() - 1, key_id);
  if (!step) return std::nullopt;
  return make_value(history.first(*step + 1), key_id, options_.writer_count - 1);
}

std::vector<uint64_t> KeySpace::choose_keys(Random& random, uint64_t run_count) const {
  constexpr uint64_t kRunLength = 16;
  const uint64_t key_count = get_key_count();
  if (options_.growth_step_count != 0) return {random.generate_below(key_count)};
  std::vector<uint64_t> key_ids;
  for (uint64_t run = 0; run < run_count && key_count != 0; ++run) {
    // mix_bits(0) is 0, so the most popular run holds the hot keys.
    const uint64_t first_id =
        mix_bits(random.generate_zipf(divide_rounding_up(key_count, kRunLength))) % key_count;
    for (uint64_t offset = 0; offset < kRunLength; ++offset) {
      key_ids.push_back((first_id + offset) % key_count);
    }
  }
  std::ranges::sort(key_ids);
  key_ids.erase(std::unique(key_ids.begin(), key_ids.end()), key_ids.end());
  return key_ids;
}

uint64_t KeySpace::count_visible_bytes(std::span<const uint32_t> steps) const {
  uint64_t byte_count = 0;
  for (uint64_t key_id = 0; key_id < get_key_count(); ++key_id) {
    std::optional<uint32_t> previous_version;
    for (const uint32_t step : steps) {
      const auto version = find_visible_step(step, key_id);
      if (version && version != previous_version) {
        byte_count += kKeyBytes + get_value_bytes(*version, key_id);
      }
      previous_version = version;
    }
  }
  return byte_count;
}

bool KeySpace::is_overwritten(uint64_t key_id) const {
  return hash_numbers(options_.seed, key_id) % 10 == 0;
}

KeySpace::Operation KeySpace::get_operation(uint32_t step, uint64_t key_id) const {
  if (options_.growth_step_count != 0) {
    const uint64_t first_step = key_id % options_.growth_step_count;
    const bool is_put = step == first_step || (step == first_step + 1 && is_overwritten(key_id));
    return is_put ? Operation::kPut : Operation::kNone;
  }
  if (!options_.has_deletions || key_id < options_.hot_key_count) return Operation::kPut;
  const uint64_t sample = hash_numbers(options_.seed, step, key_id) % 16;
  if (sample > 1) return Operation::kPut;
  return sample == 0 ? Operation::kDelete : Operation::kNone;
}

std::optional<uint32_t> KeySpace::find_visible_step(uint32_t step, uint64_t key_id) const {
  if (options_.growth_step_count != 0) {
    const uint32_t first_step = key_id % options_.growth_step_count;
    if (step < first_step) return std::nullopt;
    return step > first_step && is_overwritten(key_id) ? first_step + 1 : first_step;
  }
  while (step > 0 && get_operation(step, key_id) == Operation::kNone) --step;
  if (get_operation(step, key_id) == Operation::kPut) return step;
  return std::nullopt;
}

uint64_t KeySpace::get_value_bytes(uint32_t step, uint64_t key_id) const {
  if (options_.value_bytes != 0) return options_.value_bytes;
  return 16 + hash_numbers(key_id, step, options_.seed) % (2 * (kMeanValueBytes - 16) + 1);
}

std::string KeySpace::make_value(History history, uint64_t key_id, uint32_t rank) const {
  const bool depends_on_rank = key_id < options_.hot_key_count && options_.has_rank_order;
  Random random(hash_numbers(options_.seed, history.back(), key_id, depends_on_rank ? rank : 0));
  const uint64_t byte_count = get_value_bytes(history.size() - 1, key_id);
  std::string value(divide_rounding_up(byte_count, sizeof(uint64_t)) * sizeof(uint64_t), '\0');
  for (size_t offset = 0; offset < value.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = random.generate();
    std::memcpy(&value[offset], &word, sizeof(word));
  }
  value.resize(byte_count);
  return value;
}

}  // namespace epochstore::bench
