#include "storage/coding/fragment_lookup.h"

#include <algorithm>

#include "common/error.h"
#include "storage/coding/fragment_loader.h"
#include "storage/read/key_lookup.h"

namespace epochstore::storage {
namespace {

// An aborted launch can have used the same order key, so the checksum must match too.
const Entry* find_fragment(std::span<const Entry> versions, const FragmentId& id) {
  const auto matches = std::ranges::equal_range(versions, id.order, std::greater(), &Entry::order);
  const auto match = std::ranges::find_if(matches, [&](const Entry& entry) {
    if (!entry.is_coded()) return false;
    const Result<Descriptor> descriptor = decode_descriptor(entry);
    if (!descriptor.is_ok()) return false;
    const FragmentInfo& info = descriptor->fragments[entry.fragment_index];
    return info.checksum == id.checksum && info.stored_bytes == id.byte_count;
  });
  return match != matches.end() ? &*match : nullptr;
}

}  // namespace

Task<FragmentList> FragmentLookup::read_fragments(ReplicaId replica, std::vector<FragmentId> ids,
                                                  TrafficClass traffic_class) {
  FragmentList fragments(ids.size());
  std::vector<Request> requests;
  requests.reserve(ids.size());
  for (size_t index = 0; const FragmentId& id : ids) {
    requests.push_back({&id, make_sort_key(replica.group, id.object, id.key), &fragments[index++]});
  }
  std::ranges::sort(requests, {}, [](const Request& request) {
    return std::tie(request.id->order.epoch, request.sort_key, request.id->order);
  });
  const AccessPattern pattern = traffic_class == TrafficClass::kClient
                                    ? AccessPattern::kFragmentRead
                                    : AccessPattern::kRepairScan;
  std::vector<Task<>> reads;
  for (auto first = requests.begin(); first != requests.end();) {
    const auto end = std::find_if(first, requests.end(), [&](const Request& request) {
      return request.id->order.epoch != first->id->order.epoch;
    });
    reads.push_back(read_epoch_fragments({replica, pattern, {first, end}}));
    first = end;
  }
  co_await wait_for_all(std::move(reads));
  co_return fragments;
}

SegmentList FragmentLookup::list_epoch_segments(ReplicaId replica, EpochNumber epoch) const {
  SegmentList segments = pending_.list_durable_segments(replica, epoch);
  // A batch stream also needs the dead records, which a hold can still keep.
  std::ranges::move(list_segments(installed_.list_sources(replica, epoch)),
                    std::back_inserter(segments));
  const bool has_all_batches =
      !segments.empty() && epoch <= table_.get_replica(replica).state.installed_through;
  if (has_all_batches) return segments;
  std::ranges::copy_if(
      table_.get_replica(replica).segments, std::back_inserter(segments),
      [&](const auto& segment) { return EpochRange{epoch, epoch}.overlaps(*segment); });
  return segments;
}

Task<> FragmentLookup::read_epoch_fragments(Search search) {
  const EpochNumber epoch = search.requests.front().id->order.epoch;
  search.segments = list_epoch_segments(search.replica, epoch);
  co_await read_intact_fragments(search);
  if (std::ranges::all_of(search.requests,
                          [](const Request& request) { return request.result->has_value(); })) {
    co_return;
  }
  // A failed flush forgets its batches, which then count as absent.
  std::ignore = co_await pending_.flush_replica(search.replica, epoch);
  SegmentList new_segments = list_epoch_segments(search.replica, epoch);
  std::erase_if(new_segments, [&](const auto& segment) {
    return std::ranges::count(search.segments, segment) != 0;
  });
  search.segments = std::move(new_segments);
  co_await read_intact_fragments(std::move(search));
}

Task<> FragmentLookup::read_intact_fragments(Search search) {
  if (search.segments.empty()) co_return;
  const Status status = co_await run_search(search);
  if (status.is_ok()) co_return;
  Search second_half = search;
  if (const size_t count = search.segments.size(); count > 1) {
    search.segments.resize(count / 2);
    second_half.segments.erase(second_half.segments.begin(),
                               second_half.segments.begin() + std::ssize(search.segments));
  } else {
    const Segment& segment = *search.segments.front();
    table_.check_segment_for_damage(search.replica, segment, status);
    const auto directory = co_await reader_.load_directory(segment);
    if (search.requests.size() == 1 || !directory.is_ok()) co_return;
    search.requests = search.requests.first(search.requests.size() / 2);
    second_half.requests = second_half.requests.subspan(search.requests.size());
  }
  co_await read_intact_fragments(std::move(search));
  co_await read_intact_fragments(std::move(second_half));
}

Task<Status> FragmentLookup::run_search(const Search& search) {
  const std::span requests = search.requests;
  std::vector<OrderKey> orders;
  orders.reserve(requests.size());  // The keys point into it.
  std::vector<KeyVersions> keys;
  for (const Request& request : requests) {
    orders.push_back(request.id->order);
    if (keys.empty() || keys.back().sort_key != request.sort_key)
      keys.push_back({request.sort_key});
    keys.back().selected_orders = std::span(orders).last(keys.back().selected_orders.size() + 1);
  }
  std::vector<KeyVersions*> key_pointers;
  key_pointers.reserve(keys.size());
  for (KeyVersions& key : keys) key_pointers.push_back(&key);
  const EpochNumber epoch = orders.front().epoch;
  BufferList blocks;
  CO_RETURN_IF_ERROR(
      co_await find_versions(reader_, search.segments, {epoch, epoch}, key_pointers, blocks));

  std::vector<Entry> entries;
  std::vector<std::optional<Buffer>*> results;
  auto key = keys.begin();
  for (const Request& request : requests) {
    if (key->sort_key != request.sort_key) ++key;
    const Entry* const entry = find_fragment(key->entries, *request.id);
    if (entry == nullptr || request.result->has_value()) continue;
    entries.push_back(*entry);
    results.push_back(request.result);
  }
  const Result<BufferList> payloads =
      co_await read_stored_payloads(reader_, entries, search.pattern);
  CO_RETURN_IF_ERROR(payloads);
  for (size_t index = 0; index < entries.size(); ++index) {
    *results[index] = join_fragment(entries[index].block_table, (*payloads)[index]);
  }
  co_return Status();
}

}  // namespace epochstore::storage
