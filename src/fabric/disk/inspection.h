#pragma once

#include "fabric/disk/image.h"
#include "fabric/disk/journal.h"
#include "fabric/disk/log_files.h"

namespace tenure::disk {

// What a memory's files and its witness hold.
struct Findings {
  memory::Evidence evidence;
  // As far as the journal goes, and whatever is readable if it is damaged.
  Image image;
  memory::Mark journal_mark;
  LogStates logs;
  std::vector<memory::Write> log_writes;  // Those in the journal, which the logs may lack.
};

// Changes nothing. `on_change` sees the changes in the journal, then those that only the witness
// has.
Result<Findings> inspect(const Site& site, const OnChange& on_change);

// For a start. It waits while files cannot be read, and in the end fails, unless it is only sectors
// that are bad. Those are then damage, and the journal gets a second name, so that it is kept.
Result<Findings> inspect_patiently(const Site& site);

// Fails if the witness would be copied or lost together with the files.
Result<> check_apart(const Site& site);

}  // namespace tenure::disk
