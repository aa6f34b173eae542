#include "storage/read/entry_merger.h"

#include <algorithm>

namespace epochstore::storage {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

}  // namespace

EntryMerger::EntryMerger(std::vector<const BlockDecoder*> decoders)
    : decoders_(std::move(decoders)), losers_(decoders_.size()) {
  if (!decoders_.empty()) winner_ = build_subtree(1);
}

EntryMerger::Code EntryMerger::make_code(std::string_view key, size_t common_bytes) {
  if (common_bytes == key.size()) return 0;
  const size_t offset = common_bytes / kWordBytes * kWordBytes;
  // The size tells padding from zero bytes.
  return Code{static_cast<uint32_t>(~offset)} << 96 | Code{get_key_word(key, offset)} << 32 |
         std::min(key.size() - offset, kWordBytes);
}

EntryMerger::Node EntryMerger::build_subtree(size_t node_index) {
  if (node_index >= decoders_.size()) {
    const size_t decoder_index = node_index - decoders_.size();
    return {make_code(decoders_[decoder_index]->get_key(), 0), decoder_index};
  }
  Node winner = build_subtree(2 * node_index);
  losers_[node_index] = build_subtree(2 * node_index + 1);
  play_match(winner, losers_[node_index]);
  return winner;
}

[[gnu::always_inline]] inline void EntryMerger::play_match(Node& winner, Node& loser) const {
  if (winner.code != loser.code) {
    if (loser.code < winner.code) std::swap(winner, loser);
    return;
  }
  if (winner.code == kExhaustedCode) return;
  const BlockDecoder& left = *decoders_[winner.decoder_index];
  const BlockDecoder& right = *decoders_[loser.decoder_index];
  Code left_code = 0;
  Code right_code = 0;
  if (winner.code != 0) {
    const size_t common_bytes = count_common_bytes(left.get_key(), right.get_key());
    left_code = make_code(left.get_key(), common_bytes);
    right_code = make_code(right.get_key(), common_bytes);
  }
  if (left_code != right_code ? right_code < left_code
                              : left.get_entry().order < right.get_entry().order) {
    std::swap(winner.decoder_index, loser.decoder_index);
  }
  loser.code = std::max(left_code, right_code);
}

void EntryMerger::replace_entry(size_t common_bytes) {
  replay_matches(make_code(decoders_[winner_.decoder_index]->get_key(), common_bytes));
}

void EntryMerger::replay_matches(Code code) {
  Node winner{code, winner_.decoder_index};
  for (size_t index = (decoders_.size() + winner.decoder_index) / 2; index != 0; index /= 2) {
    play_match(winner, losers_[index]);
  }
  winner_ = winner;
}

}  // namespace epochstore::storage
