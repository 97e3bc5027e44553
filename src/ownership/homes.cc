#include "ownership/homes.h"

#include <algorithm>

#include "base/check.h"
#include "ownership/packed.h"

namespace tenure::ownership {

ServerList Homes::of(uint32_t index, const GroupDraw& draw) const {
  if (is_drawn(index)) return with_successors(draw.of(index));
  return successors_.empty() ? stored(index) : with_successors(stored(index));
}

ServerList Homes::stored(uint32_t index) const {
  const Row& row = rows_[index];
  if (row.count > row.servers.size()) return long_.at(index);
  return ServerList(row.servers.begin(), row.servers.begin() + row.count);
}

bool Homes::has_successor_among(std::span<const ServerId> servers) const {
  return std::ranges::any_of(servers, [this](ServerId id) { return successor_of(id) != id; });
}

ServerList Homes::with_successors(std::span<const ServerId> servers) const {
  ServerList list;
  for (const ServerId server : servers) {
    const ServerId heir = successor_of(server);
    if (std::ranges::count(list, heir) == 0) list.push_back(heir);
  }
  return list;
}

void Homes::put(uint32_t index, std::span<const ServerId> servers, const GroupDraw& draw) {
  const ServerList homes = with_successors(servers);
  put_drawn(index);
  if (homes != of(index, draw)) store(index, homes);
}

void Homes::put_drawn(uint32_t index) {
  if (is_drawn(index)) return;
  long_.erase(index);
  rows_[index] = {};
}

void Homes::store(uint32_t index, std::span<const ServerId> servers) {
  if (index >= size()) rows_.resize(index + 1);
  Row& row = rows_[index];
  row.count = servers.size();
  if (servers.size() > row.servers.size()) {
    long_[index].assign(servers.begin(), servers.end());
  } else {
    std::ranges::transform(servers, row.servers.begin(), &ServerId::value);
  }
}

void Homes::raise_ticket(uint32_t index, uint64_t ticket) {
  if (ticket <= ticket_of(index)) return;
  if (index >= tickets_.size()) tickets_.resize(index + 1);
  tickets_[index] = ticket;
  newest_ticket_ = std::max(newest_ticket_, ticket);
}

void Homes::take(Succession succession) {
  const ServerId heir = successor_of(succession.to);
  TENURE_CHECK(successor_of(succession.from) == succession.from && heir != succession.from);
  while (successors_.size() <= succession.from.value) successors_.emplace_back(successors_.size());
  std::ranges::replace(successors_, succession.from, heir);
}

}  // namespace tenure::ownership

namespace tenure {

void Codec<ownership::Homes>::put(Bytes& out, const ownership::Homes& homes) {
  using ownership::put_packed;
  tenure::put(out, homes.successors_);
  std::vector<uint16_t> servers;
  put_varint(out, homes.size());
  put_packed(out, homes.size(), [&](uint32_t index) {
    if (homes.is_drawn(index)) return 0;
    for (const ServerId server : homes.stored(index)) servers.push_back(server.value);
    return homes.rows_[index].count + 1;
  });
  ownership::put_column(out, servers);
  put_varint(out, homes.newest_ticket_);
  put_varint(out, homes.tickets_.size());
  put_packed(out, homes.tickets_.size(), [&](uint32_t index) {
    return homes.ticket_of(index) - homes.last_forgotten_ticket();
  });
}

void Codec<ownership::Homes>::get(Reader& in, ownership::Homes& homes) {
  homes = {};
  tenure::get(in, homes.successors_);
  const auto counts = ownership::get_column<uint32_t>(in, ownership::get_packed_count(in));
  size_t total = 0;
  for (const uint32_t count : counts) {
    if (count > ownership::kMaxCandidates + 1) return in.fail();
    total += std::max(count, 1U) - 1;
  }
  std::vector<ServerId> servers;
  ownership::get_packed(in, total, [&](size_t, uint32_t id) { servers.emplace_back(id); });
  if (!in.ok()) return;
  homes.rows_.resize(counts.size());
  std::span<const ServerId> rest(servers);
  for (uint32_t index = 0; index < counts.size(); ++index) {
    if (counts[index] == 0) continue;
    homes.store(index, rest.first(counts[index] - 1));
    rest = rest.subspan(counts[index] - 1);
  }
  homes.newest_ticket_ = in.varint();
  homes.tickets_.resize(ownership::get_packed_count(in));
  ownership::get_packed(in, homes.tickets_.size(), [&](size_t index, uint32_t above) {
    homes.tickets_[index] = homes.last_forgotten_ticket() + above;
  });
}

}  // namespace tenure
