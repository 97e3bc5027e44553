// A late seal carries the values of the epochs that it passes over. If those had a record of their
// own, every epoch on slow disks would be two records old when it settles.
#pragma once

#include "ownership/failover.h"

namespace tenure::ownership {

// Whether a seal can be made without regard to these values. It cannot if one of them would leave
// its shard in need of a move.
bool can_carry(const Table& table, std::span<const Life> lives, const std::vector<Early>& earlies);

// Makes a seal for the table as it is into one that first decides these values. `winners` are the
// proposals that won in the seal's own epoch.
void carry(Seal& seal, const Table& table, std::vector<Early> earlies, Early winners);

}  // namespace tenure::ownership
