#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "archive/manifest.h"
#include "client/copy/block.h"
#include "client/copy/copy_plan.h"

namespace epochstore::archive {

// The file of a key range is a sequence of frames: a size (8 bytes), and then length-prefixed keys
// and values. A frame ends with the pair that takes it to this size.
inline constexpr size_t kMinFrameBytes = 1 << 20;

// Returns one Zarr node name per object. Each is a single, distinct path component, whatever the
// object's name is.
std::vector<std::string> assign_node_names(const client::CopyPlan& plan);

// Covers the block's stored elements and its mask.
uint64_t compute_block_checksum(const client::Block& block);

// The paths of an archive's data files.
class Layout {
 public:
  Layout(std::filesystem::path directory, const Manifest& manifest)
      : directory_(std::move(directory)),
        node_names_(assign_node_names(manifest.plan)),
        format_version_(manifest.format_version) {}

  // Whether the object's Zarr chunks hold Unpacker::encode_unpacked() of its elements.
  bool is_unpacked(const client::PlannedObject& object) const;
  std::filesystem::path get_node_path(const client::CopyTask& task) const {
    return directory_ / node_names_[task.object_index];
  }
  std::filesystem::path get_chunk_path(const client::CopyTask& task,
                                       const client::Block& block) const;
  // Holds the stored elements. It is the chunk's path unless the array is unpacked.
  std::filesystem::path get_element_path(const client::CopyTask& task,
                                         const client::Block& block) const;
  // Holds the pairs of a key range, or the mask of a partly written block.
  std::filesystem::path get_private_path(const client::CopyTask& task) const;

 private:
  std::filesystem::path get_task_path(const char* subdirectory, const client::CopyTask& task) const;

  std::filesystem::path directory_;
  std::vector<std::string> node_names_;
  uint64_t format_version_;
};

}  // namespace epochstore::archive
