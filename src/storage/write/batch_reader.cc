#include "storage/write/batch_reader.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"

namespace epochstore::storage {
namespace {

// Nearby verbatim batches share a disk read.
constexpr uint64_t kMaxGapBytes = uint64_t{4} << 10;

Status report_corruption(StoreContext& context, const Segment& segment, std::string_view cause) {
  context.count_event("storage_checksum_errors_total");
  return make_error(ErrorCode::kCorruption, "{}: {}", segment.get_name(), cause);
}

// Reads batches of one group in one segment. Results are in the order of the request.
class SectionReader {
 public:
  SectionReader(StoreContext& context, SegmentReader& reader, const Segment& segment, GroupId group,
                const BatchSection& section)
      : context_(context), reader_(reader), segment_(segment), group_(group), section_(section) {}

  Task<Result<std::vector<Batch>>> read_batches(std::span<const size_t> batch_indexes) {
    std::vector<Batch> batches(batch_indexes.size());
    std::vector<Request> verbatim_requests;
    std::vector<Request> packed_requests;
    for (size_t index = 0; index < batches.size(); ++index) {
      const StoredBatch& stored = section_.batches[batch_indexes[index]];
      (stored.packed_entry_count == 0 ? verbatim_requests : packed_requests)
          .push_back({&stored, &batches[index]});
    }
    CO_RETURN_IF_ERROR(co_await read_verbatim_batches(std::move(verbatim_requests)));
    if (!packed_requests.empty()) {
      CO_RETURN_IF_ERROR(co_await rebuild_packed_batches(std::move(packed_requests)));
    }
    co_return batches;
  }

 private:
  struct Request {
    const StoredBatch* stored = nullptr;
    Batch* result = nullptr;
  };
  // The entries point into the blocks.
  struct EntryList {
    BufferList blocks;
    std::vector<Entry> entries;
    std::vector<std::string> sort_keys;
  };

  Status report_mismatch() const {
    return report_corruption(context_, segment_, "a batch does not match the batch table");
  }

  Task<Status> read_verbatim_batches(std::vector<Request> requests) {
    std::ranges::sort(requests, {}, [](const Request& request) { return request.stored->offset; });
    std::vector<Task<Result<Buffer>>> reads;
    std::vector<std::span<const Request>> requests_by_read;
    for (std::span<const Request> rest = requests; !rest.empty();) {
      const uint64_t begin = rest.front().stored->offset;
      uint64_t end = begin;
      size_t count = 0;
      for (; count < rest.size() && rest[count].stored->offset <= end + kMaxGapBytes; ++count) {
        end = std::max(end, rest[count].stored->offset + rest[count].stored->size);
      }
      if (count == 0 || begin > end || end > segment_.get_size()) co_return report_mismatch();
      requests_by_read.push_back(rest.first(count));
      reads.push_back(
          context_.disk_queue.read_file(IoClass::kRepair, segment_.get_name(), begin, end - begin));
      rest = rest.subspan(count);
    }
    const std::vector<Result<Buffer>> results = co_await wait_for_all(std::move(reads));
    for (size_t index = 0; const std::span<const Request> covered_requests : requests_by_read) {
      const Result<Buffer>& data = results[index++];
      CO_RETURN_IF_ERROR(data);
      for (const auto [stored, result] : covered_requests) {
        const uint64_t offset = stored->offset - covered_requests.front().stored->offset;
        if (offset + stored->size > data->size()) co_return report_mismatch();
        Result<Batch> batch = decode_batch(data->slice(offset, stored->size));
        if (!batch.is_ok() || batch->header.key != stored->key) co_return report_mismatch();
        *result = *std::move(batch);
      }
    }
    co_return Status();
  }

  Task<Result<BufferList>> read_group_blocks() {
    const auto directory = co_await reader_.load_directory(segment_);
    CO_RETURN_IF_ERROR(directory);
    const std::span blocks = (*directory)->get_blocks();
    const std::string prefix = make_group_prefix(group_);
    const auto [first, end] =
        std::ranges::equal_range(blocks, prefix, {}, [](const IndexDirectory::Block& block) {
          return block.last_key.substr(0, kGroupPrefixBytes);
        });
    if (first == blocks.end()) co_return report_mismatch();
    // The group's last entries can be in a block that ends with a later group.
    co_return co_await reader_.read_blocks(
        segment_, **directory, static_cast<int>(first - blocks.begin()),
        std::min(static_cast<int>(end - blocks.begin()) + 1, (*directory)->get_block_count()),
        IoClass::kRepair);
  }

  // Returns the group's entries at `positions`.
  Task<Result<EntryList>> read_entries(std::span<const uint32_t> positions) {
    Result<BufferList> blocks = co_await read_group_blocks();
    CO_RETURN_IF_ERROR(blocks);
    EntryList list{*std::move(blocks), std::vector<Entry>(positions.size()),
                   std::vector<std::string>(positions.size())};
    std::vector<size_t> order(positions.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](size_t index) { return positions[index]; });
    const std::string prefix = make_group_prefix(group_);
    auto next = order.begin();
    uint32_t position = 0;
    for (const Buffer& block : list.blocks) {
      BlockDecoder decoder(block.view(), prefix);
      while (next != order.end() && decoder.read_next()) {
        if (!decoder.get_key().starts_with(prefix)) continue;
        for (; next != order.end() && positions[*next] == position; ++next) {
          list.entries[*next] = decoder.get_entry();
          list.entries[*next].segment = &segment_;
          list.sort_keys[*next] = decoder.get_key();
        }
        ++position;
      }
      if (decoder.has_failed()) co_return report_mismatch();
    }
    if (next != order.end()) co_return report_mismatch();
    co_return list;
  }

  // Returns nothing unless the result has the stored size.
  std::optional<Batch> build_batch(const StoredBatch& stored, std::span<const Record> records,
                                   bool omits_checksums) const {
    if (!std::ranges::is_sorted(records, {},
                                [](const Record& record) { return record.order.sequence; }))
      return std::nullopt;
    BatchBuilder builder;
    if (omits_checksums) builder.omit_checksums();
    builder.reserve(stored.size);
    for (const Record& record : records) builder.add_record(record);
    if (builder.get_size() > std::min<size_t>(stored.size, kMaxBatchBytes / 2)) return std::nullopt;
    Batch batch = builder.finish(
        {ContainerId(segment_.info.container()), segment_.info.batch_epoch(), group_, stored.key});
    if (batch.bytes.size() != stored.size) return std::nullopt;
    return batch;
  }

  Task<Status> rebuild_packed_batches(std::vector<Request> requests) {
    std::vector<uint32_t> positions;
    for (const Request& request : requests) {
      std::ranges::copy(section_.get_entry_positions(*request.stored),
                        std::back_inserter(positions));
    }
    const Result<EntryList> list = co_await read_entries(positions);
    CO_RETURN_IF_ERROR(list);
    const Result<BufferList> payloads =
        co_await read_stored_payloads(reader_, list->entries, AccessPattern::kRepairScan);
    CO_RETURN_IF_ERROR(payloads);

    size_t index = 0;
    for (const auto [stored, result] : requests) {
      std::vector<Record> records;
      for (; records.size() < stored->packed_entry_count; ++index) {
        const std::string_view sort_key = list->sort_keys[index];
        Record& record =
            records.emplace_back(list->entries[index].make_record((*payloads)[index].view()));
        record.object = get_sort_key_object(sort_key);
        record.key = sort_key.substr(kObjectPrefixBytes);
      }
      std::optional<Batch> batch = build_batch(*stored, records, /*omits_checksums=*/false);
      // Only the size shows that a release before 0.9.0 has written the batch.
      if (!batch && std::ranges::none_of(records, &Record::is_coded))
        batch = build_batch(*stored, records, /*omits_checksums=*/true);
      if (!batch) co_return report_mismatch();
      *result = *std::move(batch);
    }
    context_.runtime.get_metrics().increment("storage_rebuilt_batches_total",
                                             static_cast<double>(requests.size()));
    co_return Status();
  }

  StoreContext& context_;
  SegmentReader& reader_;
  const Segment& segment_;
  const GroupId group_;
  const BatchSection& section_;
};

}  // namespace

SegmentList list_segments(std::span<const BatchSource> sources) {
  SegmentList segments;
  segments.reserve(sources.size());
  for (const BatchSource& source : sources) segments.push_back(source.segment);
  return segments;
}

Task<Result<BatchTable>> load_batch_table(StoreContext& context, const Segment& segment,
                                          std::span<const GroupId> only_groups) {
  const disk::SegmentInfo& info = segment.info;
  const Result<Buffer> encoded = co_await context.disk_queue.read_file(
      IoClass::kRepair, segment.get_name(), info.directory_offset() + info.directory_size(),
      std::min(info.batch_table_size(), segment.get_size()));
  CO_RETURN_IF_ERROR(encoded);
  if (compute_hash64(encoded->view()) == info.batch_table_checksum()) {
    if (auto table = decode_batch_table(encoded->view(), info.batch_epoch(), only_groups)) {
      co_return *std::move(table);
    }
  }
  co_return report_corruption(context, segment, "the batch table is damaged");
}

Task<Result<std::vector<Batch>>> read_stored_batches(StoreContext& context, SegmentReader& reader,
                                                     const Segment& segment, GroupId group,
                                                     const BatchSection& section,
                                                     std::span<const size_t> batch_indexes) {
  SectionReader section_reader(context, reader, segment, group, section);
  co_return co_await section_reader.read_batches(batch_indexes);
}

}  // namespace epochstore::storage
