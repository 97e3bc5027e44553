#pragma once

#include <atomic>
#include <cstddef>
#include <memory>

namespace tenure::server {

// A limit on something that any thread may take and give back.
class Budget {
 public:
  struct GiveBack {
    size_t amount;
    void operator()(Budget* budget) const { budget->used_ -= amount; }
  };
  using Share = std::unique_ptr<Budget, GiveBack>;

  explicit Budget(size_t limit) : limit_(limit) {}

  // Null if that would pass the limit.
  Share take(size_t amount = 1) {
    const bool fits = (used_ += amount) <= limit_;
    Share share(this, GiveBack{amount});
    if (!fits) share.reset();
    return share;
  }
  size_t used() const { return used_; }

 private:
  const size_t limit_;
  std::atomic<size_t> used_ = 0;
};

}  // namespace tenure::server
