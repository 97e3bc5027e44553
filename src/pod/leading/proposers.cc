#include "pod/leading/proposers.h"

#include <set>

namespace tenure::pod {

void Proposers::hold(Proposer proposer) {
  if (!take(proposer)) return;
  untold_[{proposer.group, proposer.process}] = known_[proposer.group][proposer.process].epoch;
}

bool Proposers::take(const Proposer& proposer) {
  const Layout& layout = context_.layout;
  if (proposer.group.value >= layout.groups() || proposer.process.value >= layout.servers())
    return false;
  Wait& known = known_[proposer.group][proposer.process];
  const bool is_news = proposer.epoch > known.epoch || known.until != kNever;
  known = {std::max(known.epoch, proposer.epoch)};
  return is_news;
}

Proposers::Waits Proposers::await(GroupId group) {
  Waits& waits = known_[group];
  for (auto& [process, wait] : waits)
    wait.until = std::min(wait.until, context_.now() + context_.pace.timeout);
  return waits;
}

void Proposers::advance() {
  if (untold_.empty() || std::exchange(has_told_in_beat_, true)) return;
  const auto cell = context_.layout.servers_in(context_.home);
  std::set<ServerId> heirs(cell.begin(), cell.end());
  const CellId next((context_.home.value + 1) % context_.layout.cells());
  if (const auto rescuer = ring_.proxy_for(next)) heirs.insert(*rescuer);
  std::erase_if(heirs, [&](ServerId id) { return id == context_.self || membership_.is_dead(id); });
  for (const auto& [key, epoch] : std::exchange(untold_, {})) {
    const Bytes item = encode(Item(Proposer{key.first, key.second, epoch}));
    for (const ServerId heir : heirs) batcher_.send({heir}, item);
  }
}

}  // namespace tenure::pod
