#pragma once

#include <filesystem>
#include <optional>

#include "archive/manifest.h"
#include "client/copy/work_share.h"

namespace epochstore::archive {

struct ExportResult {
  bool is_complete = false;    // False while the shares of other processes are missing.
  uint64_t written_bytes = 0;  // By this call.
};

// Writes this process's share of `snapshot`, except the files of an earlier attempt that match
// their checksums. The process that finds all shares written checks and repairs the files of all of
// them, and completes the archive. `directory` must be absent or empty, or hold an export of the
// same epoch, which `commit` identifies.
Result<ExportResult> export_snapshot(const Container& container, const Snapshot& snapshot,
                                     const CommitIdentity& commit,
                                     const std::filesystem::path& directory,
                                     const client::WorkShare& share);

// Returns the epoch if `directory` holds an incomplete export of `container`.
std::optional<EpochNumber> find_unfinished_export(const std::filesystem::path& directory,
                                                  const Container& container);

}  // namespace epochstore::archive
