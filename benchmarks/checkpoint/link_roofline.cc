// A source sends the length of its stream, and then one block for each byte that the sink returns.
// One further byte from the sink confirms the end of the stream.
#include "benchmarks/checkpoint/link_roofline.h"

#include <endian.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>

#include "benchmarks/checkpoint/run_concurrently.h"
#include "benchmarks/checkpoint/socket.h"

namespace epochstore::bench {
namespace {

constexpr uint64_t kBlockBytes = uint64_t{128} << 10;
constexpr uint32_t kGrantCount = 6;
constexpr double kLengthTimeoutSeconds = 10;

class LinkSink {
 public:
  Status serve_sources(const ScopedDescriptor& listener) {
    std::vector<pollfd> requests;
    while (true) {
      requests = {{.fd = listener.get(), .events = POLLIN}};
      for (const auto& [descriptor, stream] : streams_) {
        requests.push_back({.fd = descriptor, .events = POLLIN});
      }
      if (::poll(requests.data(), requests.size(), -1) <= 0) continue;
      for (const pollfd& request : std::span(requests).subspan(1)) {
        if (request.revents == 0 || receive_input(streams_.at(request.fd))) continue;
        streams_.erase(request.fd);
        std::erase(waiting_descriptors_, request.fd);
      }
      send_grants();
      if (requests.front().revents == 0) continue;
      auto socket = accept_connection(listener, get_time());
      RETURN_IF_ERROR(socket);
      const int descriptor = socket->get();
      streams_[descriptor].socket = *std::move(socket);
    }
  }

 private:
  struct Stream {
    ScopedDescriptor socket;
    uint64_t ungranted_bytes = 0;
    uint64_t granted_bytes = 0;  // Not yet received.
  };

  // Returns false if the stream has ended.
  bool receive_input(Stream& stream) {
    if (stream.granted_bytes != 0) {
      const ssize_t count = ::recv(stream.socket.get(), buffer_.data(), stream.granted_bytes, 0);
      if (count <= 0) return false;
      stream.granted_bytes -= count;
      if (stream.granted_bytes != 0) return true;
    } else {
      uint64_t length = 0;
      const std::span bytes(reinterpret_cast<char*>(&length), sizeof(length));
      if (stream.ungranted_bytes != 0 ||
          !receive_bytes(stream.socket, bytes, get_time() + kLengthTimeoutSeconds).is_ok()) {
        return false;
      }
      stream.ungranted_bytes = be64toh(length);
    }
    if (stream.ungranted_bytes == 0) return send_bytes(stream.socket, "e").is_ok();
    waiting_descriptors_.push_back(stream.socket.get());
    return true;
  }

  void send_grants() {
    auto grant_count = std::ranges::count_if(
        streams_, [](const auto& entry) { return entry.second.granted_bytes != 0; });
    for (; grant_count < kGrantCount && !waiting_descriptors_.empty(); ++grant_count) {
      Stream& stream = streams_.at(waiting_descriptors_.front());
      waiting_descriptors_.pop_front();
      stream.granted_bytes = std::min(stream.ungranted_bytes, kBlockBytes);
      stream.ungranted_bytes -= stream.granted_bytes;
      std::ignore = send_bytes(stream.socket, "g");  // The next poll() reports a failure.
    }
  }

  std::map<int, Stream> streams_;  // By descriptor.
  std::deque<int> waiting_descriptors_;
  std::string buffer_ = std::string(kBlockBytes, '\0');
};

Status send_stream(const ScopedDescriptor& socket, uint64_t byte_count, std::string_view block,
                   double deadline) {
  const uint64_t length = htobe64(byte_count);
  RETURN_IF_ERROR(send_bytes(socket, {reinterpret_cast<const char*>(&length), sizeof(length)}));
  while (true) {
    std::array<char, 1> grant{};
    RETURN_IF_ERROR(receive_bytes(socket, grant, deadline));
    if (byte_count == 0) return {};
    RETURN_IF_ERROR(send_bytes(socket, block.substr(0, byte_count)));
    byte_count -= std::min(byte_count, kBlockBytes);
  }
}

}  // namespace

Status run_link_sink(const std::string& address) {
  const auto listener = listen_at(address);
  RETURN_IF_ERROR(listener);
  return LinkSink().serve_sources(*listener);
}

// A stream holds one grant at a time, so a sink needs at least kGrantCount sources to use all.
uint32_t LinkSource::get_source_count() const {
  const uint32_t count_per_host = divide_rounding_up(kGrantCount, options_.host_count);
  return std::min(count_per_host * options_.host_count, options_.writer_process_count);
}

Status LinkSource::connect_to_sinks() {
  if (process_index_ >= get_source_count()) return {};
  // Below the driver's timeout, so that the error names the sink.
  const double deadline = get_time() + options_.timeout_seconds / 2;
  for (const std::string& address : options_.link_sink_addresses) {
    auto socket = connect_to(address, deadline);
    RETURN_IF_ERROR(socket);
    sockets_.push_back(*std::move(socket));
  }
  return {};
}

Status LinkSource::send_shares() {
  const std::vector<ScopedDescriptor> sockets = std::exchange(sockets_, {});
  if (sockets.empty()) return {};
  std::vector<uint64_t> payload(kBlockBytes / sizeof(uint64_t));
  fill_payload(process_index_, 0, payload);
  const std::string_view block(reinterpret_cast<const char*>(payload.data()), kBlockBytes);
  const auto sent_bytes = static_cast<uint64_t>(options_.get_redundancy() *
                                                static_cast<double>(options_.workload.epoch_bytes));
  const uint64_t share_bytes = divide_rounding_up(sent_bytes, get_source_count() * sockets.size());
  const double deadline = get_time() + options_.timeout_seconds;
  const auto send_share = [&](size_t index) {
    return send_stream(sockets[index], share_bytes, block, deadline);
  };
  return run_concurrently(sockets.size(), send_share).status();
}

}  // namespace epochstore::bench
