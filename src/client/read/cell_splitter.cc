#include "client/read/cell_splitter.h"

#include <array>

#include "epochstore/limits.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/data/region_slice.h"

namespace epochstore::client {
namespace {

// Returns the bytes that `item` has in each data fragment.
std::array<uint32_t, kMaxDataCount> count_cell_bytes(const ReadItem& item, const CellGrid& grid) {
  std::array<uint32_t, kMaxDataCount> byte_counts{};
  const auto count_cell = [&](uint32_t index, Run run) { byte_counts[index] += run.length; };
  if (item.region.empty()) {
    grid.visit_cells({{0, item.byte_count}}, count_cell);
    return byte_counts;
  }
  RunList runs;
  for (RegionCursor cursor(item.region, {0, UINT32_MAX}); cursor.read_slice(runs);) {
    grid.visit_cells(runs, count_cell);
  }
  return byte_counts;
}

}  // namespace

Status ItemData::decode_value(std::optional<std::string>& value) const {
  if (!is_present) {
    value.reset();
    return {};
  }
  value.emplace().reserve(parts.byte_count);
  return decode_region_data(parts, [&](std::string_view bytes) { value->append(bytes); });
}

void CellSplitter::add_item(ReadItem item, std::vector<ReadItem>& items) {
  item.number = item_count_++;
  split_item(std::move(item), items);
}

bool CellSplitter::add_omitted_value(std::vector<ReadItem>& items) {
  if (omitted_values_.empty()) return false;
  split_item(std::move(omitted_values_.front()), items);
  omitted_values_.pop_front();
  return true;
}

void CellSplitter::split_item(ReadItem item, std::vector<ReadItem>& items) {
  const uint32_t data_count = target_.grid.data_count;
  if (data_count == 1 || item.byte_count == 0) {
    pending_bytes_ += items.emplace_back(std::move(item)).get_cost();
    return;
  }
  item.cells.grid =
      item.region.empty() ? make_value_grid(item.byte_count, data_count) : target_.grid;
  Join& join = joins_[item.number];
  join = {.parts = std::vector<RegionData>(data_count), .byte_count = item.byte_count};
  const auto byte_counts = count_cell_bytes(item, item.cells.grid);
  for (uint32_t index = 0; index < data_count; ++index) {
    if (byte_counts[index] == 0) continue;
    item.cells.index = index;
    item.byte_count = byte_counts[index];
    join.cost += items.emplace_back(item).get_cost();
    ++join.missing_count;
  }
  pending_bytes_ += join.cost;
}

Status CellSplitter::accept_result(const ReadItem& item, std::optional<RegionData> data,
                                   ItemSink sink) {
  const bool is_present = data.has_value();
  if (!is_present) data.emplace();
  if (item.cells.selects_all()) {
    pending_bytes_ -= item.get_cost();
    if (data->omitted_value_bytes != 0) {
      omitted_values_.emplace_back(item).byte_count = data->omitted_value_bytes;
      return {};
    }
    const size_t byte_count = item.region.empty() ? data->get_decoded_bytes() : item.byte_count;
    return sink(item.number,
                {is_present, {item.region, byte_count, target_.fill_value, {&*data, 1}}});
  }
  Join& join = joins_.at(item.number);
  join.parts[item.cells.index] = *std::move(data);
  join.is_present |= is_present;
  if (--join.missing_count != 0) return {};
  const Status status =
      sink(item.number,
           {join.is_present,
            {item.region, join.byte_count, target_.fill_value, join.parts, item.cells.grid}});
  pending_bytes_ -= join.cost;
  joins_.erase(item.number);
  return status;
}

}  // namespace epochstore::client
