#pragma once

#include <span>
#include <vector>

#include "client/copy/work_share.h"
#include "client/files/directory_scan.h"

// Writes scanned files to an epoch.
namespace epochstore::files {

// This process's share of the upload of one scan. It uses the ranks without their handles' locks.
class TreeUpload {
 public:
  // The `share.rank_count` processes have equal scans, and divide their blocks and entries. If
  // there are fewer `ranks` than threads, the threads take turns. The arguments must outlive this
  // object.
  TreeUpload(std::vector<const Epoch::State*> ranks, DirectoryScan& scan, client::WorkShare share)
      : ranks_(std::move(ranks)), scan_(scan), share_(std::move(share)), tasks_(scan.tree) {}

  // Fails with kConflict if a file has changed its size or times since the scan.
  Status put_blocks();
  // Fails with kConflict unless a second scan, and a second read of the files whose times are no
  // proof, give the same result.
  Status check_input_unchanged();
  // Reads all blocks of this share without uploading them.
  Result<uint64_t> compute_content_fingerprint() const;
  // Collective, also if `status`, this process's result so far, is an error. Returns the first
  // error of any process. Without this call, files that several processes have read get no
  // checksum.
  Status reduce_checksums(const Communicator& communicator, const Status& status);
  Status put_entries();

 private:
  using Checksums = std::vector<uint64_t>;  // By file.
  using BlockHandler =
      std::function<Status(const Epoch::State&, const FileBlock&, std::string_view)>;

  // Each process reads consecutive tasks.
  uint64_t get_first_task(uint64_t rank) const {
    return tasks_.count_tasks() * rank / share_.rank_count;
  }
  size_t get_file_index(const FileBlock& block) const {
    return static_cast<size_t>(block.file - scan_.tree.data());
  }
  Result<Checksums> read_blocks(bool skips_reliable_files, const BlockHandler& handle_block) const;

  const std::vector<const Epoch::State*> ranks_;
  DirectoryScan& scan_;
  const client::WorkShare share_;
  const FileTasks tasks_;
  Checksums checksums_;  // Of this process's blocks.
};

Status put_entry(const Epoch::State& rank, const FileEntry& entry);
// Deletes the files of earlier epochs. One rank's call, before its own upload, suffices.
Status delete_tree(const Epoch::State& rank);

// Replaces the container's files with those of a program that may not have finished them. If
// `is_shared`, all processes pass the same tree; otherwise each stores its own. `ranks` is the
// result of open_thread_ranks().
Status put_files(std::span<Epoch> ranks, DirectoryScan& scan, bool is_shared,
                 client::WorkShare share);

}  // namespace epochstore::files
