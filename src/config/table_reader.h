#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "common/error.h"

namespace epochstore {

enum class Presence : uint8_t { kRequired, kOptional };

// Reads the keys of one TOML table, and remembers the first error.
class TableReader {
 public:
  explicit TableReader(const toml::table& table) : table_(table) {}

  // Returns null if `key` is absent or has another type.
  template <typename T>
  const auto* find_value(std::string_view key, std::string_view type_name, Presence presence) {
    known_keys_.insert(key);
    const toml::node* node = table_.get(key);
    const auto* value = node != nullptr ? node->as<T>() : nullptr;
    if (node != nullptr && value == nullptr) {
      report_error(key, fmt::format("{} must be {}", key, type_name));
    } else if (node == nullptr && presence == Presence::kRequired) {
      report_error(key, fmt::format("{} is missing", key));
    }
    return value;
  }

  std::string get_string(std::string_view key, Presence presence) {
    const auto* value = find_value<std::string>(key, "a string", presence);
    if (value == nullptr) return {};
    if (value->get().empty() || value->get().find('\0') != std::string::npos) {
      report_error(key, fmt::format("{} is empty or contains a NUL character", key));
    }
    return value->get();
  }

  // Returns 0 for an absent key.
  uint64_t get_unsigned(std::string_view key, Presence presence, int64_t maximum = INT64_MAX) {
    const auto* value = find_value<int64_t>(key, "an integer", presence);
    if (value == nullptr) return 0;
    if (value->get() < 0 || value->get() > maximum) {
      report_error(key, fmt::format("{} is {}: expected 0 to {}", key, value->get(), maximum));
    }
    return static_cast<uint64_t>(value->get());
  }

  bool get_flag(std::string_view key) {
    const auto* value = find_value<bool>(key, "true or false", Presence::kOptional);
    return value != nullptr && value->get();
  }

  void report_error(std::string_view key, std::string_view message) {
    if (!error_.is_ok()) return;
    const toml::node* node = table_.get(key);
    error_ = make_error(ErrorCode::kInvalidArgument, "line {}: {}",
                        (node != nullptr ? *node : table_).source().begin.line, message);
  }

  // An unknown key is reported first, since a misspelled key is also a missing one.
  Status get_final_status() const {
    for (const auto& [key, node] : table_) {
      if (known_keys_.contains(key.str())) continue;
      return make_error(ErrorCode::kInvalidArgument, "line {}: unknown key {:?}",
                        key.source().begin.line, key.str());
    }
    return error_;
  }

 private:
  const toml::table& table_;
  std::set<std::string_view> known_keys_;
  Status error_;
};

}  // namespace epochstore
