#include "server/daemon/heap.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <span>
#include <tuple>
#include <utility>

#include "base/priority.h"
#include "base/thread.h"
#include "base/time.h"

// The sanitizers bring allocators of their own.
#pragma weak mallctl

// jemalloc keeps what one epoch has freed for the next, and gives back by degrees what stays unused
// for 10 s. These settings keep a thousand small programs small: see journal/flat-memory.md.
// NOLINTNEXTLINE(readability-identifier-naming): jemalloc looks for this name.
const char* malloc_conf = "narenas:2,tcache_max:1024,oversize_threshold:0";

namespace tenure::server {
namespace {

// jemalloc maps ever larger pieces, from 2 MiB on. It has used 77 MiB when they reach this size.
// The last process of a usual pod stays below that. Where a virtual machine's host takes free
// memory back, one fresh huge page holds it up for 10 ms or more: see
// journal/real-machines-redesign.md.
constexpr size_t kLeastHugePiece = 16 << 20;
// In a large pod every leader outgrows that in a mass failover, and in small pages it would miss
// its epoch. The heap has used 11 MiB when the pieces reach this size.
constexpr size_t kLeastHugePieceInLargePod = 4 << 20;

size_t least_huge_piece = kLeastHugePiece;
extent_hooks_t* plain_hooks = nullptr;
// jemalloc prefers the free pages that it mapped first, so these are used before any later ones.
std::span<char> warm_pages;

// Gives back only what lies outside the warm pages. To return true tells jemalloc that some pages
// are still there, so that it does not take them for zeros.
bool purge(extent_hooks_t*, void* piece, size_t, size_t offset, size_t length, unsigned) {
  char* const first = static_cast<char*>(piece) + offset;
  char* const end = first + length;
  char* const kept = std::clamp(warm_pages.data(), first, end);
  char* const kept_end = std::clamp(warm_pages.data() + warm_pages.size(), first, end);
  const auto give_back = [](char* from, char* to) {
    return from == to || ::madvise(from, to - from, MADV_DONTNEED) == 0;
  };
  return !give_back(first, kept) || !give_back(kept_end, end) || kept != kept_end;
}

// It changes no byte, so the pages may be in use meanwhile. Many processes may start on one machine
// at once, so it takes its time.
void touch(std::span<char> pages) {
  constexpr size_t kBytesAtOnce = 128 << 10;
  make_thread_background();
  for (size_t done = 0; done < pages.size(); done += kBytesAtOnce) {
    ::madvise(&pages[done], std::min(kBytesAtOnce, pages.size() - done), MADV_POPULATE_WRITE);
    std::this_thread::sleep_for(2ms);
  }
}

void* map_piece(extent_hooks_t*, void* wanted, size_t size, size_t alignment, bool* zero,
                bool* commit, unsigned arena) {
  void* piece = plain_hooks->alloc(plain_hooks, wanted, size, alignment, zero, commit, arena);
  if (piece != nullptr && size >= least_huge_piece) ::madvise(piece, size, MADV_HUGEPAGE);
  return piece;
}

}  // namespace

void trim_heap() {
  static_assert(MALLCTL_ARENAS_ALL == 4096);
  if (&mallctl == nullptr) return;
  mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
  mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

void keep_heap_warm(size_t bytes) {
  constexpr size_t kPage = 4096;
  if (plain_hooks == nullptr || bytes < kPage) return;
  bytes -= bytes % kPage;
  // A small pod gets small pages, since a fresh huge one can hold the process up.
  const size_t least = least_huge_piece;
  if (least == kLeastHugePiece) least_huge_piece = SIZE_MAX;
  void* const block = std::aligned_alloc(kPage, bytes);
  least_huge_piece = least;
  if (block == nullptr) return;
  warm_pages = {static_cast<char*>(block), bytes};
  std::free(block);
  // Without that thread, each page is kept from its first use on.
  std::ignore = start_detached([] {
    enter_heap();
    touch(warm_pages);
  });
}

void enter_heap() {
  char* volatile byte = new char;
  delete byte;
}

void grow_heap_by_huge_pages(uint32_t shards) {
  if (&mallctl == nullptr) return;
  least_huge_piece = shards < kShardsOfLargePod ? kLeastHugePiece : kLeastHugePieceInLargePod;
  unsigned arena = 0;
  size_t size = sizeof arena;
  if (mallctl("thread.arena", &arena, &size, nullptr, 0) != 0) return;
  const std::string name = fmt::format("arena.{}.extent_hooks", arena);
  size = sizeof(void*);
  if (mallctl(name.c_str(), &plain_hooks, &size, nullptr, 0) != 0) return;
  static extent_hooks_t hooks = *plain_hooks;
  hooks.alloc = map_piece;
  hooks.purge_forced = purge;
  hooks.purge_lazy = nullptr;
  extent_hooks_t* given = &hooks;
  mallctl(name.c_str(), nullptr, nullptr, &given, sizeof(void*));
}

}  // namespace tenure::server
