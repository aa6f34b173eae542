#pragma once

#include <map>
#include <optional>
#include <string>

namespace epochstore::migration {

// Consecutive keys of a key-value object, or all attributes or catalog entries.
struct KeyRange {
  // Ends the range before `end_key`, unless it ends earlier.
  void truncate_at(const std::optional<std::string>& end_key) {
    if (!end_key || (next_key && *next_key <= *end_key)) return;
    values.erase(values.lower_bound(*end_key), values.end());
    next_key = end_key;
  }

  bool operator==(const KeyRange&) const = default;

  std::map<std::string, std::optional<std::string>> values;  // A lost value is nullopt.
  std::optional<std::string> next_key;                       // Absent in the last range.
  bool has_unknown_keys = false;  // An unlisted key is lost, instead of absent.
};

}  // namespace epochstore::migration
