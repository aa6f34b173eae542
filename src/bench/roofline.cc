#include "bench/roofline.h"

#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <future>
#include <limits>

#include "bench/clock.h"
#include "bench/socket.h"
#include "common/error.h"
#include "runtime/process_limits.h"

namespace epochstore::bench {
namespace {

constexpr double kCopyCount = 3;
constexpr int kWritePassCount = 3;
constexpr size_t kTransferBytes = size_t{256} << 10;

struct alignas(4096) Block {
  std::array<uint64_t, (size_t{4} << 20) / sizeof(uint64_t)> elements;
};

// Runs task(0) to task(count - 1) on a thread each, and returns the elapsed seconds.
Result<double> run_concurrently(size_t count, const std::function<Status(size_t)>& task) {
  const double start_time = get_time();
  std::vector<std::future<Status>> statuses;
  statuses.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    statuses.push_back(std::async(std::launch::async, task, index));
  }
  for (std::future<Status>& status : statuses) RETURN_IF_ERROR(status.get());
  return get_time() - start_time;
}

Status write_file(const std::filesystem::path& path, uint64_t block_count, uint64_t stream) {
  const auto file = open_file(path, O_WRONLY | O_CREAT | O_DIRECT, 0600);
  RETURN_IF_ERROR(file);
  const int error =
      ::posix_fallocate(file->get(), 0, static_cast<off_t>(block_count * sizeof(Block)));
  if (error != 0) return make_system_error(error, "allocate " + path.native());
  const auto block = std::make_unique<Block>();
  for (uint64_t index = 0; index < block_count; ++index) {
    fill_payload(stream, index * block->elements.size(), block->elements);
    RETURN_IF_ERROR(write_all(
        file->get(), {reinterpret_cast<const char*>(block.get()), sizeof(Block)}, path.native()));
  }
  return ::fdatasync(file->get()) == 0 ? Status() : make_system_error(errno, "fdatasync");
}

Status read_file(const std::filesystem::path& path) {
  const auto file = open_file(path, O_RDONLY | O_DIRECT);
  RETURN_IF_ERROR(file);
  const auto block = std::make_unique<Block>();
  while (true) {
    const ssize_t count = ::read(file->get(), block.get(), sizeof(Block));
    if (count <= 0) return count == 0 ? Status() : make_system_error(errno, "read");
  }
}

Status measure_disk(const RooflineOptions& options, const std::filesystem::path& directory,
                    Json& report) {
  const uint64_t block_count =
      divide_rounding_up(options.disk_bytes, sizeof(Block) * options.thread_count);
  // A thinly provisioned disk is much slower on blocks that it has never stored, and a store soon
  // reuses blocks. Only the fastest pass is therefore an upper bound.
  std::vector<double> write_seconds;
  for (int pass = 0; pass < kWritePassCount; ++pass) {
    const auto seconds = run_concurrently(options.thread_count, [&](size_t index) {
      return write_file(directory / std::to_string(index), block_count, hash_numbers(index, pass));
    });
    RETURN_IF_ERROR(seconds);
    write_seconds.push_back(*seconds);
  }
  const auto read_seconds = run_concurrently(options.thread_count, [&](size_t index) {
    return read_file(directory / std::to_string(index));
  });
  RETURN_IF_ERROR(read_seconds);
  const auto byte_count = static_cast<double>(block_count * sizeof(Block) * options.thread_count);
  report["disk_first_write_bytes_per_second"] = byte_count / write_seconds.front();
  report["disk_write_bytes_per_second"] = byte_count / std::ranges::min(write_seconds);
  report["disk_read_bytes_per_second"] = byte_count / *read_seconds;
  return {};
}

// Returns one connection per other host, once every host has all of its connections.
Result<std::vector<ScopedDescriptor>> connect_hosts(const RooflineOptions& options) {
  const double deadline = get_time() + options.timeout_seconds;
  const auto listener = listen_at(options.addresses[options.host_index]);
  RETURN_IF_ERROR(listener);
  std::vector<ScopedDescriptor> sockets;
  for (uint32_t peer = 0; peer + 1 < options.addresses.size(); ++peer) {
    auto socket = peer < options.host_index ? connect_to(options.addresses[peer], deadline)
                                            : accept_connection(*listener, deadline);
    RETURN_IF_ERROR(socket);
    sockets.push_back(*std::move(socket));
  }
  for (const ScopedDescriptor& socket : sockets) RETURN_IF_ERROR(send_bytes(socket, "r"));
  std::array<char, 1> ready{};
  for (const ScopedDescriptor& socket : sockets) {
    RETURN_IF_ERROR(receive_bytes(socket, ready, deadline));
  }
  return sockets;
}

// The kernel's counters exclude bytes that still wait in a send buffer.
Status record_network_rates(const std::vector<ScopedDescriptor>& sockets, double seconds,
                            Json& report) {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  for (const ScopedDescriptor& socket : sockets) {
    tcp_info counters{};
    socklen_t length = sizeof(counters);
    if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &counters, &length) != 0) {
      return make_system_error(errno, "read TCP_INFO");
    }
    sent_bytes += counters.tcpi_bytes_acked;
    received_bytes += counters.tcpi_bytes_received;
  }
  report["network_send_bytes_per_second"] = static_cast<double>(sent_bytes) / seconds;
  report["network_receive_bytes_per_second"] = static_cast<double>(received_bytes) / seconds;
  return {};
}

Status measure_network(const RooflineOptions& options, Json& report) {
  const auto sockets = connect_hosts(options);
  RETURN_IF_ERROR(sockets);
  const std::string payload(kTransferBytes, 'x');
  const double start_time = get_time();
  const double end_time = start_time + options.network_seconds;
  const auto send_until_end = [&](const ScopedDescriptor& socket) {
    while (get_time() < end_time) RETURN_IF_ERROR(send_bytes(socket, payload));
    ::shutdown(socket.get(), SHUT_WR);
    return Status();
  };
  const auto receive_until_closed = [&](const ScopedDescriptor& socket) {
    std::string buffer(kTransferBytes, '\0');
    while (true) {
      const Status status = receive_bytes(socket, buffer, end_time + options.timeout_seconds);
      if (!status.is_ok()) return status.code() == ErrorCode::kUnavailable ? Status() : status;
    }
  };
  const auto run_task = [&](size_t index) {
    if (index == 0) {
      sleep_seconds(end_time - get_time());
      return record_network_rates(*sockets, get_time() - start_time, report);
    }
    const ScopedDescriptor& socket = (*sockets)[(index - 1) / 2];
    return index % 2 == 0 ? send_until_end(socket) : receive_until_closed(socket);
  };
  return run_concurrently(2 * sockets->size() + 1, run_task).status();
}

}  // namespace

Result<Json> measure_roofline(const RooflineOptions& options,
                              const std::filesystem::path& directory) {
  const size_t host_count = options.addresses.size();
  if (host_count != 0 && (host_count < 2 || options.host_index >= host_count)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--hosts has {} addresses: it needs two, and more than --host-index {}",
                      host_count, options.host_index);
  }
  raise_descriptor_limit();
  Json report = Json::object();
  // The network comes first, while the hosts are still in step.
  if (host_count != 0) RETURN_IF_ERROR(measure_network(options, report));
  if (options.disk_bytes != 0) RETURN_IF_ERROR(measure_disk(options, directory, report));
  const double unlimited = std::numeric_limits<double>::infinity();
  report["roofline_bytes_per_second"] =
      std::min({report.value("disk_write_bytes_per_second", unlimited),
                report.value("network_send_bytes_per_second", unlimited),
                report.value("network_receive_bytes_per_second", unlimited)}) /
      kCopyCount;
  return report;
}

}  // namespace epochstore::bench
