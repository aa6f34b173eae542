#include "runtime/thread.h"

#include <link.h>

#include <csignal>
#include <exception>
#include <memory>
#include <span>
#include <utility>

#include "common/error.h"
#include "runtime/fork_guard.h"
#include "runtime/network/tls_session.h"

namespace epochstore {
namespace {

constexpr size_t kUsableStackBytes = size_t{8} << 20;

// glibc takes every module's thread-local data, such as OpenMP threadprivate arrays, out of each
// new thread's stack.
size_t get_thread_local_bytes() {
  const ForkGuard guard;  // glibc does not reset the lock of dl_iterate_phdr() in a child.
  size_t total_bytes = 0;
  ::dl_iterate_phdr(
      [](dl_phdr_info* module, size_t, void* sum) {
        for (const auto& header : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
          if (header.p_type == PT_TLS)
            *static_cast<size_t*>(sum) += header.p_memsz + header.p_align;
        }
        return 0;
      },
      &total_bytes);
  return total_bytes;
}

void* run_body(void* body) {
  // After dlopen(), glibc allocates a thread's exception state at its first use, and exits if that
  // fails. That use must not be a std::bad_alloc.
  [[maybe_unused]] const volatile int exception_count = std::uncaught_exceptions();
  (*std::unique_ptr<Callback<>>(static_cast<Callback<>*>(body)))();
  TlsSession::release_thread_state();
  return nullptr;
}

}  // namespace

Status Thread::start(Callback<> body) {
  EPOCHSTORE_CHECK(!is_started());
  auto* const argument = new Callback<>(std::move(body));
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, kUsableStackBytes + get_thread_local_bytes());
  // A new thread inherits its creator's signal mask.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const int error_number = ::pthread_create(&handle_.emplace(), &attributes, run_body, argument);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  ::pthread_attr_destroy(&attributes);
  if (error_number == 0) return {};
  handle_.reset();
  delete argument;
  return make_system_error(error_number, "start a thread (check `ulimit -u` and `ulimit -v`)");
}

Thread::~Thread() {
  if (handle_) ::pthread_join(*handle_, nullptr);
}

void Thread::detach() { ::pthread_detach(*std::exchange(handle_, std::nullopt)); }

}  // namespace epochstore
