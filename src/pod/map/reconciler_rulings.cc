// The steps of an operator's call that the groups decide, after its first map.

#include "pod/map/drains.h"
#include "pod/map/reconciler.h"
#include "pod/map/sparing.h"

namespace tenure::pod {
namespace {

// Any other obstacle than a mismatch may pass, and another try of the call may then be decided.
Changed failure_of_lists(const Ruling& ruling, bool may_have_set_some) {
  Changed changed{Changed::Verdict::kUnavailable, ruling.reason};
  changed.mismatch = ruling.verdict == Ruling::Verdict::kMismatch;
  if (may_have_set_some) {
    changed.reason += ", so only some of the lists may have been set";
  } else if (changed.mismatch) {
    changed.verdict = Changed::Verdict::kRefused;
  } else {
    changed.reason += ", so this try has set none of the lists";
  }
  return changed;
}

}  // namespace

// A group may be changing its leader. The caller must still be told in time if it stays silent.
bool Reconciler::is_worth_repeating(const Ruling& ruling, const PendingChange& pending) const {
  const Instant deadline = pending.call.deadline;
  return ruling.verdict == Ruling::Verdict::kUnanswered && deadline != kNever &&
         !pending.is_cancelled &&
         context_.clock.monotonic() + context_.tuning.patience * 3 / 2 < deadline;
}

// Every group checks its lists before any sets them, so that a change which rests on something that
// is no longer true changes nothing. Each judges them again when it decides.
void Reconciler::set_lists(const Pending& pending, Changed stamped) {
  const ListsRequest blank{.ticket = stamped.map_version,
                           .made_on = pending->call.made_on,
                           .only_checks = !pending->has_checked_lists};
  const auto ruled = [this, pending, stamped = std::move(stamped)](const Ruling& ruling) {
    if (is_worth_repeating(ruling, *pending)) return set_lists(pending, stamped);
    if (ruling.verdict == Ruling::Verdict::kOvertaken && !pending->has_checked_lists)
      return answer_overtaken(pending, ruling.reason);
    if (ruling.verdict != Ruling::Verdict::kDecided)
      return finish(pending, failure_of_lists(ruling, pending->has_checked_lists));
    if (!std::exchange(pending->has_checked_lists, true)) return set_lists(pending, stamped);
    pending->has_begun = pending->has_set_lists = true;
    const bool adds_shards = std::get<Reshard>(pending->call.change).shards > 0;
    adds_shards ? begin(pending) : finish(pending, stamped);
  };
  const std::shared_ptr<const Reshard> change(pending, &std::get<Reshard>(pending->call.change));
  if (is_abandoned(*pending)) return ruled({Ruling::Verdict::kRefused, "its time was up"});
  if (auto accepted = splitter_.set_lists(call_ids_.next(), blank, change, ruled); !accepted)
    ruled({Ruling::Verdict::kRefused, accepted.error().message});
}

// The caller may send its change again on the map that it is told. That must be a map which the
// group takes for later than its shard's birth, and the ticket may not be.
void Reconciler::answer_overtaken(const Pending& pending, std::string reason) {
  MapLog::MapProposal proposal;
  proposal.amend = [](const Layout& newest, const consensus::Health&) -> Result<PodMap> {
    PodMap map = newest.map();
    map.last_tickets = {map.last_change_but_homes(), map.version + 1};
    return map;
  };
  proposal.done = [this, pending, reason = std::move(reason)](const Changed& changed) {
    finish(pending, {.verdict = Changed::Verdict::kUnavailable,
                     .reason = reason,
                     .map_version = changed.map_version,
                     .overtaken = changed.verdict == Changed::Verdict::kDecided});
  };
  proposal.is_abandoned = [this, pending] { return is_abandoned(*pending); };
  log_.propose(std::move(proposal));
}

// Until a group has added the shards, it calls them vacant if a process with an older map asks. A
// leader rules on lists, even on none, only once it has followed the map of their ticket.
void Reconciler::await_growth(const Pending& pending, Changed decided) {
  const ListsRequest none{decided.map_version};
  const auto ruled = [this, pending, decided = std::move(decided)](const Ruling& ruling) {
    if (ruling.verdict == Ruling::Verdict::kDecided) return finish(pending, decided);
    if (is_worth_repeating(ruling, *pending)) return await_growth(pending, decided);
    finish(pending, {Changed::Verdict::kUnavailable,
                     fmt::format("the total is decided, but {}, and so may lack its new shards. "
                                 "Repeat this once every group has a leader",
                                 ruling.reason)});
  };
  if (auto accepted = splitter_.ask_every_group(call_ids_.next(), none, ruled); !accepted)
    ruled({Ruling::Verdict::kRefused, "some group could not be asked"});
}

Absences Reconciler::absences_of(const PendingChange& pending) const {
  const size_t servers = context_.layout.servers();
  return {pending.roll_call.unheard_copies(servers), pending.roll_call.runs(servers)};
}

// A blank machine must not pass for a copy in sync, so a replacement is not decided before this.
void Reconciler::evict(const Pending& pending, Changed decided) {
  pending->has_begun = true;
  const Replace& replace = std::get<Replace>(pending->call.change);
  const DepartureRequest request{
      decided.map_version, {}, replace.server, withdrawal_in(replace).keep, absences_of(*pending)};
  const auto ruled = [this, pending, is_lost = replace.is_disk_lost,
                      decided = std::move(decided)](const Ruling& ruling) {
    using enum Ruling::Verdict;
    pending->is_out_of_sets =
        ruling.verdict == kDecided || (is_lost && ruling.verdict == kUnanswered);
    if (pending->is_out_of_sets) {
      return pending->owes_machine ? begin(pending) : finish(pending, decided);
    }
    const Instant until = ruling.verdict == kUnanswered ? pending->give_up_at : kLongAgo;
    if (may_wait(*pending, std::max(until, pending->judge_by)))
      return to_look_at_.push_back(pending);
    finish(pending,
           {Changed::Verdict::kUnavailable,
            fmt::format("the server may still be in some set of copies in sync, since {}. No "
                        "blank machine may take its place yet. Drain it, and try again",
                        ruling.reason)});
  };
  if (is_abandoned(*pending)) return ruled({Ruling::Verdict::kRefused, "its time was up"});
  if (replace.keeps_data) return ruled({Ruling::Verdict::kDecided});
  if (auto accepted = splitter_.ask_every_group(call_ids_.next(), request, ruled); !accepted) {
    ruled({Ruling::Verdict::kRefused, accepted.error().message});
  }
}

// A list, a set or a new shard may have come to rest on the servers between the check and the
// moment at which its group followed the drain. None can afterwards, so each group looks once more
// then.
void Reconciler::confirm_drain(const Pending& pending, uint64_t map_version,
                               std::vector<ServerId> servers) {
  pending->has_begun = true;
  const auto ruled = [=, this](const Ruling& ruling) {
    if (is_worth_repeating(ruling, *pending)) return confirm_drain(pending, map_version, servers);
    const auto give_up = [=, this](std::string_view outcome) {
      finish(pending, {Changed::Verdict::kUnavailable,
                       fmt::format("{}, so stop no server: the drain {}", ruling.reason, outcome)});
    };
    if (ruling.verdict == Ruling::Verdict::kUnanswered) return give_up("is not confirmed");
    const bool stands = ruling.verdict == Ruling::Verdict::kDecided;
    const auto amend = [=, this](const Layout& newest, const consensus::Health&) -> Result<PodMap> {
      if (stands) return with_drain_confirmed(newest.map(), servers, map_version);
      return with_drain_called_off(newest.map(), servers, map_version, context_.clock.time());
    };
    log_.propose({amend, [=, this](Changed changed) {
                    if (stands) return finish(pending, std::move(changed));
                    const bool is_over = changed.verdict == Changed::Verdict::kDecided;
                    give_up(is_over ? "has been called off" : "is not confirmed");
                  }});
  };
  const DepartureRequest request{
      .map_version = map_version, .absences = absences_of(*pending), .drained = servers};
  if (auto accepted = splitter_.ask_every_group(call_ids_.next(), request, ruled); !accepted)
    finish(pending, {Changed::Verdict::kUnavailable, accepted.error().message});
}

}  // namespace tenure::pod
