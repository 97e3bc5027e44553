// Room on the disk that is set aside while there is some, so that a host whose disk has filled up
// can still stop cleanly. It then holds the changes that the journal had no room for.
#pragma once

#include "fabric/disk/journal.h"

namespace tenure::disk {

std::filesystem::path reserve_path(const Site& site);

// Empties the reserve, and makes it large enough for a memory with this much history.
Result<> make_reserve(const Site& site, uint64_t history_bytes);

// Saves and syncs the changes that follow a journal with this head, and end at `mark`.
Result<> fill_reserve(const Site& site, const Journal::Head& head, ByteView changes,
                      memory::Mark mark);

// If the reserve follows the journal that was read, visits its changes and amends the reading.
Result<> read_reserve(const Site& site, Journal::Reading& reading, const OnChange& on_change);

}  // namespace tenure::disk
