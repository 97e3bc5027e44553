#include "fabric/disk/read_thread.h"

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>

#include "base/clock.h"

namespace tenure::disk {

// It outlives the ReadThread if the thread is stuck.
struct ReadThread::Shared {
  static constexpr size_t kMostReads = 64;
  // For a sender that has to ask again.
  static constexpr Duration kKeptFor = 1s;
  // Some file systems cannot say what is cached, and then most reads take far less than this.
  static constexpr Duration kMoment = 200us;

  struct Read {
    memory::Address from;
    Bytes bytes;
    Instant asked_at;
    Instant done_at = kNever;
    memory::Access access{};
  };

  explicit Shared(const Site& site) : logs(site) {}

  void run() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::unique_lock lock(mutex);
    while (!stopping) {
      const auto next = std::ranges::find(reads, kNever, &Read::done_at);
      if (next == reads.end()) {
        changed.wait(lock);
        continue;
      }
      // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it may leave the queue.
      const std::shared_ptr<Read> read = *next;
      reading_since = clock_now();
      lock.unlock();
      const memory::Access access = logs.read(read->from, read->bytes);
      lock.lock();
      reading_since = kNever;
      read->access = access;
      read->done_at = clock_now();
      changed.notify_all();
    }
  }

  std::shared_ptr<Read> find(memory::Address from, uint64_t length) {
    std::erase_if(reads, [oldest = clock_now() - kKeptFor](const auto& read) {
      return read->done_at < oldest;
    });
    const auto found = std::ranges::find_if(reads, [&](const auto& read) {
      return read->from.space == from.space && read->from.offset == from.offset &&
             read->bytes.size() == length;
    });
    return found == reads.end() ? nullptr : *found;
  }

  std::shared_ptr<Read> ask(std::unique_lock<std::mutex>& lock, memory::Address from,
                            uint64_t length) {
    if (reads.size() == kMostReads) reads.pop_front();
    auto read = std::make_shared<Read>(Read{from, Bytes(length, '\0'), clock_now()});
    reads.push_back(read);
    changed.notify_all();
    if (reading_since == kNever) {
      changed.wait_for(lock, kMoment, [&] { return read->done_at != kNever; });
    }
    return read;
  }

  LogReader logs;

  std::mutex mutex;  // For all that follows. Never held while the disk is waited for.
  std::condition_variable changed;
  bool stopping = false;
  std::deque<std::shared_ptr<Read>> reads;
  Instant reading_since = kNever;
};

ReadThread::ReadThread(const Site& site)
    : shared_(std::make_shared<Shared>(site)), thread_(&Shared::run, shared_) {}

ReadThread::~ReadThread() {
  std::unique_lock lock(shared_->mutex);
  shared_->stopping = true;
  shared_->changed.notify_all();
  const bool is_free =
      shared_->changed.wait_for(lock, kPatience, [&] { return shared_->reading_since == kNever; });
  lock.unlock();
  is_free ? thread_.join() : thread_.detach();
}

memory::Access ReadThread::read(memory::Address from, std::span<char> into) {
  const bool was_cached = shared_->logs.read_cached(from, into);
  std::unique_lock lock(shared_->mutex);
  std::shared_ptr<Shared::Read> read = shared_->find(from, into.size());
  if (was_cached) {
    std::erase(shared_->reads, read);
    return memory::Access::kDone;
  }
  if (!read) read = shared_->ask(lock, from, into.size());
  if (read->done_at != kNever) {
    std::erase(shared_->reads, read);
    std::ranges::copy(read->bytes, into.begin());
    return read->access;
  }
  const Duration waited = clock_now() - std::min(read->asked_at, shared_->reading_since);
  if (waited < kLongestStall) return memory::Access::kBusy;
  return waited < kPatience ? memory::Access::kNotYet : memory::Access::kUnreadable;
}

void ReadThread::forget(memory::Address from, uint64_t length) {
  const std::lock_guard lock(shared_->mutex);
  std::erase_if(shared_->reads, [&](const auto& read) {
    return read->from.space == from.space && read->from.offset < from.offset + length &&
           from.offset < read->from.offset + read->bytes.size();
  });
}

void ReadThread::forget_all() {
  shared_->logs.reopen();
  const std::lock_guard lock(shared_->mutex);
  shared_->reads.clear();
}

}  // namespace tenure::disk
