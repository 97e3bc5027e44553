#pragma once

#include <memory>

#include "consensus/quorum.h"
#include "consensus/scrub.h"

namespace tenure::consensus {

// A memory that a leader uses, through however many grants.
struct ReplicaProgress {
  ServerId memory;
  std::unique_ptr<Replica> replica;  // Null between grants.
  std::unique_ptr<Scrub> scrub;
  uint64_t attempt = 0;
  Instant failed_at = kLongAgo;  // When its last grant ended.
  Instant take_after = kLongAgo;
  Instant useful_at;  // When it last kept up, having accepted a record under a sound grant.
  Instant stuck_since = kNever;  // It may keep up all the same, but the next leader would miss it.
  std::optional<Position> accepted_before;  // Under an earlier grant, until the next has been read.

  Instant useless_since() const { return std::min(useful_at, stuck_since); }
};

// The memories of one ballot, and whose votes they carry.
class ProgressTracker {
 public:
  ProgressTracker(Environment& environment, Ballot ballot, Trust trust)
      : environment_(environment), ballot_(ballot), trust_(std::move(trust)) {}

  auto begin() const { return progress_.begin(); }
  auto end() const { return progress_.end(); }
  const ReplicaProgress* find(ServerId memory) const;
  // Null unless the memory has a grant.
  const Replica* replica_of(ServerId memory) const;
  std::vector<const Finding*> findings() const;
  // The memories that have been of no use for longer than the settings allow.
  std::vector<ServerId> gone() const;

  // Memories outside the cell are ignored.
  void add(ServerId memory);
  void keep_only(std::span<const ServerId> memories);
  // For the next ballot, which goes on counting where this one has left off.
  Waited waited() const;
  // Unless this process has just seen them for itself, each memory still gets time to answer it.
  void go_on_from(const Waited& waited, bool is_fresh);

  // Drops broken grants and asks for new ones. Returns a ballot that outbids this one, if any does.
  // Until the ballot has been `won`, each memory is asked just once: an earlier life of this
  // process may have used the same ballot, and of two such lives only one gets first attempts
  // granted by a majority. One that did grant it is asked again at once if its connection broke.
  std::optional<Ballot> tend(bool won);

  // From now on, each memory that the takeover has read stands in for its forebears. One that turns
  // up later does not. Otherwise a deposed leader could gather a quorum over time, from disks that
  // are rolled back one after another, each when the last has been refilled.
  void recognise_heirs();
  bool stands_for(const Member& member, Incarnation incarnation) const;
  // The replica that carries this member's vote, or null.
  const Replica* voter(const Member& member) const;

  // Whether `holds` is true of a quorum of the members. It gives the memory's incarnation.
  // With the bug `trusting` planted, no heir is doubted.
  template <typename Holds>
  bool quorum(const Members& members, Holds holds, bool needs_all = false,
              Bug trusting = Bug::kResumeOnMajority) const {
    const auto voter_for = [&](const Member& member) {
      const std::optional<Incarnation> incarnation = holds(member.memory);
      return incarnation && stands_for(member, *incarnation) ? incarnation : std::nullopt;
    };
    if (planted(trusting)) return trust_.allowing(0).is_quorum(members, voter_for, needs_all);
    return trust_.is_quorum(members, voter_for, needs_all);
  }

 private:
  Environment& environment_;
  Ballot ballot_;
  Trust trust_;
  std::vector<ReplicaProgress> progress_;
  std::vector<std::pair<Member, Incarnation>> heirs_;
};

}  // namespace tenure::consensus
