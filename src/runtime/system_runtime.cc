#include "runtime/system_runtime.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <random>

#include "common/error.h"
#include "runtime/disk/data_directory.h"
#include "runtime/disk/system_disk.h"
#include "runtime/log_writer.h"
#include "runtime/network/protection.h"
#include "runtime/network/tcp_network.h"

namespace epochstore {
namespace {

constexpr size_t kBufferPoolBytes = size_t{256} << 20;
// A thread receives 1.5 GB/s with encryption.
constexpr size_t kNodeTransferThreadCount = 4;
constexpr auto kMemoryReleaseInterval = std::chrono::seconds(10);

// A signal handler can reach the loop only through a global. The descriptor is never closed.
int get_termination_event() {
  static const int event = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return event;
}

void collect_process_metrics(Metrics::Values& values) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  values["process_cpu_seconds_total"] =
      static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
      static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;

  // ru_maxrss would include the process that forked this one.
  std::ifstream status("/proc/self/status");
  for (std::string field; status >> field;) {
    double kibibytes = 0;
    if (field == "VmHWM:" && status >> kibibytes) {
      values["process_peak_resident_bytes"] = kibibytes * 1024;
    } else if (field == "VmRSS:" && status >> kibibytes) {
      values["process_resident_bytes"] = kibibytes * 1024;
    }
  }
}

std::mt19937_64 make_random_generator() {
  std::array<uint8_t, 32> entropy{};
  generate_random_bytes(entropy);
  std::seed_seq seed(entropy.begin(), entropy.end());
  return std::mt19937_64(seed);
}

TransferThreads::Options get_transfer_thread_options(const SystemRuntimeOptions& options) {
  TransferThreads::Options threads{options.max_transfer_thread_count.value_or(
      options.is_library ? 0 : kNodeTransferThreadCount)};
  // A sanitized build is too slow to reach the rate, and should check the threads in every test.
#ifdef EPOCHSTORE_HAS_SANITIZERS
  threads.min_bytes_per_second = 0;
#endif
  if (options.always_uses_transfer_threads) threads.min_bytes_per_second = 0;
  return threads;
}

class EpollRuntime final : public SystemRuntime, EventHandler {
 public:
  EpollRuntime(SystemRuntimeOptions options, std::unique_ptr<EventLoop> loop)
      : options_(std::move(options)),
        loop_(std::move(loop)),
        network_(*loop_, key_ring_, metrics_, buffer_pool_, options_.is_library,
                 options_.max_socket_count, get_transfer_thread_options(options_)) {
    metrics_.set_collector([this](Metrics::Values& values) {
      collect_process_metrics(values);
      using Seconds = std::chrono::duration<double>;
      const EventLoop::StepTime step = loop_->get_longest_step();
      values["longest_step_seconds"] = Seconds(step.elapsed).count();
      values["longest_step_cpu_seconds"] = Seconds(step.cpu).count();
    });
    release_idle_memory();
  }
  ~EpollRuntime() override {
    network_.stop_threads();
    loop_->drop_callbacks();
    if (has_queued_log_lines_) LogWriter::get_standard_error_writer().flush_lines();
  }

  Time get_time() const override { return std::chrono::steady_clock::now(); }
  uint64_t get_unix_milliseconds() const override {
    return static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() /
                                 std::chrono::milliseconds(1));
  }
  uint64_t generate_random() override { return random_(); }
  std::unique_ptr<Timer> start_timer(Duration delay, Callback<> callback) override {
    return loop_->start_timer(delay, std::move(callback));
  }
  Network& get_network() override { return network_; }
  void set_payload_allocator(PayloadAllocator allocator) override {
    network_.set_payload_allocator(std::move(allocator));
  }
  Metrics& get_metrics() override { return metrics_; }
  BufferPool& get_buffer_pool() override { return buffer_pool_; }

  bool is_logging(LogLevel level) const override { return level >= options_.log_level; }
  void write_log(LogLevel level, std::string_view message) override {
    static constexpr auto kLevelNames = std::to_array({"debug", "info", "warning", "error"});
    const uint64_t milliseconds = get_unix_milliseconds();
    std::string line = fmt::format(
        "{:%FT%T}.{:03}Z {} {}: {}\n", fmt::gmtime(static_cast<std::time_t>(milliseconds / 1000)),
        milliseconds % 1000, kLevelNames[static_cast<size_t>(level)], options_.log_name, message);
    // A library must not add threads or signal handlers to its application.
    if (options_.is_library) {
      std::ignore = write(STDERR_FILENO, line.data(), line.size());
      return;
    }
    has_queued_log_lines_ = true;
    LogWriter::get_standard_error_writer().write_line(std::move(line));
  }
  void stop_with_error(const Status& error) override {
    if (error_.is_ok()) error_ = error;
    loop_->stop();
  }

  Status run() override {
    loop_->run();
    return std::exchange(error_, {});
  }
  void stop() override { loop_->stop(); }
  void post(Callback<> callback) override { loop_->post(std::move(callback)); }
  EventLoop& get_event_loop() override { return *loop_; }
  void resolve_address(const std::string& address, Callback<Status> on_result) override {
    network_.get_resolver().resolve_address(
        address, [on_result = std::move(on_result)](Result<SocketAddresses> addresses) mutable {
          on_result(addresses.status());
        });
  }
  void set_secrets(const Credentials& credentials) override { key_ring_.set_secrets(credentials); }

  void set_termination_handler(Callback<> callback) override {
    on_termination_ = std::move(callback);
    loop_->set_handler(get_termination_event(), EPOLLIN, *this);
    struct sigaction action{};
    action.sa_flags = SA_RESTART;
    action.sa_handler = [](int /*signal*/) { eventfd_write(get_termination_event(), 1); };
    sigaction(SIGTERM, &action, nullptr);
    sigaction(SIGINT, &action, nullptr);
  }

  Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& directory,
                                          const std::string& node_name, bool defers_sync) override {
    Result<ScopedDescriptor> descriptor =
        open_data_directory(directory, options_.credentials.cluster_id, node_name);
    RETURN_IF_ERROR(descriptor);
    Result<ScopedDescriptor> identity_file = open_file(find_identity_file(directory), O_RDONLY);
    RETURN_IF_ERROR(identity_file);
    RETURN_IF_ERROR(check_existing_files(directory, *this));
    if (!defers_sync) RETURN_IF_ERROR(sync_existing_files(directory, *identity_file));
    return make_system_disk(*loop_, metrics_, buffer_pool_, directory, *std::move(descriptor),
                            *std::move(identity_file), options_.should_try_io_uring);
  }

 private:
  void handle_events(uint32_t /*epoll_events*/) override {
    eventfd_t ignored = 0;
    if (eventfd_read(get_termination_event(), &ignored) == 0) on_termination_();
  }

  void release_idle_memory() {
    buffer_pool_.release_idle_memory();
    release_timer_ = loop_->start_timer(kMemoryReleaseInterval, [this] { release_idle_memory(); });
  }

  const SystemRuntimeOptions options_;
  std::unique_ptr<EventLoop> loop_;
  Metrics metrics_;
  BufferPool buffer_pool_{kBufferPoolBytes};
  std::unique_ptr<Timer> release_timer_;
  KeyRing key_ring_{options_.credentials, options_.credential_loader, metrics_};
  TcpNetwork network_;
  std::mt19937_64 random_ = make_random_generator();
  Callback<> on_termination_;
  Status error_;
  std::atomic<bool> has_queued_log_lines_ = false;
};

}  // namespace

Result<std::unique_ptr<SystemRuntime>> SystemRuntime::create(SystemRuntimeOptions options) {
  if (const std::string_view value = get_loopback_setting(); value != "0" && value != "1") {
    return make_error(ErrorCode::kInvalidArgument,
                      "EPOCHSTORE_ENCRYPT_LOOPBACK is {:?}; expected 0 or 1", value);
  }
  Result<std::unique_ptr<EventLoop>> loop = EventLoop::create();
  RETURN_IF_ERROR(loop);
  return std::unique_ptr<SystemRuntime>(
      std::make_unique<EpollRuntime>(std::move(options), *std::move(loop)));
}

}  // namespace epochstore
