#pragma once

#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "protocol/data/write_set.h"

namespace epochstore::client {

// What a client has read from any snapshot of one container. It may cover more, as a WriteSet does.
// Thread-safe.
class ReadItems {
 public:
  void add_elements(std::string_view object_name);
  void add_keys(std::string_view object_name, std::span<const std::string> keys);
  void add_attributes(std::string_view object_name);
  // For a listing of its keys, or the answer that it is absent.
  void add_object(std::string_view object_name);

  // For an `item` without a part, returns whether any part was read.
  bool contains_item(const WriteSet::Item& item) const;

 private:
  mutable std::mutex mutex_;
  WriteSet items_;
};

}  // namespace epochstore::client
