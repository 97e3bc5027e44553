// A memory that is formatted for another machine lies in `first`, inside the memory's folder. No
// host serves it from there, so copying it over a memory that is in use changes nothing. It takes
// the memory's place when the operator's folder lets it begin, which that does once.
#pragma once

#include "base/result.h"
#include "fabric/disk/site.h"

namespace tenure::disk {

std::filesystem::path first_folder(const std::filesystem::path& memory_dir);

// Whether it has a first folder, and no memory.
bool waits_to_begin(const Site& site);
// Whether a memory in this folder came from begin().
bool has_begun(const Site& site);

// Makes the first folder the memory, and gives it a witness: no other copy of it will ever vote, so
// it has forgotten nothing.
Result<> begin(const Site& site);
// Does the rest of a begin() that a crash broke off, if there is one.
Result<> finish_beginning(const Site& site);

}  // namespace tenure::disk
