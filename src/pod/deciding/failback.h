#pragma once

#include "ownership/homing.h"
#include "pod/calls.h"
#include "pod/core/context.h"
#include "pod/core/eligibility.h"

namespace tenure::pod {

// When one group's shards go home, and how many at a time.
class Failback {
 public:
  using Lives = std::span<const ownership::Life>;

  // At most this share of a group's shards goes home in one epoch.
  static constexpr size_t kEpochsForAll = 64;

  Failback(const Context& context, GroupId group, const ownership::Table& table, uint64_t& effort);

  // For the next seal.
  std::vector<ownership::Assignment> next_moves(std::vector<Life> lives,
                                                const Eligibility& eligibility);
  // Says what is out of place. If `confirmed`, that goes home now, whatever the pod's wait.
  Imbalance rebalance(Lives lives, bool confirmed);

 private:
  const Context& context_;
  GroupId group_;
  const ownership::Table& table_;
  uint64_t& effort_;
  // Clients' moves can unbalance a group for ever, so a rebalance has only the seals that it needs.
  size_t seals_to_rebalance_ = 0;
  Epoch confirmed_in_;
  // A look covers one slice of the table. So many in a row have found nothing to move, with the
  // servers in this state.
  uint32_t slice_ = 0;
  uint32_t empty_looks_ = 0;
  std::vector<ownership::Life> looked_under_;
  uint64_t seals_ = 0;
};

}  // namespace tenure::pod
