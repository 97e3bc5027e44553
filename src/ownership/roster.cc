#include "ownership/roster.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::ownership {

bool Roster::is_sound() const {
  const auto is_valid = [&](const Entry& entry) {
    return entry.server.value < servers && entry.standing <= Standing::kRemoved &&
           (!entry.is_retired || entry.standing == Standing::kLeaving);
  };
  return servers <= kMaxServers && std::ranges::all_of(exceptions, is_valid) &&
         std::ranges::adjacent_find(exceptions, std::greater_equal(), &Entry::server) ==
             exceptions.end();
}

Roster::Entry Roster::of(ServerId server) const {
  if (server.value >= servers) return {server, Standing::kRemoved};
  const auto found = std::ranges::lower_bound(exceptions, server, {}, &Entry::server);
  return found != exceptions.end() && found->server == server ? *found : Entry{server};
}

bool Roster::is_in_service(ServerId server) const {
  const Entry entry = of(server);
  return !entry.awaits_swap &&
         (entry.standing == Standing::kServing || entry.standing == Standing::kJoining);
}

std::vector<ServerId> Roster::leaving() const {
  std::vector<ServerId> ids;
  for (const Entry& entry : exceptions) {
    if (entry.standing == Standing::kLeaving) ids.push_back(entry.server);
  }
  return ids;
}

bool Roster::has_retired() const { return std::ranges::any_of(exceptions, &Entry::is_retired); }

uint32_t Roster::removals() const {
  return std::ranges::count(exceptions, Standing::kRemoved, &Entry::standing);
}

std::vector<Life> Roster::apply_to(std::span<const Life> lives) const {
  std::vector<Life> applied(lives.begin(), lives.end());
  for (size_t id = servers; id < applied.size(); ++id) applied[id] = Life::kDead;
  for (const Entry& entry : exceptions) {
    if (entry.server.value >= applied.size() || entry.standing == Standing::kServing) continue;
    Life& life = applied[entry.server.value];
    if (life == Life::kDead || entry.standing == Standing::kRemoved) {
      life = Life::kDead;
    } else {
      life = is_sure(life) ? Life::kDrained : Life::kDoubtfulDrained;
    }
  }
  return applied;
}

void Roster::retire(std::span<const ServerId> retiring) {
  for (const ServerId server : retiring) {
    TENURE_CHECK(of(server).standing == Standing::kLeaving);
    std::ranges::lower_bound(exceptions, server, {}, &Entry::server)->is_retired = true;
  }
}

}  // namespace tenure::ownership
