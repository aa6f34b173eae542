#include "client/files/fetch_locks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>
#include <thread>

#include "client/context.h"
#include "client/library/library_thread.h"
#include "common/hash.h"

// Each lock is one byte beyond the end of a file, whose contents are the heartbeats by directory.
// It is never deleted, and is not in the output directory, whose file system may have no locks, or
// share them among all hosts.
namespace epochstore::files {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kHeartbeatSlotCount = 4096;
constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kPollInterval = 2ms;
constexpr Duration kHolderTimeout = 5s;

// Runs on the library thread, since the fetching threads can block for long.
Task<Status> write_heartbeats(Runtime& runtime, std::weak_ptr<const ScopedDescriptor> weak_file,
                              off_t offset) {
  while (std::shared_ptr<const ScopedDescriptor> file = weak_file.lock()) {
    const int64_t heartbeat = std::chrono::steady_clock::now().time_since_epoch().count();
    std::ignore = ::pwrite(file->get(), &heartbeat, sizeof(heartbeat), offset);
    file.reset();
    co_await runtime.sleep_for(kHeartbeatInterval);
  }
  co_return Status();
}

}  // namespace

FetchLocks::FetchLocks(int directory_descriptor, uint64_t owner_generation) {
  auto file = open_file(fmt::format("/dev/shm/epochstore-fetch-locks-{}", ::geteuid()),
                        O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK, 0600);
  struct stat status{};
  // Another user could hold the locks of their file forever.
  if (!file.is_ok() || ::fstat(file->get(), &status) != 0 || status.st_uid != ::geteuid() ||
      ::fstat(directory_descriptor, &status) != 0) {
    return;
  }
  file_ = std::make_shared<ScopedDescriptor>(*std::move(file));
  lock_seed_ = compute_hash64(fmt::format("{} {}", status.st_ino, owner_generation), status.st_dev);
  heartbeat_offset_ =
      static_cast<off_t>(lock_seed_ % kHeartbeatSlotCount * sizeof(last_heartbeat_));
}

bool FetchLocks::try_lock(std::string_view path) const {
  return set_lock(path, F_WRLCK) || (errno != EAGAIN && errno != EACCES);
}

void FetchLocks::unlock(std::string_view path) const { set_lock(path, F_UNLCK); }

std::shared_ptr<void> FetchLocks::start_heartbeats(const Client::State& client) const {
  const auto owner = std::make_shared<std::shared_ptr<const ScopedDescriptor>>(file_);
  const std::shared_ptr<const ScopedDescriptor> file(owner, file_.get());
  std::ignore = client.run_async(
      write_heartbeats(client.get_core().get_context().runtime, file, heartbeat_offset_));
  return owner;
}

void FetchLocks::wait_for_holders() {
  std::this_thread::sleep_for(kPollInterval);
  uint64_t heartbeat = 0;
  std::ignore = ::pread(file_->get(), &heartbeat, sizeof(heartbeat), heartbeat_offset_);
  const Time now = std::chrono::steady_clock::now();
  if (std::exchange(last_heartbeat_, heartbeat) != heartbeat || !silence_start_)
    silence_start_ = now;
  if (now - *silence_start_ < kHolderTimeout) return;
  ++lock_seed_;
  silence_start_ = now;
}

bool FetchLocks::set_lock(std::string_view path, int16_t type) const {
  const struct flock range{.l_type = type,
                           .l_whence = SEEK_SET,
                           .l_start = static_cast<off_t>(compute_hash64(path, lock_seed_) >> 2),
                           .l_len = 1};
  return ::fcntl(file_->get(), F_OFD_SETLK, &range) == 0;
}

}  // namespace epochstore::files
