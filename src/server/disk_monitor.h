#pragma once

#include <map>
#include <vector>

#include "protocol/timeouts.h"
#include "runtime/active_clock.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore::server {

// Forwards operations to a disk, and detects that the disk has failed while the process runs on:
// its errors keep recurring, or an operation does not complete. A probe file tests the disk after
// any error, and once a minute. A pause of the process does not count as a hung disk.
//
// A caller that an operation's completion has resumed must not destroy the monitor.
class DiskMonitor final : public Disk {
 public:
  DiskMonitor(Runtime& runtime, Disk& disk, const Settings& settings);

  // Called every heartbeat_interval.
  void handle_tick();
  // Empty unless the disk has failed.
  const std::string& get_failure() const { return failure_; }
  // Whether an operation has been running for longer than Timeouts::disk_operation.
  bool is_hung() const { return get_oldest_operation_age() > timeouts_.disk_operation; }
  // Zero if no operation is running.
  Duration get_oldest_operation_age() const;
  uint64_t get_io_error_count() const { return io_error_count_; }
  // Returns the result of a probe that starts after this call. It tells a bad block from a failure.
  Task<Status> wait_for_probe();

  Completion<Status> create_file(const std::string& name) override;
  Completion<Status> write_file(const std::string& name, uint64_t offset, BufferList data) override;
  Completion<Result<Buffer>> read_file(const std::string& name, uint64_t offset,
                                       size_t size) override;
  Completion<Status> sync_file(const std::string& name) override;
  Completion<Status> allocate_file(const std::string& name, uint64_t size) override;
  Completion<Status> resize_file(const std::string& name, uint64_t size) override;
  Completion<Status> punch_holes(const std::string& name, std::vector<FileRange> holes) override;
  Completion<Status> rename_file(const std::string& source, const std::string& target) override;
  Completion<Status> remove_file(const std::string& name) override;
  Completion<Status> sync_directory() override;
  void close_file(const std::string& name) override { disk_.close_file(name); }
  Completion<Result<std::vector<FileInfo>>> list_files() override;
  Completion<Result<DiskSpace>> get_space() override;

 private:
  // Which errors of an operation count against the disk. kNoSpace never does.
  enum class CountedErrors : uint8_t {
    // The cause may be one bad block or an unsupported operation, so kIoError only starts a probe.
    kNone,
    kIoError,  // The file may have been deleted on purpose.
    kAll,
  };

  template <typename T>
  Completion<T> watch_operation(Completion<T> operation, CountedErrors counted);
  template <typename T>
  Task<T> await_operation(Completion<T> operation, CountedErrors counted);
  void record_error(const Status& error);
  std::string describe_failure() const;
  Task<Status> write_and_read_probe();
  Task<> run_probe();

  Runtime& runtime_;
  Disk& disk_;
  ActiveClock clock_;
  const Duration error_timeout_;  // Errors that recur for this long are persistent.
  const Timeouts timeouts_;
  Duration time_{};  // Of the last tick, so that its operations share one entry below.
  std::map<Duration, size_t> running_counts_;  // Of operations, by start time.
  Status last_error_;                          // Ok once the disk has recovered.
  Duration first_error_time_{};
  Duration last_error_time_{};
  Duration last_probe_time_{};
  Duration last_passed_probe_time_{};
  uint64_t io_error_count_ = 0;
  std::vector<Callback<Status>> probe_callbacks_;  // For the next probe.
  bool needs_probe_ = false;
  bool is_probing_ = false;
  std::string failure_;
  TaskScope tasks_;
};

}  // namespace epochstore::server
