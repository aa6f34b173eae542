#include "storage/manifest/manifest_file.h"

#include <algorithm>
#include <array>

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"
#include "protocol/disk_frame.h"
#include "runtime/disk/read_retry.h"
#include "storage/manifest/manifest_edit.h"

// A manifest file is a series of block-aligned disk frames, whose prefix is the update's sequence.
// Each frame's checksum seeds that of the next.
namespace epochstore::storage {
namespace {

constexpr uint32_t kStorageVersion = 7;
constexpr uint32_t kMinStorageVersion = 3;
constexpr size_t kSequenceBytes = 8;
constexpr size_t kHeaderBytes = kDiskFrameHeaderBytes + kSequenceBytes;
constexpr char kNewFileName[] = "MANIFEST-NEW";

std::string get_file_name(size_t file_index) { return fmt::format("MANIFEST-{}", file_index); }

struct StoredLog {
  uint32_t version = 0;
  uint64_t sequence = 0;  // Of the last intact frame; 0 if there is none.
  uint64_t last_checksum = 0;
  size_t end_offset = 0;
  BufferList messages;
};

uint64_t get_frame_bytes(size_t message_bytes) {
  return round_up(kHeaderBytes + message_bytes, kDiskBlockBytes);
}

uint64_t get_frame_checksum(std::string_view frame) {
  return ByteReader(frame).read_fixed<uint64_t>();
}

Buffer encode_frame(const disk::Manifest& message, uint32_t version, uint64_t sequence,
                    uint64_t checksum_seed) {
  std::array<char, kSequenceBytes> prefix{};
  write_fixed(prefix.data(), sequence);
  return encode_disk_frame(version, {prefix.data(), prefix.size()}, message, checksum_seed,
                           get_frame_bytes(message.ByteSizeLong()));
}

StoredLog decode_log(const Buffer& file) {
  StoredLog log;
  for (size_t offset = 0; offset < file.size();) {
    const std::string_view bytes = file.view().substr(offset);
    const auto frame = decode_disk_frame(bytes, kSequenceBytes, log.last_checksum);
    if (!frame) break;
    log.version = frame->version;
    log.sequence = ByteReader(frame->prefix).read_fixed<uint64_t>();
    log.messages.push_back(file.slice(offset + kHeaderBytes, frame->message.size()));
    log.last_checksum = get_frame_checksum(bytes);
    offset += get_frame_bytes(frame->message.size());
    log.end_offset = offset;
  }
  return log;
}

// Returns the ranges in which two strings of equal size differ. Close ones are joined.
std::vector<FileRange> list_differences(std::string_view left, std::string_view right) {
  constexpr size_t kMinGapBytes = 32;
  std::vector<FileRange> ranges;
  for (size_t offset = 0; offset < left.size(); ++offset) {
    if (left[offset] == right[offset]) continue;
    if (ranges.empty() || ranges.back().offset + ranges.back().size + kMinGapBytes <= offset) {
      ranges.push_back({offset, 0});
    }
    ranges.back().size = offset + 1 - ranges.back().offset;
  }
  return ranges;
}

// Both files have the same messages at the same offsets. This tries each choice between their bytes
// for the frame after `log`, and returns whether one has the checksum that `file` has for it.
bool repair_next_frame(const Buffer& file, const Buffer& other_file, const StoredLog& log) {
  constexpr size_t kMaxDifferenceCount = 8;
  const std::string_view frame = file.view().substr(std::min(log.end_offset, file.size()));
  if (frame.size() < kHeaderBytes) return false;
  const size_t message_offset = log.end_offset + kHeaderBytes;
  const size_t size =
      ByteReader(frame.substr(kDiskFrameHeaderBytes - sizeof(uint32_t))).read_fixed<uint32_t>();
  if (message_offset + size > std::min(file.size(), other_file.size())) return false;
  const std::string original(file.view().substr(message_offset, size));
  const std::string_view other = other_file.view().substr(message_offset, size);
  const std::vector<FileRange> ranges = list_differences(original, other);
  const auto is_valid_choice = [&](uint64_t choice) {
    for (size_t index = 0; index < ranges.size(); ++index) {
      const std::string_view source =
          (choice >> std::min(index, kMaxDifferenceCount - 1) & 1) != 0 ? other : original;
      write_bytes(file.data() + message_offset + ranges[index].offset,
                  source.substr(ranges[index].offset, ranges[index].size));
    }
    return decode_disk_frame(frame, kSequenceBytes, log.last_checksum).has_value();
  };
  // The last choice restores the original bytes.
  for (uint64_t choice = uint64_t{1} << std::min(ranges.size(), kMaxDifferenceCount);
       choice-- != 0;) {
    if (is_valid_choice(choice)) return true;
  }
  return false;
}

// Decodes `file` as far as the bytes of `other_file` can replace its damaged ones.
StoredLog decode_repaired_log(const Buffer& file, const Buffer& other_file) {
  const Buffer copy = Buffer::copy_from(file.view());
  StoredLog log = decode_log(copy);
  while (repair_next_frame(copy, other_file, log)) log = decode_log(copy);
  return log;
}

void report_damage(StoreContext& context, size_t file_index, std::string_view cause) {
  context.count_event("storage_damaged_manifests_total");
  context.runtime.log(LogLevel::kWarning, "{} is damaged, and will be rewritten: {}",
                      get_file_name(file_index), cause);
}

Status make_version_error(uint32_t version) {
  return make_error(ErrorCode::kVersionMismatch,
                    "the data directory has storage format version {}; expected at least {}",
                    version, kMinStorageVersion);
}

}  // namespace

ManifestFile::ManifestFile(StoreContext& context) : context_(context), version_(kStorageVersion) {}

bool ManifestFile::raise_version(uint32_t version) {
  return std::exchange(version_, std::max(version_, version)) < version;
}

// A process that crashed may have left writes and directory changes unsynced.
Task<Status> ManifestFile::prepare_files(const std::vector<FileInfo>& files) {
  for (size_t index = 0; index < logs_.size(); ++index) {
    const std::string name = get_file_name(index);
    const auto file = std::ranges::find(files, name, &FileInfo::name);
    if (file == files.end()) {
      const Status status = co_await context_.disk.create_file(name);
      // The other file suffices for a start on a read-only or full disk.
      if (std::ranges::count(files, get_file_name(1 - index), &FileInfo::name) == 0) {
        CO_RETURN_IF_ERROR(status);
      }
      logs_[index].needs_new_file = !status.is_ok();
    } else {
      context_.space.record_resize(std::exchange(logs_[index].file_bytes, file->size), file->size);
      context_.record_recovery_sync(co_await context_.disk.sync_file(name));
    }
  }
  context_.record_recovery_sync(co_await context_.disk.sync_directory());
  co_return Status();
}

Task<Result<disk::Manifest>> ManifestFile::load_manifest(const std::vector<FileInfo>& files) {
  CO_RETURN_IF_ERROR(co_await prepare_files(files));
  std::array<Buffer, 2> contents;
  std::array<StoredLog, 2> stored_logs;
  Status read_status;
  for (size_t index = 0; index < logs_.size(); ++index) {
    if (logs_[index].file_bytes == 0) continue;
    const Result<Buffer> file =
        co_await read_with_retries(context_.disk, get_file_name(index), 0, logs_[index].file_bytes);
    if (!file.is_ok()) {
      read_status = file.status();
      logs_[index].needs_new_file = true;
      report_damage(context_, index, read_status.message());
      continue;
    }
    stored_logs[index] = decode_log(contents[index] = *file);
    nonce_ = compute_hash64(file->view(), nonce_);
  }
  next_file_index_ = stored_logs[0].sequence > stored_logs[1].sequence ? 1 : 0;
  StoredLog newest = stored_logs[1 - next_file_index_];
  for (size_t index = 0; index < logs_.size(); ++index) {
    StoredLog repaired = decode_repaired_log(contents[index], contents[1 - index]);
    if (repaired.sequence > newest.sequence) newest = std::move(repaired);
  }
  sequence_ = newest.sequence;
  // The unreadable file may have the only state, and an empty one would delete segments.
  if (sequence_ == 0) CO_RETURN_IF_ERROR(read_status);
  for (size_t index = 0; index < logs_.size(); ++index) {
    const uint64_t sequence = stored_logs[index].sequence;
    if ((sequence != 0 && sequence + 1 >= sequence_) ||
        contents[index].view().find_first_not_of('\0') == std::string_view::npos) {
      continue;
    }
    report_damage(context_, index, "checksum mismatch");
  }
  if (sequence_ != 0 && newest.version < kMinStorageVersion) {
    co_return make_version_error(newest.version);
  }
  CO_RETURN_IF_ERROR(check_frame_version(newest.version));
  raise_version(newest.version);
  disk::Manifest history;
  const Buffer messages = concatenate_buffers(newest.messages);  // Parses as their merge.
  if (!history.ParseFromArray(messages.data(), static_cast<int>(messages.size()))) {
    co_return make_error(ErrorCode::kCorruption, "manifest {} is malformed", sequence_);
  }
  co_return apply_manifest_edits(std::move(history));
}

// Grows a file ahead of need. If that fails, the write may still fit.
Task<> ManifestFile::reserve_space(size_t file_index, uint64_t byte_count) {
  if (logs_[file_index].has_preallocation()) co_return;
  const uint64_t size = round_up(2 * byte_count, kDiskBlockBytes);
  if (!context_.reserve.can_preallocate(logs_.size() * (size - logs_[file_index].file_bytes))) {
    co_return;
  }
  if ((co_await context_.disk.allocate_file(get_file_name(file_index), size)).is_ok()) {
    context_.space.record_resize(std::exchange(logs_[file_index].file_bytes, size), size);
  }
}

// Without space for a new file, the old one stays: a drive remaps a bad sector that is overwritten.
Task<Status> ManifestFile::replace_file(size_t file_index, uint64_t byte_count) {
  Disk& disk = context_.disk;
  const Buffer zeros = Buffer::allocate_aligned(round_up(byte_count, kDiskBlockBytes));
  std::fill_n(zeros.data(), zeros.size(), '\0');
  Status status = co_await disk.create_file(kNewFileName);
  if (status.is_ok()) status = co_await disk.write_file(kNewFileName, 0, {zeros});
  if (status.is_ok()) status = co_await disk.rename_file(kNewFileName, get_file_name(file_index));
  if (!status.is_ok()) {
    std::ignore = co_await disk.remove_file(kNewFileName);  // The next attempt replaces it.
    co_return status.code() == ErrorCode::kNoSpace ? Status() : status;
  }
  Log& log = logs_[file_index];
  context_.space.record_resize(std::exchange(log.file_bytes, zeros.size()), zeros.size());
  CO_RETURN_IF_ERROR(co_await disk.sync_directory());
  log.needs_new_file = false;
  co_return Status();
}

bool ManifestFile::can_append_edit(const disk::Manifest& edit) const {
  const uint64_t frame_bytes = get_frame_bytes(edit.ByteSizeLong());
  return std::ranges::all_of(logs_, [frame_bytes](const Log& log) {
    return log.end_offset != 0 && frame_bytes < log.snapshot_bytes &&
           log.end_offset + frame_bytes <= log.file_bytes;
  });
}

Task<Status> ManifestFile::append_edit(const disk::Manifest& edit) {
  EPOCHSTORE_CHECK(can_append_edit(edit));
  for (size_t count = 0; count < logs_.size(); ++count) {
    CO_RETURN_IF_ERROR(co_await write_frame(edit));
  }
  co_return Status();
}

Task<Status> ManifestFile::write_snapshot(disk::Manifest& snapshot) {
  context_.count_event("storage_manifest_snapshots_total");
  snapshot.set_nonce(nonce_);
  const uint64_t byte_count = kHeaderBytes + snapshot.ByteSizeLong();
  for (Log& log : logs_) {
    log.snapshot_bytes = byte_count;
    log.end_offset = log.last_checksum = 0;
  }
  for (size_t count = 0; count < logs_.size(); ++count) {
    if (logs_[next_file_index_].needs_new_file) {
      CO_RETURN_IF_ERROR(co_await replace_file(next_file_index_, byte_count));
    }
    co_await reserve_space(next_file_index_, byte_count);
    CO_RETURN_IF_ERROR(co_await write_frame(snapshot));
  }
  co_return Status();
}

bool ManifestFile::is_full() const {
  if (std::ranges::all_of(logs_, &Log::has_preallocation)) return false;
  uint64_t missing_bytes = 0;
  for (const Log& log : logs_) {
    missing_bytes += std::max(log.snapshot_bytes, log.file_bytes) - log.file_bytes;
  }
  return !context_.reserve.leaves_space_for_deletion(missing_bytes);
}

Task<bool> ManifestFile::verify_files() {
  // After a failed write, the file that is not torn must not be the next one.
  if (std::ranges::count(logs_, 0, &Log::end_offset) != 0) co_return true;
  bool are_intact = true;
  for (size_t index = 0; index < logs_.size(); ++index) {
    Log& log = logs_[index];
    const std::string name = get_file_name(index);
    context_.disk.close_file(name);
    const Result<Buffer> file = co_await read_with_retries(context_.disk, name, 0, log.end_offset);
    if (file.is_ok() && decode_log(*file).last_checksum == log.last_checksum) continue;
    report_damage(context_, index, file.is_ok() ? "checksum mismatch" : file.status().message());
    log.needs_new_file |= !file.is_ok();
    next_file_index_ = index;
    are_intact = false;
  }
  if (are_intact) co_return true;
  for (Log& log : logs_) log.end_offset = 0;
  co_return false;
}

Task<bool> ManifestFile::can_read_any_file(Disk& disk) {
  for (const size_t index : {0, 1}) {
    if ((co_await disk.read_file(get_file_name(index), 0, 1)).is_ok()) co_return true;
  }
  co_return false;
}

Task<Status> ManifestFile::write_frame(const disk::Manifest& message) {
  Log& log = logs_[next_file_index_];
  const std::string name = get_file_name(next_file_index_);
  const Buffer frame = encode_frame(message, version_, sequence_ + 1, log.last_checksum);
  context_.written_bytes += static_cast<double>(frame.size());
  Status status = co_await context_.disk.write_file(name, log.end_offset, {frame});
  if (status.is_ok()) {
    log.end_offset += frame.size();
    if (log.end_offset > log.file_bytes) {
      context_.space.record_resize(std::exchange(log.file_bytes, log.end_offset), log.end_offset);
    }
    status = co_await context_.disk.sync_file(name);
  }
  if (!status.is_ok()) {
    log.needs_new_file |= status.code() == ErrorCode::kNotFound;
    // This file's contents are undefined, and the other one may lack the edit.
    for (Log& outdated_log : logs_) outdated_log.end_offset = 0;
    co_return status;
  }
  log.last_checksum = get_frame_checksum(frame.view());
  ++sequence_;
  next_file_index_ = 1 - next_file_index_;
  co_return Status();
}

}  // namespace epochstore::storage
