#include "server/api/write_batch.h"

#include <atomic>
#include <latch>
#include <utility>

#include "base/cores.h"
#include "base/thread.h"

namespace tenure::server {
namespace {

// Each holds up to 64 KiB meanwhile.
constexpr size_t kMostWrites = 256;
// Starting a thread costs as much as a few writes.
constexpr size_t kLeastWritesForThread = 32;
// With these the writes cost less than the loop's other work for them.
constexpr size_t kMostThreads = 4;

// A thread that starts late finds nothing left, and nobody waits for it.
class SharedWrites {
 public:
  explicit SharedWrites(std::vector<WriteBatch::Writer*> writers)
      : writers_(std::move(writers)), unwritten_(std::ssize(writers_)) {}

  void take_part() {
    for (size_t index = next_++; index < writers_.size(); index = next_++) {
      writers_[index]->write();
      unwritten_.count_down();
    }
  }
  void wait() const { unwritten_.wait(); }

 private:
  const std::vector<WriteBatch::Writer*> writers_;
  std::atomic<size_t> next_ = 0;
  std::latch unwritten_;
};

void write_all(std::vector<WriteBatch::Writer*> writers) {
  static const size_t cores = available_cores();
  const size_t threads = std::min({writers.size() / kLeastWritesForThread, kMostThreads, cores});
  const auto writes = std::make_shared<SharedWrites>(std::move(writers));
  for (size_t started = 1; started < threads; ++started) {
    if (!start_detached([writes] { writes->take_part(); })) break;  // Fewer will do.
  }
  writes->take_part();
  writes->wait();
}

}  // namespace

void WriteBatch::add(std::weak_ptr<Writer> writer, RpcLoop::Priority priority) {
  writers_.push_back(std::move(writer));
  if (writers_.size() == kMostWrites) return flush();
  loop_.defer([this] { flush(); }, priority);
}

void WriteBatch::flush() {
  if (writers_.empty()) return;
  std::vector<std::shared_ptr<Writer>> held;
  std::vector<Writer*> open;
  for (const std::weak_ptr<Writer>& weak : std::exchange(writers_, {})) {
    if (auto writer = weak.lock()) open.push_back(held.emplace_back(std::move(writer)).get());
  }
  write_all(std::move(open));
  for (const auto& writer : held) writer->on_written();
}

}  // namespace tenure::server
