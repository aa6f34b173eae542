#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <unordered_map>

#include "client/read/read_call.h"
#include "protocol/compression/region_decoder.h"

namespace epochstore::client {

// The verified result of one region or value.
struct ItemData {
  bool is_present = false;  // Not for an absent key, and maybe not for an unwritten region.
  RegionParts parts;

  Status decode_value(std::optional<std::string>& value) const;
};

// Receives an item's number and data, in any order. An error ends the read.
using ItemSink = absl::FunctionRef<Status(uint64_t, const ItemData&)>;

// Divides each region or value of one read into an item per data fragment that it touches, and
// joins their results. Three-way replication has one data fragment. A value of unknown size is
// requested whole, and again by cells if the server answers with only its size.
class CellSplitter {
 public:
  // `target` outlives the splitter.
  explicit CellSplitter(const ReadTarget& target) : target_(target) {}

  // Gives `item` the next number from 0, and appends its parts to `items`.
  void add_item(ReadItem item, std::vector<ReadItem>& items);
  // Appends the parts of a value that a server has omitted. Returns false if there is none.
  bool add_omitted_value(std::vector<ReadItem>& items);
  // Calls `sink` if `item` was the last missing part.
  Status accept_result(const ReadItem& item, std::optional<RegionData> data, ItemSink sink);
  // The cost of the appended items that have not reached a sink.
  size_t get_pending_bytes() const { return pending_bytes_; }

 private:
  struct Join {
    std::vector<RegionData> parts;
    uint32_t byte_count = 0;
    uint32_t missing_count = 0;
    size_t cost = 0;
    bool is_present = false;
  };

  void split_item(ReadItem item, std::vector<ReadItem>& items);

  const ReadTarget& target_;
  uint64_t item_count_ = 0;
  size_t pending_bytes_ = 0;
  std::unordered_map<uint64_t, Join> joins_;  // By number.
  std::deque<ReadItem> omitted_values_;
};

}  // namespace epochstore::client
