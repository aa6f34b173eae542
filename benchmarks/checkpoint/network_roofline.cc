#include "benchmarks/checkpoint/network_roofline.h"

#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>

#include "benchmarks/checkpoint/run_concurrently.h"
#include "benchmarks/checkpoint/socket.h"

namespace epochstore::bench {
namespace {

using Sockets = std::vector<ScopedDescriptor>;

constexpr size_t kTransferBytes = size_t{256} << 10;

struct alignas(4096) Transfer {
  std::array<char, kTransferBytes> bytes;
};

// Returns one connection per other host.
Result<Sockets> connect_hosts(const RooflineOptions& options) {
  const double deadline = get_time() + options.timeout_seconds;
  const auto listener = listen_at(options.addresses[options.host_index]);
  RETURN_IF_ERROR(listener);
  Sockets sockets;
  for (uint32_t peer = 0; peer + 1 < options.addresses.size(); ++peer) {
    auto socket = peer < options.host_index ? connect_to(options.addresses[peer], deadline)
                                            : accept_connection(*listener, deadline);
    RETURN_IF_ERROR(socket);
    sockets.push_back(*std::move(socket));
  }
  return sockets;
}

Status wait_for_all_hosts(const Sockets& sockets, const RooflineOptions& options) {
  const double deadline = get_time() + options.timeout_seconds;
  for (const ScopedDescriptor& socket : sockets) RETURN_IF_ERROR(send_bytes(socket, "r"));
  std::array<char, 1> ready{};
  for (const ScopedDescriptor& socket : sockets) {
    RETURN_IF_ERROR(receive_bytes(socket, ready, deadline));
  }
  return {};
}

// The kernel's counters exclude bytes that still wait in a send buffer.
Status record_network_rates(const Sockets& sockets, double seconds, Json& report) {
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

// Each connection carries as much as it can, so a fast host exceeds an equal share.
Status measure_unlimited_traffic(const RooflineOptions& options, Json& report) {
  const auto sockets = connect_hosts(options);
  RETURN_IF_ERROR(sockets);
  RETURN_IF_ERROR(wait_for_all_hosts(*sockets, options));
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

// The least that a checkpoint with even placement must do: every host sends an equal share to every
// other, which writes it to disk, and the slowest host ends the interval.
Status measure_exchange(const RooflineOptions& options, const std::filesystem::path& directory,
                        Json& report) {
  const auto sockets = connect_hosts(options);
  RETURN_IF_ERROR(sockets);
  const uint64_t transfer_count =
      divide_rounding_up(options.exchange_bytes, kTransferBytes * sockets->size());
  const uint64_t byte_count = transfer_count * kTransferBytes * sockets->size();
  const std::filesystem::path path = directory / "exchange";
  const auto file = open_file(path, O_WRONLY | O_CREAT | O_DIRECT, 0600);
  RETURN_IF_ERROR(file);
  if (const int error = ::posix_fallocate(file->get(), 0, static_cast<off_t>(byte_count))) {
    return make_system_error(error, "allocate " + path.native());
  }
  std::vector<uint64_t> payload(kTransferBytes / sizeof(uint64_t));
  fill_payload(options.host_index, 0, payload);

  const auto run_task = [&](size_t index) -> Status {
    const ScopedDescriptor& socket = (*sockets)[index / 2];
    const auto transfer = std::make_unique<Transfer>();
    for (uint64_t count = 0; count < transfer_count; ++count) {
      if (index % 2 == 0) {
        RETURN_IF_ERROR(
            send_bytes(socket, {reinterpret_cast<const char*>(payload.data()), kTransferBytes}));
        continue;
      }
      RETURN_IF_ERROR(receive_bytes(socket, transfer->bytes, get_time() + options.timeout_seconds));
      const auto offset = static_cast<off_t>((index / 2 * transfer_count + count) * kTransferBytes);
      if (::pwrite(file->get(), transfer.get(), kTransferBytes, offset) != kTransferBytes) {
        return make_system_error(errno, "write " + path.native());
      }
    }
    return {};
  };
  RETURN_IF_ERROR(wait_for_all_hosts(*sockets, options));
  const double start_time = get_time();
  RETURN_IF_ERROR(run_concurrently(2 * sockets->size(), run_task));
  if (::fdatasync(file->get()) != 0) return make_system_error(errno, "fdatasync");
  RETURN_IF_ERROR(wait_for_all_hosts(*sockets, options));
  report["exchange_bytes_per_second"] = static_cast<double>(byte_count) / (get_time() - start_time);
  return {};
}

}  // namespace

Status measure_network(const RooflineOptions& options, const std::filesystem::path& directory,
                       Json& report) {
  RETURN_IF_ERROR(measure_unlimited_traffic(options, report));
  return options.exchange_bytes == 0 ? Status() : measure_exchange(options, directory, report);
}

}  // namespace epochstore::bench
