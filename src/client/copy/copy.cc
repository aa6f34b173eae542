#include "client/copy/copy.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/epoch/sessions.h"
#include "client/library/library_thread.h"
#include "common/error.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {
namespace {

constexpr uint64_t kMaxPageKeyCount = 65536;

// `objects` is sorted by name.
template <typename Object>
const Object* find_object(const std::vector<Object>& objects, const std::string& name) {
  const auto position = std::ranges::lower_bound(objects, name, {}, &ObjectInfo::name);
  return position != objects.end() && position->name == name ? &*position : nullptr;
}

Task<Status> set_attributes(RankWriter& rank, std::string_view object_name,
                            const Attributes& attributes) {
  for (const auto& [name, value] : attributes) {
    CO_RETURN_IF_ERROR(co_await rank.set_attribute(object_name, name, value));
  }
  co_return Status();
}

Task<Result<RankWriter::Object>> declare_object(RankWriter& rank, const ObjectInfo& object) {
  return object.array ? rank.require_array(object.name, *object.array)
                      : rank.require_key_value(object.name);
}

Task<Result<Page<KeyValuePair>>> list_pairs(const SnapshotReader& snapshot,
                                            const ReadableObject& object, ListOptions options,
                                            bool omits_lost_keys) {
  if (!omits_lost_keys) co_return co_await snapshot.list_keys(object, std::move(options));
  auto page = co_await snapshot.list_readable_entries(object.id, std::move(options));
  CO_RETURN_IF_ERROR(page);
  co_return Page<KeyValuePair>{std::move(page->entries), std::move(page->next_start_key)};
}

}  // namespace

Task<Status> ignore_pairs(std::span<const KeyValuePair> /*pairs*/) { co_return Status(); }

SnapshotSource::SnapshotSource(const Snapshot& snapshot)
    : SnapshotSource(*snapshot.get_state().object) {}

Task<Status> SnapshotSource::read_block(const CopyTask& task, Block& block) const {
  return read_block(task, block, task.object.array.value().fill_value);
}

Task<Status> SnapshotSource::read_block(const CopyTask& task, Block& block,
                                        std::string_view placeholder) const {
  auto array = co_await snapshot_.open_array(task.object.name);
  CO_RETURN_IF_ERROR(array);
  co_return co_await block.read_from(snapshot_, *std::move(array), placeholder);
}

Task<Status> SnapshotSource::read_pairs(const CopyTask& task, PairVisitor visit) const {
  const auto object = co_await snapshot_.open_key_value(task.object.name);
  CO_RETURN_IF_ERROR(object);
  const std::vector<KeyRange>& ranges = task.object.key_ranges;
  const KeyRange& range = ranges[task.part_index];
  const auto is_in_range = [&](const std::string& key) {
    return &range == &ranges.back() || key < ranges[task.part_index + 1].start_key;
  };
  uint64_t key_count = 0;
  // The range ends at the next one, and not after its count, in case lost keys have changed.
  for (std::optional start_key = range.start_key; start_key && is_in_range(*start_key);) {
    const uint64_t remaining_count = range.key_count - std::min(key_count, range.key_count);
    const ListOptions options{
        .start_key = *start_key,
        .limit = static_cast<uint32_t>(std::min(remaining_count + 1, kMaxPageKeyCount)),
        .include_values = true};
    auto page = co_await list_pairs(snapshot_, *object, options, task.object.omits_lost_keys);
    CO_RETURN_IF_ERROR(page);
    std::erase_if(page->entries, [&](const KeyValuePair& pair) { return !is_in_range(pair.key); });
    CO_RETURN_IF_ERROR(co_await visit(page->entries));
    key_count += page->entries.size();
    start_key = std::move(page->next_start_key);
  }
  if (key_count == range.key_count) co_return Status();
  co_return make_error(ErrorCode::kCorruption,
                       "{} keys from {} are readable, but an earlier listing had {}", key_count,
                       quote_text(range.start_key), range.key_count);
}

Task<Status> SnapshotSource::read_part(const CopyTask& task, Block& block) const try {
  if (!task.object.array) co_return co_await read_pairs(task, ignore_pairs);
  block.select_block(*task.object.array, task.object.block_shape, task.part_index);
  co_return co_await read_block(task, block);
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Status check_readable(const Snapshot& snapshot, const CopyPlan& plan, const WorkShare& share) {
  const SnapshotSource source(snapshot);
  std::vector<Block> blocks(share.thread_count);
  const Client::State& client = *snapshot.get_state().client;
  const auto read_part = [&](uint32_t thread_index, uint64_t task_index) {
    const CopyTask task = plan.get_task(task_index);
    return add_object_name(client.run(source.read_part(task, blocks[thread_index])),
                           task.object.name);
  };
  return run_tasks(share, plan.task_count, read_part, &client);
}

Task<Status> RankCopier::prepare_container() {
  for (const std::string& name : previous_.attribute_names) {
    if (plan_.attributes.contains(name)) continue;
    CO_RETURN_IF_ERROR(co_await rank_.delete_attribute("", name));
  }
  CO_RETURN_IF_ERROR(co_await ContainerReplacer(rank_).record_replacement(previous_));
  std::vector<std::string> names = previous_.lost_object_names;
  for (const ObjectInfo& object : previous_.objects) names.push_back(object.name);
  for (const std::string& name : names) {
    if (find_object(plan_.objects, name) != nullptr) continue;
    CO_RETURN_IF_ERROR(co_await rank_.delete_object(name));
  }
  co_return co_await set_attributes(rank_, "", plan_.attributes);
}

Task<Status> RankCopier::run_task(uint64_t task_index) {
  const CopyTask task = plan_.get_task(task_index);
  // A rank that waits for slow servers has not stalled.
  EpochSession& session = *rank_.get_session()->epoch;
  const size_t wait_count = source_.reads_from_servers() ? 1 : 0;
  session.server_wait_count += wait_count;
  const absl::Cleanup end_wait = [&] { session.server_wait_count -= wait_count; };
  co_return add_object_name(co_await copy_part(task), task.object.name);
}

// Erases the earlier data and attributes of the task's object. One rank's deletion suffices for
// that; the other ranks repeat it only to declare another specification.
Task<Status> RankCopier::erase_earlier_object(const CopyTask& task) {
  const PlannedObject& object = task.object;
  if (const ObjectInfo* previous = find_object(previous_.objects, object.name)) {
    if (task.part_index != 0 && previous->array == object.array) co_return Status();
    co_return co_await rank_.delete_object(object.name);
  }
  // For a name that is not listed, open_array() always fails.
  if ((co_await rank_.open_array(object.name)).status().code() == ErrorCode::kDataLost) {
    co_return co_await rank_.delete_object(object.name);
  }
  if (task.part_index != 0 || !previous_.has_commit) co_return Status();
  // A group that has lost an epoch marks the data of deleted objects as lost too. The declaration
  // limits the tombstones to the groups that the object uses.
  CO_RETURN_IF_ERROR(co_await declare_object(rank_, object));
  co_return co_await rank_.delete_object(object.name);
}

Task<Status> RankCopier::copy_part(const CopyTask& task) try {
  const PlannedObject& object = task.object;
  if (std::exchange(current_object_, &object) != &object) {
    CO_RETURN_IF_ERROR(co_await erase_earlier_object(task));
  }
  const auto target = co_await declare_object(rank_, object);
  CO_RETURN_IF_ERROR(target);
  const bool is_foreign = plan_.source_container != rank_.get_container_identity();
  (*target)->inherit_write_epoch(
      is_foreign ? plan_.translate_write_epoch(object.write_epoch) : object.write_epoch,
      plan_.source_epoch);
  if (object.array) {
    block_.select_block(*object.array, object.block_shape, task.part_index);
    CO_RETURN_IF_ERROR(co_await source_.read_block(task, block_));
    CO_RETURN_IF_ERROR(co_await block_.write_to(rank_, **target));
  } else {
    CO_RETURN_IF_ERROR(co_await source_.read_pairs(
        task, [&](auto pairs) { return rank_.put_many(**target, pairs); }));
  }
  if (task.part_index != 0) co_return Status();
  co_return co_await set_attributes(rank_, object.name, object.attributes);
} catch (const std::bad_alloc&) {
  co_return make_allocation_error();
}

Status replace_contents(std::span<Epoch> ranks, const CopyPlan& plan, const CopySource& source,
                        const WorkShare& share) {
  EPOCHSTORE_CHECK(ranks.size() == share.thread_count);
  const Epoch::State& first_rank = ranks.front().get_state();
  const Client::State& client = *first_rank.client;
  ContainerReplacer replacer(*first_rank.object);
  // Another run is admitted if this one was silent between its takeover and its join.
  if (share.rank == 0) RETURN_IF_ERROR(client.run(replacer.check_no_lower_open_epoch()));
  const auto previous = client.run(replacer.list_committed_contents());
  RETURN_IF_ERROR(previous);
  std::vector<RankCopier> copiers;
  for (const Epoch& rank : ranks) {
    copiers.emplace_back(*rank.get_state().object, plan, source, *previous);
  }
  if (share.rank == 0) RETURN_IF_ERROR(client.run(copiers.front().prepare_container()));
  const auto copy_part = [&](uint32_t thread_index, uint64_t task_index) {
    report_write_progress(ranks[thread_index]);  // A block can be wholly unwritten.
    return client.run(copiers[thread_index].run_task(task_index));
  };
  return run_tasks(share, plan.task_count, copy_part, &client);
}

}  // namespace epochstore::client
