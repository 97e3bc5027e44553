#include "pod/liveness/vector.h"

#include <algorithm>

namespace tenure::pod {
namespace {

constexpr uint64_t kLastJiffy = Codec<Duration>::kMostNs / Duration(Jiffies(1)).count();
// Of a cell's hash, this half stands for its details.
constexpr uint32_t kDetailBits = 0xffff;

uint64_t jiffies_of(WallTime time) {
  return std::chrono::floor<Jiffies>(std::max(time.time_since_epoch(), 0ns)).count();
}

WallTime time_of(uint64_t ticks) { return WallTime(Jiffies(ticks)); }

uint8_t state_of(const Report& report) {
  return static_cast<int>(report.health) | static_cast<int>(report.sign.fitness) << 3 |
         static_cast<int>(report.sign.leads) << 5;
}

Health health_in(uint8_t state) { return static_cast<Health>(state & 7); }

Report report_in(const CellRow& row, size_t slot, uint64_t time) {
  const auto [state, age] = row.members[slot];
  const auto& [server, incarnation, daemon, machine] = row.details[slot];
  const Sign sign{time_of(time - std::min(age, time)),
                  incarnation,
                  static_cast<Fitness>(state >> 3 & 3),
                  (state >> 5 & 1) != 0,
                  daemon,
                  machine};
  return {server, sign, health_in(state), row.judge};
}

// A suspicion that lasts stands for a verdict that is being held back. It is news for everybody,
// since only a follower may reach the accused.
uint32_t hash_of(const CellRow& row, const Pace& pace, bool with_suspicion) {
  const uint64_t lasting_age = pace.lasting_suspicion / Jiffies(1);
  uint64_t hash = mix(uint64_t{row.digest} << 32 | row.cell.value);
  for (const auto [state, age] : row.members) {
    const bool is_suspect = health_in(state) == Health::kSuspect;
    if (is_suspect && age >= lasting_age) hash = mix(hash);
    const bool is_hidden = is_suspect && !with_suspicion;
    hash = mix(hash + state - (is_hidden ? static_cast<int>(Health::kSuspect) : 0));
  }
  for (const auto& [first, count, ballot] : row.claims) {
    hash = mix(mix(hash + (uint64_t{first.value} << 8 | count)) + ballot.value);
  }
  return static_cast<uint32_t>(hash);
}

Ballot claim_in(const CellRow& row, GroupId group) {
  for (const auto& [first, count, ballot] : row.claims) {
    if (first <= group && group.value - first.value < count) return ballot;
  }
  return {};
}

WallTime vouches_for(const CellRow& row) {
  uint64_t oldest = 0;
  for (const auto [state, age] : row.members) {
    if (health_in(state) == Health::kAlive) oldest = std::max(oldest, age);
  }
  return time_of(row.time - std::min(oldest, row.time));
}

uint32_t hash_of(const LivenessVector::Entry& entry) {
  return (entry.gist & ~kDetailBits) | (entry.row.digest & kDetailBits);
}

}  // namespace

LivenessVector::LivenessVector(const Context& context, Membership& membership, Routes& routes)
    : context_(context), membership_(membership), routes_(routes) {
  rearrange();
}

void LivenessVector::rearrange() {
  for (CellId cell(entries_.size()); cell.value < context_.layout.cells(); ++cell) {
    entries_.push_back({.row = {.cell = cell}});
  }
  // A row may have told of a group before this process's map had it in that cell.
  for (const Entry& entry : entries_) {
    for (const GroupId group : context_.layout.groups_in(entry.row.cell)) {
      if (const Ballot ballot = claim_in(entry.row, group); ballot != Ballot())
        routes_.note_claim(group, ballot);
    }
  }
}

bool LivenessVector::is_valid(const CellRow& row) const {
  const uint32_t servers = context_.layout.servers();
  return row.cell.value < entries_.size() && row.judge.value < servers && !row.members.empty() &&
         row.members.size() <= kCellSize && row.time <= kLastJiffy &&
         row.number() <= kLastJiffy * 2 && row.claims.size() <= context_.layout.groups() &&
         std::ranges::all_of(row.claims,
                             [&](const CellRow::Claim& claim) {
                               return consensus::proposer_of(claim.ballot).value < servers;
                             }) &&
         std::ranges::all_of(row.details, [&](const CellRow::Detail& detail) {
           return detail.server.value < servers;
         });
}

LivenessVector::Outcome LivenessVector::take(CellRow row, ServerId from, bool has_sight) {
  // A row that names a server of a newer map comes again, with a check.
  if (!is_valid(row)) return Outcome::kTaken;
  const Entry& entry = entries_[row.cell.value];
  const CellRow& known = entry.row;
  const auto order = std::pair(row.number(), row.judge) <=> std::pair(known.number(), known.judge);
  const bool is_outdated = order < 0 && hash_of(row, context_.pace, true) != entry.gist;
  // An outsider that hears nothing of a cell keeps renewing its own row, whose signs grow old.
  const bool may_have_later_signs = order < 0 && known.judge == context_.self && !known.has_sight &&
                                    context_.layout.cell_of(row.judge) == row.cell &&
                                    row.cell != context_.home;
  if (order == 0 || (order < 0 && !is_outdated && !may_have_later_signs)) return Outcome::kTaken;

  if (row.details.empty() && row.digest == known.digest) row.details = known.details;
  const bool is_whole = row.details.size() == row.members.size();
  if (order < 0) {
    // Two judges may write at once, and the older row may have a verdict that the other lacks.
    if (is_whole && !context_.clock.is_future(time_of(row.time))) take_members(row, false);
    return is_outdated ? Outcome::kOutdated : Outcome::kTaken;
  }
  if (!is_whole) return Outcome::kLacksDetails;

  if (row.has_sight && time_of(row.time) < time_of(known.time) - context_.pace.timeout) {
    for (const auto& detail : row.details) membership_.turn_back(detail.server, time_of(row.time));
  }
  take_members(row, true);
  take_claims(row, has_sight);
  routes_.note_progress(row.cell, row.progress);
  store(std::move(row), from);
  return Outcome::kTaken;
}

void LivenessVector::take_members(const CellRow& row, bool is_newest) {
  const Clock& clock = context_.clock;
  // The ages hold even if the judge's clock is ahead.
  const bool is_ahead = clock.is_future(time_of(row.time));
  const uint64_t time = is_ahead ? jiffies_of(context_.pace.last_beat(clock.time())) : row.time;
  // An outsider that cannot read the board judges by probes. A member then judges nobody.
  const bool is_watching = row.has_sight || context_.layout.cell_of(row.judge) != row.cell;
  for (size_t slot = 0; slot < row.members.size(); ++slot) {
    const Report report = report_in(row, slot, time);
    // What was written behind a cut comes all at once when it heals, and would pass for beating.
    if (!(is_newest && row.has_sight) && membership_.is_dead(report.server) &&
        report.sign.stamp < clock.time() - context_.pace.timeout) {
      continue;
    }
    if (is_newest && is_watching) {
      membership_.take_finding(report);
    } else {
      membership_.take(report);
    }
  }
}

// One that reads the board takes only the judge's own claims. Otherwise two judges could keep
// reminding each other of a claim that has ended.
void LivenessVector::take_claims(const CellRow& row, bool has_sight) {
  for (const GroupId group : context_.layout.groups_in(row.cell)) {
    const Ballot ballot = claim_in(row, group);
    if (!has_sight) {
      routes_.set(group, ballot);
    } else if (ballot != Ballot() && consensus::proposer_of(ballot) == row.judge) {
      routes_.note_claim(group, ballot);
    }
  }
}

CellRow LivenessVector::view_of(CellId cell) const {
  CellRow row{.cell = cell,
              .judge = context_.self,
              .time = jiffies_of(context_.clock.time()),
              .progress = routes_.progress_in(cell)};
  for (const ServerId member : context_.layout.servers_in(cell)) {
    const Report& report = membership_.report_of(member);
    const uint64_t sign = member == context_.self ? row.time : jiffies_of(report.sign.stamp);
    // One that has never been seen stays so, by whichever clock the row is read.
    const uint64_t age = sign == 0 ? kLastJiffy : row.time - std::min(sign, row.time);
    row.members.push_back({state_of(report), age});
    row.details.push_back(
        {member, report.sign.incarnation, report.sign.daemon, report.sign.machine});
  }
  row.digest = static_cast<uint32_t>(checksum(encode(row.details), 0));
  for (const GroupId group : context_.layout.groups_in(cell)) {
    const Ballot ballot = routes_.of(group);
    if (ballot == Ballot()) continue;
    CellRow::Claim* last = row.claims.empty() ? nullptr : &row.claims.back();
    if (last && last->ballot == ballot && last->first.value + last->count == group.value &&
        last->count < UINT8_MAX) {
      ++last->count;
    } else {
      row.claims.push_back({group, 1, ballot});
    }
  }
  return row;
}

bool LivenessVector::write(CellId cell, bool has_sight, WallTime renew_before) {
  const Entry& entry = entries_[cell.value];
  CellRow row = view_of(cell);
  const WallTime written = time_of(entry.row.time);
  const bool is_due = hash_of(row, context_.pace, true) != entry.gist ||
                      (is_awaited(cell) && vouches_for(row) >= membership_.suspected_at()) ||
                      (context_.clock.is_future(written) ? WallTime() : written) < renew_before;
  if (!is_due || row.members.empty()) return false;
  row.has_sight = has_sight;
  const uint64_t number = std::max(entry.row.number() + 1, has_sight ? row.time : 0);
  row.lead = static_cast<int64_t>(number - row.time);
  store(std::move(row), context_.self);
  return true;
}

// A judge that cannot read a cell's board has the leaders of other cells probe its suspects. If no
// such cell lives, only its own followers can, so they must hear of a suspicion before the verdict.
bool LivenessVector::needs_followers(const CellRow& row) const {
  if (row.judge != context_.self || row.has_sight || row.cell == context_.home) return false;
  for (ServerId id; id.value < context_.layout.servers(); ++id) {
    const CellId cell = context_.layout.cell_of(id);
    if (cell != row.cell && cell != context_.home && !membership_.is_dead(id)) return false;
  }
  return true;
}

void LivenessVector::store(CellRow row, ServerId source) {
  Entry& entry = entries_[row.cell.value];
  const Edition edition = entry.editions.row = editions_.row = ++last_edition_;
  if (row.digest != entry.row.digest) entry.editions.details = edition;
  const auto fields = [](const CellRow::Claim& claim) { return claim.fields(); };
  if (!std::ranges::equal(row.claims, entry.row.claims, {}, fields, fields))
    entry.editions.claims = editions_.claims = edition;
  if (const uint32_t outline = hash_of(row, context_.pace, needs_followers(row));
      outline != entry.outline) {
    entry.outline = outline;
    entry.editions.outline = editions_.outline = edition;
  }
  entry.vouches_for = vouches_for(row);
  entry.vouched_for = std::min(entry.vouched_for, entry.vouches_for);
  if (const uint32_t gist = hash_of(row, context_.pace, true); gist != entry.gist) {
    digest_ ^= gist ^ std::exchange(entry.gist, gist);
    entry.changed_at = context_.now();
    entry.editions.news = editions_.news = edition;
    entry.vouched_for = entry.vouches_for;
  }
  entry.row = std::move(row);
  entry.source = source;
  review(entry);
}

void LivenessVector::review() {
  if (std::exchange(reviewed_for_, membership_.suspected_at()) == membership_.suspected_at())
    return;
  for (Entry& entry : entries_) review(entry);
}

void LivenessVector::review(Entry& entry) {
  if (entry.editions.row <= entry.editions.news || !is_awaited(entry.row.cell) ||
      time_of(entry.row.time) < membership_.suspected_at()) {
    return;
  }
  entry.changed_at = context_.now();
  entry.editions.news = editions_.news = ++last_edition_;
  entry.vouched_for = entry.vouches_for;
}

bool LivenessVector::is_awaited(CellId cell) const {
  return entries_[cell.value].vouched_for < membership_.suspected_at() &&
         membership_.has_recent_suspects();
}

std::vector<Report> LivenessVector::suspects_in(const CellRow& row) const {
  if (!is_valid(row)) return {};
  const auto members = context_.layout.servers_in(row.cell);
  std::vector<Report> suspects;
  for (size_t slot = 0; slot < std::min(row.members.size(), members.size()); ++slot) {
    const auto [state, age] = row.members[slot];
    if (health_in(state) != Health::kSuspect) continue;
    suspects.push_back({members[slot],
                        {time_of(row.time - std::min(age, row.time))},
                        Health::kSuspect,
                        row.judge});
  }
  return suspects;
}

Bytes LivenessVector::hashes() const {
  Bytes hashes;
  for (const Entry& entry : entries_) put_fixed(hashes, hash_of(entry));
  return hashes;
}

void LivenessVector::compare(ByteView hashes,
                             const std::function<void(CellId, bool)>& differs) const {
  Reader in(hashes);
  for (const Entry& entry : entries_) {
    const uint32_t difference = in.fixed<uint32_t>() ^ hash_of(entry);
    if (difference != 0) differs(entry.row.cell, (difference & kDetailBits) != 0);
  }
}

}  // namespace tenure::pod
