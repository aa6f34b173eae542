#include "storage/format/index_copy_format.h"

#include "common/hash.h"
#include "storage/format/index_format.h"

namespace epochstore::storage {

IndexCopyEncoder::IndexCopyEncoder(const disk::SegmentInfo& segment_info)
    : header_seed_(segment_info.directory_checksum()), file_(kIndexCopyHeaderBytes, '\0') {}

bool IndexCopyEncoder::add_block(std::string_view block) {
  const size_t block_offset = file_.size();
  BlockDecoder decoder(block, {});
  std::string_view remaining_entries = decoder.get_remaining_entries();
  while (decoder.read_next()) {
    const Entry& entry = decoder.get_entry();
    const size_t entry_bytes = remaining_entries.size() - decoder.get_remaining_entries().size();
    // An entry has at most one of these two fields, and ends with it.
    const size_t omitted_bytes = entry.inline_payload.size() + entry.checksums.size();
    file_.append(remaining_entries.substr(0, entry_bytes - omitted_bytes));
    remaining_entries.remove_prefix(entry_bytes);
  }
  append_fixed(file_, uint32_t{0});  // The offset of the only restart entry.
  append_fixed(file_, uint32_t{1});  // The restart count.
  disk::Directory::Block& description = *directory_.add_blocks();
  description.set_last_key(decoder.get_key());
  description.set_offset(block_offset);
  description.set_size(static_cast<uint32_t>(file_.size() - block_offset));
  description.set_checksum(compute_hash64(std::string_view(file_).substr(block_offset)));
  return !decoder.has_failed();
}

std::string IndexCopyEncoder::finish() {
  const std::string directory = directory_.SerializeAsString();
  std::string header;
  append_fixed(header, uint64_t{file_.size()});
  append_fixed(header, uint64_t{directory.size()});
  append_fixed(header, compute_hash64(directory));
  append_fixed(header, compute_hash64(header, header_seed_));
  file_.replace(0, kIndexCopyHeaderBytes, header);
  return std::move(file_.append(directory));
}

std::optional<disk::SegmentInfo> decode_index_copy_header(std::string_view header,
                                                          disk::SegmentInfo segment_info) {
  const uint64_t expected_checksum =
      compute_hash64(header.substr(0, kIndexCopyHeaderBytes - sizeof(uint64_t)),
                     segment_info.directory_checksum());
  ByteReader reader(header);
  segment_info.set_directory_offset(segment_info.index_offset() + reader.read_fixed<uint64_t>());
  segment_info.set_directory_size(reader.read_fixed<uint64_t>());
  segment_info.set_directory_checksum(reader.read_fixed<uint64_t>());
  segment_info.clear_batch_table_size();
  if (reader.read_fixed<uint64_t>() != expected_checksum || reader.has_failed()) {
    return std::nullopt;
  }
  return segment_info;
}

}  // namespace epochstore::storage
