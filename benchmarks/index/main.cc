// Loads tiny records into one server's store on a real disk, and measures the load rate, the
// aggregation rate, memory, the restart time and the read latency. It checks every value it reads.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "common/temporary_directory.h"
#include "protocol/data/placement.h"
#include "protocol/settings.h"
#include "runtime/run_task.h"
#include "storage/store.h"

namespace epochstore::storage {
namespace {

using Clock = std::chrono::steady_clock;
using Report = nlohmann::ordered_json;

constexpr ContainerId kContainer{1};
constexpr ObjectId kObject{1, 1};
constexpr size_t kRecordsPerBatch = 1000;
constexpr size_t kMaxBufferedBytes = size_t{16} << 20;
// Coprime with any practical record count, so that each epoch's keys cover the whole key range.
constexpr uint64_t kKeyMultiplier = 2'654'435'761;

struct Options {
  uint64_t record_count = 7'500'000;
  uint64_t epoch_count = 30;
  uint32_t group_count = 64;
  size_t value_bytes = 8;
  uint64_t overwrite_percent = 10;
  uint64_t read_count = 20'000;
  uint64_t memory_bytes = Settings().server_memory_bytes;
};

double get_seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

rusage get_resource_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage;
}

double get_cpu_seconds() {
  const rusage usage = get_resource_usage();
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

class Benchmark {
 public:
  Benchmark(Runtime& runtime, Disk& disk, const Options& options)
      : runtime_(runtime), disk_(disk), options_(options) {}

  Task<Status> run_phases() {
    CO_RETURN_IF_ERROR(co_await open_store());
    CO_RETURN_IF_ERROR(co_await measure_phase("load", load_records()));
    CO_RETURN_IF_ERROR(co_await measure_phase("aggregation", aggregate_versions()));
    CO_RETURN_IF_ERROR(co_await store_->flush_all());
    store_.reset();
    CO_RETURN_IF_ERROR(co_await measure_phase("restart", open_store()));
    CO_RETURN_IF_ERROR(co_await measure_reads("first_read", 1));
    CO_RETURN_IF_ERROR(co_await measure_reads("cold_reads", options_.read_count));
    CO_RETURN_IF_ERROR(co_await measure_reads("warm_reads", options_.read_count));
    co_return Status();
  }

  const Report& get_report() const { return report_; }

 private:
  Task<Status> open_store() {
    auto store = co_await Store::open(
        runtime_, disk_,
        {.memory_bytes = options_.memory_bytes, .segment_bytes = Settings().segment_bytes});
    CO_RETURN_IF_ERROR(store);
    store_ = *std::move(store);
    co_return Status();
  }

  Task<Status> measure_phase(std::string name, Task<Status> phase) {
    Metrics::Values before = runtime_.get_metrics().get_values();
    const Clock::time_point start = Clock::now();
    const double start_cpu_seconds = get_cpu_seconds();
    CO_RETURN_IF_ERROR(co_await phase);
    Report& report = report_[name];
    report["seconds"] = get_seconds_since(start);
    report["cpu_seconds"] = get_cpu_seconds() - start_cpu_seconds;
    Metrics::Values after = runtime_.get_metrics().get_values();
    for (const std::string counter : {"disk_read_bytes", "disk_written_bytes", "disk_requests",
                                      "storage_aggregated_record_count"}) {
      report[counter] =
          static_cast<uint64_t>(after[counter + "_total"] - before[counter + "_total"]);
    }
    report["segment_count"] = static_cast<uint64_t>(after["storage_segment_count"]);
    report["used_bytes"] = store_->get_usage().used_bytes;
    report["peak_rss_bytes"] = get_resource_usage().ru_maxrss * 1024;
    co_return Status();
  }

  std::string make_key(uint64_t record_index) const {
    return fmt::format("{:012}", record_index * kKeyMultiplier % options_.record_count);
  }

  std::string make_value(uint64_t record_index, bool is_overwritten) const {
    std::string value;
    while (value.size() < options_.value_bytes) {
      append_fixed(value, compute_hash64({}, 2 * record_index + value.size() + is_overwritten));
    }
    value.resize(options_.value_bytes);
    return value;
  }

  ReplicaId get_replica(const std::string& key) const {
    return {kContainer, get_group(kObject, key, {0, options_.group_count})};
  }

  bool is_overwritten(uint64_t record_index) const {
    return record_index % 100 < options_.overwrite_percent;
  }

  Task<Status> commit_epoch(uint64_t first_index, uint64_t end_index, bool is_overwrite) {
    ++epoch_;
    std::vector<BatchBuilder> builders(options_.group_count);
    std::vector<size_t> record_counts(options_.group_count);
    std::vector<Digest> digests(options_.group_count);
    uint32_t batch_count = 0;
    const auto append_batch = [&](uint32_t group) {
      if (builders[group].is_empty()) return Status();
      const Batch batch =
          builders[group].finish({kContainer, epoch_, GroupId(group), {0, 1, batch_count++}});
      digests[group].add_hash(batch.hash);
      return store_->append_batch(batch);
    };
    for (uint64_t index = first_index; index < end_index; ++index) {
      if (is_overwrite && !is_overwritten(index)) continue;
      const std::string key = make_key(index);
      const uint32_t group = get_replica(key).group.value;
      builders[group].add_record({RecordKind::kPut,
                                  kObject,
                                  key,
                                  {epoch_, 0, index - first_index},
                                  {},
                                  make_value(index, is_overwrite)});
      if (++record_counts[group] % kRecordsPerBatch != 0) continue;
      CO_RETURN_IF_ERROR(append_batch(group));
      do {
        co_await runtime_.sleep_for({});
      } while (store_->get_buffered_bytes() > kMaxBufferedBytes);
    }
    for (uint32_t group = 0; group < options_.group_count; ++group) {
      CO_RETURN_IF_ERROR(append_batch(group));
    }
    const Clock::time_point start = Clock::now();
    CO_RETURN_IF_ERROR(co_await store_->flush_epoch(kContainer, epoch_));
    max_flush_seconds_ = std::max(max_flush_seconds_, get_seconds_since(start));
    for (uint32_t group = 0; group < options_.group_count; ++group) {
      if (store_->install_epoch({kContainer, GroupId(group)}, epoch_, digests[group])) continue;
      co_return make_error(ErrorCode::kConflict, "group {} refused epoch {}", group, epoch_);
    }
    co_return Status();
  }

  Task<Status> load_records() {
    for (uint64_t index = 0; index < options_.epoch_count; ++index) {
      CO_RETURN_IF_ERROR(
          co_await commit_epoch(options_.record_count * index / options_.epoch_count,
                                options_.record_count * (index + 1) / options_.epoch_count, false));
    }
    CO_RETURN_IF_ERROR(co_await commit_epoch(0, options_.record_count, true));
    report_["load"]["max_flush_seconds"] = max_flush_seconds_;
    co_return Status();
  }

  // The lateness of the polling timer shows how long aggregation blocks the event loop.
  Task<Status> aggregate_versions() {
    constexpr std::chrono::milliseconds kPollInterval{2};
    store_->set_retained_epochs(kContainer, epoch_, {epoch_});
    double max_poll_seconds = 0;
    while (store_->get_usage().has_background_work) {
      const Clock::time_point start = Clock::now();
      co_await runtime_.sleep_for(kPollInterval);
      max_poll_seconds = std::max(max_poll_seconds, get_seconds_since(start));
    }
    report_["aggregation"]["max_poll_seconds"] = max_poll_seconds;
    co_return Status();
  }

  Task<Status> read_values(std::vector<double>& latencies) {
    for (double& latency : latencies) {
      const uint64_t index = compute_hash64({}, ++read_count_) % options_.record_count;
      const std::string key = make_key(index);
      const Clock::time_point start = Clock::now();
      const std::shared_ptr<View> view = store_->open_view(get_replica(key), epoch_);
      const auto value = co_await view->get_value(kObject, key);
      latency = get_seconds_since(start);
      CO_RETURN_IF_ERROR(value);
      if (*value && (*value)->view() == make_value(index, is_overwritten(index))) continue;
      co_return make_error(ErrorCode::kCorruption, "key {} has a wrong value", key);
    }
    co_return Status();
  }

  Task<Status> measure_reads(std::string name, uint64_t read_count) {
    std::vector<double> latencies(read_count);
    CO_RETURN_IF_ERROR(co_await measure_phase(name, read_values(latencies)));
    std::ranges::sort(latencies);
    report_[name]["p50_seconds"] = latencies[read_count / 2];
    report_[name]["p99_seconds"] = latencies[read_count * 99 / 100];
    co_return Status();
  }

  Runtime& runtime_;
  Disk& disk_;
  const Options options_;
  std::unique_ptr<Store> store_;
  EpochNumber epoch_ = 0;
  uint64_t read_count_ = 0;
  double max_flush_seconds_ = 0;
  Report report_;
};

Status run_benchmark(const Options& options) {
  auto runtime = SystemRuntime::create({.log_name = "index-benchmark"});
  RETURN_IF_ERROR(runtime);
  const TemporaryDirectory directory;
  auto disk = (*runtime)->open_disk(directory.get_path() / "data", "index-benchmark");
  RETURN_IF_ERROR(disk);
  Benchmark benchmark(**runtime, **disk, options);
  (*runtime)->set_termination_handler([&] { (*runtime)->stop(); });
  const Status status = run_task(**runtime, benchmark.run_phases());
  if (status.is_ok()) fmt::print("{}\n", benchmark.get_report().dump(2));
  return status;
}

}  // namespace
}  // namespace epochstore::storage

int main(int argument_count, char** arguments) {
  epochstore::storage::Options options;
  CLI::App command("Measures one server's index, in a temporary directory under TMPDIR");
  command.option_defaults()->always_capture_default();
  command.add_option("--records", options.record_count, "Distinct keys")
      ->check(CLI::Range(uint64_t{1}, uint64_t{2'000'000'000}));
  command.add_option("--epochs", options.epoch_count, "Epochs that load them")
      ->check(CLI::PositiveNumber);
  command.add_option("--groups", options.group_count, "Replicas on the server")
      ->check(CLI::PositiveNumber);
  command.add_option("--value-bytes", options.value_bytes, "Size of each value")
      ->check(CLI::Range(0, 65'536));
  command.add_option("--overwrite-percent", options.overwrite_percent, "Keys of the last epoch")
      ->check(CLI::Range(0, 100));
  command.add_option("--reads", options.read_count, "Random reads per read phase")
      ->check(CLI::PositiveNumber);
  command.add_option("--memory-bytes", options.memory_bytes, "The store's memory budget")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(command, argument_count, arguments);

  const epochstore::Status status = epochstore::storage::run_benchmark(options);
  if (!status.is_ok()) fmt::print(stderr, "error: {}\n", status.to_string());
  return status.is_ok() ? 0 : 1;
}
