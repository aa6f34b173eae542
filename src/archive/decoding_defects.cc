#include "archive/decoding_defects.h"

#include <algorithm>
#include <atomic>
#include <cctype>
#include <cmath>
#include <regex>

#include "archive/archive_reader.h"
#include "archive/dataset_rules.h"
#include "archive/elements.h"
#include "archive/unpacker.h"
#include "common/error.h"
#include "protocol/data/data_types.h"

namespace epochstore::archive {
namespace {

std::string convert_to_lower_case(std::string_view text) {
  std::string result;
  for (const unsigned char character : text) result += static_cast<char>(std::tolower(character));
  return result;
}

// Empty by default.
struct Interval {
  double min_value = HUGE_VAL;
  double max_value = -HUGE_VAL;
};

struct TimeUnits {
  std::string unit;  // In lower case.
  int year = 0;
  int month = 0;
  int day = 0;
};

// Accepts only reference dates that pandas is known to parse. For any other, xarray may use cftime.
std::optional<TimeUnits> parse_iso_time_units(std::string_view text) {
  constexpr size_t kMaxTextBytes = 100;  // std::regex recurses for each character.
  static const std::regex kPattern(
      R"( *([A-Za-z]+) +since +(\d{4})(?:-(\d\d?)(?:-(\d\d?))"
      R"((?:[ T](?:\d\d|\d\d?:\d\d?(?::\d\d?(?:\.\d{1,9})?)?))"
      R"((?: ?(?:Z|UTC|GMT|[+-](?:[01]?\d(?::[0-5]\d)?|[01]\d[0-5]\d)))?)?)?)? *)");
  std::match_results<std::string_view::const_iterator> match;
  if (text.size() > kMaxTextBytes || !std::regex_match(text.begin(), text.end(), match, kPattern)) {
    return std::nullopt;
  }
  const auto get_number = [&](int index) {
    return match[index].matched ? std::stoi(match[index]) : 1;
  };
  return TimeUnits{convert_to_lower_case(match.str(1)), get_number(2), get_number(3),
                   get_number(4)};
}

// Returns the values that xarray decodes as datetime64[ns], with a margin of a few days.
Interval compute_datetime64_interval(const Attributes& attributes) {
  constexpr double kMinYear = 1677.73;
  constexpr double kMaxYear = 2262.26;
  constexpr double kDaysPerYear = 365.2425;
  const std::map<std::string, double> units_per_day{{"day", 1},
                                                    {"hour", 24},
                                                    {"minute", 1440},
                                                    {"second", 864e2},
                                                    {"millisecond", 864e5},
                                                    {"microsecond", 864e8},
                                                    {"nanosecond", 864e11}};
  const std::set<std::string> standard_calendars{"", "standard", "gregorian",
                                                 "proleptic_gregorian"};
  if (!standard_calendars.contains(convert_to_lower_case(get_text(attributes, "calendar")))) {
    return {};
  }
  const std::optional<TimeUnits> units = parse_iso_time_units(get_text(attributes, "units"));
  if (!units) return {};
  auto [unit, year, month, day] = *units;
  if (unit.ends_with('s')) unit.pop_back();
  const double reference_year = year + (month - 1.0) / 12 + (day - 1.0) / kDaysPerYear;
  if (!units_per_day.contains(unit) || reference_year < kMinYear || reference_year > kMaxYear) {
    return {};
  }
  // The distance from the reference date must fit timedelta64[ns] too.
  constexpr double kMaxYearCount = 292.27;
  const double units_per_year = units_per_day.at(unit) * kDaysPerYear;
  return {std::max(kMinYear - reference_year, -kMaxYearCount) * units_per_year,
          std::min(kMaxYear - reference_year, kMaxYearCount) * units_per_year};
}

class MissingElementScan final : public ArrayScan {
 public:
  // `time_attributes` is empty unless the array has date units.
  MissingElementScan(const client::PlannedObject& array, const Attributes& time_attributes)
      : unpacker_(array),
        is_time_(!time_attributes.empty()),
        interval_(compute_datetime64_interval(time_attributes)),
        needs_cftime_(interval_.min_value > interval_.max_value) {}

  void add_elements(std::string_view elements) override {
    const std::vector<double> values = unpacker_.unpack_elements<double>(elements);
    const auto is_missing = [](double value) { return !std::isfinite(value); };
    const auto is_out_of_range = [&](double value) {
      return value < interval_.min_value || value > interval_.max_value;
    };
    if (std::ranges::any_of(values, is_missing)) has_missing_element_ = true;
    if (std::ranges::any_of(values, is_out_of_range)) needs_cftime_ = true;
    if (!has_rounded_element_ && unpacker_.has_rounded_element(elements))
      has_rounded_element_ = true;
  }
  bool is_decided() const override {
    return has_missing_element_ && needs_cftime_ &&
           (has_rounded_element_ || !unpacker_.may_round_elements());
  }
  void add_defects(const std::string& name, DecodingDefects& defects) const override {
    if (is_time_) {
      // xarray masks the times that it decodes in int64.
      if (!has_missing_element_ || !needs_cftime_) return;
      defects.undecodable_times.insert(name);
    }
    if (has_rounded_element_) defects.rounded_integers[name] = has_missing_element_;
  }

 private:
  const Unpacker unpacker_;
  const bool is_time_;
  const Interval interval_;
  std::atomic<bool> needs_cftime_;
  std::atomic<bool> has_missing_element_ = false;
  std::atomic<bool> has_rounded_element_ = false;
};

bool is_in_range(long double value, DataType type) {
  const auto [min_value, max_value] = get_range(type);
  return value >= min_value && value <= max_value;
}

class ProductScan final : public ArrayScan {
 public:
  ProductScan(DataType type, long double factor) : type_(type), factor_(factor) {}

  void add_elements(std::string_view elements) override {
    const size_t element_bytes = get_data_type_info(type_).element_bytes;
    auto [max_element, min_element] = get_range(type_);
    for (size_t offset = 0; offset < elements.size(); offset += element_bytes) {
      const long double element =
          decode_number(type_, elements.substr(offset, element_bytes)).real();
      min_element = std::min(min_element, element);
      max_element = std::max(max_element, element);
    }
    if (elements.empty()) return;
    for (const long double product : {min_element * factor_, max_element * factor_}) {
      if (!is_in_range(product, DataType::kInt64)) exceeds_int64_ = true;
      if (!is_in_range(product, DataType::kUint64)) exceeds_uint64_ = true;
    }
  }
  bool is_decided() const override { return exceeds_int64_ && exceeds_uint64_; }
  void add_defects(const std::string& name, DecodingDefects& defects) const override {
    if (exceeds_int64_) defects.wrapped_products[name] = exceeds_uint64_;
  }

 private:
  const DataType type_;
  const long double factor_;
  std::atomic<bool> exceeds_int64_ = false;
  std::atomic<bool> exceeds_uint64_ = false;
};

// Returns null unless xarray multiplies the array in an integer type that may be too narrow.
std::unique_ptr<ArrayScan> create_product_scan(const client::PlannedObject& array) {
  const Attributes& attributes = array.attributes;
  const DataType type = apply_unsigned_attribute(array.array.value().data_type, attributes);
  const std::optional<Number> factor = find_scalar_number(attributes, "scale_factor");
  if (!factor || !is_integer(attributes.at("scale_factor").data_type.value()) ||
      !is_integer(type) || attributes.contains("add_offset") || Unpacker(array).has_markers()) {
    return nullptr;
  }
  const auto [min_element, max_element] = get_range(type);
  if (is_in_range(min_element * factor->real(), DataType::kInt64) &&
      is_in_range(max_element * factor->real(), DataType::kInt64)) {
    return nullptr;
  }
  return std::make_unique<ProductScan>(type, factor->real());
}

bool may_have_missing_elements(const client::PlannedObject& array) {
  const ArraySpec& spec = array.array.value();
  return is_unpackable(spec.data_type) && std::ranges::count(spec.shape, 0) == 0 &&
         (is_float(spec.data_type) || Unpacker(array).has_markers());
}

bool is_masked_in_float64(const client::PlannedObject& array) {
  return Unpacker(array).may_round_elements() &&
         !get_text(array.attributes, "dtype").starts_with("timedelta64");
}

}  // namespace

std::unique_ptr<ArrayScan> create_array_scan(
    const client::PlannedObject& object, const std::map<std::string, Attributes>& time_attributes) {
  if (!object.array) return nullptr;
  if (!may_have_missing_elements(object)) return create_product_scan(object);
  if (const auto entry = time_attributes.find(object.name); entry != time_attributes.end()) {
    return std::make_unique<MissingElementScan>(object, entry->second);
  }
  if (!is_masked_in_float64(object)) return nullptr;
  return std::make_unique<MissingElementScan>(object, Attributes());
}

Result<DecodingDefects> find_decoding_defects(const Layout& layout, const client::CopyPlan& plan,
                                              const RecordedTasks& tasks,
                                              const client::WorkShare& share) {
  const auto time_attributes = collect_time_attributes(plan);
  std::map<std::string, std::unique_ptr<ArrayScan>> scans;
  for (const client::PlannedObject& object : plan.objects) {
    if (auto scan = create_array_scan(object, time_attributes))
      scans[object.name] = std::move(scan);
  }
  DecodingDefects defects;
  if (scans.empty()) return defects;
  std::vector<client::Block> blocks(share.thread_count);
  const auto scan_block = [&](uint32_t thread_index, uint64_t task_index) -> Status {
    const client::CopyTask task = plan.get_task(task_index);
    const auto scan = scans.find(task.object.name);
    if (scan == scans.end() || scan->second->is_decided()) return {};
    const TaskRecord record = tasks.find_record(task_index).value();
    if (record.coverage == client::Coverage::kNone) {
      scan->second->add_elements(choose_placeholder(task.object));
      return {};
    }
    const ArraySpec& spec = task.object.array.value();
    client::Block& block = blocks[thread_index];
    block.select_block(spec, task.object.block_shape, task.part_index);
    RETURN_IF_ERROR(read_recorded_block(layout, task, record, block));
    // The padding beyond the array's edge holds the marker too, so the first element replaces it.
    block.coverage = client::Coverage::kAll;
    block.replace_placeholder(block.elements.substr(0, spec.element_bytes));
    scan->second->add_elements(block.elements);
    return {};
  };
  RETURN_IF_ERROR(run_tasks(share, plan.task_count, scan_block));
  for (const auto& [name, scan] : scans) scan->add_defects(name, defects);
  return defects;
}

}  // namespace epochstore::archive
