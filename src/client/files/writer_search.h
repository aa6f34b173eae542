#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "epochstore/status.h"

// Finds the writers of files that a read lease cannot reveal.
namespace epochstore::files {

// Searches /proc, which shows all locks of this host, and the descriptors and mappings of the
// caller's own processes, or of all for root.
class WriterSearch {
 public:
  void add_file(const std::filesystem::path& path, const struct stat& status);
  // Fails with kConflict if one of the files is open, mapped or locked for writing.
  Status check_no_writer() const;

 private:
  using FileId = std::pair<dev_t, ino_t>;
  struct File {
    std::filesystem::path path;
    bool is_empty = false;
  };

  Status check_locks() const;
  Status check_descriptors(const std::filesystem::path& process) const;
  Status check_mappings(const std::filesystem::path& process) const;
  Status check_written_file(FileId id) const;
  Status check_written_path(const std::filesystem::path& path) const;

  std::map<FileId, File> files_;
  // Of files_. Other files get no stat(), which blocks on a file system whose server is down.
  std::set<std::filesystem::path> file_names_;
};

// Fails with kConflict if a file that is not empty has a write lock of fcntl(). A network file
// system also reports those of other hosts, and NFS and SMB those of flock(), which HDF5 takes.
Status check_no_record_lock(int descriptor, const std::filesystem::path& path);
// Fails with kConflict if the file is an HDF5 or NetCDF-4 file that a writer has not closed. The
// library marks that in the superblock, also where it takes no lock.
Status check_no_hdf5_writer(int descriptor, const std::filesystem::path& path);
Status make_open_file_error(const std::filesystem::path& path);

}  // namespace epochstore::files
