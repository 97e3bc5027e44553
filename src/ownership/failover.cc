#include "ownership/failover.h"

#include <algorithm>

#include "base/planted.h"
#include "ownership/shares.h"

namespace tenure::ownership {
namespace {

// A view may give a shard to any server that lives, so it puts all their runs on record.
// In an announced restart it leaves a doubtful server's to the view that can renew its tenures.
std::vector<View::Run> new_runs(const Table& table, const Servers& servers) {
  std::vector<View::Run> runs;
  for (ServerId id; id.value < servers.lives.size() && !planted(Bug::kIgnoreRestart); ++id) {
    const Life life = servers.lives[id.value];
    if ((servers.keeps_primaries ? is_sure(life) : life != Life::kDead) &&
        table.is_new_incarnation(id, servers.incarnations)) {
      runs.push_back({id, servers.incarnations[id.value]});
    }
  }
  return runs;
}

// An orphan takes its first open instance, so no view goes beyond an epoch that is open for all.
Epoch last_epoch_in_reach(const Table& table) {
  Epoch epoch = table.settled() + 1;
  for (const Epoch early : table.early_epochs()) {
    if (early == epoch) ++epoch;
  }
  return epoch;
}

// It is the only one of a shard's instances that a pin can decide. So a view has at most one pin
// for each shard, and fits in a record however many epochs have proposals.
Epoch first_open_after(const Table& table, Epoch epoch, uint32_t index) {
  while (table.early_value(++epoch, index)) continue;
  return epoch;
}

// As in a seal, no proposal wins for a drained server.
std::vector<View::Pin> pins_for(const Table& table, const View& view,
                                const std::function<Proposals(Epoch)>& proposals) {
  const auto may_win = [&](Epoch epoch, Assignment proposal) {
    if (view.of(proposal.value.primary).life != Life::kAlive) return false;
    const Row row = table.row_at(proposal.index);
    const bool is_orphan =
        row.is_ended || view.of(row.value.primary).is_gone || view.has_restarted(row.value.primary);
    return is_orphan && epoch == first_open_after(table, row.epoch, proposal.index) &&
           table.allows(proposal) && !table.refused().bars(epoch, proposal);
  };
  std::vector<View::Pin> pins;
  const Epoch last = std::min(last_epoch_in_reach(table), view.furthest);
  for (Epoch epoch = table.settled(); epoch < last;) {
    for (const auto batch : proposals(++epoch)) {
      for (const Assignment proposal : batch) {
        if (may_win(epoch, proposal)) pins.push_back({proposal.index, epoch, proposal.value});
      }
    }
  }
  std::ranges::stable_sort(pins, {}, &View::Pin::instance);
  pins.erase(std::ranges::unique(pins, {}, &View::Pin::instance).begin(), pins.end());
  return pins;
}

}  // namespace

Loads::Loads(const Table& table, size_t servers) : held_(servers + 1) {
  uint32_t rest = table.shard_count();
  for (size_t server = 0; server < servers; ++server) {
    rest -= held_[server] = table.held_in_force(static_cast<int32_t>(server));
  }
  held_.back() = rest;
}

void Loads::move(int32_t from, int32_t to) {
  --held_[std::min<size_t>(from, held_.size() - 1)];
  ++held_[std::min<size_t>(to, held_.size() - 1)];
}

bool Loads::has_orphans(std::span<const Life> lives) const {
  for (size_t server = 0; server < lives.size(); ++server) {
    if (lives[server] == Life::kDead && held_[server] > 0) return true;
  }
  return held_.back() > 0;
}

View Loads::view(const Table& table, const Servers& servers, std::span<const Life> lives) const {
  // An operator has been told that a drained server may be stopped. One that is leaving stays the
  // last resort, since it may have to hand a shard's last copy on.
  std::vector<Life> lives_to_gain(lives.begin(), lives.end());
  for (const Roster::Entry& entry : table.roster().exceptions) {
    if (entry.standing == Standing::kDrained && entry.server.value < lives_to_gain.size() &&
        !planted(Bug::kDrainedIsLastResort)) {
      lives_to_gain[entry.server.value] = Life::kDead;
    }
  }
  // Groups start at different servers, so that they do not all fill the same ones.
  View view{.fills_vacancies = servers.fills_vacancies, .turn = table.draw().group.value};
  const Life best = std::ranges::min(lives_to_gain);
  // The eligible servers share what they hold, and what the dead and the drained must give up.
  Shares shares(servers.labels, view.turn);
  shares.add_shards(held_.back());
  for (size_t server = 0; server < lives_to_gain.size(); ++server) {
    const bool is_eligible = lives_to_gain[server] == best;
    if (is_eligible) shares.add_server(server);
    if (is_eligible || servers.lives[server] >= Life::kDrained) shares.add_shards(held_[server]);
  }
  const auto excess_of = [&](size_t server) { return held_[server] - shares.of(server); };
  int64_t fullest = INT64_MIN;
  for (size_t server = 0; server < lives_to_gain.size(); ++server) {
    if (lives_to_gain[server] == best) fullest = std::max(fullest, excess_of(server));
  }
  const bool needs_room = table.draw().candidates.count() == 0 || !table.chosen().empty();
  view.servers.resize(lives_to_gain.size());
  for (size_t server = 0; server < lives_to_gain.size(); ++server) {
    const Life life = lives_to_gain[server];
    view.servers[server] = {
        life, servers.lives[server] == Life::kDead,
        needs_room && life == best ? static_cast<uint32_t>(fullest - excess_of(server)) : 0};
  }
  return view;
}

std::optional<View> make_failover(const Table& table, const Servers& servers,
                                  const std::function<Proposals(Epoch)>& proposals,
                                  Epoch furthest) {
  // The first seal places the shards, and the epoch after a loss may lie beyond all that is
  // allowed.
  if (!table.is_decision()) return std::nullopt;
  const Loads loads(table, servers.lives.size());
  std::vector<View::Run> runs = new_runs(table, servers);
  const auto holds_any = [&](View::Run run) { return loads.of(run.server.value) > 0; };
  const bool may_move = loads.has_orphans(servers.lives) || std::ranges::any_of(runs, holds_any) ||
                        table.has_ended_tenures();
  const bool may_excuse = servers.excusal && servers.excuses_alone;
  if (!may_move && !may_excuse) return std::nullopt;
  View view = loads.view(table, servers, servers.lives);
  view.furthest = planted(Bug::kViewGoesTooFar) ? Epoch(UINT64_MAX) : furthest;
  view.runs = std::move(runs);
  view.keeps_primaries = servers.keeps_primaries && !planted(Bug::kRestartMovesShards);
  view.excusal = servers.excusal;
  if (!(may_move && table.would_fail_over(view)) && !(may_excuse && table.would_excuse(view)))
    return std::nullopt;
  view.pins = pins_for(table, view, proposals);
  return view;
}

}  // namespace tenure::ownership
