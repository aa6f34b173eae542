#include "client/copy/copy.h"

#include <algorithm>

#include "client/api/library_thread.h"
#include "common/error.h"

namespace epochstore::client {
namespace {

constexpr uint64_t kMaxPageKeyCount = 65536;

// `objects` is sorted by name.
template <typename Object>
const Object* find_object(const std::vector<Object>& objects, const std::string& name) {
  const auto position = std::ranges::lower_bound(objects, name, {}, &ObjectInfo::name);
  return position != objects.end() && position->name == name ? &*position : nullptr;
}

Status set_attributes(Epoch& rank, std::string_view object_name, const Attributes& attributes) {
  for (const auto& [name, value] : attributes) {
    RETURN_IF_ERROR(rank.set_attribute(object_name, name, value));
  }
  return {};
}

// Deletes the objects and container attributes that `plan` lacks.
Status delete_other_contents(Epoch& rank, const ContainerContents& previous, const CopyPlan& plan) {
  for (const std::string& name : previous.attribute_names) {
    if (!plan.attributes.contains(name)) RETURN_IF_ERROR(rank.delete_attribute("", name));
  }
  auto names = rank.get_state().client->run(rank.get_state().object->record_replacement());
  RETURN_IF_ERROR(names);
  names->insert(previous.lost_object_names.begin(), previous.lost_object_names.end());
  for (const ObjectInfo& object : previous.objects) names->insert(object.name);
  for (const std::string& name : *names) {
    if (find_object(plan.objects, name) == nullptr) RETURN_IF_ERROR(rank.delete_object(name));
  }
  return {};
}

// Erases the earlier data and attributes of the task's object. One rank's deletion suffices for
// that; the other ranks repeat it only to declare another specification.
Status erase_earlier_object(Epoch& rank, const CopyTask& task, const ContainerContents& contents) {
  const PlannedObject& object = task.object;
  if (const ObjectInfo* previous = find_object(contents.objects, object.name)) {
    if (task.part_index != 0 && previous->array == object.array) return {};
    return rank.delete_object(object.name);
  }
  // For a name that is not listed, open_array() always fails.
  if (rank.open_array(object.name).status().code() == ErrorCode::kDataLost) {
    return rank.delete_object(object.name);
  }
  if (task.part_index != 0 || !contents.has_commit) return {};
  // A group that has lost an epoch marks the data of deleted objects as lost too. The declaration
  // limits the tombstones to the groups that the object uses.
  RETURN_IF_ERROR(object.array ? rank.require_array(object.name, *object.array).status()
                               : rank.require_key_value(object.name).status());
  return rank.delete_object(object.name);
}

Status copy_part(Epoch& rank, const CopyTask& task, const ContainerContents& previous,
                 const CopySource& source, bool is_first_use, Block& block) {
  const PlannedObject& object = task.object;
  if (is_first_use) RETURN_IF_ERROR(erase_earlier_object(rank, task, previous));
  if (object.array) {
    auto writer = rank.require_array(object.name, *object.array);
    RETURN_IF_ERROR(writer);
    block.select_block(*object.array, object.block_shape, task.part_index);
    RETURN_IF_ERROR(source.read_block(task, block));
    RETURN_IF_ERROR(block.write_to(*writer));
  } else {
    auto writer = rank.require_key_value(object.name);
    RETURN_IF_ERROR(writer);
    RETURN_IF_ERROR(source.read_pairs(task, [&](auto pairs) { return writer->put_many(pairs); }));
  }
  return task.part_index == 0 ? set_attributes(rank, object.name, object.attributes) : Status();
}

}  // namespace

Status SnapshotSource::read_block(const CopyTask& task, Block& block) const {
  return read_block(task, block, task.object.array.value().fill_value);
}

Status SnapshotSource::read_block(const CopyTask& task, Block& block,
                                  std::string_view placeholder) const {
  const auto reader = snapshot_.open_array(task.object.name);
  RETURN_IF_ERROR(reader);
  return block.read_from(*reader, placeholder);
}

Status SnapshotSource::read_pairs(const CopyTask& task, const PairVisitor& visit) const {
  const auto reader = snapshot_.open_key_value(task.object.name);
  RETURN_IF_ERROR(reader);
  auto [start_key, remaining_count] = task.object.key_ranges[task.part_index];
  while (remaining_count > 0) {
    const auto limit = static_cast<uint32_t>(std::min(remaining_count, kMaxPageKeyCount));
    const auto page =
        reader->list_keys({.start_key = start_key, .limit = limit, .include_values = true});
    RETURN_IF_ERROR(page);
    RETURN_IF_ERROR(visit(page->entries));
    remaining_count -= page->entries.size();
    if (!page->next_start_key) break;
    start_key = *page->next_start_key;
  }
  if (remaining_count == 0) return {};
  return make_error(ErrorCode::kCorruption, "{} keys of an earlier listing are missing",
                    remaining_count);
}

Status replace_contents(std::span<Epoch> ranks, const CopyPlan& plan, const CopySource& source,
                        const WorkShare& share) {
  EPOCHSTORE_CHECK(ranks.size() == share.thread_count);
  const Epoch::State& first_rank = ranks.front().get_state();
  const auto previous = first_rank.client->run(first_rank.object->list_committed_contents());
  RETURN_IF_ERROR(previous);
  if (share.rank == 0) {
    RETURN_IF_ERROR(delete_other_contents(ranks.front(), *previous, plan));
    RETURN_IF_ERROR(set_attributes(ranks.front(), "", plan.attributes));
  }
  std::vector<Block> blocks(ranks.size());
  std::vector<const PlannedObject*> current_objects(ranks.size());
  return run_tasks(share, plan.task_count, [&](uint32_t thread_index, uint64_t task_index) {
    const CopyTask task = plan.get_task(task_index);
    const std::string& name = task.object.name;
    const bool is_first_use =
        std::exchange(current_objects[thread_index], &task.object) != &task.object;
    return add_object_name(
        copy_part(ranks[thread_index], task, *previous, source, is_first_use, blocks[thread_index]),
        name);
  });
}

}  // namespace epochstore::client
