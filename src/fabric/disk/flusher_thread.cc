#include "fabric/disk/flusher_thread.h"

#include <csignal>

#include "base/clock.h"
#include "base/priority.h"

namespace tenure::disk {
namespace {

// How long a change may stay only in the witness, and how often a failing disk is tried again.
constexpr Duration kSavePause = 250ms;
constexpr Duration kMeasurePause = 1s;

// A leader answers a commit with its next record, which would just miss the next commit and have to
// sit through two. So after a slow commit the next one waits for a small share of that time.
Duration time_to_gather(Duration last_commit) {
  const Duration share = std::min<Duration>(last_commit / 32, 100ms);
  return share < 2ms ? 0ns : share;
}

}  // namespace

FlusherThread::FlusherThread(Flusher& flusher, const Witness& witness,
                             memory::Durability durability, std::function<void()> wake)
    : flusher_(flusher), witness_(witness), durability_(durability), wake_(std::move(wake)) {
  note(flusher_.save());
  thread_ = std::thread([this] { run(); });
}

Result<> FlusherThread::stop() {
  if (!thread_.joinable()) return {};
  ring(stopping_);
  thread_.join();
  // If this fails, the witness has the rest, and the files do not claim a clean stop.
  return flusher_.stop();
}

memory::DiskState FlusherThread::disk() const {
  const std::lock_guard lock(mutex_);
  return disk_;
}

void FlusherThread::measure() {
  const memory::DiskState disk = flusher_.measure(clock_now());
  const std::lock_guard lock(mutex_);
  disk_ = disk;
}

std::string FlusherThread::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void FlusherThread::ring(bool& reason) {
  std::unique_lock lock(mutex_);
  if (std::exchange(reason, true)) return;
  lock.unlock();
  doorbell_.notify_one();
}

void FlusherThread::run() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  // Its work comes at the tick, when leaders need the cores.
  if (durability_ == memory::Durability::kMemory) make_thread_background();
  for (Instant measure_at = kLongAgo; wait_for_work();) {
    if (clock_now() >= measure_at) {
      measure();
      measure_at = clock_now() + kMeasurePause;
    }
    const memory::Mark goal = witness_.written();
    const Instant began = clock_now();
    do {
      const memory::Mark before = flusher_.synced();
      const bool changed = note(flusher_.save());
      const bool synced = durability_ == memory::Durability::kDisk && flusher_.synced() != before;
      if (changed || synced) wake_();
      if (!failing() && note(flusher_.compact())) wake_();
    } while (!failing() && witness_.saved() < goal);
    if (durability_ == memory::Durability::kDisk) {
      std::this_thread::sleep_for(time_to_gather(clock_now() - began));
    }
  }
}

bool FlusherThread::wait_for_work() {
  std::unique_lock lock(mutex_);
  doorbell_.wait_for(lock, kSavePause, [&] { return stopping_ || (hurried_ && !failing()); });
  hurried_ = false;
  return !stopping_;
}

// Returns whether the disk has begun or ceased to fail.
bool FlusherThread::note(const Result<>& result) {
  const bool fails = !result;
  if (!fails && !failing()) return false;
  const std::lock_guard lock(mutex_);
  trouble_ = fails ? result.error() : "";
  return failing_.exchange(fails, std::memory_order_acq_rel) != fails;
}

}  // namespace tenure::disk
