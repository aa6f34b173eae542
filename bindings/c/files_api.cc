#include <algorithm>

#include "conversion.h"
#include "handles.h"

using namespace epochstore;
using namespace epochstore::c_api;

namespace {

// A null pointer becomes an empty path, which the library refuses. The call of a collective
// function must reach it, or the other ranks would wait forever.
const char* to_path(const char* path) { return path != nullptr ? path : ""; }

std::vector<std::string> to_paths(const char* const* paths, size_t path_count) {
  if (paths == nullptr && path_count != 0) return {""};
  std::vector<std::string> converted(path_count);
  std::transform(paths, paths + path_count, converted.begin(), to_path);
  return converted;
}

}  // namespace

epochstore_status epochstore_add_files(epochstore_epoch* epoch, const char* directory,
                                       const char* const* paths, size_t path_count,
                                       epochstore_file_mode mode) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(epoch);
    const auto file_mode = static_cast<FileMode>(std::min<uint32_t>(mode, UINT8_MAX));
    return epoch->epoch.add_files(to_path(directory), to_paths(paths, path_count), file_mode);
  });
}

epochstore_status epochstore_restore_files(const epochstore_snapshot* snapshot,
                                           const char* directory, const char* const* paths,
                                           size_t path_count, bool allow_earlier_epoch) {
  return run_call([&]() -> Status {
    RETURN_IF_NULL(snapshot);
    return snapshot->snapshot
        .restore_files(to_path(directory), to_paths(paths, path_count), allow_earlier_epoch)
        .status();
  });
}
