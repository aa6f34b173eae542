// Drives two three-way stores, or the k+2 stores of a coded group, with random operations and
// faults, and compares them with the model at every retained epoch. STORAGE_TEST_FIRST_SEED and
// STORAGE_TEST_SEED_COUNT select other seeds.
#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <ranges>
#include <set>

#include "storage/coding/test_coded_group.h"
#include "storage/test_workload.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;
using simulation::CrashKind;

constexpr uint32_t kGroupCount = 3;

struct Faults {
  bool has_crashes = false;
  bool has_disk_errors = false;  // Failed writes and syncs, and a full disk.
  bool has_data_loss = false;    // Bit flips, missing files, read errors and old disks.
};

struct OpenEpoch {
  // By group and slot.
  std::array<std::array<std::vector<Batch>, kMaxFragmentCount>, kGroupCount> batches;
  std::array<std::vector<OwnedRecord>, kGroupCount> records;
  uint32_t batch_count = 0;
};

struct HeldView {
  std::shared_ptr<View> view;
  uint32_t group = 0;
  EpochNumber epoch = 0;
};

struct Server {
  explicit Server(TestMember& test_member) : member(test_member) {}

  TestMember& member;
  TestStore& store = member.store;
  std::vector<HeldView> held_views;
  std::optional<simulation::DiskImage> old_image;
};

class Scenario {
 public:
  Scenario(uint64_t seed, Faults faults, uint32_t data_count, size_t extra_retain_count)
      : simulation_(seed), faults_(faults) {
    retain_count_ += extra_retain_count;
    if (data_count != 1) {
      coding_ = {data_count, random_.pick_value<uint32_t>({24, 96, 960}),
                 random_.pick_value<size_t>({1, 200, 1024})};
    }
    while (members_.size() < (coding_ ? data_count + kParityCount : 2)) {
      members_.push_back(std::make_unique<TestMember>(
          simulation_, members_,
          TestOptions{.memory_bytes = random_.pick_value<uint64_t>({64 << 10, 64 << 20}),
                      .segment_bytes = random_.pick_value<uint64_t>({16 << 10, 256 << 10, 8 << 20}),
                      .scrub_interval = random_.pick_value<Duration>({0s, 3s})}));
      servers_.push_back(std::make_unique<Server>(*members_.back()));
    }
  }

  Metrics::Values run_steps(int step_count) {
    for (int step = 0; step < step_count && !::testing::Test::HasFailure(); ++step) run_step();
    for (const auto& server : servers_) {
      server->store.get_disk().get_options() = {};
      server->held_views.clear();
      server->member.is_silent = server->member.is_suspected = false;
    }
    simulation_.run_for(5s);
    for (const auto& server : servers_) complete_replicas(*server);
    faults_.has_data_loss = false;
    for (const auto& server : servers_) check_convergence(*server);
    for (const auto& server : servers_) check_deletion(*server);
    return simulation_.sum_metrics();
  }

 private:
  static ReplicaId get_id(uint32_t group) { return {kContainer, GroupId(group)}; }
  Server& get_peer(const Server& server) {
    const size_t distance = coding_ ? random_.generate_between(1, servers_.size() - 1) : 1;
    return *servers_[(server.member.slot + distance) % servers_.size()];
  }
  static const std::vector<Batch>& get_batches(const OpenEpoch& open, const Server& server,
                                               uint32_t group) {
    return open.batches[group][server.member.slot];
  }
  static EpochNumber get_installed(const Server& server, uint32_t group) {
    return server.store->get_replica_state(get_id(group)).installed_through;
  }

  void run_step() {
    Server& server = *random_.pick_element(servers_);
    const auto group = static_cast<uint32_t>(random_.generate_below(kGroupCount));
    const uint64_t choice = random_.generate_below(100);
    if (coding_ && random_.generate_bool(0.05)) change_silence(server);
    if (choice < 35) return write_batches();
    if (choice < 53) return decide_epoch();
    if (choice < 60) return simulation_.run_for(random_.pick_value<Duration>({200us, 60ms, 5s}));
    if (choice < 66) return check_replica(server, group);
    if (choice < 70) return hold_view(server, group);
    if (choice < 75) return change_pins();
    if (choice < 80) return check_pending_batches(server, group);
    if (choice < 87) return transfer_replica(server, group);
    if (choice < 88) return server.store->drop_replica(get_id(group));
    if (choice < 94 && faults_.has_crashes) return crash_server(server);
    if (choice >= 94 && choice < 98 && faults_.has_disk_errors) return change_disk_faults(server);
    if (choice >= 98 && faults_.has_data_loss) flip_bit(server);
  }

  void check_write_status(const Status& status) const {
    EXPECT_TRUE(status.is_ok() || faults_.has_disk_errors) << status.to_string();
  }

  void change_silence(Server& server) {
    for (const auto& member : members_) member->is_silent &= random_.generate_bool(0.3);
    server.member.is_silent = random_.generate_bool();
    for (const auto& member : members_)
      member->is_suspected = random_.generate_bool(member->is_silent ? 0.7 : 0.05);
  }

  // Any k members that serve an epoch suffice for a read by one of them.
  bool has_enough_members(const Server& reader, uint32_t group, EpochNumber epoch) const {
    const auto is_usable = [&](const auto& member) {
      return (!member->is_silent || member.get() == &reader.member) &&
             member->can_serve(get_id(group), epoch);
    };
    return !coding_ || std::ranges::count_if(members_, is_usable) >= coding_->data_count;
  }

  std::vector<Batch> make_batches(const BatchHeader& header, std::vector<OwnedRecord>& records) {
    const uint64_t first_sequence = 8 * header.key.sequence;
    if (!coding_) return std::vector(servers_.size(), make_batch(header, records, first_sequence));
    coding_->layout = records.front().layout;
    return make_slot_batches(header, records, *coding_, first_sequence);
  }

  void write_batches() {
    if (open_epochs_.empty() || (open_epochs_.size() < 3 && random_.generate_bool(0.2))) {
      open_epochs_[last_epoch_ += random_.generate_between(1, 2)];
    }
    auto& [epoch, open] = random_.pick_element(open_epochs_);
    for (uint64_t count = random_.generate_between(1, 6); count != 0; --count) {
      const auto group = static_cast<uint32_t>(random_.generate_below(kGroupCount));
      std::vector<OwnedRecord> records(random_.generate_between(1, 5));
      for (OwnedRecord& record : records) record = workload_.generate_record();
      const BatchKey key{static_cast<uint32_t>(random_.generate_below(3)), 1, open.batch_count++};
      const std::vector<Batch> batches =
          make_batches({kContainer, epoch, GroupId(group), key}, records);
      std::ranges::move(records, std::back_inserter(open.records[group]));
      for (const auto& server : servers_) {
        const Batch& batch = batches[server->member.slot];
        open.batches[group][server->member.slot].push_back(batch);
        // A lost or duplicated message.
        for (int copy_count = random_.pick_value({0, 1, 1, 1, 1, 2}); copy_count-- != 0;) {
          check_write_status(server->store->append_batch(batch));
        }
      }
    }
  }

  void decide_epoch() {
    if (open_epochs_.empty()) return;
    auto decided = open_epochs_.extract(open_epochs_.begin());
    const EpochNumber epoch = decided.key();
    const bool is_aborted = random_.generate_bool(0.15);
    for (const auto& server : servers_) {
      const bool is_lagging = random_.generate_bool(0.1);
      for (uint32_t group = 0; group < kGroupCount && !is_lagging; ++group) {
        if (is_aborted) {
          server->store->discard_epoch(get_id(group), epoch);
        } else if (get_installed(*server, group) == committed_epoch_) {
          install_batches(*server, group, epoch, get_batches(decided.mapped(), *server, group));
        }
      }
    }
    if (is_aborted) return;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      for (const OwnedRecord& record : decided.mapped().records[group]) {
        models_[group].add_record(record);
      }
    }
    history_[epoch] = std::move(decided.mapped());
    newest_epochs_.insert(committed_epoch_ = epoch);
    if (newest_epochs_.size() > retain_count_) newest_epochs_.erase(newest_epochs_.begin());
    for (const auto& server : servers_) {
      if (random_.generate_bool(0.8)) send_retention(*server);
    }
  }

  bool install_batches(Server& server, uint32_t group, EpochNumber epoch,
                       const std::vector<Batch>& batches) {
    Digest wrong_digest = compute_digest(batches);
    wrong_digest.add_hash({1, 2});
    EXPECT_FALSE(server.store->install_epoch(get_id(group), epoch, wrong_digest));
    const Status status = server.store.commit_batches(get_id(group), epoch, batches);
    check_write_status(status);
    return status.is_ok();
  }

  std::vector<EpochNumber> list_retained_epochs() const {
    std::vector<EpochNumber> epochs;
    std::ranges::set_union(pinned_epochs_, newest_epochs_, std::back_inserter(epochs));
    return epochs;
  }

  void send_retention(Server& server) {
    server.member.set_retained_epochs(committed_epoch_, list_retained_epochs());
  }

  void change_pins() {
    if (committed_epoch_ != 0 && random_.generate_bool(0.6)) {
      pinned_epochs_.insert(committed_epoch_);
    } else if (!pinned_epochs_.empty()) {
      pinned_epochs_.erase(EpochNumber{random_.pick_element(pinned_epochs_)});
    }
    send_retention(*random_.pick_element(servers_));
  }

  void check_view(View& view, uint32_t group, EpochNumber epoch, bool is_available) {
    SCOPED_TRACE(fmt::format("group {} at epoch {}", group, epoch));
    const Status status = workload_.check_view(view, models_[group], epoch);
    if (coding_ && status.code() == ErrorCode::kUnavailable &&
        (!is_available || faults_.has_data_loss))
      return;
    EXPECT_TRUE(status.is_ok() ||
                (faults_.has_data_loss && status.code() == ErrorCode::kCorruption))
        << status.to_string();
  }

  void check_replica(Server& server, uint32_t group) {
    const ReplicaState state = server.store->get_replica_state(get_id(group));
    EXPECT_TRUE(!state.is_damaged || faults_.has_data_loss);
    EXPECT_LE(state.durable_through, state.installed_through);
    for (const EpochNumber epoch : list_retained_epochs()) {
      if (epoch > state.installed_through) break;
      FetchPolicy policy;
      if (coding_ && random_.generate_bool(0.3)) policy.avoided_slot = get_peer(server).member.slot;
      check_view(*server.store->open_view(get_id(group), epoch, policy), group, epoch,
                 has_enough_members(server, group, epoch));
    }
  }

  void hold_view(Server& server, uint32_t group) {
    if (!server.held_views.empty() && random_.generate_bool()) {
      const HeldView held = server.held_views.front();
      server.held_views.erase(server.held_views.begin());
      check_view(*held.view, held.group, held.epoch,
                 std::ranges::count(list_retained_epochs(), held.epoch) != 0 &&
                     server.member.can_serve(get_id(held.group), held.epoch) &&
                     has_enough_members(server, held.group, held.epoch));
    } else if (get_installed(server, group) == committed_epoch_) {
      server.held_views.push_back(
          {server.store->open_view(get_id(group), committed_epoch_), group, committed_epoch_});
    }
  }

  // Whether k members have each of the `batches` that `source` has.
  bool can_reconstruct(const Server& source, const std::vector<Batch>& batches) const {
    return std::ranges::all_of(batches, [&](const Batch& batch) {
      const auto has_batch = [&](const auto& member) {
        return (!member->is_silent || member.get() == &source.member) &&
               member->store->has_batch(batch.header);
      };
      return !source.store->has_batch(batch.header) ||
             std::ranges::count_if(members_, has_batch) >= coding_.value().data_count;
    });
  }

  void check_pending_batches(Server& server, uint32_t group) {
    if (open_epochs_.empty()) return;
    const auto& [epoch, open] = random_.pick_element(open_epochs_);
    if (random_.generate_bool(0.1)) server.store->discard_epoch(get_id(group), epoch);
    const Server& target = coding_ && random_.generate_bool() ? get_peer(server) : server;
    const std::vector<Batch>& batches = get_batches(open, target, group);
    const auto encodings = server.store.export_batches(get_id(group), epoch, 0, target.member.slot);
    if (!encodings.is_ok()) {
      if (&target == &server || can_reconstruct(server, batches))
        check_write_status(encodings.status());
      return;
    }
    Digest digest;
    for (const auto& [key, encoding] : *encodings) {
      const auto batch =
          std::ranges::find(batches, key, [](const Batch& other) { return other.header.key; });
      ASSERT_TRUE(batch != batches.end() && batch->bytes.view() == encoding.view());
      digest.add_hash(batch->hash);
    }
    if (simulation_.run_task(server.store->flush_epoch(kContainer, epoch)).is_ok()) {
      EXPECT_EQ(server.store->get_durable_digest(get_id(group), epoch), digest);
    }
  }

  // Gives a lagging replica the batches of some of the newest commits. Returns the epoch after
  // which it has all, and their digests.
  std::pair<EpochNumber, CommitDigests> flush_newest_epochs(Server& server, uint32_t group) {
    CommitDigests digests;
    for (auto& [epoch, commit] : history_ | std::views::reverse) {
      if (epoch <= get_installed(server, group) || random_.generate_bool(0.3))
        return {epoch, digests};
      for (const Batch& batch : get_batches(commit, server, group))
        check_write_status(server.store->append_batch(batch));
      check_write_status(simulation_.run_task(server.store->flush_epoch(kContainer, epoch)));
      const Digest digest = compute_digest(get_batches(commit, server, group));
      if (server.store->get_durable_digest(get_id(group), epoch) != digest) return {epoch, digests};
      digests[epoch] = digest;
    }
    return {0, digests};
  }

  bool can_supply_transfer(const Server& source, uint32_t group) const {
    return std::ranges::all_of(history_ | std::views::keys, [&](EpochNumber epoch) {
      return !source.member.has_view(get_id(group), epoch) ||
             (std::ranges::count(list_retained_epochs(), epoch) != 0 &&
              has_enough_members(source, group, epoch));
    });
  }

  // Epochs keep committing while the transfer is open.
  void transfer_replica(Server& target, uint32_t group) {
    const ReplicaState state = target.store->get_replica_state(get_id(group));
    Server& source = get_peer(target);
    if (get_installed(source, group) < state.installed_through || random_.generate_bool(0.2)) {
      std::ignore = replay_history(target, group);
      return;
    }
    if (coding_) source.member.repeat_retained_epochs();
    const bool is_full = state.is_damaged || random_.generate_bool(0.1);
    const auto [own_after_epoch, own_commits] = flush_newest_epochs(target, group);
    const auto output = source.store->open_export(
        get_id(group), is_full ? 0 : state.installed_through, own_after_epoch,
        coding_ ? std::optional(ExportTarget{target.member.slot}) : std::nullopt);
    const TransferRange range = output->get_range();
    const auto input = target.store->open_import(get_id(group), range, own_commits);
    if (random_.generate_bool(0.3)) decide_epoch();
    if (random_.generate_bool(0.3)) std::ignore = replay_history(target, group, 1);
    if (random_.generate_bool(0.3)) simulation_.run_for(1s);
    Status status =
        target.store.copy_parts(*output, *input, random_.pick_value<size_t>({1, 50'000}));
    if (status.is_ok() && random_.generate_bool(0.1)) return;
    if (coding_ && status.code() == ErrorCode::kUnavailable && !can_supply_transfer(source, group))
      return;
    if (coding_) send_retention(target);
    const bool has_advanced = get_installed(target, group) != state.installed_through;
    if (status.is_ok()) status = simulation_.run_task(input->install());
    if (!has_advanced || status.code() != ErrorCode::kConflict) check_write_status(status);
    if (status.is_ok()) EXPECT_EQ(get_installed(target, group), range.through_epoch);
  }

  // Catches up from the committed batches, as a replica does that only missed the decisions.
  bool replay_history(Server& server, uint32_t group, size_t max_epoch_count = SIZE_MAX) {
    for (auto entry = history_.upper_bound(get_installed(server, group));
         entry != history_.end() && max_epoch_count-- != 0; ++entry) {
      if (!install_batches(server, group, entry->first, get_batches(entry->second, server, group)))
        return false;
    }
    return true;
  }

  void crash_server(Server& server) {
    std::array<EpochNumber, kGroupCount> durable_epochs{};
    std::map<std::pair<uint32_t, EpochNumber>, Digest> durable_digests;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      durable_epochs[group] = server.store->get_replica_state(get_id(group)).durable_through;
      for (const auto& [epoch, open] : open_epochs_) {
        durable_digests[{group, epoch}] = server.store->get_durable_digest(get_id(group), epoch);
      }
    }
    server.held_views.clear();
    server.store.crash_node(random_.pick_value({CrashKind::kProcess, CrashKind::kPowerLoss}));
    if (faults_.has_data_loss) tamper_with_disk(server);
    server.store.restart_node();
    if (faults_.has_data_loss) return;

    for (uint32_t group = 0; group < kGroupCount; ++group) {
      EXPECT_GE(get_installed(server, group), durable_epochs[group]);
    }
    for (const auto& [id, digest] : durable_digests) {
      const size_t batch_count = server.store->count_batches(get_id(id.first), id.second);
      EXPECT_GE(batch_count, digest.batch_count) << "a crash lost durable batches";
    }
    check_replica(server, static_cast<uint32_t>(random_.generate_below(kGroupCount)));
  }

  void tamper_with_disk(Server& server) {
    simulation::SimulatedDisk& disk = server.store.get_disk();
    simulation::DiskImage image = disk.capture_image();
    const uint64_t choice = random_.generate_below(6);
    if (choice == 0) server.old_image = image;
    if (choice == 1 && server.old_image) disk.restore_image(*server.old_image);
    if ((choice != 2 && choice != 3) || image.empty()) return;
    auto& [name, contents] = random_.pick_element(image);
    contents.resize(random_.generate_below(contents.size() + 1));
    if (choice == 3) image.erase(std::string(name));
    disk.restore_image(image);
  }

  void flip_bit(Server& server) {
    const simulation::DiskImage image = server.store.get_disk().capture_image();
    if (image.empty()) return;
    const auto& [name, contents] = random_.pick_element(image);
    if (contents.empty()) return;
    server.store.get_disk().flip_bit(name, random_.generate_below(contents.size()));
  }

  void change_disk_faults(Server& server) {
    simulation::DiskOptions& options = server.store.get_disk().get_options();
    options = {};
    const uint64_t choice = random_.generate_below(7);
    if (choice == 0) options.write_failure_probability = 0.2;
    if (choice == 1) options.sync_failure_probability = 0.2;
    if (choice == 2 && faults_.has_data_loss) options.read_failure_probability = 0.02;
    if (choice == 3) {
      options.capacity_bytes =
          server.store.get_disk().get_used_bytes() + random_.generate_below(200'000);
    }
  }

  void complete_replicas(Server& server) {
    for (uint32_t group = 0; group < kGroupCount && !::testing::Test::HasFailure(); ++group) {
      if (faults_.has_data_loss) {
        server.store->drop_replica(get_id(group));
        for (const auto& [epoch, open] : history_)
          server.store->discard_epoch(get_id(group), epoch);
      }
      // The first attempt may report an earlier failure.
      for (size_t count = 0; !replay_history(server, group); ++count)
        ASSERT_LE(count, history_.size());
    }
    send_retention(server);
  }

  // Without faults, every replica becomes complete and readable.
  void check_convergence(Server& server) {
    server.store.wait_until_idle();
    for (uint32_t group = 0; group < kGroupCount; ++group) check_replica(server, group);
  }

  void check_deletion(Server& server) {
    for (uint32_t group = 0; group < kGroupCount; ++group)
      server.store->drop_replica(get_id(group));
    simulation_.run_for(1s);
    server.store.wait_until_idle();
    EXPECT_TRUE(server.store->list_replicas().empty());
    for (const auto& [name, contents] : server.store.get_disk().capture_image()) {
      EXPECT_EQ(name.find("segment"), std::string::npos) << name << " was leaked";
    }
  }

  simulation::Simulation simulation_;
  simulation::Random& random_ = simulation_.get_random();
  Faults faults_;
  Workload workload_{simulation_};
  size_t retain_count_ = random_.generate_between(1, 3);
  std::optional<TestCoding> coding_;
  TestMember::Group members_;
  std::vector<std::unique_ptr<Server>> servers_;
  std::array<GroupModel, kGroupCount> models_;
  std::map<EpochNumber, OpenEpoch> open_epochs_;
  std::map<EpochNumber, OpenEpoch> history_;
  EpochNumber last_epoch_ = 0;
  EpochNumber committed_epoch_ = 0;
  std::set<EpochNumber> newest_epochs_;
  std::set<EpochNumber> pinned_epochs_;
};

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* const value = std::getenv(name);
  return value != nullptr ? std::strtoull(value, nullptr, 10) : default_value;
}

void run_scenarios(Faults faults, const std::vector<std::string>& expected_counters,
                   bool is_coded = false, size_t extra_retain_count = 0) {
  const uint64_t first_seed = get_environment_number("STORAGE_TEST_FIRST_SEED", 1);
  const uint64_t end_seed =
      first_seed + get_environment_number("STORAGE_TEST_SEED_COUNT", is_coded ? 12 : 25);
  Metrics::Values totals;
  for (uint64_t seed = first_seed; seed < end_seed; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const uint32_t data_count = is_coded ? std::array{2U, 4U, 2U, 8U}[seed % 4] : 1;
    for (const auto& [name, value] :
         Scenario(seed, faults, data_count, extra_retain_count).run_steps(250))
      totals[name] += value;
    if (::testing::Test::HasFailure()) return;
  }
  for (const std::string& name : expected_counters) EXPECT_GT(totals[name], 0) << name;
}

TEST(StoreModelTest, MatchesModelWithoutFaults) {
  run_scenarios({}, {"storage_compactions_total", "storage_merged_chunks_total",
                     "storage_trimmed_records_total", "storage_punched_segments_total",
                     "storage_tombstone_drops_total", "storage_compressed_reads_total",
                     "storage_matching_reads_total", "storage_recompressed_records_total"});
}

TEST(StoreModelTest, MatchesModelWithLongHistory) {
  run_scenarios({}, {"storage_partial_analyses_total"}, /*is_coded=*/false,
                /*extra_retain_count=*/12);
}

TEST(StoreModelTest, CodedGroupMatchesModelWithLongHistory) {
  run_scenarios({}, {"storage_partial_analyses_total"}, /*is_coded=*/true,
                /*extra_retain_count=*/12);
}

TEST(StoreModelTest, MatchesModelAcrossCrashes) {
  run_scenarios({.has_crashes = true},
                {"storage_punched_segments_total", "storage_recovered_batches_total",
                 "storage_rebuilt_batches_total", "storage_reindexed_segments_total",
                 "storage_reused_files_total"});
}

TEST(StoreModelTest, MatchesModelWithFailedWritesAndFullDisk) {
  run_scenarios({.has_crashes = true, .has_disk_errors = true},
                {"storage_no_space_total", "storage_failed_manifest_writes_total"});
}

TEST(StoreModelTest, ReturnsNoWrongDataFromDamagedDisk) {
  run_scenarios({.has_crashes = true, .has_disk_errors = true, .has_data_loss = true},
                {"storage_checksum_errors_total", "storage_damaged_replicas_total"});
}

TEST(StoreModelTest, CodedGroupMatchesModelWithoutFaults) {
  run_scenarios({},
                {"storage_fetched_fragments_total", "storage_decoded_fragments_total",
                 "storage_expanded_records_total", "storage_plain_fetches_total",
                 "storage_postponed_expansions_total", "storage_omitted_coded_records_total",
                 "storage_expanded_transfer_records_total", "storage_punched_segments_total"},
                /*is_coded=*/true);
}

TEST(StoreModelTest, CodedGroupMatchesModelAcrossCrashes) {
  run_scenarios({.has_crashes = true},
                {"storage_recovered_batches_total", "storage_rebuilt_batches_total",
                 "storage_reindexed_segments_total"},
                /*is_coded=*/true);
}

TEST(StoreModelTest, CodedGroupMatchesModelWithFailedWritesAndFullDisk) {
  run_scenarios({.has_crashes = true, .has_disk_errors = true},
                {"storage_no_space_total", "storage_failed_manifest_writes_total"},
                /*is_coded=*/true);
}

TEST(StoreModelTest, CodedGroupReturnsNoWrongDataFromDamagedDisks) {
  run_scenarios({.has_crashes = true, .has_disk_errors = true, .has_data_loss = true},
                {"storage_checksum_errors_total", "storage_damaged_replicas_total"},
                /*is_coded=*/true);
}

}  // namespace
}  // namespace epochstore::storage::testing
