#pragma once

#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore::server_benchmark {

// Discards the contents of segment files, and passes everything else to `disk`. Only the benchmark
// links it, so no setting can make a real server lose data this way.
class NullDisk final : public Disk {
 public:
  NullDisk(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  Completion<Status> create_file(const std::string& name) override {
    return disk_.create_file(name);
  }
  Completion<Status> write_file(const std::string& name, uint64_t offset,
                                BufferList data) override {
    return is_segment(name) ? complete_later(Status()) : disk_.write_file(name, offset, data);
  }
  Completion<Result<Buffer>> read_file(const std::string& name, uint64_t offset,
                                       size_t size) override {
    return disk_.read_file(name, offset, size);
  }
  Completion<Status> sync_file(const std::string& name) override { return disk_.sync_file(name); }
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
  static bool is_segment(const std::string& name) { return name.ends_with(".segment"); }

  template <typename T>
  Task<T> delay_result(T result) {
    co_await runtime_.sleep_for({});
    co_return result;
  }

  template <typename T>
  Completion<T> complete_later(T result) {
    Completion<T> completion;
    tasks_.spawn(delay_result(std::move(result)), completion.make_callback());
    return completion;
  }

  Runtime& runtime_;
  Disk& disk_;
  TaskScope tasks_;
};

}  // namespace epochstore::server_benchmark
