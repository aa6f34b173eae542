#include "server/disk_monitor.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::server {
namespace {

constexpr auto kProbeInterval = std::chrono::minutes(1);
constexpr auto kProbeFileName = "PROBE";

int64_t to_milliseconds(Duration duration) { return duration / std::chrono::milliseconds(1); }

}  // namespace

DiskMonitor::DiskMonitor(Runtime& runtime, Disk& disk, const Settings& settings)
    : runtime_(runtime),
      disk_(disk),
      clock_(runtime, settings.heartbeat_interval),
      error_timeout_(settings.suspect_timeout),
      timeouts_(settings) {}

template <typename T>
Task<T> DiskMonitor::await_operation(Completion<T> operation, CountedErrors counted) {
  const auto running_count = running_counts_.try_emplace(running_counts_.end(), time_);
  ++running_count->second;
  T result = co_await operation;
  if (--running_count->second == 0) running_counts_.erase(running_count);
  if (!result.is_ok()) {
    const Status error = get_status(result);
    const bool is_io_error = error.code() == ErrorCode::kIoError;
    needs_probe_ |= is_io_error;
    io_error_count_ += is_io_error;
    if (counted == CountedErrors::kAll || (counted == CountedErrors::kIoError && is_io_error)) {
      record_error(error);
    }
  }
  co_return result;
}

template <typename T>
Completion<T> DiskMonitor::watch_operation(Completion<T> operation, CountedErrors counted) {
  Completion<T> completion;
  tasks_.spawn(await_operation(std::move(operation), counted), completion.make_callback());
  return completion;
}

void DiskMonitor::record_error(const Status& error) {
  if (error.code() == ErrorCode::kNoSpace) return;
  runtime_.get_metrics().increment("disk_errors_total");
  if (std::exchange(last_error_, error).is_ok()) first_error_time_ = time_;
  last_error_time_ = time_;
}

Duration DiskMonitor::get_oldest_operation_age() const {
  return running_counts_.empty() ? Duration::zero() : time_ - running_counts_.begin()->first;
}

std::string DiskMonitor::describe_failure() const {
  if (is_hung()) {
    return fmt::format("an operation has not completed in {} ms",
                       to_milliseconds(timeouts_.disk_operation));
  }
  if (last_error_.is_ok() || last_error_time_ - first_error_time_ < error_timeout_) return {};
  return last_error_.message();
}

void DiskMonitor::handle_tick() {
  time_ += clock_.handle_tick();
  if (last_passed_probe_time_ - last_error_time_ >= timeouts_.disk_recovery) last_error_ = {};
  const bool had_failed = !std::exchange(failure_, describe_failure()).empty();
  if (!had_failed && !failure_.empty()) {
    runtime_.get_metrics().increment("disk_failures_total");
    runtime_.log(LogLevel::kError, "the disk has failed: {}", failure_);
  } else if (had_failed && failure_.empty()) {
    runtime_.get_metrics().increment("disk_recoveries_total");
    runtime_.log(LogLevel::kInfo, "the disk has recovered");
  }

  needs_probe_ |= !last_error_.is_ok() || !probe_callbacks_.empty() ||
                  time_ - last_probe_time_ >= kProbeInterval;
  if (needs_probe_ && !is_probing_ && time_ - last_probe_time_ >= error_timeout_ / 2) {
    tasks_.spawn(run_probe());
  }
}

Task<Status> DiskMonitor::write_and_read_probe() {
  const Buffer block = Buffer::allocate_aligned(kDiskBlockBytes);
  std::fill_n(block.data(), block.size(), 'p');
  CO_RETURN_IF_ERROR(co_await create_file(kProbeFileName));
  CO_RETURN_IF_ERROR(co_await write_file(kProbeFileName, 0, {block}));
  CO_RETURN_IF_ERROR(co_await sync_file(kProbeFileName));
  const Result<Buffer> stored = co_await read_file(kProbeFileName, 0, block.size());
  CO_RETURN_IF_ERROR(stored);
  if (stored->view() == block.view()) co_return Status();
  co_return make_error(ErrorCode::kIoError, "{} differs from the bytes written", kProbeFileName);
}

Task<> DiskMonitor::run_probe() {
  is_probing_ = true;
  last_probe_time_ = time_;
  auto callbacks = std::exchange(probe_callbacks_, {});
  const Status status = co_await write_and_read_probe();
  std::ignore = co_await remove_file(kProbeFileName);  // Its error counts like any other.
  const bool has_passed = status.is_ok() || status.code() == ErrorCode::kNoSpace;
  if (has_passed) {
    last_passed_probe_time_ = last_probe_time_;
  } else {
    record_error(status);
  }
  is_probing_ = needs_probe_ = false;
  for (auto& callback : callbacks) callback(has_passed ? Status() : status);
}

Task<Status> DiskMonitor::wait_for_probe() {
  Completion<Status> completion;
  probe_callbacks_.emplace_back(completion.make_callback());
  co_return co_await completion;
}

Completion<Status> DiskMonitor::create_file(const std::string& name) {
  return watch_operation(disk_.create_file(name), CountedErrors::kAll);
}

Completion<Status> DiskMonitor::write_file(const std::string& name, uint64_t offset,
                                           BufferList data) {
  // An aborted epoch's segment can be deleted before its queued writes start.
  const auto counted = name.ends_with(".segment") ? CountedErrors::kIoError : CountedErrors::kAll;
  return watch_operation(disk_.write_file(name, offset, std::move(data)), counted);
}

Completion<Result<Buffer>> DiskMonitor::read_file(const std::string& name, uint64_t offset,
                                                  size_t size) {
  return watch_operation(disk_.read_file(name, offset, size), CountedErrors::kNone);
}

Completion<Status> DiskMonitor::sync_file(const std::string& name) {
  return watch_operation(disk_.sync_file(name), CountedErrors::kIoError);
}

Completion<Status> DiskMonitor::allocate_file(const std::string& name, uint64_t size) {
  return watch_operation(disk_.allocate_file(name, size), CountedErrors::kNone);
}

Completion<Status> DiskMonitor::resize_file(const std::string& name, uint64_t size) {
  return watch_operation(disk_.resize_file(name, size), CountedErrors::kIoError);
}

Completion<Status> DiskMonitor::punch_holes(const std::string& name, std::vector<FileRange> holes) {
  return watch_operation(disk_.punch_holes(name, std::move(holes)), CountedErrors::kNone);
}

Completion<Status> DiskMonitor::rename_file(const std::string& source, const std::string& target) {
  return watch_operation(disk_.rename_file(source, target), CountedErrors::kIoError);
}

Completion<Status> DiskMonitor::remove_file(const std::string& name) {
  return watch_operation(disk_.remove_file(name), CountedErrors::kIoError);
}

Completion<Status> DiskMonitor::sync_directory() {
  return watch_operation(disk_.sync_directory(), CountedErrors::kAll);
}

Completion<Result<std::vector<FileInfo>>> DiskMonitor::list_files() {
  return watch_operation(disk_.list_files(), CountedErrors::kAll);
}

Completion<Result<DiskSpace>> DiskMonitor::get_space() {
  return watch_operation(disk_.get_space(), CountedErrors::kAll);
}

}  // namespace epochstore::server
