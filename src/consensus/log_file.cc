#include "consensus/log_file.h"

#include <algorithm>

#include "common/coding.h"
#include "protocol/disk_frame.h"

// Each LogRecord is a disk frame whose checksum is seeded with its offset, padded to whole blocks.
namespace epochstore::consensus {
namespace {

constexpr char kFileName[] = "raft.log";
constexpr char kTemporaryFileName[] = "raft.log.new";
constexpr uint32_t kLogVersion = 1;
constexpr size_t kMaxPaddingBytes = size_t{1} << 20;

std::optional<DiskFrame> decode_frame(std::string_view file, size_t offset) {
  return decode_disk_frame(file.substr(offset), /*prefix_size=*/0, /*checksum_seed=*/offset);
}

bool apply_record(std::string_view encoded, LogState& state) {
  wire::LogRecord record;
  if (!record.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) return false;
  if (record.has_snapshot()) state.replace_with_snapshot(std::move(*record.mutable_snapshot()));
  if (!state.can_truncate_at(record.first_index())) return false;
  state.truncate_at(record.first_index());
  for (wire::Entry& entry : *record.mutable_entries()) state.entries.push_back(std::move(entry));
  state.term = record.term();
  state.voted_for = record.voted_for();
  return true;
}

Result<LoadedLog> decode_log(std::string_view file) {
  LoadedLog log;
  size_t offset = 0;
  while (offset < file.size()) {
    const std::optional<DiskFrame> frame = decode_frame(file, offset);
    if (!frame) break;
    if (frame->version != kLogVersion) {
      return make_error(ErrorCode::kVersionMismatch, "{} has format version {}; expected {}",
                        kFileName, frame->version, kLogVersion);
    }
    if (!apply_record(frame->message, log.state)) break;
    offset += round_up(kDiskFrameHeaderBytes + frame->message.size(), kDiskBlockBytes);
  }

  // Each frame is durable before the next is written, so a crash can tear only the last one.
  log.is_damaged = offset == 0;
  for (; offset < file.size() && !log.is_damaged; offset += kDiskBlockBytes) {
    log.is_damaged = decode_frame(file, offset).has_value();
  }
  return log;
}

}  // namespace

Task<Result<LoadedLog>> load_log(Disk& disk) {
  const Result<std::vector<FileInfo>> files = co_await disk.list_files();
  CO_RETURN_IF_ERROR(files);
  const auto file = std::ranges::find(*files, kFileName, &FileInfo::name);
  if (file == files->end()) co_return LoadedLog();
  const Result<Buffer> contents = co_await disk.read_file(kFileName, 0, file->size);
  CO_RETURN_IF_ERROR(contents);
  co_return decode_log(contents->view());
}

Task<Status> LogFile::write_record(wire::LogRecord record) {
  const bool is_replacement = record.has_snapshot();
  const std::string name = is_replacement ? kTemporaryFileName : kFileName;
  if (is_replacement) {
    CO_RETURN_IF_ERROR(co_await disk_.create_file(name));
    end_offset_ = file_size_ = 0;
  }
  EPOCHSTORE_CHECK(is_replacement || end_offset_ != 0);

  // Zeros are written ahead, so that most syncs need no file system journal commit.
  const size_t frame_size =
      round_up(kDiskFrameHeaderBytes + record.ByteSizeLong(), kDiskBlockBytes);
  const bool is_extending = end_offset_ + frame_size > file_size_;
  const size_t write_size =
      frame_size + (is_extending ? std::min(end_offset_, kMaxPaddingBytes) : 0);
  const Buffer frame = encode_disk_frame(kLogVersion, {}, record, end_offset_, write_size);
  CO_RETURN_IF_ERROR(co_await disk_.write_file(name, end_offset_, {frame}));
  CO_RETURN_IF_ERROR(co_await disk_.sync_file(name));
  file_size_ = std::max(file_size_, end_offset_ + write_size);
  end_offset_ += frame_size;

  if (!is_replacement) co_return Status();
  CO_RETURN_IF_ERROR(co_await disk_.rename_file(kTemporaryFileName, kFileName));
  co_return co_await disk_.sync_directory();
}

}  // namespace epochstore::consensus
