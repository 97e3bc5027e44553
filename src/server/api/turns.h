#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <map>
#include <set>
#include <utility>

namespace tenure::server {

// What waits for a thread's time. Roles take turns, within each its addresses do, and within each
// of those its lines. So more connections get a caller no more of the turns of others.
template <typename Item>
class Turns {
 public:
  using Path = std::array<uint64_t, 3>;  // A role, an address and a line.
  using Ticket = uint64_t;               // They rise.

  bool empty() const { return tickets_.empty(); }
  Ticket last_ticket() const { return last_ticket_; }
  bool has_served_through(Ticket ticket) const { return empty() || *tickets_.begin() > ticket; }

  void add(const Path& path, Item item) {
    Branch* branch = &root_;
    for (const uint64_t step : path) {
      const auto [part, is_new] = branch->parts.try_emplace(step);
      if (is_new) branch->order.push_back(step);
      branch = &part->second;
    }
    branch->line.emplace_back(++last_ticket_, std::move(item));
    tickets_.insert(tickets_.end(), last_ticket_);
  }

  // It must not be empty.
  Item take() { return take_from(root_); }

 private:
  struct Branch {
    std::map<uint64_t, Branch> parts;  // Those in which something waits.
    std::list<uint64_t> order;         // Of those.
    std::list<std::pair<Ticket, Item>> line;
  };

  Item take_from(Branch& branch) {
    if (branch.parts.empty()) {
      auto [ticket, item] = std::move(branch.line.front());
      branch.line.pop_front();
      tickets_.erase(ticket);
      return std::move(item);
    }
    const auto part = branch.parts.find(branch.order.front());
    Item item = take_from(part->second);
    if (part->second.parts.empty() && part->second.line.empty()) {
      branch.parts.erase(part);
      branch.order.pop_front();
    } else {
      branch.order.splice(branch.order.end(), branch.order, branch.order.begin());
    }
    return item;
  }

  Branch root_;
  std::set<Ticket> tickets_;  // Of all that waits.
  Ticket last_ticket_ = 0;
};

}  // namespace tenure::server
