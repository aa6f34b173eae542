#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/disk/disk.h"
#include "simulated_runtime/event_queue.h"
#include "simulated_runtime/file_contents.h"

namespace epochstore::simulation {

enum class DiskFailure : uint8_t {
  kNone,
  kReadOnly,         // Every change and sync fails.
  kMountedReadOnly,  // Every change fails.
  kDead,             // Every operation fails.
  kHung,             // Operations complete only after the failure has ended.
};

struct DiskOptions {
  uint64_t capacity_bytes = uint64_t{1} << 40;
  // Each operation takes effect after its own random latency, which reorders concurrent ones.
  Duration min_latency = std::chrono::microseconds(10);
  Duration max_latency = std::chrono::microseconds(500);
  // Writes first wait for their turn at this rate. 0: unlimited.
  uint64_t write_bytes_per_second = 0;
  // Probabilities of kIoError. A failed write or sync leaves its blocks torn.
  double write_failure_probability = 0;
  double sync_failure_probability = 0;
  double read_failure_probability = 0;
  bool can_punch_holes = true;
  std::string failing_rename_source;  // The next rename of this file fails with kNoSpace.
  DiskFailure failure = DiskFailure::kNone;
};

using DiskImage = std::map<std::string, std::string>;  // File contents by name.

// An in-memory Disk that uses all the freedom of that interface's crash semantics. A misaligned
// write aborts the process.
class SimulatedDisk final : public Disk {
 public:
  // `process` is the owning node's current process, and changes at each restart.
  SimulatedDisk(EventQueue& queue, const std::shared_ptr<Process>& process)
      : queue_(queue), process_(process) {}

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
  void close_file(const std::string& /*name*/) override {}  // It keeps no descriptors.
  Completion<Result<std::vector<FileInfo>>> list_files() override;
  Completion<Result<DiskSpace>> get_space() override;

  // May be changed at any time.
  DiskOptions& get_options() { return options_; }
  uint64_t get_used_bytes() const;
  size_t get_file_count() const { return directory_.size(); }
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_read_bytes() const { return read_bytes_; }
  uint64_t get_read_count() const { return read_count_; }
  uint64_t get_sync_count() const { return sync_count_; }

  // The current contents, synced or not.
  DiskImage capture_image() const;
  // Replaces the contents durably; an empty `image` is a new disk. For a crashed node.
  void restore_image(const DiskImage& image);
  // Changes the current and the durable contents. `offset` is below the size of the file.
  void flip_bit(const std::string& name, uint64_t offset, unsigned bit_index = 0);
  // Makes every read of this file that includes `offset` fail with kIoError.
  void add_bad_sector(const std::string& name, uint64_t offset);

  // For SimulatedNode::crash(). Each operation in flight takes effect or not.
  void interrupt_operations();
  // For SimulatedNode::crash(). Keeps a random part of the unsynced changes.
  void lose_power();

 private:
  // A write of `bytes` at `offset`, or with empty `bytes` a resize to `offset`.
  struct FileChange {
    uint64_t sequence = 0;
    uint64_t offset = 0;
    FileContents bytes;
  };
  struct File {
    FileContents contents;
    FileContents durable_contents;
    std::deque<FileChange> unsynced_changes;
    std::set<uint64_t> hole_offsets;  // Of the deallocated blocks.
    std::set<uint64_t> unreadable_offsets;
  };
  using Directory = std::map<std::string, std::shared_ptr<File>>;
  // An empty `source` is a creation, and an empty `target` a removal.
  struct DirectoryChange {
    uint64_t sequence = 0;
    std::string source;
    std::string target;
    std::shared_ptr<File> file;
  };

  template <typename T, typename Operation>
  Completion<T> start_operation(Operation operation, Duration queue_delay = {},
                                bool is_sync = false);
  // Returns the time until the device has transferred the bytes.
  Duration reserve_bandwidth(size_t byte_count);
  void complete_operation(uint64_t sequence, Duration delay);
  Result<std::shared_ptr<File>> find_file(const std::string& name) const;
  Status change_file(const std::string& name, FileChange change);
  Status move_file(const std::string& source, const std::string& target);
  void change_directory(DirectoryChange change);
  void tear_unsynced_changes(File& file, double survival_probability);
  void apply_torn_change(FileContents& contents, const FileChange& change,
                         double survival_probability);
  static void apply_change(FileContents& contents, const FileChange& change);
  static void apply_change(Directory& directory, const DirectoryChange& change);

  EventQueue& queue_;
  const std::shared_ptr<Process>& process_;
  DiskOptions options_;
  Directory directory_;
  Directory durable_directory_;
  std::deque<DirectoryChange> unsynced_directory_changes_;
  std::map<uint64_t, Callback<bool /*should_complete*/>> operations_in_flight_;
  uint64_t next_sequence_ = 0;
  Duration busy_until_{};
  uint64_t written_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t read_count_ = 0;
  uint64_t sync_count_ = 0;
};

}  // namespace epochstore::simulation
