#pragma once

#include <map>

#include "common/error.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore::server_benchmark {

// Discards the contents of segment files, except for the end that has their index, and passes
// everything else to `disk`. Only the benchmark links it, so no setting can make a real server lose
// data this way.
class NullDisk final : public Disk {
 public:
  NullDisk(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  Completion<Status> create_file(const std::string& name) override {
    return disk_.create_file(name);
  }
  Completion<Status> write_file(const std::string& name, uint64_t offset,
                                BufferList data) override {
    if (!is_segment(name)) return disk_.write_file(name, offset, data);
    std::map<uint64_t, BufferList>& tail = tails_[name];
    tail[offset] = std::move(data);
    const uint64_t end_offset = tail.rbegin()->first + get_total_size(tail.rbegin()->second);
    while (tail.size() > 1 && std::next(tail.begin())->first + kTailBytes <= end_offset) {
      tail.erase(tail.begin());
    }
    return complete_later(Status());
  }
  Completion<Result<Buffer>> read_file(const std::string& name, uint64_t offset,
                                       size_t size) override {
    // The benchmark would otherwise measure the salvage of its replicas.
    if (const auto tail = tail_offsets_.find(name);
        tail != tail_offsets_.end() && offset < tail->second) {
      runtime_.stop_with_error(make_error(
          ErrorCode::kIoError, "the null disk has discarded offset {} of {}", offset, name));
    }
    return disk_.read_file(name, offset, size);
  }
  Completion<Status> sync_file(const std::string& name) override {
    return start_task(write_tail_and_sync(name));
  }
  Completion<Status> allocate_file(const std::string& name, uint64_t size) override {
    return is_segment(name) ? complete_later(Status()) : disk_.allocate_file(name, size);
  }
  Completion<Status> resize_file(const std::string& name, uint64_t size) override {
    return is_segment(name) ? complete_later(Status()) : disk_.resize_file(name, size);
  }
  Completion<Status> punch_holes(const std::string& name, std::vector<FileRange> holes) override {
    return is_segment(name) ? complete_later(Status()) : disk_.punch_holes(name, std::move(holes));
  }
  Completion<Status> rename_file(const std::string& source, const std::string& target) override {
    return disk_.rename_file(source, target);
  }
  Completion<Status> remove_file(const std::string& name) override {
    return disk_.remove_file(name);
  }
  Completion<Status> sync_directory() override { return disk_.sync_directory(); }
  void close_file(const std::string& name) override { disk_.close_file(name); }
  Completion<Result<std::vector<FileInfo>>> list_files() override { return disk_.list_files(); }
  Completion<Result<DiskSpace>> get_space() override {
    constexpr uint64_t kCapacityBytes = uint64_t{1} << 50;
    return complete_later(Result<DiskSpace>(DiskSpace{kCapacityBytes, kCapacityBytes}));
  }

 private:
  static constexpr uint64_t kTailBytes = uint64_t{1} << 20;

  static bool is_segment(const std::string& name) { return name.ends_with(".segment"); }

  Task<Status> write_tail_and_sync(std::string name) {
    if (const auto tail = tails_.extract(name)) {
      tail_offsets_[name] = tail.mapped().begin()->first;
      for (const auto& [offset, data] : tail.mapped()) {
        CO_RETURN_IF_ERROR(co_await disk_.write_file(name, offset, data));
      }
    }
    co_return co_await disk_.sync_file(name);
  }

  template <typename T>
  Task<T> delay_result(T result) {
    co_await runtime_.sleep_for({});
    co_return result;
  }

  template <typename T>
  Completion<T> start_task(Task<T> task) {
    Completion<T> completion;
    tasks_.spawn(std::move(task), completion.make_callback());
    return completion;
  }

  template <typename T>
  Completion<T> complete_later(T result) {
    return start_task(delay_result(std::move(result)));
  }

  Runtime& runtime_;
  Disk& disk_;
  // By name: the last writes of each unsynced segment by offset, and where those of the others
  // start.
  std::map<std::string, std::map<uint64_t, BufferList>> tails_;
  std::map<std::string, uint64_t> tail_offsets_;
  TaskScope tasks_;
};

}  // namespace epochstore::server_benchmark
