#include "client/host/budget_table.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <span>
#include <thread>

#include "client/host/process_identity.h"
#include "client/host/shared_memory.h"
#include "common/error.h"
#include "common/version.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSlotCount = 16'384;
constexpr std::chrono::nanoseconds kReclaimInterval = 100ms;
constexpr std::chrono::nanoseconds kHeartbeatTimeout = 5s;
constexpr std::chrono::milliseconds kMaxJoinDelay = 1024ms;
// The inode number of the host's PID namespace: PROC_PID_INIT_INO in the kernel.
constexpr uint64_t kInitialPidNamespace = 0xEFFFFFFC;

int64_t get_clock_nanoseconds() {
  return std::chrono::steady_clock::now().time_since_epoch() / 1ns;
}

// The clocks of different time namespaces can be behind each other.
bool is_recent(int64_t clock_nanoseconds, std::chrono::nanoseconds max_age) {
  return std::abs(get_clock_nanoseconds() - clock_nanoseconds) < max_age.count();
}

// A `byte_count` of 0 covers the whole file. The lock belongs to the open file description.
bool set_lock(int descriptor, int16_t type, uint32_t offset, uint32_t byte_count) {
  const flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = byte_count};
  return ::fcntl(descriptor, F_OFD_SETLK, &lock) == 0;
}

// Returns zeros after a failure.
struct stat get_file_status(int descriptor) {
  struct stat file_status{};
  ::fstat(descriptor, &file_status);
  return file_status;
}

// Returns another open file description, which shares no locks with that of `descriptor`.
Result<ScopedDescriptor> reopen_file(int descriptor) {
  return open_file(fmt::format("/proc/self/fd/{}", descriptor), O_RDWR);
}

// The directory is writable by all users.
Result<ScopedDescriptor> open_own_file(const std::filesystem::path& path, int flags) {
  Result<ScopedDescriptor> file = open_file(path, O_RDWR | O_NOFOLLOW | flags, S_IRUSR | S_IWUSR);
  RETURN_IF_ERROR(file);
  const struct stat file_status = get_file_status(file->get());
  if (S_ISREG(file_status.st_mode) && file_status.st_uid == ::geteuid()) return file;
  return make_error(ErrorCode::kPermissionDenied, "{} is not a file of uid {}", path.native(),
                    ::geteuid());
}

// A job that is killed leaves its table behind.
void remove_unused_tables(std::string_view prefix) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(BudgetTable::kDirectory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename().native().starts_with(prefix))
      BudgetTable::remove_unused_file(*entry);
  }
}

}  // namespace

// It starts as zeros.
struct BudgetTable::Counters {
  std::span<std::atomic<uint64_t>> get_slots() {
    return std::span(slots).first(std::min(slot_end.load(), kSlotCount));
  }

  std::atomic<uint32_t> slot_end;  // No slot from this index on was ever used.
  std::atomic<uint32_t> rank_count;
  std::atomic<bool> has_warned;
  std::atomic<uint64_t> wait_count;
  std::atomic<uint64_t> max_record_bytes;
  std::atomic<int64_t> reclaim_nanoseconds;
  std::array<std::atomic<bool>, kSlotCount> has_rank;
  // 0 if free or inactive, or else the process's bytes plus 1. Only the holder of a slot's lock
  // changes it.
  std::array<std::atomic<uint64_t>, kSlotCount> slots;
  std::array<std::atomic<int64_t>, kSlotCount> heartbeat_nanoseconds;
};

Result<std::unique_ptr<BudgetTable>> BudgetTable::join_job_table(std::string_view name) {
  const std::string prefix = fmt::format("epochstore-budget-{}-", ::geteuid());
  // The library of another release may have another layout of the table.
  auto table = join_file(fmt::format("{}/{}{}-{}", kDirectory, prefix, get_build_version(), name));
  if (!table.is_ok()) return join_descriptor(ScopedDescriptor());
  (*table)->may_be_isolated_ = get_process_identity().pid_namespace() != kInitialPidNamespace;
  if ((*table)->get_usage().process_count == 1) remove_unused_tables(prefix);
  return table;
}

Result<std::unique_ptr<BudgetTable>> BudgetTable::join_file(const std::filesystem::path& path) {
  // Another process may be removing the file, and holds all locks meanwhile.
  for (auto delay = 1ms;; delay *= 2) {
    Result<ScopedDescriptor> file = open_own_file(path, O_CREAT);
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR(allocate_file_space(file->get(), sizeof(Counters)));
    auto table = join_descriptor(*std::move(file));
    if (table.is_ok() && get_file_status((*table)->get_descriptor()).st_nlink != 0) {
      (*table)->path_ = path;
      return table;
    }
    if (delay > kMaxJoinDelay) {
      RETURN_IF_ERROR(table);
      return make_error(ErrorCode::kUnavailable, "{} was removed repeatedly", path.native());
    }
    std::this_thread::sleep_for(delay);
  }
}

Result<std::unique_ptr<BudgetTable>> BudgetTable::join_descriptor(ScopedDescriptor descriptor) {
  Result<ScopedDescriptor> file =
      descriptor.is_open() ? reopen_file(descriptor.get()) : create_shared_memory(sizeof(Counters));
  RETURN_IF_ERROR(file);
  std::unique_ptr<BudgetTable> table(new BudgetTable(*std::move(file)));
  RETURN_IF_ERROR(table->claim_slot());
  table->reclaim_slots_periodically();
  return table;
}

void BudgetTable::remove_unused_file(const std::filesystem::path& path) {
  const Result<ScopedDescriptor> file = open_own_file(path, 0);
  if (file.is_ok() && set_lock(file->get(), F_WRLCK, 0, 0) &&
      get_file_status(file->get()).st_nlink != 0) {
    ::unlink(path.c_str());
  }
}

BudgetTable::~BudgetTable() {
  if (!mapping_.empty()) get_counters().slots[slot_] = 0;
  mapping_ = {};
  if (!path_.empty()) remove_unused_file(path_);
}

BudgetTable::Counters& BudgetTable::get_counters() const {
  return *reinterpret_cast<Counters*>(mapping_.data());
}

// The mapping keeps the open file description, and so the lock, after `file` is closed. A forked
// child inherits neither, so the lock ends with this process.
Status BudgetTable::claim_slot() {
  const Result<ScopedDescriptor> file = reopen_file(descriptor_.get());
  RETURN_IF_ERROR(file);
  Result<Buffer> mapping = map_shared_memory(file->get(), /*is_writable=*/true);
  RETURN_IF_ERROR(mapping);
  if (mapping->size() != sizeof(Counters)) {
    return make_error(ErrorCode::kCorruption, "the budget table has {} bytes; expected {}",
                      mapping->size(), sizeof(Counters));
  }
  auto& counters = *reinterpret_cast<Counters*>(mapping->data());
  for (slot_ = 0; slot_ < kSlotCount; ++slot_) {
    if (counters.slots[slot_] != 0 || !set_lock(file->get(), F_WRLCK, slot_, 1)) continue;
    for (uint32_t end = 0; end <= slot_;) {
      if (counters.slot_end.compare_exchange_weak(end, slot_ + 1)) break;
    }
    counters.slots[slot_] = 1;
    mapping_ = *std::move(mapping);
    return {};
  }
  return make_error(ErrorCode::kLimitExceeded, "all {} slots of the budget table are in use",
                    kSlotCount);
}

void BudgetTable::set_used_bytes(size_t byte_count) {
  get_counters().slots[slot_].store(byte_count + 1, std::memory_order_relaxed);
}

void BudgetTable::deactivate_slot() { get_counters().slots[slot_] = 0; }

BudgetTable::Usage BudgetTable::get_usage() const {
  Usage usage;
  for (const std::atomic<uint64_t>& slot : get_counters().get_slots()) {
    const uint64_t value = slot.load(std::memory_order_relaxed);
    if (value == 0) continue;
    usage.byte_count += value - 1;
    ++usage.process_count;
  }
  usage.process_count = std::max(usage.process_count, 1U);
  return usage;
}

void BudgetTable::record_heartbeat() {
  get_counters().heartbeat_nanoseconds[slot_] = get_clock_nanoseconds();
}

size_t BudgetTable::sum_draining_bytes(size_t reserve_bytes) const {
  const std::span slots = get_counters().get_slots();
  size_t byte_count = 0;
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    const uint64_t value = slots[slot].load(std::memory_order_relaxed);
    if (value > reserve_bytes &&
        is_recent(get_counters().heartbeat_nanoseconds[slot], kHeartbeatTimeout)) {
      byte_count += value - 1 - reserve_bytes;
    }
  }
  return byte_count;
}

size_t BudgetTable::update_max_record_bytes(size_t record_bytes) {
  std::atomic<uint64_t>& max_bytes = get_counters().max_record_bytes;
  uint64_t previous = max_bytes;
  while (previous < record_bytes && !max_bytes.compare_exchange_weak(previous, record_bytes))
    continue;
  return std::max<size_t>(previous, record_bytes);
}

void BudgetTable::add_rank(uint32_t local_rank) {
  if (!get_counters().has_rank[local_rank % kSlotCount].exchange(true)) ++get_counters().rank_count;
}

uint32_t BudgetTable::get_rank_count() const { return get_counters().rank_count; }

void BudgetTable::reclaim_slots_periodically() {
  std::atomic<int64_t>& reclaim_time = get_counters().reclaim_nanoseconds;
  int64_t previous = reclaim_time;
  if (!is_recent(previous, kReclaimInterval) &&
      reclaim_time.compare_exchange_strong(previous, get_clock_nanoseconds())) {
    reclaim_slots();
  }
}

void BudgetTable::reclaim_slots() {
  const std::span slots = get_counters().get_slots();
  for (uint32_t slot = 0; slot < slots.size(); ++slot) {
    if (slots[slot] == 0 || !set_lock(descriptor_.get(), F_WRLCK, slot, 1)) continue;
    slots[slot] = 0;
    set_lock(descriptor_.get(), F_UNLCK, slot, 1);
  }
}

void BudgetTable::record_wait() { ++get_counters().wait_count; }

uint64_t BudgetTable::get_wait_count() const { return get_counters().wait_count; }

bool BudgetTable::claim_warning() { return !get_counters().has_warned.exchange(true); }

bool BudgetTable::is_same_table(int descriptor) const {
  const struct stat own = get_file_status(descriptor_.get());
  const struct stat other = get_file_status(descriptor);
  return own.st_dev == other.st_dev && own.st_ino == other.st_ino;
}

}  // namespace epochstore::client
