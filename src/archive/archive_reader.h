#pragma once

#include <filesystem>

#include "archive/layout.h"
#include "archive/task_log.h"
#include "client/copy/copy.h"

namespace epochstore::archive {

// These read the files of one task. A file that is missing or differs from `record` is kCorruption.
Status read_recorded_block(const Layout& layout, const client::CopyTask& task,
                           const TaskRecord& record, client::Block& block);
// Verifies the pairs only after it has visited all of them.
Task<Status> read_recorded_pairs(const Layout& layout, const client::CopyTask& task,
                                 TaskRecord record, client::PairVisitor visit);

// Reads one process's share of an archive.
class ArchiveReader : public client::CopySource {
 public:
  // Fails unless the archive is complete.
  static Result<ArchiveReader> open(const std::filesystem::path& directory,
                                    const client::WorkShare& share);

  const Manifest& get_manifest() const { return manifest_; }
  Task<Status> read_block(const client::CopyTask& task, client::Block& block) const override;
  Task<Status> read_pairs(const client::CopyTask& task, client::PairVisitor visit) const override;

 private:
  ArchiveReader(const std::filesystem::path& directory, Manifest manifest, RecordedTasks tasks)
      : manifest_(std::move(manifest)), layout_(directory, manifest_), tasks_(std::move(tasks)) {}

  Manifest manifest_;
  Layout layout_;
  RecordedTasks tasks_;
};

}  // namespace epochstore::archive
