#pragma once

#include <array>

#include "storage/segment/segment.h"

namespace epochstore::storage {

// Stores the manifest in two preallocated files that it overwrites alternately. An update thus
// costs one write and one sync, and needs no new space on a full disk.
class ManifestFile {
 public:
  explicit ManifestFile(StoreContext& context) : context_(context) {}

  // Returns the newest intact manifest, or an empty one.
  Task<Result<disk::Manifest>> load_manifest(const std::vector<FileInfo>& files);
  // One call at a time. A failure leaves the previous manifest intact.
  Task<Status> write_manifest(const disk::Manifest& manifest);

 private:
  Task<Status> prepare_files(const std::vector<FileInfo>& files);
  Task<> reserve_space(size_t file_index, uint64_t byte_count);

  StoreContext& context_;
  std::array<uint64_t, 2> file_sizes_{};
  size_t next_file_index_ = 0;
  uint64_t sequence_ = 0;
};

}  // namespace epochstore::storage
