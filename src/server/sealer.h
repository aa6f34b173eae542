#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "server/replication/batch_fetcher.h"
#include "server/replication/catch_up.h"
#include "server/write/space_wait.h"

namespace epochstore::server {

// Executes SealOrders: flushes, repairs, checks the catalog, and keeps a report per sealed epoch.
class Sealer {
 public:
  // `on_report` runs when a report changed, and must not call back.
  Sealer(ServerContext& context, FetchScheduler& fetches, const CatchUp& catch_up,
         Callback<> on_report)
      : context_(context),
        catch_up_(catch_up),
        fetcher_(
            context, fetches, PeerClient::FailurePolicy::kFailFast,
            [this](ReplicaId replica, EpochNumber epoch) { return is_sealed(replica, epoch); }),
        on_report_(std::move(on_report)) {}

  // Called after the container's directive, the map or the container's replicas changed.
  void update_container(ContainerId id);
  // Retries failed flushes, catalog reads and repairs. Called every heartbeat_interval.
  void handle_tick();
  // Adds the reports that changed since the last call, or all of them.
  // Returns false if reports remain for another message.
  bool collect_reports(bool include_unchanged, wire::ServerReport& output);

 private:
  struct CatalogVerdict {
    Digest digest;
    EpochNumber base_epoch = 0;
    std::string conflict;
    bool has_change = false;
    std::vector<uint64_t> implicit_creations;  // WriteSet hashes of objects.
    wire::NameChange name_change;
  };

  struct GroupState {
    explicit GroupState(Runtime& runtime) : fetch_mutex(runtime, 1) {}

    // Sources are probed concurrently, so that a silent one delays no other, and fetched from in
    // turn, so that no batch is fetched twice.
    Semaphore fetch_mutex;
    uint64_t attempt = 0;  // Of the RepairOrder to which the two sets of sources belong.
    bool has_fetched_shares = false;
    std::set<ServerId> fetched_sources;  // Their batches were appended.
    std::set<ServerId> flushed_sources;  // Their batches are durable.
    std::set<ServerId> running_sources;
    std::map<ServerId, Time> fetch_start_times;  // Of the first fetch since the last success.
    std::set<ServerId> failed_sources;
    // Of the ordered sources whose last fetch found too few fragments.
    std::map<ServerId, storage::SlotSet> silent_slots;
    bool has_only_failed_sources = false;  // Among those of the order that are not yet flushed.
    std::map<ServerId, Time> retry_times;
    uint64_t finished_attempt = 0;
    Status store_status;
    std::optional<CatalogVerdict> verdict;
  };

  // Shared with its tasks, which outlive the order because store operations are not cancelled.
  struct Seal {
    ContainerId container;
    EpochNumber epoch = 0;
    std::map<GroupId, GroupState> groups;
    bool needs_flush = true;
    bool needs_report = false;
    bool needs_retry = false;
    bool is_reporting = false;
    Status flush_status;
    std::optional<wire::SealReport> report;
    bool is_report_sent = false;
  };
  using SealPointer = std::shared_ptr<Seal>;

  // Null once the epoch is decided.
  const wire::SealOrder* find_order(const Seal& seal) const;
  bool is_sealed(ReplicaId replica, EpochNumber epoch) const;
  GroupState& get_group_state(Seal& seal, GroupId group) const;

  void start_repairs(const SealPointer& seal);
  Task<> repair_group(SealPointer seal, GroupId group, ServerId source);
  Task<> fetch_shares(const Seal& seal, GroupId group);
  Task<BatchFetcher::Outcome> fetch_missing_batches(Seal& seal, GroupId group, ServerId source);

  void request_report(const SealPointer& seal);
  Task<> run_reports(SealPointer seal);
  Task<bool> can_record_commit(const Seal& seal);
  Task<> flush_seal(Seal& seal);
  Task<wire::SealReport> build_report(Seal& seal);
  Task<wire::SealReport::Group> build_group_report(Seal& seal, GroupId group);

  ServerContext& context_;
  const CatchUp& catch_up_;
  BatchFetcher fetcher_;
  SpaceWait space_wait_;
  Callback<> on_report_;
  std::map<ContainerId, std::map<EpochNumber, SealPointer>> seals_;
  TaskScope tasks_;
};

}  // namespace epochstore::server
