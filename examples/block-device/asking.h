#pragma once

#include <optional>

#include "config.h"
#include "fill.h"

namespace block {

// What the volume's primary says of its history. That server is asked first, and then the others in
// turn. Empty if none has answered as the primary within a minute.
std::optional<Source> ask_primary(const Config& config, const Volume& volume, uint32_t server);

}  // namespace block
