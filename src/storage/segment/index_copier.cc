#include "storage/segment/index_copier.h"

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "storage/format/index_copy_format.h"
#include "storage/format/segment_name.h"

namespace epochstore::storage {
namespace {

constexpr size_t kStepBytes = size_t{512} << 10;  // Of one disk request.
constexpr auto kRetryDelay = std::chrono::seconds(10);

}  // namespace

void IndexCopier::add_segment(const std::shared_ptr<Segment>& segment) {
  if (!segment->get_index_copy().is_verified) request_verification(segment);
}

void IndexCopier::request_verification(const std::shared_ptr<Segment>& segment) {
  queue_[segment->info.id()] = segment;
  start_copying();
}

void IndexCopier::recover_files(const std::vector<FileInfo>& files) {
  for (const FileInfo& file : files) {
    const std::optional<disk::SegmentInfo> info = parse_segment_name(file.name, kIndexCopySuffix);
    if (!info) continue;
    context_.segment_ids.advance_to(info->id() + 1);
    const std::weak_ptr<Segment>* const queued = find_or_null(queue_, info->id());
    const std::shared_ptr<Segment> segment = queued != nullptr ? queued->lock() : nullptr;
    if (segment && segment->get_index_copy().get_name() == file.name) {
      segment->get_index_copy().set_size(file.size);
    } else {
      IndexCopyFile(context_, file.name).set_size(file.size);
    }
  }
}

void IndexCopier::start_copying() {
  if (!std::exchange(is_running_, true)) tasks_.spawn(run_copies());
}

void IndexCopier::update_metric() {
  context_.runtime.get_metrics().get_series("storage_missing_index_copies") =
      static_cast<double>(failed_segments_.size());
}

// The newest segment goes first, so that neither a restart's checks nor a backfill delay it.
Task<> IndexCopier::run_copies() {
  co_await context_.runtime.sleep_for({});
  while (!queue_.empty()) {
    const auto entry = queue_.extract(std::prev(queue_.end()));
    const std::shared_ptr<Segment> segment = entry.mapped().lock();
    const Status status = segment ? co_await ensure_copy(*segment) : Status();
    if (status.is_ok()) {
      failed_segments_.erase(entry.key());
    } else {
      context_.runtime.log(LogLevel::kDebug, "{} has no index copy: {}", segment->get_name(),
                           status.to_string());
      failed_segments_[entry.key()] = segment;
    }
    update_metric();
  }
  is_running_ = false;
  if (failed_segments_.empty() || retry_timer_) co_return;
  retry_timer_ = context_.runtime.start_timer(kRetryDelay, [this] {
    retry_timer_.reset();
    queue_.insert(failed_segments_.begin(), failed_segments_.end());
    start_copying();
  });
}

Task<Status> IndexCopier::ensure_copy(const Segment& segment) {
  IndexCopyFile& file = segment.get_index_copy();
  file.is_verified = file.may_exist() && (co_await verify_copy(segment)).is_ok();
  if (file.is_verified) co_return Status();
  const Status status = co_await write_copy(segment);
  file.is_verified = status.is_ok();
  // The repair of an unreadable index may need the space.
  if (status.code() != ErrorCode::kNoSpace) file.set_planned_bytes(0);
  co_return status;
}

Task<Status> IndexCopier::verify_copy(const Segment& segment) {
  context_.disk.close_file(segment.get_index_copy().get_name());
  const Result<std::shared_ptr<Segment>> copy = co_await reader_.open_index_copy(segment);
  CO_RETURN_IF_ERROR(copy);
  const auto accept_block = [](std::string_view /*block*/) { return true; };
  const Status status = co_await visit_blocks(**copy, accept_block);
  reader_.forget_segment((*copy)->info.id());
  co_return status;
}

// A damaged copy is replaced only after the whole index has been read, since its intact blocks can
// be those that the index has lost.
Task<Status> IndexCopier::write_copy(const Segment& segment) {
  CO_RETURN_IF_ERROR(context_.recovery_sync_status);
  IndexCopyFile& file = segment.get_index_copy();
  // The reserve stays for the writes that free space, unless the segment's admission has counted
  // the copy.
  const auto check_space = [&](uint64_t byte_count) {
    const uint64_t size = round_up(byte_count, kDiskBlockBytes);
    return (file.is_planned() ? context_.reserve.admit_planned_write(size)
                              : size <= context_.space.get_available_bytes())
               ? Status()
               : make_error(ErrorCode::kNoSpace, "no space for {} bytes", byte_count);
  };
  // A copy is no larger than its index.
  CO_RETURN_IF_ERROR(
      check_space(file.is_planned() ? file.get_planned_bytes() : segment.get_index_bytes()));
  IndexCopyEncoder encoder(segment.info);
  const auto add_block = [&](std::string_view block) { return encoder.add_block(block); };
  CO_RETURN_IF_ERROR(co_await visit_blocks(segment, add_block));
  const std::string contents = encoder.finish();
  CO_RETURN_IF_ERROR(check_space(contents.size()));

  file.set_size(round_up(contents.size(), kDiskBlockBytes));
  const Status status = co_await write_file(file.get_name(), contents);
  if (status.is_ok()) {
    context_.count_event("storage_index_copies_total");
  } else if ((co_await context_.disk.remove_file(file.get_name())).is_ok()) {
    file.record_removal();
  }
  co_return status;
}

Task<Status> IndexCopier::write_file(const std::string& name, std::string_view contents) {
  CO_RETURN_IF_ERROR(co_await context_.disk.create_file(name));
  for (size_t offset = 0; offset < contents.size(); offset += kStepBytes) {
    const std::string_view bytes = contents.substr(offset, kStepBytes);
    const Buffer data = Buffer::allocate_aligned(round_up(bytes.size(), kDiskBlockBytes));
    std::fill(write_bytes(data.data(), bytes), data.data() + data.size(), '\0');
    context_.written_bytes += static_cast<double>(data.size());
    CO_RETURN_IF_ERROR(
        co_await context_.disk_queue.write_file(IoClass::kRepair, name, offset, {data}));
  }
  CO_RETURN_IF_ERROR(co_await context_.disk.sync_file(name));
  co_return co_await context_.disk.sync_directory();
}

Task<Status> IndexCopier::visit_blocks(const Segment& segment, BlockVisitor visit) {
  const auto loaded = co_await reader_.load_directory(segment);
  CO_RETURN_IF_ERROR(loaded);
  const IndexDirectory& directory = **loaded;
  for (int end_index = 0; end_index < directory.get_block_count();) {
    const int first_index = end_index;
    for (size_t size = 0; size < kStepBytes && end_index < directory.get_block_count();) {
      size += directory.get_block(end_index++).size;
    }
    const Result<BufferList> blocks =
        co_await reader_.read_blocks(segment, directory, first_index, end_index, IoClass::kRepair);
    CO_RETURN_IF_ERROR(blocks);
    if (!std::ranges::all_of(*blocks, visit, &Buffer::view)) {
      co_return make_error(ErrorCode::kCorruption, "{} has a malformed index block",
                           segment.get_name());
    }
  }
  co_return Status();
}

}  // namespace epochstore::storage
