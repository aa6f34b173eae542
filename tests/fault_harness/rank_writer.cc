#include "fault_harness/rank_writer.h"

#include "common/error.h"

namespace epochstore::fault_harness {
namespace {

struct NamedArray {
  std::string_view name;
  ArrayWriter writer;

  uint64_t get_row_count() const { return writer.get_spec().shape[0]; }
};

class RankWriter {
 public:
  RankWriter(Workload& workload, Epoch& epoch, uint32_t rank, Json& operations)
      : workload_(workload), epoch_(epoch), rank_(rank), operations_(operations) {}

  Status write_all_objects(bool should_append) {
    RETURN_IF_ERROR(write_array());
    RETURN_IF_ERROR(write_tile());
    RETURN_IF_ERROR(write_table());
    RETURN_IF_ERROR(write_field());
    // Rank 0 declares every object in the first committed epoch, so that readers find them all.
    if (rank_ == 0 || is_chosen(1)) RETURN_IF_ERROR(write_bulk_array());
    if (rank_ == 0 || is_chosen(2)) RETURN_IF_ERROR(write_records());
    if (rank_ != 0) return {};
    if (should_append) RETURN_IF_ERROR(write_series());
    RETURN_IF_ERROR(write_attribute());
    Result<KeyValueWriter> log = epoch_.require_key_value(kLogName);
    RETURN_IF_ERROR(log);
    return put_value(*log, kLogName, make_key("epoch", epoch_.get_number()), 0);
  }

 private:
  bool is_one_in(uint64_t count) { return workload_.generate_below(count) == 0; }

  // Is true for one rank in about one of `epoch_count` epochs.
  bool is_chosen(uint64_t epoch_count) {
    return is_one_in(epoch_count * workload_.options.rank_count);
  }

  Status delete_object_if(bool condition, std::string_view name) {
    if (!condition) return {};
    operations_.push_back(Json::array({"delete_object", name}));
    return epoch_.delete_object(name);
  }

  uint64_t make_stamp() const {
    return epoch_.get_number() << 32 | rank_ << 8 | operations_.size();
  }

  std::string make_value_prefix() const {
    return fmt::format("{}/{}#", epoch_.get_number(), rank_);
  }

  Result<NamedArray> require_array(std::string_view name, uint64_t row_count, Shape chunk_shape) {
    Result<ArrayWriter> array = epoch_.require_array(name, {.data_type = DataType::kUint64,
                                                            .shape = {row_count, kColumnCount},
                                                            .chunk_shape = std::move(chunk_shape)});
    RETURN_IF_ERROR(array);
    return NamedArray{name, *std::move(array)};
  }

  static Status write_elements(NamedArray& array, const Selection& selection, uint64_t stamp) {
    std::vector<uint64_t> elements = list_element_indexes(selection);
    for (uint64_t& element : elements) element = mix_with_index(stamp, element);
    return array.writer.write(selection, {elements.data(), elements.size() * sizeof(uint64_t)});
  }

  Status write_box(NamedArray& array, const Hyperslab& box, bool is_punch = false) {
    const uint64_t stamp = is_punch ? 0 : make_stamp();
    operations_.push_back({"box", array.name, box.start, box.count, box.step, stamp});
    return is_punch ? array.writer.punch(box) : write_elements(array, box, stamp);
  }

  Status write_small_box(NamedArray& array, bool is_punch = false) {
    return write_box(array, workload_.generate_box(array.get_row_count(), 6, 100), is_punch);
  }

  Status write_rows(NamedArray& array, uint64_t first_row, uint64_t row_count) {
    return write_box(array, {{first_row, 0}, {row_count, kColumnCount}, {1, 1}});
  }

  Status write_points(NamedArray& array, size_t point_count) {
    const IndexList points = workload_.generate_points(array.get_row_count(), point_count);
    const uint64_t stamp = make_stamp();
    operations_.push_back({"points", array.name, points.indexes, stamp});
    return write_elements(array, points, stamp);
  }

  Status write_array() {
    RETURN_IF_ERROR(delete_object_if(is_chosen(30), kArrayName));
    auto array = require_array(kArrayName, workload_.options.get_row_count(), {8, 64});
    RETURN_IF_ERROR(array);
    RETURN_IF_ERROR(write_small_box(*array));
    const uint64_t choice = workload_.generate_below(8);
    if (choice < 2) return write_small_box(*array, /*is_punch=*/choice == 0);
    return choice == 2 ? write_points(*array, 8) : Status();
  }

  // A checkpoint that repeats exactly, except for a rare tile that is omitted or incomplete.
  Status write_tile() {
    constexpr uint64_t kTileRowCount = 4;
    constexpr uint64_t kTilesPerRow = 8;
    constexpr uint64_t kTileColumnCount = kColumnCount / kTilesPerRow;
    auto array = require_array(kTilesName, workload_.options.get_row_count(), {});
    RETURN_IF_ERROR(array);
    const uint64_t first_row = rank_ / kTilesPerRow * kTileRowCount;
    if (is_chosen(4) || first_row + kTileRowCount > array->get_row_count()) return {};
    return write_box(*array, {{first_row, rank_ % kTilesPerRow * kTileColumnCount},
                              {kTileRowCount, kTileColumnCount - (is_chosen(4) ? 1 : 0)},
                              {1, 1}});
  }

  // Every 16th rank declares all fields, so that processes have equal declarations to omit.
  Status write_field() {
    const uint32_t field_count = workload_.options.field_count;
    if (field_count == 0) return {};
    const std::string name = make_field_name(workload_.generate_below(field_count));
    RETURN_IF_ERROR(delete_object_if(is_chosen(4), name));
    for (uint32_t number = 0; rank_ % 16 == 0 && number < field_count; ++number) {
      RETURN_IF_ERROR(require_array(make_field_name(number), kFieldRowCount, {}));
    }
    auto array = require_array(name, kFieldRowCount, {});
    RETURN_IF_ERROR(array);
    if (is_one_in(4)) return write_rows(*array, 0, kFieldRowCount);
    return write_small_box(*array, /*is_punch=*/is_one_in(8));
  }

  // Payloads of several MiB, which later writes hide in part.
  Status write_bulk_array() {
    RETURN_IF_ERROR(delete_object_if(is_one_in(100), kBulkName));
    auto array = require_array(kBulkName, kBulkRowCount, {kBulkRowCount / 8, kColumnCount});
    RETURN_IF_ERROR(array);
    const uint64_t choice = workload_.generate_below(64);
    if (choice == 0) return write_rows(*array, 0, kBulkRowCount);
    if (choice < 8) {
      const Hyperslab box = workload_.generate_box(kBulkRowCount, kBulkRowCount / 3, 1);
      return write_rows(*array, box.start[0], box.count[0]);
    }
    if (choice < 16) {
      Hyperslab box = workload_.generate_box(kBulkRowCount, kBulkRowCount / 6, kColumnCount);
      box.step[1] = 1;  // Keeps the run-length encoding of later reads short.
      return write_box(*array, box, /*is_punch=*/choice == 8);
    }
    if (choice < 20) return write_points(*array, 200);
    return write_small_box(*array, /*is_punch=*/choice < 28);
  }

  // Appends rows, or leaves them at the fill value. Rarely it shrinks the array first.
  Status write_series() {
    Result<ArrayWriter> existing_array = epoch_.open_array(kSeriesName);
    const bool is_absent = existing_array.status().code() == ErrorCode::kNotFound;
    if (!is_absent) RETURN_IF_ERROR(existing_array);
    auto array = is_absent ? require_array(kSeriesName, 0, {})
                           : NamedArray{kSeriesName, *std::move(existing_array)};
    RETURN_IF_ERROR(array);
    uint64_t first_row = array->get_row_count();
    if (is_one_in(40)) {
      first_row = workload_.generate_below(first_row + 1);
      RETURN_IF_ERROR(resize_array(*array, first_row));
    }
    const uint64_t row_count = 1 + workload_.generate_below(8);
    RETURN_IF_ERROR(resize_array(*array, first_row + row_count));
    if (is_one_in(8)) return write_small_box(*array);
    return write_rows(*array, first_row, row_count);
  }

  Status resize_array(NamedArray& array, uint64_t row_count) {
    operations_.push_back({"resize", array.name, row_count});
    return array.writer.resize({row_count, kColumnCount});
  }

  Status put_value(KeyValueWriter& object, std::string_view name, const std::string& key,
                   size_t random_bytes) {
    std::string value = make_value_prefix();
    while (value.size() < random_bytes) value += std::to_string(workload_.random());
    operations_.push_back({"put", name, key, compute_value_digest(value)});
    return object.put(key, value);
  }

  Status write_table() {
    RETURN_IF_ERROR(delete_object_if(is_chosen(30), kTableName));
    Result<KeyValueWriter> table = epoch_.require_key_value(kTableName);
    RETURN_IF_ERROR(table);
    // No other rank overwrites this key, so a missing rank is always visible.
    RETURN_IF_ERROR(put_value(*table, kTableName, make_key("rank", rank_),
                              workload_.generate_below(workload_.options.max_value_bytes + 1)));
    const uint64_t choice = workload_.generate_below(8);
    const std::string key =
        make_key("shared", workload_.generate_below(workload_.options.rank_count));
    if (choice < 2) return put_value(*table, kTableName, key, is_chosen(8) ? 3'000'000 : 40);
    if (choice > 2) return {};
    operations_.push_back({"delete", kTableName, key});
    return table->delete_key(key);
  }

  // Puts or deletes a range of tiny values in one call.
  Status write_records() {
    RETURN_IF_ERROR(delete_object_if(is_one_in(100), kRecordsName));
    Result<KeyValueWriter> records = epoch_.require_key_value(kRecordsName);
    RETURN_IF_ERROR(records);
    const uint64_t count = 1 + workload_.generate_below(is_one_in(4) ? kRecordCount / 2 : 20);
    const uint64_t first_number = workload_.generate_below(kRecordCount - count + 1);
    std::vector<std::string> keys;
    std::vector<KeyValuePair> pairs;
    for (uint64_t number = first_number; number < first_number + count; ++number) {
      keys.push_back(make_key("record", number));
      pairs.push_back({keys.back(), make_value_prefix() + std::to_string(number)});
    }
    if (is_one_in(4)) {
      operations_.push_back({"delete_range", kRecordsName, first_number, count});
      return records->delete_keys(keys);
    }
    operations_.push_back({"put_range", kRecordsName, first_number, count, make_value_prefix()});
    return records->put_many(pairs);
  }

  Status write_attribute() {
    const std::string name = make_key("attribute", workload_.generate_below(8));
    if (is_one_in(4)) {
      operations_.push_back({"delete", kAttributesName, name});
      return epoch_.delete_attribute("", name);
    }
    operations_.push_back({"put", kAttributesName, name, make_value_prefix()});
    return epoch_.set_attribute("", name, {.bytes = make_value_prefix()});
  }

  Workload& workload_;
  Epoch& epoch_;
  const uint32_t rank_;
  Json& operations_;
};

}  // namespace

Status write_rank(Workload& workload, Epoch& epoch, uint32_t rank, bool should_append,
                  Json& operations) {
  return RankWriter(workload, epoch, rank, operations).write_all_objects(should_append);
}

}  // namespace epochstore::fault_harness
