#include "lab/sim/operator.h"

#include "consensus/quorum.h"
#include "lab/sim/trace_text.h"
#include "pod/map/operators_word.h"
#include "pod/map/sparing.h"

namespace tenure::sim {

void Operator::change(Process& via, pod::Change change, Done done) {
  harness_.note("the operator asks p{} to {}", via.id(), name(change));
  if (const auto* asked = std::get_if<pod::Replace>(&change))
    sets_.expect_replacement(asked->server);
  // The checks of a run expect every lost memory to be replaced long before a usual drain would
  // end.
  if (auto* drain = std::get_if<pod::Drain>(&change);
      drain && drain->drained && drain->check == pod::Drain::Check::kNone)
    drain->keep = drain->keep.value_or(0ns);
  const auto* reshard = std::get_if<pod::Reshard>(&change);
  const auto check_lists =
      reshard ? sets_.expect_lists(reshard->candidates, reshard->premises) : sets_.expect_lists({});
  const auto answered = [this, change, done, check_lists,
                         counted = open_calls_](const pod::Changed& changed) {
    const std::string outcome = fmt::format("{}: {}", name(change), name(changed.verdict));
    harness_.note("{} {}", outcome, changed.reason);
    harness_.count(outcome);
    if (changed.verdict == pod::Changed::Verdict::kDecided) check_lists();
    const auto* replace = std::get_if<pod::Replace>(&change);
    if (replace && changed.verdict != pod::Changed::Verdict::kUnavailable) {
      sets_.replacement_ended(replace->server);
    }
    if (replace && changed.verdict == pod::Changed::Verdict::kDecided) {
      harness_.scheduler.after(0ns, [this, id = replace->server] { pod_.replace(id); });
    }
    if (done) done(changed);
  };
  // A library comes to know the newest map by repeating a try that was overtaken.
  const uint64_t made_on = std::max(harness_.layout.map().version, auditor_.newest_version());
  via.call([change = std::move(change), made_on, answered](pod::Node& node) {
    // This operator consents to a restart from whichever map is left.
    const pod::ChangeCall call{change, true, pod::count_servers(node.layout()), made_on};
    std::ignore = node.change(call, answered);
  });
}

void Operator::begin_changes() {
  const Plan& plan = harness_.plan;
  for (uint32_t i = 0; i < plan.load.rehomings; ++i) {
    harness_.scheduler.after(rng_.between(0ns, plan.storm.length),
                             [this] { change(pod_.any_process(), draw_homes()); });
  }
  for (uint32_t i = 0; i < plan.storm.changes; ++i) {
    // Often two at once, so that proposers meet, and share relays.
    const uint32_t rivals = rng_.among({1, 1, 2});
    harness_.scheduler.after(rng_.between(0ns, plan.storm.length * 3 / 4), [this, rivals] {
      for (uint32_t rival = 0; rival < rivals; ++rival) {
        Process& via = pod_.any_process();
        change(via, draw_change());
        if (!rng_.chance(0.3)) continue;
        harness_.scheduler.after(rng_.across(100us, harness_.plan.tuning.timeout), [this, &via] {
          if (!via.running()) return;
          harness_.count("whoever ran a change died");
          via.crash();
          via.start();
        });
      }
    });
  }
}

std::vector<ServerId> Operator::some_servers(uint32_t most) {
  const uint32_t count = rng_.between(1, most);
  return rng_.sample(pod_.servers(), count);
}

// Now and then a shard is given no homes, or is one that may have been created.
pod::Change Operator::draw_homes() {
  pod::Reshard reshard;
  const uint32_t shards = rng_.chance(0.9) ? harness_.layout.shape().shards : harness_.most_shards;
  for (uint32_t count = rng_.between(1, 6); count > 0; --count) {
    reshard.candidates.add(rng_.below(shards),
                           rng_.chance(0.05) ? std::vector<ServerId>() : some_servers(4));
  }
  // Half of the callers name what they have seen, and the others only numbers.
  if (reshard.candidates.size() % 2 == 0) return reshard;
  for (const uint32_t shard : reshard.candidates.keys)
    reshard.premises.push_back(sets_.premise_of(shard));
  return reshard;
}

pod::Change Operator::draw_change() {
  const pod::Layout& layout = harness_.layout;
  const bool has_zones = harness_.plan.kind == Kind::kZones;
  if (has_zones && rng_.chance(0.2)) {
    const bool moves_zones = rng_.chance(0.5);
    pod::Relabel relabel{.force = true};
    for (const ServerId id : some_servers(6)) {
      relabel.entries.push_back({.server = id, .weight = rng_.between(1, 5)});
      if (moves_zones) relabel.entries.back().zone = ZoneId(rng_.below(4));
    }
    return relabel;
  }
  const uint32_t kind = rng_.below(10);
  if (kind < 2) return pod::Drain{some_servers(3), rng_.chance(0.7)};
  if (kind < 5 && layout.servers() < 24) {
    pod::Add add;
    for (uint32_t count = rng_.among({1, 2, 5, 8, 12}); count > 0; --count) {
      add.newcomers.push_back({RackId(rng_.below(6)), fmt::format("{}", ++addresses_given_)});
      if (has_zones) add.newcomers.back().label = {ZoneId(rng_.below(4)), rng_.between(1, 3)};
    }
    return add;
  }
  if (kind < 7) return pod::Remove{some_servers(3)};
  if (kind < 8) {
    const auto cell = layout.servers_in(layout.cell_of(rng_.among(pod_.servers())));
    return rng_.chance(0.7) ? pod::Change(pod::Remove{{cell.begin(), cell.end()}})
                            : pod::Replace{rng_.among(cell)};
  }
  pod::Reshard reshard{layout.shape().shards + rng_.between(0, 5)};
  for (uint32_t count = rng_.below(4); count > 0; --count) {
    const uint32_t shard = rng_.below(reshard.shards);
    reshard.candidates.add(shard, some_servers(3));
  }
  return reshard;
}

// Machines are taken away as soon as any process has a map without them. If all who had that map
// then lose it, the pod asks for them back, and gets blank ones.
void Operator::bring_back_machines() {
  for (Memory& memory : pod_.memories) {
    const ServerId id = memory.id();
    const auto asks_for_it = [&](const Process& process) {
      return process.running() && id.value < process.node().layout().servers() &&
             !process.node().layout().is_removed(id);
    };
    if (memory.running() || std::ranges::none_of(pod_.processes, asks_for_it)) continue;
    harness_.count("machines brought back");
    memory.start(Back::kEmpty);
  }
}

// The log would resume by itself in the end, so it refuses a restart.
void Operator::cut_wait_short() {
  const Recoverability recoverability = auditor_.recoverability();
  if (!recoverability.can_resume({}, Recoverability::Doubt::kAfterWait)) return;
  if (recoverability.can_resume({}, Recoverability::Doubt::kOldCopies)) return pod_.vouch();
  for (const ServerId id : pod_.servers()) {
    if (pod_.suspicion.is_old_copy(id)) pod_.replace(id);
  }
}

namespace {

std::string unfinished_in(const pod::PodMap& map) {
  std::string text;
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (map.standing_of(id) == pod::Standing::kJoining) text += fmt::format(" {} is joining;", id);
    if (map.standing_of(id) == pod::Standing::kLeaving) text += fmt::format(" {} is leaving;", id);
  }
  for (size_t id = 0; id < map.groups.size(); ++id) {
    if (map.groups[id].home != map.groups[id].goal) text += fmt::format(" group {} is moving;", id);
  }
  return text;
}

// A removal waits while every server that could take its shards is drained, and while most members
// of a group may be out of service. `tenure doctor` then asks for an undrain.
std::optional<ServerId> drained_in_way_of_removal(const pod::Layout& layout) {
  const pod::PodMap& map = layout.map();
  if (!map.has(pod::Standing::kLeaving)) return std::nullopt;
  const std::vector<ServerId> out = pod::out_of_service(map);
  const auto is_out = [&](ServerId id) { return map.stays(id) && std::ranges::count(out, id) > 0; };
  const size_t replicas = layout.shape().replicas;
  for (const ServerId id : out) {
    if (map.standing_of(id) != pod::Standing::kDrained) continue;
    const CellId cell = layout.cell_of(id);
    const size_t out_in_cell = std::ranges::count_if(layout.servers_in(cell), is_out);
    const bool may_hold_majority = out_in_cell > replicas - consensus::majority_of(replicas) &&
                                   !layout.groups_in(cell).empty();
    if (may_hold_majority || out.size() == map.servers.size()) return id;
  }
  return std::nullopt;
}

}  // namespace

// The map's log may have lost its votes, and only an operator restarts it.
void Operator::nudge() {
  const bool is_needed = pod_.is_map_in_doubt || !auditor_.recoverability().can_resume();
  if (harness_.now() < nudge_after_ || !is_needed) return;
  pod_.is_map_in_doubt = false;
  nudge_after_ = harness_.now() + harness_.plan.tuning.patience * 2;
  bring_back_machines();
  cut_wait_short();
  change(pod_.any_process(), pod::Drain{});
}

void Operator::ask_what_removal_waits_for() {
  if (harness_.now() < ask_after_) return;
  ask_after_ = harness_.now() + harness_.plan.tuning.timeout * 2;
  pod_.any_process().call([this](pod::Node& node) {
    std::ignore = node.status([this](const pod::PodStatus& status) {
      // While one shard has no copy, the pod refuses --force for the sake of another.
      std::vector<pod::GroupStatus> groups = status.groups;
      std::ranges::stable_partition(groups, [](const pod::GroupStatus& group) {
        return group.last_copies.stranded.count + group.last_copies.unsure.count > 0;
      });
      harness_.scheduler.after(0ns, [this, groups = std::move(groups)] {
        for (const pod::GroupStatus& group : groups) follow_advice(group);
      });
    });
  });
}

// Only some runs have daemons that follow the homes, and even there a new home may be dead for
// good. If the shard can get its copies, the removal must end by itself.
bool Operator::can_be_filled(uint32_t shard) const {
  return !is_unconfirmed(shard) && !sets_.lacks_copies_for_good(shard);
}

// The operator takes the step that `tenure doctor` names, but only if the complaint is true.
void Operator::follow_advice(const pod::GroupStatus& group) {
  const ownership::LastCopies& last = group.last_copies;
  std::vector<ServerId> held = last.held;
  std::erase_if(held, [&](ServerId id) { return harness_.layout.map().stays(id); });
  if (held.empty() || open_calls_.use_count() > 1 || last.without_member || last.in_doubt) return;
  harness_.note("a removal waits in group {}: {} stranded ({}), {} thin ({}), {} unsure ({})",
                group.id, last.stranded.count, last.stranded.first, last.thin.count,
                last.thin.first, last.unsure.count, last.unsure.first);
  // A takeover that is stuck counts as under way for longer than a run lasts.
  if ((last.stranded.count > 0 && !can_be_filled(last.stranded.first)) ||
      (last.unsure.count > 0 && is_unconfirmed(last.unsure.first))) {
    harness_.count("disks that an operator called lost");
    change(pod_.any_process(), pod::Remove{.servers = held, .are_disks_lost = true});
  } else if (last.thin.count > 0 && !can_be_filled(last.thin.first)) {
    harness_.count("removals that an operator forced");
    change(pod_.any_process(), pod::Remove{.servers = held, .force = true});
  }
}

std::string Operator::complaint(bool changes_must_finish) {
  const pod::PodMap& map = harness_.layout.map();
  std::string complaint;
  for (const ServerId id : pod_.servers()) {
    // A replacement may have been decided though its caller was not told. Until now the old machine
    // has kept coming back.
    if (!harness_.layout.is_removed(id) && pod_.process(id).machine() < map.machine_of(id)) {
      harness_.count("new machines started late");
      pod_.replace(id);
    }
    const Process& process = pod_.process(id);
    if (process.running() && process.node().layout().map().version != map.version) {
      complaint = fmt::format("p{} lacks pod map {}", id, map.version);
    }
  }
  if (complaint.empty() && changes_must_finish && map.is_in_flux())
    complaint = "a change is not finished:" + unfinished_in(map);
  if (complaint.empty() && changes_must_finish) complaint = sets_.find_removed_in_sets();
  if (complaint.empty() && auditor_.newest_version() > map.version)
    complaint = "a decided map is unknown";
  if (!complaint.empty() && harness_.now() >= overrule_after_) {
    overrule_after_ = harness_.now() + harness_.plan.tuning.timeout;
    ownership::Lists lists = sets_.give_up_last_copies();
    if (!lists.empty() && open_calls_.use_count() == 1)
      change(pod_.any_process(), pod::Reshard{0, std::move(lists)});
    const std::optional<ServerId> drained = drained_in_way_of_removal(harness_.layout);
    if (drained && open_calls_.use_count() == 1)
      change(pod_.any_process(), pod::Drain{{*drained}, false});
    if (map.has(pod::Standing::kLeaving)) ask_what_removal_waits_for();
  }
  if (!complaint.empty() || pod_.is_map_in_doubt) nudge();
  return complaint.empty() && open_calls_.use_count() > 1 ? "a change is unanswered" : complaint;
}

}  // namespace tenure::sim
