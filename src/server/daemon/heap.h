#pragma once

#include <cstddef>
#include <cstdint>

namespace tenure::server {

// Gives the heap's free pages back to the system. Reading the settings of a large pod leaves about
// a megabyte of them, and jemalloc lets go of pages only in a program that keeps allocating.
void trim_heap();

inline constexpr uint32_t kShardsOfLargePod = 1'000'000;

// Lets the calling thread's heap grow by huge pages, once it is large. A process that takes over a
// whole pod touches hundreds of megabytes at once, which takes three times as long in small pages.
// A heap that stays small pays nothing (journal/packed-columns.md). Without jemalloc, or without
// transparent huge pages, this does nothing.
void grow_heap_by_huge_pages(uint32_t shards);

// After that, this keeps so much of the same heap in RAM, whether or not it is in use. A takeover
// would otherwise spend half of its time in page faults (journal/the-faults-own-path.md). Another
// thread touches the pages, within about a second.
void keep_heap_warm(size_t bytes);

// After those two, a new thread whose first use of the heap may be to free a large block must call
// this. Otherwise jemalloc sets the thread up while it holds a lock, and waits for that lock for
// ever.
void enter_heap();

}  // namespace tenure::server
