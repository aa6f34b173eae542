#include "storage/segment/fragment_read_ahead.h"

#include <algorithm>
#include <deque>

#include "common/radix_sort.h"
#include "protocol/coding/descriptor.h"
#include "storage/format/hole_map.h"

namespace epochstore::storage {
namespace {

// Above this size, a fragment's bytes cost more than its disk request.
constexpr uint32_t kMaxFragmentBytes = uint32_t{32} << 10;
constexpr uint64_t kMaxSpanBytes = uint64_t{256} << 10;
constexpr uint64_t kMaxGapBytes = uint64_t{64} << 10;
constexpr int kConcurrentBlockCount = 64;
constexpr uint64_t kBucketBytes = uint64_t{16} << 10;

// Read-ahead starts at a rate of misses that would cover the segment in about four minutes, and
// ends when the first reads of fragments fall below an eighth of that rate.
constexpr auto kInterval = std::chrono::seconds(2);
constexpr uint64_t kStopRateDivisor = 8;

// The minimum is lower with little memory, so that simulations reach it.
uint64_t get_start_count(const Segment& segment, const StoreOptions& options) {
  return std::max<uint64_t>(segment.info.entry_count() / 128,
                            std::min<uint64_t>(options.memory_bytes >> 18, 32));
}

bool is_small_fragment(const Entry& entry) {
  return entry.is_coded() && entry.kind == RecordKind::kWrite &&
         !is_inline_size(entry.payload_bytes) && entry.payload_bytes <= kMaxFragmentBytes;
}

bool is_data_fragment(const Entry& entry) {
  const std::optional<Descriptor> descriptor = Descriptor::decode(entry.descriptor);
  return descriptor && entry.fragment_index < descriptor->grid.data_count;
}

}  // namespace

struct FragmentReadAhead::Fragment {
  uint64_t offset = 0;
  uint32_t stored_bytes = 0;
  uint32_t unread_bytes = 0;  // Decoded.
  uint32_t span_index = 0;
  Buffer payload;

  uint64_t get_end() const { return offset + stored_bytes; }
  uint64_t get_memory_bytes() const { return stored_bytes + 48; }  // With the allocation's header.
};

struct FragmentReadAhead::Span {
  enum class Phase : uint8_t { kUnloaded, kLoading, kLoaded };

  std::span<Fragment> fragments;
  Phase phase = Phase::kUnloaded;
  Notifier load_end;

  uint64_t get_disk_bytes() const { return fragments.back().get_end() - fragments.front().offset; }
};

struct FragmentReadAhead::SegmentState : std::enable_shared_from_this<SegmentState> {
  SegmentState(FragmentReadAhead& read_ahead, const Segment& segment)
      : owner(read_ahead),
        start_count(get_start_count(segment, read_ahead.context_.options)),
        reservation(read_ahead.cache_) {}
  ~SegmentState() { owner.index_bytes_ -= index_bytes; }

  void add_memory(uint64_t byte_count) { reservation.set_size(memory_bytes += byte_count); }
  void remove_memory(uint64_t byte_count) { reservation.set_size(memory_bytes -= byte_count); }

  FragmentReadAhead& owner;
  const uint64_t start_count;
  bool is_started = false;
  // In this interval: of misses until it is started, and then of reads of unread bytes and of
  // hits for members that decode, which can lag behind the clients.
  uint64_t read_count = 0;
  uint64_t index_bytes = 0;
  uint64_t memory_bytes = 0;
  SegmentCache::Reservation reservation;
  std::vector<Fragment> fragments;  // By offset.
  // For each kBucketBytes of the file, the first of `fragments` that does not start before them. A
  // binary search of all fragments would miss the processor's cache ten times.
  std::vector<uint32_t> bucket_indexes;
  std::vector<Span> spans;
  // Those with a payload and no unread bytes, oldest first. They are freed only on demand:
  // thousands of free blocks would slow every malloc(), and a member that decodes may need them.
  std::deque<Fragment*> consumed_fragments;
};

FragmentReadAhead::FragmentReadAhead(StoreContext& context, SegmentLoader& reader,
                                     SegmentCache& cache)
    : context_(context),
      reader_(reader),
      cache_(cache),
      hit_count_(context.runtime.get_metrics().get_series("storage_read_ahead_hits_total")) {}

FragmentReadAhead::~FragmentReadAhead() = default;

uint64_t FragmentReadAhead::get_free_bytes() const {
  return subtract_saturating(cache_.get_max_reserved_bytes(),
                             cache_.get_reserved_bytes() + index_bytes_);
}

bool FragmentReadAhead::try_free_memory(uint64_t byte_count) {
  for (const auto& [id, state] : segments_) {
    for (auto& fragments = state->consumed_fragments;
         !fragments.empty() && get_free_bytes() < byte_count; fragments.pop_front()) {
      fragments.front()->payload = {};
      state->remove_memory(fragments.front()->get_memory_bytes());
    }
  }
  return byte_count <= get_free_bytes();
}

void FragmentReadAhead::yield_to_cache(uint64_t memory_bytes) {
  constexpr uint64_t kCapacityFactor = 3;  // Some kinds of values get a third of the capacity.
  std::ignore = try_free_memory(get_free_bytes() + kCapacityFactor * memory_bytes);
}

bool FragmentReadAhead::is_started(const Segment& segment) const {
  const auto state = segments_.find(segment.info.id());
  return state != segments_.end() && state->second->is_started;
}

void FragmentReadAhead::record_miss(const Entry& entry) {
  if (!is_small_fragment(entry)) return;
  const Segment& segment = *entry.segment;
  std::shared_ptr<SegmentState>& state = segments_[segment.info.id()];
  if (!state) state = std::make_shared<SegmentState>(*this, segment);
  if (!interval_timer_) {
    interval_timer_ = context_.runtime.start_timer(kInterval, [this] { end_interval(); });
  }
  if (state->is_started || ++state->read_count < state->start_count) return;
  const uint64_t list_bytes = segment.info.entry_count() * sizeof(Fragment) +
                              segment.get_size() / kBucketBytes * sizeof(uint32_t);
  // The fragments get at least as much memory as finding them takes.
  if (!try_free_memory(2 * (list_bytes + segment.get_index_bytes()))) return;
  state->is_started = true;
  state->index_bytes = segment.get_index_bytes();
  index_bytes_ += state->index_bytes;
  state->add_memory(list_bytes);
  tasks_.spawn(list_fragments(state, segment.shared_from_this()));
}

void FragmentReadAhead::end_interval() {
  interval_timer_.reset();
  std::erase_if(segments_, [](const auto& id_and_state) {
    SegmentState& state = *id_and_state.second;
    return !state.is_started ||
           std::exchange(state.read_count, 0) <= state.start_count / kStopRateDivisor;
  });
  if (is_idle()) return;
  interval_timer_ = context_.runtime.start_timer(kInterval, [this] { end_interval(); });
}

// After a failure the list stays empty, and the reads that need the index block report the error.
Task<> FragmentReadAhead::list_fragments(std::shared_ptr<SegmentState> state,
                                         std::shared_ptr<const Segment> segment) {
  const auto directory = co_await reader_.load_directory(*segment);
  if (!directory.is_ok()) co_return;
  std::vector<Fragment> fragments;
  fragments.reserve(segment->info.entry_count());
  for (int index = 0; index < (*directory)->get_block_count();) {
    std::vector<Task<Result<Buffer>>> loads;
    while (loads.size() < kConcurrentBlockCount && index < (*directory)->get_block_count()) {
      loads.push_back(reader_.load_block(*segment, (*directory)->get_block(index++)));
    }
    for (const Result<Buffer>& block : co_await wait_for_all(std::move(loads))) {
      if (!block.is_ok()) co_return;
      for (BlockDecoder decoder(block->view(), {}); decoder.read_next();) {
        const Entry& entry = decoder.get_entry();
        if (is_small_fragment(entry) && is_data_fragment(entry) &&
            entry.payload_offset < segment->get_size() &&
            !is_payload_in_hole(segment->info, entry)) {
          fragments.push_back(
              {entry.payload_offset, entry.payload_bytes, entry.get_decoded_payload_bytes()});
        }
      }
    }
    co_await context_.runtime.sleep_for({});
  }
  sort_by_integer_key(fragments, [](const Fragment& fragment) { return fragment.offset; });
  // A span's bounds rely on disjoint payloads.
  const auto overlap = [](const Fragment& left, const Fragment& right) {
    return left.get_end() > right.offset;
  };
  if (std::ranges::adjacent_find(fragments, overlap) != fragments.end()) co_return;
  state->fragments = std::move(fragments);
  const uint64_t max_span_bytes = std::min(kMaxSpanBytes, context_.options.memory_bytes / 16);
  for (uint32_t index = 0; Fragment & fragment : state->fragments) {
    state->bucket_indexes.resize(fragment.offset / kBucketBytes + 1, index++);
    const std::span last =
        state->spans.empty() ? std::span<Fragment>() : state->spans.back().fragments;
    if (last.empty() || fragment.offset - last.back().get_end() > kMaxGapBytes ||
        fragment.get_end() - last.front().offset > max_span_bytes) {
      state->spans.push_back({{&fragment, 1}});
    } else {
      state->spans.back().fragments = {last.data(), last.size() + 1};
    }
    fragment.span_index = static_cast<uint32_t>(state->spans.size() - 1);
  }
}

std::pair<FragmentReadAhead::SegmentState*, FragmentReadAhead::Fragment*>
FragmentReadAhead::find_fragment(const Entry& entry) {
  if (!is_small_fragment(entry)) return {};
  const auto state = segments_.find(entry.segment->info.id());
  if (state == segments_.end()) return {};
  std::vector<Fragment>& fragments = state->second->fragments;
  const std::vector<uint32_t>& bucket_indexes = state->second->bucket_indexes;
  if (entry.payload_offset / kBucketBytes >= bucket_indexes.size()) return {};
  const auto fragment = std::find_if(
      fragments.begin() + bucket_indexes[entry.payload_offset / kBucketBytes], fragments.end(),
      [&](const Fragment& candidate) { return candidate.offset >= entry.payload_offset; });
  if (fragment == fragments.end() || fragment->offset != entry.payload_offset ||
      fragment->stored_bytes != entry.payload_bytes) {
    return {};
  }
  return {state->second.get(), &*fragment};
}

bool FragmentReadAhead::start_loads(std::span<const PayloadRange> ranges) {
  bool is_loading = false;
  for (const PayloadRange& range : ranges) {
    const auto [state, fragment] = find_fragment(*range.entry);
    if (fragment == nullptr || fragment->unread_bytes == 0) continue;
    if (!fragment->payload.empty()) {
      __builtin_prefetch(fragment->payload.data());
      continue;
    }
    Span& span = state->spans[fragment->span_index];
    // The limit on `loading_bytes_` bounds how long other reads wait for the disk.
    if (span.phase == Span::Phase::kUnloaded &&
        loading_bytes_ + span.get_disk_bytes() <= context_.options.memory_bytes / 8 &&
        try_free_memory(span.get_disk_bytes())) {
      tasks_.spawn(
          load_span(state->shared_from_this(), range.entry->segment->shared_from_this(), span));
    }
    is_loading |= span.phase == Span::Phase::kLoading;
  }
  return is_loading;
}

Task<> FragmentReadAhead::wait_for_loads(std::span<const PayloadRange> ranges) {
  for (const PayloadRange& range : ranges) {
    const auto [state, fragment] = find_fragment(*range.entry);
    if (fragment == nullptr || fragment->unread_bytes == 0) continue;
    Span& span = state->spans[fragment->span_index];
    if (span.phase == Span::Phase::kLoading) co_await span.load_end.wait();
  }
}

// After a failure the span's fragments are read by themselves, which finds the damaged ones.
Task<> FragmentReadAhead::load_span(std::shared_ptr<SegmentState> state,
                                    std::shared_ptr<const Segment> segment, Span& span) {
  const uint64_t offset = span.fragments.front().offset;
  const uint64_t disk_bytes = span.get_disk_bytes();
  span.phase = Span::Phase::kLoading;
  loading_bytes_ += disk_bytes;
  state->add_memory(disk_bytes);
  const Result<Buffer> data =
      co_await reader_.read_exactly(*segment, offset, disk_bytes, IoClass::kRead);
  loading_bytes_ -= disk_bytes;
  state->remove_memory(disk_bytes);
  for (Fragment& fragment : span.fragments) {
    if (!data.is_ok() || fragment.unread_bytes == 0) continue;
    state->add_memory(fragment.get_memory_bytes());
    fragment.payload =
        Buffer::copy_from(data->view().substr(fragment.offset - offset, fragment.stored_bytes));
  }
  span.phase = Span::Phase::kLoaded;
  span.load_end.notify_all();
}

const Buffer* FragmentReadAhead::read_payload(const Entry& entry, uint32_t used_bytes) {
  const auto [state, fragment] = find_fragment(entry);
  if (fragment == nullptr) return nullptr;
  const bool is_loaded = !fragment->payload.empty();
  if (used_bytes == 0 ? is_loaded : fragment->unread_bytes != 0) ++state->read_count;
  if (fragment->unread_bytes != 0 && used_bytes != 0) {
    fragment->unread_bytes -= std::min(fragment->unread_bytes, used_bytes);
    if (is_loaded && fragment->unread_bytes == 0) state->consumed_fragments.push_back(fragment);
  }
  if (!is_loaded) return nullptr;
  ++hit_count_;
  return &fragment->payload;
}

}  // namespace epochstore::storage
