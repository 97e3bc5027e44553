#include "pod/deciding/proposers.h"

#include <set>

namespace tenure::pod {

void Proposers::hold(Proposer proposer) {
  if (!note(proposer)) return;
  untold_[{proposer.group, proposer.process}] =
      known_[proposer.group].named[proposer.process].epoch;
}

void Proposers::take(ServerId from, const Proposer& proposer) {
  note(proposer);
  Teller& sender = teller(from, proposer.incarnation);
  if (proposer.number > sender.heard + 1) sender.gap_at = context_.now();
  sender.heard = std::max(sender.heard, proposer.number);
}

void Proposers::take(const Beat& beat) {
  Teller& writer = teller(beat.process, beat.sign.incarnation);
  if (std::exchange(writer.announced, beat.proposers_told) != beat.proposers_told)
    writer.announced_at = context_.now();
}

Proposers::Teller& Proposers::teller(ServerId process, uint32_t incarnation) {
  Teller& known = tellers_[process];
  if (known.incarnation != incarnation)
    known = {.incarnation = incarnation, .gap_at = known.last_loss()};
  return known;
}

bool Proposers::note(const Proposer& proposer) {
  const Layout& layout = context_.layout;
  if (proposer.group.value >= layout.groups() || proposer.process.value >= layout.servers())
    return false;
  Wait& known = known_[proposer.group].named[proposer.process];
  const bool is_news = proposer.epoch > known.epoch || known.until != kNever;
  known = {std::max(known.epoch, proposer.epoch)};
  return is_news;
}

Proposers::Waits Proposers::await(GroupId group) {
  Waits& waits = known_[group];
  const Instant until = context_.now() + context_.pace.timeout;
  for (auto& [process, wait] : waits.named) wait.until = std::min(wait.until, until);

  if (may_be_untold(group)) {
    waits.for_all_until = until;
    awaits_all_since_ = missed_at_ = context_.now();
  }
  return waits;
}

bool Proposers::may_be_untold(GroupId group) const {
  const Layout& layout = context_.layout;
  const Route& route = routes_.of(group);
  const bool names_leader = route.ballot != Ballot();
  const ServerId last = consensus::proposer_of(route.ballot);
  // Any other leader fell before this run began.
  if (route.version == 0 || (names_leader && last == context_.self))
    return runs_since_ > context_.now() - context_.pace.timeout;
  const CellId cell = names_leader ? layout.cell_of(last) : layout.cell_of(group);
  const Instant oldest_held = context_.now() - layout.shape().epoch * int64_t{kMaxTicksAhead};
  const auto was_missed = [&](ServerId process) {
    return tellers_.contains(process) && tellers_.at(process).last_loss() > oldest_held;
  };
  if (names_leader ? was_missed(last) : std::ranges::any_of(layout.servers_in(cell), was_missed))
    return true;
  if (cell == context_.home) return runs_since_ > oldest_held;
  return CellId((cell.value + 1) % layout.cells()) != context_.home || leads_since_ > oldest_held;
}

// A cell-mate shows life at every beat. Any other does so after a death, and is doubted until then.
bool Proposers::misses_any() const {
  const auto is_missed = [&](ServerId mate) {
    return !membership_.is_dead(mate) && membership_.heard(mate) < awaits_all_since_;
  };
  return std::ranges::count(membership_.lives(), Life::kDoubtful) > 0 ||
         std::ranges::any_of(context_.layout.servers_in(context_.home), is_missed);
}

bool Proposers::holds_up(const Waits& waits, Epoch settled) const {
  const Instant now = context_.now();
  const auto is_live = [](Life life) { return life != Life::kDead; };
  if (now < waits.for_all_until && std::ranges::count_if(membership_.lives(), is_live) > 1 &&
      (now < missed_at_ + context_.pace.overdue || misses_any())) {
    return true;
  }
  return std::ranges::any_of(waits.named, [&](const auto& entry) {
    const auto& [process, wait] = entry;
    return now < wait.until && wait.epoch > settled && !membership_.is_dead(process);
  });
}

void Proposers::beat(bool leads_cell) {
  has_told_in_beat_ = false;
  if (!leads_cell) leads_since_ = context_.now();
  // Nothing has been held before the pod began.
  if (context_.layout.is_starting_at(context_.clock.time())) runs_since_ = leads_since_ = kLongAgo;
}

void Proposers::advance() {
  if (context_.now() < awaits_all_since_ + context_.pace.timeout && misses_any())
    missed_at_ = context_.now();
  if (untold_.empty() || std::exchange(has_told_in_beat_, true)) return;
  const auto cell = context_.layout.servers_in(context_.home);
  std::set<ServerId> heirs(cell.begin(), cell.end());
  const CellId next((context_.home.value + 1) % context_.layout.cells());
  if (const auto rescuer = ring_.proxy_for(next)) heirs.insert(*rescuer);
  std::erase_if(heirs, [&](ServerId id) { return id == context_.self || membership_.is_dead(id); });
  for (const auto& [key, epoch] : std::exchange(untold_, {})) {
    const Bytes item =
        encode(Item(Proposer{key.first, key.second, epoch, context_.incarnation, ++told_}));
    for (const ServerId heir : heirs) batcher_.leave({heir}, item);
  }
}

}  // namespace tenure::pod
