#pragma once

#include <atomic>
#include <cstdint>

namespace tenure::fabric {

// A number that one thread changes, and that any thread or program may read meanwhile.
class Counter {
 public:
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }
  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add(uint64_t amount = 1) { set(get() + amount); }
  void raise_to(uint64_t value) {
    if (value > get()) set(value);
  }

 private:
  std::atomic<uint64_t> value_{0};
};

}  // namespace tenure::fabric
