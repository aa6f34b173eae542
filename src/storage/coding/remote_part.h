#pragma once

#include "storage/coding/fragment_loader.h"

namespace epochstore::storage {

// The key and the view to which the parts of coded records belong.
struct CodedScope {
  PeerAccess peers;
  std::string_view sort_key;
  EpochNumber epoch = 0;
  // Whether the other members replace a damaged local fragment. Otherwise the read fails.
  bool replaces_damaged_fragment = false;
};

// Visible bytes of one coded record that a read cannot copy from the entry's own fragment.
struct RemotePart {
  struct Piece {
    uint32_t fragment_index = 0;
    uint32_t fragment_offset = 0;  // In its decoded data.
    uint32_t output_offset = 0;
    Run run;
  };

  CodedScope scope;
  const Entry* entry = nullptr;
  Descriptor descriptor;
  std::vector<Piece> pieces;            // Their runs ascend.
  std::optional<ElementLayout> layout;  // Of a compressed fragment that copy_remote_part() loaded.
};

Task<Status> copy_remote_part(SegmentReader& reader, RemotePart& part, char* output,
                              AccessPattern pattern);

}  // namespace epochstore::storage
