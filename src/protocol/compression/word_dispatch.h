#pragma once

#include "protocol/compression/element_codec.h"

// Calls `operation.run<Word>()`, which is always inlined, as compiled for an instruction set.
namespace epochstore::compression {

#ifdef __x86_64__
template <typename Word>
[[gnu::target("avx2,bmi,bmi2,lzcnt,popcnt")]] auto run_with_avx2(const auto& operation) {
  return operation.template run<Word>();
}

template <typename Word>
[[gnu::target("avx512f,avx512bw,avx512dq,avx512vl,bmi,bmi2,lzcnt,popcnt")]] auto run_with_avx512(
    const auto& operation) {
  return operation.template run<Word>();
}
#endif

template <typename Word>
[[gnu::noinline]] auto run_with_baseline(const auto& operation) {
  return operation.template run<Word>();
}

template <typename Word>
auto run_for_word(const auto& operation, [[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::kAvx512) return run_with_avx512<Word>(operation);
  if (instruction_set == InstructionSet::kAvx2) return run_with_avx2<Word>(operation);
#endif
  return run_with_baseline<Word>(operation);
}

// Returns 0 or false for an invalid `word_bytes`.
auto run_operation(const auto& operation, int word_bytes, InstructionSet instruction_set)
    -> decltype(operation.template run<uint8_t>()) {
  if (word_bytes == 8) return run_for_word<uint64_t>(operation, instruction_set);
  if (word_bytes == 4) return run_for_word<uint32_t>(operation, instruction_set);
  if (word_bytes == 2) return run_for_word<uint16_t>(operation, instruction_set);
  if (word_bytes == 1) return run_for_word<uint8_t>(operation, instruction_set);
  return {};
}

}  // namespace epochstore::compression
