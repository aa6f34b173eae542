#include "consensus/log_file.h"

#include <algorithm>

#include "common/coding.h"
#include "protocol/disk_frame.h"
#include "protocol/encoded_field.h"

// Each LogRecord is a disk frame whose checksum is seeded with its offset, padded to whole blocks.
namespace epochstore::consensus {
namespace {

constexpr char kFileName[] = "raft.log";
constexpr char kSpareFileName[] = "raft.log.new";
constexpr char kReplacedFileName[] = "raft.log.old";  // Exists only during an exchange.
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
  if (record.has_salvage()) state.salvage = record.salvage();
  return true;
}

Result<LoadedLog> decode_log(std::string_view file) {
  LoadedLog log;
  size_t offset = 0;
  while (offset < file.size()) {
    const std::optional<DiskFrame> frame = decode_frame(file, offset);
    if (!frame) break;
    RETURN_IF_ERROR(check_frame_version(frame->version));
    log.version = std::max(log.version, frame->version);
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

std::optional<uint64_t> find_file_size(const std::vector<FileInfo>& files, std::string_view name) {
  const auto file = std::ranges::find(files, name, &FileInfo::name);
  return file == files.end() ? std::nullopt : std::optional(file->size);
}

uint64_t compute_frame_size(size_t message_bytes) {
  return round_up(kDiskFrameHeaderBytes + message_bytes, kDiskBlockBytes);
}

BufferList encode_snapshot_record(const wire::LogRecord& record, BufferList state) {
  const size_t state_bytes = get_total_size(state);
  const std::string state_header =
      encode_field_header(wire::Snapshot::kStateFieldNumber, state_bytes);
  const std::string snapshot_header =
      encode_field_header(wire::LogRecord::kSnapshotFieldNumber, state_header.size() + state_bytes);
  state.insert(state.begin(),
               Buffer::copy_from(record.SerializeAsString() + snapshot_header + state_header));
  return state;
}

// Returns a record that changes nothing when it follows `record`.
wire::LogRecord make_end_marker(const wire::LogRecord& record) {
  wire::LogRecord marker;
  marker.set_term(record.term());
  marker.set_voted_for(record.voted_for());
  marker.set_first_index(record.first_index() + record.entries_size());
  return marker;
}

}  // namespace

Task<Result<LoadedLog>> load_log(Disk& disk) {
  const Result<std::vector<FileInfo>> files = co_await disk.list_files();
  CO_RETURN_IF_ERROR(files);
  const std::string name = find_file_size(*files, kFileName) ? kFileName : kReplacedFileName;
  const std::optional<uint64_t> size = find_file_size(*files, name);
  if (!size) co_return LoadedLog();
  const Result<Buffer> contents = co_await disk.read_file(name, 0, *size);
  CO_RETURN_IF_ERROR(contents);
  co_return decode_log(contents->view());
}

LogFile::LogFile(Disk& disk, const LogOptions& options)
    : disk_(disk), options_(options), version_(kLogVersion) {}

bool LogFile::raise_version(uint32_t version) {
  return std::exchange(version_, std::max(version_, version)) < version;
}

Task<Status> LogFile::write_record(wire::LogRecord record, BufferList snapshot_state) {
  Status status;
  if (record.has_snapshot()) {
    status = co_await replace_file(std::move(record), std::move(snapshot_state));
  } else {
    wire::LogRecord marker = make_end_marker(record);
    status = co_await append_record(std::move(record));
    if (status.is_ok() && options_.voter_count == 1) {
      status = co_await append_record(std::move(marker));
    }
  }
  // A failed write may have extended a file by any part of its size.
  if (!status.is_ok()) has_found_files_ = false;
  co_return status;
}

uint64_t LogFile::get_capacity_bytes() const {
  return current_ && spare_ ? std::min(current_->allocated_bytes, spare_->allocated_bytes) : 0;
}

uint64_t LogFile::get_required_bytes() const {
  return first_frame_bytes_ + pending_bytes_ + kMaxGrowthFactor * appended_bytes_;
}

uint64_t LogFile::get_free_bytes() const {
  return get_capacity_bytes() - std::min(get_capacity_bytes(), get_required_bytes());
}

Task<Status> LogFile::find_files() {
  const Result<std::vector<FileInfo>> files = co_await disk_.list_files();
  CO_RETURN_IF_ERROR(files);
  current_ = spare_ = std::nullopt;  // A failed exchange may have renamed either file.
  if (const auto size = find_file_size(*files, kFileName)) current_ = {*size, *size};
  if (const auto size = find_file_size(*files, kSpareFileName)) spare_ = {*size, *size};
  // The spare file may be overwritten only once no crash can give it the log's name again.
  CO_RETURN_IF_ERROR(co_await disk_.sync_directory());
  if (const auto size = find_file_size(*files, kReplacedFileName)) {
    const std::string name = current_ ? kSpareFileName : kFileName;
    (current_ ? spare_ : current_) = {*size, *size};
    CO_RETURN_IF_ERROR(co_await disk_.rename_file(kReplacedFileName, name));
    CO_RETURN_IF_ERROR(co_await disk_.sync_directory());
  }
  has_found_files_ = true;
  co_return Status();
}

Task<Status> LogFile::replace_file(wire::LogRecord record, BufferList snapshot_state) {
  if (!has_found_files_) CO_RETURN_IF_ERROR(co_await find_files());
  BufferList message = encode_snapshot_record(record, std::move(snapshot_state));
  const uint64_t frame_size = compute_frame_size(get_total_size(message));
  first_frame_bytes_ = frame_size;
  appended_bytes_ = 0;
  reserve_bytes_ = std::max(options_.reserve_bytes, frame_size);
  // Without a reserve the frame may still fit, which its write shows.
  CO_RETURN_IF_ERROR(co_await allocate_reserves());
  // The frames of the file's earlier use must be erased, which takes less time in a shorter file.
  // Erasing a partial last block would extend the file.
  const uint64_t size = std::min(round_up(get_required_bytes() + reserve_bytes_, kDiskBlockBytes),
                                 spare_->allocated_bytes / kDiskBlockBytes * kDiskBlockBytes);
  if (spare_->nonzero_bytes > size) {
    CO_RETURN_IF_ERROR(co_await disk_.resize_file(kSpareFileName, size));
    spare_ = {size, size};
  }
  padded_bytes_ = std::max(frame_size, round_up(spare_->nonzero_bytes, kDiskBlockBytes));
  CO_RETURN_IF_ERROR(co_await write_first_disk_frame(
      disk_, kSpareFileName, version_, std::move(message), padded_bytes_,
      round_up(options_.max_message_bytes, kDiskBlockBytes)));
  CO_RETURN_IF_ERROR(co_await disk_.sync_file(kSpareFileName));
  spare_ = {std::max(spare_->allocated_bytes, padded_bytes_), frame_size};
  end_offset_ = frame_size;
  co_return co_await exchange_files();
}

// A crash may undo any subset of the renames since the last sync. Each subset leaves the old or the
// new log under kFileName, or else the old one under kReplacedFileName.
Task<Status> LogFile::exchange_files() {
  if (current_) CO_RETURN_IF_ERROR(co_await disk_.rename_file(kFileName, kReplacedFileName));
  CO_RETURN_IF_ERROR(co_await disk_.rename_file(kSpareFileName, kFileName));
  CO_RETURN_IF_ERROR(co_await disk_.sync_directory());
  std::swap(current_, spare_);
  if (!spare_) co_return Status();
  CO_RETURN_IF_ERROR(co_await disk_.rename_file(kReplacedFileName, kSpareFileName));
  co_return co_await disk_.sync_directory();
}

Task<Status> LogFile::append_record(wire::LogRecord record) {
  EPOCHSTORE_CHECK(end_offset_ != 0);
  appended_bytes_ += record.ByteSizeLong();
  CO_RETURN_IF_ERROR(co_await allocate_reserves());
  // The caller then compacts the log, which replaces the upper bound by the state's size.
  if (is_drive_full_ && kMaxGrowthFactor * appended_bytes_ > get_free_bytes() / 3) {
    co_return make_error(ErrorCode::kNoSpace, "cannot extend {}", kSpareFileName);
  }

  // Zeros are written ahead, so that most syncs need no file system journal commit.
  const uint64_t frame_size = compute_frame_size(record.ByteSizeLong());
  const uint64_t frame_end = end_offset_ + frame_size;
  uint64_t write_end = frame_end;
  if (frame_end > padded_bytes_) write_end += std::min(end_offset_, kMaxPaddingBytes);
  if (frame_end <= current_->allocated_bytes) {
    write_end = std::min(write_end, current_->allocated_bytes / kDiskBlockBytes * kDiskBlockBytes);
  }
  const Buffer frame =
      encode_disk_frame(version_, {}, record, end_offset_, write_end - end_offset_);
  current_->nonzero_bytes = frame_end;  // Also if the write fails in part.
  CO_RETURN_IF_ERROR(co_await disk_.write_file(kFileName, end_offset_, {frame}));
  CO_RETURN_IF_ERROR(co_await disk_.sync_file(kFileName));
  current_->allocated_bytes = std::max(current_->allocated_bytes, write_end);
  padded_bytes_ = std::max(padded_bytes_, write_end);
  end_offset_ = frame_end;
  co_return Status();
}

Task<Status> LogFile::allocate_reserves() {
  if (!spare_) {
    CO_RETURN_IF_ERROR(co_await disk_.create_file(kSpareFileName));
    spare_ = FileSizes();
  }
  bool is_allocated = co_await allocate_reserve(kSpareFileName, *spare_);
  if (is_allocated && current_) is_allocated = co_await allocate_reserve(kFileName, *current_);
  is_drive_full_ = !is_allocated;
  co_return Status();
}

Task<bool> LogFile::allocate_reserve(std::string name, FileSizes& file) {
  if (file.allocated_bytes >= get_required_bytes() + reserve_bytes_) co_return true;
  const uint64_t size = round_up(get_required_bytes() + reserve_bytes_ / 4 * 5, kDiskBlockBytes);
  const Status status = co_await disk_.allocate_file(name, size);
  if (status.code() == ErrorCode::kNoSpace) co_return false;
  // A file system that cannot preallocate has no reserve. Writes report any other error.
  file.allocated_bytes = size;
  co_return true;
}

}  // namespace epochstore::consensus
