#pragma once

namespace tenure {

// A lock for code that knows nothing of threads. Whoever runs that code on several provides it.
class Lock {
 public:
  virtual void lock() = 0;
  virtual void unlock() = 0;

 protected:
  ~Lock() = default;
};

// Holds the lock, if there is one, for as long as it lives.
class LockGuard {
 public:
  explicit LockGuard(Lock* lock) : lock_(lock) {
    if (lock_) lock_->lock();
  }
  LockGuard(const LockGuard&) = delete;
  LockGuard& operator=(const LockGuard&) = delete;
  ~LockGuard() {
    if (lock_) lock_->unlock();
  }

 private:
  Lock* const lock_;
};

}  // namespace tenure
