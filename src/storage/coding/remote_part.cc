#include "storage/coding/remote_part.h"

#include "common/error.h"
#include "storage/read/payload_copier.h"

namespace epochstore::storage {
namespace {

PlainRead make_plain_read(const RemotePart& part) {
  const std::string_view sort_key = part.scope.sort_key;
  PlainRead read{.epoch = part.scope.epoch,
                 .object = get_sort_key_object(sort_key),
                 .key = std::string(sort_key.substr(kObjectPrefixBytes)),
                 .is_value = part.entry->kind == RecordKind::kPut};
  for (const RemotePart::Piece& piece : part.pieces) {
    append_run(read.runs, piece.run.offset, piece.run.length);
  }
  // The local cell can divide the others.
  if (read.is_value) {
    read.runs = {{read.runs.front().offset, read.runs.back().get_end() - read.runs.front().offset}};
  }
  return read;
}

void copy_plain_data(const RemotePart& part, const Buffer& data, char* output) {
  size_t data_offset = 0;
  for (const RemotePart::Piece& piece : part.pieces) {
    if (part.entry->kind == RecordKind::kPut)
      data_offset = piece.run.offset - part.pieces.front().run.offset;
    std::copy_n(data.data() + data_offset, piece.run.length, output + piece.output_offset);
    data_offset += piece.run.length;
  }
}

}  // namespace

Task<Status> copy_remote_part(SegmentReader& reader, RemotePart& part, char* output,
                              AccessPattern pattern) {
  FragmentSet needed;
  for (const RemotePart::Piece& piece : part.pieces) needed.set(piece.fragment_index);
  RecordLoad load(part.scope.peers, part.scope.sort_key, *part.entry, part.descriptor, pattern);
  const auto make_read = [&] { return make_plain_read(part); };
  const Result<Buffer> plain_data = co_await load.load_visible_data(needed, make_read);
  CO_RETURN_IF_ERROR(plain_data);
  if (!plain_data->empty()) {
    copy_plain_data(part, *plain_data, output);
    co_return Status();
  }
  for (uint32_t index = 0; index < needed.size(); ++index) {
    if (!needed[index]) continue;
    const Entry entry =
        make_fragment_entry(*part.entry, part.descriptor, index, load.get_fragment(index).view());
    if (!entry.block_table.empty()) part.layout = entry.get_blocks().get_layout();
    PayloadCopier copier;
    for (const RemotePart::Piece& piece : part.pieces) {
      if (piece.fragment_index != index) continue;
      copier.add_copy(entry, piece.fragment_offset, piece.output_offset, piece.run.length);
    }
    CO_RETURN_IF_ERROR(co_await copier.run_copies(reader, output, pattern));
  }
  co_return Status();
}

}  // namespace epochstore::storage
