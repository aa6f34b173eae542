#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/data/catalog.h"  // escape_message()

// Commands build JSON records, which are printed as JSON or as escaped text. Text output formats a
// field by its suffix: "_bytes" as a size and "_seconds" as a duration.
namespace epochstore::cli {

using Json = nlohmann::ordered_json;
using Columns = std::vector<std::string>;

// Returns `text`, or a quoted string with escapes if it has anything but printable UTF-8.
std::string escape_text(std::string_view text);
std::string format_bytes(double byte_count);
std::string format_seconds(double seconds);

// A string field that is not UTF-8 gets U+FFFD for its invalid bytes, and a sibling "<key>_hex".
std::string format_json(Json value, int indent = -1);
std::string format_table(const Json& records, const Columns& columns, bool include_header = true);
// One "key: value" line per field; a field that holds records becomes a table.
std::string format_record(const Json& record);

void print_record(const Json& record, bool use_json);
// Prints `record` with --json, and `message` otherwise.
void print_result(const Json& record, bool use_json, std::string_view message);

// Prints a JSON array or a table of `columns`, in bounded memory.
class ListPrinter {
 public:
  ListPrinter(Columns columns, bool use_json) : columns_(std::move(columns)), use_json_(use_json) {}

  void add_record(Json record);
  void finish_list();

 private:
  void flush_rows();

  Columns columns_;
  bool use_json_;
  bool has_printed_ = false;
  Json rows_ = Json::array();
};

// One line on standard error, drawn only on a terminal and erased on destruction.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void show_progress(double completed, double total, std::string_view detail = {});

 private:
  std::string label_;
  bool is_terminal_;
  bool is_drawn_ = false;
  std::chrono::steady_clock::time_point last_draw_time_ = std::chrono::steady_clock::now();
};

inline const char* format_replication(bool is_deferred) {
  return is_deferred ? "deferred" : "immediate";
}

// Prints one line to standard error. Thread-safe.
void print_warning(const std::string& message);

}  // namespace epochstore::cli
