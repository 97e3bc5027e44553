#include "pod/serve_events.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::pod {
namespace {

constexpr size_t kEventsBetweenLooksAtRoom = 32;
// A server's number is a varint of up to 5 bytes.
constexpr size_t kMostBytesOfList = 5 * ownership::kMaxCandidates;

bool fits_in_run_of(const ServeEvent& first, ServeEvent::Kind kind, const CandidatesAnswer& set,
                    const ServeDetails& details) {
  return kind == first.kind && set.lost_through == first.set.lost_through &&
         set.in_doubt == first.set.in_doubt && set.is_vacant == first.set.is_vacant &&
         details.server == first.server && details.within == first.within &&
         details.reason.data() == first.reason.data();
}

void read_list(Reader& column, uint64_t size, ownership::ServerList& servers) {
  servers.resize(size);
  for (ServerId& server : servers) server = ServerId(column.varint());
}

}  // namespace

void ServeEvents::add(ServeEvent::Kind kind, uint32_t shard, Epoch token,
                      const CandidatesAnswer& set, const ServeDetails& details) {
  ++count_;
  ++last_number_;
  if (!runs_.empty() && fits_in_run_of(runs_.back().first, kind, set, details))
    return add_to_columns(shard, token, set, details.id);
  const auto& [server, id, reason, within] = details;
  runs_.push_back({{kind, shard, token, set, server, id, reason, within, last_number_}, ends_});
}

void ServeEvents::make_room() {
  room_ = kEventsBetweenLooksAtRoom;
  for (size_t column = 0; column < kColumns; ++column) {
    const bool has_lists = column == kServers || column == kHomes;
    const size_t needed = ends_[column] + room_ * (has_lists ? kMostBytesOfList : kMaxVarintBytes);
    if (needed > columns_[column].size()) columns_[column].resize(needed + ends_[column]);
  }
}

[[gnu::flatten]] void ServeEvents::add_to_columns(uint32_t shard, Epoch token,
                                                  const CandidatesAnswer& set, uint64_t id) {
  if (room_ == 0) make_room();
  --room_;
  const auto write = [this](Column column, auto fill) {
    char* const first = columns_[column].data();
    char* out = first + ends_[column];
    fill(out);
    ends_[column] = out - first;
  };
  const auto number = [&](Column column, uint64_t value) {
    write(column, [value](char*& out) { put_varint(out, value); });
  };
  const auto list = [&](Column column, std::span<const ServerId> servers) {
    TENURE_CHECK(servers.size() <= ownership::kMaxCandidates);
    write(column, [servers](char*& out) {
      for (const ServerId server : servers) put_varint(out, server.value);
    });
  };
  number(kShards, shard);
  number(kTokens, token.value);
  number(kVersions, set.version);
  number(kBorns, set.born.value);
  number(kIds, id);
  number(kAreNew, uint64_t{set.is_new});
  number(kSizes, set.servers.size());
  list(kServers, set.servers);
  const bool lists_homes = set.homes != set.servers;
  number(kHomeSizes, lists_homes ? set.homes.size() + 1 : 0);
  if (lists_homes) list(kHomes, set.homes);
}

ByteView ServeEvents::column_of(size_t run, Column column) const {
  const uint32_t start = runs_[run].starts[column];
  const Offsets& ends = run + 1 < runs_.size() ? runs_[run + 1].starts : ends_;
  return ByteView(columns_[column]).substr(start, ends[column] - start);
}

std::vector<ServeEvent> ServeEvents::unpacked() const {
  std::vector<ServeEvent> events;
  events.reserve(count_);
  for (size_t run = 0; run < runs_.size(); ++run) {
    const auto reader = [&](Column column) { return Reader(column_of(run, column)); };
    std::array in{reader(kShards), reader(kTokens), reader(kVersions), reader(kBorns),
                  reader(kIds),    reader(kSizes),  reader(kServers),  reader(kHomeSizes),
                  reader(kHomes),  reader(kAreNew)};
    ServeEvent event = events.emplace_back(runs_[run].first);
    while (!in[kShards].rest().empty()) {
      ++event.number;
      event.shard = in[kShards].varint();
      event.token = Epoch(in[kTokens].varint());
      event.id = in[kIds].varint();
      event.set.version = in[kVersions].varint();
      event.set.born = Epoch(in[kBorns].varint());
      event.set.is_new = in[kAreNew].varint() != 0;
      read_list(in[kServers], in[kSizes].varint(), event.set.servers);
      if (const uint64_t size = in[kHomeSizes].varint(); size > 0) {
        read_list(in[kHomes], size - 1, event.set.homes);
      } else {
        event.set.homes = event.set.servers;
      }
      events.push_back(event);
    }
  }
  return events;
}

}  // namespace tenure::pod
