#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "client/copy/copy_plan.h"

// The exact metadata of an archive; README.md describes the format. The Zarr metadata is derived
// from it, and an import does not read that.
namespace epochstore::archive {

inline constexpr std::string_view kPrivateDirectory = "_epochstore";
inline constexpr std::string_view kManifestPath = "_epochstore/manifest.json";
// The one in the root directory is written last, and marks the archive as complete.
inline constexpr std::string_view kZarrMetadataName = "zarr.json";

// Tells apart epochs with equal numbers. A cluster that is formatted again keeps its cluster_id,
// and counts its containers and epochs from 1.
struct CommitIdentity {
  bool operator==(const CommitIdentity&) const = default;

  uint64_t unix_ms = 0;     // 0 if the coordinators' log lacks the time of the commit.
  uint64_t rebuild_id = 0;  // Only then: of the last `cluster rebuild-log`, or 0.
};

struct Manifest {
  std::string container_name;
  std::string container_identity;
  EpochNumber epoch = 0;
  client::CopyPlan plan;
  uint64_t checksum = 0;  // Of the other fields; set by encode_manifest() and read_manifest().
  std::optional<CommitIdentity> commit;  // Absent up to release 0.4.0.
  // Selects the arrays whose unpacked values Zarr has; see find_unpacking_version().
  uint64_t format_version = 1;
  // The write epochs that are not `epoch`, by object. Releases before 0.9.0 listed no object, and
  // 0.9.0 no epoch, which reads as 0.
  std::map<std::string, EpochNumber> outdated_objects{};
};

std::string encode_manifest(Manifest& manifest);
// Fails with kNotFound if the archive at `directory` has no manifest.
Result<Manifest> read_manifest(const std::filesystem::path& directory);

}  // namespace epochstore::archive
