#include "cli/output.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <span>

#include "protocol/data/catalog.h"

namespace epochstore::cli {
namespace {

constexpr size_t kMaxBufferedRowCount = 10'000;

bool is_valid_utf8(const Json& text) {
  try {
    return !text.dump().empty();
  } catch (const Json::type_error&) {
    return false;
  }
}

bool has_invalid_utf8(const Json& value) {
  if (value.is_array()) return std::any_of(value.begin(), value.end(), has_invalid_utf8);
  return value.is_string() && !is_valid_utf8(value);
}

Json encode_strings_as_hex(Json value) {
  if (value.is_array()) {
    for (Json& item : value) item = encode_strings_as_hex(std::move(item));
  }
  if (!value.is_string()) return value;
  const auto& text = value.get_ref<const std::string&>();
  const std::span bytes(reinterpret_cast<const uint8_t*>(text.data()), text.size());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

void add_hex_fields(Json& value) {
  if (!value.is_structured()) return;
  Json hex_fields = Json::object();
  for (const auto& item : value.items()) {
    add_hex_fields(item.value());
    if (value.is_object() && has_invalid_utf8(item.value())) {
      hex_fields[item.key() + "_hex"] = encode_strings_as_hex(item.value());
    }
  }
  if (!hex_fields.empty()) value.update(hex_fields);
}

std::string format_value(std::string_view key, const Json& value) {
  if (value.is_null() || value.empty() || (value.is_string() && value.get<std::string>().empty()))
    return "-";
  if (value.is_string()) return escape_text(value.get_ref<const std::string&>());
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_array()) {
    std::vector<std::string> elements;
    for (const Json& element : value) elements.push_back(format_value({}, element));
    return fmt::format("{}", fmt::join(elements, ","));
  }
  if (value.is_number() && key.ends_with("_bytes")) return format_bytes(value.get<double>());
  if (value.is_number() && key.ends_with("_seconds")) return format_seconds(value.get<double>());
  return format_json(value);
}

// The unit appears in the formatted value.
std::string get_label(std::string_view key) {
  for (const std::string_view suffix : {"_bytes", "_seconds"}) {
    if (key.ends_with(suffix)) key.remove_suffix(suffix.size());
  }
  return std::string(key);
}

std::vector<std::string> format_header(const Columns& columns) {
  std::vector<std::string> header;
  for (const std::string& column : columns) {
    std::string& label = header.emplace_back(get_label(column));
    std::ranges::transform(label, label.begin(), [](char letter) { return std::toupper(letter); });
  }
  return header;
}

size_t get_terminal_width() {
  winsize size{};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

std::string escape_text(std::string_view text) {
  std::string quoted = quote_text(text);
  return quoted.size() == text.size() + 2 ? std::string(text) : quoted;
}

std::string format_bytes(double byte_count) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB", "PB", "EB"};
  size_t unit = 0;
  for (; byte_count >= 999.95 && unit + 1 < kUnits.size(); ++unit) byte_count /= 1000;
  return fmt::format("{:.{}f} {}", byte_count, unit == 0 ? 0 : 1, kUnits[unit]);
}

std::string format_seconds(double seconds) {
  if (seconds > 0 && seconds < 0.9995) return fmt::format("{:.0f}ms", seconds * 1000);
  if (seconds < 59.95) return fmt::format("{:.1f}s", seconds);
  const auto total = static_cast<uint64_t>(std::llround(std::min(seconds, 1e15)));
  if (total < 3600) return fmt::format("{}m{:02}s", total / 60, total % 60);
  if (total < 86'400) return fmt::format("{}h{:02}m", total / 3600, total / 60 % 60);
  return fmt::format("{}d{:02}h", total / 86'400, total / 3600 % 24);
}

std::string format_json(Json value, int indent) {
  add_hex_fields(value);
  return value.dump(indent, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

std::string format_table(const Json& records, const Columns& columns, bool include_header) {
  std::vector<std::vector<std::string>> rows{format_header(columns)};
  for (const Json& record : records) {
    auto& row = rows.emplace_back();
    for (const std::string& column : columns) {
      row.push_back(format_value(column, record.value(column, Json())));
    }
  }
  std::vector<size_t> widths(columns.size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string table;
  for (const auto& row : std::span(rows).subspan(include_header ? 0 : 1)) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      table += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    table += row.back() + '\n';
  }
  return table;
}

std::string format_record(const Json& record) {
  std::string text;
  for (const auto& item : record.items()) {
    const Json& value = item.value();
    if (!value.is_array() || value.empty() || !value.front().is_object()) {
      text +=
          fmt::format("{:<25} {}\n", get_label(item.key()) + ":", format_value(item.key(), value));
      continue;
    }
    Columns columns;
    for (const auto& field : value.front().items()) columns.push_back(field.key());
    text += fmt::format("{}:\n{}", item.key(), format_table(value, columns));
  }
  return text;
}

void print_record(const Json& record, bool use_json) {
  std::cout << (use_json ? format_json(record, 2) + '\n' : format_record(record));
}

void print_result(const Json& record, bool use_json, std::string_view message) {
  std::cout << (use_json ? format_json(record, 2) : escape_message(message)) << '\n';
}

void ListPrinter::add_record(Json record) {
  if (use_json_) {
    std::cout << (has_printed_ ? ",\n  " : "[\n  ") << format_json(std::move(record));
    has_printed_ = true;
    return;
  }
  rows_.push_back(std::move(record));
  if (rows_.size() == kMaxBufferedRowCount) flush_rows();
}

void ListPrinter::finish_list() {
  if (use_json_) {
    std::cout << (has_printed_ ? "\n]\n" : "[]\n");
  } else {
    flush_rows();
  }
}

void ListPrinter::flush_rows() {
  std::cout << format_table(rows_, columns_, !has_printed_);
  has_printed_ = true;
  rows_.clear();
}

ProgressBar::ProgressBar(std::string label)
    : label_(std::move(label)), is_terminal_(::isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (is_drawn_) std::cerr << "\r\x1b[K";
}

void ProgressBar::show_progress(double completed, double total, std::string_view detail) {
  const auto now = std::chrono::steady_clock::now();
  if (!is_terminal_ || now - last_draw_time_ < std::chrono::milliseconds(100)) return;
  constexpr size_t kBarWidth = 20;
  const double fraction = total > 0 ? std::clamp(completed / total, 0.0, 1.0) : 0;
  const std::string line = fmt::format("{} [{:<{}}] {:3.0f}% {}", label_,
                                       std::string(static_cast<size_t>(fraction * kBarWidth), '#'),
                                       kBarWidth, fraction * 100, escape_message(detail));
  std::cerr << fmt::format("\r{:.{}}\x1b[K", line, get_terminal_width() - 1);
  last_draw_time_ = now;
  is_drawn_ = true;
}

void print_warning(const std::string& message) {
  std::cerr << "epochstore: " + escape_message(message) + '\n';
}

}  // namespace epochstore::cli
