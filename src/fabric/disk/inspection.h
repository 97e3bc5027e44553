#pragma once

#include "fabric/disk/image.h"
#include "fabric/disk/journal.h"

namespace tenure::disk {

// What a memory's files and its witness hold.
struct Findings {
  memory::Evidence evidence;
  // As far as the journal goes, and whatever is readable if it is damaged.
  Image image;
  memory::Mark journal_mark;
};

// Changes nothing. `on_change` sees the changes in the journal, then those that only the witness
// has.
Result<Findings> inspect(const Site& site, const OnChange& on_change);

// Fails if the witness would be copied or lost together with the files.
Result<> check_apart(const Site& site);

}  // namespace tenure::disk
