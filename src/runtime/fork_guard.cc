#include "runtime/fork_guard.h"

#include <pthread.h>

namespace epochstore {
namespace {

pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;

void reset_lock_in_child() {
  // ThreadSanitizer needs the unlock. glibc needs the reset, since the owner's thread id is new.
  pthread_rwlock_unlock(&fork_lock);
  fork_lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
}

// At load time, because a fork() that has already begun would not run the handlers.
[[maybe_unused]] const int registration =
    pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                   [] { pthread_rwlock_unlock(&fork_lock); }, reset_lock_in_child);

}  // namespace

ForkGuard::ForkGuard() { pthread_rwlock_rdlock(&fork_lock); }
ForkGuard::~ForkGuard() { pthread_rwlock_unlock(&fork_lock); }

}  // namespace epochstore
