#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <future>
#include <mutex>

#include "benchmarks/checkpoint/rados/rank_objects.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

// Returns the number after the word `label` in a file of /proc, or 0.
double read_labelled_number(const std::filesystem::path& path, std::string_view label) {
  std::ifstream stream(path);
  for (std::string word; stream >> word && word != label;) {
  }
  double number = 0;
  stream >> number;
  return number;
}

double read_cpu_seconds(const std::filesystem::path& process_directory) {
  constexpr int kFieldsBeforeUserTime = 13;
  std::ifstream stream(process_directory / "stat");
  std::string field;
  for (int index = 0; index < kFieldsBeforeUserTime; ++index) stream >> field;
  double user_ticks = 0;
  double system_ticks = 0;
  stream >> user_ticks >> system_ticks;
  return (user_ticks + system_ticks) / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

class RadosDeployment final : public Deployment {
 public:
  RadosDeployment(const CheckpointOptions& options, std::filesystem::path pid_directory,
                  bool has_rank_objects)
      : options_(options),
        pid_directory_(std::move(pid_directory)),
        has_rank_objects_(has_rank_objects) {}

  Status create_container(const std::string& name) override {
    auto pool = Pool::connect(options_.config_path, name, options_.timeout_seconds);
    RETURN_IF_ERROR(pool);
    pool_ = *std::move(pool);
    for (uint32_t osd = 0;; ++osd) {
      std::ifstream stream(pid_directory_ / fmt::format("osd.{}.pid", osd));
      pid_t pid = 0;
      if (!(stream >> pid)) break;
      process_directories_.emplace_back(fmt::format("/proc/{}", pid));
    }
    if (!process_directories_.empty()) return {};
    return make_error(ErrorCode::kNotFound, "{} has no osd.0.pid", pid_directory_.native());
  }

  // The caller deletes the pool, which is much faster than deleting its objects.
  Status delete_container() override { return {}; }

  Usage sample_usage(double /*timeout_seconds*/) override {
    RoleUsage usage;
    for (const std::filesystem::path& directory : process_directories_) {
      ++usage.node_count;
      usage.cpu_seconds += read_cpu_seconds(directory);
      usage.written_bytes += read_labelled_number(directory / "io", "write_bytes:");
      const double resident_bytes = 1024 * read_labelled_number(directory / "status", "VmHWM:");
      usage.max_peak_resident_bytes = std::max(usage.max_peak_resident_bytes, resident_bytes);
      usage.total_peak_resident_bytes += resident_bytes;
    }
    return {.servers = usage};
  }

  Result<Commit> complete_epoch(EpochNumber epoch) override {
    Commit commit;
    commit.set_epoch(epoch);
    if (!has_rank_objects_) {
      uint64_t snapshot_id = 0;
      RETURN_IF_ERROR(check_rados_result(
          pool_->create_context().selfmanaged_snap_create(&snapshot_id), "create a snapshot"));
      commit.set_snapshot_id(snapshot_id);
    }
    commits_.push_back(commit);
    if (commits_.size() > kRetainCount) {
      // Outside the checkpoint time.
      removals_.push_back(std::async(
          std::launch::async, [this, oldest = commits_.front()] { return remove_epoch(oldest); }));
      commits_.pop_front();
    }
    return commit;
  }

  Status finish_checkpoints(Json& report, double /*start_time*/) override {
    // BlueStore's files are preallocated, so their size says nothing.
    report["space_amplification"] = report["peak_space_amplification"] = nullptr;
    for (std::future<Status>& removal : removals_) RETURN_IF_ERROR(removal.get());
    const Result<double> ratio =
        has_rank_objects_ ? measure_compression_ratio(*pool_, options_, commits_.back().epoch())
                          : 1.0;
    RETURN_IF_ERROR(ratio);
    report["compression_ratio"] = *ratio;
    return {};
  }

  // All OSDs stay up.
  Status prepare_restart(Json& /*report*/) override {
    for (int osd = 0; osd < std::ssize(process_directories_); ++osd) {
      librados::bufferlist output;
      std::string message;
      RETURN_IF_ERROR(
          check_rados_result(pool_->get_cluster().osd_command(osd, R"({"prefix": "cache drop"})",
                                                              {}, &output, &message),
                             "drop an OSD's cache"));
    }
    return {};
  }

 private:
  Status remove_epoch(const Commit& commit) const {
    if (has_rank_objects_) return remove_rank_objects(*pool_, options_, commit.epoch());
    return check_rados_result(pool_->create_context().selfmanaged_snap_remove(commit.snapshot_id()),
                              "remove a snapshot");
  }

  const CheckpointOptions& options_;
  const std::filesystem::path pid_directory_;
  const bool has_rank_objects_;
  std::unique_ptr<Pool> pool_;
  std::vector<std::filesystem::path> process_directories_;
  std::deque<Commit> commits_;
  std::vector<std::future<Status>> removals_;
};

}  // namespace

std::unique_ptr<Deployment> create_rados_deployment(const CheckpointOptions& options,
                                                    std::filesystem::path pid_directory,
                                                    bool has_rank_objects) {
  return std::make_unique<RadosDeployment>(options, std::move(pid_directory), has_rank_objects);
}

}  // namespace epochstore::bench
