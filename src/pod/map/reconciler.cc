#include "pod/map/reconciler.h"

#include "base/check.h"
#include "pod/map/changes.h"
#include "pod/map/stamps.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostChangesWaiting = 64;

// As when the first try was made by the very process that it has dismissed.
bool is_done_by_another_try(const ChangeCall& call, const PodMap& newest) {
  const Replace& replace = std::get<Replace>(call.change);
  return !replace.only_prepares && newest.awaits_new_machine(replace.server) &&
         newest.machine_of(replace.server) > call.made_on.value_or(call.arrival->map_version) + 1 &&
         (replace.address.empty() ||
          replace.address == newest.servers[replace.server.value].address);
}

}  // namespace

Accepted Reconciler::change(CallId id, ChangeCall call, std::function<void(Changed)> done) {
  if (pending_.size() >= kMostChangesWaiting) return overloaded("changes");
  const Clock& clock = context_.clock;
  note_stall();
  if (context_.now() < backlog_until_ && !(call.arrival && call.arrival->at < before_stall_.at)) {
    call.arrival = before_stall_;
  }
  if (!call.arrival) call.arrival = {clock.monotonic(), context_.layout.map().version};
  const WallTime arrived_at = clock.time() - (clock.monotonic() - call.arrival->at);
  const auto pending = std::make_shared<PendingChange>(PendingChange{
      id, std::move(call), std::move(done), context_.now() + context_.tuning.patience, arrived_at});
  pending_[id] = pending;
  needs_status(pending->call.change) ? to_look_at_.push_back(pending) : begin(pending);
  return {};
}

void Reconciler::cancel(CallId id) {
  if (const auto found = pending_.find(id); found != pending_.end()) {
    found->second->is_cancelled = true;
  }
}

// A group that is just changing its leader is no reason to refuse, so it is given a while. So is
// one that has yet to hear of the servers that are leaving already, or await their swaps, or
// to hear whether another copy lives.
void Reconciler::look_at(const Pending& pending) {
  const PodMap& map = context_.layout.map();
  pending->leaving = map.leaving();
  const uint64_t version = pending->leaving.empty() && map.swaps.empty() ? 0 : map.version;
  const Change& change = pending->call.change;
  const bool has_force = is_forced(change) && std::holds_alternative<Replace>(change);
  const auto seen = [this, pending, version, has_force](PodStatus status) {
    const bool all_can_tell = std::ranges::all_of(status.groups, [&](const GroupStatus& group) {
      return group.led && group.map_version >= version &&
             (has_force || !(group.has_unread_history || group.awaits_news_of_copy));
    });
    if (context_.now() < pending->judge_by && !all_can_tell) return to_look_at_.push_back(pending);
    // One that has no leader is judged as such.
    const bool is_any_behind = std::ranges::any_of(status.groups, [&](const GroupStatus& group) {
      return group.led && group.map_version < version;
    });
    pending->looked_by = is_any_behind ? 0 : version;
    pending->is_out_of_sets = false;
    pending->status = std::move(status);
    begin(pending);
  };
  const StatusRequest request{.leaving = servers_given_up(pending->call.change),
                              .lists_sets = !std::holds_alternative<Remove>(pending->call.change)};
  if (!splitter_.status(call_ids_.next(), seen, request)) to_look_at_.push_back(pending);
}

void Reconciler::begin(const Pending& pending) {
  pending->drop.entries.clear();
  for (GroupStatus& group : pending->status.groups) {
    for (auto& [shard, version, servers] : std::exchange(group.shrunk, {})) {
      pending->drop.entries.push_back({shard, Epoch(0), version, std::move(servers)});
    }
  }
  MapLog::MapProposal proposal;
  proposal.amend = [this, pending](const Layout& newest, auto& health) {
    return judge(*pending, newest, health);
  };
  proposal.done = [this, pending](Changed changed) { conclude(pending, std::move(changed)); };
  proposal.is_abandoned = [this, pending] { return is_abandoned(*pending); };
  if (pending->call.restart_map) proposal.word_for_restart = pending->call.servers_in_newest_map;
  log_.propose(std::move(proposal));
}

// The caller's clock has gone on through any pause of this process.
bool Reconciler::is_abandoned(const PendingChange& pending) const {
  return pending.is_cancelled || context_.clock.monotonic() >= pending.call.deadline;
}

Result<PodMap> Reconciler::judge(PendingChange& pending, const Layout& newest,
                                 const consensus::Health& map_log) const {
  using enum PendingChange::Hitch;
  Change change = pending.call.change;
  const PodStatus& status = pending.status;
  pending.hitch = kNone;
  // To name a new machine shuts the old one out, which may yet turn out to have a last copy. So
  // that comes last, and with it the stamp, by which this call would overtake itself and its
  // repeats.
  auto* replace = std::get_if<Replace>(&change);
  pending.owes_machine = false;
  if (replace && is_done_by_another_try(pending.call, newest.map())) return newest.map();
  pending.owes_machine = replace && !replace->only_prepares &&
                         !(pending.is_out_of_sets && newest.map().awaits_swap(replace->server));
  if (pending.owes_machine) replace->only_prepares = true;
  pending.judged_on = newest.map().version;
  Result<PodMap> map = begin_change(newest, change, status);
  if (!map) return map;
  // A leader that has just taken the log over does not know yet which memories are filled.
  if (auto spared = check_map_log(newest.map(), change, status, map_log); !spared) {
    pending.hitch = kTooSoon;
    return tl::unexpected(spared.error());
  }
  if (map->swaps.size() > newest.map().swaps.size()) {
    pending.awaits_swap_from = newest.map().version + 1;
  } else if (!map->swaps.empty() && pending.awaits_swap_from == 0) {
    pending.awaits_swap_from = newest.map().version;
  }
  if (*map == newest.map()) return map;
  if (is_late(pending, newest.map())) {
    pending.hitch = kOvertaken;
    return fail(
        "what it changes has been changed by another call since this one was made, so this try "
        "did nothing. Repeat it if it is still wanted");
  }
  if (!servers_given_up(change).empty() &&
      !std::ranges::includes(pending.leaving, newest.map().leaving())) {
    pending.hitch = kTooSoon;
    return fail("another removal has just begun; repeat this change");
  }
  if (pending.owes_machine) return map;
  stamp_change(*map, newest.shape().pod, change, context_.clock.time());
  return map;
}

// A process may lack the map of a change that its caller has just made elsewhere. So for a short
// while, a change that is older than the call's arrival is no bar.
bool Reconciler::is_late(const PendingChange& pending, const PodMap& newest) const {
  const ChangeCall& call = pending.call;
  if (call.made_on) return is_overtaken(newest, call.change, *call.made_on);
  const bool is_young = context_.clock.monotonic() - call.arrival->at < context_.tuning.patience;
  return is_overtaken(newest, call.change, call.arrival->map_version) &&
         !(is_young && is_unchanged_since(newest, pending.arrived_at));
}

void Reconciler::conclude(const Pending& pending, Changed changed) {
  using enum PendingChange::Hitch;
  const auto hitch = changed.verdict == Changed::Verdict::kRefused ? pending->hitch : kNone;
  if (hitch == kTooSoon && context_.now() < pending->judge_by) {
    return to_look_at_.push_back(pending);
  }
  // An earlier try may be the very change that has overtaken it, so it is no refusal.
  if (hitch == kOvertaken) {
    changed.verdict = Changed::Verdict::kUnavailable;
    changed.map_version = pending->judged_on;
    changed.overtaken = true;
  }
  if (changed.verdict == Changed::Verdict::kDecided && !pending->drop.entries.empty()) {
    return drop_from_sets(pending, std::move(changed));
  }
  if (changed.verdict == Changed::Verdict::kDecided && may_be_in_a_set(*pending)) {
    return look_at_sets_again(pending);
  }
  if (changed.verdict == Changed::Verdict::kDecided && pending->owes_machine) {
    pending->has_begun = pending->is_out_of_sets = true;
    return begin(pending);
  }
  if (changed.verdict == Changed::Verdict::kRefused && pending->has_begun) {
    changed.verdict = Changed::Verdict::kUnavailable;
  }
  pending_.erase(pending->id);
  pending->done(std::move(changed));
}

// A blank machine must not pass for a copy in sync, so a replacement is not decided before this.
// Each set is changed at the version that was judged. If it has another, all is judged again.
void Reconciler::drop_from_sets(const Pending& pending, Changed decided) {
  pending->has_begun = true;
  const auto answered = [=, this, decided = std::move(decided)](const SetAnswers& answers) {
    const auto dropped =
        std::ranges::count(answers, ownership::SetVerdict::kDecided, &SetAnswer::verdict);
    dropped == std::ssize(answers) ? conclude(pending, decided) : look_at_sets_again(pending);
  };
  const SetCandidatesCall drop = std::exchange(pending->drop, {});
  if (is_abandoned(*pending) || !splitter_.set_candidates(call_ids_.next(), drop, answered)) {
    look_at_sets_again(pending);
  }
}

// Until a leader has the map that awaits the swap, it lets a set gain the server.
bool Reconciler::may_be_in_a_set(const PendingChange& pending) const {
  const auto* replace = std::get_if<Replace>(&pending.call.change);
  const bool is_waived = replace && replace->force && context_.now() >= pending.judge_by;
  return replace && !is_waived && pending.looked_by < pending.awaits_swap_from;
}

void Reconciler::look_at_sets_again(const Pending& pending) {
  pending->has_begun = true;
  if (context_.now() < pending->judge_by) return to_look_at_.push_back(pending);
  conclude(pending,
           {Changed::Verdict::kUnavailable,
            "the server may still be in some set of copies in sync, so no blank machine may "
            "take its place yet. Drain it, and try again"});
}

// What is read just after a stall may have lain in a socket for all of it.
void Reconciler::note_stall() {
  const ChangeCall::Arrival now{context_.clock.monotonic(), context_.layout.map().version};
  const ChangeCall::Arrival last = std::exchange(last_awake_, now);
  if (now.at - last.at < context_.tuning.timeout || context_.now() < backlog_until_) return;
  before_stall_ = last;
  backlog_until_ = context_.now() + context_.tuning.timeout;
}

void Reconciler::beat(bool leads_cell, const memory::HostInfo& own_memory) {
  note_stall();
  for (const Pending& pending : std::exchange(to_look_at_, {})) look_at(pending);
  is_first_ = leads_cell && ring_.proxy_for(CellId(0)) == context_.self;
  const bool stands_in = stand_in_.beat(map_replica_watch_.status());
  map_replica_watch_.beat(is_first_ || stands_in, own_memory);
  announce_machine();
  if (!(leads_cell || stands_in) || busy_ || context_.now() < look_after_) return;

  const std::vector<ServerId> lost_spares = map_replica_watch_.take_lost_spares();
  const bool has_work = context_.layout.is_in_flux();
  const bool spreads = is_time_to_spread();
  if (lost_spares.empty() && !spreads && !(has_work && leads_cell && is_in_charge())) return;
  busy_ = true;
  const auto seen = [=, this](PodStatus status) {
    carry_on_with(std::move(status), lost_spares, spreads, leads_cell && is_in_charge());
  };
  if (!splitter_.status(call_ids_.next(), seen, {context_.layout.map().leaving()})) busy_ = false;
}

// A new machine ends the wait for it by itself. One that an older release has put in a server's
// place has yet to be named at all. Those take turns, since a whole pod may start with them.
void Reconciler::announce_machine() {
  const PodMap& map = context_.layout.map();
  const ServerId self = context_.self;
  const bool is_unnamed = context_.tuning.machine > map.machine_of(self) &&
                          context_.now() >= started_at_ + context_.tuning.timeout * self.value;
  if (context_.now() < announce_after_ || !(is_unnamed || map.awaits_new_machine(self))) return;
  announce_after_ = kNever;
  const auto amend = [this](const Layout& newest, const consensus::Health&) {
    return with_machine_started(newest.map(), context_.self, context_.tuning.machine, address_);
  };
  const auto rest = [this](const Changed&) {
    announce_after_ = context_.now() + context_.tuning.patience;
  };
  log_.propose({amend, rest});
}

std::optional<MapStatus> Reconciler::map_status() const {
  if (!is_first_) return std::nullopt;
  const std::optional<MapStatus> own = map_replica_watch_.status();
  return own ? own : stand_in_.report();
}

// As when cells have been added. A process that is up is only a hint that its memory is.
bool Reconciler::is_time_to_spread() {
  if (context_.now() < spread_after_) return false;
  spread_after_ = context_.now() + context_.tuning.patience;
  const std::optional<MapStatus> log = map_status();
  if (!log || !log->trouble.empty() || context_.layout.is_in_flux()) return false;
  PodMap map = context_.layout.map();
  spread_map_replicas(map, log->memories, [&](ServerId id) { return !membership_.is_dead(id); });
  return map.map_replicas != context_.layout.map().map_replicas;
}

// Two who both think so cost time and nothing else.
bool Reconciler::is_in_charge() const {
  const PodMap& map = context_.layout.map();
  for (CellId cell; cell < context_.home; ++cell) {
    if (!ring_.needs_rescue(cell) && map.stays(*ring_.leader_of(cell))) return false;
  }
  return map.stays(context_.self);
}

void Reconciler::carry_on_with(PodStatus status, std::vector<ServerId> lost_spares, bool spreads,
                               bool is_in_charge) {
  TENURE_CHECK(busy_);
  const auto rest = [this](const Changed& = {}) {
    busy_ = false;
    look_after_ = context_.now() + context_.tuning.timeout;
  };
  const auto amend = [status = std::move(status), lost_spares = std::move(lost_spares), spreads,
                      is_in_charge, seen = context_.layout.map().version](
                         const Layout& newest, const consensus::Health& health) {
    if (newest.map().version != seen) return newest.map();
    PodMap map = is_in_charge ? carry_on(newest, status, health.memories) : newest.map();
    replace_map_replicas(map, lost_spares, status, health.memories);
    if (spreads)
      spread_map_replicas(map, health.memories, [&](ServerId id) { return works(id, status); });
    return map;
  };
  if (amend(context_.layout, {}) == context_.layout.map()) return rest();
  log_.propose({amend, rest});
}

}  // namespace tenure::pod
