#include "simulated_runtime/simulated_disk.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::simulation {
namespace {

constexpr size_t kSectorBytes = 512;
constexpr auto kHungPollInterval = std::chrono::milliseconds(100);

Status make_injected_error(std::string_view operation, std::string_view name) {
  return make_error(ErrorCode::kIoError, "injected failure to {} '{}'", operation, name);
}

}  // namespace

template <typename T, typename Operation>
Completion<T> SimulatedDisk::start_operation(Operation operation, Duration queue_delay,
                                             bool is_sync) {
  Completion<T> completion;
  if (!process_->is_alive) return completion;
  const uint64_t sequence = next_sequence_++;
  operations_in_flight_[sequence] = [this, is_sync, operation = std::move(operation),
                                     complete = completion.make_callback()](bool should_complete) {
    // Only the operations that change nothing return a value.
    const bool is_refused = options_.failure == DiskFailure::kReadOnly ||
                            (options_.failure == DiskFailure::kMountedReadOnly && !is_sync);
    const bool has_failed =
        options_.failure == DiskFailure::kDead || (is_refused && std::is_same_v<T, Status>);
    T result = has_failed ? T(make_injected_error("access", ".")) : T(operation());
    if (should_complete) complete(std::move(result));
  };
  const Duration latency =
      queue_.get_random().generate_duration(options_.min_latency, options_.max_latency);
  complete_operation(sequence, queue_delay + latency);
  return completion;
}

Duration SimulatedDisk::reserve_bandwidth(size_t byte_count) {
  if (options_.write_bytes_per_second == 0) return {};
  const Duration now = queue_.get_elapsed();
  busy_until_ = std::max(busy_until_, now) +
                Duration(std::chrono::seconds(1)) * byte_count / options_.write_bytes_per_second;
  return busy_until_ - now;
}

void SimulatedDisk::complete_operation(uint64_t sequence, Duration delay) {
  queue_.schedule(process_, delay, [this, sequence] {
    if (options_.failure == DiskFailure::kHung)
      return complete_operation(sequence, kHungPollInterval);
    operations_in_flight_.extract(sequence).mapped()(true);
  });
}

Completion<Status> SimulatedDisk::create_file(const std::string& name) {
  EPOCHSTORE_CHECK(!name.empty() && name.find('/') == std::string::npos);
  return start_operation<Status>([this, name] {
    change_directory({.target = name, .file = std::make_shared<File>()});
    return Status();
  });
}

Completion<Status> SimulatedDisk::write_file(const std::string& name, uint64_t offset,
                                             BufferList data) {
  EPOCHSTORE_CHECK(offset % kDiskBlockBytes == 0);
  for (const Buffer& buffer : data) {
    EPOCHSTORE_CHECK(buffer.size() % kDiskBlockBytes == 0 && buffer.get_block_offset() == 0);
  }
  const Duration queue_delay = reserve_bandwidth(get_total_size(data));
  auto write = [this, name, offset, buffers = std::move(data)] {
    const size_t size = get_total_size(buffers);
    if (size == 0) return find_file(name).status();
    FileChange change{.offset = offset};
    for (const Buffer& buffer : buffers)
      change.bytes.write_bytes(change.bytes.get_size(), buffer.view());
    written_bytes_ += size;
    Random& random = queue_.get_random();
    if (!random.generate_bool(options_.write_failure_probability)) {
      return change_file(name, std::move(change));
    }
    change.bytes.resize(random.generate_below(size / kSectorBytes) * kSectorBytes);
    if (change.bytes.get_size() != 0) RETURN_IF_ERROR(change_file(name, std::move(change)));
    return make_injected_error("write", name);
  };
  return start_operation<Status>(std::move(write), queue_delay);
}

Completion<Result<Buffer>> SimulatedDisk::read_file(const std::string& name, uint64_t offset,
                                                    size_t size) {
  return start_operation<Result<Buffer>>([this, name, offset, size]() -> Result<Buffer> {
    const auto file = find_file(name);
    RETURN_IF_ERROR(file);
    const auto unreadable = (*file)->unreadable_offsets.lower_bound(offset);
    if (queue_.get_random().generate_bool(options_.read_failure_probability) ||
        (unreadable != (*file)->unreadable_offsets.end() && *unreadable - offset < size)) {
      return make_injected_error("read", name);
    }
    const FileContents& contents = (*file)->contents;
    const size_t start = std::min(offset, contents.get_size());
    Buffer bytes = Buffer::allocate(std::min(size, contents.get_size() - start));
    contents.copy_bytes(start, {bytes.data(), bytes.size()});
    read_bytes_ += bytes.size();
    ++read_count_;
    return bytes;
  });
}

Completion<Status> SimulatedDisk::sync_file(const std::string& name) {
  auto sync = [this, name, sequence_limit = next_sequence_] {
    const auto found = find_file(name);
    RETURN_IF_ERROR(found);
    File& file = **found;
    ++sync_count_;
    if (queue_.get_random().generate_bool(options_.sync_failure_probability)) {
      tear_unsynced_changes(file, 0.5);
      return make_injected_error("sync", name);
    }
    auto& changes = file.unsynced_changes;
    for (; !changes.empty() && changes.front().sequence < sequence_limit; changes.pop_front()) {
      apply_change(file.durable_contents, changes.front());
    }
    return Status();
  };
  return start_operation<Status>(std::move(sync), {}, /*is_sync=*/true);
}

Completion<Status> SimulatedDisk::allocate_file(const std::string& name, uint64_t size) {
  return start_operation<Status>([this, name, size] {
    const auto file = find_file(name);
    RETURN_IF_ERROR(file);
    return size > (*file)->contents.get_size() ? change_file(name, {.offset = size}) : Status();
  });
}

Completion<Status> SimulatedDisk::resize_file(const std::string& name, uint64_t size) {
  return start_operation<Status>(
      [this, name, size] { return change_file(name, {.offset = size}); });
}

Completion<Status> SimulatedDisk::punch_holes(const std::string& name,
                                              std::vector<FileRange> holes) {
  return start_operation<Status>([this, name, holes = std::move(holes)] {
    const auto found = find_file(name);
    RETURN_IF_ERROR(found);
    File& file = **found;
    for (const auto [offset, size] : holes) {
      EPOCHSTORE_CHECK(offset % kDiskBlockBytes == 0 && size % kDiskBlockBytes == 0);
      if (!options_.can_punch_holes ||
          queue_.get_random().generate_bool(options_.write_failure_probability)) {
        return make_injected_error("punch a hole in", name);
      }
      const uint64_t end_offset = std::min(offset + size, file.contents.get_size());
      if (offset >= end_offset) continue;
      FileChange change{.offset = offset};
      change.bytes.resize(end_offset - offset);
      RETURN_IF_ERROR(change_file(name, std::move(change)));
      for (uint64_t block = offset; block < end_offset; block += kDiskBlockBytes) {
        file.hole_offsets.insert(block);
      }
    }
    return Status();
  });
}

Completion<Status> SimulatedDisk::rename_file(const std::string& source,
                                              const std::string& target) {
  return start_operation<Status>([this, source, target] {
    if (source != options_.failing_rename_source) return move_file(source, target);
    options_.failing_rename_source.clear();
    return make_error(ErrorCode::kNoSpace, "no space to rename '{}'", source);
  });
}

Completion<Status> SimulatedDisk::remove_file(const std::string& name) {
  return start_operation<Status>([this, name] { return move_file(name, ""); });
}

Completion<Status> SimulatedDisk::sync_directory() {
  auto sync = [this, sequence_limit = next_sequence_] {
    ++sync_count_;
    if (queue_.get_random().generate_bool(options_.sync_failure_probability)) {
      return make_injected_error("sync", ".");
    }
    auto& changes = unsynced_directory_changes_;
    for (; !changes.empty() && changes.front().sequence < sequence_limit; changes.pop_front()) {
      apply_change(durable_directory_, changes.front());
    }
    return Status();
  };
  return start_operation<Status>(std::move(sync), {}, /*is_sync=*/true);
}

Completion<Result<std::vector<FileInfo>>> SimulatedDisk::list_files() {
  return start_operation<Result<std::vector<FileInfo>>>([this] {
    std::vector<FileInfo> files;
    files.reserve(directory_.size());
    for (const auto& [name, file] : directory_) files.push_back({name, file->contents.get_size()});
    return files;
  });
}

Completion<Result<DiskSpace>> SimulatedDisk::get_space() {
  return start_operation<Result<DiskSpace>>([this] {
    const uint64_t capacity_bytes = options_.capacity_bytes;
    return DiskSpace{capacity_bytes, capacity_bytes - std::min(capacity_bytes, get_used_bytes()),
                     options_.failure == DiskFailure::kMountedReadOnly};
  });
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, file] : directory_) {
    used_bytes += round_up(file->contents.get_size(), kDiskBlockBytes) -
                  file->hole_offsets.size() * kDiskBlockBytes;
  }
  return used_bytes;
}

DiskImage SimulatedDisk::capture_image() const {
  DiskImage image;
  for (const auto& [name, file] : directory_) image[name] = file->contents.read_bytes(0, SIZE_MAX);
  return image;
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  EPOCHSTORE_CHECK(operations_in_flight_.empty());
  directory_.clear();
  for (const auto& [name, bytes] : image) {
    const FileContents contents(bytes);
    directory_[name] = std::make_shared<File>(File{contents, contents});
  }
  durable_directory_ = directory_;
  unsynced_directory_changes_.clear();
}

void SimulatedDisk::flip_bit(const std::string& name, uint64_t offset, unsigned bit_index) {
  File& file = **find_file(name);
  EPOCHSTORE_CHECK(offset < file.contents.get_size());
  for (FileContents* contents : {&file.contents, &file.durable_contents}) {
    if (offset >= contents->get_size()) continue;
    const auto byte = static_cast<char>(contents->read_bytes(offset, 1)[0] ^ (1 << bit_index));
    contents->write_bytes(offset, {&byte, 1});
  }
}

void SimulatedDisk::add_bad_sector(const std::string& name, uint64_t offset) {
  (*find_file(name))->unreadable_offsets.insert(offset);
}

void SimulatedDisk::interrupt_operations() {
  for (auto& [sequence, operation] : std::exchange(operations_in_flight_, {})) {
    if (queue_.get_random().generate_bool()) operation(false);
  }
}

void SimulatedDisk::lose_power() {
  Random& random = queue_.get_random();
  const double entry_survival_probability = random.pick_value({0.0, 0.5, 1.0});
  for (const DirectoryChange& change : std::exchange(unsynced_directory_changes_, {})) {
    if (random.generate_bool(entry_survival_probability)) apply_change(durable_directory_, change);
  }
  directory_ = durable_directory_;
  for (const auto& [name, file] : directory_) {
    tear_unsynced_changes(*file, random.pick_value({0.0, 0.5, 0.9, 1.0}));
  }
}

Result<std::shared_ptr<SimulatedDisk::File>> SimulatedDisk::find_file(
    const std::string& name) const {
  const auto entry = directory_.find(name);
  if (entry == directory_.end()) return make_error(ErrorCode::kNotFound, "no file '{}'", name);
  return entry->second;
}

Status SimulatedDisk::change_file(const std::string& name, FileChange change) {
  const auto found = find_file(name);
  RETURN_IF_ERROR(found);
  File& file = **found;
  const uint64_t end_offset = change.offset + change.bytes.get_size();
  if (end_offset > file.contents.get_size() &&
      get_used_bytes() + end_offset - file.contents.get_size() > options_.capacity_bytes) {
    return make_error(ErrorCode::kNoSpace, "cannot extend '{}' to {} bytes: capacity_bytes is {}",
                      name, end_offset, options_.capacity_bytes);
  }
  change.sequence = next_sequence_++;
  apply_change(file.contents, change);
  std::set<uint64_t>& holes = file.hole_offsets;
  holes.erase(holes.lower_bound(change.offset),
              change.bytes.get_size() == 0 ? holes.end() : holes.lower_bound(end_offset));
  file.unsynced_changes.push_back(std::move(change));
  return {};
}

Status SimulatedDisk::move_file(const std::string& source, const std::string& target) {
  const auto file = find_file(source);
  RETURN_IF_ERROR(file);
  change_directory({.source = source, .target = target, .file = *file});
  return {};
}

void SimulatedDisk::change_directory(DirectoryChange change) {
  change.sequence = next_sequence_++;
  apply_change(directory_, change);
  unsynced_directory_changes_.push_back(std::move(change));
}

void SimulatedDisk::tear_unsynced_changes(File& file, double survival_probability) {
  if (file.unsynced_changes.empty()) return;
  for (const FileChange& change : std::exchange(file.unsynced_changes, {})) {
    apply_torn_change(file.durable_contents, change, survival_probability);
  }
  // The file size may reach the medium before the blocks do.
  if (file.durable_contents.get_size() < file.contents.get_size() &&
      queue_.get_random().generate_bool()) {
    file.durable_contents.resize(file.contents.get_size());
  }
  file.contents = file.durable_contents;
  std::erase_if(file.hole_offsets, [&](uint64_t offset) {
    return offset >= file.contents.get_size() ||
           file.contents.read_bytes(offset, kDiskBlockBytes).find_first_not_of('\0') !=
               std::string::npos;
  });
}

void SimulatedDisk::apply_torn_change(FileContents& contents, const FileChange& change,
                                      double survival_probability) {
  Random& random = queue_.get_random();
  if (change.bytes.get_size() == 0 && random.generate_bool(survival_probability)) {
    apply_change(contents, change);
  }
  for (size_t start = 0; start < change.bytes.get_size(); start += kDiskBlockBytes) {
    std::string block = change.bytes.read_bytes(start, kDiskBlockBytes);
    if (!random.generate_bool(survival_probability)) {
      if (!random.generate_bool(survival_probability / 2)) continue;
      block = block.substr(0, random.generate_below(kDiskBlockBytes));
    }
    contents.write_bytes(change.offset + start, block);
    contents.resize(round_up(contents.get_size(), kSectorBytes));
  }
}

void SimulatedDisk::apply_change(FileContents& contents, const FileChange& change) {
  if (change.bytes.get_size() == 0) {
    contents.resize(change.offset);
  } else {
    contents.write_contents(change.offset, change.bytes);
  }
}

void SimulatedDisk::apply_change(Directory& directory, const DirectoryChange& change) {
  // A file has at most one name, even if an earlier rename was undone.
  if (const auto source = directory.find(change.source);
      source != directory.end() && source->second == change.file) {
    directory.erase(source);
  } else if (!change.source.empty()) {
    std::erase_if(directory, [&](const auto& entry) { return entry.second == change.file; });
  }
  if (!change.target.empty()) directory[change.target] = change.file;
}

}  // namespace epochstore::simulation
