#include "server/api/places.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tenure::server {
namespace {

// One holds little if there is room for this many like it.
constexpr size_t kSmallHolders = 64;

}  // namespace

Places::Share Places::take(Caller caller, size_t amount, std::function<void()> give_way,
                           Instant now) {
  const Path own{static_cast<uint64_t>(caller.role), caller.source, caller.connection};
  std::vector<std::function<void()>> to_give_way;
  std::unique_lock lock(mutex_);
  if (const size_t wanted = everybody_.held + leaving_amount_ + amount; wanted > limit_) {
    // The greedy push each other out too, and must leave the last of the room to the rest.
    if (wanted > most_for(limit_) - (is_large(held_by(own) + amount) ? limit_ / 8 : 0))
      return nullptr;
    const std::optional<Branch> giver = who_gives_way(own, amount, now);
    if (!giver) return nullptr;
    while (everybody_.held + amount > limit_ && find(*giver))
      to_give_way.push_back(unseat_newest_of(greediest_in(*giver)));
  }
  std::list<Taken>::iterator taken;
  update(everybody_, own, now, [&](Holder& connection) {
    taken = connection.taken.insert(connection.taken.end(), {amount, std::move(give_way)});
    connection.held += amount;
  });
  ++count_;
  lock.unlock();

  for (const auto& ask : to_give_way) ask();
  return {this, [own, taken](Places* places) { places->give_back(own, taken); }};
}

size_t Places::count() const {
  const std::lock_guard lock(mutex_);
  return count_;
}

std::optional<Places::Branch> Places::who_gives_way(const Path& own, size_t amount,
                                                    Instant now) const {
  Branch branch;
  std::optional<Branch> peers;  // The nearest who together hold enough.
  for (const uint64_t step : own) {
    const Holder* holder = find(branch);
    if (!holder || holder->is_empty()) break;
    if (!branch.empty() && holder->held >= amount) peers = branch;
    Branch rival = branch;
    rival.push_back(holder->greediest());
    branch.push_back(step);
    if (held_by(rival) > held_by(branch) + amount) return rival;
  }
  if (!peers || find(own) || is_large(amount)) return std::nullopt;
  return now - find(greediest_in(*peers))->since >= kLeastTurn ? peers : std::nullopt;
}

bool Places::is_large(size_t amount) const { return amount > limit_ / kSmallHolders; }

const Places::Holder* Places::find(std::span<const uint64_t> branch) const {
  const Holder* holder = &everybody_;
  for (const uint64_t step : branch) {
    const auto part = holder->parts.find(step);
    if (part == holder->parts.end()) return nullptr;
    holder = &part->second;
  }
  return holder;
}

size_t Places::held_by(std::span<const uint64_t> branch) const {
  const Holder* holder = find(branch);
  return holder ? holder->held : 0;
}

Places::Path Places::greediest_in(Branch branch) const {
  Path path{};
  while (branch.size() < path.size()) branch.push_back(find(branch)->greediest());
  std::ranges::copy(branch, path.begin());
  return path;
}

void Places::update(Holder& holder, std::span<const uint64_t> path, Instant now,
                    absl::FunctionRef<void(Holder&)> change) {
  if (path.empty()) return change(holder);
  const uint64_t id = path.front();
  const auto [entry, is_new] = holder.parts.try_emplace(id);
  Holder& part = entry->second;
  if (is_new) part.since = now;
  holder.ranks.erase(part.rank(id));
  holder.held -= part.held;
  update(part, path.subspan(1), now, change);
  holder.held += part.held;
  if (part.is_empty()) {
    holder.parts.erase(entry);
  } else {
    holder.ranks.insert(part.rank(id));
  }
}

// As if it had been refused.
std::function<void()> Places::unseat_newest_of(const Path& path) {
  update(everybody_, path, {}, [&](Holder& connection) {
    leaving_.splice(leaving_.end(), connection.taken, std::prev(connection.taken.end()));
    connection.held -= leaving_.back().amount;
  });
  leaving_amount_ += leaving_.back().amount;
  return std::exchange(leaving_.back().give_way, nullptr);
}

void Places::give_back(const Path& path, std::list<Taken>::iterator taken) {
  const std::lock_guard lock(mutex_);
  --count_;
  if (!taken->give_way) {
    leaving_amount_ -= taken->amount;
    leaving_.erase(taken);
    return;
  }
  update(everybody_, path, {}, [&](Holder& connection) {
    connection.held -= taken->amount;
    connection.taken.erase(taken);
  });
}

}  // namespace tenure::server
