#include "benchmarks/checkpoint/epochstore/session.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "benchmarks/checkpoint/clock.h"
#include "common/error.h"
#include "epochstore/client.h"

namespace epochstore::bench {
namespace {

constexpr std::string_view kKeyValueName = "metadata";
// The report's name for each metric.
constexpr std::pair<const char*, const char*> kReadCounterMetrics[] = {
    {"request_count", "client_read_requests_total"},
    {"stolen_item_count", "client_read_stolen_items_total"},
    {"hedge_count", "client_read_hedges_total"},
    {"abandoned_request_count", "client_read_abandoned_requests_total"},
    {"failover_count", "client_read_failovers_total"},
    {"listing_failover_count", "client_list_failovers_total"},
    {"catalog_lookup_count", "client_catalog_lookups_total"}};

class StoreWriter final : public EpochWriter {
 public:
  StoreWriter(std::vector<Epoch> epochs, uint32_t first_rank, std::vector<ArrayDefinition> arrays,
              const CheckpointOptions& options)
      : epochs_(std::move(epochs)),
        first_rank_(first_rank),
        arrays_(std::move(arrays)),
        options_(options) {}

  // After a failed write, the ranks that have finished must still observe the abort; otherwise
  // their later epochs depend on this one. Dropping the other ranks ensures a decision.
  ~StoreWriter() override {
    array_writers_.clear();
    epochs_.clear();
    for (const auto& commit : commits_) std::ignore = commit.get();
  }

  Status begin_rank(uint32_t rank) override {
    epoch_ = &epochs_[rank - first_rank_];
    for (const ArrayDefinition& array : arrays_) {
      auto writer = open_array(array);
      RETURN_IF_ERROR(writer);
      array_writers_.push_back(*std::move(writer));
    }
    return {};
  }

  Status write_array(const ArrayAccess& write, std::span<const uint64_t> elements) override {
    return array_writers_[write.array].write(write.selection,
                                             {elements.data(), elements.size_bytes()});
  }

  Status update_keys(std::vector<KeyUpdate> updates) override {
    auto writer = epoch_->require_key_value(kKeyValueName);
    RETURN_IF_ERROR(writer);
    std::vector<KeyValuePair> pairs;
    std::vector<std::string> deleted_keys;
    for (KeyUpdate& update : updates) {
      std::string key = KeySpace::format_key(update.key_id);
      if (update.value) {
        pairs.push_back({std::move(key), *std::move(update.value)});
      } else {
        deleted_keys.push_back(std::move(key));
      }
    }
    RETURN_IF_ERROR(writer->put_many(pairs));
    return deleted_keys.empty() ? Status() : writer->delete_keys(deleted_keys);
  }

  Status finish_rank() override {
    array_writers_.clear();
    commits_.push_back(epoch_->commit_async());
    return {};
  }

  Result<Decision> wait_for_decision() override {
    Decision decision{.min_copy_count = UINT32_MAX};
    const ErrorCode first_code = commits_.front().get().status().code();
    for (const auto& commit : commits_) {
      const Result<CommitResult>& result = commit.get();
      if (result.status().code() != first_code) {
        return make_error(ErrorCode::kCorruption, "ranks of one epoch got the outcomes {} and {}",
                          commits_.front().get().status().to_string(), result.status().to_string());
      }
      if (!result.is_ok()) continue;
      decision.min_copy_count = std::min(decision.min_copy_count, result->min_copy_count);
      decision.acknowledgement_time =
          std::max(decision.acknowledgement_time, convert_to_seconds(result->acknowledgement_time));
    }
    RETURN_IF_ERROR(commits_.front().get());
    decision.decision_time = get_time();
    return decision;
  }

 private:
  Result<ArrayWriter> open_array(const ArrayDefinition& array) {
    if (array.is_growing && array.shape[0] > 1) {
      auto writer = epoch_->open_array(array.name);
      if (writer.is_ok()) RETURN_IF_ERROR(writer->resize(array.shape));
      return writer;
    }
    ArraySpec spec{.shape = array.shape};
    if (options_.chunk_bytes != 0) {
      spec.chunk_shape = choose_chunk_shape(array, options_.chunk_bytes);
    }
    if (options_.should_disable_compression) spec.compression = false;
    return epoch_->require_array(array.name, spec);
  }

  std::vector<Epoch> epochs_;
  const uint32_t first_rank_;
  const std::vector<ArrayDefinition> arrays_;
  const CheckpointOptions& options_;
  Epoch* epoch_ = nullptr;
  std::vector<ArrayWriter> array_writers_;
  std::vector<Future<Result<CommitResult>>> commits_;
};

class StoreReader final : public SnapshotReader {
 public:
  explicit StoreReader(Snapshot snapshot) : snapshot_(std::move(snapshot)) {}

  EpochNumber get_epoch() const override { return snapshot_.get_epoch(); }

  Status open_objects(const std::vector<ArrayDefinition>& arrays, bool has_keys) override {
    for (const ArrayDefinition& array : arrays) {
      auto reader = snapshot_.open_array(array.name);
      RETURN_IF_ERROR(reader);
      if (reader->get_spec().shape != array.shape) {
        return make_error(ErrorCode::kCorruption, "epoch {}, array {}: shape is {}, expected {}",
                          get_epoch(), array.name, reader->get_spec().shape, array.shape);
      }
      arrays_.push_back(*std::move(reader));
    }
    if (!has_keys) return {};
    auto reader = snapshot_.open_key_value(kKeyValueName);
    RETURN_IF_ERROR(reader);
    keys_ = *std::move(reader);
    return {};
  }

  Status read_array(const ArrayAccess& read, std::span<uint64_t> elements) override {
    return arrays_[read.array].read(read.selection, {elements.data(), elements.size_bytes()});
  }

  Status read_arrays(std::span<const ArrayAccess> reads,
                     std::span<const std::span<uint64_t>> elements) override {
    if (reads.size() == 1) return read_array(reads.front(), elements.front());
    std::vector<ArrayRead> array_reads;
    for (size_t index = 0; index < reads.size(); ++index) {
      array_reads.push_back({arrays_[reads[index].array],
                             reads[index].selection,
                             {elements[index].data(), elements[index].size_bytes()}});
    }
    return snapshot_.read_many(array_reads);
  }

  Result<Values> read_keys(std::span<const uint64_t> key_ids) override {
    EPOCHSTORE_CHECK(keys_.has_value());
    std::vector<std::string> keys(key_ids.size());
    std::ranges::transform(key_ids, keys.begin(), KeySpace::format_key);
    return keys_->get_many(keys);
  }

  Status release() override { return snapshot_.release(); }

 private:
  Snapshot snapshot_;
  std::vector<ArrayReader> arrays_;
  std::optional<KeyValueReader> keys_;
};

class StoreSession final : public Session {
 public:
  StoreSession(const CheckpointOptions& options, Client client, Container container)
      : options_(options), client_(std::move(client)), container_(std::move(container)) {}

  Result<std::unique_ptr<EpochWriter>> open_epoch(EpochNumber epoch, Range ranks,
                                                  std::vector<ArrayDefinition> arrays,
                                                  std::span<const Commit> /*commits*/,
                                                  bool is_independent) override {
    std::vector<EpochOptions> rank_options;
    for (uint32_t rank = ranks.begin; rank < ranks.end; ++rank) {
      rank_options.push_back({.run_id = container_.get_name(),
                              .rank = rank,
                              .writer_count = options_.workload.writer_count,
                              .independent = is_independent});
    }
    auto epochs = container_.open_epochs(epoch, rank_options);
    RETURN_IF_ERROR(epochs);
    return {std::make_unique<StoreWriter>(*std::move(epochs), ranks.begin, std::move(arrays),
                                          options_)};
  }

  Result<std::unique_ptr<SnapshotReader>> acquire_snapshot(const Commit& /*known*/) override {
    auto snapshot = container_.acquire_snapshot();
    RETURN_IF_ERROR(snapshot);
    return {std::make_unique<StoreReader>(*std::move(snapshot))};
  }

  double get_agent_cpu_seconds() override {
    auto metrics = client_.get_metrics();
    return metrics.is_ok() ? (*metrics)["agent_process_cpu_seconds_total"] : 0;
  }

  void add_read_counters(Arrival& result) override {
    auto metrics = client_.get_metrics();
    if (!metrics.is_ok()) return;
    for (const std::string prefix : {"", "agent_"}) {
      ReadCounters& counters = *result.add_read_counters();
      counters.set_scheduler_id(static_cast<uint64_t>((*metrics)[prefix + "instance_id"]));
      for (const auto& [field, metric] : kReadCounterMetrics) {
        (*counters.mutable_values())[field] = (*metrics)[prefix + metric];
      }
    }
  }

 private:
  const CheckpointOptions& options_;
  Client client_;
  Container container_;
};

}  // namespace

Result<std::unique_ptr<Session>> connect_session(const CheckpointOptions& options,
                                                 const std::filesystem::path& config_path,
                                                 const std::string& container_name) {
  const auto timeout = convert_to_duration(options.timeout_seconds);
  const auto client =
      Client::connect(config_path, {.unreachable_timeout = timeout, .connect_timeout = timeout});
  RETURN_IF_ERROR(client);
  auto container = client->open_container(container_name);
  RETURN_IF_ERROR(container);
  return {std::make_unique<StoreSession>(options, *std::move(client), *std::move(container))};
}

}  // namespace epochstore::bench
