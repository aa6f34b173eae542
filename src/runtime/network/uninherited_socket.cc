#include "runtime/network/uninherited_socket.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <vector>

#include "common/mutex.h"
#include "runtime/fork_guard.h"

namespace epochstore {
namespace {

struct Registry {
  Mutex mutex;  // Taken only within a ForkGuard, so no child inherits it locked.
  std::vector<bool> is_marked ABSL_GUARDED_BY(mutex);  // By descriptor.
};

// Never destroyed, since the library's thread can outlive the static objects.
Registry& get_registry() {
  static Registry& registry = *new Registry();
  return registry;
}

// Closing them instead would let the inherited objects close a number that the child has reused.
void replace_sockets_in_child() {
  Registry& registry = get_registry();
  const MutexLock lock(registry.mutex);
  std::vector<bool>& is_marked = registry.is_marked;
  if (is_marked.empty()) return;
  const int null_descriptor = ::open("/dev/null", O_RDWR | O_CLOEXEC);
  if (null_descriptor >= 0) {
    for (size_t descriptor = 0; descriptor < is_marked.size(); ++descriptor) {
      if (is_marked[descriptor]) ::dup3(null_descriptor, static_cast<int>(descriptor), O_CLOEXEC);
    }
    ::close(null_descriptor);
  }
  is_marked.clear();
}

[[maybe_unused]] const int registration =
    pthread_atfork(nullptr, nullptr, replace_sockets_in_child);

void set_mark(size_t descriptor, bool is_marked) {
  const ForkGuard fork_guard;
  Registry& registry = get_registry();
  const MutexLock lock(registry.mutex);
  if (descriptor >= registry.is_marked.size()) registry.is_marked.resize(descriptor + 1);
  registry.is_marked[descriptor] = is_marked;
}

}  // namespace

UninheritedSocket::UninheritedSocket(int descriptor) : descriptor_(descriptor) {
  set_mark(descriptor_, true);
}

UninheritedSocket::~UninheritedSocket() { set_mark(descriptor_, false); }

}  // namespace epochstore
