#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/read/read_target.h"
#include "common/task.h"
#include "protocol/compression/region_data.h"

namespace epochstore::client {

struct ReadItem {
  GroupId group;
  std::string key;
  std::string region;  // Empty to get the value of `key`.
  // Of the region's data, or of the value if that is known. With `cells`, only of those.
  uint32_t byte_count = 0;
  CellFilter cells;
  uint64_t number = 0;  // Set by the CellSplitter. The items of one region or value share it.

  // The bytes that the item counts for in windows and requests. The constant bounds their item
  // count, and estimates the size of a value.
  size_t get_cost() const { return byte_count + key.size() + region.size() + 1024; }
};

// Items of one object that a ServerTransport reads. Only the loop calls the methods.
class ReadCall {
 public:
  struct Request {
    ReadTarget target;
    std::vector<ReadItem> items;  // At least one.
    Duration unreachable_timeout{};
    bool is_urgent = false;   // Its items do not wait for room in a ReadWindow.
    uint64_t process_id = 0;  // Distinguishes the processes of an agent.
  };
  struct Handlers {
    absl::AnyInvocable<bool()> is_cancelled;
    // Receives an item's index and verified data, in any order. An absent key has no data, and an
    // unwritten region may have none.
    Callback<uint32_t, std::optional<RegionData>> on_item;
    Callback<Status> on_failure;  // Ends all pending items, also after a cancellation.
  };

  ReadCall(Request call_request, Handlers handlers)
      : request(std::move(call_request)),
        handlers_(std::move(handlers)),
        is_completed_(request.items.size()),
        pending_count_(request.items.size()) {}

  bool is_ended() const { return pending_count_ == 0; }
  bool is_pending(uint32_t index) const { return !is_ended() && !is_completed_[index]; }

  // Has no effect unless the item is pending.
  void complete_item(uint32_t index, std::optional<RegionData> data) {
    if (!is_pending(index)) return;
    is_completed_[index] = true;
    --pending_count_;
    handlers_.on_item(index, std::move(data));
  }
  void fail_items(Status error) {
    if (std::exchange(pending_count_, 0) != 0) handlers_.on_failure(std::move(error));
  }
  // Fails the pending items if the caller no longer needs them.
  void poll_cancellation() {
    if (!is_ended() && handlers_.is_cancelled()) {
      fail_items({ErrorCode::kInterrupted, "the read was cancelled"});
    }
  }
  // Ends the call without running a handler.
  void abandon_items() { pending_count_ = 0; }

  const Request request;

 private:
  Handlers handlers_;
  std::vector<bool> is_completed_;
  size_t pending_count_;
};

// Appends the object of `target` to `request`, and returns its index.
inline uint32_t append_read_object(wire::ReadRequest& request, const ReadTarget& target) {
  wire::ReadRequest::Object& object = *request.add_objects();
  object.set_id_high(target.object.high);
  object.set_id_low(target.object.low);
  object.set_fill_value(target.fill_value);
  if (target.grid.data_count > 1) object.set_data_count(target.grid.data_count);
  return static_cast<uint32_t>(request.objects_size() - 1);
}

inline wire::ReadRequest::Item& append_read_item(wire::ReadRequest& request, uint32_t object_index,
                                                 const ReadItem& item) {
  wire::ReadRequest::Item& entry = *request.add_items();
  entry.set_object_index(object_index);
  entry.set_group(item.group.value);
  entry.set_key(item.key);
  if (!item.region.empty()) entry.set_region(item.region);  // Even an empty one would allocate.
  if (!item.cells.selects_all()) {
    wire::CellFilter& cells = *entry.mutable_cells();
    cells.set_cell_bytes(item.cells.grid.cell_bytes);
    cells.set_row_bytes(item.cells.grid.row_bytes);
    cells.set_plane_row_count(item.cells.grid.plane_row_count);
    cells.set_data_count(item.cells.grid.data_count);
    cells.set_index(item.cells.index);
    cells.set_byte_count(item.byte_count);
  }
  return entry;
}

}  // namespace epochstore::client
