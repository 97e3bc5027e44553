#include "disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace block {
namespace {

constexpr int64_t kThreads = 16;  // So many syncs are under way at a time.
constexpr std::chrono::microseconds kWorkWorthAThread{200};

// A folder's name lasts only once its parent is synced. An earlier run may have made any of them,
// and ended before that. One that the daemon may not open, or not change, is not of its making.
void make_folder(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  for (auto made = std::filesystem::canonical(folder); made.has_relative_path();) {
    made = made.parent_path();
    if (access(made.c_str(), R_OK | W_OK) != 0) continue;
    const int parent = open(made.c_str(), O_RDONLY | O_CLOEXEC);
    // EINVAL: that file system has nothing to sync.
    if ((fsync(parent) != 0 && errno != EINVAL) || close(parent) != 0)
      throw std::runtime_error("cannot sync " + made.string());
  }
}

}  // namespace

Disk::Disk(const Config& config, const std::filesystem::path& folder)
    : bell_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  make_folder(folder);
  const int lock = open(folder.c_str(), O_RDONLY | O_CLOEXEC);
  if (flock(lock, LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error("cannot lock " + folder.string() +
                             ". Give each daemon its own folder");
  }
  // The last run may have ended between a renaming and its sync.
  if (fsync(lock) != 0) throw std::runtime_error("cannot sync " + folder.string());
  for (const Volume& volume : config.volumes) lanes_.emplace_back(Copy(config, volume, folder));
  for (int thread = 0; thread < kThreads; ++thread)
    std::thread(&Disk::work, this, std::ref(usual_)).detach();
  std::thread(&Disk::work, this, std::ref(deletions_)).detach();
}

void Disk::begin(const tenure_action& job) {
  if (job.shard >= lanes_.size()) {
    return spdlog::warn(
        "this server is a home of volume {}, which its configuration lacks. Add it, and start this "
        "daemon again",
        job.shard);
  }
  Lane& lane = lanes_[job.shard];
  const std::lock_guard lock(mutex_);
  lane.jobs.push_back(job);
  if (lane.jobs.size() == 1) make_ready(lane);
}

void Disk::make_ready(Lane& lane) {
  const tenure_action& job = lane.jobs.front();
  if (job.kind != TENURE_DO_ERASE || job.stamp.token != 0) return usual_.ready.push_back(&lane);
  deletions_.ready.push_back(&lane);
  deletions_.has_work.notify_one();
}

// One thread gets through quick jobs sooner than others can be woken for them. If it meets one that
// hangs, the next call wakes another.
void Disk::wake_threads() {
  std::unique_lock lock(mutex_);
  const int64_t ready = std::ssize(usual_.ready);
  const int64_t worth_waking = 1 + ready * usual_job_ / kWorkWorthAThread;
  lock.unlock();
  for (auto left = std::min({ready, worth_waking, kThreads}); left > 0; --left)
    usual_.has_work.notify_one();
}

std::vector<Disk::Done> Disk::take_done() {
  const std::lock_guard lock(mutex_);
  return std::exchange(done_, {});
}

void Disk::work(Queue& queue) {
  for (std::unique_lock lock(mutex_);;) {
    queue.has_work.wait(lock, [&] { return !queue.ready.empty(); });
    Lane& lane = *queue.ready.front();
    queue.ready.pop_front();
    const tenure_action job = lane.jobs.front();
    lock.unlock();
    std::optional<Copy::Result> result;
    const auto began = std::chrono::steady_clock::now();
    try {
      result = lane.copy.carry_out(job);
    } catch (const std::exception& error) {
      spdlog::error("volume {} has no copy here until this daemon is started again, since {}",
                    job.shard, error.what());
    }
    const auto took = std::chrono::steady_clock::now() - began;
    lock.lock();
    if (&queue == &usual_) usual_job_ += (took - usual_job_) / 8;
    if (!result) continue;
    lane.jobs.pop_front();
    if (!lane.jobs.empty()) make_ready(lane);
    done_.push_back({job.id, std::move(*result)});
    if (done_.size() > 1) continue;
    lock.unlock();
    eventfd_write(bell_, 1);
    lock.lock();
  }
}

}  // namespace block
