#include "archive/temporary_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <climits>
#include <functional>

#include "archive/file_io.h"
#include "archive/tree_switch.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;

// In a lock file's name, four hexadecimal fields follow the prefix.
constexpr std::string_view kPrefix = ".epochstore-";
enum class Field : uint8_t { kLaunch, kRank, kHost, kRandom };
constexpr size_t kFieldLength = 16;
constexpr size_t kLockNameLength = kPrefix.size() + 4 * kFieldLength;

std::string make_lock_name(EpochNumber epoch, const client::WorkShare& share) {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), HOST_NAME_MAX);
  return fmt::format("{}{:016x}{:016x}{:016x}{}", kPrefix,
                     compute_hash64(std::to_string(share.rank_count), epoch), share.rank,
                     compute_hash64(host.data()), generate_unique_name());
}

// Returns false while the process that created the lock file may be running. Locks may be local to
// a host or unsupported, as on some Lustre mounts. A file that may belong to another rank of this
// launch is then left to that rank.
bool lock_if_abandoned(const ScopedDescriptor& lock, std::string_view name,
                       std::string_view own_name) {
  const auto is_equal = [&](Field field) {
    const size_t offset = kPrefix.size() + static_cast<size_t>(field) * kFieldLength;
    return name.substr(offset, kFieldLength) == own_name.substr(offset, kFieldLength);
  };
  const bool is_other_rank = is_equal(Field::kLaunch) && !is_equal(Field::kRank);
  if (is_other_rank && !is_equal(Field::kHost)) return false;
  return ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || (errno != EWOULDBLOCK && !is_other_rank);
}

// `operation` gets the parent directory of `path`, and returns false with errno set. Another
// process may have restored that directory as read-only.
Status run_in_parent(const fs::path& path, std::string_view verb,
                     const std::function<bool(int)>& operation) {
  const auto parent = open_file(path.parent_path(), O_PATH | O_DIRECTORY);
  if (parent.status().code() == ErrorCode::kNotFound) return {};
  RETURN_IF_ERROR(parent);
  if (operation(parent->get())) return {};
  if (errno == EACCES) {
    grant_owner_access(parent->get());
    if (operation(parent->get())) return {};
  }
  return make_system_error(errno, fmt::format("{} {}", verb, path.native()));
}

// `path` is a link of a TreeSwitch, relative to `directory`.
Status recover_file(const fs::path& directory, const fs::path& path, const fs::path& target) {
  const auto root = open_file(directory, O_PATH | O_DIRECTORY);
  RETURN_IF_ERROR(root);
  const TreeSwitch tree_switch(root->get(),
                               target.parent_path().filename().native().substr(0, kLockNameLength));
  const std::string index_text = target.filename();
  size_t index = 0;
  std::from_chars(index_text.data(), index_text.data() + index_text.size(), index);
  return run_in_parent(directory / path, "restore", [&](int parent) {
    return tree_switch.recover_file({parent, path.native(), index});
  });
}

// Removes the temporary files of the sorted `lock_names`, once no link leads to them. It follows no
// symbolic link, and skips directories that it cannot list.
Status remove_temporary_files(const fs::path& directory, std::span<const std::string> lock_names) {
  const auto is_abandoned = [&](const std::string& name) {
    return name.size() > kLockNameLength &&
           std::ranges::binary_search(lock_names, name.substr(0, kLockNameLength));
  };
  std::vector<std::pair<fs::path, bool>> entries;  // A directory, with true, precedes its entries.
  for (std::vector pending{fs::path()}; !pending.empty();) {
    const fs::path parent = std::move(pending.back());
    pending.pop_back();
    const auto names = list_directory(directory / parent);
    if (!names.is_ok()) continue;
    for (const std::string& name : *names) {
      const fs::path path = directory / parent / name;
      std::error_code error;
      const fs::file_status status = fs::symlink_status(path, error);
      if (fs::is_directory(status)) pending.push_back(parent / name);
      if (is_abandoned(name) || is_abandoned(parent.filename())) {
        entries.emplace_back(path, fs::is_directory(status));
      } else if (fs::is_symlink(status) && !is_temporary_name(name)) {
        const fs::path target = fs::read_symlink(path, error);
        if (is_abandoned(target.parent_path().filename())) {
          RETURN_IF_ERROR(recover_file(directory, parent / name, target));
        }
      }
    }
  }
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    RETURN_IF_ERROR(run_in_parent(entry->first, "remove", [&](int parent) {
      const int flags = entry->second ? AT_REMOVEDIR : 0;
      return ::unlinkat(parent, entry->first.filename().c_str(), flags) == 0 || errno == ENOENT;
    }));
  }
  return {};
}

Status remove_abandoned_files(const fs::path& directory, std::string_view own_name) {
  constexpr size_t kMaxOpenLockCount = 256;
  const auto names = list_directory(directory);
  RETURN_IF_ERROR(names);
  for (auto name = names->begin(); name != names->end();) {
    std::vector<std::string> lock_names;
    std::vector<ScopedDescriptor> locks;
    for (; name != names->end() && locks.size() < kMaxOpenLockCount; ++name) {
      if (name->size() != kLockNameLength || !is_temporary_name(*name)) continue;
      auto lock = open_file(directory / *name, O_RDWR | O_NOFOLLOW | O_NONBLOCK);
      if (!lock.is_ok() || !lock_if_abandoned(*lock, *name, own_name)) continue;
      lock_names.push_back(*name);
      locks.push_back(*std::move(lock));
    }
    if (locks.empty()) break;
    RETURN_IF_ERROR(remove_temporary_files(directory, lock_names));
    for (const std::string& lock_name : lock_names) ::unlink((directory / lock_name).c_str());
  }
  return {};
}

}  // namespace

bool is_temporary_name(std::string_view name) {
  return name.size() >= kLockNameLength && name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789abcdef-", kPrefix.size()) == std::string_view::npos;
}

bool is_temporary_link_target(const fs::path& target) {
  return is_temporary_name(target.parent_path().filename().native());
}

Result<TemporaryFiles> TemporaryFiles::create(const fs::path& directory, EpochNumber epoch,
                                              const client::WorkShare& share) {
  RETURN_IF_ERROR(remove_abandoned_files(directory, make_lock_name(epoch, share)));
  while (true) {
    fs::path path = directory / make_lock_name(epoch, share);
    auto lock = open_file(path, O_RDWR | O_CREAT | O_EXCL, 0666);
    RETURN_IF_ERROR(lock);
    // Another process can take the file for an abandoned one until it is locked, and removes it.
    if (::flock(lock->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) continue;
    if (does_path_exist(path)) return TemporaryFiles(std::move(path), *std::move(lock));
  }
}

TemporaryFiles::~TemporaryFiles() {
  if (!lock_.is_open()) return;
  lock_ = ScopedDescriptor();  // NFS would rename an open file instead of removing it.
  ::unlink(lock_path_.c_str());
}

}  // namespace epochstore::archive
