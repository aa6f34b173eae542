#include "storage/manifest/manifest_file.h"

#include <algorithm>
#include <array>

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"
#include "protocol/disk_frame.h"
#include "storage/manifest/manifest_edit.h"

// A manifest file is a series of block-aligned disk frames, whose prefix is the update's sequence.
// Each frame's checksum seeds that of the next.
namespace epochstore::storage {
namespace {

constexpr uint32_t kStorageVersion = 5;
constexpr uint32_t kMinStorageVersion = 3;
constexpr size_t kSequenceBytes = 8;
constexpr size_t kHeaderBytes = kDiskFrameHeaderBytes + kSequenceBytes;

std::string get_file_name(size_t file_index) { return fmt::format("MANIFEST-{}", file_index); }

struct StoredLog {
  uint32_t version = 0;
  uint64_t sequence = 0;  // Of the last intact frame; 0 if there is none.
  BufferList messages;
};

uint64_t get_frame_bytes(size_t message_bytes) {
  return round_up(kHeaderBytes + message_bytes, kDiskBlockBytes);
}

uint64_t get_frame_checksum(std::string_view frame) {
  return ByteReader(frame).read_fixed<uint64_t>();
}

Buffer encode_frame(const disk::Manifest& message, uint64_t sequence, uint64_t checksum_seed) {
  std::array<char, kSequenceBytes> prefix{};
  write_fixed(prefix.data(), sequence);
  return encode_disk_frame(kStorageVersion, {prefix.data(), prefix.size()}, message, checksum_seed,
                           get_frame_bytes(message.ByteSizeLong()));
}

StoredLog decode_log(const Buffer& file) {
  StoredLog log;
  uint64_t checksum_seed = 0;
  for (size_t offset = 0; offset < file.size();) {
    const std::string_view bytes = file.view().substr(offset);
    const auto frame = decode_disk_frame(bytes, kSequenceBytes, checksum_seed);
    if (!frame) break;
    log.version = frame->version;
    log.sequence = ByteReader(frame->prefix).read_fixed<uint64_t>();
    log.messages.push_back(file.slice(offset + kHeaderBytes, frame->message.size()));
    checksum_seed = get_frame_checksum(bytes);
    offset += get_frame_bytes(frame->message.size());
  }
  return log;
}

Status make_version_error(uint32_t version) {
  return make_error(ErrorCode::kVersionMismatch,
                    "the data directory has storage format version {}; expected {} to {}", version,
                    kMinStorageVersion, kStorageVersion);
}

}  // namespace

// A process that crashed may have left writes and directory changes unsynced.
Task<Status> ManifestFile::prepare_files(const std::vector<FileInfo>& files) {
  for (size_t index = 0; index < logs_.size(); ++index) {
    const std::string name = get_file_name(index);
    const auto file = std::ranges::find(files, name, &FileInfo::name);
    if (file == files.end()) {
      CO_RETURN_IF_ERROR(co_await context_.disk.create_file(name));
    } else {
      context_.space.record_resize(std::exchange(logs_[index].file_bytes, file->size), file->size);
      CO_RETURN_IF_ERROR(co_await context_.disk.sync_file(name));
    }
  }
  co_return co_await context_.disk.sync_directory();
}

Task<Result<disk::Manifest>> ManifestFile::load_manifest(const std::vector<FileInfo>& files) {
  CO_RETURN_IF_ERROR(co_await prepare_files(files));
  std::array<Buffer, 2> contents;
  std::array<StoredLog, 2> stored_logs;
  for (size_t index = 0; index < logs_.size(); ++index) {
    if (logs_[index].file_bytes == 0) continue;
    const Result<Buffer> file =
        co_await context_.disk.read_file(get_file_name(index), 0, logs_[index].file_bytes);
    CO_RETURN_IF_ERROR(file);
    stored_logs[index] = decode_log(contents[index] = *file);
    nonce_ = compute_hash64(file->view(), nonce_);
  }
  next_file_index_ = stored_logs[0].sequence > stored_logs[1].sequence ? 1 : 0;
  const StoredLog& newest = stored_logs[1 - next_file_index_];
  sequence_ = newest.sequence;
  for (size_t index = 0; index < logs_.size(); ++index) {
    const uint64_t sequence = stored_logs[index].sequence;
    if ((sequence != 0 && sequence + 1 >= sequence_) ||
        contents[index].view().find_first_not_of('\0') == std::string_view::npos) {
      continue;
    }
    context_.count_event("storage_damaged_manifests_total");
    context_.runtime.log(LogLevel::kWarning, "{} fails its checksum; using update {}",
                         get_file_name(index), sequence_);
  }
  if (sequence_ != 0 && (newest.version < kMinStorageVersion || newest.version > kStorageVersion)) {
    co_return make_version_error(newest.version);
  }
  disk::Manifest history;
  const Buffer messages = concatenate_buffers(newest.messages);  // Parses as their merge.
  if (!history.ParseFromArray(messages.data(), static_cast<int>(messages.size()))) {
    co_return make_error(ErrorCode::kCorruption, "manifest {} is malformed", sequence_);
  }
  co_return apply_manifest_edits(std::move(history));
}

// Grows a file ahead of need. If that fails, the write may still fit.
Task<> ManifestFile::reserve_space(size_t file_index, uint64_t byte_count) {
  if (logs_[file_index].file_bytes >= byte_count + byte_count / 2) co_return;
  const uint64_t size = round_up(2 * byte_count, kDiskBlockBytes);
  if ((co_await context_.disk.allocate_file(get_file_name(file_index), size)).is_ok()) {
    context_.space.record_resize(std::exchange(logs_[file_index].file_bytes, size), size);
  }
}

bool ManifestFile::can_append_edit(const disk::Manifest& edit) const {
  const Log& log = logs_[next_file_index_];
  const uint64_t frame_bytes = get_frame_bytes(previous_edit_.ByteSizeLong() + edit.ByteSizeLong());
  return log.end_offset != 0 && frame_bytes < log.snapshot_bytes &&
         log.end_offset + frame_bytes <= log.file_bytes;
}

Task<Status> ManifestFile::append_edit(const disk::Manifest& edit) {
  EPOCHSTORE_CHECK(can_append_edit(edit));
  disk::Manifest edits = std::exchange(previous_edit_, edit);
  edits.MergeFrom(edit);
  co_return co_await write_frame(edits);
}

Task<Status> ManifestFile::write_snapshot(disk::Manifest& snapshot, const disk::Manifest& edit) {
  context_.count_event("storage_manifest_snapshots_total");
  previous_edit_ = edit;
  snapshot.set_nonce(nonce_);
  const uint64_t byte_count = kHeaderBytes + snapshot.ByteSizeLong();
  for (size_t index = 0; index < logs_.size(); ++index) co_await reserve_space(index, byte_count);
  Log& log = logs_[next_file_index_];
  log = {.file_bytes = log.file_bytes, .snapshot_bytes = byte_count};
  co_return co_await write_frame(snapshot);
}

Task<Status> ManifestFile::write_frame(const disk::Manifest& message) {
  Log& log = logs_[next_file_index_];
  const std::string name = get_file_name(next_file_index_);
  const Buffer frame = encode_frame(message, sequence_ + 1, log.last_checksum);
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
    // This file's contents are undefined, and the other one will lack more than one edit.
    for (Log& outdated_log : logs_) outdated_log.end_offset = 0;
    co_return status;
  }
  log.last_checksum = get_frame_checksum(frame.view());
  ++sequence_;
  next_file_index_ = 1 - next_file_index_;
  co_return Status();
}

}  // namespace epochstore::storage
