#pragma once

#include "fabric/disk/image.h"
#include "fabric/disk/site.h"

namespace tenure::disk {

// The whole chunks of a log that may go to the archive, since no takeover would read them.
Ranges closed_chunks(const Site& site, const Image::Entry& entry);

}  // namespace tenure::disk
