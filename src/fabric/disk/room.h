// How much of a memory's disk old history may take, and the room that lets a full one clear.
#pragma once

#include "fabric/disk/image.h"
#include "fabric/disk/site.h"

namespace tenure::disk {

struct Room {
  uint64_t free_bytes = 0;
  // Of those, what is kept for the records to come, and denied to a copy of old history.
  uint64_t kept_bytes = 0;

  // Each of these bytes will go to the journal and to a log.
  bool is_short(uint64_t unsaved_bytes) const {
    return kept_bytes > 0 && free_bytes < kept_bytes + 2 * unsaved_bytes;
  }
};

// `held_bytes` is what the logs' files take. All zeros if the file system does not say.
Room measure_room(const Site& site, const Image& image, uint64_t held_bytes);

// Room is freed only after a new journal has been written, and that takes room. So a memory with an
// archive keeps a file that it can drop. It gets as many of these bytes as there is room for.
void make_ballast(const Site& site, uint64_t bytes);
// Returns how long it was.
uint64_t drop_ballast(const Site& site);

}  // namespace tenure::disk
