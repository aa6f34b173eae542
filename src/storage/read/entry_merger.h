#pragma once

#include <vector>

#include "storage/format/index_format.h"

namespace epochstore::storage {

// Selects among several decoders the entry with the lowest key, and then the highest order key.
//
// This is a tree of losers with offset-value coding: each node has the first word in which its key
// differs from the key that defeated it, so most comparisons do not read the keys.
class EntryMerger {
 public:
  EntryMerger() = default;
  // Each decoder is at an entry.
  explicit EntryMerger(std::vector<const BlockDecoder*> decoders);

  bool is_empty() const { return winner_.code == kExhaustedCode; }
  size_t get_decoder_index() const { return winner_.decoder_index; }
  // Whether the selected entry has the key of the one before it.
  bool has_repeated_key() const { return winner_.code == 0; }

  // Call one of these after moving the selected decoder. Its new key has `common_bytes` in common
  // with its previous one.
  void replace_entry(size_t common_bytes);
  void remove_decoder() { replay_matches(kExhaustedCode); }

 private:
  // Relative to a key that is not higher. Ascends with the key, and is 0 for an equal one.
  using Code = __uint128_t;
  static constexpr Code kExhaustedCode = ~Code{0};

  struct Node {
    Code code = kExhaustedCode;
    size_t decoder_index = 0;
  };

  static Code make_code(std::string_view key, size_t common_bytes);
  Node build_subtree(size_t node_index);
  // Both codes are relative to the same key. Afterwards `loser.code` is relative to `winner`.
  void play_match(Node& winner, Node& loser) const;
  void replay_matches(Code code);

  std::vector<const BlockDecoder*> decoders_;
  std::vector<Node> losers_;  // Node n has the children 2n and 2n + 1; the decoders are the leaves.
  Node winner_;
};

}  // namespace epochstore::storage
