#include "consensus/mover.h"

#include <ranges>

#include "consensus/quorum.h"

namespace tenure::consensus {
namespace {

// Each replacement of a memory makes the wait before its return four times as long, so many times.
constexpr int kMostOustingsCounted = 6;

// Whether what it lacks of the log would have to stay on a disk that is too small for that.
bool is_too_small(const Environment& environment, const ProgressTracker& tracker, ServerId spare) {
  const memory::HostInfo& info = environment.last_info(spare);
  const memory::DiskState& disk = info.disk;
  if (disk.archive == memory::ArchiveState::kWorking) return false;
  // Then a copy waits, even one that would just fit, and nothing will make room for it.
  if (info.short_of_room) return true;
  if (disk.free_bytes == 0) return false;
  if (const Replica* replica = tracker.replica_of(spare)) {
    return disk.free_bytes < replica->gap().size();
  }
  return std::ranges::any_of(tracker, [&](const ReplicaProgress& other) {
    return other.replica && other.replica->accepted() > Position(disk.free_bytes);
  });
}

// The members and the spares, as they are at one moment.
class Options {
 public:
  struct Choice {
    Move move;
    bool spreads = false;  // Otherwise it only makes the cell's history more even.
  };

  Options(const Environment& environment, const ProgressTracker& tracker, const Members& members)
      : environment_(environment), settings_(environment.settings()) {
    for (const Member& member : members | std::views::reverse) {
      const auto site = std::ranges::find(settings_.cell, member.memory, &Site::memory);
      if (site != settings_.cell.end()) members_.push_back(*site);
    }
    // Each group starts looking elsewhere, so that they do not all pick the same memory.
    for (size_t i = 0; i < settings_.cell.size(); ++i) {
      const Site& site = settings_.cell[(settings_.group.value + i) % settings_.cell.size()];
      if (!std::ranges::count(members, site.memory, &Member::memory) &&
          !is_absent(environment, site.memory)) {
        spares_.push_back({site, is_too_small(environment, tracker, site.memory)});
      }
    }
  }

  bool is_leaving(ServerId member) const {
    const auto site = std::ranges::find(members_, member, &Site::memory);
    return site == members_.end() || site->leaving;
  }

  std::optional<Move> replace(ServerId from, bool may_be_leaving = false) const {
    const auto drawbacks = [&](const Spare& spare) {
      return std::tuple(spare.leaving, spare.is_too_small, spare.drained,
                        crowding(spare, members_, from), !spare.planned);
    };
    const Spare* best = nullptr;
    for (const Spare& spare : spares_) {
      if ((spare.leaving && !may_be_leaving) || breaks_drains(from, spare) ||
          breaks_zones(settings_.cell, members_, settings_.replicas, from, spare)) {
        continue;
      }
      if (!best || drawbacks(spare) < drawbacks(*best)) best = &spare;
    }
    return best ? std::optional(Move{from, best->memory}) : std::nullopt;
  }

  // There is none while a server is drained, since its operator has counted on today's members.
  std::optional<Choice> best_choice() const {
    if (std::ranges::any_of(settings_.cell, &Site::drained)) return std::nullopt;
    std::optional<Choice> best;
    std::pair<Crowding, int> least;
    for (const Site& from : members_) {
      for (const Spare& to : spares_) {
        const std::pair change(change_by_swap(members_, from, to), from.planned - to.planned);
        if (to.leaving || to.is_too_small || change >= least) continue;
        least = change;
        best = Choice{{from.memory, to.memory}, change.first < Crowding()};
      }
    }
    const auto is_away = [&](const Site& site) { return is_absent(environment_, site.memory); };
    return best && !best->spreads && std::ranges::any_of(members_, is_away) ? std::nullopt : best;
  }

 private:
  struct Spare : Site {
    bool is_too_small = false;
  };

  // Servers whose drains were checked may all be stopped together, so the others keep a majority.
  bool breaks_drains(ServerId from, const Site& to) const {
    const size_t spared = std::ranges::count_if(
        members_, [&](const Site& member) { return member.is_spared && member.memory != from; });
    return to.is_spared && spared + 1 + majority_of(settings_.replicas) > settings_.replicas;
  }

  const Environment& environment_;
  const Settings& settings_;
  std::vector<Site> members_;  // But for any that the log may no longer use.
  std::vector<Spare> spares_;  // Those that work.
};

}  // namespace

std::optional<Move> Mover::plan(const Environment& environment, const ProgressTracker& tracker,
                                const Members& members) {
  if (const auto ousted = std::exchange(ousting_, std::nullopt);
      ousted && !std::ranges::count(members, *ousted, &Member::memory)) {
    times_ousted_[*ousted] = std::min(times_ousted_[*ousted] + 1, kMostOustingsCounted);
  }
  const std::optional<ServerId> chosen_before = std::exchange(chosen_, std::nullopt);
  const Options options(environment, tracker, members);
  const auto is_leaving = [&](const Member& member) { return options.is_leaving(member.memory); };

  // A vote comes first, and is better on a memory that is leaving than nowhere. But a group that
  // has left all of those may have been taken at its word, and never goes back.
  const std::vector<ServerId> overdue = tracker.gone();
  for (const Member& member : members) {
    if (!std::ranges::count(overdue, member.memory)) continue;
    if (auto move = options.replace(member.memory, std::ranges::any_of(members, is_leaving))) {
      ousting_ = member.memory;
      return move;
    }
  }
  for (const Member& member : members) {
    if (tracker.find(member.memory) && !is_leaving(member)) continue;
    if (auto move = options.replace(member.memory)) return move;
  }

  const std::optional<Options::Choice> choice = options.best_choice();
  if (!choice) return std::nullopt;
  chosen_ = choice->move.to;
  if (chosen_ != chosen_before) chosen_at_ = environment.now();
  const int relapses = std::max(times_ousted_[*chosen_] - 1, 0);
  const Duration waited = (environment.now() - chosen_at_) / (1 << 2 * relapses);
  const bool is_due =
      (choice->spreads && relapses == 0) || waited >= environment.settings().replace_after;
  return is_due ? std::optional(choice->move) : std::nullopt;
}

}  // namespace tenure::consensus
