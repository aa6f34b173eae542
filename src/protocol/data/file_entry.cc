#include "protocol/data/file_entry.h"

#include <sys/stat.h>

#include "common/coding.h"
#include "common/error.h"

namespace epochstore {
namespace {

constexpr uint64_t kFormatVersion = 1;

// "//" occurs in no valid path.
std::string make_entry_key(const FileEntry& entry) {
  return entry.tree_count == 1 ? entry.path : fmt::format("{}//{}", entry.path, entry.tree_index);
}

bool is_valid_path(const std::string& path) {
  const std::string enclosed = '/' + path + '/';
  const auto contains = [&](auto part) { return enclosed.find(part) != std::string::npos; };
  return !contains("//") && !contains("/./") && !contains("/../") && !contains('\0');
}

}  // namespace

KeyValuePair encode_file_entry(const FileEntry& entry) {
  std::string value;
  for (const uint64_t field : std::initializer_list<uint64_t>{
           kFormatVersion, entry.mode, entry.size,
           static_cast<uint64_t>(entry.modification_seconds), entry.modification_nanoseconds,
           entry.tree_index, entry.tree_count, entry.checksum}) {
    append_varint(value, field);
  }
  return {make_entry_key(entry), value + entry.link_target};
}

Result<FileEntry> decode_file_entry(const KeyValuePair& pair) {
  ByteReader reader(pair.value);
  if (const uint64_t version = reader.read_varint(); version > kFormatVersion) {
    return make_error(ErrorCode::kVersionMismatch,
                      "file entry {:?} has format version {}, but this release reads {}", pair.key,
                      version, kFormatVersion);
  }
  FileEntry entry{.path = pair.key.substr(0, pair.key.find("//")),
                  .mode = reader.read_varint<uint32_t>(),
                  .size = reader.read_varint(),
                  .modification_seconds = static_cast<int64_t>(reader.read_varint()),
                  .modification_nanoseconds = reader.read_varint<uint32_t>(),
                  .tree_index = reader.read_varint<uint32_t>(),
                  .tree_count = reader.read_varint<uint32_t>(),
                  .checksum = reader.read_varint()};
  entry.link_target = reader.get_remaining();
  if (!is_valid_path(entry.path)) {
    return make_error(ErrorCode::kCorruption, "the stored path {:?} is not below the directory",
                      pair.key);
  }
  const bool has_valid_type = S_ISREG(entry.mode)
                                  ? entry.size <= kMaxFileBytes
                                  : entry.size == 0 && (S_ISDIR(entry.mode) || S_ISLNK(entry.mode));
  if (reader.has_failed() || !has_valid_type || make_entry_key(entry) != pair.key) {
    return make_error(ErrorCode::kCorruption, "file entry {:?} is malformed", pair.key);
  }
  return entry;
}

std::string encode_file_contents(const FileEntry& entry) {
  std::string contents;
  append_varint(contents, entry.mode & S_IFMT);
  append_varint(contents, entry.size);
  append_fixed(contents, entry.checksum);
  return contents + entry.link_target;
}

}  // namespace epochstore
