// Replaces the global allocation functions. One source file of an executable includes it.
#pragma once

#include <new>

#include "runtime/small_block_cache.h"

// The sanitizers replace these themselves. The array and nothrow forms call them.
#ifndef EPOCHSTORE_HAS_SANITIZERS
// NOLINTBEGIN(misc-definitions-in-headers): replacements must not be inline.
void* operator new(size_t byte_count) {
  void* const block = epochstore::SmallBlockCache::allocate_block(byte_count);
  return block != nullptr ? block : throw std::bad_alloc();
}

void operator delete(void* block) noexcept { epochstore::SmallBlockCache::free_block(block); }

void operator delete(void* block, size_t byte_count) noexcept {
  epochstore::SmallBlockCache::free_block(block, byte_count);
}
// NOLINTEND(misc-definitions-in-headers)
#endif
