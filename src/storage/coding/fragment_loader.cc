#include "storage/coding/fragment_loader.h"

#include "common/error.h"
#include "common/hash.h"

namespace epochstore::storage {
namespace {

// How often a load that waits checks whether the members that it has asked are still responsive.
constexpr auto kHedgeInterval = std::chrono::milliseconds(50);
// A load waits this long for late members before it asks the slow slot, whose requests cannot be
// cancelled, and would pile up there.
constexpr auto kSlowSlotDelay = std::chrono::seconds(1);

// Adds to `target` the lowest indexes of `source`, until it has `count`.
void add_lowest_indexes(FragmentSet source, size_t count, FragmentSet& target) {
  for (size_t index = 0; index < source.size() && target.count() < count; ++index) {
    if (source[index]) target.set(index);
  }
}

}  // namespace

Buffer join_fragment(std::string_view block_table, const Buffer& payload) {
  if (block_table.empty()) return payload;
  Buffer bytes = Buffer::allocate(block_table.size() + payload.size());
  write_bytes(write_bytes(bytes.data(), block_table), payload.view());
  return bytes;
}

Result<Descriptor> decode_descriptor(const Entry& entry) {
  const std::optional<Descriptor> descriptor = Descriptor::decode(entry.descriptor);
  if (!descriptor || entry.fragment_index >= descriptor->get_fragment_count() ||
      descriptor->fragments[entry.fragment_index].decoded_bytes !=
          entry.get_decoded_payload_bytes() ||
      descriptor->fragments[entry.fragment_index].stored_bytes !=
          entry.block_table.size() + entry.payload_bytes) {
    return make_error(ErrorCode::kCorruption, "{} has an entry with a malformed descriptor",
                      entry.segment->get_name());
  }
  return *descriptor;
}

Entry make_fragment_entry(const Entry& entry, const Descriptor& descriptor, uint32_t index,
                          std::string_view bytes) {
  const Fragment fragment = descriptor.split_fragment(index, bytes).value();
  Entry result = entry;
  result.fragment_index = static_cast<uint8_t>(index);
  result.payload_bytes = static_cast<uint32_t>(fragment.payload.size());
  result.checksums = {};
  result.inline_payload = fragment.payload;
  result.block_table = fragment.block_table;
  return result;
}

SlotRotation make_slot_rotation(std::string_view sort_key, const Descriptor& descriptor) {
  return {get_sort_key_object(sort_key), sort_key.substr(kObjectPrefixBytes),
          descriptor.grid.data_count};
}

RecordLoad::RecordLoad(const PeerAccess& peers, std::string_view sort_key, const Entry& entry,
                       const Descriptor& descriptor, AccessPattern pattern)
    : loader_(*peers.loader),
      policy_(peers.policy),
      sort_key_(sort_key),
      entry_(entry),
      descriptor_(descriptor),
      pattern_(pattern),
      replica_{ContainerId(entry.segment->info.container()), get_sort_key_group(sort_key)},
      rotation_(make_slot_rotation(sort_key, descriptor)) {
  for (uint32_t index = 0; index < descriptor.grid.data_count; ++index) {
    loaded_[index] = descriptor.fragments[index].stored_bytes == 0;
  }
}

FragmentRequestQueue::Destination RecordLoad::get_destination(uint32_t index) const {
  return {replica_, rotation_.get_slot(index), policy_.traffic_class};
}

CacheKey RecordLoad::get_cache_key(uint32_t index) const {
  std::string identity(sort_key_);
  append_fixed(identity, entry_.order.epoch);
  append_fixed(identity, entry_.order.rank);
  append_fixed(identity, entry_.order.sequence);
  const Hash128 hash = compute_hash128(identity, index);
  return {entry_.segment->info.id(), CacheKind::kFragment, hash.high, hash.low};
}

void RecordLoad::add_fragment(uint32_t index, Buffer bytes) {
  fragments_[index] = std::move(bytes);
  loaded_.set(index);
}

bool RecordLoad::take_cached_fragments(FragmentSet needed) {
  for (uint32_t index = 0; index < needed.size() && !is_scan(pattern_); ++index) {
    if (!needed[index] || loaded_[index]) continue;
    if (const Buffer* const bytes = loader_.reader_.find_cached_bytes(get_cache_key(index)))
      add_fragment(index, *bytes);
  }
  return (needed & ~loaded_).none();
}

void RecordLoad::record_failure(uint32_t index, Status status) {
  failed_.set(index);
  if (first_failure_.is_ok()) first_failure_ = std::move(status);
}

SlotSet RecordLoad::list_silent_slots() const {
  SlotSet slots;
  for (uint32_t index = 0; index < descriptor_.get_fragment_count(); ++index) {
    slots[rotation_.get_slot(index)] = failed_[index];
  }
  return slots;
}

Task<> RecordLoad::reserve_memory() {
  const size_t parity_bytes = descriptor_.fragments[descriptor_.grid.data_count].stored_bytes;
  permit_.emplace(
      co_await loader_.memory_.at(static_cast<size_t>(policy_.traffic_class))
          .acquire_permit(descriptor_.count_stored_bytes() + kParityCount * parity_bytes));
}

FragmentSet RecordLoad::list_candidates(bool asks_slow_members) const {
  FragmentSet candidates;
  for (uint32_t index = 0; index < descriptor_.get_fragment_count(); ++index) {
    const uint32_t slot = rotation_.get_slot(index);
    candidates[index] =
        asks_slow_members || index == entry_.fragment_index ||
        (slot != policy_.avoided_slot && loader_.requests_.is_responsive(replica_, slot));
  }
  return candidates & ~failed_;
}

// Returns no index if `candidates` do not suffice.
FragmentSet RecordLoad::choose_requests(FragmentSet needed, FragmentSet candidates) const {
  const FragmentSet missing = needed & ~loaded_;
  if ((missing & ~candidates).none()) return missing;
  const size_t count = descriptor_.grid.data_count - loaded_.count();
  FragmentSet chosen;
  chosen[entry_.fragment_index] = candidates[entry_.fragment_index];
  add_lowest_indexes(candidates & pending_, count, chosen);
  add_lowest_indexes(candidates & missing, count, chosen);
  FragmentSet fast_candidates = candidates;
  if (policy_.slow_slot && *policy_.slow_slot < descriptor_.get_fragment_count()) {
    fast_candidates.reset(rotation_.get_fragment_index(*policy_.slow_slot));
  }
  add_lowest_indexes(fast_candidates, count, chosen);
  add_lowest_indexes(candidates, count, chosen);
  return chosen.count() == count ? chosen : FragmentSet();
}

Task<> RecordLoad::read_local_fragment() {
  const Result<BufferList> payloads =
      co_await read_stored_payloads(loader_.reader_, {&entry_, 1}, pattern_);
  if (payloads.is_ok()) co_return set_local_payload(payloads->front());
  absent_.set(entry_.fragment_index);
  loader_.table_.check_segment_for_damage(replica_, *entry_.segment, payloads.status());
}

Task<> RecordLoad::fetch_fragment(uint32_t index) {
  const FragmentInfo& info = descriptor_.fragments[index];
  FragmentRequestQueue::BytesResult result = co_await loader_.requests_.fetch_fragment(
      get_destination(index),
      {get_sort_key_object(sort_key_), std::string(sort_key_.substr(kObjectPrefixBytes)),
       entry_.order, info.checksum, info.stored_bytes});
  if (!result.is_ok()) co_return record_failure(index, result.status());
  std::optional<Buffer>& bytes = *result;
  if (!bytes) {
    absent_.set(index);
  } else if (descriptor_.verify_fragment(index, bytes->view())) {
    loader_.context_.count_event("storage_fetched_fragments_total");
    add_fragment(index, *std::move(bytes));
  } else {
    // The member has verified what it read, so the network has changed it.
    record_failure(index, {ErrorCode::kUnavailable, "a received fragment fails its checksum"});
  }
}

Task<bool> RecordLoad::request_fragment(uint32_t index) {
  co_await (index == entry_.fragment_index ? read_local_fragment() : fetch_fragment(index));
  co_return loaded_[index];
}

bool RecordLoad::can_supply(FragmentSet needed) const {
  return (needed & ~loaded_).none() || loaded_.count() >= descriptor_.grid.data_count;
}

Task<Result<bool>> RecordLoad::gather_fragments(FragmentSet needed, bool asks_slow_members) {
  Runtime& runtime = loader_.context_.runtime;
  Notifier progress;
  std::unique_ptr<Timer> timer;
  const auto notify_after = [&](Duration delay) {
    timer = runtime.start_timer(delay, [&] { progress.notify_all(); });
  };
  const Time slow_slot_time = runtime.get_time() + kSlowSlotDelay;
  TaskScope requests;
  pending_.reset();  // An earlier call has cancelled the hedges that it did not need.
  while (!can_supply(needed)) {
    const FragmentSet missing = ~loaded_ & ~absent_;
    FragmentSet chosen = choose_requests(needed, list_candidates(false) & missing);
    if (chosen.none() && asks_slow_members) {
      chosen = choose_requests(needed, list_candidates(true) & missing);
    }
    if (chosen.none() && pending_.none()) co_return false;
    notify_after(kHedgeInterval);
    chosen &= ~pending_;
    if (policy_.slow_slot && *policy_.slow_slot < descriptor_.get_fragment_count() &&
        !asks_slow_members && (failed_ | absent_).none() && runtime.get_time() < slow_slot_time) {
      chosen.reset(rotation_.get_fragment_index(*policy_.slow_slot));
    }
    if (chosen.any() && pending_.any())
      loader_.context_.count_event("storage_hedged_fetches_total");
    pending_ |= chosen;
    for (uint32_t index = 0; index < chosen.size(); ++index) {
      if (!chosen[index]) continue;
      requests.spawn(request_fragment(index), [&, index](bool is_loaded) {
        if (pending_.reset(index).none() || !is_loaded || can_supply(needed)) notify_after({});
      });
    }
    co_await progress.wait();
  }
  CO_RETURN_IF_ERROR(decode_fragments(needed & ~loaded_));
  co_return true;
}

Status RecordLoad::decode_fragments(FragmentSet needed) {
  if (needed.none()) return {};
  std::vector<IndexedFragment> sources;
  for (uint32_t index = 0; index < loaded_.size(); ++index) {
    if (loaded_[index]) sources.push_back({index, fragments_[index].view()});
  }
  for (uint32_t index = 0; index < needed.size(); ++index) {
    if (!needed[index]) continue;
    Result<Buffer> bytes =
        descriptor_.decode_fragment(index, sources, loader_.context_.runtime.get_buffer_pool());
    RETURN_IF_ERROR(bytes);
    loader_.context_.count_event("storage_decoded_fragments_total");
    add_fragment(index, *std::move(bytes));
  }
  return {};
}

// Each member compares its own fragment with the descriptor, so the checksums stand for the parity.
Status RecordLoad::verify_parity() const {
  std::vector<IndexedFragment> sources;
  sources.reserve(descriptor_.grid.data_count);
  for (uint32_t index = 0; index < descriptor_.grid.data_count; ++index) {
    sources.push_back({index, fragments_[index].view()});
  }
  for (uint32_t index = sources.size(); index < descriptor_.get_fragment_count(); ++index) {
    RETURN_IF_ERROR(
        descriptor_.decode_fragment(index, sources, loader_.context_.runtime.get_buffer_pool()));
  }
  return {};
}

Task<Buffer> RecordLoad::fetch_plain_data(PlainRead read, bool asks_slow_members) {
  read.skips_lagging_members = policy_.skips_lagging_members;
  const FragmentSet members = list_candidates(asks_slow_members).reset(entry_.fragment_index);
  // A member that lacks its fragment has probably expanded the record.
  for (const FragmentSet indexes : {members & absent_, members & ~absent_}) {
    for (uint32_t index = 0; index < indexes.size(); ++index) {
      if (!indexes[index]) continue;
      const FragmentRequestQueue::BytesResult result =
          co_await loader_.requests_.fetch_plain_data(get_destination(index), read);
      if (!result.is_ok()) {
        record_failure(index, result.status());
        continue;
      }
      const std::optional<Buffer>& data = *result;
      if (!data) continue;
      if (data->size() == count_bytes(read.runs)) {
        loader_.context_.count_event("storage_plain_fetches_total");
        co_return *data;
      }
      record_failure(index, make_error(ErrorCode::kUnavailable, "a member returned {} of {} bytes",
                                       data->size(), count_bytes(read.runs)));
    }
  }
  co_return Buffer();
}

Status RecordLoad::make_failure(ErrorCode code_if_all_answered) const {
  return make_error(failed_.none() ? code_if_all_answered : ErrorCode::kUnavailable,
                    "group {} supplied {} of the {} fragments that a record of epoch {} needs: {}",
                    replica_.group, loaded_.count(), descriptor_.grid.data_count,
                    entry_.order.epoch,
                    failed_.none() ? "all members have answered" : first_failure_.message());
}

Task<Result<Buffer>> RecordLoad::load_fragment(uint32_t index, bool requires_all_data) {
  co_await reserve_memory();
  const FragmentSet needed = FragmentSet().set(index);
  for (const bool asks_slow_members : {false, true}) {
    Result<bool> is_loaded = co_await gather_fragments(needed, asks_slow_members);
    // A decoded fragment has already taken k others.
    if (is_loaded.is_ok() && *is_loaded && requires_all_data &&
        loaded_.count() < descriptor_.grid.data_count) {
      is_loaded = co_await gather_fragments(list_data_fragments(), asks_slow_members);
    }
    CO_RETURN_IF_ERROR(is_loaded);
    if (*is_loaded) co_return fragments_[index];
  }
  co_return make_failure(ErrorCode::kNotFound);
}

Task<Result<Buffer>> RecordLoad::load_visible_data(FragmentSet needed,
                                                   absl::FunctionRef<PlainRead()> make_read) {
  if (policy_.is_local_only) {
    co_return make_error(ErrorCode::kNotFound, "the data is in another member's fragment");
  }
  if (policy_.verifies_parity) needed |= list_data_fragments();
  if (take_cached_fragments(needed)) co_return Buffer();
  co_await reserve_memory();
  // The loads that had the memory can have fetched the same fragments.
  if (take_cached_fragments(needed)) co_return Buffer();
  enum class Attempt : uint8_t { kResponsiveMembers, kAllMembers, kConfirmation };
  for (const Attempt attempt :
       {Attempt::kResponsiveMembers, Attempt::kAllMembers, Attempt::kConfirmation}) {
    // A member that lagged at its first answer can have received its fragment before its second.
    if (attempt == Attempt::kConfirmation) absent_.reset();
    const bool asks_slow_members = attempt != Attempt::kResponsiveMembers;
    const Result<bool> is_loaded = co_await gather_fragments(needed, asks_slow_members);
    CO_RETURN_IF_ERROR(is_loaded);
    if (*is_loaded) {
      if (policy_.verifies_parity) CO_RETURN_IF_ERROR(verify_parity());
      for (uint32_t index = 0; index < needed.size() && !is_scan(pattern_); ++index) {
        if (needed[index])
          loader_.reader_.cache_copy(get_cache_key(index), fragments_[index].view());
      }
      co_return Buffer();
    }
    Buffer data = co_await fetch_plain_data(make_read(), asks_slow_members);
    if (!data.empty()) co_return data;
  }
  co_return make_failure(ErrorCode::kCorruption);
}

}  // namespace epochstore::storage
