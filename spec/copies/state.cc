#include "state.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <functional>
#include <type_traits>

namespace copies {
namespace {

// So equal states have equal bytes.
static_assert(std::has_unique_object_representations_v<State>);

void for_each_stamp(State& state, auto visit) {
  for (Disk& disk : state.disks) visit(disk.stamp);
  visit(state.snapshot.stamp);
  for (Tenure& tenure : state.tenures) std::ranges::for_each(tenure.stamps, visit);
}

void for_each_set(State& state, auto visit) {
  visit(state.set);
  visit(state.backup);
  for (Tenure& tenure : state.tenures) visit(tenure.set);
}

void for_each_token(State& state, auto visit) {
  visit(state.token);
  for (Tenure& tenure : state.tenures) {
    visit(tenure.token);
    visit(tenure.last_write.token);
  }
  for_each_stamp(state, [&](Stamp& stamp) {
    visit(stamp.token);
    visit(stamp.last_write.token);
  });
  for_each_set(state, [&](Set& set) { visit(set.lost_through); });
}

void for_each_version(State& state, auto visit) {
  for_each_stamp(state, [&](Stamp& stamp) { visit(stamp.version); });
  for_each_set(state, [&](Set& set) { visit(set.version); });
}

// The numbers 0 and 1 stay, since a blank disk and the oldest snapshot bring them back.
void renumber(auto for_each_number) {
  uint64_t used = 0b11;
  for_each_number([&](uint8_t& number) { used |= uint64_t{1} << number; });
  if (std::has_single_bit(used + 1)) return;
  for_each_number(
      [&](uint8_t& number) { number = std::popcount(used & ((uint64_t{1} << number) - 1)); });
}

// Whether a deposed primary can never again answer a client, or change a disk.
bool is_shut_out(const State& state, const Tenure& tenure) {
  if (state.is_current(tenure) || state.left.restarts > 0 || state.left.late_reads > 0)
    return false;
  if (tenure.is_serving && tenure.fenced != 0) return false;
  const Servers unheard = tenure.set.members & ~tenure.heard;
  return is_within(tenure.set.members, tenure.barred) || (unheard & tenure.barred) != 0;
}

void for_each_servers(State& state, auto visit) {
  for (Servers* servers :
       {&state.homes, &state.primary, &state.in_service, &state.removed, &state.resigned,
        &state.has_bit, &state.trusted, &state.vouched, &state.dead, &state.failed, &state.is_old,
        &state.unmounted, &state.snapshot_of, &state.backup_homes, &state.keepers}) {
    visit(*servers);
  }
  std::ranges::for_each(state.requests, visit);
  for_each_set(state, [&](Set& set) { visit(set.members); });
  for (Tenure& tenure : state.tenures) {
    for (Servers* servers : {&tenure.server, &tenure.fenced, &tenure.barred, &tenure.heard,
                             &tenure.heard_trusted, &tenure.heard_vouched, &tenure.heard_unmounted,
                             &tenure.adding, &tenure.stamped, &tenure.spoiled}) {
      visit(*servers);
    }
  }
}

}  // namespace

Servers State::holders_among(Servers servers) const {
  Servers holders = 0;
  for_each_of(servers, [&](Servers one) {
    if (continues(one == unmounted ? unmounted_data : disk(one).data, answered)) holders |= one;
  });
  return holders;
}

bool State::is_beyond_help() const {
  return answered != 0 && holders_among((keepers | set.members) & in_service) == 0;
}

void State::normalize() {
  if (left.restarts == 0) left.bad_disks = left.unmounts = left.downgrades = 0;
  if (unmounted != 0 && !disk(unmounted).stamp.is_blank()) unmounted = unmounted_data = 0;
  if (left.bad_disks == 0) {
    left.snapshots = snapshot_of = 0;
    snapshot = {};
  }
  for (Tenure& tenure : tenures) {
    if (is_shut_out(*this, tenure)) tenure = {};
  }
  std::ranges::sort(tenures, std::greater(), &Tenure::token);
  renumber([&](auto visit) { for_each_token(*this, visit); });
  renumber([&](auto visit) { for_each_version(*this, visit); });
}

// All that is known of one server is moved into a column. The sum of the columns' hashes does not
// depend on their order.
uint64_t State::fingerprint() const {
  struct Column {
    uint64_t bits;
    Disk disk;
    std::array<Stamp, kMostTenures> stamps;
    std::array<uint8_t, 7> padding;
  };
  static_assert(std::has_unique_object_representations_v<Column>);

  State rest = *this;
  std::array<Column, kMostServers> columns{};
  for_each_servers(rest, [&](Servers& servers) {
    for (int i = 0; i < kMostServers; ++i) {
      columns[i].bits = columns[i].bits << 1 | (servers >> i & 1);
    }
    servers = 0;
  });
  uint64_t sum = 0;
  for (int i = 0; i < kMostServers; ++i) {
    std::swap(columns[i].disk, rest.disks[i]);
    for (int t = 0; t < kMostTenures; ++t) {
      std::swap(columns[i].stamps[t], rest.tenures[t].stamps[i]);
    }
    sum += XXH3_64bits(&columns[i], sizeof(Column));
  }
  return XXH3_64bits(&rest, sizeof(rest)) + sum;
}

}  // namespace copies
