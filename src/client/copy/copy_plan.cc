#include "client/copy/copy_plan.h"

#include <algorithm>

#include "client/api/library_thread.h"
#include "client/copy/block.h"
#include "common/error.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

constexpr uint32_t kListingPageSize = 65536;
constexpr uint64_t kMinRangeKeyCount = 16;
constexpr size_t kMaxKeyRangeCount = 256;

// Returns ranges with equal key counts, except for the last. Whenever there are too many,
// neighbours merge, so one pass over the keys suffices.
Task<Result<std::vector<KeyRange>>> divide_keys(const SnapshotReader& snapshot,
                                                const std::string& name) {
  const auto object = co_await snapshot.open_key_value(name);
  CO_RETURN_IF_ERROR(object);
  std::vector<KeyRange> ranges(1);
  uint64_t range_key_count = kMinRangeKeyCount;
  for (std::optional<std::string> start_key = ""; start_key;) {
    auto page =
        co_await snapshot.list_keys(*object, {.start_key = *start_key, .limit = kListingPageSize});
    CO_RETURN_IF_ERROR(page);
    for (KeyValuePair& pair : page->entries) {
      if (ranges.back().key_count == range_key_count) {
        if (ranges.size() == kMaxKeyRangeCount) {
          range_key_count *= 2;
          for (size_t index = 0; index < kMaxKeyRangeCount / 2; ++index) {
            ranges[index] = {ranges[2 * index].start_key, range_key_count};
          }
          ranges.resize(kMaxKeyRangeCount / 2);
        }
        ranges.push_back({std::move(pair.key)});
      }
      ++ranges.back().key_count;
    }
    start_key = std::move(page->next_start_key);
  }
  co_return ranges;
}

Task<Status> describe_object(const SnapshotReader& snapshot, PlannedObject& object) {
  auto attributes = co_await snapshot.get_attributes(object.name);
  CO_RETURN_IF_ERROR(add_object_name(attributes.status(), object.name));
  object.attributes = *std::move(attributes);
  if (object.array) {
    object.block_shape = choose_block_shape(*object.array);
    co_return Status();
  }
  auto ranges = co_await divide_keys(snapshot, object.name);
  CO_RETURN_IF_ERROR(add_object_name(ranges.status(), object.name));
  object.key_ranges = *std::move(ranges);
  co_return Status();
}

}  // namespace

Status add_object_name(const Status& status, std::string_view name) {
  if (status.is_ok()) return {};
  return make_error(status.code(), "object {}: {}", quote_text(name), status.message());
}

Status CopyPlan::add_object(PlannedObject object) {
  RETURN_IF_ERROR(validate_name("object name", object.name));
  if (!objects.empty() && objects.back().name >= object.name) {
    return {ErrorCode::kInvalidArgument, "object names are not in ascending order"};
  }
  auto part_count = static_cast<double>(object.key_ranges.size());
  if (object.array) {
    RETURN_IF_ERROR(validate_array_spec(*object.array));
    ArraySpec blocked = *object.array;
    blocked.chunk_shape = object.block_shape;
    RETURN_IF_ERROR(validate_array_spec(blocked));
    part_count = std::max(1.0, count_blocks(blocked.shape, object.block_shape));
  }
  if (part_count == 0) return {ErrorCode::kInvalidArgument, "a key-value object has no key range"};
  if (part_count > static_cast<double>(kMaxCopyTaskCount - task_count)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "object {} has {:.0f} blocks, unwritten ones included; the limit for all "
                      "objects of a copy is {}",
                      quote_text(object.name), part_count, kMaxCopyTaskCount);
  }
  object.first_task_index = task_count;
  task_count += static_cast<uint64_t>(part_count);
  objects.push_back(std::move(object));
  return {};
}

CopyTask CopyPlan::get_task(uint64_t index) const {
  EPOCHSTORE_CHECK(index < task_count);
  const auto object =
      std::ranges::upper_bound(objects, index, {}, &PlannedObject::first_task_index) - 1;
  return {index, static_cast<size_t>(object - objects.begin()), *object,
          index - object->first_task_index};
}

Task<Result<CopyPlan>> plan_copy(const SnapshotReader& snapshot, bool may_omit_lost_names) try {
  std::vector<PlannedObject> objects;
  for (std::optional<std::string> start_key = ""; start_key;) {
    auto page = co_await snapshot.list_objects({.start_key = *start_key, .limit = kListingPageSize},
                                               may_omit_lost_names);
    CO_RETURN_IF_ERROR(page);
    for (ObjectInfo& info : page->entries) objects.push_back({std::move(info)});
    start_key = std::move(page->next_start_key);
  }
  std::vector<Task<Status>> reads;
  reads.reserve(objects.size());
  for (PlannedObject& object : objects) {
    CO_RETURN_IF_ERROR(check_memory_reserve());
    reads.push_back(describe_object(snapshot, object));
  }
  CO_RETURN_IF_ERROR(co_await snapshot.run_reads(std::move(reads)));
  auto attributes = co_await snapshot.get_attributes("", may_omit_lost_names);
  CO_RETURN_IF_ERROR(attributes);
  CopyPlan plan{.attributes = *std::move(attributes), .may_omit_lost_names = may_omit_lost_names};
  for (PlannedObject& object : objects) CO_RETURN_IF_ERROR(plan.add_object(std::move(object)));
  co_return plan;
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Result<CopyPlan> plan_copy(const Snapshot& snapshot, bool may_omit_lost_names) {
  return snapshot.get_state().client->run(
      plan_copy(*snapshot.get_state().object, may_omit_lost_names));
}

}  // namespace epochstore::client
