#include "common/coding.h"
#include "common/error.h"
#include "common/lookup.h"
#include "storage/aggregation/aggregator.h"
#include "storage/coding/fragment_lookup.h"
#include "storage/read/view_cache.h"
#include "storage/recovery.h"
#include "storage/salvage/salvage_export.h"
#include "storage/store.h"
#include "storage/transfer.h"
#include "storage/write/checkpoint_estimator.h"
#include "storage/write/segment_batch_export.h"

namespace epochstore::storage {
namespace {

constexpr size_t kScrubPartBytes = size_t{1} << 20;
constexpr int64_t kMinScrubStepCount = 16;  // Per scrub_interval.
constexpr auto kMaxScrubSleep = std::chrono::minutes(1);
constexpr char kScrubPositionKey[] = "scrub_position";  // In the metadata.
constexpr auto kDamageRecheckInterval = std::chrono::minutes(1);
constexpr auto kReaderTimeout = std::chrono::seconds(10);
// Until the next measurement and heartbeat, the leader refuses pins although space has been freed.
constexpr auto kSpaceInterval = std::chrono::seconds(1);

class SegmentStore final : public Store {
 public:
  SegmentStore(Runtime& runtime, Disk& disk, StoreOptions options)
      : context_{runtime, disk, std::move(options)} {
    context_.on_release = [this](ReleasedFile file) {
      reader_.forget_segment(file.segment_id);
      locator_.remove_segment(file.segment_id);
      table_.release_file(std::move(file));
    };
    context_.on_failed_punch = [this](ContainerId id) { aggregator_.schedule_container(id); };
    context_.on_listed_segment = [this](const std::shared_ptr<Segment>& segment) {
      index_copier_.add_segment(segment);
    };
    context_.on_drain = [this] { report_drain(); };
  }

  ~SegmentStore() override {
    context_.on_release = nullptr;
    context_.on_drain = nullptr;
    context_.on_listed_segment = nullptr;
  }

  Task<Status> start() {
    CO_RETURN_IF_ERROR(co_await recover_store(context_, table_, reader_, pending_, index_copier_));
    restore_checkpoint_estimates();
    for (const auto& [id, replica] : table_.get_replicas()) {
      if (!replica.segments.empty()) recovered_containers_.insert(id.container);
    }
    co_await context_.reserve.restore_file();
    tasks_.spawn(track_space());
    tasks_.spawn(recheck_damaged_replicas());
    if (context_.options.scrub_interval > Duration::zero()) tasks_.spawn(scrub_replicas());
    co_return Status();
  }

  bool is_recovery_durable() const override { return context_.recovery_sync_status.is_ok(); }
  MemoryBudget& get_memory_budget() override { return context_.memory; }

  Status append_batch(const Batch& batch) override {
    Status status = pending_.append_batch(batch);
    if (status.code() == ErrorCode::kNoSpace) installed_.release_holds();
    return status;
  }
  size_t get_buffered_bytes() const override { return context_.space.get_buffered_bytes(); }
  uint64_t get_drained_bytes() const override { return context_.space.get_drained_bytes(); }
  Task<Status> flush_epoch(ContainerId container, EpochNumber epoch, std::string seal) override {
    CO_RETURN_IF_ERROR(context_.recovery_sync_status);
    co_await context_.reserve.wait_for_release();
    const CheckpointEstimator* const estimator = find_or_null(checkpoints_, container);
    if (estimator != nullptr && estimator->get_checkpoint_bytes() == 0 &&
        pending_.count_segment_bytes(container, epoch) != 0) {
      table_.report_change(container);  // See estimate_checkpoints().
    }
    co_return co_await pending_.flush_epoch(container, epoch, std::move(seal));
  }
  std::string find_seal(ContainerId container, EpochNumber epoch) const override {
    return pending_.find_seal(container, epoch);
  }
  Digest get_durable_digest(ReplicaId replica, EpochNumber epoch) const override {
    return pending_.get_durable_digest(replica, epoch);
  }
  std::map<EpochNumber, std::vector<GroupId>> list_pending_epochs(
      ContainerId container) const override {
    return pending_.list_epochs(container);
  }
  bool has_batch(const BatchHeader& header) const override { return pending_.has_batch(header); }
  size_t count_batches(ReplicaId replica, EpochNumber epoch) const override {
    return pending_.count_batches(replica, epoch);
  }
  BatchRangePage list_batches(ReplicaId replica, EpochNumber epoch, uint64_t cursor,
                              size_t max_range_count) const override {
    return pending_.list_batches(replica, epoch, cursor, max_range_count);
  }
  uint64_t count_pending_bytes(ContainerId container, EpochNumber epoch) const override {
    return pending_.count_segment_bytes(container, epoch);
  }
  uint64_t count_pending_data_bytes(ReplicaId replica, EpochNumber epoch) const override {
    return pending_.count_data_bytes(replica, epoch);
  }
  std::map<std::string, std::vector<CatalogUpdate>> get_catalog_updates(
      ReplicaId replica, EpochNumber epoch) const override {
    return pending_.get_catalog_updates(replica, epoch);
  }

  bool install_epoch(ReplicaId id, EpochNumber epoch, const Digest& expected) override {
    if (has_missed_loss(id)) return false;
    std::optional<SegmentList> segments = pending_.find_matching_segments(id, epoch, expected);
    if (!segments || epoch <= get_replica_state(id).installed_through) return false;
    // Active readers move to the new epoch, and a hedge must not find this replica's index cold.
    const bool has_readers = context_.runtime.get_time() < last_read_time_ + kReaderTimeout;
    for (const auto& segment : *segments) {
      if (has_readers && !segment->was_installed()) reader_.prefetch_index(segment);
      if (!segment->was_installed()) {
        checkpoints_[id.container].add_segment(
            epoch, segment->get_size(), segment->info.saved_bytes(), context_.runtime.get_time());
      }
    }
    const uint64_t appended_bytes = pending_.count_appended_bytes(id, epoch);
    aggregator_.add_group_bytes(
        id, appended_bytes != 0
                ? GroupBytes(appended_bytes, pending_.count_appended_peer_bytes(id, epoch))
                : GroupBytes(*segments));
    installed_.add_epoch(id, epoch, expected.batch_count, pending_.list_sources(id, epoch));
    if (!segments->empty()) aggregator_.record_installation(id.container, epoch);
    table_.set_installed_through(id, epoch);
    table_.add_segments(id, *std::move(segments));
    pending_.discard_epochs(id, 0, epoch);
    aggregator_.schedule_container(id.container);
    return true;
  }

  void discard_epoch(ReplicaId replica, EpochNumber epoch) override {
    pending_.discard_epochs(replica, epoch, epoch);
    aggregator_.schedule_container(replica.container);
  }

  void drop_replica(ReplicaId replica) override {
    table_.drop_replica(replica);
    pending_.drop_replica(replica);
    installed_.drop_replica(replica);
    aggregator_.release_container(replica.container);
    const auto other = table_.get_replicas().lower_bound({replica.container, GroupId(0)});
    if (other == table_.get_replicas().end() || other->first.container != replica.container) {
      checkpoints_.erase(replica.container);
    }
  }

  void rewind_replica(ReplicaId id, EpochNumber epoch) override {
    Replica replica = table_.get_replica(id);
    std::erase_if(replica.segments,
                  [epoch](const auto& segment) { return segment->info.min_epoch() > epoch; });
    table_.clear_replica(id);
    table_.set_state(id, {epoch, std::min(epoch, replica.state.durable_through),
                          replica.state.is_damaged && !replica.segments.empty(), replica.state.slot,
                          replica.state.loss_count});
    table_.add_segments(id, replica.segments);
    table_.add_epoch_limit(id, epoch);
    table_.raise_tombstone_horizon(id, std::min(epoch, replica.tombstone_horizon));
    table_.report_change(id.container);
    installed_.drop_replica(id);
    aggregator_.release_container(id.container);
  }

  std::vector<ReplicaId> list_replicas() const override {
    std::set<ReplicaId> ids = pending_.list_replicas();
    for (const auto& [id, replica] : table_.get_replicas()) ids.insert(id);
    return {ids.begin(), ids.end()};
  }
  ReplicaState get_replica_state(ReplicaId replica) const override {
    ReplicaState state = table_.get_replica(replica).state;
    state.is_damaged |= state.installed_through != 0 && has_missed_loss(replica);
    return state;
  }

  void set_expected_loss_counts(ContainerId container,
                                std::map<GroupId, uint64_t> counts) override {
    expected_loss_counts_.erase(container);
    if (!counts.empty()) expected_loss_counts_[container] = std::move(counts);
  }

  uint64_t estimate_replica_bytes(ReplicaId replica) const override {
    return estimate_group_bytes(table_.get_replica(replica).segments);
  }

  std::shared_ptr<View> open_view(ReplicaId replica, EpochNumber epoch,
                                  FetchPolicy policy) override {
    last_read_time_ = context_.runtime.get_time();
    return views_.open_view(replica, epoch, policy);
  }
  void prepare_verification(ReplicaId replica) override {
    drop_cached_segments(replica);
    table_.request_verification();
  }

  Task<FragmentList> read_fragments(ReplicaId replica, std::vector<FragmentId> ids,
                                    TrafficClass traffic_class) override {
    return fragment_lookup_.read_fragments(replica, std::move(ids), traffic_class);
  }
  void set_fragment_source(FragmentSource* source) override { fragment_loader_.set_source(source); }

  BatchTotals measure_exportable_batches(ReplicaId replica, EpochNumber epoch) const override {
    if (epoch > get_replica_state(replica).installed_through) {
      return {count_batches(replica, epoch), pending_.count_appended_bytes(replica, epoch)};
    }
    return {installed_.count_batches(replica, epoch),
            estimate_group_bytes(list_segments(installed_.list_sources(replica, epoch)))};
  }
  std::unique_ptr<BatchExport> open_batch_export(ContainerId container) override {
    return make_batch_export(context_, reader_, pending_, installed_, container,
                             {&fragment_loader_, {TrafficClass::kUrgent}});
  }
  void retain_batches(ReplicaId replica, EpochNumber after_epoch,
                      EpochNumber held_through) override {
    installed_.retain_epochs(replica, after_epoch, held_through);
  }
  bool prepare_export(ContainerId container) override {
    if (!is_nearly_full(context_) || !recovered_containers_.contains(container) ||
        aggregator_.was_analyzed(container)) {
      return true;
    }
    aggregator_.request_analysis(container);
    return false;
  }
  std::unique_ptr<Export> open_export(ReplicaId replica, EpochNumber after_epoch,
                                      EpochNumber omittable_after_epoch,
                                      std::optional<ExportTarget> target) override {
    PeerAccess peers{&fragment_loader_};
    std::optional<SlotConversion> conversion;
    if (target) {
      peers.policy = {TrafficClass::kBackground, /*avoided_slot=*/target->slot};
      conversion = {target->slot, [this, replica](EpochNumber epoch) {
                      return aggregator_.find_view(replica, epoch);
                    }};
    }
    return make_export(context_.runtime, {table_, reader_, replica, peers}, after_epoch,
                       AccessPattern::kRepairScan, omittable_after_epoch, std::move(conversion));
  }
  std::unique_ptr<Export> open_salvage_export(ReplicaId replica, SalvageRequest request) override {
    const PeerAccess peers{
        &fragment_loader_,
        {.traffic_class = TrafficClass::kBackground, .skips_lagging_members = true}};
    return make_salvage_export(context_.runtime, {table_, reader_, replica, peers}, pending_,
                               request);
  }
  std::unique_ptr<Import> open_import(ReplicaId replica, TransferRange range,
                                      CommitDigests own_commits) override {
    const auto on_install = [this, replica, first_epoch = range.after_epoch + 1,
                             initial_bytes = GroupBytes(table_.get_replica(replica).segments)] {
      GroupBytes added_bytes;
      added_bytes.add_bytes(GroupBytes(table_.get_replica(replica).segments) - initial_bytes);
      aggregator_.add_group_bytes(replica, added_bytes);
      aggregator_.record_installation(replica.container, first_epoch);
      aggregator_.schedule_container(replica.container);
    };
    return make_import(context_, table_, pending_, replica, range, std::move(own_commits),
                       on_install);
  }

  void set_retained_epochs(ContainerId container, EpochNumber highest_committed_epoch,
                           std::vector<EpochNumber> retained_epochs) override {
    aggregator_.set_retained_epochs(container, highest_committed_epoch, std::move(retained_epochs));
  }
  std::map<EpochNumber, uint64_t> get_retained_bytes(ContainerId container) const override {
    return aggregator_.get_retained_bytes(container);
  }
  void request_analysis(ContainerId container) override { aggregator_.request_analysis(container); }
  ContainerUsage get_container_usage(ContainerId container,
                                     std::span<const EpochNumber> omitted_epochs) const override {
    const CheckpointEstimator estimator = estimate_checkpoints(container);
    const SegmentBytes bytes = table_.get_segment_bytes(container);
    const uint64_t live_bytes = aggregator_.estimate_live_bytes(container);
    return {estimator.get_checkpoint_bytes(),
            estimator.get_max_checkpoint_bytes(),
            aggregator_.get_index_bytes(container),
            bytes.stored_bytes,
            bytes.logical_bytes,
            live_bytes,
            aggregator_.counts_dropped_replica(container),
            aggregator_.divide_among_groups(container, live_bytes, omitted_epochs)};
  }
  StoreUsage get_usage() const override {
    return {context_.space.get_used_bytes(), context_.space.get_available_bytes(),
            !aggregator_.is_idle() || !table_.is_idle() || !index_copier_.is_idle() ||
                !context_.spare_pool.is_empty(),
            context_.space.get_usable_bytes(), table_.is_manifest_full()};
  }

  void set_metadata(const std::string& key, std::string value) override {
    table_.set_metadata(key, std::move(value));
  }
  const Metadata& get_metadata() const override { return table_.get_metadata(); }
  Task<Status> flush_metadata() override { return table_.persist_changes(); }
  void raise_manifest_version(uint32_t version) override { table_.raise_manifest_version(version); }
  Task<Status> force_manifest_write() override { return table_.force_write(); }

  Task<Status> flush_all() override {
    const Status batch_status = co_await pending_.flush_all();
    const Status manifest_status = co_await table_.persist_changes();
    // Resumes outside the manifest's task, so that the caller may destroy the store.
    co_await context_.runtime.sleep_for({});
    co_return batch_status.is_ok() ? manifest_status : batch_status;
  }

 private:
  bool has_missed_loss(ReplicaId replica) const {
    const auto* const counts = find_or_null(expected_loss_counts_, replica.container);
    const uint64_t* const count = counts ? find_or_null(*counts, replica.group) : nullptr;
    return count != nullptr && table_.get_replica(replica).state.loss_count < *count;
  }

  void report_drain() {
    if (drain_timer_ || !context_.options.on_drain) return;
    drain_timer_ = context_.runtime.start_timer({}, [this] {
      drain_timer_.reset();
      context_.options.on_drain();
    });
  }

  // An estimate needs two epochs. The second one counts while it is pending, or a pin that directly
  // follows its commit would be granted before the leader knows any size.
  CheckpointEstimator estimate_checkpoints(ContainerId container) const {
    const CheckpointEstimator* const installed = find_or_null(checkpoints_, container);
    if (installed == nullptr) return {};
    CheckpointEstimator estimator = *installed;
    if (estimator.get_checkpoint_bytes() != 0) return estimator;
    for (const auto& [epoch, groups] : pending_.list_epochs(container)) {
      estimator.add_segment(epoch, pending_.count_segment_bytes(container, epoch), 0,
                            context_.runtime.get_time());
    }
    return estimator;
  }

  void restore_checkpoint_estimates() {
    std::map<std::tuple<ContainerId, EpochNumber, uint64_t /*segment id*/>, const Segment*>
        segments;
    for (const auto& [id, replica] : table_.get_replicas()) {
      for (const auto& segment : replica.segments) {
        segments[{id.container, segment->info.batch_epoch(), segment->info.id()}] = segment.get();
      }
    }
    for (const auto& [key, segment] : segments) {
      const auto& [container, epoch, segment_id] = key;
      if (epoch == 0) continue;
      checkpoints_[container].add_segment(epoch, segment->get_size(), segment->info.saved_bytes(),
                                          context_.runtime.get_time());
    }
  }

  Task<> track_space() {
    while (true) {
      co_await context_.runtime.sleep_for(kSpaceInterval);
      installed_.enforce_space_limit();
      co_await context_.space.measure_file_system();
      co_await context_.reserve.restore_file();
    }
  }

  void drop_cached_segments(ReplicaId id) {
    for (const auto& segment : table_.get_replica(id).segments) {
      reader_.forget_segment(segment->info.id());
      context_.disk.close_file(segment->get_name());
    }
  }

  // An export verifies every checksum, and flags the replica on a mismatch.
  Task<> verify_replica(ReplicaId id) {
    const uint64_t generation = table_.get_replica(id).generation;
    const bool was_damaged = table_.get_replica(id).state.is_damaged;
    drop_cached_segments(id);
    const std::unique_ptr<Export> source =
        make_export(context_.runtime, {table_, reader_, id}, 0, AccessPattern::kBackgroundScan);
    while (true) {
      const Result<Buffer> part = co_await source->read_part(kScrubPartBytes);
      if (!part.is_ok()) co_return;
      if (part->empty()) break;
      context_.runtime.get_metrics().increment("storage_scrubbed_bytes_total",
                                               static_cast<double>(part->size()));
    }
    if (!was_damaged) co_return;
    table_.clear_damage(id, generation);
    aggregator_.schedule_container(id.container);
  }

  // A transient read error on every copy of a group must not leave it without a usable replica.
  Task<> recheck_damaged_replicas() {
    while (true) {
      co_await context_.runtime.sleep_for(kDamageRecheckInterval);
      for (const ReplicaId id : list_replicas()) {
        if (get_replica_state(id).is_damaged) co_await verify_replica(id);
      }
    }
  }

  // Returns the replica after the one that the scrubber verified last, or null if there is none.
  const ReplicaId* find_next_scrubbed_replica() const {
    const auto& replicas = table_.get_replicas();
    if (const std::string* const position = find_or_null(get_metadata(), kScrubPositionKey)) {
      ByteReader reader(*position);
      const auto next = replicas.upper_bound(
          {ContainerId(reader.read_fixed<uint64_t>()), GroupId(reader.read_fixed<uint32_t>())});
      if (next != replicas.end()) return &next->first;
    }
    return replicas.empty() ? nullptr : &replicas.begin()->first;
  }

  // The manifest and the index copies belong to all replicas.
  void verify_shared_files() {
    table_.request_verification();
    for (const auto& [id, replica] : table_.get_replicas()) {
      for (const auto& segment : replica.segments) index_copier_.request_verification(segment);
    }
  }

  // Verifies one replica after another, spread over scrub_interval.
  Task<> scrub_replicas() {
    const auto& replicas = table_.get_replicas();
    for (Time start_time = context_.runtime.get_time();;) {
      const Duration delay = start_time - context_.runtime.get_time() +
                             context_.options.scrub_interval /
                                 std::max<int64_t>(std::ssize(replicas), kMinScrubStepCount);
      // The replica count can grow meanwhile.
      co_await context_.runtime.sleep_for(std::clamp<Duration>(delay, {}, kMaxScrubSleep));
      if (delay > kMaxScrubSleep) continue;
      start_time = context_.runtime.get_time();
      const ReplicaId* const next = find_next_scrubbed_replica();
      if (next == nullptr || !prepare_export(next->container)) continue;
      const ReplicaId id = *next;
      if (id == replicas.begin()->first) verify_shared_files();
      co_await verify_replica(id);
      std::string position;
      append_fixed(position, id.container.value);
      append_fixed(position, id.group.value);
      table_.set_metadata(kScrubPositionKey, std::move(position));
    }
  }

  StoreContext context_;
  SegmentReader reader_{context_};
  SegmentLocator locator_{context_, reader_};
  ReplicaTable table_{context_, [this](ReplicaId replica) { views_.erase_replica(replica); }};
  FragmentLoader fragment_loader_{context_, table_, reader_};
  ViewCache views_{context_, table_, reader_, locator_, fragment_loader_};
  IndexCopier index_copier_{context_, reader_};
  PendingBatches pending_{context_, table_};
  InstalledBatches installed_{context_, table_};
  FragmentLookup fragment_lookup_{table_, reader_, pending_, installed_};
  Aggregator aggregator_{context_, table_, reader_, fragment_loader_};
  std::map<ContainerId, CheckpointEstimator> checkpoints_;
  std::map<ContainerId, std::map<GroupId, uint64_t>> expected_loss_counts_;
  Time last_read_time_ = Time::min();
  std::unique_ptr<Timer> drain_timer_;
  std::set<ContainerId> recovered_containers_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<Store>>> Store::open(Runtime& runtime, Disk& disk,
                                                 StoreOptions options) {
  auto store = std::make_unique<SegmentStore>(runtime, disk, std::move(options));
  CO_RETURN_IF_ERROR(co_await store->start());
  co_return std::unique_ptr<Store>(std::move(store));
}

}  // namespace epochstore::storage
