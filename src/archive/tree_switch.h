#pragma once

#include <string>
#include <string_view>

namespace epochstore::archive {

// Replaces many files of a directory tree with one rename(), so that a killed process leaves either
// all previous or all new versions. Meanwhile, each path is a symbolic link through one selector
// link in the tree's root, and both versions of the file have temporary names beside it:
//
//   sub/file -> ../PREFIX-c/7    PREFIX-c -> PREFIX-a    PREFIX-a/7 -> ../sub/PREFIX-7-a
//                                         or PREFIX-b    PREFIX-b/7 -> ../sub/PREFIX-7-b
//
// Where a link cannot be created, the path is absent instead, so the versions are still not mixed.
// Methods that return false set errno. Threads may work on different files.
class TreeSwitch {
 public:
  enum class Version : char { kPrevious = 'a', kNew = 'b' };

  struct File {
    int parent = -1;        // A descriptor of its directory.
    std::string_view path;  // Relative to the root.
    size_t index = 0;
  };

  // `root` is a descriptor. All temporary names start with `prefix`.
  TreeSwitch(int root, std::string prefix) : root_(root), prefix_(std::move(prefix)) {}

  std::string get_temporary_name(size_t file_index, Version version) const;

  // The new selector selects Version::kPrevious.
  void create_selector();
  bool select_version(Version version) const;
  void remove_selector() const;

  // Gives the file at the path, if any, the temporary name of `version`, and leaves a link.
  bool redirect_file(const File& file, Version version) const;
  // Replaces the link by `version`. Without a previous version, it removes the link.
  bool install_file(const File& file, Version version) const;
  bool remove_temporary_entries(const File& file) const;

  // Replaces the link of a killed process by the selected version. Unlike install_file(), it keeps
  // a file that another process puts at the path meanwhile.
  bool recover_file(const File& file) const;

 private:
  std::string get_link_target(const File& file) const;
  std::string get_selector_name() const { return prefix_ + "-c"; }
  std::string get_next_selector_name() const { return prefix_ + "-d"; }
  std::string get_directory_name(Version version) const;
  std::string get_spare_name(size_t file_index) const;
  std::string get_version_link_path(size_t file_index, Version version) const;
  bool create_version_link(const File& file, Version version,
                           const std::string& current_name) const;

  const int root_;
  const std::string prefix_;
  bool has_selector_ = false;
};

}  // namespace epochstore::archive
