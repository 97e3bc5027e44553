#pragma once

#include <map>

#include "consensus/environment.h"
#include "pod/delivery/relays.h"

namespace tenure::pod {

// The memories of other cells that hold some of a group's log. Nothing is ever freed, so a cell
// that the group has left has it up to the move. The map says only whether a group has moved, so
// then all are asked, but only once its own cell has failed it.
class FormerMemories {
 public:
  FormerMemories(const Context& context, Relays& relays, const consensus::Settings& settings)
      : context_(context), relays_(relays), settings_(settings) {}

  // Asks all that are not known to hold any, and keeps ways open to those that do until stop().
  void look();
  void stop() { outsiders_.clear(); }
  // Follows the context's layout, after the settings have.
  void rearrange();
  void beat();

  bool is_active() const { return !outsiders_.empty(); }
  // Whether some that may be up have yet to answer, or to answer again.
  bool is_looking() const;
  // As Settings::former. Among them is any cell where a majority of members could be unheard.
  std::vector<ServerId> found() const;
  // All that may hold some and do not answer, or have so lately that no scrub need have asked them.
  std::vector<ServerId> lately_silent() const;
  // As in Environment. It counts from when it was first asked, at the earliest.
  Instant ailing_since(ServerId memory) const;

 private:
  enum class State { kUnheard, kAsked, kHolds, kLacks };
  struct Outsider {
    State state = State::kUnheard;
    Instant awaited_until;
    Instant heard_at;
    Instant missed_at;

    bool has_answered() const { return state >= State::kHolds; }
  };

  void ask(ServerId memory);

  const Context& context_;
  Relays& relays_;
  const consensus::Settings& settings_;
  std::map<ServerId, Outsider> outsiders_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
