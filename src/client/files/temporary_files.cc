#include "client/files/temporary_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <climits>
#include <cstdio>
#include <random>

#include "common/error.h"
#include "common/file_io.h"
#include "common/hash.h"

namespace epochstore::files {
namespace {

namespace fs = std::filesystem;

// In a lock file's name, four hexadecimal fields follow the prefix. Without a takeover, the last
// one is random.
constexpr std::string_view kPrefix = ".epochstore-";
enum class Field : uint8_t { kLaunch, kRank, kHost, kTakeover };
constexpr size_t kFieldLength = 16;
constexpr size_t kLockNameLength = kPrefix.size() + 4 * kFieldLength;
constexpr uint64_t kSubdirectoryLaunch = 0;

uint64_t generate_random_field() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

std::string make_lock_name(const DownloadId& id) {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), HOST_NAME_MAX);
  return fmt::format("{}{:016x}{:016x}{:016x}{:016x}", kPrefix, id.launch,
                     id.rank ? *id.rank : generate_random_field(), compute_hash64(host.data()),
                     id.takeover ? *id.takeover : generate_random_field());
}

uint64_t parse_field(std::string_view lock_name, Field field) {
  const std::string_view text =
      lock_name.substr(kPrefix.size() + static_cast<size_t>(field) * kFieldLength, kFieldLength);
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, 16);
  return value;
}

// Returns false while the process that created the lock file may be running. Locks may be local to
// a host or unsupported, as on some Lustre mounts. The file of a peer, which is another rank of
// this launch or a download into another directory, then counts as locked.
bool lock_if_abandoned(const ScopedDescriptor& lock, std::string_view name,
                       std::string_view own_name) {
  const auto is_equal = [&](Field field) {
    return parse_field(name, field) == parse_field(own_name, field);
  };
  const bool has_subdirectory = parse_field(name, Field::kLaunch) == kSubdirectoryLaunch ||
                                parse_field(own_name, Field::kLaunch) == kSubdirectoryLaunch;
  const bool is_peer = (has_subdirectory || is_equal(Field::kLaunch)) && !is_equal(Field::kRank);
  if (is_peer && !is_equal(Field::kHost)) return false;
  return ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || (errno != EWOULDBLOCK && !is_peer);
}

// Whether a later takeover has fenced the launch that created the lock file, even if that still
// runs.
bool is_fenced(std::string_view name, const DownloadId& id) {
  const uint64_t takeover = parse_field(name, Field::kTakeover);
  return id.takeover && takeover >> 32 == *id.takeover >> 32 && takeover < *id.takeover;
}

// Returns false with errno set. Another process may have restored the directory as read-only.
bool remove_file(const fs::path& path) {
  if (::unlink(path.c_str()) == 0) return true;
  if (errno != EACCES) return errno == ENOENT;
  const auto parent = open_file(path.parent_path(), O_PATH | O_DIRECTORY | O_NOFOLLOW);
  if (parent.is_ok()) grant_owner_access(parent->get());
  return ::unlink(path.c_str()) == 0 || errno == ENOENT;
}

fs::path make_tree_path(const fs::path& lock_path) { return lock_path.native() + "-d"; }

// Returns whether `path` was a directory. Its subdirectories may be read-only.
bool remove_tree(const fs::path& path) {
  const auto directory = open_file(path, O_PATH | O_DIRECTORY | O_NOFOLLOW);
  if (!directory.is_ok()) return false;
  grant_owner_access(directory->get());
  std::error_code error;
  for (fs::recursive_directory_iterator entry(path, error);
       !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    if (!fs::is_directory(entry->symlink_status(error))) continue;
    fs::permissions(entry->path(), fs::perms::owner_all, fs::perm_options::add, error);
  }
  fs::remove_all(path, error);
  return true;
}

// Returns whether the lock file had a temporary directory. If its process is running after all,
// that must not publish a partly removed directory, so the directory loses its name first.
bool remove_abandoned_tree(const fs::path& lock_path) {
  const fs::path path = make_tree_path(lock_path);
  const fs::path removed_path = lock_path.native() + "-e";
  if (does_path_exist(path)) std::ignore = ::rename(path.c_str(), removed_path.c_str());
  return remove_tree(removed_path);
}

// Removes the temporary files of the sorted `lock_names`. It follows no symbolic link, and skips
// directories that it cannot list.
Status remove_temporary_files(const fs::path& directory, std::span<const std::string> lock_names) {
  for (std::vector pending{directory}; !pending.empty();) {
    const fs::path parent = std::move(pending.back());
    pending.pop_back();
    const auto names = list_directory(parent);
    if (!names.is_ok()) continue;
    for (const std::string& name : *names) {
      const fs::path path = parent / name;
      std::error_code error;
      if (fs::is_directory(fs::symlink_status(path, error))) {
        pending.push_back(path);
      } else if (name.size() > kLockNameLength &&
                 std::ranges::binary_search(lock_names, name.substr(0, kLockNameLength)) &&
                 !remove_file(path)) {
        return make_system_error(errno, "remove " + path.native());
      }
    }
  }
  return {};
}

Status remove_abandoned_files(const fs::path& directory, const DownloadId& id) {
  const std::string own_name = make_lock_name(id);
  constexpr size_t kMaxOpenLockCount = 256;
  const auto names = list_directory(directory);
  if (!names.is_ok()) return {};  // A shared scratch directory can have mode 1733.
  for (auto name = names->begin(); name != names->end();) {
    std::vector<std::string> lock_names;
    std::vector<ScopedDescriptor> locks;
    for (; name != names->end() && locks.size() < kMaxOpenLockCount; ++name) {
      if (name->size() != kLockNameLength || !is_temporary_name(*name)) continue;
      auto lock = open_file(directory / *name, O_RDWR | O_NOFOLLOW | O_NONBLOCK);
      if (!lock.is_ok()) continue;
      if (!is_fenced(*name, id) && !lock_if_abandoned(*lock, *name, own_name)) continue;
      // A process with a temporary directory has no other files, which saves the search for them.
      if (remove_abandoned_tree(directory / *name)) {
        ::unlink((directory / *name).c_str());
        continue;
      }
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

std::string make_rename_marker_name(std::string_view container_name) {
  return fmt::format("{}{:0{}x}-0", kPrefix, compute_hash64(container_name),
                     kLockNameLength - kPrefix.size());
}

DownloadId DownloadId::make_for_rank(EpochNumber epoch, const client::WorkShare& share) {
  return {compute_hash64(std::to_string(share.rank_count), epoch), share.rank};
}

DownloadId DownloadId::make_for_subdirectory(std::string_view name,
                                             const client::WorkShare& share) {
  return {kSubdirectoryLaunch, compute_hash64(name, share.rank)};
}

DownloadId DownloadId::make_for_restore(EpochNumber epoch,
                                        const std::optional<client::Launch>& launch) {
  DownloadId id{make_for_rank(epoch, {.rank_count = 0}).launch};
  if (launch) {
    id.takeover = compute_hash64(std::to_string(launch->container_id)) << 32 |
                  static_cast<uint32_t>(launch->owner_generation);
  }
  return id;
}

Result<TemporaryFiles> TemporaryFiles::create(const fs::path& directory, const DownloadId& id,
                                              bool removes_abandoned) {
  if (removes_abandoned) {
    RETURN_IF_ERROR(remove_abandoned_files(directory, id));
  }
  while (true) {
    fs::path path = directory / make_lock_name(id);
    auto lock = open_file(path, O_RDWR | O_CREAT | O_EXCL, 0666);
    RETURN_IF_ERROR(lock);
    // Another process can take the file for an abandoned one until it is locked, and removes it.
    if (::flock(lock->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) continue;
    if (does_path_exist(path)) return TemporaryFiles(std::move(path), *std::move(lock));
  }
}

TemporaryFiles::~TemporaryFiles() {
  if (!lock_.is_open()) return;
  remove_tree(get_tree_path());
  lock_ = ScopedDescriptor();  // NFS would rename an open file instead of removing it.
  ::unlink(lock_path_.c_str());
}

std::string TemporaryFiles::get_name(size_t file_index) const {
  return fmt::format("{}-{}", lock_path_.filename().native(), file_index);
}

fs::path TemporaryFiles::get_tree_path() const { return make_tree_path(lock_path_); }

}  // namespace epochstore::files
