#pragma once

#include <atomic>
#include <mutex>
#include <vector>

namespace tenure::fabric {

// Hands tasks from any thread to one, in order. Looking for tasks when there are none is free.
template <typename Task>
class TaskQueue {
 public:
  explicit TaskQueue(size_t capacity) : capacity_(capacity) {}

  // False if it is full or closed.
  bool push(Task task) {
    const std::lock_guard lock(mutex_);
    if (closed_ || tasks_.size() >= capacity_) return false;
    tasks_.push_back(std::move(task));
    any_.store(true, std::memory_order_release);
    return true;
  }

  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }

  // Only the one thread may call these.
  bool empty() const { return next_ == taken_.size() && !any_.load(std::memory_order_acquire); }
  Task pop() {
    if (next_ == taken_.size()) {
      taken_.clear();
      next_ = 0;
      const std::lock_guard lock(mutex_);
      taken_.swap(tasks_);
      any_.store(false, std::memory_order_relaxed);
    }
    return std::move(taken_.at(next_++));
  }

 private:
  const size_t capacity_;
  std::mutex mutex_;
  std::vector<Task> tasks_;
  bool closed_ = false;
  std::atomic<bool> any_ = false;

  std::vector<Task> taken_;
  size_t next_ = 0;
};

}  // namespace tenure::fabric
