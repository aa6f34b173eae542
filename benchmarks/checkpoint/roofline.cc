#include "benchmarks/checkpoint/roofline.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <limits>

#include "benchmarks/checkpoint/network_roofline.h"
#include "benchmarks/checkpoint/run_concurrently.h"
#include "common/error.h"
#include "common/file.h"
#include "protocol/quorum.h"
#include "runtime/process_limits.h"

namespace epochstore::bench {
namespace {

constexpr int kWritePassCount = 3;

struct alignas(size_t{2} << 20) Block {
  std::array<uint64_t, (size_t{4} << 20) / sizeof(uint64_t)> elements;
};

// In huge pages, like a server's buffers. Small pages limit a disk request to about 1 MiB.
std::unique_ptr<Block> allocate_block() {
  auto block = std::make_unique_for_overwrite<Block>();
  ::madvise(block.get(), sizeof(Block), MADV_HUGEPAGE);
  return block;
}

Status write_file(const std::filesystem::path& path, uint64_t block_count, uint64_t stream) {
  const auto file = open_file(path, O_WRONLY | O_CREAT | O_DIRECT, 0600);
  RETURN_IF_ERROR(file);
  const int error =
      ::posix_fallocate(file->get(), 0, static_cast<off_t>(block_count * sizeof(Block)));
  if (error != 0) return make_system_error(error, "allocate " + path.native());
  const auto block = allocate_block();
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
  const auto block = allocate_block();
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
  // reuses blocks. The first pass is therefore not an upper bound.
  std::vector<double> write_seconds;
  double rewrite_seconds = 0;
  for (int pass = 0; pass < kWritePassCount || rewrite_seconds < options.disk_seconds; ++pass) {
    const auto seconds = run_concurrently(options.thread_count, [&](size_t index) {
      return write_file(directory / std::to_string(index), block_count, hash_numbers(index, pass));
    });
    RETURN_IF_ERROR(seconds);
    write_seconds.push_back(*seconds);
    if (pass != 0) rewrite_seconds += *seconds;
  }
  const auto read_seconds = run_concurrently(options.thread_count, [&](size_t index) {
    return read_file(directory / std::to_string(index));
  });
  RETURN_IF_ERROR(read_seconds);
  const auto byte_count = static_cast<double>(block_count * sizeof(Block) * options.thread_count);
  report["disk_first_write_bytes_per_second"] = byte_count / write_seconds.front();
  const double min_seconds = std::ranges::min(write_seconds);
  const double mean_seconds = rewrite_seconds / static_cast<double>(write_seconds.size() - 1);
  report["disk_fastest_write_bytes_per_second"] = byte_count / min_seconds;
  report["disk_write_bytes_per_second"] =
      byte_count / (options.disk_seconds != 0 ? mean_seconds : min_seconds);
  report["disk_read_bytes_per_second"] = byte_count / *read_seconds;
  return {};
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
  if (host_count != 0) RETURN_IF_ERROR(measure_network(options, directory, report));
  if (options.disk_bytes != 0) RETURN_IF_ERROR(measure_disk(options, directory, report));
  const double unlimited = std::numeric_limits<double>::infinity();
  report["roofline_bytes_per_second"] =
      std::min({report.value("disk_write_bytes_per_second", unlimited),
                report.value("network_send_bytes_per_second", unlimited),
                report.value("network_receive_bytes_per_second", unlimited)}) /
      kReplicaCount;
  return report;
}

}  // namespace epochstore::bench
