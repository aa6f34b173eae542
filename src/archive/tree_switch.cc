#include "archive/tree_switch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>

namespace epochstore::archive {
namespace {

constexpr std::array kVersions{TreeSwitch::Version::kPrevious, TreeSwitch::Version::kNew};

std::string get_base_name(std::string_view path) {
  return std::string(path.substr(path.rfind('/') + 1));
}

// Empty unless `name` is a symbolic link.
std::string read_link(int parent, const std::string& name) {
  std::array<char, PATH_MAX> target{};
  const ssize_t length = ::readlinkat(parent, name.c_str(), target.data(), target.size());
  return {target.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))};
}

bool create_link(const std::string& target, int parent, const std::string& name) {
  return ::symlinkat(target.c_str(), parent, name.c_str()) == 0;
}

bool create_hard_link(int parent, const std::string& name, const std::string& new_name) {
  return ::linkat(parent, name.c_str(), parent, new_name.c_str(), 0) == 0;
}

bool rename_entry(int parent, const std::string& name, const std::string& new_name,
                  unsigned flags = 0) {
  return ::renameat2(parent, name.c_str(), parent, new_name.c_str(), flags) == 0;
}

bool remove_entry(int parent, const std::string& name, int flags = 0) {
  return ::unlinkat(parent, name.c_str(), flags) == 0 || errno == ENOENT;
}

// Does nothing if `name` is absent or `new_name` exists. NFS supports no flag of renameat2().
bool rename_to_unused_name(int parent, const std::string& name, const std::string& new_name) {
  return rename_entry(parent, name, new_name, RENAME_NOREPLACE) || errno == EEXIST ||
         errno == ENOENT || create_hard_link(parent, name, new_name) || errno == EEXIST ||
         rename_entry(parent, name, new_name) || errno == ENOENT;
}

}  // namespace

std::string TreeSwitch::get_temporary_name(size_t file_index, Version version) const {
  return fmt::format("{}-{}-{}", prefix_, file_index, static_cast<char>(version));
}

std::string TreeSwitch::get_spare_name(size_t file_index) const {
  return fmt::format("{}-{}-c", prefix_, file_index);
}

std::string TreeSwitch::get_directory_name(Version version) const {
  return fmt::format("{}-{}", prefix_, static_cast<char>(version));
}

std::string TreeSwitch::get_version_link_path(size_t file_index, Version version) const {
  return fmt::format("{}/{}", get_directory_name(version), file_index);
}

std::string TreeSwitch::get_link_target(const File& file) const {
  std::string root_path;
  for (auto depth = std::ranges::count(file.path, '/'); depth > 0; --depth) root_path += "../";
  return fmt::format("{}{}/{}", root_path, get_selector_name(), file.index);
}

// The link for Version::kNew is created here, since the files' links may exhaust a quota.
void TreeSwitch::create_selector() {
  const auto create_directory = [&](Version version) {
    return ::mkdirat(root_, get_directory_name(version).c_str(), 0777) == 0;
  };
  has_selector_ = std::ranges::all_of(kVersions, create_directory) &&
                  create_link(get_directory_name(Version::kPrevious), root_, get_selector_name()) &&
                  create_link(get_directory_name(Version::kNew), root_, get_next_selector_name());
}

bool TreeSwitch::select_version(Version version) const {
  if (!has_selector_) return true;
  const std::string name = get_next_selector_name();
  return (version == Version::kNew ||
          (remove_entry(root_, name) && create_link(get_directory_name(version), root_, name))) &&
         rename_entry(root_, name, get_selector_name());
}

void TreeSwitch::remove_selector() const {
  remove_entry(root_, get_next_selector_name());
  remove_entry(root_, get_selector_name());
  for (const Version version : kVersions) {
    remove_entry(root_, get_directory_name(version), AT_REMOVEDIR);
  }
}

bool TreeSwitch::create_version_link(const File& file, Version version,
                                     const std::string& current_name) const {
  const std::string link_path = get_version_link_path(file.index, version);
  // A hard link allocates no inode, so it is several times faster.
  struct stat status{};
  if (::fstatat(file.parent, current_name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
      S_ISREG(status.st_mode) &&
      ::linkat(file.parent, current_name.c_str(), root_, link_path.c_str(), 0) == 0) {
    return true;
  }
  const std::string target = fmt::format("../{}{}", file.path.substr(0, file.path.rfind('/') + 1),
                                         get_temporary_name(file.index, version));
  return create_link(target, root_, link_path) || errno == EEXIST;
}

bool TreeSwitch::redirect_file(const File& file, Version version) const {
  const int parent = file.parent;
  const std::string name = get_base_name(file.path);
  const std::string temporary = get_temporary_name(file.index, version);
  const std::string target = get_link_target(file);
  const bool is_linkable =
      has_selector_ &&
      create_version_link(file, Version::kNew, get_temporary_name(file.index, Version::kNew));
  if (is_linkable && create_link(target, parent, name)) return true;
  if (!is_linkable || !create_version_link(file, version, name) ||
      !remove_entry(parent, temporary) || !create_link(target, parent, temporary)) {
    return rename_entry(parent, name, temporary) || errno == ENOENT;
  }
  if (rename_entry(parent, temporary, name, RENAME_EXCHANGE)) return true;
  if (errno == EPERM || errno == EACCES) return false;
  // Without RENAME_EXCHANGE, a hard link keeps the file at its path until the link replaces it.
  const std::string spare = get_spare_name(file.index);
  if (!rename_entry(parent, temporary, spare)) return false;
  if (create_hard_link(parent, name, temporary)) return rename_entry(parent, spare, name);
  if (!rename_entry(parent, name, temporary) && errno != ENOENT) return false;
  rename_entry(parent, spare, name);
  return true;
}

bool TreeSwitch::install_file(const File& file, Version version) const {
  const std::string name = get_base_name(file.path);
  const std::string temporary = get_temporary_name(file.index, version);
  // ext4 writes a file to the disk when it replaces another, but not in an exchange.
  if (rename_entry(file.parent, temporary, name, RENAME_EXCHANGE) ||
      rename_entry(file.parent, temporary, name)) {
    return true;
  }
  if (errno != ENOENT || version == Version::kNew) return false;
  return read_link(file.parent, name) != get_link_target(file) || remove_entry(file.parent, name);
}

bool TreeSwitch::remove_temporary_entries(const File& file) const {
  for (const Version version : kVersions) {
    remove_entry(root_, get_version_link_path(file.index, version));
  }
  return remove_entry(file.parent, get_temporary_name(file.index, Version::kNew)) &&
         remove_entry(file.parent, get_temporary_name(file.index, Version::kPrevious)) &&
         remove_entry(file.parent, get_spare_name(file.index));
}

bool TreeSwitch::recover_file(const File& file) const {
  const std::string name = get_base_name(file.path);
  const std::string selected = read_link(root_, get_selector_name());
  if (selected.empty()) return errno == ENOENT;
  // Only under a private name can the entry be examined without a race.
  std::string source = get_spare_name(file.index);
  if (!rename_entry(file.parent, name, source)) return errno == ENOENT;
  if (read_link(file.parent, source) == get_link_target(file)) {
    source = get_temporary_name(file.index, selected == get_directory_name(Version::kNew)
                                                ? Version::kNew
                                                : Version::kPrevious);
  }
  return rename_to_unused_name(file.parent, source, name) &&
         remove_entry(file.parent, get_spare_name(file.index));
}

}  // namespace epochstore::archive
