#include "archive/archive_reader.h"

#include <fcntl.h>

#include "archive/unpacker.h"
#include "common/coding.h"
#include "common/error.h"
#include "common/file_io.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;
using client::Coverage;

constexpr size_t kMaxFrameBytes =
    kMinFrameBytes + kMaxKeyBytes + kMaxValueBytes + 2 * kMaxVarintBytes;

Status make_damage_error(const fs::path& path) {
  return make_error(ErrorCode::kCorruption, "{} differs from what the export wrote", path.native());
}

Result<ScopedDescriptor> open_input(const fs::path& path) {
  auto file = open_file(path, O_RDONLY);
  if (file.status().code() != ErrorCode::kNotFound) return file;
  return make_error(ErrorCode::kCorruption, "{} is missing from the export", path.native());
}

Status read_file(const fs::path& path, std::string& buffer) {
  const auto file = open_input(path);
  RETURN_IF_ERROR(file);
  const auto size = read_at(file->get(), 0, buffer, path);
  RETURN_IF_ERROR(size);
  const bool has_size =
      *size == buffer.size() && ::lseek(file->get(), 0, SEEK_END) == static_cast<off_t>(*size);
  return has_size ? Status() : make_damage_error(path);
}

}  // namespace

Result<ArchiveReader> ArchiveReader::open(const fs::path& directory,
                                          const client::WorkShare& share) {
  auto manifest = read_manifest(directory);
  if (manifest.status().code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound,
                      "{} was not written by `epochstore export`: it has no {}", directory.native(),
                      kManifestPath);
  }
  RETURN_IF_ERROR(manifest);
  if (!does_path_exist(directory / kZarrMetadataName)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the export in {} is incomplete: repeat `epochstore export` to resume it",
                      directory.native());
  }
  auto tasks = RecordedTasks::read_logs(directory, *manifest, share);
  RETURN_IF_ERROR(tasks);
  if (const uint64_t count = tasks->count_missing_tasks(); count > 0) {
    return make_error(ErrorCode::kCorruption,
                      "the logs of the export in {} are damaged: {} of {} checksums are missing",
                      directory.native(), count, manifest->plan.task_count);
  }
  return ArchiveReader(directory, *std::move(manifest), *std::move(tasks));
}

Task<Status> ArchiveReader::read_block(const client::CopyTask& task, client::Block& block) const {
  co_return read_recorded_block(layout_, task, tasks_.find_record(task.index).value(), block);
}

Task<Status> ArchiveReader::read_pairs(const client::CopyTask& task,
                                       client::PairVisitor visit) const {
  return read_recorded_pairs(layout_, task, tasks_.find_record(task.index).value(),
                             std::move(visit));
}

Status read_recorded_block(const Layout& layout, const client::CopyTask& task,
                           const TaskRecord& record, client::Block& block) {
  block.coverage = record.coverage;
  if (record.coverage == Coverage::kNone) return {};
  const fs::path path = layout.get_element_path(task, block);
  RETURN_IF_ERROR(read_file(path, block.elements));
  std::string description = path;
  if (record.coverage == Coverage::kPartial) {
    RETURN_IF_ERROR(read_file(layout.get_private_path(task), block.unwritten_mask));
    description += " or " + layout.get_private_path(task).native();
  }
  if (compute_block_checksum(block) != record.checksum) return make_damage_error(description);
  if (!layout.is_unpacked(task.object)) return {};
  const fs::path chunk_path = layout.get_chunk_path(task, block);
  const std::string expected = Unpacker(task.object).encode_unpacked(block.elements);
  std::string actual(expected.size(), '\0');
  RETURN_IF_ERROR(read_file(chunk_path, actual));
  return actual == expected ? Status() : make_damage_error(chunk_path);
}

Task<Status> read_recorded_pairs(const Layout& layout, const client::CopyTask& task,
                                 TaskRecord record, client::PairVisitor visit) {
  const fs::path path = layout.get_private_path(task);
  const auto file = open_input(path);
  CO_RETURN_IF_ERROR(file);
  uint64_t checksum = 0;
  std::string header(sizeof(uint64_t), '\0');
  std::string frame;
  for (uint64_t offset = 0;; offset += header.size() + frame.size()) {
    const auto header_size = read_at(file->get(), offset, header, path);
    CO_RETURN_IF_ERROR(header_size);
    if (*header_size == 0) break;
    const auto frame_size = ByteReader(header).read_fixed<uint64_t>();
    if (*header_size < header.size() || frame_size > kMaxFrameBytes)
      co_return make_damage_error(path);
    frame.resize(frame_size);
    const auto size = read_at(file->get(), offset + header.size(), frame, path);
    CO_RETURN_IF_ERROR(size);
    if (*size < frame_size) co_return make_damage_error(path);
    checksum = compute_hash64(frame, checksum);

    std::vector<KeyValuePair> pairs;
    for (ByteReader reader(frame); !reader.is_at_end();) {
      const bool is_frame_full = frame.size() - reader.get_remaining().size() >= kMinFrameBytes;
      const std::string_view key = reader.read_length_prefixed();
      const std::string_view value = reader.read_length_prefixed();
      if (is_frame_full || reader.has_failed() || key.size() > kMaxKeyBytes) {
        co_return make_damage_error(path);
      }
      pairs.push_back({std::string(key), std::string(value)});
    }
    CO_RETURN_IF_ERROR(co_await visit(pairs));
  }
  if (checksum == record.checksum) co_return Status();
  co_return make_damage_error(path);
}

}  // namespace epochstore::archive
