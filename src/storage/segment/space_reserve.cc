#include "storage/segment/space_reserve.h"

#include <algorithm>

#include "protocol/data/placement.h"
#include "protocol/schema/catalog.pb.h"

namespace epochstore::storage {
namespace {

// A rank also declares each object that it shrinks or deletes from.
SpaceUse classify_declaration(const Record& record) {
  wire::CatalogValue value;
  const bool is_valid =
      value.ParseFromArray(record.payload.data(), static_cast<int>(record.payload.size()));
  return is_valid && !value.is_creation() ? SpaceUse::kObjectDeletion : SpaceUse::kData;
}

}  // namespace

SpaceUse classify_record(const Record& record) {
  switch (record.kind) {
    case RecordKind::kEraseKey:
    case RecordKind::kEraseObject:
    case RecordKind::kTruncate:
    case RecordKind::kPunchBox:
      return SpaceUse::kObjectDeletion;
    case RecordKind::kDeleteKey:
    case RecordKind::kPunch:
      return SpaceUse::kKeyDeletion;
    default:
      if (record.kind == RecordKind::kPut && record.region == kMaintenanceRegion) {
        return SpaceUse::kKeyDeletion;
      }
      return record.object == kCatalogObject ? classify_declaration(record) : SpaceUse::kData;
  }
}

SpaceUse classify_batch(const BatchView& batch) {
  SpaceUse use = SpaceUse::kObjectDeletion;
  for (RecordReader reader(batch); use != SpaceUse::kData && reader.read_next();) {
    use = std::min(use, classify_record(reader.get_record()));
  }
  return use;
}

bool has_user_data(const BatchView& batch) {
  for (RecordReader reader(batch); reader.read_next();) {
    const Record& record = reader.get_record();
    if ((record.kind == RecordKind::kWrite || record.kind == RecordKind::kPut) &&
        classify_record(record) == SpaceUse::kData) {
      return true;
    }
  }
  return false;
}

bool SpaceReserve::has_space(uint64_t byte_count, SpaceUse use) const {
  const uint64_t reserve_bytes = space_.get_reserve_bytes();
  const uint64_t usable_bytes =
      use == SpaceUse::kData ? 0 : reserve_bytes / (use == SpaceUse::kCatchUp ? 4 : 2);
  return byte_count + reserve_bytes - usable_bytes <= space_.get_free_bytes();
}

bool SpaceReserve::admit_write(uint64_t byte_count, SpaceUse use) {
  // A deletion goes before the index copies, which can then use the space that it frees.
  if (use == SpaceUse::kKeyDeletion) return has_space(byte_count, use);
  if (use != SpaceUse::kObjectDeletion)
    return has_space(byte_count + space_.get_planned_bytes(), use);
  // For a segment's index, trailer and padding.
  constexpr uint64_t kOverheadBytes = 4 * kDiskBlockBytes;
  const uint64_t required_bytes = space_.get_used_bytes() + byte_count + kOverheadBytes;
  if (required_bytes + file_bytes_ > space_.get_file_system_bytes()) release_file();
  const uint64_t released_bytes = file_state_ == FileState::kRemoving ? file_bytes_ : 0;
  return required_bytes <= space_.get_file_system_bytes() + released_bytes;
}

bool SpaceReserve::can_preallocate(uint64_t byte_count) const {
  return file_state_ == FileState::kUnknown || file_state_ == FileState::kPresent ||
         space_.get_used_bytes() + byte_count + file_bytes_ <= space_.get_file_system_bytes();
}

bool SpaceReserve::leaves_space_for_deletion(uint64_t byte_count) const {
  return space_.get_used_bytes() + byte_count + file_bytes_ / 4 * 3 <=
         space_.get_file_system_bytes() + (has_file() ? file_bytes_ : 0);
}

void SpaceReserve::release_file() {
  if (file_state_ == FileState::kPresent) tasks_.spawn(remove_file());
}

Task<> SpaceReserve::remove_file() {
  file_state_ = FileState::kRemoving;
  runtime_.get_metrics().increment("storage_reserve_releases_total");
  const Status status = co_await disk_.remove_file(kFileName);
  // A journaling file system reuses freed blocks only after its transaction has committed.
  std::ignore = co_await disk_.sync_directory();
  co_await space_.measure_file_system();
  file_state_ = status.is_ok() ? FileState::kMissing : FileState::kUnknown;
  on_removal_.notify_all();
}

Task<> SpaceReserve::wait_for_release() {
  while (file_state_ == FileState::kRemoving) co_await on_removal_.wait();
}

Task<> SpaceReserve::restore_file() {
  if (file_bytes_ == 0) co_return;
  if (file_state_ == FileState::kUnknown) {
    const Result<Buffer> last_byte = co_await disk_.read_file(kFileName, file_bytes_ - 1, 1);
    if (!last_byte.is_ok() && last_byte.status().code() != ErrorCode::kNotFound) co_return;
    file_state_ =
        last_byte.is_ok() && !last_byte->empty() ? FileState::kPresent : FileState::kMissing;
  }
  if (file_state_ != FileState::kMissing || space_.get_available_bytes() < file_bytes_) co_return;
  if (!(co_await disk_.create_file(kFileName)).is_ok()) co_return;
  // Not every file system can allocate without writing.
  const Buffer contents = runtime_.get_buffer_pool().allocate_aligned(file_bytes_);
  std::fill_n(contents.data(), file_bytes_, 'R');
  if ((co_await disk_.write_file(kFileName, 0, {contents})).is_ok())
    file_state_ = FileState::kPresent;
}

}  // namespace epochstore::storage
