#include "server/sealer.h"

#include <algorithm>

#include "protocol/blocked_history.h"
#include "protocol/cluster_version.h"
#include "protocol/data/checked_update.h"
#include "protocol/data/placement.h"
#include "protocol/data/write_set.h"
#include "protocol/directive_pages.h"
#include "protocol/name_digest.h"
#include "protocol/seal_report.h"

namespace epochstore::server {
namespace {

// Each commit changes the report of every later sealed epoch, so only the lowest ones are
// processed. The others refuse writes and wait.
constexpr size_t kMaxActiveSealCount = 2;
constexpr size_t kMaxConcurrentLookupCount = 64;

using CatalogUpdates = std::map<std::string, std::vector<CatalogUpdate>>;

bool replaces_any_base(const CatalogUpdate& update) {
  wire::CatalogValue value;
  return value.ParseFromString(update.value) && value.replaces_any_base();
}

bool declares_object(const CatalogUpdate& update) {
  wire::CatalogValue value;
  return value.ParseFromString(update.value) && value.has_spec();
}

bool declares_found_object(const CatalogUpdate& update) {
  wire::CatalogValue value;
  return value.ParseFromString(update.value) && value.has_spec() && !value.is_creation();
}

// Whether the epoch marks the object's data as lost, since a rank found its name lost. A deletion
// in the same epoch ends that marker.
bool redefines_lost_object(std::span<const CatalogUpdate> updates) {
  bool expects_no_object = false;
  for (wire::CatalogValue value; const CatalogUpdate& update : updates) {
    if (!value.ParseFromString(update.value) || !value.has_spec()) return false;
    expects_no_object |= value.expects_no_object();
  }
  return expects_no_object;
}

// A set above `max_bytes` becomes that of all objects.
wire::WriteSet encode_creations(std::span<const uint64_t> objects, EpochNumber epoch,
                                size_t max_bytes) {
  WriteSet creations;
  for (const uint64_t object : objects) creations.add_part(object, WriteSet::hash_creation(epoch));
  wire::WriteSet encoded = creations.encode_writes();
  if (encoded.ByteSizeLong() > max_bytes) {
    encoded.clear_objects();
    encoded.set_has_all_objects(true);
  }
  return encoded;
}

struct CatalogCheck {
  std::string conflict;  // Empty if there is none.
  bool has_change = false;
  std::vector<uint64_t> implicit_creations;
  wire::NameChange name_change;
};

// Reads the catalog entry that `updates` replace. A loss does not hide it if a rank has found the
// name absent at the lost epoch or a later one.
Task<Result<std::optional<std::string>>> read_previous_entry(
    storage::View& base, EpochNumber base_epoch, const CatalogUpdates::value_type& entry) {
  const auto& [name, updates] = entry;
  const Result<std::optional<Buffer>> value = co_await base.get_value(kCatalogObject, name);
  std::optional<std::string> previous;
  if (value.status().code() != ErrorCode::kDataLost) {
    CO_RETURN_IF_ERROR(value);
    if (value->has_value()) previous.emplace((*value)->view());
    co_return previous;
  }
  EpochNumber absent_at = 0;
  for (const CatalogUpdate& update : updates) {
    absent_at = std::max(absent_at, decode_absent_epoch(update.value));
  }
  if (absent_at < base_epoch) {
    const storage::ListQuery query{
        .object = kCatalogObject, .prefix = name, .limit = 1, .min_lost_name_epoch = absent_at + 1};
    CO_RETURN_IF_ERROR(co_await base.list_keys(query));
  }
  co_return previous;
}

// An error is a failed read.
Task<Result<CatalogCheck>> check_name(storage::View& base, EpochNumber base_epoch,
                                      const CatalogUpdates::value_type& entry) {
  const auto& [name, updates] = entry;
  if (is_file_update_name(name)) {
    co_return CatalogCheck{check_file_updates(name, updates).message()};
  }
  const auto value = co_await read_previous_entry(base, base_epoch, entry);
  const bool is_lost = value.status().code() == ErrorCode::kDataLost;
  std::optional<std::string> previous;
  if (!is_lost) {
    CO_RETURN_IF_ERROR(value);
    previous = *value;
    if (!previous && redefines_lost_object(updates)) {
      co_return CatalogCheck{
          fmt::format(
              "a rank declared the lost object {}, but an earlier epoch has since deleted it",
              quote_text(name)),
          /*has_change=*/true};
    }
  } else if (!std::ranges::all_of(updates, replaces_any_base)) {
    co_return CatalogCheck{
        fmt::format("the definition of object {} was lost after a rank had looked it up",
                    quote_text(name)),
        /*has_change=*/true};
  }
  CatalogCheck check{check_catalog_updates(name, previous, updates).message(),
                     has_catalog_change(previous, updates)};
  // A rank's declaration follows its own deletion, and outlasts that of another rank.
  const uint64_t hash = hash_object_name(name);
  check.name_change.set_sum((std::ranges::any_of(updates, declares_object) ? hash : 0) -
                            (previous || is_lost ? hash : 0));
  check.name_change.set_is_assumed(is_lost);
  if (!previous && std::ranges::any_of(updates, declares_found_object)) {
    check.implicit_creations.push_back(WriteSet::hash_object(name));
  }
  co_return check;
}

// Returns the first conflict in name order, so that all replicas report the same one.
Task<Result<CatalogCheck>> check_catalog(std::shared_ptr<storage::View> base,
                                         EpochNumber base_epoch, CatalogUpdates updates) {
  CatalogCheck total;
  for (auto entry = updates.begin(); entry != updates.end();) {
    std::vector<Task<Result<CatalogCheck>>> checks;
    for (; entry != updates.end() && checks.size() < kMaxConcurrentLookupCount; ++entry) {
      checks.push_back(check_name(*base, base_epoch, *entry));
    }
    for (const Result<CatalogCheck>& check : co_await wait_for_all(std::move(checks))) {
      if (!check.is_ok() || !check->conflict.empty()) co_return check;
      total.has_change |= check->has_change;
      add_name_change(check->name_change, total.name_change);
      std::ranges::copy(check->implicit_creations, std::back_inserter(total.implicit_creations));
    }
  }
  co_return total;
}

}  // namespace

void Sealer::update_container(ContainerId id) {
  auto& seals = seals_[id];
  std::erase_if(seals, [&](const auto& entry) { return find_order(*entry.second) == nullptr; });
  if (const ContainerState* container = context_.cluster.find_container(id)) {
    size_t active_count = 0;
    for (const auto& [epoch, order] : container->seals) {
      if (++active_count > kMaxActiveSealCount) break;
      if (!seals.contains(epoch)) seals[epoch] = std::make_shared<Seal>(Seal{id, epoch});
    }
  }
  for (const auto& [epoch, seal] : seals) {
    start_repairs(seal);
    request_report(seal);
  }
  if (seals.empty()) seals_.erase(id);
}

void Sealer::handle_tick() {
  std::erase_if(seals_,
                [&](const auto& entry) { return context_.cluster.is_deleted(entry.first); });
  for (const auto& [id, seals] : seals_) {
    for (const auto& [epoch, seal] : seals) {
      start_repairs(seal);
      if (std::exchange(seal->needs_retry, false)) request_report(seal);
    }
  }
}

bool Sealer::collect_reports(bool include_unchanged, wire::ServerReport& output) {
  size_t byte_count = 0;
  for (const auto& [id, seals] : seals_) {
    for (const auto& [epoch, seal] : seals) {
      if (include_unchanged) seal->is_report_sent = false;
      if (!seal->report || seal->is_report_sent || byte_count >= kControlPageBytes) continue;
      byte_count += (*output.add_seals() = *seal->report).ByteSizeLong();
      seal->is_report_sent = true;
    }
  }
  return byte_count < kControlPageBytes;
}

const wire::SealOrder* Sealer::find_order(const Seal& seal) const {
  const ContainerState* container = context_.cluster.find_container(seal.container);
  if (container == nullptr) return nullptr;
  const auto order = container->seals.find(seal.epoch);
  return order == container->seals.end() ? nullptr : &order->second;
}

bool Sealer::is_sealed(ReplicaId replica, EpochNumber epoch) const {
  const ContainerState* container = context_.cluster.find_container(replica.container);
  return container != nullptr && container->seals.contains(epoch) &&
         context_.cluster.is_member(replica.group);
}

Sealer::GroupState& Sealer::get_group_state(Seal& seal, GroupId group) const {
  return seal.groups.try_emplace(group, context_.runtime).first->second;
}

void Sealer::start_repairs(const SealPointer& seal) {
  const wire::SealOrder* order = find_order(*seal);
  if (order == nullptr) return;
  for (const wire::RepairOrder& repair : order->repairs()) {
    const GroupId group(repair.group());
    if (!context_.cluster.is_member(group)) continue;
    GroupState& state = get_group_state(*seal, group);
    if (std::exchange(state.attempt, repair.attempt()) != repair.attempt()) {
      state.fetched_sources.clear();
      state.flushed_sources.clear();
      state.retry_times.clear();
    }
    std::erase_if(state.silent_slots, [&](const auto& entry) {
      return std::ranges::count(repair.sources(), entry.first.value) == 0;
    });
    bool is_finished = true;
    bool has_usable_source = false;
    for (const uint32_t server : repair.sources()) {
      const ServerId source(server);
      if (source == context_.id || state.flushed_sources.contains(source)) continue;
      is_finished = false;
      has_usable_source |= !state.failed_sources.contains(source);
      if (!state.fetched_sources.contains(source) &&
          state.retry_times[source] <= context_.runtime.get_time() &&
          state.running_sources.insert(source).second) {
        tasks_.spawn(repair_group(seal, group, source));
      }
    }
    if (is_finished) state.finished_attempt = state.attempt;
    state.has_only_failed_sources = !is_finished && !has_usable_source;
  }
}

// A coded source fetches k bytes for each one that it sends, so one alone would leave most of this
// server's link idle. The fetches from single sources then bring what has failed here.
Task<> Sealer::fetch_shares(const Seal& seal, GroupId group) {
  const wire::SealOrder* const order = find_order(seal);
  if (order == nullptr || !context_.cluster.find_coded_slot(group)) co_return;
  const auto repair = std::ranges::find(order->repairs(), group.value, &wire::RepairOrder::group);
  if (repair == order->repairs().end()) co_return;
  std::vector<ServerId> sources(repair->sources().begin(), repair->sources().end());
  std::erase(sources, context_.id);
  sources = take_best_sources(context_.cluster, group, sources);
  if (sources.size() < 2) co_return;
  std::ignore = co_await fetcher_.fetch_shares(sources, {seal.container, group}, seal.epoch);
}

Task<BatchFetcher::Outcome> Sealer::fetch_missing_batches(Seal& seal, GroupId group,
                                                          ServerId source) {
  std::vector<EpochNumber> epochs(1, seal.epoch);
  const auto totals =
      co_await fetcher_.probe_source(source, {seal.container, group}, std::move(epochs));
  if (!totals.is_ok() || totals->front().batch_count == 0) {
    co_return {.source_status = totals.status()};
  }
  GroupState& state = get_group_state(seal, group);
  const auto lock = co_await state.fetch_mutex.acquire_permit();
  if (!std::exchange(state.has_fetched_shares, true)) co_await fetch_shares(seal, group);
  co_return co_await fetcher_.fetch_batches(source, seal.container, {seal.epoch, group});
}

Task<> Sealer::repair_group(SealPointer seal, GroupId group, ServerId source) {
  GroupState& state = get_group_state(*seal, group);
  const uint64_t attempt = state.attempt;
  const Time start_time =
      state.fetch_start_times.try_emplace(source, context_.runtime.get_time()).first->second;
  const BatchFetcher::Outcome outcome = co_await fetch_missing_batches(*seal, group, source);
  state.running_sources.erase(source);
  state.silent_slots.erase(source);
  if (outcome.silent_slots) state.silent_slots[source] = *outcome.silent_slots;

  const Time now = context_.runtime.get_time();
  if (outcome.source_status.is_ok()) {
    state.fetch_start_times.erase(source);
    state.failed_sources.erase(source);
  } else if (now - start_time >= context_.timeouts.repair_source) {
    // A quicker failure, such as a reset connection, is retried first.
    state.failed_sources.insert(source);
  }
  if (!outcome.store_status.is_ok()) {
    // The leader aborts the epoch once two members report no space.
    const bool expects_space = outcome.store_status.code() == ErrorCode::kNoSpace &&
                               context_.store.get_usage().has_background_work &&
                               space_wait_.should_retry(seal->container, seal->epoch, now);
    if (!expects_space) state.store_status = outcome.store_status;
    state.retry_times[source] = now + context_.settings.suspect_timeout;
  } else if (!outcome.source_status.is_ok()) {
    context_.increment_metric("failed_repair_sources_total");
    state.retry_times[source] = now + context_.settings.heartbeat_interval;
  } else if (attempt == state.attempt) {
    state.fetched_sources.insert(source);
  }
  seal->needs_flush = true;
  request_report(seal);
}

void Sealer::request_report(const SealPointer& seal) {
  seal->needs_report = true;
  if (!std::exchange(seal->is_reporting, true)) tasks_.spawn(run_reports(seal));
}

Task<> Sealer::run_reports(SealPointer seal) {
  while (std::exchange(seal->needs_report, false) && find_order(*seal) != nullptr) {
    if (std::exchange(seal->needs_flush, false)) {
      if (!co_await can_record_commit(*seal)) {
        seal->needs_flush = seal->needs_retry = true;
        break;
      }
      if (find_order(*seal) == nullptr) break;
      co_await flush_seal(*seal);
      if (find_order(*seal) == nullptr) break;
      start_repairs(seal);
    }
    wire::SealReport report = co_await build_report(*seal);
    if (seal->report && seal->report->SerializeAsString() == report.SerializeAsString()) continue;
    seal->report = std::move(report);
    seal->is_report_sent = false;
    on_report_();
  }
  seal->is_reporting = false;
}

// The leader decides an empty epoch once a quorum of the witnesses reports it, and expects them to
// record the commit. Its flush writes nothing, and would also succeed on a failed drive.
Task<bool> Sealer::can_record_commit(const Seal& seal) {
  const wire::SealOrder& order = *find_order(seal);
  if (!order.has_digest() || order.digest().batch_count() != 0) {
    co_await context_.recorder.flush_new_groups();
    co_return true;
  }
  co_return (co_await context_.store.force_manifest_write()).is_ok();
}

Task<> Sealer::flush_seal(Seal& seal) {
  const Time start_time = context_.runtime.get_time();
  std::map<GroupId, std::pair<uint64_t, std::set<ServerId>>> covered_fetches;
  for (const auto& [group, state] : seal.groups) {
    if (state.fetched_sources == state.flushed_sources) continue;
    covered_fetches[group] = {state.attempt, state.fetched_sources};
  }
  const Status status = co_await context_.store.flush_epoch(
      seal.container, seal.epoch, find_order(seal)->digest().SerializeAsString());
  const Time now = context_.runtime.get_time();
  // A flush also follows each failed fetch, which must not keep the commit waiting.
  if (!seal.report) ++context_.progress_counter;
  context_.runtime.get_metrics().observe_seconds(
      "seal_flush_seconds", std::chrono::duration<double>(now - start_time).count());

  if (status.is_ok()) {
    seal.flush_status = {};
    for (auto& [group, fetch] : covered_fetches) {
      GroupState& state = seal.groups.at(group);
      if (state.attempt != fetch.first) continue;
      state.flushed_sources = std::move(fetch.second);
      state.store_status = {};
    }
    co_return;
  }

  context_.increment_metric("failed_flushes_total");
  for (auto& [group, state] : seal.groups) {
    if (state.fetched_sources == state.flushed_sources) continue;
    for (const ServerId source : state.fetched_sources) {
      state.retry_times[source] = now + context_.settings.heartbeat_interval;
    }
    state.fetched_sources = state.flushed_sources;
    state.store_status = status;
  }
  // The store has forgotten the affected batches. A second flush covers the others, so that only
  // the groups that lost batches need a repair.
  seal.flush_status = co_await context_.store.flush_epoch(seal.container, seal.epoch);
  if (!seal.flush_status.is_ok()) seal.needs_flush = seal.needs_retry = true;
}

Task<wire::SealReport> Sealer::build_report(Seal& seal) {
  wire::SealReport report;
  report.set_container(seal.container.value);
  report.set_epoch(seal.epoch);
  const ContainerState& container = *context_.cluster.find_container(seal.container);
  report.set_base_epoch(container.highest_committed_epoch);
  std::vector<Task<wire::SealReport::Group>> groups;
  for (const auto& [group, assignment] : context_.cluster.get_assignments(container)) {
    groups.push_back(build_group_report(seal, group));
  }
  for (auto& group : co_await wait_for_all(std::move(groups))) {
    add_seal_entry(std::move(group), report);
  }
  co_return report;
}

// Everything up to the co_await runs in the loop step of build_report(), so the digest, the catalog
// records and the base view describe one state.
Task<wire::SealReport::Group> Sealer::build_group_report(Seal& seal, GroupId group) {
  storage::Store& store = context_.store;
  const ContainerState& container = *context_.cluster.find_container(seal.container);
  const EpochNumber base_epoch = container.highest_committed_epoch;
  const ReplicaId replica{seal.container, group};
  const Digest digest =
      store.is_recovery_durable() ? store.get_durable_digest(replica, seal.epoch) : Digest();
  GroupState& state = get_group_state(seal, group);

  wire::SealReport::Group report;
  report.set_group(group.value);
  report.set_assignment(context_.cluster.get_assignments().at(group));
  report.set_finished_repair_attempt(state.finished_attempt);
  if (digest.batch_count != 0) {
    *report.mutable_digest() = encode_digest(digest);
    report.set_estimated_bytes(
        store.measure_exportable_batches(replica, seal.epoch).estimated_bytes);
    report.set_data_bytes(store.count_pending_data_bytes(replica, seal.epoch));
  }
  const Status& error = seal.flush_status.is_ok() ? state.store_status : seal.flush_status;
  if (!error.is_ok()) {
    *report.mutable_error() = encode_error(error);
  } else if (state.has_only_failed_sources) {
    *report.mutable_error() = encode_error({ErrorCode::kUnavailable, "no repair source answers"});
  }
  if (!state.silent_slots.empty()) {
    const auto shortage = std::ranges::min_element(
        state.silent_slots, {}, [](const auto& entry) { return entry.second.count(); });
    report.set_silent_slots(shortage->second.to_ulong());
  }
  // A transfer becomes visible before it is durable. So does an installation, which a restart can
  // repeat only while the leader lists its digest.
  const storage::ReplicaState replica_state = store.get_replica_state(replica);
  if (replica_state.is_damaged || catch_up_.is_transferring(replica) ||
      replica_state.durable_through < container.get_history(group).digest_floor() ||
      !context_.is_replica_complete(container, replica, base_epoch) ||
      (is_blocked(container.get_history(group)) && allows_protocol_9(context_.cluster.get_map()))) {
    state.verdict.reset();  // The repair can replace definitions by loss markers.
    co_return report;
  }

  const size_t max_group_bytes =
      kControlPageBytes / (context_.cluster.get_assignments().size() + 1);
  if (!state.verdict || state.verdict->digest != digest ||
      state.verdict->base_epoch != base_epoch) {
    Result<CatalogCheck> check = CatalogCheck();
    if (CatalogUpdates updates = store.get_catalog_updates(replica, seal.epoch); !updates.empty()) {
      check = co_await check_catalog(store.open_view(replica, base_epoch), base_epoch,
                                     std::move(updates));
    }
    if (!check.is_ok()) {
      context_.increment_metric("failed_catalog_reads_total");
      seal.needs_retry = true;
      co_return report;
    }
    // A conflict quotes two specifications, and the report can have one for each group.
    constexpr size_t kMinConflictBytes = 128;
    const size_t max_conflict_bytes = std::max(kMinConflictBytes, max_group_bytes);
    state.verdict = {digest,
                     base_epoch,
                     check->conflict.substr(0, max_conflict_bytes),
                     check->has_change,
                     std::move(check->implicit_creations),
                     check->name_change};
  }
  report.set_is_complete(true);
  report.set_catalog_conflict(state.verdict->conflict);
  report.set_has_catalog_change(state.verdict->has_change);
  if (changes_names(state.verdict->name_change)) {
    *report.mutable_name_change() = state.verdict->name_change;
  }
  if (const auto& objects = state.verdict->implicit_creations; !objects.empty()) {
    *report.mutable_implicit_creations() = encode_creations(objects, seal.epoch, max_group_bytes);
  }
  co_return report;
}

}  // namespace epochstore::server
