#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <string_view>
#include <utility>
#include <vector>

namespace epochstore::storage {

// The length of the common prefix of two keys that are equal before `offset`.
inline size_t count_shared_bytes(std::string_view left, std::string_view right, size_t offset = 0) {
  const size_t size = std::min(left.size(), right.size());
  for (; offset + sizeof(uint64_t) <= size; offset += sizeof(uint64_t)) {
    uint64_t left_word = 0;
    uint64_t right_word = 0;
    std::memcpy(&left_word, left.data() + offset, sizeof left_word);
    std::memcpy(&right_word, right.data() + offset, sizeof right_word);
    if (left_word != right_word) return offset + std::countr_zero(left_word ^ right_word) / 8;
  }
  while (offset < size && left[offset] == right[offset]) ++offset;
  return std::min(offset, size);
}

// A loser tree that merges sources of ascending keys. Each node keeps the length of the prefix that
// it shares with the key that beat it, which decides most comparisons without reading a key.
//
// A Source has get_key(), and is_before_on_tie(const Source&) for equal keys.
template <typename Source>
class MergeTree {
 public:
  // Each of `sources` is at its first key.
  void assign_sources(const std::vector<Source*>& sources) {
    const size_t count = sources.size();
    losers_.assign(count, {});
    std::vector<Node> winners(2 * count);
    for (size_t leaf = 0; leaf < count; ++leaf) {
      winners[count + leaf] = {sources[leaf], 0, static_cast<uint32_t>(count + leaf)};
    }
    for (size_t index = count; index-- > 1;) {
      winners[index] = winners[2 * index];
      losers_[index] = winners[2 * index + 1];
      play_match(winners[index], losers_[index]);
    }
    top_ = count != 0 ? winners[1] : Node();
  }

  // The source with the lowest key, or null at the end.
  Source* get_top() const { return top_.source; }
  // The prefix that the top's key shares with the key of the top before it.
  size_t get_shared_bytes() const { return top_.shared_bytes; }

  // Call after the top moved to a key that shares `shared_bytes` with its previous one.
  void update_top(size_t shared_bytes) {
    replay_matches({top_.source, static_cast<uint32_t>(shared_bytes), top_.position});
  }
  void remove_top() { replay_matches({nullptr, 0, top_.position}); }

 private:
  struct Node {
    Source* source = nullptr;  // Null once it is exhausted.
    uint32_t shared_bytes = 0;
    uint32_t position = 0;  // Of the source's leaf.
  };

  void replay_matches(Node winner) {
    for (size_t index = winner.position / 2; index != 0; index /= 2) {
      play_match(winner, losers_[index]);
    }
    top_ = winner;
  }

  // Both prefix lengths refer to one key that is not above either. Leaves the lower key in
  // `winner`.
  static void play_match(Node& winner, Node& loser) {
    if (loser.source == nullptr) return;
    if (winner.source == nullptr || winner.shared_bytes < loser.shared_bytes) {
      std::swap(winner, loser);
    } else if (winner.shared_bytes == loser.shared_bytes) {
      const std::string_view left = winner.source->get_key();
      const std::string_view right = loser.source->get_key();
      const size_t offset = count_shared_bytes(left, right, winner.shared_bytes);
      const int left_byte = offset < left.size() ? static_cast<uint8_t>(left[offset]) : -1;
      const int right_byte = offset < right.size() ? static_cast<uint8_t>(right[offset]) : -1;
      if (left_byte != right_byte ? right_byte < left_byte
                                  : loser.source->is_before_on_tie(*winner.source)) {
        std::swap(winner, loser);
      }
      loser.shared_bytes = static_cast<uint32_t>(offset);
    }
  }

  std::vector<Node> losers_;  // Element 1 is the root.
  Node top_;
};

}  // namespace epochstore::storage
