#include "fabric/exit_word.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "fabric/shared_file.h"

namespace tenure::fabric {
namespace {

struct ExitRecord {
  pthread_mutex_t mutex;
  uint32_t incarnation;
  uint32_t has_stopped;
};

}  // namespace

// Each run makes a new file and renames it, so that no reader finds half of one run's record.
Result<std::unique_ptr<ExitWord>> ExitWord::hold(const std::filesystem::path& file,
                                                 uint32_t incarnation) {
  const std::filesystem::path fresh = file.string() + ".new";
  ::unlink(fresh.c_str());
  Result<Mapping> mapping = map_whole(fresh, sizeof(ExitRecord), IfMissing::kCreate);
  if (!mapping) return tl::unexpected(mapping.error());
  auto& record = mapping->as<ExitRecord>();
  record.incarnation = incarnation;

  pthread_mutexattr_t robust;
  ::pthread_mutexattr_init(&robust);
  ::pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  const bool is_held =
      ::pthread_mutex_init(&record.mutex, &robust) == 0 && ::pthread_mutex_lock(&record.mutex) == 0;
  ::pthread_mutexattr_destroy(&robust);
  if (!is_held) return fail("this kernel has no robust mutexes");

  std::unique_ptr<ExitWord> word(new ExitWord(std::move(*mapping)));
  if (::rename(fresh.c_str(), file.c_str()) != 0) {
    return fail("cannot make {}: {}", file.string(), last_error());
  }
  return word;
}

ExitWord::~ExitWord() {
  auto& record = mapping_.as<ExitRecord>();
  std::atomic_ref(record.has_stopped).store(1);
  ::pthread_mutex_unlock(&record.mutex);
}

uint32_t ExitWord::read(const std::filesystem::path& file) {
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  ExitRecord record{};
  if (!opened || ::read(opened.get(), &record, sizeof(record)) != sizeof(record)) return 0;
  const bool has_ended =
      record.has_stopped != 0 || (record.mutex.__data.__lock & FUTEX_OWNER_DIED) != 0;
  return has_ended ? record.incarnation : 0;
}

// It waits on the mutex's futex, and never tries to take the mutex. When a thread ends during such
// a try, the kernel marks the mutex if the holder has the same id, as it may in another PID
// namespace.
bool ExitWord::await(const std::filesystem::path& file) {
  const Result<Mapping> mapping = map_whole(file, sizeof(ExitRecord), IfMissing::kFail);
  if (!mapping) return false;
  auto& record = mapping->as<ExitRecord>();
  if (std::atomic_ref(record.has_stopped) != 0) return false;
  int& futex = record.mutex.__data.__lock;
  const std::atomic_ref word(futex);
  for (int seen = word; (seen & FUTEX_TID_MASK) != 0; seen = word) {
    const int awaited = static_cast<int>(seen | FUTEX_WAITERS);
    if (!word.compare_exchange_strong(seen, awaited)) continue;
    const bool has_failed = ::syscall(SYS_futex, &futex, FUTEX_WAIT, awaited, nullptr) != 0;
    if (has_failed && errno != EAGAIN && errno != EINTR) return false;
  }
  // The kernel wakes only one.
  ::syscall(SYS_futex, &futex, FUTEX_WAKE, INT_MAX);
  std::atomic_ref(record.has_stopped).store(1);
  return true;
}

}  // namespace tenure::fabric
