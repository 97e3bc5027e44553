// The views that a leader writes. What they then do is in view.h.
#pragma once

#include <functional>

#include "ownership/table.h"

namespace tenure::ownership {

// What a leader knows of the servers.
struct Servers {
  std::vector<Life> lives;  // By server.
  // If given, these say in place of `lives` who may gain a shard in a seal.
  std::vector<Life> lives_to_gain;
  std::span<const uint32_t> incarnations;  // By server. 0, or left out: unknown.
  bool fills_vacancies = true;             // As in a View.
  bool keeps_primaries = false;            // Likewise.
  Labels labels;
  std::optional<Excusal> excusal;  // For a failover's view, if any server has just died.
  bool excuses_alone = true;  // Otherwise no view is made for the excusal unless it moves a shard.
};

// Clients' proposals that wait for one epoch's seal, in the order in which they came.
using Proposals = std::vector<std::span<const Assignment>>;

// How many of a group's shards each server holds. It is all that a leader needs of the table to
// make a view.
class Loads {
 public:
  // By what is in force.
  Loads(const Table& table, size_t servers);

  uint32_t of(size_t server) const { return held_[server]; }
  void move(int32_t from, int32_t to);
  // Whether any shard has a dead primary, or none.
  bool has_orphans(std::span<const Life> lives) const;
  // With no runs or pins. A server's room is how much further it is below its share than the
  // fullest. `lives` say who may gain shards, but a server that the roster has drained never may.
  View view(const Table& table, const Servers& servers, std::span<const Life> lives) const;

 private:
  std::vector<uint32_t> held_;  // The last is for shards that have no known primary.
};

// The view to write now, ahead of the tick. There is none unless it would move a shard or change a
// set. It pins each orphan's first proposal that is fit to win, in every epoch that the orphan may
// be given.
std::optional<View> make_failover(const Table& table, const Servers& servers,
                                  const std::function<Proposals(Epoch)>& proposals, Epoch furthest);

}  // namespace tenure::ownership
