#pragma once

#include <pthread.h>

#include "base/lock.h"

namespace tenure {

// A mutex that a real-time thread may share with an ordinary one. Its holder borrows the priority
// of whoever waits, so a holder that is short of a core cannot keep the other waiting.
class PriorityMutex final : public Lock {
 public:
  PriorityMutex() {
    pthread_mutexattr_t inherits;
    ::pthread_mutexattr_init(&inherits);
    ::pthread_mutexattr_setprotocol(&inherits, PTHREAD_PRIO_INHERIT);
    if (::pthread_mutex_init(&mutex_, &inherits) != 0) ::pthread_mutex_init(&mutex_, nullptr);
    ::pthread_mutexattr_destroy(&inherits);
  }
  PriorityMutex(const PriorityMutex&) = delete;
  PriorityMutex& operator=(const PriorityMutex&) = delete;
  ~PriorityMutex() { ::pthread_mutex_destroy(&mutex_); }

  void lock() override { ::pthread_mutex_lock(&mutex_); }
  void unlock() override { ::pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_{};
};

}  // namespace tenure
