#pragma once

#include <algorithm>
#include <iterator>
#include <vector>

#include "epochstore/status.h"
#include "epochstore/types.h"

namespace epochstore {

// Returns the entries of `pages` in order, below the first key that a page omitted. No element of
// `pages` is an error.
inline Page<KeyValuePair> merge_key_pages(std::vector<Result<Page<KeyValuePair>>> pages) {
  Page<KeyValuePair> merged;
  std::optional<std::string>& end_key = merged.next_start_key;
  for (auto& page : pages) {
    if (page->next_start_key && (!end_key || page->next_start_key < end_key)) {
      end_key = page->next_start_key;
    }
    std::ranges::move(page->entries, std::back_inserter(merged.entries));
  }
  if (end_key) {
    std::erase_if(merged.entries, [&](const auto& entry) { return entry.key >= *end_key; });
  }
  std::ranges::sort(merged.entries, {}, &KeyValuePair::key);
  return merged;
}

}  // namespace epochstore
