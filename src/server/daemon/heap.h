#pragma once

namespace tenure::server {

// Gives the heap's free pages back to the system. Reading the settings of a large pod leaves about
// a megabyte of them, and jemalloc lets go of pages only in a program that keeps allocating.
void trim_heap();

}  // namespace tenure::server
