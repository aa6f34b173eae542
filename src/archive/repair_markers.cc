#include "archive/repair_markers.h"

#include <fcntl.h>

#include <cerrno>
#include <charconv>

#include "archive/manifest.h"
#include "common/error.h"
#include "common/file_io.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;

fs::path get_marker_path(const fs::path& directory, uint64_t task_index) {
  return directory / kPrivateDirectory / fmt::format("{}.repair", task_index);
}

}  // namespace

Status create_repair_marker(const fs::path& directory, uint64_t task_index) {
  return open_file(get_marker_path(directory, task_index), O_RDONLY | O_CREAT | O_NOFOLLOW, 0666)
      .status();
}

Status remove_repair_marker(const fs::path& directory, uint64_t task_index) {
  const fs::path path = get_marker_path(directory, task_index);
  if (::unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(errno, "remove " + path.native());
}

Result<std::vector<uint64_t>> list_repair_markers(const fs::path& directory, uint64_t task_count) {
  const auto names = list_directory(directory / kPrivateDirectory);
  RETURN_IF_ERROR(names);
  std::vector<uint64_t> task_indexes;
  for (const std::string& name : *names) {
    uint64_t index = task_count;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (index < task_count && get_marker_path(directory, index).filename() == name)
      task_indexes.push_back(index);
  }
  return task_indexes;
}

}  // namespace epochstore::archive
