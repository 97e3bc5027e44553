#pragma once

#include <memory>

#include "base/planted.h"
#include "consensus/quorum.h"
#include "consensus/scrub.h"

namespace tenure::consensus {

// A memory that a leader uses, through however many grants.
struct Seat {
  ServerId memory;
  std::unique_ptr<Replica> replica;  // Null between grants.
  std::unique_ptr<Scrub> scrub;
  uint64_t attempt = 0;
  Instant take_after = kLongAgo;
  Instant useful_at;  // When it last held a sound grant and had accepted a record under it.
};

// The memories of one ballot, and whose votes they carry.
class Seats {
 public:
  Seats(Environment& environment, Ballot ballot) : environment_(environment), ballot_(ballot) {}

  auto begin() const { return seats_.begin(); }
  auto end() const { return seats_.end(); }
  const Seat* find(ServerId memory) const;
  // Null unless the memory has a grant.
  const Replica* replica_of(ServerId memory) const;
  std::vector<const Finding*> findings() const;
  // The memories that have been of no use for longer than the settings allow.
  std::vector<ServerId> gone() const;

  // Memories outside the cell are ignored.
  void add(ServerId memory);
  void keep_only(std::span<const ServerId> memories);

  // Drops broken grants and asks for new ones. Returns a ballot that outbids this one, if any does.
  // Until the ballot has been `won`, each memory is asked just once: an earlier life of this
  // process may have used the same ballot, and of two such lives only one gets first attempts
  // granted by a majority.
  std::optional<Ballot> tend(bool won);

  // From now on, each memory that has been read stands in for its forebears.
  void recognise_heirs();
  bool stands_for(const Member& member, Incarnation incarnation) const;
  // The replica that carries this member's vote, or null.
  const Replica* voter(const Member& member) const;

  // Whether `holds` is true of a majority of the members, each as itself, or else of all of them,
  // each as itself or an heir. An heir's disk may have been rolled back and have forgotten a higher
  // ballot, so heirs never count towards a mere majority. `holds` gives the memory's incarnation.
  template <typename Holds>
  bool quorum(const Members& members, Holds holds, bool needs_all = false) const {
    size_t selves = 0;
    size_t present = 0;
    for (const Member& member : members) {
      const std::optional<Incarnation> incarnation = holds(member.memory);
      if (!incarnation || !stands_for(member, *incarnation)) continue;
      ++present;
      selves += incarnation == member.incarnation || planted(Bug::kIgnoreIncarnation) ||
                planted(Bug::kResumeOnMajority);
    }
    return (!needs_all && selves >= majority_of(members.size())) || present == members.size();
  }

 private:
  Environment& environment_;
  Ballot ballot_;
  std::vector<Seat> seats_;
  std::vector<std::pair<Member, Incarnation>> heirs_;
};

}  // namespace tenure::consensus
