#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "epochstore/status.h"

namespace epochstore {

inline constexpr std::string_view kIdentityFileName = "IDENTITY";
inline constexpr std::string_view kIdentityCopyFileName = "IDENTITY.copy";

// The file that a running node locks. It is the copy if a read-only disk lacks the original.
std::filesystem::path find_identity_file(const std::filesystem::path& directory);

// Fails if the locked `directory` belongs to another node. Writes both files if it has neither, and
// otherwise restores a damaged or missing one from the other.
Status check_or_write_identity(const std::filesystem::path& directory,
                               const std::string& cluster_id, const std::string& node_name);

}  // namespace epochstore
