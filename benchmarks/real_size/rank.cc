#include "benchmarks/real_size/rank.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <ctime>
#include <limits>

#include "benchmarks/checkpoint/run_concurrently.h"
#include "benchmarks/checkpoint/socket.h"
#include "benchmarks/real_size/model_state.h"
#include "common/hash.h"
#include "epochstore/client.h"

namespace epochstore::rank_benchmark {
namespace {

constexpr double kNoDeadline = std::numeric_limits<int32_t>::max();

double get_thread_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

class Rank {
 public:
  Rank(const Options& options, uint32_t rank, std::filesystem::path config_path)
      : options_(options),
        rank_(rank),
        config_path_(std::move(config_path)),
        state_(rank, options.rank_bytes, options.payload == "ocean") {}

  Status execute_command(const Command& command, Reply& reply) {
    switch (command.phase) {
      case Phase::kAllocate:
      case Phase::kClear:
        state_.clear_tiles();
        return {};
      case Phase::kCopyMemory:
        state_.copy_tiles();
        return {};
      case Phase::kSendTcp:
      case Phase::kStoreTcp:
        return send_over_loopback(command.phase == Phase::kStoreTcp, reply);
      case Phase::kGenerate:
        state_.generate_tiles();
        return {};
      case Phase::kTouchFreeMemory:
        ModelState(rank_, options_.rank_bytes, /*is_ocean=*/false).clear_tiles();
        return {};
      case Phase::kOpenContainer:
        return open_container(command.container_index, reply);
      case Phase::kWrite:
        return write_checkpoint(command.epoch, reply);
      case Phase::kRestart:
        return read_checkpoint();
      case Phase::kVerify:
        return state_.verify_tiles();
    }
    return {};
  }

 private:
  static std::string get_field_name(uint64_t field) { return fmt::format("field-{}", field); }

  Hyperslab get_tile_selection() const {
    constexpr uint64_t kSide = ModelState::kTileSide;
    constexpr uint64_t kRanksPerRow = 4;
    return {{0, rank_ / kRanksPerRow * kSide, rank_ % kRanksPerRow * kSide},
            {ModelState::kLevelCount, kSide, kSide}};
  }

  Status send_over_loopback(bool should_store, Reply& reply) const {
    const ScopedDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    if (::bind(listener.get(), generic_address, size) != 0 || ::listen(listener.get(), 1) != 0 ||
        ::getsockname(listener.get(), generic_address, &size) != 0) {
      return make_system_error(errno, "listen on loopback");
    }
    const auto sender =
        bench::connect_to(fmt::format("127.0.0.1:{}", ntohs(address.sin_port)), kNoDeadline);
    RETURN_IF_ERROR(sender);
    const auto receiver = bench::accept_connection(listener, kNoDeadline);
    RETURN_IF_ERROR(receiver);
    // A part of a tile, so that it stays in the CPU cache.
    constexpr size_t kPartBytes = ModelState::kTileBytes / 5;
    constexpr size_t kStoredPartCount = (size_t{16} << 20) / kPartBytes;
    std::vector<char> buffer(kPartBytes * (should_store ? kStoredPartCount : 1));
    size_t buffer_offset = 0;
    const auto receive_part = [&]() -> Status {
      buffer_offset = (buffer_offset + kPartBytes) % buffer.size();
      const std::span part = std::span(buffer).subspan(buffer_offset, kPartBytes);
      RETURN_IF_ERROR(bench::receive_bytes(*receiver, part, kNoDeadline));
      if (should_store) std::ignore = compute_hash64({part.data(), part.size()});
      return {};
    };
    const auto transfer_tiles = [&](size_t thread_index) -> Status {
      const double start_cpu_seconds = get_thread_cpu_seconds();
      for (uint64_t field = 0; field < state_.get_field_count(); ++field) {
        const auto* const tile = reinterpret_cast<const char*>(state_.get_tile(field).data());
        for (size_t offset = 0; offset < ModelState::kTileBytes; offset += kPartBytes) {
          RETURN_IF_ERROR(thread_index == 0
                              ? bench::send_bytes(*sender, {tile + offset, kPartBytes})
                              : receive_part());
        }
      }
      if (thread_index != 0)
        reply.receiver_cpu_seconds = get_thread_cpu_seconds() - start_cpu_seconds;
      return {};
    };
    return bench::run_concurrently(2, transfer_tiles).status();
  }

  Status open_container(uint32_t index, Reply& reply) {
    if (!client_) {
      ClientOptions client_options;
      if (options_.write_buffer_bytes != 0) {
        client_options.write_buffer_bytes = options_.write_buffer_bytes;
      }
      Result<Client> client = Client::connect(config_path_, client_options);
      RETURN_IF_ERROR(client);
      client_ = *std::move(client);
    }
    Result<Container> container = client_->open_container(get_container_name(index));
    RETURN_IF_ERROR(container);
    container_ = *std::move(container);
    auto metrics = client_->get_metrics();
    RETURN_IF_ERROR(metrics);
    reply.agent_pid = static_cast<pid_t>((*metrics)["client_agent_pid"]);
    return {};
  }

  Status write_checkpoint(EpochNumber number, Reply& reply) {
    const double start_time = bench::get_time();
    const double start_cpu_seconds = get_thread_cpu_seconds();
    Result<Epoch> epoch = container_->open_epoch(
        number,
        {.run_id = "run", .rank = rank_, .writer_count = options_.rank_count, .independent = true});
    RETURN_IF_ERROR(epoch);
    const ArraySpec spec{.shape = {ModelState::kLevelCount, 3600, 7200}};
    for (uint64_t field = 0; field < state_.get_field_count(); ++field) {
      auto array = epoch->require_array(get_field_name(field), spec);
      RETURN_IF_ERROR(array);
      RETURN_IF_ERROR(array->write(get_tile_selection(),
                                   {state_.get_tile(field).data(), ModelState::kTileBytes}));
    }
    const auto future = epoch->commit_async();
    reply.blocked_seconds = bench::get_time() - start_time;
    reply.blocked_cpu_seconds = get_thread_cpu_seconds() - start_cpu_seconds;
    const auto commit = future.get();
    RETURN_IF_ERROR(commit);
    reply.min_copy_count = commit->min_copy_count;
    return {};
  }

  Status read_checkpoint() const {
    const Result<Snapshot> snapshot = container_->acquire_snapshot();
    RETURN_IF_ERROR(snapshot);
    std::vector<ArrayRead> reads;
    for (uint64_t field = 0; field < state_.get_field_count(); ++field) {
      const Result<ArrayReader> array = snapshot->open_array(get_field_name(field));
      RETURN_IF_ERROR(array);
      reads.push_back(
          {*array, get_tile_selection(), {state_.get_tile(field).data(), ModelState::kTileBytes}});
    }
    return snapshot->read_many(reads);
  }

  const Options& options_;
  const uint32_t rank_;
  const std::filesystem::path config_path_;
  const ModelState state_;
  std::optional<Client> client_;
  std::optional<Container> container_;
};

}  // namespace

std::string get_container_name(uint32_t index) { return fmt::format("model-{}", index); }

Status run_rank(const Options& options, uint32_t rank, const std::filesystem::path& config_path,
                const ScopedDescriptor& socket) {
  Rank executor(options, rank, config_path);
  Command command;
  const std::span command_bytes(reinterpret_cast<char*>(&command), sizeof command);
  while (bench::receive_bytes(socket, command_bytes, kNoDeadline).is_ok()) {
    Reply reply;
    RETURN_IF_ERROR(executor.execute_command(command, reply));
    RETURN_IF_ERROR(bench::send_bytes(socket, {reinterpret_cast<char*>(&reply), sizeof reply}));
  }
  return {};
}

}  // namespace epochstore::rank_benchmark
