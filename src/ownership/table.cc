#include "ownership/table.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/planted.h"
#include "ownership/out_of_sync.h"
#include "ownership/set_request.h"

namespace tenure::ownership {
namespace {

// A seal's changes lie far apart, so the rows of later ones are fetched meanwhile.
constexpr size_t kChangesAhead = 8;

bool are_of_servers(std::span<const ServerIncarnation> incarnations) {
  return std::ranges::all_of(incarnations,
                             [](ServerIncarnation one) { return one.server.value < kMaxServers; });
}

}  // namespace

Value Table::value_in(Epoch epoch, uint32_t index) const {
  TENURE_CHECK(epoch == settled_ || knows(epoch));
  if (index >= size()) return {};
  return epoch == settled_ ? rows_[index] : moves_.value_in(epoch, index, rows_);
}

std::vector<uint16_t> Table::primaries_in(Epoch epoch) const {
  TENURE_CHECK(epoch == settled_ || knows(epoch));
  std::vector<uint16_t> primaries(rows_.primaries().begin(), rows_.primaries().end());
  moves_.undo_after(epoch, primaries);
  return primaries;
}

std::vector<Move> Table::moves_in(Epoch epoch) const {
  TENURE_CHECK(knows(epoch));
  std::vector<Move> moves;
  for_each_move_in(epoch, [&](uint32_t index, Value from, Value to) {
    moves.push_back({index, from, to});
  });
  return moves;
}

uint32_t Table::moves_repeating(Epoch epoch, uint64_t failovers) const {
  const auto found = moves_through_failover_.find(epoch);
  if (failovers == 0 || found == moves_through_failover_.end()) return 0;
  return found->second[std::min<uint64_t>(failovers, found->second.size()) - 1];
}

Epoch Table::first_news_from(Epoch epoch) const {
  TENURE_CHECK(knows(epoch));
  const auto first_in = [&](const auto& by_epoch) {
    const auto found = by_epoch.lower_bound(epoch);
    return found == by_epoch.end() ? settled_ + 1 : found->first;
  };
  return std::min({moves_.first_from(epoch).value_or(settled_ + 1), set_news_.first_from(epoch),
                   first_in(renewals_), first_in(additions_)});
}

void Table::forget_moves_through(Epoch epoch) {
  TENURE_CHECK(epoch <= settled_);
  const auto forget = [&](auto& by_epoch) {
    by_epoch.erase(by_epoch.begin(), by_epoch.upper_bound(epoch));
  };
  moves_.forget_through(epoch);
  forget(moves_through_failover_);
  forget(renewals_);
  forget(additions_);
  refused_.forget_before(epoch);
  set_news_.forget_through(epoch);
  restored_at_ = std::max(restored_at_, epoch);
}

void Table::shrink() {
  hops_.shrink();
  copy_index_.clear();
}

std::optional<Value> Table::early_value(Epoch epoch, uint32_t index) const {
  if (const auto values = early_.find(epoch); values != early_.end()) {
    const auto value = values->second.find(index);
    if (value != values->second.end()) return value->second;
  }
  return hops_.value_in(epoch, index);
}

Table::InForce Table::last_decided(Epoch epoch, uint32_t index) const {
  InForce last = in_force(index);
  // Every instance before the one in force is decided.
  if (last.epoch > epoch) return {epoch, early_value(epoch, index).value_or(rows_[index])};
  for (auto next = early_.upper_bound(last.epoch); next != early_.end() && next->first <= epoch;
       ++next) {
    const auto value = next->second.find(index);
    if (value != next->second.end()) last = {next->first, value->second};
  }
  return last;
}

std::vector<Epoch> Table::early_epochs() const {
  std::vector<Epoch> epochs(failovers().begin(), failovers().end());
  for (const auto& [epoch, values] : early_) epochs.push_back(epoch);
  std::ranges::sort(epochs);
  epochs.erase(std::unique(epochs.begin(), epochs.end()), epochs.end());
  return epochs;
}

std::vector<Value> Table::values_in_force() const {
  std::vector<Value> values(size());
  for (uint32_t index = 0; index < size(); ++index) values[index] = in_force(index).value;
  return values;
}

Early Table::failover(uint32_t number) const {
  Early moves{failovers()[number]};
  hops_.for_each(number, [&](uint32_t index, Value value) {
    moves.values.push_back({index, value});
  });
  return moves;
}

Epoch Table::furthest_in_force() const {
  Epoch furthest = settled_;
  for (const Epoch epoch : failovers()) furthest = std::max(furthest, epoch);
  return furthest;
}

bool Table::is_new_incarnation(ServerId server, std::span<const uint32_t> incarnations) const {
  const auto of = [&](std::span<const uint32_t> all) {
    return server.value < all.size() ? all[server.value] : 0;
  };
  return of(incarnations) != 0 && of(incarnations) != of(incarnations_);
}

std::vector<Value> Table::values_ahead(uint32_t index) const {
  std::vector<Value> ahead;
  const Epoch present = in_force(index).epoch;
  for (const auto& [epoch, values] : early_) {
    if (epoch == present || (epoch < present && planted(Bug::kSetDespitePassedOver))) continue;
    const auto value = values.find(index);
    if (value != values.end()) ahead.push_back(value->second);
  }
  return ahead;
}

CandidateSet Table::set_of(uint32_t index) const {
  const Candidates::List servers = candidates_of(index);
  return {chosen_.version_of(index), {servers.begin(), servers.end()}};
}

Author Table::present_tenure(uint32_t index) const {
  const std::optional<Epoch> claimed =
      primary_in_force(index) == kNoPrimary ? interims_.token_of(index) : std::nullopt;
  return Author::tenure(claimed.value_or(tenure_began(index)));
}

bool Table::would_evict(uint32_t index, ServerId server) const {
  const std::span<const ServerId> servers = chosen_.servers_of(index);
  return chosen_.has_set(index) && std::ranges::count(servers, server) > 0 && !is_in_doubt(index) &&
         std::ranges::any_of(
             servers, [&](ServerId other) { return other != server && roster_.stays(other); });
}

size_t Table::early_count() const {
  size_t count = 0;
  for (const auto& [epoch, values] : early_) count += values.size();
  return count;
}

bool Table::can_follow(const Change& change) const {
  const auto are_of_shards = [&](const std::vector<NewSet>& sets) {
    return std::ranges::all_of(sets, [&](const NewSet& set) { return set.index < size(); });
  };
  const Overloaded follows{
      [&](const Seal& seal) {
        return fits(seal.epoch, seal.changes) && are_of_servers(seal.incarnations) &&
               are_shards(seal.untagged) && fits(seal.refusals.proposals) &&
               are_shards(seal.renewed) && fits(seal.earlies) &&
               std::ranges::is_sorted(seal.new_runs) && std::ranges::is_sorted(seal.resigned) &&
               (!seal.view || (fits(*seal.view) && seal.view->runs.empty() && !seal.view->excusal));
      },
      [&](const View& view) { return fits(view); },
      [&](const Births& births) { return fits(births); },
      [&](const Deaths& deaths) { return fits(deaths); },
      are_of_shards,
      [&](const OldSets& old) { return are_of_shards(old.sets); },
      [&](const OperatorSets& sets) { return are_of_shards(sets.shrinks) && fits(sets); },
      [](const NewHomes& homes) { return homes.is_sound(); },
      [](Succession swap) { return std::max(swap.from, swap.to).value < kMaxServers; },
      [&](const ForcedSets& sets) {
        return are_of_shards(sets.of_primaries) && are_of_shards(sets.of_operators);
      },
      [&](const Failovers& failovers) { return fits(failovers); },
      [&](const std::vector<Early>& earlies) { return fits(earlies); },
      [&](const OldMapRecord& map) { return map.version > map_version(); },
      [&](const Roster& roster) {
        return roster.map_version > roster_.map_version && roster.map_version >= old_map_version_ &&
               roster.is_sound();
      },
      [](const NewLists& lists) { return lists.is_sound(); },
      [&](const Retirement& retirement) {
        return std::ranges::all_of(retirement.servers, [&](ServerId server) {
          return roster_.of(server).standing == Standing::kLeaving;
        });
      },
      [](Eviction) { return true; },
      [&](const std::vector<Claim>& claims) {
        return std::ranges::all_of(claims, [&](const Claim& claim) {
          return claim.index < size() && claim.server.value < kMaxServers;
        });
      },
      [&](const Evictions& evictions) {
        return are_shards(evictions.indexes) && evictions.kind <= Evictions::Kind::kKeepOut;
      },
      [](const std::vector<OutOfSync>& entries) {
        return std::ranges::all_of(entries, &OutOfSync::is_sound) &&
               std::ranges::adjacent_find(entries, std::ranges::greater_equal(),
                                          &OutOfSync::primary) == entries.end();
      },
      [&](const HandOver& hand_over) {
        return fits(Failovers{{hand_over.moves}}) && std::ranges::is_sorted(hand_over.resigned);
      },
      [&](const Refusals& refusals) { return fits(refusals.proposals); },
      [&](const EndedDoubts& ended) { return are_shards(ended.indexes); },
      [&](Growth growth) {
        return growth.shards >= announced() && growth.shards <= kMaxShardsPerGroup;
      }};
  return std::visit(follows, change);
}

std::optional<Change> Table::parse(ByteView bytes) const {
  auto change = decode<Change>(bytes);
  if (change && !can_follow(*change)) change.reset();
  return change;
}

void Table::apply(const Change& change) {
  std::visit(Overloaded{[&](const Seal& seal) { settle(seal); },
                        [&](const View& view) { take_view(view); },
                        [&](const std::vector<Early>& earlies) { decide_early(earlies); },
                        [&](const Failovers& failovers) { fail_over(failovers); },
                        [&](const std::vector<NewSet>& sets) { change_sets(sets); },
                        [&](const OldSets& old) { force_sets({old.sets}); },
                        [&](const ForcedSets& sets) { force_sets(sets); },
                        [&](const OperatorSets& sets) { change_sets(sets); },
                        [&](const NewHomes& homes) { change_homes(homes); },
                        [&](Succession succession) { take_succession(succession); },
                        [&](const OldMapRecord& map) { old_map_version_ = map.version; },
                        [&](const Roster& roster) {
                          rows_visited_ +=
                              registry_.follow_map(roster_.map_version, roster.map_version);
                          rows_visited_ += drained_copies_.follow(roster, *this);
                          roster_ = roster;
                          chosen_.follow_map(roster.map_version);
                          old_map_version_ = 0;
                        },
                        [&](const NewLists& lists) { change_lists(lists); },
                        [&](const Retirement& retirement) { roster_.retire(retirement.servers); },
                        [&](Eviction eviction) { evict(eviction.server); },
                        [&](const Evictions& evictions) { evict(evictions); },
                        [&](const std::vector<OutOfSync>& entries) {
                          change_sets(sets_without(*this, entries), AskedBy::kOutOfSync);
                        },
                        [&](const HandOver& hand_over) {
                          rows_visited_ +=
                              resigners_.take(hand_over.moves.values, hand_over.resigned, *this);
                          fail_over({{hand_over.moves}});
                        },
                        [&](const Refusals& refusals) { refused_.add(refusals); },
                        [&](const EndedDoubts& ended) { end_doubts(ended); },
                        [&](const Births& births) { take_births(births); },
                        [&](const Deaths& deaths) { take_deaths(deaths); },
                        [&](const std::vector<Claim>& claims) {
                          for (const Claim& claim : claims) interims_.take(claim, settled_);
                        },
                        [&](Growth growth) { grow(growth); }},
             change);
}

bool Table::apply(ByteView bytes) {
  const auto change = parse(bytes);
  if (change) apply(*change);
  return change.has_value();
}

uint32_t Table::first_in_doubt() const {
  uint32_t index = beyond_doubt_;
  while (last_loss_ && index < size() && !is_in_doubt(index)) ++index;
  return index;
}

void Table::settle(const Seal& seal) {
  // An epoch settles once.
  TENURE_CHECK(seal.epoch > settled_);
  rows_visited_ += resigners_.take(seal.changes, seal.resigned, *this);
  decide_early(seal.earlies);
  for (const Epoch epoch : early_epochs()) {
    if (epoch <= seal.epoch) settle_early(epoch);
  }
  record(seal.incarnations);
  const std::span changes(seal.changes);
  for (size_t place = 0; place < changes.size(); ++place) {
    rows_.prefetch(changes[std::min(place + kChangesAhead, changes.size() - 1)].index);
    set(seal.epoch, changes[place].index, changes[place].value);
  }
  for (const uint32_t index : seal.untagged) rows_.set_untagged(index, true);
  if (seal.view) place_orphans(seal);
  early_.erase(early_.begin(), early_.upper_bound(seal.epoch));
  const bool has_marks = !ended_.empty() || !interims_.empty();
  const std::vector<uint32_t> hopped = has_marks ? hops_.rows() : std::vector<uint32_t>();
  hops_.forget_through(seal.epoch, rows_);
  rows_visited_ += hops_.count();
  renew(seal);
  if (has_marks) forget_past_tenures(seal, hopped);
  settled_ = seal.epoch;
  is_decision_ = true;
  review_outsiders();
  registry_.note_seal(settled_);
  refused_.add(seal.refusals);
  TENURE_CHECK(early_.empty() || early_.begin()->first > settled_);
}

void Table::settle_early(Epoch epoch) {
  for (uint32_t number = 0; number < failovers().size(); ++number) {
    if (failovers()[number] == epoch) settle_failover(number);
    if (epoch == settled_ + 1) moves_through_failover_[epoch].push_back(moves_.count_in(epoch));
  }
  const auto at_once = early_.find(epoch);
  if (at_once == early_.end()) return;
  for (const auto& [index, value] : at_once->second) {
    set(epoch, index, value);
    rows_.set_untagged(index, value.tag == 0);
  }
}

void Table::set(Epoch epoch, uint32_t index, Value value) {
  const Value from = rows_[index];
  if (from == value) return;
  if (from.primary != value.primary && rows_.began(index) < epoch) rows_.set_began(index, epoch);
  moves_.add(epoch, index, from);
  rows_.put(index, value);
  if (from.primary != value.primary) copy_index_.note(index);
}

void Table::add_hop(uint32_t index, Value value) {
  hops_.add(rows_, index, value);
  copy_index_.note(index);
}

void Table::decide_early(const std::vector<Early>& earlies) {
  for (const Early& early : earlies) {
    TENURE_CHECK(early.epoch > settled_);
    auto& values = early_[early.epoch];
    // The first value for an instance stays. Indexes mostly rise, and in a checkpoint always.
    for (const auto& [index, value] : early.values) {
      if (in_force(index).epoch < early.epoch) values.try_emplace(values.end(), index, value);
    }
  }
}

void Table::fail_over(const Failovers& failovers) {
  for (const auto& [epoch, moves] : failovers.moves) {
    const bool has_begun = hops_.begin(epoch);
    TENURE_CHECK(epoch > settled_ && has_begun);
    for (const auto& [index, value] : moves) {
      if (in_force(index).epoch >= epoch) continue;
      add_hop(index, early_value(epoch, index).value_or(value));
    }
  }
  record(failovers.incarnations);
}

void Table::record(std::span<const ServerIncarnation> incarnations) {
  for (const auto& [server, incarnation] : incarnations) {
    if (server.value >= incarnations_.size()) incarnations_.resize(server.value + 1);
    // A daemon's run adds 1 to it, and a new process draws another.
    const bool is_same_process =
        incarnation - std::exchange(incarnations_[server.value], incarnation) <= 1;
    has_first_process_.resize(incarnations_.size());
    has_first_process_[server.value] =
        settled_ == Epoch() || (has_first_process_[server.value] && is_same_process);
  }
}

void Table::change_sets(const std::vector<NewSet>& sets, AskedBy asked_by) {
  // A set takes only a few bytes of its record, but as long to apply as to look at so many rows.
  constexpr uint64_t kRowsVisitedPerSet = 24;
  rows_visited_ += sets.size() * kRowsVisitedPerSet;
  constexpr size_t kFetchedAhead = 8;
  for (size_t ahead = kFetchedAhead; const auto& [index, servers] : sets) {
    if (ahead < sets.size()) prefetch_for_change(sets[ahead++].index);
    chosen_.put_set(index, chosen_.version_of(index) + 1, servers);
    chosen_.note_author(
        index, asked_by == AskedBy::kOperator ? Author::an_operator() : present_tenure(index));
    look_for_outsider(index);
    end_doubt(index);
    if (asked_by == AskedBy::kOutOfSync) continue;
    note_set(index);
    copy_index_.note(index);
  }
}

void Table::force_sets(const ForcedSets& sets) {
  for (const uint32_t index : sets.losing) old_sizes_.erase(index);
  follow_old_sets(sets.of_primaries);
  change_sets(sets.of_primaries);
  follow_old_sets(sets.of_operators);
  change_sets(sets.of_operators, AskedBy::kOperator);
}

void Table::change_sets(const OperatorSets& sets) {
  for (const auto& [index, servers] : sets.shrinks) shrink_set(index, servers);
  std::vector<Assignment> hops;
  for (const auto& [index, server] : sets.resets) {
    if (is_vacant(index)) continue;  // Only a hole in the log lets that happen.
    chosen_.put_new_set(index, {&server, 1});
    note_operators_set(index, /*is_reset=*/true);
    end_doubt(index);
    const Value given{roster_.serves(server) ? static_cast<int32_t>(server.value) : kNoPrimary};
    if (!planted(Bug::kResetKeepsTenure))
      hops.push_back({index, early_value(in_force(index).epoch + 1, index).value_or(given)});
  }
  put_in_force(std::move(hops));
}

void Table::shrink_set(uint32_t index, std::span<const ServerId> servers) {
  const bool would_hide_reset = may_be_from_reset(*this, index);
  if (is_primarys(index) || planted(Bug::kShrinkEndsNew)) {
    chosen_.put_set(index, chosen_.version_of(index) + 1, servers);
  } else {
    chosen_.put_new_set(index, servers);
  }
  note_operators_set(index, /*is_reset=*/false);
  if (would_hide_reset) chosen_.note_author(index, Author());
}

void Table::note_operators_set(uint32_t index, bool is_reset) {
  // To remember a change takes about as long as to look at so many rows.
  constexpr uint64_t kRowsVisitedPerChange = 128;
  rows_visited_ += kRowsVisitedPerChange;
  CandidateSet set = set_of(index);
  operator_changes_.add({index, set.version - 1, std::move(set.servers), is_reset});
  chosen_.note_author(index, is_reset ? Author::a_reset() : Author::an_operator());
  look_for_outsider(index);
  note_set(index);
  copy_index_.note(index);
}

void Table::end_doubt(uint32_t index) {
  if (!last_loss_) return;
  doubt_ended_.resize(size());
  doubt_ended_[index] = true;
}

void Table::end_doubts(const EndedDoubts& ended) {
  doubt_ended_.resize(size());
  for (const uint32_t index : ended.indexes) {
    doubt_ended_[index] = true;
    note_set(index);
  }
  beyond_doubt_ = first_in_doubt();
  // The operator has answered for the whole group, so shards that are added later are new.
  if (!has_shard_in_doubt()) withholds_all_ = false;
}

void Table::change_lists(const NewLists& lists) {
  for (size_t place = 0; place < lists.lists.size(); ++place) {
    const uint32_t index = lists.lists.keys[place];
    // Until a storage daemon has begun, nobody can have built a request on the candidates.
    const bool is_change = lists.binds_primaries && has_shard(index) &&
                           (has_had_daemon() || chosen_.version_of(index) > 0);
    const std::span<const ServerId> list = lists.lists.at(place);
    if (chosen_.takes_list(index, lists.ticket)) {
      chosen_.put_list(index, lists.ticket, list, is_change);
      homes_.put(index, list, draw_);
    } else if (lacks_homes_of(index, list)) {
      follow_old_set(index, chosen_.servers_of(index), list, list.size());
    }
    note_set(index);
    look_for_outsider(index);
    if (index < size()) copy_index_.note(index);
  }
}

void Table::evict(ServerId server) {
  rows_visited_ += chosen_.size();
  for (uint32_t index = 0; index < chosen_.size(); ++index) {
    if (would_evict(index, server)) evict(index, server, Evictions::Kind::kAsPrimary);
  }
}

void Table::evict(const Evictions& evictions) {
  for (const uint32_t index : evictions.indexes) evict(index, evictions.server, evictions.kind);
}

void Table::evict(uint32_t index, ServerId server, Evictions::Kind kind) {
  const Candidates::List before = candidates_of(index);
  ServerList rest(before.begin(), before.end());
  if (kind != Evictions::Kind::kKeepOut) {
    rest.erase(std::remove(rest.begin(), rest.end(), server), rest.end());
    // Beyond a hole in the log, the shard may have other candidates than its leader saw.
    if (rest.empty() || rest.size() == before.size()) return;
  }
  if (kind == Evictions::Kind::kAsPrimary) {
    chosen_.put_set(index, chosen_.version_of(index) + 1, rest);
  } else {
    registry_.note_eviction(index, chosen_.version_of(index));
    chosen_.put_what_is_left(index, rest);
  }
  note_set(index);
  look_for_outsider(index);
}

bool Table::are_shards(std::span<const uint32_t> indexes) const {
  return std::ranges::all_of(indexes, [&](uint32_t index) { return index < size(); });
}

bool Table::fits(const Failovers& failovers) const {
  const auto rises = [](const Early& failover) {
    return std::ranges::is_sorted(failover.values, {}, &Assignment::index);
  };
  return fits(failovers.moves) && std::ranges::all_of(failovers.moves, rises) &&
         are_of_servers(failovers.incarnations) &&
         hops_.epochs().size() + failovers.moves.size() <= Hops::kMostFailovers;
}

bool Table::fits(const OperatorSets& sets) const {
  const auto is_sound = [&](Reset reset) {
    return reset.index < size() && reset.server.value < kMaxServers;
  };
  return std::ranges::all_of(sets.resets, is_sound) &&
         std::ranges::adjacent_find(sets.resets, std::ranges::greater_equal(), &Reset::index) ==
             sets.resets.end();
}

bool Table::fits(const View& view) const {
  return view.is_sound() && (view.pins.empty() || view.pins.back().index < size());
}

bool Table::fits(Epoch epoch, std::span<const Assignment> assignments) const {
  return epoch > settled_ && std::ranges::all_of(assignments, [&](const Assignment& assignment) {
           return assignment.index < size() && Rows::can_hold(assignment.value);
         });
}

bool Table::fits(const std::vector<Early>& earlies) const {
  return std::ranges::all_of(earlies,
                             [&](const Early& early) { return fits(early.epoch, early.values); });
}

}  // namespace tenure::ownership
