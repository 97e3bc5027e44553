#pragma once

#include "lab/sim/proposals.h"
#include "lab/sim/stored_log.h"

namespace tenure::sim {

// What a correct pod can still make of one log, with what the memories hold at this moment.
class Recoverability {
 public:
  Recoverability(Pod& pod, const StoredLog& stored_log, const Proposals& proposals)
      : pod_(pod), stored_log_(stored_log), proposals_(proposals) {}

  // Which heirs are suspected of being old copies.
  enum class Doubt {
    kAsNow,
    kAfterWait,  // As once the absent have been waited for.
    kOldCopies,  // As now, but for those that an honest operator would vouch for.
    kNone,
  };

  // Whether the newest record is a fork, which needs all its memories, and this process may replace
  // it. Any may, if one of them is cut off or has seemed dead since then. For a disk that is full
  // or hangs only the process that forked may, after its wait, or any just after a death.
  bool is_fork_held_up(ServerId process, Instant since) const;
  // Whether the memories that are running have all that a takeover needs; or, given a
  // process, those of them that it is not cut off from.
  bool can_resume(std::optional<ServerId> led_by = {}, Doubt doubt = Doubt::kAsNow) const;
  // Whether the log since the last checkpoint is sound on so many that any majority has all of it.
  bool can_any_majority_load() const;
  // Whether every entry before the last is still in the log of some memory that is running.
  bool is_intact() const;
  // Whether a member is dead, and no running memory has some entry between this epoch and the
  // checkpoint before it.
  bool awaits_the_dead(Epoch epoch) const;
  // Whether the memory's log has every decided entry but the last.
  bool is_whole(const Memory& memory) const;

 private:
  using Newest = std::map<ServerId, std::optional<consensus::Accepted>>;  // By memory.

  bool may_give_up_on_disks(const consensus::Record& fork, ServerId process, Instant began) const;
  bool lacks_decision(const consensus::Record& newest) const;
  bool can_load(const consensus::Record& record, const Newest& newest_of) const;

  Pod& pod_;
  const StoredLog& stored_log_;
  const Proposals& proposals_;
};

}  // namespace tenure::sim
