#include "storage/manifest/manifest_file.h"

#include <algorithm>
#include <array>

#include "common/coding.h"
#include "common/error.h"
#include "protocol/disk_frame.h"

// A manifest file is one disk frame, whose prefix is the sequence.
namespace epochstore::storage {
namespace {

constexpr uint32_t kStorageVersion = 5;
constexpr uint32_t kMinStorageVersion = 3;
constexpr size_t kSequenceBytes = 8;
constexpr size_t kHeaderBytes = kDiskFrameHeaderBytes + kSequenceBytes;

std::string get_file_name(size_t file_index) { return fmt::format("MANIFEST-{}", file_index); }

struct StoredManifest {
  uint32_t version = 0;
  uint64_t sequence = 0;  // 0 if the file is torn, damaged or unused.
  Buffer body;
};

Buffer encode_manifest(const disk::Manifest& manifest, uint64_t sequence) {
  std::array<char, kSequenceBytes> prefix{};
  write_fixed(prefix.data(), sequence);
  return encode_disk_frame(kStorageVersion, {prefix.data(), prefix.size()}, manifest,
                           /*checksum_seed=*/0,
                           round_up(kHeaderBytes + manifest.ByteSizeLong(), kDiskBlockBytes));
}

StoredManifest decode_manifest(const Buffer& file) {
  const auto frame = decode_disk_frame(file.view(), kSequenceBytes, /*checksum_seed=*/0);
  if (!frame) return {};
  return {frame->version, ByteReader(frame->prefix).read_fixed<uint64_t>(),
          file.slice(kHeaderBytes, frame->message.size())};
}

Status make_version_error(uint32_t version) {
  return make_error(ErrorCode::kVersionMismatch,
                    "the data directory has storage format version {}; expected {} to {}", version,
                    kMinStorageVersion, kStorageVersion);
}

}  // namespace

// A process that crashed may have left writes and directory changes unsynced.
Task<Status> ManifestFile::prepare_files(const std::vector<FileInfo>& files) {
  for (size_t index = 0; index < file_sizes_.size(); ++index) {
    const std::string name = get_file_name(index);
    const auto file = std::ranges::find(files, name, &FileInfo::name);
    if (file == files.end()) {
      CO_RETURN_IF_ERROR(co_await context_.disk.create_file(name));
    } else {
      context_.used_bytes += file_sizes_[index] = file->size;
      CO_RETURN_IF_ERROR(co_await context_.disk.sync_file(name));
    }
  }
  co_return co_await context_.disk.sync_directory();
}

Task<Result<disk::Manifest>> ManifestFile::load_manifest(const std::vector<FileInfo>& files) {
  CO_RETURN_IF_ERROR(co_await prepare_files(files));
  StoredManifest newest{.version = kStorageVersion};
  for (size_t index = 0; index < file_sizes_.size(); ++index) {
    if (file_sizes_[index] == 0) continue;
    const Result<Buffer> file =
        co_await context_.disk.read_file(get_file_name(index), 0, file_sizes_[index]);
    CO_RETURN_IF_ERROR(file);
    const StoredManifest stored = decode_manifest(*file);
    if (stored.sequence == 0 && file->view().find_first_not_of('\0') != std::string_view::npos) {
      context_.count_event("storage_damaged_manifests_total");
      context_.runtime.log(LogLevel::kWarning, "{} fails its checksum; using the state before it",
                           get_file_name(index));
    }
    if (stored.sequence <= newest.sequence) continue;
    newest = stored;
    next_file_index_ = 1 - index;
  }
  if (newest.version < kMinStorageVersion || newest.version > kStorageVersion) {
    co_return make_version_error(newest.version);
  }
  sequence_ = newest.sequence;
  disk::Manifest manifest;
  if (!manifest.ParseFromArray(newest.body.data(), static_cast<int>(newest.body.size()))) {
    co_return make_error(ErrorCode::kCorruption, "manifest {} is malformed", sequence_);
  }
  co_return manifest;
}

// Grows a file ahead of need. If that fails, the write may still fit.
Task<> ManifestFile::reserve_space(size_t file_index, uint64_t byte_count) {
  if (file_sizes_[file_index] >= byte_count + byte_count / 2) co_return;
  const uint64_t size = round_up(2 * byte_count, kDiskBlockBytes);
  if ((co_await context_.disk.allocate_file(get_file_name(file_index), size)).is_ok()) {
    context_.used_bytes += size - std::exchange(file_sizes_[file_index], size);
  }
}

Task<Status> ManifestFile::write_manifest(const disk::Manifest& manifest) {
  const Buffer file = encode_manifest(manifest, ++sequence_);
  for (size_t index = 0; index < file_sizes_.size(); ++index) {
    co_await reserve_space(index, kHeaderBytes + manifest.GetCachedSize());
  }
  const std::string name = get_file_name(next_file_index_);
  context_.written_bytes += static_cast<double>(file.size());
  CO_RETURN_IF_ERROR(co_await context_.disk.write_file(name, 0, {file}));
  // With a stale size, reserve_space() could truncate a file that this write extended.
  uint64_t& file_size = file_sizes_[next_file_index_];
  if (file.size() > file_size) {
    context_.used_bytes += file.size() - std::exchange(file_size, file.size());
  }
  CO_RETURN_IF_ERROR(co_await context_.disk.sync_file(name));
  next_file_index_ = 1 - next_file_index_;
  co_return Status();
}

}  // namespace epochstore::storage
