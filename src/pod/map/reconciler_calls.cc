// An operator's call, from its roll call to the map that begins the change.

#include "base/planted.h"
#include "pod/map/changes.h"
#include "pod/map/drains.h"
#include "pod/map/reconciler.h"
#include "pod/map/resharding.h"
#include "pod/map/sparing_logs.h"
#include "pod/map/sparing_stops.h"
#include "pod/map/stamps.h"
#include "pod/map/switching.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostChangesWaiting = 64;

constexpr char kOvertakenReason[] =
    "what it changes has been changed by another call since this one was made, or by an earlier "
    "try of this one, so this try did nothing. Repeat it if it is still wanted";

bool sets_lists(const Change& change) {
  const auto* reshard = std::get_if<Reshard>(&change);
  return reshard && !reshard->candidates.empty() && !reshard->only_check_from;
}

bool keeps_address(const Replace& replace, const PodMap& map) {
  return replace.address.empty() || replace.address == map.servers[replace.server.value].address;
}

// As when the first try was made by the very process that it has dismissed, or the command is run
// again. To name yet another machine would void the folder that may be on its way to the first.
bool is_done_by_another_try(const Replace& replace, const PodMap& newest) {
  const PodMap::Machine named{replace.server, newest.machine_of(replace.server)};
  // One that keeps the data has taken the server out of no set.
  if (!replace.keeps_data && !std::ranges::count(newest.blank_machines, named)) return false;
  return !replace.only_prepares && newest.awaits_new_machine(replace.server) &&
         keeps_address(replace, newest);
}

// A command that is run again names the very machine that its first run has brought in.
Result<> check_no_repeat(const Replace& replace, const PodMap& map, const PodStatus& status) {
  const ServerId id = replace.server;
  if (replace.only_prepares || id.value >= std::min(map.servers.size(), status.servers.size()) ||
      map.machine_of(id) == 0 || map.awaits_swap(id) || !keeps_address(replace, map) ||
      map.standing_of(id) != Standing::kServing || !status.servers[id.value].process_up ||
      !works(id, status)) {
    return {};
  }
  return fail(
      "server {0} has been replaced already, and its new machine serves at {1}. To replace that "
      "one too, first run `tenure server drain {0}`",
      id, map.servers[id.value].address);
}

// Each try counts its time from its own arrival, so the tries of one call differ a little.
bool is_drained_by_another_try(const Change& change, const PodMap& newest) {
  const auto* drain = std::get_if<Drain>(&change);
  return drain && drain->drained && std::ranges::all_of(drain->servers, [&](ServerId id) {
           const PodMap::Drain* last = newest.last_drain_of(id);
           return newest.standing_of(id) == Standing::kDrained && last &&
                  drain->keep == last->kept_until - last->began;
         });
}

// Null unless the groups must be asked what the change would make of their shards' zones. As for a
// new shard, that matters only in a pod that can bear the loss of a zone.
const Relabel* checked_zones_in(const Change& change, const Layout& layout) {
  const auto* relabel = std::get_if<Relabel>(&change);
  const auto has_zone = [](const Relabel::Entry& entry) { return entry.zone.has_value(); };
  const bool is_checked = relabel && !relabel->force && layout.zones() > 2 &&
                          std::ranges::any_of(relabel->entries, has_zone);
  return is_checked ? relabel : nullptr;
}

bool needs_status(const Change& change, const Layout& layout) {
  return !withdrawal_in(change).servers.empty() || std::holds_alternative<Add>(change) ||
         checked_zones_in(change, layout);
}

bool counts_on_copies(const Change& change) {
  const auto* replace = std::get_if<Replace>(&change);
  return !replace || !(replace->is_disk_lost || replace->keeps_data);
}

// Empty for a change that takes no server away.
std::vector<ServerId> others_out_of_service(const PodMap& map, const Change& change) {
  const std::vector<ServerId> taken = withdrawal_in(change).servers;
  if (taken.empty()) return {};
  std::vector<ServerId> others = out_of_service(map);
  std::erase_if(others, [&](ServerId id) { return std::ranges::count(taken, id) > 0; });
  return others;
}

}  // namespace

Accepted Reconciler::change(CallId id, ChangeCall call, std::function<void(Changed)> done) {
  if (pending_.size() >= kMostChangesWaiting) return overloaded("changes");
  const Clock& clock = context_.clock;
  if (auto* drain = std::get_if<Drain>(&call.change)) {
    drain->at = clock.time();
    // A memory that is only just back has been away for too long, and would be replaced at once.
    if (!drain->drained)
      drain->keep = std::max(drain->keep.value_or(0ns), context_.tuning.replace_after);
  }
  if (auto* restart = std::get_if<Restart>(&call.change)) {
    restart->at = clock.time();
    if (restart->protocol != 0)
      restart->switches = switch_to(restart->protocol, restart->format, context_);
  }
  if (auto* reshard = std::get_if<Reshard>(&call.change)) {
    std::vector<uint32_t> others = reshard->candidates.keys;
    std::erase_if(others, [&](uint32_t shard) { return shard < reshard->shards; });
    reshard->are_others_created = splitter_.check_shards(others).has_value();
  }
  const auto pending = std::make_shared<PendingChange>(
      PendingChange{id, std::move(call), std::move(done), context_.now() + context_.tuning.patience,
                    clock.monotonic(), context_.now() + context_.pace.longest_roll_call()});
  pending->out_of_service = others_out_of_service(context_.layout.map(), pending->call.change);
  pending_[id] = pending;
  needs_status(pending->call.change, context_.layout) ? to_look_at_.push_back(pending)
                                                      : begin(pending);
  return {};
}

void Reconciler::cancel(CallId id) {
  if (const auto found = pending_.find(id); found != pending_.end()) {
    found->second->is_cancelled = true;
  }
}

// The groups have the last word on last copies. This look is so that a change which they would hold
// up is refused before it has changed anything. They are asked about it only after the roll call,
// since that costs every leader a pass over its shards.
void Reconciler::look_at(const Pending& pending) {
  const Change& change = pending->call.change;
  std::vector<ServerId> taken = withdrawal_in(change).servers;
  StatusRequest request{.finds_highest_listed = std::holds_alternative<Add>(change),
                        .calls_roll = !taken.empty()};
  if (const Relabel* relabel = checked_zones_in(change, context_.layout))
    request.labels = labels_after(context_.layout.map(), *relabel);
  std::vector<ServerId> unheard = pending->roll_call.unheard_copies(context_.layout.servers());
  const std::vector<ownership::RunName> runs = pending->roll_call.runs(context_.layout.servers());
  if (pending->has_called_roll) {
    for (const ServerId id : taken) request.going.push_back({id, withdrawal_in(change).keep});
    std::ranges::set_union(pending->out_of_service, unheard,
                           std::back_inserter(request.absences.uncounted));
    request.absences.runs = runs;
  }
  const auto seen = [=, this](PodStatus status) {
    // The first status may have had to wait for links, which leaves no less time for judging.
    if (!std::exchange(pending->has_looked, true))
      pending->judge_by = context_.now() + context_.tuning.patience;
    pending->lacks_answers = lacks_answers(status, context_.layout, membership_);
    // A server is not down just because its cell has not answered.
    for (ServerStatus& server : status.servers) {
      if (server.heard.witness == 0 && std::ranges::count(taken, server.id) > 0)
        server.process_up = !membership_.is_dead(server.id);
    }
    if (!taken.empty()) {
      RollCall& roll_call = pending->roll_call;
      roll_call.note(status);
      if (counts_on_copies(pending->call.change)) await_daemons(*pending, status);
      const bool is_late = !may_wait(*pending, pending->judge_by);
      const bool awaits_any = roll_call.awaits_any(status, membership_);
      const bool is_complete = is_late || !awaits_any;
      const std::vector<ServerId> unheard_now = roll_call.unheard_copies(status.servers.size());
      const bool has_news =
          is_late ? !std::ranges::includes(unheard, unheard_now)
                  : unheard != unheard_now || runs != roll_call.runs(status.servers.size());
      if (!std::exchange(pending->has_called_roll, is_complete) || !is_complete || has_news)
        return to_look_at_.push_back(pending);
      pending->lacks_answers |= awaits_any || unheard != unheard_now;
      for (GroupStatus& group : status.groups) roll_call.strike_unheard(group, taken);
    }
    pending->status = std::move(status);
    awaits_better_status(*pending) ? to_look_at_.push_back(pending) : begin(pending);
  };
  if (!splitter_.status(call_ids_.next(), seen, request)) to_look_at_.push_back(pending);
}

// A daemon may call only a few times a minute, so that wait does not use up the time for judging.
void Reconciler::await_daemons(PendingChange& pending, const PodStatus& status) {
  std::vector<ServerId> uncounted = withdrawal_in(pending.call.change).servers;
  std::ranges::copy(pending.out_of_service, std::back_inserter(uncounted));
  pending.roll_call.ask_daemons(mix(context_.incarnation) + pending.id.value, status, uncounted,
                                context_, membership_, batcher_);
  const Instant now = context_.clock.monotonic();
  const Duration waited = now - pending.arrived_at;
  if (pending.roll_call.daemons_yet_to_call(status).empty() || pending.is_cancelled ||
      waited > kMostTtl || now + context_.tuning.patience * 2 >= pending.call.deadline) {
    return;
  }
  pending.judge_by = context_.now() + context_.tuning.patience;
  pending.look_after = context_.now() + std::min(waited / 4, context_.pace.between_reviews());
}

void Reconciler::take(ServerId from, const DaemonHearing& hearing) {
  for (const auto& [id, pending] : pending_) pending->roll_call.note(from, hearing);
}

// A group that is just changing its leader is no reason to refuse, so it is given a while. So is
// one that has yet to hear whether a copy lives, or is confirmed. A member that is catching up
// passes by itself too, so a drain is refused only if the harm lasts.
bool Reconciler::awaits_better_status(PendingChange& pending) const {
  const Change& change = pending.call.change;
  const std::vector<GroupStatus>& groups = pending.status.groups;
  const bool are_all_led = std::ranges::all_of(groups, &GroupStatus::led);
  const auto any_group = [&](ownership::Tally ownership::LastCopies::*shards) {
    return std::ranges::any_of(
        groups, [&](const GroupStatus& group) { return (group.last_copies.*shards).count > 0; });
  };
  const Withdrawal taken = withdrawal_in(change);
  if ((taken.gives_up_copies || stops_servers(context_.layout.map(), change, pending.status)) &&
      any_group(&ownership::LastCopies::unsure) && !any_group(&ownership::LastCopies::stranded) &&
      !any_group(&ownership::LastCopies::thin) && may_wait(pending, pending.give_up_at)) {
    pending.look_after = context_.now() + context_.pace.timeout;
    pending.judge_by = context_.now() + context_.tuning.patience;
    return true;
  }
  if (std::holds_alternative<Drain>(change)) {
    const Instant until = pending.judge_by + (are_all_led ? 0ns : context_.tuning.patience);
    pending.look_after = context_.now() + context_.pace.between_reviews();
    return may_wait(pending, until) && !begin_change(context_.layout, change, pending.status);
  }
  const auto* replace = std::get_if<Replace>(&change);
  const bool awaits_epoch = replace && std::ranges::any_of(groups, [](const GroupStatus& group) {
                              return group.last_copies.promised_copy.has_value();
                            });
  // A new leader takes a moment to learn which members are whole.
  const auto awaits_proof = [&] { return !check_groups(context_.layout, change, pending.status); };
  return may_wait(pending, pending.judge_by) && (!are_all_led || awaits_epoch || awaits_proof());
}

void Reconciler::begin(const Pending& pending) {
  MapLog::MapProposal proposal;
  proposal.amend = [this, pending](const Layout& newest, auto& health) {
    return judge(*pending, newest, health);
  };
  proposal.done = [this, pending](Changed changed) { conclude(pending, std::move(changed)); };
  proposal.is_abandoned = [this, pending] { return is_abandoned(*pending); };
  // A later try would take the log over anew, and so be as early as this one.
  proposal.awaits_members = [this, pending, until = kNever](
                                const Layout& newest, const consensus::Health& health) mutable {
    until = std::min(until, context_.now() + context_.tuning.patience);
    return context_.now() < until && has_share_left(*pending, 8) &&
           lacks_answers(health, pending->status) &&
           !check_map_log(newest.map(), pending->call.change, pending->status, health);
  };
  if (pending->call.restart_map) proposal.word_for_restart = pending->call.servers_in_newest_map;
  log_.propose(std::move(proposal));
}

// The last quarter of the caller's time is for one more look, so that it is told the reason.
bool Reconciler::may_wait(const PendingChange& pending, Instant until) const {
  return context_.now() < until && has_share_left(pending, 4);
}

// Whether the caller still has more than one part in so many of its time.
bool Reconciler::has_share_left(const PendingChange& pending, int parts) const {
  const Instant deadline = pending.call.deadline;
  return !pending.is_cancelled &&
         (deadline == kNever ||
          deadline - context_.clock.monotonic() > (deadline - pending.arrived_at) / parts);
}

// The caller's clock has gone on through any pause of this process.
bool Reconciler::is_abandoned(const PendingChange& pending) const {
  return pending.is_cancelled || context_.clock.monotonic() >= pending.call.deadline;
}

Result<PodMap> Reconciler::judge(PendingChange& pending, const Layout& newest,
                                 consensus::Health map_log) const {
  using enum PendingChange::Hitch;
  pending.hitch = kNone;
  pending.judged_on = newest.map().version;
  // With such a date, a late try would undo any later change.
  if (pending.call.made_on > pending.judged_on && can_undo_another(pending.call.change)) {
    return fail(
        "`made_on_map` is {}, but the newest pod map has the version {}. Give the `map_version` "
        "of a Ping from before the first try",
        pending.call.made_on, pending.judged_on);
  }
  if (sets_lists(pending.call.change)) return judge_lists(pending, newest);
  Change change = pending.call.change;
  const PodStatus& status = pending.status;
  // To name a new machine shuts the old one out, which may yet turn out to have a last copy. So
  // that comes last, and with it the stamp, by which this call would overtake itself and its
  // repeats.
  auto* replace = std::get_if<Replace>(&change);
  pending.owes_machine = false;
  if (replace && is_done_by_another_try(*replace, newest.map())) {
    pending.is_out_of_sets = true;
    return newest.map();
  }
  if (replace) {
    if (auto meant = check_no_repeat(*replace, newest.map(), status); !meant)
      return tl::unexpected(meant.error());
  }
  pending.is_out_of_sets &= replace && newest.map().awaits_swap(replace->server);
  pending.owes_machine = replace && !replace->only_prepares && !pending.is_out_of_sets;
  if (pending.owes_machine) replace->only_prepares = true;
  // The map's log puts changes in order, and each is judged without the servers of all that come
  // before it. So if a rival has been decided since the groups were asked, they are asked again.
  const std::vector<ServerId> out = others_out_of_service(newest.map(), change);
  if (std::exchange(pending.out_of_service, out) != out && !planted(Bug::kDrainByStaleStatus)) {
    pending.hitch = kStaleStatus;
    return fail("other servers were drained or undrained while this was checked. Try again");
  }
  Result<PodMap> map = begin_change(newest, change, status);
  if (!map) return map;
  const auto* reshard = std::get_if<Reshard>(&change);
  if (reshard && reshard->only_check_from) return newest.map();
  const bool lacks_members = lacks_answers(map_log, status);
  pending.roll_call.strike_unheard(map_log, withdrawal_in(change).servers);
  if (auto spared = check_map_log(newest.map(), change, status, map_log); !spared) {
    pending.hitch = kTooSoon;
    pending.lacks_answers |= lacks_members;
    return tl::unexpected(spared.error());
  }
  if (*map != newest.map() && is_overtaken(newest.map(), change, pending.call.made_on)) {
    if (is_drained_by_another_try(change, newest.map())) return newest.map();
    pending.hitch = kOvertaken;
    return fail("{}", kOvertakenReason);
  }
  if (*map == newest.map()) return map;
  // The other change may be just about to end.
  if (auto alone = check_alone(newest.map(), change, status); !alone) {
    pending.hitch = kTooSoon;
    return tl::unexpected(alone.error());
  }
  if (pending.owes_machine) return map;
  stamp_change(*map, newest.shape().pod, change);
  return map;
}

// A first map only stamps the shards, and its version is the ticket of their homes. If the change
// adds shards, a second follows the groups' decisions, so that new shards are born with their
// homes.
Result<PodMap> Reconciler::judge_lists(PendingChange& pending, const Layout& newest) const {
  using enum PendingChange::Hitch;
  const Change& change = pending.call.change;
  PodMap map = newest.map();
  if (pending.has_set_lists) {
    // A group that has sealed by the version that the caller is told has thus applied the lists.
    ++map.version;
    return add_shards(map, newest, std::get<Reshard>(change)).map([&] { return map; });
  }
  const uint64_t made_on = pending.call.made_on;
  const bool is_late = is_overtaken(map, change, made_on);
  // An earlier try of this call may have set some of them.
  pending.has_begun |= is_late;
  if (auto accepted = begin_change(newest, change, {}); !accepted) return accepted;
  if (auto fit = check_copies(map, std::get<Reshard>(change), membership_.lives(), made_on); !fit)
    return tl::unexpected(fit.error());
  if (is_late && !repeats_last_lists(map, change)) {
    pending.hitch = kOvertaken;
    return fail("{}. An earlier try may have set some of the lists", kOvertakenReason);
  }
  if (map.is_copying_old_lists()) {
    pending.hitch = kTooSoon;
    return fail(
        "the groups are still copying the lists of an earlier release. Try again once each has a "
        "leader; `tenure doctor` names any that has none");
  }
  map.has_lists = true;
  map.last_tickets = {map.last_change_but_homes(), map.version + 1};
  stamp_change(map, newest.shape().pod, change);
  return map;
}

void Reconciler::conclude(const Pending& pending, Changed changed) {
  using enum PendingChange::Hitch;
  const auto hitch = changed.verdict == Changed::Verdict::kRefused ? pending->hitch : kNone;
  // Each such turn means that another change has been decided, so the rivals all come to an end.
  if (hitch == kStaleStatus) return to_look_at_.push_back(pending);
  // Whoever is slow to answer may still be well. It is given until the failure detector misses it.
  if (changed.verdict == Changed::Verdict::kRefused && pending->lacks_answers &&
      may_wait(*pending, pending->give_up_at)) {
    pending->judge_by = context_.now() + context_.tuning.patience;
    pending->look_after = context_.now() + context_.pace.between_reviews();
    return to_look_at_.push_back(pending);
  }
  if (hitch == kTooSoon && may_wait(*pending, pending->judge_by)) {
    return to_look_at_.push_back(pending);
  }
  // An earlier try may be the very change that has overtaken it, so it is no refusal.
  if (hitch == kOvertaken) {
    changed.verdict = Changed::Verdict::kUnavailable;
    changed.map_version = pending->judged_on;
    changed.overtaken = true;
  }
  if (changed.verdict != Changed::Verdict::kDecided) return finish(pending, std::move(changed));
  const Change& change = pending->call.change;
  if (sets_lists(change) && !pending->has_set_lists) return set_lists(pending, std::move(changed));
  if (std::holds_alternative<Replace>(change) && !pending->is_out_of_sets) {
    return evict(pending, std::move(changed));
  }
  if (const auto* drain = std::get_if<Drain>(&change)) {
    std::vector<ServerId> servers = unconfirmed_in(*decode<PodMap>(changed.map), *drain);
    if (!servers.empty()) return confirm_drain(pending, changed.map_version, std::move(servers));
  }
  const auto* reshard = std::get_if<Reshard>(&change);
  // The groups were formatted with the shards of map 0.
  if (reshard && reshard->shards > 0 && !reshard->only_check_from && changed.map_version > 0)
    return await_growth(pending, std::move(changed));
  finish(pending, std::move(changed));
}

void Reconciler::finish(const Pending& pending, Changed changed) {
  const std::vector<ServerId> slow = pending->roll_call.daemons_yet_to_call(pending->status);
  if (changed.verdict == Changed::Verdict::kRefused && !slow.empty()) {
    changed.reason += fmt::format(
        ". The storage daemon of server {} has not called since this was asked, so its copies do "
        "not count. If it calls seldom, give a longer --timeout",
        slow.front());
  }
  if (changed.verdict == Changed::Verdict::kRefused && pending->has_begun) {
    changed.verdict = Changed::Verdict::kUnavailable;
  }
  pending_.erase(pending->id);
  pending->done(std::move(changed));
}

void Reconciler::look_at_pending() {
  for (const Pending& pending : std::exchange(to_look_at_, {})) {
    if (context_.now() < pending->look_after) {
      to_look_at_.push_back(pending);
      continue;
    }
    needs_status(pending->call.change, context_.layout) ? look_at(pending) : begin(pending);
  }
}

}  // namespace tenure::pod
