#include "server/api/places.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tenure::server {
namespace {

// One holds little if there is room for this many like it.
constexpr size_t kSmallHolders = 64;

}  // namespace

Places::Share Places::take(Caller caller, size_t amount, std::function<void()> give_way) {
  std::vector<std::function<void()>> to_give_way;
  std::unique_lock lock(mutex_);
  if (held_ + amount > limit_) {
    Connection* greedy = greedier_than(caller, amount);
    // The greedy push each other out too, and must leave the last of the room to the rest.
    const bool is_large = held_by(caller) + amount > limit_ / kSmallHolders;
    const size_t most = most_for(limit_) - (is_large ? limit_ / 8 : 0);
    if (!greedy || held_ + amount > most) return nullptr;
    // The newest go, as if they had been refused.
    while (held_ - leaving_ + amount > limit_ && !greedy->staying.empty()) {
      greedy->leaving.splice(greedy->leaving.end(), greedy->staying, --greedy->staying.end());
      leaving_ += greedy->leaving.back().amount;
      to_give_way.push_back(std::exchange(greedy->leaving.back().give_way, nullptr));
    }
  }
  Connection& own = connections_of(caller.role).by_id[caller.connection];
  const auto taken = own.staying.insert(own.staying.end(), {amount, std::move(give_way)});
  set_held(caller, own, own.held + amount);
  ++count_;
  lock.unlock();

  for (const auto& ask : to_give_way) ask();
  return {this, [caller, taken](Places* places) { places->give_back(caller, taken); }};
}

size_t Places::count() const {
  const std::lock_guard lock(mutex_);
  return count_;
}

Places::Connection* Places::greedier_than(Caller caller, size_t amount) {
  Connections& own = connections_of(caller.role);
  const auto greediest_of = [](Connections& role) {
    return &role.by_id.at(role.by_held.rbegin()->second);
  };
  Connections& most = *std::ranges::max_element(roles_, {}, &Connections::held);
  if (most.held > own.held + amount) return greediest_of(most);
  if (own.by_held.empty()) return nullptr;
  return greediest_of(own)->held > held_by(caller) + amount ? greediest_of(own) : nullptr;
}

size_t Places::held_by(Caller caller) {
  const auto& connections = connections_of(caller.role).by_id;
  const auto known = connections.find(caller.connection);
  return known == connections.end() ? 0 : known->second.held;
}

void Places::set_held(Caller caller, Connection& connection, size_t held) {
  Connections& role = connections_of(caller.role);
  role.by_held.erase({connection.held, caller.connection});
  if (held > 0) role.by_held.emplace(held, caller.connection);
  role.held += held - connection.held;
  held_ += held - connection.held;
  connection.held = held;
}

void Places::give_back(Caller caller, std::list<Taken>::iterator taken) {
  const std::lock_guard lock(mutex_);
  auto& connections = connections_of(caller.role).by_id;
  Connection& own = connections.at(caller.connection);
  set_held(caller, own, own.held - taken->amount);
  --count_;
  if (!taken->give_way) leaving_ -= taken->amount;
  (taken->give_way ? own.staying : own.leaving).erase(taken);
  if (own.staying.empty() && own.leaving.empty()) connections.erase(caller.connection);
}

}  // namespace tenure::server
