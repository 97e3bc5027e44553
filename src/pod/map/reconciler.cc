// What the reconciler does with no call: it finishes changes, and looks after the map's own log.

#include "pod/map/reconciler.h"

#include "base/check.h"
#include "pod/map/changes.h"
#include "pod/map/goals.h"

namespace tenure::pod {

void Reconciler::beat(bool leads_cell, const memory::HostInfo& own_memory) {
  look_at_pending();
  is_first_ = leads_cell && ring_.proxy_for(CellId(0)) == context_.self;
  const bool stands_in = stand_in_.beat(map_replica_watch_.status());
  map_replica_watch_.beat(is_first_ || stands_in, own_memory);
  announce_machine();
  announce_generation();
  if (!(leads_cell || stands_in) || busy_ || context_.now() < look_after_) return;

  const std::vector<ServerId> lost_spares = map_replica_watch_.take_lost_spares();
  const bool has_work =
      context_.layout.is_in_flux() || context_.layout.map().is_copying_old_lists();
  const bool spreads = is_time_to_spread();
  if (lost_spares.empty() && !spreads && !(has_work && leads_cell && is_in_charge())) return;
  busy_ = true;
  const auto seen = [=, this](PodStatus status) {
    carry_on_with(std::move(status), lost_spares, spreads, leads_cell && is_in_charge());
  };
  if (!splitter_.status(call_ids_.next(), seen)) busy_ = false;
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

// An operator's word begins a generation without a map. The map's log adds the generation to
// whatever it is asked to decide, so the map is proposed as it is.
void Reconciler::announce_generation() {
  if (!is_first_ || context_.now() < announce_generation_after_ ||
      context_.tuning.generation <= context_.layout.map().last_switch.generation) {
    return;
  }
  announce_generation_after_ = kNever;
  log_.propose({[](const Layout& newest, const consensus::Health&) { return newest.map(); },
                [this](const Changed&) {
                  announce_generation_after_ = context_.now() + context_.tuning.patience;
                }});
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
  return map.map_replicas != context_.layout.map().map_replicas ||
         has_group_to_shelter(context_.layout);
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
  const uint64_t seen = context_.layout.map().last_change_but_homes();
  // Each look costs every leader a pass over its shards, and copies may take hours to fill.
  const bool awaits_fills = std::ranges::any_of(
      status.groups, [](const GroupStatus& group) { return group.last_copies.thin.count > 0; });
  rest_ = awaits_fills ? context_.tuning.patience : context_.tuning.timeout;
  const auto removable = std::make_shared<std::vector<ServerId>>();
  const auto amend = [=, status = std::move(status), lost_spares = std::move(lost_spares)](
                         const Layout& newest, const consensus::Health& health) {
    removable->clear();
    if (newest.map().last_change_but_homes() != seen) return newest.map();
    Progress progress =
        is_in_charge ? carry_on(newest, status, health.memories) : Progress{newest.map()};
    PodMap& map = progress.map;
    replace_map_replicas(map, lost_spares, status, health.memories);
    if (spreads) {
      spread_map_replicas(map, health.memories, [&](ServerId id) { return works(id, status); });
      shelter_one_group(map, newest, status);
    }
    *removable = std::move(progress.removable);
    return map;
  };
  if (amend(context_.layout, {}) == context_.layout.map() && removable->empty()) return rest();
  // Only its leader knows which memories the map's log needs, so that is led even to decide
  // nothing.
  log_.propose({amend, [=, this](const Changed& changed) {
                  const bool is_as_seen =
                      changed.verdict == Changed::Verdict::kDecided &&
                      decode<PodMap>(changed.map)->last_change_but_homes() == seen;
                  is_as_seen && !removable->empty() ? retire(*removable, seen) : rest();
                }});
}

// A retirement lasts until the next change but of homes, so only that may remove the servers. If a
// group refuses, the next look at the status shows the others' retirements, and ends them.
void Reconciler::retire(std::vector<ServerId> servers, uint64_t map_version) {
  const auto remove = [=](const Layout& newest, const consensus::Health&) {
    PodMap map = newest.map();
    if (map.last_change_but_homes() == map_version) remove_servers(map, servers);
    return map;
  };
  const auto ruled = [=, this](const Ruling& ruling) {
    if (ruling.verdict != Ruling::Verdict::kDecided) return rest();
    log_.propose({remove, [this](const Changed&) { rest(); }});
  };
  if (!splitter_.ask_every_group(call_ids_.next(),
                                 DepartureRequest{map_version, std::move(servers)}, ruled))
    rest();
}

void Reconciler::rest() {
  busy_ = false;
  look_after_ = context_.now() + rest_;
}

}  // namespace tenure::pod
