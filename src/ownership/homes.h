#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "ownership/candidate_set.h"
#include "ownership/group_draw.h"

namespace tenure::ownership {

// Server `to` takes the place of `from` in all the homes of a group. It changes no set.
struct Succession {
  ServerId from;
  ServerId to;
  TENURE_FIELDS(from, to)
};

// Where the copies of one group's shards belong, by index and in order of preference. A shard's
// homes are the servers that were drawn for it until somebody gives it others, and only those
// others are stored. No homes name a server twice.
class Homes {
 public:
  // A ticket puts operators' changes in order. Only so many of the last are told apart, so that
  // each takes ten bits in a checkpoint.
  static constexpr uint64_t kTicketsKept = (1 << 10) - 1;

  // Every index from this one on is drawn.
  uint32_t size() const { return rows_.size(); }
  void prefetch(uint32_t index) const {
    if (index < size()) tenure::prefetch(&rows_[index]);
  }
  bool is_drawn(uint32_t index) const { return index >= size() || rows_[index].count == kDrawn; }
  // With each server's successor in its place. Empty: the shard has no homes.
  ServerList of(uint32_t index, const GroupDraw& draw) const;
  // Whether they are drawn, and none of them has a successor.
  bool are_as_drawn(uint32_t index, const GroupDraw& draw) const {
    return is_drawn(index) && (successors_.empty() || !has_successor_among(draw.of(index)));
  }
  // Whether they are these servers, and were not drawn.
  bool are_given_as(uint32_t index, std::span<const ServerId> servers) const {
    if (index >= size()) return false;
    const Row& row = rows_[index];
    if (row.count != servers.size()) return false;
    if (row.count > row.servers.size())
      return std::ranges::equal(with_successors(stored(index)), servers);
    bool are_same = true;
    for (size_t place = 0; place < servers.size(); ++place)
      are_same &= successor_of(ServerId(row.servers[place])) == servers[place];
    return are_same;
  }
  // The server itself, if it has none.
  ServerId successor_of(ServerId server) const {
    return server.value < successors_.size() ? successors_[server.value] : server;
  }
  // No row takes this ticket or an earlier one, since it may have had a later change.
  uint64_t last_forgotten_ticket() const {
    return newest_ticket_ - std::min(newest_ticket_, kTicketsKept);
  }
  // A row takes only a change whose ticket is higher than this.
  uint64_t ticket_of(uint32_t index) const {
    return std::max(index < tickets_.size() ? tickets_[index] : 0, last_forgotten_ticket());
  }

  void put(uint32_t index, std::span<const ServerId> servers, const GroupDraw& draw);
  void put_drawn(uint32_t index);
  // It never lowers the row's ticket.
  void raise_ticket(uint32_t index, uint64_t ticket);
  // The first server must have no successor yet, and must not be the second's.
  void take(Succession succession);

 private:
  friend struct Codec<Homes>;

  static constexpr uint16_t kDrawn = UINT16_MAX;
  struct Row {
    uint16_t count = kDrawn;
    std::array<uint16_t, 3> servers{};  // Unless there are more. Those are in `long_`.
  };

  // Without successors. The row must not be drawn.
  ServerList stored(uint32_t index) const;
  void store(uint32_t index, std::span<const ServerId> servers);
  bool has_successor_among(std::span<const ServerId> servers) const;
  ServerList with_successors(std::span<const ServerId> servers) const;

  std::vector<Row> rows_;
  absl::flat_hash_map<uint32_t, ServerList> long_;
  std::vector<uint64_t> tickets_;  // By index. It may end early.
  uint64_t newest_ticket_ = 0;
  std::vector<ServerId> successors_;  // By server. No successor has another.
};

}  // namespace tenure::ownership

// Packed columns. README.md here gives the bytes.
template <>
struct tenure::Codec<tenure::ownership::Homes> {
  static void put(Bytes& out, const ownership::Homes& homes);
  static void get(Reader& in, ownership::Homes& homes);
};
