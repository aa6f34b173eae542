#pragma once

#include <filesystem>
#include <memory>

#include "common/buffer.h"
#include "common/file.h"

namespace epochstore::client {

// One process's slot in a table in shared memory, which counts the buffered bytes of a job on a
// host. The table needs no server: a process holds a lock on its slot's byte of the file, so the
// others can tell when it has exited, also from another PID namespace.
class BudgetTable {
 public:
  static constexpr const char* kDirectory = "/dev/shm";

  struct Usage {
    size_t byte_count = 0;
    uint32_t process_count = 0;  // At least 1: this one.
  };

  // Joins this user's table `name` in kDirectory, or a new one without a name if that fails.
  static Result<std::unique_ptr<BudgetTable>> join_job_table(std::string_view name);
  // Joins the table at `path`, which the first process creates and the last one removes.
  static Result<std::unique_ptr<BudgetTable>> join_file(const std::filesystem::path& path);
  // Joins the table behind `descriptor`, or a new one without a name if that is closed.
  static Result<std::unique_ptr<BudgetTable>> join_descriptor(ScopedDescriptor descriptor);
  // Removes the table at `path` unless a process has a slot in it.
  static void remove_unused_file(const std::filesystem::path& path);

  BudgetTable(const BudgetTable&) = delete;
  BudgetTable& operator=(const BudgetTable&) = delete;
  ~BudgetTable();

  void set_used_bytes(size_t byte_count);
  // Keeps the slot, but excludes it from `process_count` until the next set_used_bytes().
  void deactivate_slot();
  // Sums the slots. A separate total would stay wrong if a process exited between two updates.
  Usage get_usage() const;
  // Records that this process is running, so that it will free what exceeds its share.
  void record_heartbeat();
  // Sums the bytes above `reserve_bytes` of the processes that have a recent heartbeat.
  size_t sum_draining_bytes(size_t reserve_bytes) const;
  // Records a record's size, and returns the largest that any process has recorded.
  size_t update_max_record_bytes(size_t record_bytes);
  // Counts the host's rank `local_rank` as one that has reached this table.
  void add_rank(uint32_t local_rank);
  uint32_t get_rank_count() const;
  // Frees the slots of processes that have exited.
  void reclaim_slots();
  // The same, unless another process has just done so.
  void reclaim_slots_periodically();
  // Counts the times that any process has waited for space.
  void record_wait();
  uint64_t get_wait_count() const;
  // Returns true to only one of the processes that call it.
  bool claim_warning();

  // Whether other ranks of the host may be unable to reach this table by its name.
  bool may_be_isolated() const { return may_be_isolated_; }
  int get_descriptor() const { return descriptor_.get(); }
  bool is_same_table(int descriptor) const;

 private:
  struct Counters;

  explicit BudgetTable(ScopedDescriptor descriptor) : descriptor_(std::move(descriptor)) {}
  Counters& get_counters() const;
  Status claim_slot();

  ScopedDescriptor descriptor_;  // Holds no lock, so a forked child may inherit it.
  std::filesystem::path path_;   // Empty for a table without a name.
  Buffer mapping_;               // Holds the slot's lock.
  uint32_t slot_ = 0;
  bool may_be_isolated_ = true;
};

}  // namespace epochstore::client
