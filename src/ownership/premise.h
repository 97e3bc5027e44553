#pragma once

#include <optional>

#include "ownership/candidate_set.h"

namespace tenure::ownership {

// What an operator had seen of a shard when giving it new homes. The shard's group makes the change
// only if that still holds, as in a compare-and-set. What is not given is not compared.
struct Premise {
  std::optional<Epoch> born;
  std::optional<ServerList> homes;
  TENURE_FIELDS(born, homes)
};

}  // namespace tenure::ownership
