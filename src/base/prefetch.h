#pragma once

namespace tenure {

// Begins to fetch the cache line at this address, which need not be valid. GCC takes a function
// that only calls __builtin_prefetch for one without effects, and drops the calls to it. The empty
// assembly is an effect that it must keep.
inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// The same for the place of a key in one of Abseil's hash tables.
[[gnu::flatten]] inline void prefetch(const auto& table, const auto& key) {
  table.prefetch(key);
  asm volatile("");
}

}  // namespace tenure
