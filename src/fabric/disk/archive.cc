#include "fabric/disk/archive.h"

#include <condition_variable>
#include <csignal>
#include <deque>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "base/priority.h"
#include "fabric/disk/apart.h"
#include "fabric/disk/inventory.h"
#include "fabric/disk/log_files.h"

namespace tenure::disk {
namespace {

using memory::Access;
using memory::ArchiveState;

// Twice the longest read.
constexpr size_t kMostCachedBlocks = 2 * memory::kMaxOpBytes / kArchiveBlockBytes;
// The scrub is to check the archive, and not the cache.
constexpr Duration kCachedFor = 30s;
constexpr Duration kProbePause = 1s;
// A copy that takes longer is reported.
constexpr Duration kLongestCopy = 60s;
// Between two listings of the files. A long one earns this many times its length.
constexpr Duration kListingPause = 5s;
constexpr int kPausePerListing = 100;

// A chunk with a hole, a bad sector or a block that the archive has lost stays where it is until
// the scrub has filled it. Otherwise its zeros could take the place of an earlier incarnation's
// good file.
Result<Archive::Outcome> copy_chunk(const Site& site, LogOffset chunk, const Ranges& archived) {
  const LogPart part = LogPart::at(chunk.space, chunk.offset);
  const std::filesystem::path path = log_path(site.dir, part);
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return Archive::Outcome{.next = part.end()};
  }
  const Result<File> log = File::open(path, O_RDONLY);
  if (!log) return tl::unexpected(log.error());
  const auto seek = [&](uint64_t offset, int what) -> uint64_t {
    const off_t found = ::lseek(log->descriptor().get(), part.in_file(offset), what);
    if (found < 0) return errno == ENXIO && what == SEEK_DATA ? part.end() : offset;
    return part.first + (found - kLogStart);
  };
  const uint64_t end = chunk.offset + kArchiveChunkBytes;
  const Archive::Outcome skipped{.next = std::max(end, seek(end, SEEK_DATA))};
  for (const Range& local : Ranges(Range(chunk.offset, end)) - archived) {
    if (seek(local.lower(), SEEK_HOLE) < local.upper()) return skipped;
  }
  Result<Bytes> bytes = log->read(part.in_file(chunk.offset), kArchiveChunkBytes);
  if (!bytes || bytes->size() < kArchiveChunkBytes) return skipped;

  for (uint64_t at = chunk.offset; at < end; at += kArchiveBlockBytes) {
    const Ranges parts = archived & Range(at, at + kArchiveBlockBytes);
    if (parts.empty()) continue;
    const auto block = read_block(site, {chunk.space, at});
    if (!block || !*block) return skipped;
    for (const Range& some : parts) {
      (*block)->copy(bytes->data() + (some.lower() - chunk.offset), length(some),
                     some.lower() - at);
    }
  }
  TENURE_DISK_TRY(write_chunk(site, chunk, *bytes));
  return Archive::Outcome{.copied = true, .next = end};
}

}  // namespace

// It outlives the Archive if a thread is stuck.
struct Archive::Shared {
  using Lock = std::unique_lock<std::mutex>;

  struct Block {
    Instant asked_at;
    bool loaded = false;
    Bytes bytes;  // Empty if it could not be read.
  };
  struct Copy {
    LogOffset chunk;
    Ranges archived;
  };

  void run(void (Shared::*step)(Lock&), bool is_waited_for) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    if (!is_waited_for) make_thread_background();
    Lock lock(mutex);
    while (!stopping) (this->*step)(lock);
    ++threads_ended;
    changed.notify_all();
  }

  // All that touches the archive goes through here.
  template <typename Work>
  static std::invoke_result_t<Work> visit(Lock& lock, Work work) {
    std::invoke_result_t<Work> result;
    lock.unlock();
    run_apart([&] { result = work(); });
    lock.lock();
    return result;
  }

  // Between reads it probes: it tries what last failed, or else looks for the archive.
  void read_next(Lock& lock) {
    std::shared_ptr<Block> wanted;
    std::optional<LogOffset> at = unreadable;
    if (!queue.empty() && clock_now() < probe_at) {
      std::tie(at, wanted) = std::move(queue.front());
      queue.pop_front();
    }
    auto block = read_or_find(lock, at);
    // Counted from its end, or a slow probe would leave no time for reads.
    if (!wanted) probe_at = clock_now() + kProbePause;
    if (at && block && !*block) inventory.note_loss(*at);
    if (wanted) wanted->loaded = true;
    if (wanted && block) wanted->bytes = std::move(*block).value_or(Bytes(kArchiveBlockBytes, 0));
    if (!block || at == unreadable) {
      unreadable = block ? std::nullopt : at;
      unreadable_since = unreadable ? std::min(unreadable_since, clock_now()) : kNever;
      read_trouble = block ? "" : block.error();
    }
    report(lock);
    std::erase_if(cache, [now = clock_now()](const auto& entry) {
      const Block& cached = *entry.second;
      const Duration life = cached.bytes.empty() ? kProbePause : kCachedFor;
      return cached.loaded && now - cached.asked_at > life;
    });
    changed.wait_for(lock, kProbePause, [&] { return stopping || !queue.empty(); });
  }

  Result<std::optional<Bytes>> read_or_find(Lock& lock, std::optional<LogOffset> at) {
    const bool may_create = !in_use;
    const bool is_damaged = at && inventory.is_damaged(*at);
    const bool has_lasted =
        at && at == unreadable && unreadable_since <= clock_now() - site.bad_after;
    reading_since = clock_now();
    auto block = visit(lock, [&] {
      auto first = at ? read_block(site, *at)
                      : find_archive(site, may_create).map([] { return std::optional<Bytes>(); });
      if (first || !(is_damaged || has_lasted) || !is_seen_to_work(site)) return first;
      return decltype(first)(read_block(site, *at).value_or(std::nullopt));
    });
    reading_since = kNever;
    return block;
  }

  void list_files(Lock& lock) {
    const uint64_t version = inventory.version();
    const Instant began = clock_now();
    Holdings known = inventory.is_in_doubt() ? Holdings() : inventory.files();
    Result<Holdings> listed = visit(lock, [&] { return list_chunks(site, std::move(known)); });
    list_at = clock_now() + std::max(kListingPause, (clock_now() - began) * kPausePerListing);
    if (listed) {
      inventory.take_listing(std::move(*listed), version);
    } else if (!inventory.is_in_doubt()) {
      inventory.doubt();
    }
  }

  void copy_next(Lock& lock) {
    if (state().first != ArchiveState::kUnreachable &&
        (inventory.is_in_doubt() || clock_now() >= list_at)) {
      list_files(lock);
    }
    // It also wakes to report the other thread, should that be stuck.
    changed.wait_for(lock, kProbePause, [&] { return stopping || copy; });
    if (copy && !stopping) {
      const Copy begun = *std::exchange(copy, std::nullopt);
      const LogOffset chunk = begun.chunk;
      copying_since = clock_now();
      const Result<Outcome> result = visit(lock, [&, is_first = !in_use]() -> Result<Outcome> {
        // It may come before the other thread's first probe, which makes the folder.
        if (is_first) TENURE_DISK_TRY(find_archive(site, /*may_create=*/true));
        return copy_chunk(site, chunk, begun.archived);
      });
      copying_since = kNever;
      outcome = result.value_or(Outcome{.next = memory::kMaxLogBytes});
      if (!result || result->copied) write_trouble = result ? "" : result.error();
      if (outcome->copied) {
        in_use = true;
        inventory.note_copy(chunk);
        cache.erase(cache.lower_bound(chunk),
                    cache.lower_bound({chunk.space, chunk.offset + kArchiveChunkBytes}));
      }
    }
    report(lock);
    wake_host(lock);
  }

  void report(Lock& lock) {
    if (std::exchange(reported, state().first) == state().first) return;
    // Storage that comes back may be an older copy of itself.
    if (reported == ArchiveState::kUnreachable) inventory.doubt();
    wake_host(lock);
  }

  void wake_host(Lock& lock) {
    lock.unlock();
    {
      const std::lock_guard guard(wake_mutex);
      if (wake) wake();
    }
    lock.lock();
  }

  std::pair<ArchiveState, std::string_view> state() const {
    const Instant now = clock_now();
    if (!read_trouble.empty()) return {ArchiveState::kUnreachable, read_trouble};
    if (reading_since < now - kPatience) return {ArchiveState::kUnreachable, "a read is overdue"};
    if (!write_trouble.empty()) return {ArchiveState::kUnwritable, write_trouble};
    if (copying_since < now - kLongestCopy)
      return {ArchiveState::kUnwritable, "a write is overdue"};
    return {ArchiveState::kWorking, ""};
  }

  Access load(LogOffset from, uint64_t length) {
    Access access = Access::kDone;
    const uint64_t end = from.offset + length;
    for (from.offset -= from.offset % kArchiveBlockBytes; from.offset < end;
         from.offset += kArchiveBlockBytes) {
      if (!cache.contains(from) && !ask_for(from)) return Access::kUnreachable;
      const Block& block = *cache[from];
      if (!block.bytes.empty()) continue;
      if (block.loaded || reading_since < clock_now() - kLongestRead) {
        access = Access::kUnreachable;
      } else if (access == Access::kDone) {
        access = Access::kNotYet;
      }
    }
    return access;
  }

  bool ask_for(LogOffset at) {
    if (queue.size() == kMostCachedBlocks) return false;
    if (cache.size() == kMostCachedBlocks) {
      cache.erase(std::ranges::min_element(cache, {},
                                           [](const auto& any) { return any.second->asked_at; }));
    }
    queue.emplace_back(at, cache[at] = std::make_shared<Block>(Block{clock_now()}));
    changed.notify_all();
    return true;
  }

  Site site;
  std::mutex wake_mutex;
  std::function<void()> wake;

  std::mutex mutex;  // For all that follows. Never held while the archive is waited for.
  std::condition_variable changed;
  bool stopping = false;
  size_t threads_ended = 0;
  bool in_use = false;
  ArchiveState reported = ArchiveState::kWorking;

  std::map<LogOffset, std::shared_ptr<Block>> cache;
  std::deque<std::pair<LogOffset, std::shared_ptr<Block>>> queue;
  Instant reading_since = kNever;
  Instant probe_at = kLongAgo;
  std::optional<LogOffset> unreadable;
  Instant unreadable_since = kNever;
  std::string read_trouble;

  std::optional<Copy> copy;
  std::optional<Outcome> outcome;
  Instant copying_since = kNever;
  std::string write_trouble;

  Inventory inventory;
  Instant list_at = kLongAgo;
};

Archive::Archive(const Site& site, bool in_use, std::function<void()> wake)
    : shared_(std::make_shared<Shared>()) {
  shared_->site = site;
  shared_->in_use = in_use;
  shared_->wake = std::move(wake);
  threads_ = {std::thread(&Shared::run, shared_, &Shared::read_next, /*is_waited_for=*/true),
              std::thread(&Shared::run, shared_, &Shared::copy_next, /*is_waited_for=*/false)};
}

Archive::~Archive() {
  {
    const std::lock_guard guard(shared_->wake_mutex);
    shared_->wake = nullptr;
  }
  Shared::Lock lock(shared_->mutex);
  shared_->stopping = true;
  shared_->changed.notify_all();
  const bool ended = shared_->changed.wait_for(
      lock, kPatience, [&] { return shared_->threads_ended == threads_.size(); });
  lock.unlock();
  for (std::thread& thread : threads_) ended ? thread.join() : thread.detach();
}

Access Archive::load(LogOffset from, uint64_t length) {
  const std::lock_guard lock(shared_->mutex);
  return shared_->load(from, length);
}

Access Archive::read(LogOffset from, std::span<char> into) {
  const std::lock_guard lock(shared_->mutex);
  while (!into.empty()) {
    if (const Access access = shared_->load(from, 1); access != Access::kDone) return access;
    const uint64_t within = from.offset % kArchiveBlockBytes;
    const Bytes& block = shared_->cache[{from.space, from.offset - within}]->bytes;
    const uint64_t count = block.copy(into.data(), into.size(), within);
    into = into.subspan(count);
    from.offset += count;
  }
  return Access::kDone;
}

void Archive::begin_copy(LogOffset chunk, Ranges archived) {
  const std::lock_guard lock(shared_->mutex);
  shared_->copy = {chunk, std::move(archived)};
  shared_->changed.notify_all();
}

std::optional<Archive::Outcome> Archive::take_outcome() {
  const std::lock_guard lock(shared_->mutex);
  return std::exchange(shared_->outcome, std::nullopt);
}

uint64_t Archive::inventory() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->inventory.version();
}

std::optional<Ranges> Archive::lacking(memory::Space space, const Ranges& wanted) const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->inventory.lacking(space, wanted);
}

ArchiveState Archive::state() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->state().first;
}

std::string Archive::trouble() const {
  const std::lock_guard lock(shared_->mutex);
  return std::string(shared_->state().second);
}

}  // namespace tenure::disk
