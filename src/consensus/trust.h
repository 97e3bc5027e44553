// What a quorum is when some members have lost their witnesses.
//
// Such a memory is an heir: its files are sound, but might be an old copy, which has forgotten
// records and ballots. The rule is that of the restart-rollback model (Dinis et al., NDSS 2023):
//
//   Of n members, Q is a quorum if |Q| - min(u, r) > n/2,
//
// where u of Q are heirs that nobody has vouched for, and at most r disks were rolled back. So
// every quorum holds a majority that has forgotten nothing.
#pragma once

#include <algorithm>
#include <optional>

#include "base/planted.h"
#include "consensus/watermark.h"

namespace tenure::consensus {

constexpr size_t majority_of(size_t members) { return members / 2 + 1; }

// What is taken on trust about heirs. By default, only that most disks were not rolled back.
struct Trust {
  static constexpr uint32_t kAnyMinority = UINT32_MAX;

  uint32_t rollbacks = kAnyMinority;  // r.
  // An operator's word that these hold all that their forebears acknowledged. It does not pass to
  // their own heirs, whose disks have been out of sight again.
  Members vouched;
  // What was known to be decided before the memories were read. No trust goes against it.
  Watermark watermark;

  Trust allowing(uint32_t fewer_rollbacks) const {
    return {std::min(rollbacks, fewer_rollbacks), vouched, watermark};
  }
  bool vouches_for(const Member& heir) const {
    if (planted(Bug::kVouchIsInherited)) {
      return std::ranges::count(vouched, heir.memory, &Member::memory) > 0;
    }
    return std::ranges::count(vouched, heir) > 0;
  }
  // The memories of those that nobody has vouched for, in order.
  std::vector<ServerId> doubted_among(const Members& heirs) const {
    std::vector<ServerId> memories;
    for (const Member& heir : heirs) {
      if (!vouches_for(heir)) memories.push_back(heir.memory);
    }
    std::ranges::sort(memories);
    return memories;
  }

  // `voter_for` gives the incarnation that takes part for a member, which is the member's own or an
  // heir's; or nothing.
  template <typename VoterFor>
  bool is_quorum(const Members& members, VoterFor voter_for, bool needs_all) const {
    size_t heard = 0;
    size_t doubted = 0;
    for (const Member& member : members) {
      const std::optional<Incarnation> incarnation = voter_for(member);
      if (!incarnation) continue;
      ++heard;
      doubted += *incarnation != member.incarnation && !vouches_for({member.memory, *incarnation});
    }
    if (planted(Bug::kIgnoreIncarnation) || planted(Bug::kResumeOnMajority)) doubted = 0;
    if (heard == members.size()) return true;
    if (needs_all && !planted(Bug::kForkOnQuorum)) return false;
    if (planted(Bug::kWaitForAllHeirs)) return heard - doubted >= majority_of(members.size());
    return heard - std::min<size_t>(doubted, rollbacks) >= majority_of(members.size());
  }
};

}  // namespace tenure::consensus
