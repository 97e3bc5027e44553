#include "fabric/side_by_side.h"

#include <algorithm>
#include <vector>

#include "base/cores.h"
#include "base/thread.h"

// From jemalloc, in the programs that have it.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_bytes,
                                     void* new_value, size_t new_bytes);

namespace tenure::fabric {
namespace {

// The threads allocate from the caller's heap, whose pages are kept ready for such work.
void run_on_threads(std::span<const std::function<void()>> works) {
  unsigned arena = 0;
  size_t size = sizeof arena;
  const bool has_arena =
      &mallctl != nullptr && mallctl("thread.arena", &arena, &size, nullptr, 0) == 0;
  std::vector<std::thread> threads;
  for (; works.size() > 1; works = works.first(works.size() - 1)) {
    Result<std::thread> thread = start_thread([&, &work = works.back()] {
      if (has_arena) mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena);
      work();
    });
    if (!thread) break;
    threads.push_back(*std::move(thread));
  }
  pod::run_in_turn(works);
  for (std::thread& thread : threads) thread.join();
}

}  // namespace

pod::Cores cores_for_node() {
  constexpr uint32_t kMost = 8;
  return {std::clamp(available_cores() / 2, 1U, kMost), run_on_threads};
}

}  // namespace tenure::fabric
