#include "client/copy/copy_plan.h"

#include <algorithm>
#include <functional>

#include "client/array/object_metadata.h"
#include "client/copy/block.h"
#include "client/library/library_thread.h"
#include "common/error.h"
#include "common/hash.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

constexpr uint32_t kListingPageSize = 65536;
constexpr uint64_t kMinRangeKeyCount = 16;
constexpr size_t kMaxKeyRangeCount = 256;
constexpr size_t kMaxNamedOmissionCount = 1000;  // Per listing.

// Holds ranges with equal key counts, except for the last. Whenever there are too many, neighbours
// merge, so one pass over the keys suffices.
struct KeyDivider {
  void add_key(std::string key) {
    if (ranges.back().key_count == range_key_count) {
      if (ranges.size() == kMaxKeyRangeCount) {
        range_key_count *= 2;
        for (size_t index = 0; index < kMaxKeyRangeCount / 2; ++index) {
          ranges[index] = {ranges[2 * index].start_key, range_key_count};
        }
        ranges.resize(kMaxKeyRangeCount / 2);
      }
      ranges.push_back({std::move(key)});
    }
    ++ranges.back().key_count;
  }

  std::vector<KeyRange> ranges = std::vector<KeyRange>(1);
  uint64_t range_key_count = kMinRangeKeyCount;
};

// Reads a snapshot's metadata. Each listing is first made as a reader would make it. Only if that
// fails with kDataLost, and `omit_lost` is set, it is repeated without the lost entries.
class CopyPlanner {
 public:
  CopyPlanner(const SnapshotReader& snapshot, bool omit_lost)
      : snapshot_(snapshot), omit_lost_(omit_lost) {}

  Task<Result<CopyPlan>> make_plan() {
    auto objects = co_await list_objects();
    CO_RETURN_IF_ERROR(objects);
    std::vector<Task<Status>> reads;
    reads.reserve(objects->size());
    for (PlannedObject& object : *objects) {
      CO_RETURN_IF_ERROR(check_memory_reserve());
      reads.push_back(describe_object(object));
    }
    CO_RETURN_IF_ERROR(co_await snapshot_.run_reads(std::move(reads)));
    auto attributes = co_await read_attributes("");
    CO_RETURN_IF_ERROR(attributes);
    CopyPlan plan{.attributes = *std::move(attributes),
                  .source_container = snapshot_.get_container_identity(),
                  .source_epoch = snapshot_.get_epoch(),
                  .omissions = std::move(omissions_)};
    std::ranges::sort(plan.omissions);  // The reads have ended in any order.
    for (PlannedObject& object : *objects) CO_RETURN_IF_ERROR(plan.add_object(std::move(object)));
    co_return plan;
  }

  Task<Result<std::vector<std::string>>> list_lost_names() {
    CO_RETURN_IF_ERROR(co_await list_objects());
    const Status status = (co_await read_attributes("")).status();
    if (status.code() != ErrorCode::kDataLost) CO_RETURN_IF_ERROR(status);
    if (!status.is_ok()) omissions_.emplace_back("the container's lost attributes");
    co_return std::move(omissions_);
  }

 private:
  using EntryVisitor = std::function<Status(KeyValuePair&)>;
  // One listing of names, and how an omission from it is described.
  struct Listing {
    ObjectId object;
    std::optional<std::string> attribute_owner;
    std::string_view noun;  // Such as "key".
    std::string owner;      // Empty, or such as " of the container".
  };

  bool should_omit(const Status& status) const {
    return omit_lost_ && status.code() == ErrorCode::kDataLost;
  }

  Task<Status> visit_readable_entries(Listing listing, EntryVisitor visit) {
    size_t lost_count = 0;
    bool has_unknown_keys = false;
    for (std::optional<std::string> start_key = ""; start_key;) {
      const ListOptions options{.start_key = *start_key, .limit = kListingPageSize};
      auto page = co_await snapshot_.list_readable_entries(listing.object, options,
                                                           listing.attribute_owner);
      CO_RETURN_IF_ERROR(page);
      for (KeyValuePair& entry : page->entries) CO_RETURN_IF_ERROR(visit(entry));
      for (const std::string& key : page->lost_keys) {
        if (++lost_count > kMaxNamedOmissionCount) continue;
        omissions_.push_back(fmt::format("{} {}{}", listing.noun, quote_text(key), listing.owner));
      }
      has_unknown_keys |= page->has_unknown_keys;
      start_key = std::move(page->next_start_key);
    }
    if (lost_count > kMaxNamedOmissionCount) {
      omissions_.push_back(fmt::format("{} further {}s{}", lost_count - kMaxNamedOmissionCount,
                                       listing.noun, listing.owner));
    }
    if (has_unknown_keys) {
      omissions_.push_back(
          fmt::format("any {}s{} whose names are lost", listing.noun, listing.owner));
    }
    co_return Status();
  }

  Task<Result<std::vector<PlannedObject>>> list_objects() {
    std::vector<PlannedObject> objects;
    Status status;
    for (std::optional<std::string> start_key = ""; start_key;) {
      auto page =
          co_await snapshot_.list_objects({.start_key = *start_key, .limit = kListingPageSize});
      if (status = page.status(); !status.is_ok()) break;
      for (ObjectInfo& info : page->entries) objects.push_back({std::move(info)});
      start_key = std::move(page->next_start_key);
    }
    if (should_omit(status)) {
      objects.clear();
      const Listing catalog{.object = kCatalogObject, .noun = "object"};
      status = co_await visit_readable_entries(catalog, [&](KeyValuePair& entry) {
        auto spec = decode_catalog_entry(entry.key, entry.value);
        if (spec.is_ok()) objects.push_back({{std::move(entry.key), *spec}});
        return spec.status();
      });
    }
    CO_RETURN_IF_ERROR(status);
    co_return objects;
  }

  Task<Result<Attributes>> read_attributes(std::string object_name) {
    Result<Attributes> listed = co_await snapshot_.get_attributes(object_name);
    if (!should_omit(listed.status())) co_return listed;
    const Listing listing{
        get_attribute_object_id(object_name), object_name, "attribute",
        object_name.empty() ? " of the container" : " of object " + quote_text(object_name)};
    Attributes attributes;
    const Status status = co_await visit_readable_entries(listing, [&](KeyValuePair& entry) {
      const Result<Attribute> attribute = decode_attribute(entry.key, entry.value);
      if (attribute.is_ok()) attributes.emplace(std::move(entry.key), *attribute);
      return attribute.status();
    });
    CO_RETURN_IF_ERROR(status);
    co_return attributes;
  }

  Task<Status> divide_keys(PlannedObject& object) {
    const auto opened = co_await snapshot_.open_key_value(object.name);
    CO_RETURN_IF_ERROR(opened);
    KeyDivider divider;
    Status status;
    for (std::optional<std::string> start_key = ""; start_key;) {
      auto page = co_await snapshot_.list_keys(
          *opened, {.start_key = *start_key, .limit = kListingPageSize});
      if (status = page.status(); !status.is_ok()) break;
      for (KeyValuePair& pair : page->entries) divider.add_key(std::move(pair.key));
      start_key = std::move(page->next_start_key);
    }
    if (should_omit(status)) {
      divider = {};
      object.omits_lost_keys = true;
      const Listing listing{opened->id, {}, "key", " of object " + quote_text(object.name)};
      status = co_await visit_readable_entries(listing, [&](KeyValuePair& entry) {
        divider.add_key(std::move(entry.key));
        return Status();
      });
    }
    object.key_ranges = std::move(divider.ranges);
    co_return status;
  }

  Task<Status> read_metadata(PlannedObject& object) {
    auto attributes = co_await read_attributes(object.name);
    CO_RETURN_IF_ERROR(attributes);
    object.attributes = *std::move(attributes);
    const Result<EpochNumber> write_epoch = co_await snapshot_.get_write_epoch(object.name);
    CO_RETURN_IF_ERROR(write_epoch);
    object.write_epoch = *write_epoch;
    if (!object.array) co_return co_await divide_keys(object);
    object.block_shape = choose_block_shape(*object.array);
    co_return Status();
  }

  Task<Status> describe_object(PlannedObject& object) {
    co_return add_object_name(co_await read_metadata(object), object.name);
  }

  const SnapshotReader& snapshot_;
  const bool omit_lost_;
  std::vector<std::string> omissions_;
};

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
  if (object.write_epoch != 0 && object.write_epoch != source_epoch) {
    const auto write_epoch = static_cast<int64_t>(object.write_epoch);
    const auto position =
        std::ranges::lower_bound(earlier_write_epochs, write_epoch, std::greater());
    if (position == earlier_write_epochs.end() || *position != write_epoch) {
      earlier_write_epochs.insert(position, write_epoch);
    }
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

EpochNumber CopyPlan::translate_write_epoch(EpochNumber write_epoch) const {
  if (write_epoch == 0 || write_epoch == source_epoch) return write_epoch;
  const auto position = std::ranges::lower_bound(earlier_write_epochs,
                                                 static_cast<int64_t>(write_epoch), std::greater());
  return static_cast<EpochNumber>(earlier_write_epochs.begin() - position - 1);
}

uint64_t CopyPlan::compute_fingerprint() const {
  uint64_t hash = compute_hash64(std::to_string(source_epoch), source_container.container.value);
  for (const PlannedObject& object : objects) {
    hash = compute_hash64(object.name, hash + object.first_task_index);
    for (const KeyRange& range : object.key_ranges) {
      hash = compute_hash64(range.start_key, hash + range.key_count);
    }
  }
  for (const std::string& omission : omissions) hash = compute_hash64(omission, hash);
  return hash;
}

Task<Result<CopyPlan>> plan_copy(const SnapshotReader& snapshot, bool omit_lost) try {
  CopyPlanner planner(snapshot, omit_lost);
  Result<CopyPlan> plan = co_await planner.make_plan();
  if (omit_lost || plan.status().code() != ErrorCode::kDataLost) co_return plan;
  co_return make_error(
      ErrorCode::kDataLost,
      "{}. With omit_lost (--omit-lost), a rollback or restart leaves lost objects, "
      "attributes and keys out",
      plan.status().message());
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Result<CopyPlan> plan_copy(const Snapshot& snapshot, bool omit_lost) {
  return snapshot.get_state().client->run(plan_copy(*snapshot.get_state().object, omit_lost));
}

Result<std::vector<std::string>> list_lost_names(const Snapshot& snapshot) {
  CopyPlanner planner(*snapshot.get_state().object, /*omit_lost=*/true);
  return snapshot.get_state().client->run(planner.list_lost_names());
}

}  // namespace epochstore::client
