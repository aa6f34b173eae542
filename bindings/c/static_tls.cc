// After dlopen(), glibc allocates a library's thread-local variables at each thread's first use,
// and ends the process if that fails. A TLS descriptor makes it reserve them at load time instead,
// if its static area has room. The initial-exec model would make dlopen() fail otherwise. Only this
// file uses descriptors, since the fallback of glibc before 2.40 clobbers vector registers.

namespace {

thread_local volatile bool marker;

// With lazy binding, glibc resolves a descriptor only at its first use.
[[gnu::constructor]] void resolve_descriptor() { marker = true; }

}  // namespace
