// The access patterns. README.md in this directory describes them.
#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "benchmarks/checkpoint/workload.h"

namespace epochstore::bench {
namespace {

uint64_t get_element_count(const WorkloadOptions& options) {
  return std::max<uint64_t>(options.epoch_bytes / kElementBytes, options.writer_count);
}

uint64_t get_put_count(const WorkloadOptions& options) {
  const uint64_t value_bytes =
      options.value_bytes != 0 ? options.value_bytes : KeySpace::kMeanValueBytes;
  return std::max<uint64_t>(options.epoch_bytes / (KeySpace::kKeyBytes + value_bytes), 1);
}

// Returns a grid of square cells that has about `element_count` elements.
Grid make_square_grid(uint64_t min_cell_count, uint64_t element_count, uint64_t seed) {
  const uint64_t cell_count = Grid(min_cell_count, 1, 1, seed).get_cell_count();
  const double side =
      std::sqrt(static_cast<double>(element_count) / static_cast<double>(cell_count));
  return {min_cell_count, side, side, seed};
}

// Calls visit(cell, row, columns, elements) for each part of one row that lies in one cell.
template <typename Visitor>
void visit_cells(const Grid& grid, uint64_t first_index, std::span<uint64_t> elements,
                 Visitor visit) {
  const uint64_t row = first_index / grid.columns.get_length() % grid.rows.get_length();
  uint64_t column = first_index % grid.columns.get_length();
  while (!elements.empty()) {
    const uint64_t cell = grid.find_cell(row, column);
    const uint64_t length = std::min(elements.size(), grid.get_columns(cell).end - column);
    visit(cell, row, Range{column, column + length}, elements.first(length));
    elements = elements.subspan(length);
    column += length;
  }
}

class TilesWorkload final : public Workload {
 public:
  explicit TilesWorkload(const WorkloadOptions& options)
      : Workload(options, {.owned_key_count = uint64_t{3} * options.writer_count}),
        volume_count_(options.field_count / 5 * 3 + std::min(options.field_count % 5, 3U)),
        surface_count_(options.field_count - volume_count_),
        tile_(choose_tile_shape(options)),
        grid_(divide_rounding_up(uint64_t{3} * options.writer_count, 2), tile_.height, tile_.width,
              options.seed),
        is_ocean_(grid_.get_cell_count()) {
    const uint64_t height = grid_.rows.get_length();
    const uint64_t width = grid_.columns.get_length();
    for (uint32_t index = 0; index < volume_count_; ++index) {
      add_array({"volume_" + std::to_string(index), {tile_.level_count, height, width}});
    }
    for (uint32_t index = 0; index < surface_count_; ++index) {
      add_array({"surface_" + std::to_string(index), {height, width}});
    }
    assign_ocean_cells();
  }

  std::vector<ArrayAccess> list_writes(uint32_t /*step*/, uint32_t rank) const override {
    const Range rows = grid_.get_rows(ocean_cells_[rank]);
    const Range columns = grid_.get_columns(ocean_cells_[rank]);
    std::vector<ArrayAccess> writes;
    for (uint32_t array = 0; array < volume_count_; ++array) {
      append_boxes(writes, array, {{0, tile_.level_count}, rows, columns});
    }
    for (uint32_t array = volume_count_; array < volume_count_ + surface_count_; ++array) {
      append_boxes(writes, array, {rows, columns});
    }
    return writes;
  }

 private:
  struct TileShape {
    uint64_t level_count;
    double height;
    double width;
  };

  // Rows keep their 90 elements as the bytes scale down; the height and the levels shrink.
  TileShape choose_tile_shape(const WorkloadOptions& options) const {
    const double element_count =
        static_cast<double>(get_element_count(options)) / options.writer_count;
    const double width = std::clamp(element_count / (4.0 * options.field_count), 1.0, 90.0);
    const double row_count = element_count / width;
    const double plane_count = row_count / std::min(std::sqrt(row_count), 90.0);
    const double level_count =
        std::max(1.0, std::round((plane_count - surface_count_) / volume_count_));
    return {static_cast<uint64_t>(level_count),
            row_count / (level_count * volume_count_ + surface_count_), width};
  }

  // The lowest cells of a smooth elevation field are ocean, so that land is contiguous.
  void assign_ocean_cells() {
    const uint64_t column_count = grid_.columns.get_part_count();
    const double phase = 6 * convert_to_fraction(hash_numbers(get_options().seed));
    const double frequency = 11 / static_cast<double>(column_count);
    std::vector<std::pair<double, uint64_t>> cells;
    for (uint64_t cell = 0; cell < grid_.get_cell_count(); ++cell) {
      const uint64_t row = cell / column_count;
      const double y = frequency * static_cast<double>(row);
      const double x = frequency * static_cast<double>(cell % column_count);
      // Rounding keeps the order independent of the last bits of each host's sin().
      cells.emplace_back(std::round(1000 * (std::sin(x + phase) + std::sin(0.7 * y + x / 3))),
                         cell);
    }
    std::ranges::sort(cells);
    for (uint32_t rank = 0; rank < get_options().writer_count; ++rank) {
      ocean_cells_.push_back(cells[rank].second);
      is_ocean_[cells[rank].second] = true;
    }
    std::ranges::sort(ocean_cells_);
  }

  void fill_expected_row(History history, uint32_t array, uint64_t first_index,
                         std::span<uint64_t> elements) const override {
    Workload::fill_expected_row(history, array, first_index, elements);
    visit_cells(grid_, first_index, elements, [&](uint64_t cell, uint64_t, Range, auto part) {
      if (!is_ocean_[cell]) std::ranges::fill(part, 0);
    });
  }

  uint64_t count_visible_elements(std::span<const uint32_t> steps) const override {
    uint64_t area = 0;
    for (const uint64_t cell : ocean_cells_) {
      area += grid_.get_rows(cell).get_length() * grid_.get_columns(cell).get_length();
    }
    return area * (volume_count_ * tile_.level_count + surface_count_) * steps.size();
  }

  uint32_t volume_count_;   // 3-D arrays, which come first.
  uint32_t surface_count_;  // 2-D arrays.
  TileShape tile_;
  Grid grid_;
  std::vector<bool> is_ocean_;
  std::vector<uint64_t> ocean_cells_;  // Indexed by rank.
};

class BlocksWorkload final : public Workload {
 public:
  explicit BlocksWorkload(const WorkloadOptions& options)
      : Workload(options), shares_(get_element_count(options), options.writer_count, options.seed) {
    add_array({"blocks", {shares_.get_length()}});
  }

  std::vector<ArrayAccess> list_writes(uint32_t /*step*/, uint32_t rank) const override {
    std::vector<ArrayAccess> writes;
    append_boxes(writes, 0, {shares_.get_part(rank)});
    return writes;
  }

 private:
  Partition shares_;
};

class InterleavedWorkload final : public Workload {
 public:
  explicit InterleavedWorkload(const WorkloadOptions& options)
      : Workload(options),
        piece_count_(divide_rounding_up(get_element_count(options), kPieceLength)) {
    add_array({"interleaved", {piece_count_ * kPieceLength}});
  }

  // In each cycle all ranks write one piece, and then the even ranks write another.
  std::vector<ArrayAccess> list_writes(uint32_t /*step*/, uint32_t rank) const override {
    const uint64_t writer_count = get_options().writer_count;
    const uint64_t cycle_length = writer_count + divide_rounding_up(writer_count, 2);
    std::vector<ArrayAccess> writes;
    const auto append_piece = [&](uint64_t piece) {
      if (piece >= piece_count_) return;
      writes.push_back({0, Hyperslab{{piece * kPieceLength}, {kPieceLength}}});
    };
    for (uint64_t first_piece = 0; first_piece < piece_count_; first_piece += cycle_length) {
      append_piece(first_piece + rank);
      if (rank % 2 == 0) append_piece(first_piece + writer_count + rank / 2);
    }
    return writes;
  }

 private:
  static constexpr uint64_t kPieceLength = 47'008 / kElementBytes;

  uint64_t piece_count_;
};

class ScatterWorkload final : public Workload {
 public:
  explicit ScatterWorkload(const WorkloadOptions& options)
      : Workload(options),
        mean_run_length_(std::max<uint64_t>(
            8, get_element_count(options) / options.writer_count / kMaxRunCountPerRank)),
        run_count_(divide_rounding_up(get_element_count(options), mean_run_length_)),
        shares_(run_count_, options.writer_count, options.seed) {
    add_array({"cells", {run_count_ * mean_run_length_}});
  }

  bool should_cache_writes() const override { return true; }

  std::vector<ArrayAccess> list_writes(uint32_t /*step*/, uint32_t rank) const override {
    const Range share = shares_.get_part(rank);
    if (share.get_length() == 0) return {};
    IndexList list;
    list.indexes.reserve(share.get_length() * (mean_run_length_ + 1));
    for (uint64_t position = share.begin; position < share.end; ++position) {
      const uint64_t run = permute_run(position);
      const uint64_t end = get_run_start(run + 1);
      for (uint64_t index = get_run_start(run); index < end; ++index) list.indexes.push_back(index);
    }
    std::vector<ArrayAccess> writes;
    writes.push_back({0, std::move(list)});
    return writes;
  }

 private:
  static constexpr uint64_t kMaxRunCountPerRank = 20'000;

  uint64_t get_run_start(uint64_t run) const {
    if (run == 0 || run == run_count_) return run * mean_run_length_;
    return run * mean_run_length_ + mix_bits(run + get_options().seed) % mean_run_length_;
  }

  // Repeats a bijection on the next power of two until the result is a valid run.
  uint64_t permute_run(uint64_t run) const {
    const int bit_count = static_cast<int>(std::bit_width(run_count_));
    const uint64_t mask = (uint64_t{1} << bit_count) - 1;
    do {
      for (int round = 0; round < 3; ++round) {
        run = (run * kGoldenRatio + get_options().seed) & mask;
        run ^= run >> (bit_count / 2 + 1);
      }
    } while (run >= run_count_);
    return run;
  }

  uint64_t mean_run_length_;
  uint64_t run_count_;
  Partition shares_;
};

class KeysWorkload final : public Workload {
 public:
  explicit KeysWorkload(const WorkloadOptions& options)
      : Workload(options, {.owned_key_count = get_key_count(options),
                           .hot_key_count = 4,
                           .has_deletions = true}) {}

  std::vector<ArrayAccess> list_writes(uint32_t, uint32_t) const override { return {}; }

 private:
  // A step puts 7 of 8 keys.
  static uint64_t get_key_count(const WorkloadOptions& options) {
    return get_put_count(options) * 8 / 7;
  }
};

class RecordsWorkload final : public Workload {
 public:
  explicit RecordsWorkload(const WorkloadOptions& options)
      : Workload(options, {.owned_key_count = get_put_count(options) * options.step_count,
                           .growth_step_count = options.step_count}) {}

  std::vector<ArrayAccess> list_writes(uint32_t, uint32_t) const override { return {}; }
};

// Step 0 writes both arrays in full. In each later step, two ranks write overlapping windows into
// each cell, 2% of its area each.
class PartialWorkload final : public Workload {
 public:
  explicit PartialWorkload(const WorkloadOptions& options)
      : Workload(options),
        grid_(make_square_grid(divide_rounding_up(options.writer_count, 2),
                               get_element_count(options) / kArrayCount, options.seed)) {
    for (const char* name : {"state", "increment"}) {
      add_array({name, {grid_.rows.get_length(), grid_.columns.get_length()}});
    }
  }

  std::vector<ArrayAccess> list_writes(uint32_t step, uint32_t rank) const override {
    std::vector<ArrayAccess> writes;
    // Slots 2 * cell and 2 * cell + 1 belong to the ranks that write the cell.
    for (uint64_t slot = rank; slot < 2 * grid_.get_cell_count();
         slot += get_options().writer_count) {
      const uint64_t cell = slot / 2;
      if (step == 0) {
        append_boxes(writes, slot % 2, {grid_.get_rows(cell), grid_.get_columns(cell)});
        continue;
      }
      for (uint32_t array = 0; array < kArrayCount; ++array) {
        const Window window = get_windows(step, array, cell)[slot % 2];
        append_boxes(writes, array, {window.rows, window.columns}, get_variant(rank));
      }
    }
    return writes;
  }

 private:
  static constexpr uint32_t kArrayCount = 2;
  struct Window {
    Range rows;
    Range columns;
    uint32_t rank = 0;
  };

  static std::array<Range, 2> choose_overlapping_ranges(Range bounds, uint64_t hash) {
    const uint64_t length = divide_rounding_up(bounds.get_length(), 7);
    const uint64_t shift = length / 3;
    const uint64_t begin = bounds.begin + hash % (bounds.get_length() - length - shift + 1);
    return {Range{begin, begin + length}, Range{begin + shift, begin + shift + length}};
  }

  std::array<Window, 2> get_windows(uint32_t step, uint32_t array, uint64_t cell) const {
    const uint64_t hash = hash_numbers(get_options().seed, step, array, cell);
    const auto rows = choose_overlapping_ranges(grid_.get_rows(cell), hash);
    const auto columns = choose_overlapping_ranges(grid_.get_columns(cell), mix_bits(hash));
    const auto rank = static_cast<uint32_t>(2 * cell % get_options().writer_count);
    return {Window{rows[0], columns[0], rank},
            Window{rows[1], columns[1], (rank + 1) % get_options().writer_count}};
  }

  uint32_t get_variant(uint32_t rank) const { return get_options().has_rank_order ? rank : 0; }

  void fill_expected_row(History history, uint32_t array, uint64_t first_index,
                         std::span<uint64_t> elements) const override {
    Workload::fill_expected_row(history.first(1), array, first_index, elements);
  }

  // Once per read: replaying the history for each row would take the writers' cores.
  std::vector<Overwrite> list_overwrites(History history, const ArrayAccess& read) const override {
    const auto& box = std::get<Hyperslab>(read.selection);
    const Range rows{box.start[0], box.start[0] + box.count[0]};
    const Range columns{box.start[1], box.start[1] + box.count[1]};
    std::vector<Overwrite> overwrites;
    for (const uint64_t cell : grid_.list_cells(rows, columns)) {
      for (uint32_t step = 1; step < history.size(); ++step) {
        std::array<Window, 2> windows = get_windows(step, read.array, cell);
        if (windows[0].rank > windows[1].rank) std::swap(windows[0], windows[1]);
        for (const Window& window : windows) {
          if (!window.rows.overlaps(rows) || !window.columns.overlaps(columns)) continue;
          overwrites.push_back({window.rows, window.columns,
                                get_stream(history[step], read.array, get_variant(window.rank))});
        }
      }
    }
    return overwrites;
  }

  // Counts the elements of one cell that a window of one of `steps` covers.
  uint64_t count_covered_elements(uint32_t array, uint64_t cell, Range steps) const {
    const Range rows = grid_.get_rows(cell);
    const Range columns = grid_.get_columns(cell);
    std::vector<uint8_t> is_covered(rows.get_length() * columns.get_length());
    for (uint64_t step = steps.begin; step < steps.end; ++step) {
      for (const Window& window : get_windows(step, array, cell)) {
        for (uint64_t row = window.rows.begin; row < window.rows.end; ++row) {
          const uint64_t offset =
              (row - rows.begin) * columns.get_length() + window.columns.begin - columns.begin;
          std::fill_n(is_covered.data() + offset, window.columns.get_length(), 1);
        }
      }
    }
    return std::accumulate(is_covered.begin(), is_covered.end(), uint64_t{0});
  }

  uint64_t count_visible_elements(std::span<const uint32_t> steps) const override {
    uint64_t count = Workload::count_visible_elements(steps.first(1));
    for (size_t index = 1; index < steps.size(); ++index) {
      for (uint32_t array = 0; array < kArrayCount; ++array) {
        for (uint64_t cell = 0; cell < grid_.get_cell_count(); ++cell) {
          count += count_covered_elements(array, cell, {steps[index - 1] + 1, steps[index] + 1});
        }
      }
    }
    return count;
  }

  Grid grid_;
};

class AppendWorkload final : public Workload {
 public:
  explicit AppendWorkload(const WorkloadOptions& options)
      : Workload(options),
        grid_(make_square_grid(options.writer_count, get_element_count(options) / kArrayCount,
                               options.seed)) {
    for (const char* name : {"temperature_history", "height_history"}) {
      add_array({name, {1, grid_.rows.get_length(), grid_.columns.get_length()}, true});
    }
  }

  std::vector<ArrayDefinition> list_arrays(uint32_t step) const override {
    std::vector<ArrayDefinition> arrays = Workload::list_arrays(step);
    for (ArrayDefinition& array : arrays) array.shape[0] = step + 1;
    return arrays;
  }

  std::vector<ArrayAccess> list_writes(uint32_t step, uint32_t rank) const override {
    std::vector<ArrayAccess> writes;
    for (uint64_t cell = rank; cell < grid_.get_cell_count(); cell += get_options().writer_count) {
      for (uint32_t array = 0; array < kArrayCount; ++array) {
        append_boxes(writes, array,
                     {{step, step + 1}, grid_.get_rows(cell), grid_.get_columns(cell)});
      }
    }
    return writes;
  }

  // A time series of a square that shrinks as the series grows.
  ArrayAccess choose_read(Random& random, uint32_t step) const override {
    const auto array = static_cast<uint32_t>(random.generate_below(kArrayCount));
    const uint32_t step_count = get_options().series_step_count;
    const auto series_length =
        std::min<uint64_t>({step + 1, step_count != 0 ? step_count : step + 1, kReadElementCount});
    const auto side = static_cast<uint64_t>(std::sqrt(kReadElementCount / series_length));
    return {array, choose_box(random, list_arrays(step)[array].shape, {series_length, side, side})};
  }

 private:
  static constexpr uint32_t kArrayCount = 2;

  void fill_expected_row(History history, uint32_t array, uint64_t first_index,
                         std::span<uint64_t> elements) const override {
    const uint64_t step = first_index / (grid_.rows.get_length() * grid_.columns.get_length());
    Workload::fill_expected_row(history.first(step + 1), array, first_index, elements);
  }

  uint64_t count_visible_elements(std::span<const uint32_t> steps) const override {
    return Workload::count_visible_elements(steps.first(1)) * (steps.back() + 1);
  }

  Grid grid_;
};

template <typename Pattern>
std::unique_ptr<Workload> create_pattern(const WorkloadOptions& options) {
  return std::make_unique<Pattern>(options);
}

}  // namespace

const std::map<std::string, WorkloadFactory>& get_patterns() {
  static const std::map<std::string, WorkloadFactory> patterns{
      {"tiles", create_pattern<TilesWorkload>},
      {"blocks", create_pattern<BlocksWorkload>},
      {"interleaved", create_pattern<InterleavedWorkload>},
      {"scatter", create_pattern<ScatterWorkload>},
      {"keys", create_pattern<KeysWorkload>},
      {"records", create_pattern<RecordsWorkload>},
      {"partial", create_pattern<PartialWorkload>},
      {"append", create_pattern<AppendWorkload>}};
  return patterns;
}

}  // namespace epochstore::bench
