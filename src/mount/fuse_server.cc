#include "mount/fuse_server.h"

#define FUSE_USE_VERSION 35
#include <fcntl.h>
#include <fuse3/fuse_lowlevel.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <optional>
#include <set>

#include "common/error.h"
#include "common/file.h"
#include "common/mutex.h"
#include "runtime/thread.h"

namespace epochstore::mount {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kReadThreadCount = 32;
// A signal that terminates a reader ends a read that has taken this long. Without a reply, even
// SIGKILL would wait for unreachable servers.
constexpr std::chrono::milliseconds kStalledReadDuration{1000};
constexpr std::string_view kClassicSignature = "CDF";
constexpr double kCacheSeconds = 1e9;  // Nothing ever changes.

// NetCDF-C takes a short read of such a file for its end, and continues with zeros.
bool is_classic_netcdf(const ReadBuffers& first_bytes) {
  std::string signature;
  for (const std::string_view part : first_bytes.parts) signature += part;
  return signature == kClassicSignature;
}

// libfuse 3.14 cannot ask for FUSE_DIRECT_IO_ALLOW_MMAP, so this adds it to the reply to FUSE_INIT.
// Linux before 6.6 ignores the flag, and refuses a shared mapping of a file with direct I/O.
void allow_direct_io_mappings(std::span<iovec> init_reply) {
  constexpr uint32_t kAllowMmapFlag = 1U << (36 - 32);
  if (init_reply.size() != 2 || init_reply[1].iov_len != sizeof(fuse_init_out)) return;
  auto& reply = *static_cast<fuse_init_out*>(init_reply[1].iov_base);
  reply.flags |= FUSE_INIT_EXT;
  reply.flags2 |= kAllowMmapFlag;
}

uint64_t make_signal_mask(std::initializer_list<int> numbers) {
  uint64_t mask = 0;
  for (const int number : numbers) mask |= uint64_t{1} << (number - 1);
  return mask;
}

// The kernel interrupts a request for any signal, and never restarts the call. Most programs do not
// expect EINTR from a file, so a suspension, a timer or a reload must not end a read.
bool has_pending_termination(pid_t thread_id) {
  const auto status = read_whole_file(fmt::format("/proc/{}/status", thread_id), 1 << 20);
  // The thread may be in another process namespace.
  if (!status.is_ok() || status->find("\nSigCgt:") == std::string::npos) return true;
  const auto get_mask = [&](std::string_view field) -> uint64_t {
    const size_t position = status->find(field);
    if (position == std::string::npos) return 0;
    return std::strtoull(&(*status)[position + field.size()], nullptr, 16);
  };
  const uint64_t pending = (get_mask("\nSigPnd:") | get_mask("\nShdPnd:")) & ~get_mask("\nSigBlk:");
  // The kernel turns any other fatal signal into SIGKILL.
  const uint64_t fatal_by_default = make_signal_mask(
      {SIGHUP, SIGILL, SIGTRAP, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS});
  const uint64_t terminating = make_signal_mask({SIGKILL, SIGINT, SIGQUIT, SIGTERM, SIGABRT});
  return (pending & (terminating | (fatal_by_default & ~get_mask("\nSigCgt:")))) != 0;
}

class SessionServer final : public FuseServer {
 public:
  SessionServer(NodeTree tree, WarningHandler warn, std::function<void()> on_unmount)
      : tree_(std::move(tree)), warn_(std::move(warn)), on_unmount_(std::move(on_unmount)) {}

  ~SessionServer() override {
    ::eventfd_write(stop_event_.get(), 1);
    request_thread_.reset();
    read_threads_.reset();
    if (session_ == nullptr) return;
    fuse_session_unmount(session_);
    fuse_session_destroy(session_);
  }

  Status mount_directory(const std::filesystem::path& directory) {
    if (!stop_event_.is_open()) return make_system_error(errno, "eventfd");
    fuse_lowlevel_ops operations{};
    operations.lookup = forward_request<&SessionServer::reply_to_lookup>;
    operations.getattr = forward_request<&SessionServer::reply_to_getattr>;
    operations.readlink = forward_request<&SessionServer::reply_to_readlink>;
    operations.open = forward_request<&SessionServer::start_open>;
    operations.read = forward_request<&SessionServer::start_read>;
    operations.readdir = forward_request<&SessionServer::reply_to_readdir>;
    std::string program = "epochstore";
    std::string options = "-oro,nosuid,nodev,fsname=epochstore,subtype=epochstore";
    std::array words{program.data(), options.data()};
    fuse_args arguments = FUSE_ARGS_INIT(words.size(), words.data());
    session_ = fuse_session_new(&arguments, &operations, sizeof(operations), this);
    fuse_opt_free_args(&arguments);
    // libfuse and fusermount3 print the cause.
    if (session_ == nullptr || fuse_session_mount(session_, directory.c_str()) != 0) {
      return make_error(ErrorCode::kIoError,
                        "cannot mount {:?}: that needs fusermount3 (package fuse3), and write "
                        "access to /dev/fuse and to the directory",
                        directory.native());
    }
    const fuse_custom_io io{.writev = write_reply, .read = read_request};
    if (const int result = fuse_session_custom_io(session_, &io, fuse_session_fd(session_))) {
      return make_system_error(-result, "start the FUSE session");
    }
    // The kernel can withdraw a request between poll() and read().
    ::fcntl(fuse_session_fd(session_), F_SETFL, O_NONBLOCK);
    return request_thread_.emplace().start([this] { serve_requests(); });
  }

 private:
  template <auto kMethod, typename... Arguments>
  static void forward_request(fuse_req_t request, Arguments... arguments) {
    (static_cast<SessionServer*>(fuse_req_userdata(request))->*kMethod)(request, arguments...);
  }

  static ssize_t read_request(int descriptor, void* buffer, size_t size, void* /*server*/) {
    return ::read(descriptor, buffer, size);
  }

  static ssize_t write_reply(int descriptor, iovec* parts, int part_count, void* server) {
    if (!static_cast<SessionServer*>(server)->has_replied_to_init_.exchange(true)) {
      allow_direct_io_mappings({parts, static_cast<size_t>(part_count)});
    }
    return ::writev(descriptor, parts, part_count);
  }

  // fuse_session_loop() stops only on a signal, and has no timer.
  void serve_requests() {
    std::array<pollfd, 2> events{
        {{stop_event_.get(), POLLIN}, {fuse_session_fd(session_), POLLIN}}};
    fuse_buf buffer{};
    while (true) {
      ::poll(events.data(), events.size(), kStalledReadDuration.count());
      if (events[0].revents != 0) break;
      const int result = fuse_session_receive_buf(session_, &buffer);
      if (result > 0) {
        fuse_session_process_buf(session_, &buffer);
      } else if (result != -EAGAIN && result != -EINTR) {
        on_unmount_();
        break;
      }
      end_interrupted_reads();
    }
    std::free(buffer.mem);
  }

  void end_interrupted_reads() {
    const MutexLock lock(mutex_);
    const Clock::time_point now = Clock::now();
    for (auto entry = pending_reads_.begin(); entry != pending_reads_.end();) {
      auto& [request, check_time] = entry->second;
      if (now >= check_time && fuse_req_interrupted(request) != 0) {
        if (has_pending_termination(fuse_req_ctx(request)->pid)) {
          fuse_reply_err(request, EINTR);
          entry = pending_reads_.erase(entry);
          continue;
        }
        check_time = now + kStalledReadDuration;
      }
      ++entry;
    }
  }

  struct stat describe_node(fuse_ino_t inode) const {
    const Node& node = tree_.get_node(inode);
    struct stat status{};
    status.st_ino = inode;
    status.st_mode = node.mode;
    status.st_nlink = 1;  // For a directory, this tells find(1) that the count is unknown.
    status.st_uid = user_id_;
    status.st_gid = group_id_;
    status.st_size = static_cast<off_t>(node.size);
    status.st_blocks = (status.st_size + 511) / 512;  // With fewer, tar would assume holes.
    status.st_atim = status.st_mtim = status.st_ctim = node.modification_time;
    return status;
  }

  void reply_to_lookup(fuse_req_t request, fuse_ino_t parent_inode, const char* name) {
    // The inode number 0 lets the kernel cache that the name does not exist.
    fuse_entry_param entry{.ino = tree_.find_child(parent_inode, name),
                           .attr_timeout = kCacheSeconds,
                           .entry_timeout = kCacheSeconds};
    if (entry.ino != 0) entry.attr = describe_node(entry.ino);
    fuse_reply_entry(request, &entry);
  }

  void reply_to_getattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info* /*file*/) {
    const struct stat status = describe_node(inode);
    fuse_reply_attr(request, &status, kCacheSeconds);
  }

  void reply_to_readlink(fuse_req_t request, fuse_ino_t inode) {
    fuse_reply_readlink(request, tree_.get_node(inode).link_target.c_str());
  }

  // A virtual file has direct I/O, since the kernel's readahead would multiply what a slice of a
  // variable fetches. So has a stored file that may be a classic NetCDF file: the page cache turns
  // an error that follows a cached page into a short read.
  void start_open(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
    const auto reply_to_open = [request, opened = *file](bool uses_page_cache) {
      fuse_file_info info = opened;
      info.direct_io = uses_page_cache ? 0 : 1;
      info.keep_cache = 1;
      fuse_reply_open(request, &info);
    };
    MutexLock lock(mutex_);
    const bool is_cached = cached_inodes_.contains(inode);
    lock.unlock();
    if (is_cached || !tree_.get_node(inode).header.empty()) return reply_to_open(is_cached);
    fetch_range(request, inode, 0, kClassicSignature.size(),
                [=, this](const Result<ReadBuffers>& buffers) {
                  const bool uses_page_cache = buffers.is_ok() && !is_classic_netcdf(*buffers);
                  if (uses_page_cache) {
                    const MutexLock insertion_lock(mutex_);
                    cached_inodes_.insert(inode);
                  }
                  reply_to_open(uses_page_cache);
                });
  }

  void start_read(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                  fuse_file_info* /*file*/) {
    fetch_range(
        request, inode, static_cast<uint64_t>(offset), size,
        [=, this](const Result<ReadBuffers>& buffers) { reply_to_read(request, inode, buffers); });
  }

  // Calls `reply` on another thread, unless the request is interrupted first.
  void fetch_range(fuse_req_t request, fuse_ino_t inode, uint64_t offset, size_t size,
                   std::function<void(const Result<ReadBuffers>&)> reply) {
    MutexLock lock(mutex_);
    const uint64_t read_id = next_read_id_++;
    pending_reads_[read_id] = {request, Clock::now() + kStalledReadDuration};
    lock.unlock();
    read_threads_->submit_job([=, this, reply = std::move(reply)] {
      if (!is_read_pending(read_id)) return;
      const auto buffers = read_file(tree_.get_node(inode), offset, size, cache_);
      MutexLock reply_lock(mutex_);
      if (pending_reads_.erase(read_id) == 0) return;
      reply_lock.unlock();
      reply(buffers);
    });
  }

  bool is_read_pending(uint64_t read_id) {
    const MutexLock lock(mutex_);
    return pending_reads_.contains(read_id);
  }

  void reply_to_read(fuse_req_t request, fuse_ino_t inode, const Result<ReadBuffers>& buffers) {
    if (!buffers.is_ok()) {
      report_failed_read(inode, buffers.status());
      fuse_reply_err(request, EIO);
      return;
    }
    std::string joined;  // A reply has at most IOV_MAX parts, and small variables can exceed that.
    std::vector<iovec> parts;
    for (const std::string_view part : buffers->parts) {
      if (buffers->parts.size() >= IOV_MAX) joined += part;
      parts.push_back({const_cast<char*>(part.data()), part.size()});
    }
    if (!joined.empty()) parts = {{joined.data(), joined.size()}};
    fuse_reply_iov(request, parts.data(), static_cast<int>(parts.size()));
  }

  // EIO does not name the cause. A reader can retry for ever, so each cause is reported once.
  void report_failed_read(fuse_ino_t inode, const Status& status) {
    const MutexLock lock(mutex_);
    if (!reported_errors_.emplace(inode, status.code()).second) return;
    warn_(fmt::format("cannot read {:?}: {}", tree_.get_path(inode), status.to_string()));
  }

  void reply_to_readdir(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                        fuse_file_info* /*file*/) {
    const Node& directory = tree_.get_node(inode);
    std::string buffer(size, '\0');
    size_t used_bytes = 0;
    for (; offset >= 0 && offset < std::ssize(directory.child_inodes) + 2; ++offset) {
      const fuse_ino_t entry_inode = offset == 0   ? inode
                                     : offset == 1 ? directory.parent_inode
                                                   : directory.child_inodes[offset - 2];
      const char* name = offset == 0   ? "."
                         : offset == 1 ? ".."
                                       : tree_.get_node(entry_inode).name.c_str();
      const struct stat status = describe_node(entry_inode);
      const size_t entry_bytes = fuse_add_direntry(request, &buffer[used_bytes], size - used_bytes,
                                                   name, &status, offset + 1);
      if (entry_bytes > size - used_bytes) break;
      used_bytes += entry_bytes;
    }
    fuse_reply_buf(request, buffer.data(), used_bytes);
  }

  const NodeTree tree_;
  const WarningHandler warn_;
  const std::function<void()> on_unmount_;
  const uid_t user_id_ = ::getuid();
  const gid_t group_id_ = ::getgid();
  const ScopedDescriptor stop_event_{::eventfd(0, EFD_CLOEXEC)};
  ReadCache cache_;
  fuse_session* session_ = nullptr;
  std::atomic<bool> has_replied_to_init_ = false;  // That is the kernel's first request.
  Mutex mutex_;
  std::set<fuse_ino_t> cached_inodes_ ABSL_GUARDED_BY(mutex_);  // These use the page cache.
  uint64_t next_read_id_ ABSL_GUARDED_BY(mutex_) = 0;
  // With the time of the next check for a signal. Whoever removes a read replies to it.
  std::map<uint64_t, std::pair<fuse_req_t, Clock::time_point>> pending_reads_
      ABSL_GUARDED_BY(mutex_);
  std::set<std::pair<fuse_ino_t, ErrorCode>> reported_errors_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<ThreadPool> read_threads_ = std::make_unique<ThreadPool>(kReadThreadCount);
  std::optional<Thread> request_thread_;
};

}  // namespace

Result<std::unique_ptr<FuseServer>> FuseServer::start(NodeTree tree,
                                                      const std::filesystem::path& directory,
                                                      WarningHandler warn,
                                                      std::function<void()> on_unmount) {
  auto server =
      std::make_unique<SessionServer>(std::move(tree), std::move(warn), std::move(on_unmount));
  RETURN_IF_ERROR(server->mount_directory(directory));
  return std::unique_ptr<FuseServer>(std::move(server));
}

}  // namespace epochstore::mount
