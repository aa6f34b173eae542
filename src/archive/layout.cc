#include "archive/layout.h"

#include <fmt/format.h>

#include "archive/unpacker.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

// Leaves room for a suffix within NAME_MAX.
constexpr size_t kMaxNodeNameBytes = 200;

std::string make_node_name(std::string_view name, size_t object_index) {
  const bool is_reserved = name.starts_with('.') || name.starts_with("__") ||
                           name == kPrivateDirectory || name == kZarrMetadataName;
  std::string node_name;
  for (const char character : name) {
    const auto byte = static_cast<uint8_t>(character);
    const bool is_continuation_byte = (byte & 0xc0) == 0x80;
    if (node_name.size() >= kMaxNodeNameBytes && !is_continuation_byte) {
      return fmt::format("{}%~{}", node_name, object_index);
    }
    if (byte < 0x20 || byte == 0x7f || byte == '/' || byte == '\\' || byte == '%' ||
        (is_reserved && node_name.empty())) {
      node_name += fmt::format("%{:02X}", byte);
    } else {
      node_name += character;
    }
  }
  return node_name;
}

}  // namespace

std::vector<std::string> assign_node_names(const client::CopyPlan& plan) {
  std::vector<std::string> names;
  names.reserve(plan.objects.size());
  for (const auto& object : plan.objects)
    names.push_back(make_node_name(object.name, names.size()));
  return names;
}

uint64_t compute_block_checksum(const client::Block& block) {
  if (block.coverage == client::Coverage::kNone) return 0;
  const uint64_t checksum = compute_hash64(block.elements);
  if (block.coverage == client::Coverage::kAll) return checksum;
  return compute_hash64(block.unwritten_mask, checksum);
}

std::filesystem::path Layout::get_chunk_path(const client::CopyTask& task,
                                             const client::Block& block) const {
  std::filesystem::path path = get_node_path(task) / "c";
  for (const uint64_t index : block.get_grid_position()) path /= std::to_string(index);
  return path;
}

bool Layout::is_unpacked(const client::PlannedObject& object) const {
  const std::optional<uint64_t> version = find_unpacking_version(object);
  return version && *version <= format_version_;
}

std::filesystem::path Layout::get_element_path(const client::CopyTask& task,
                                               const client::Block& block) const {
  return is_unpacked(task.object) ? get_task_path("packed", task) : get_chunk_path(task, block);
}

std::filesystem::path Layout::get_private_path(const client::CopyTask& task) const {
  return get_task_path(task.object.array ? "masks" : "key_values", task);
}

std::filesystem::path Layout::get_task_path(const char* subdirectory,
                                            const client::CopyTask& task) const {
  constexpr uint64_t kFilesPerDirectory = 4096;
  return directory_ / kPrivateDirectory / subdirectory /
         std::to_string(task.index / kFilesPerDirectory) / std::to_string(task.index);
}

}  // namespace epochstore::archive
