// The library contains a private copy of the C++ runtime. Strings and vectors cross the C++ API, so
// it must still allocate as the program does, which may replace operator new. The runtime's other
// unaligned forms of new and delete call the ones below.

#include <dlfcn.h>

#include <cstdlib>
#include <new>

#include "common/memory_reserve.h"

namespace {

// Uses the reserve before it throws, since a thread's first exception needs memory itself.
void* allocate_with_malloc(size_t byte_count) {
  do {
    if (void* memory = std::malloc(byte_count)) return memory;
  } while (epochstore::release_memory_reserve(byte_count));
  throw std::bad_alloc();
}

struct Allocator {
  void* (*allocate)(size_t) = allocate_with_malloc;
  void (*deallocate)(void*) = std::free;
};

Allocator find_program_allocator() {
  void* allocate = dlsym(RTLD_DEFAULT, "_Znwm");                // operator new(size_t)
  void* deallocate = dlsym(RTLD_DEFAULT, "_ZdlPv");             // operator delete(void*)
  if (allocate == nullptr || deallocate == nullptr) return {};  // The program has no C++ runtime.
  return {reinterpret_cast<void* (*)(size_t)>(allocate),
          reinterpret_cast<void (*)(void*)>(deallocate)};
}

const Allocator& get_allocator() {
  static const Allocator allocator = find_program_allocator();
  return allocator;
}

}  // namespace

void* operator new(size_t byte_count) {
  while (true) {
    try {
      return get_allocator().allocate(byte_count);
    } catch (const std::bad_alloc&) {
      if (!epochstore::release_memory_reserve(byte_count)) throw;
    }
  }
}

void operator delete(void* memory) noexcept { get_allocator().deallocate(memory); }
