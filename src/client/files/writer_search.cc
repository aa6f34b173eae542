#include "client/files/writer_search.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <array>
#include <fstream>
#include <sstream>

#include "common/error.h"
#include "common/file_io.h"

namespace epochstore::files {
namespace {

namespace fs = std::filesystem;

// Reads "major:minor" in hexadecimal, one separator, and the inode number.
std::pair<dev_t, ino_t> read_file_id(std::istream& fields) {
  unsigned major_number = 0;
  unsigned minor_number = 0;
  ino_t inode = 0;
  (fields >> std::hex >> major_number).ignore() >> minor_number;
  fields.ignore() >> std::dec >> inode;
  return {makedev(major_number, minor_number), inode};
}

Status make_locked_file_error(const fs::path& path) {
  return make_error(ErrorCode::kConflict, "{} is locked for writing, so it may be incomplete",
                    path.native());
}

}  // namespace

void WriterSearch::add_file(const fs::path& path, const struct stat& status) {
  files_[{status.st_dev, status.st_ino}] = {path, status.st_size == 0};
  file_names_.insert(path.filename());
}

Status WriterSearch::check_no_writer() const {
  if (files_.empty()) return {};
  RETURN_IF_ERROR(check_locks());
  const auto names = list_directory("/proc");
  if (!names.is_ok()) return {};
  for (const std::string& name : *names) {
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    RETURN_IF_ERROR(check_descriptors("/proc/" + name));
    RETURN_IF_ERROR(check_mappings("/proc/" + name));
  }
  return {};
}

Status WriterSearch::check_locks() const {
  std::ifstream locks("/proc/locks");
  for (std::string line, skipped, access; std::getline(locks, line);) {
    std::istringstream fields(line);  // Such as "1: FLOCK ADVISORY WRITE 42 fe:00:1234 0 EOF".
    fields >> skipped >> skipped >> skipped >> access >> skipped;
    const auto file = files_.find(read_file_id(fields));
    // An empty file may exist only to be locked.
    if (access == "WRITE" && file != files_.end() && !file->second.is_empty) {
      return make_locked_file_error(file->second.path);
    }
  }
  return {};
}

Status WriterSearch::check_descriptors(const fs::path& process) const {
  const auto names = list_directory(process / "fd");
  if (!names.is_ok()) return {};  // Another user's process.
  for (const std::string& name : *names) {
    const fs::path link = process / "fd" / name;
    std::error_code error;
    struct stat status{};
    // The link's mode is the descriptor's access mode.
    if (file_names_.contains(fs::read_symlink(link, error).filename()) &&
        ::lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0) {
      RETURN_IF_ERROR(check_written_path(link));
    }
  }
  return {};
}

Status WriterSearch::check_mappings(const fs::path& process) const {
  std::ifstream mappings(process / "maps");
  for (std::string line, skipped, permissions; std::getline(mappings, line);) {
    std::istringstream fields(line);  // Such as "7f00-7f01 rw-s 00000000 fe:00 1234 /data/file".
    fields >> skipped >> permissions >> skipped;
    if (permissions.find('w') == std::string::npos || !permissions.ends_with('s')) continue;
    RETURN_IF_ERROR(check_written_file(read_file_id(fields)));
    // On overlayfs and Btrfs, stat() can report other numbers than this line.
    std::string path;
    std::getline(fields >> std::ws, path);
    if (file_names_.contains(fs::path(path).filename())) {
      RETURN_IF_ERROR(check_written_path(process / "root" / fs::path(path).relative_path()));
    }
  }
  return {};
}

Status WriterSearch::check_written_file(FileId id) const {
  const auto file = files_.find(id);
  return file == files_.end() ? Status() : make_open_file_error(file->second.path);
}

Status WriterSearch::check_written_path(const fs::path& path) const {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {};
  return check_written_file({status.st_dev, status.st_ino});
}

Status check_no_record_lock(int descriptor, const fs::path& path) {
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  const bool is_locked = ::fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type == F_WRLCK;
  return is_locked && ::lseek(descriptor, 0, SEEK_END) > 0 ? make_locked_file_error(path)
                                                           : Status();
}

Status check_no_hdf5_writer(int descriptor, const fs::path& path) {
  constexpr std::string_view kSignature = "\x89HDF\r\n\x1a\n";
  constexpr int kWriteAccessFlag = 1;
  constexpr int kConsistencyFlag = 2;
  std::array<char, 24> superblock{};
  // A user block of 512 bytes, or a higher power of two, can precede the superblock.
  for (uint64_t offset = 0;
       !std::string_view(superblock.data(), superblock.size()).starts_with(kSignature);
       offset = std::max<uint64_t>(2 * offset, 512)) {
    const Result<size_t> byte_count = read_at(descriptor, offset, superblock, path);
    RETURN_IF_ERROR(byte_count);
    if (*byte_count < superblock.size()) return {};
  }
  const char version = superblock[kSignature.size()];
  const char flags = superblock[version < 2 ? 20 : 11];
  if ((flags & (kWriteAccessFlag | kConsistencyFlag)) != kWriteAccessFlag) return {};
  return make_error(ErrorCode::kConflict,
                    "HDF5 marks {} as open for writing, so it may be incomplete; if its writer has "
                    "exited and it is complete, run `h5clear -s` on it",
                    path.native());
}

Status make_open_file_error(const fs::path& path) {
  return make_error(ErrorCode::kConflict,
                    "{} is open or mapped for writing, so it may be incomplete", path.native());
}

}  // namespace epochstore::files
