#include "pod/liveness/rounds.h"

#include <algorithm>
#include <ranges>

#include "pod/core/messages.h"

namespace tenure::pod {
namespace {

using Kind = Round::Kind;
using Urgency = PacketScheduler::Urgency;

Bytes encode_row(const CellRow& row, bool with_details) {
  if (with_details) return encode(row);
  Bytes out;
  const auto put_field = [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, decltype(row.details)>) {
      put(out, Field());
    } else {
      put(out, field);
    }
  };
  std::apply([&](const auto&... field) { (put_field(field), ...); }, row.fields());
  return out;
}

// The rows are a round's last field, so they take the place of the count that says there are none.
Bytes encode_round(const Round& head, std::span<const Bytes> rows) {
  Bytes out = encode(Item(head));
  out.pop_back();
  put_varint(out, rows.size());
  for (const Bytes& row : rows) out.append(row);
  return out;
}

}  // namespace

Rounds::Rounds(const Context& context, Membership& membership, Routes& routes, Network& network,
               PacketScheduler& scheduler, Prober& prober, Ring& ring, Mailer mailer)
    : context_(context),
      membership_(membership),
      routes_(routes),
      network_(network),
      scheduler_(scheduler),
      prober_(prober),
      ring_(ring),
      mailer_(std::move(mailer)),
      partners_(context, membership, prober, ring) {}

// Every round names its sender's map, so the checks tell the other cells of this one.
void Rounds::rearrange() {
  vector_.rearrange();
  for (auto& [process, link] : links_) {
    if (!is_follower(process)) link.check_at = context_.now();
  }
}

// A new partner has missed what went to the one before it, and a cell-mate that turns out to be cut
// off has missed the last datagrams. A check finds anything older.
Rounds::Link& Rounds::link_to(ServerId process) {
  const auto [found, is_new] = links_.try_emplace(process);
  Link& link = found->second;
  const uint32_t incarnation = membership_.incarnation_of(process);
  const bool has_restarted = std::exchange(link.incarnation, incarnation) != incarnation;
  const bool was_by_mail =
      std::exchange(link.is_by_mail, is_mate(process) && prober_.ignores(process));
  const bool has_missed_death = link.is_by_mail && !was_by_mail && follows_death();
  if (!is_new && !has_restarted && !has_missed_death) return link;
  link.rows_sent = vector_.editions().row;
  link.news_sent = 0;
  for (const LivenessVector::Entry& entry : vector_.entries()) {
    if (entry.changed_at < context_.now() - context_.pace.suspicion)
      link.news_sent = std::max(link.news_sent, entry.editions.news);
  }
  link.refresh_at = context_.now() + context_.pace.refresh;
  link.check_wait = context_.pace.round;
  link.check_at = context_.now();
  return link;
}

bool Rounds::is_follower(ServerId process) const { return leads_ && is_mate(process); }

bool Rounds::is_surprised() const {
  return context_.clock.time() < membership_.surprised_at() + context_.pace.suspicion;
}

bool Rounds::follows_death() const {
  return context_.now() < membership_.death_heard_at() + context_.pace.suspicion;
}

bool Rounds::has_sight_of(CellId cell) const {
  const auto post = std::ranges::find(posts_, cell, &Post::cell);
  return post != posts_.end() && post->has_sight;
}

Duration Rounds::refresh_period(ServerId process) const {
  return is_mate(process) ? context_.pace.refresh_in_cell : context_.pace.refresh;
}

void Rounds::expect_check(ServerId process, Link& link) const {
  link.check_wait = is_follower(process) ? context_.pace.timeout : context_.pace.round;
  link.check_at = std::min(link.check_at, context_.now() + link.check_wait);
}

void Rounds::take(ServerId from, Round round) {
  if (from == context_.self) return;
  const Instant now = context_.now();
  // One that hears nobody speaks now and then, and would be found dead again after each word. So
  // only an answer undoes a verdict.
  if (is_death(membership_.health_of(from)) && round.kind != Kind::kAnswer &&
      !prober_.answers(from) && round.sign.incarnation == membership_.incarnation_of(from)) {
    round.rows.clear();
    call_condemned(from, round.wants_connection);
  } else if (round.sign.stamp >= context_.clock.time() - context_.pace.timeout) {
    // Mail may have lain in a memory since long before its sender died.
    membership_.take({from, round.sign});
  }
  if (round.refutation) membership_.take_refutation(*round.refutation);
  membership_.note_surprise(round.surprised_at);
  std::vector<CellId> outdated;
  bool lacks_rows = false;
  for (CellRow& row : round.rows) {
    const CellId cell = row.cell;
    if (indirect_probes_.is_asked_by(row, from, leads_))
      indirect_probes_.begin(vector_.suspects_in(row));
    // The leader has had the same greeting.
    const bool is_known = round.kind == Kind::kGreeting && !leads_;
    const ServerId source = is_known ? ring_.leader_of(context_.home).value_or(from) : from;
    const auto outcome = vector_.take(std::move(row), source, has_sight_of(cell));
    if (outcome == LivenessVector::Outcome::kOutdated) outdated.push_back(cell);
    lacks_rows |= outcome == LivenessVector::Outcome::kLacksDetails;
  }
  if (round.kind == Kind::kGreeting) return;

  Link& link = link_to(from);
  link.probe_at = kNever;
  link.other_wants_connection = round.wants_connection;
  if (round.is_from_partner) link.wanted_until = now + refresh_period(from) + context_.pace.refresh;
  for (const CellId cell : outdated) link.owed[cell] = true;
  if (round.kind == Kind::kCheck || round.kind == Kind::kRefresh) {
    if (link.asked != Kind::kRefresh) link.asked = round.kind;
    vector_.compare(round.hashes, [&](CellId cell, bool in_details) {
      link.owed[cell] |= in_details;
      lacks_rows |= vector_.entries()[cell.value].row.members.empty();
    });
  }
  // The one that has asked will ask first the next time too.
  if (round.kind == Kind::kRefresh)
    link.refresh_at = now + refresh_period(from) + context_.pace.suspicion;
  if (round.digest == vector_.digest()) {
    link.check_at = kNever;
  } else if (lacks_rows) {
    link.check_wait = context_.pace.round;
    link.check_at = std::min(link.check_at, now + context_.pace.quick_round);
  }
}

void Rounds::tell_of(CellId cell, ServerId process) {
  if (process == context_.self) return;
  const bool is_new = !links_.contains(process);
  Link& link = link_to(process);
  link.owed[cell] = true;
  if (is_new) link.check_at = kNever;
}

Instant Rounds::advance(std::vector<Post> posts, bool leads) {
  posts_ = std::move(posts);
  const uint64_t version = membership_.version() + prober_.version();
  const bool has_changed = std::exchange(chosen_under_, version) != version;
  if (std::exchange(leads_, leads) != leads || has_changed || has_beaten_) choose_partners();
  write_rows();
  vector_.review();
  call_suspects();
  report_refutations();
  const Instant roll_due = call_roll();
  const Instant links_due = tend_links();
  greet();
  has_beaten_ = has_finding_ = false;
  return std::min(roll_due, links_due);
}

void Rounds::choose_partners() {
  const ServerId self = context_.self;
  const ServerId leader = leads_ ? self : ring_.leader_of(context_.home).value_or(self);
  // A leader whose messages are cut still leads, through the board. Another speaks for it.
  const bool is_leader_mute = prober_.ignores(leader);
  std::vector<ServerId> chosen;
  std::vector<ServerId> silent;
  if (leads_ || (is_leader_mute && ring_.first_to_answer_in(context_.home) == self)) {
    chosen = partners_.choose();
    silent = partners_.silent_neighbours();
  }
  partner_count_ = static_cast<uint32_t>(chosen.size());

  // Processes often exit together. Whoever hears of an exit asks its own cell's hosts.
  if (has_finding_ && is_surprised() && last_greeting_ < context_.now() - context_.pace.timeout)
    greeted_.clear();
  std::vector<CellId> cells;
  for (const ServerId partner : chosen) {
    cells.push_back(context_.layout.cell_of(partner));
    if (!std::ranges::count(greeted_, cells.back())) to_greet_.push_back(cells.back());
  }
  greeted_ = std::move(cells);

  for (const ServerId mate : context_.layout.servers_in(context_.home)) {
    const bool is_wanted = leads_ ? membership_.health_of(mate) == Health::kAlive : mate == leader;
    if (mate == self || !is_wanted) continue;
    chosen.push_back(mate);
    if (prober_.ignores(mate)) prober_.probe(mate);
  }
  for (auto& [process, link] : links_) {
    link.is_chosen = link.wants_connection = false;
    // A suspect that lives opens the link again with its next round.
    if (membership_.is_dead(process) || membership_.health_of(process) != Health::kAlive)
      link.wanted_until = kLongAgo;
  }
  for (const ServerId partner : chosen) link_to(partner).is_chosen = true;
  for (const ServerId partner : silent) {
    Link& link = link_to(partner);
    link.is_chosen = link.wants_connection = true;
  }
}

// A follower writes no row, unless a process of another cell has turned to it.
void Rounds::write_rows() {
  const Instant now = context_.now();
  const Pace& pace = context_.pace;
  bool speaks = false;
  bool is_refreshing = false;
  for (const auto& [process, link] : links_) {
    speaks |= !is_mate(process) && is_open(link);
    is_refreshing |= link.asked == Kind::kRefresh || (link.is_chosen && now >= link.refresh_at);
  }
  const uint64_t version = membership_.version() + routes_.version() + vector_.editions().news;
  const bool has_changed = std::exchange(written_under_, version) != version;
  for (const auto& [cell, has_sight, is_in_charge] : posts_) {
    for (const GroupId group : context_.layout.groups_in(cell)) {
      if (!has_beaten_ || !has_sight || routes_.confirmed_at(group) >= now - pace.timeout) continue;
      const auto holder = routes_.leader_of(group);
      if (holder && membership_.health_of(*holder) == Health::kAlive) routes_.clear(group);
    }
    if (!is_in_charge && !(speaks && cell == context_.home)) continue;
    const bool is_awaited = vector_.is_awaited(cell);
    if (!has_changed && !has_beaten_ && !is_refreshing && !is_awaited) continue;
    // A member that is late must not keep the others of its cell in doubt.
    const bool is_overdue =
        is_awaited && has_beaten_ && now < membership_.death_heard_at() + pace.timeout;
    const bool renews = is_refreshing || is_overdue;
    const bool has_written =
        vector_.write(cell, has_sight, renews ? context_.clock.time() - pace.round : WallTime());
    if (has_written && has_finding_) last_round_ = kLongAgo;
  }
}

// After an exit there is no time to wait for the members' next pulses. A probe wakes no loop.
Instant Rounds::call_roll() {
  const Instant now = context_.now();
  if (!leads_ || !vector_.is_awaited(context_.home)) return kNever;
  const WallTime surprise = membership_.surprised_at();
  if (surprise == roll_called_for_) return kNever;
  const Instant due = std::max(last_roll_call_ + context_.pace.round_after_exit,
                               context_.clock.instant_of(surprise));
  if (now < due) return due;
  roll_called_for_ = surprise;
  for (auto& [process, link] : links_) {
    if (!is_mate(process) || !link.is_chosen ||
        membership_.report_of(process).sign.stamp >= surprise) {
      continue;
    }
    last_roll_call_ = now;
    if (may_send_aside(Urgency::kForVerdict)) network_.probe(process);
  }
  return kNever;
}

Instant Rounds::tend_links() {
  const Instant now = context_.now();
  const Pace& pace = context_.pace;
  const Instant last_round = last_round_;
  const Instant last_to_followers = last_round_to_followers_;
  const auto next_turn = [&](const Link& link, bool follows) {
    const bool has_new_claim = link.news_sent < vector_.editions().claims;
    if (!follows && is_surprised() && membership_.gathering_ends() != kNever)
      return last_round + pace.round_after_exit;
    // A new leader holds its seal for only a round trip, in which proposals must come to it again.
    if (!follows && (has_new_claim || follows_death())) return last_round + pace.quick_round;
    const bool is_calm = !follows_death() && !membership_.has_recent_suspects();
    if (!follows) return last_round + (is_calm ? pace.calm_round : pace.round);
    if (has_new_claim) return last_to_followers + pace.quick_round;
    // No failover waits for a follower to hear of an exit, so the leaders get the cores first.
    if (is_surprised()) return link.news_since + pace.round;
    return last_to_followers + (is_calm ? pace.calm_round_in_cell : pace.round_in_cell);
  };

  Instant due = kNever;
  for (auto& [process, link] : links_) {
    const bool follows = is_follower(process);
    const auto& editions = vector_.editions();
    const bool has_news =
        is_open(link) && link.news_sent < (follows ? editions.outline : editions.news);
    link.news_since = has_news ? std::min(link.news_since, now) : kNever;
    const Instant turn = has_news ? next_turn(link, follows) : kNever;
    tend(process, link, now >= turn);
    if (!is_open(link)) continue;
    // What is due by now is waiting for the scheduler, which gives turns at beats.
    for (const Instant next :
         {turn, link.check_at, link.probe_at, link.is_chosen ? link.refresh_at : kNever}) {
      if (next > now) due = std::min(due, next);
    }
  }
  std::erase_if(links_, [&](const auto& entry) { return !is_open(entry.second); });
  return due;
}

void Rounds::tend(ServerId process, Link& link, bool has_turn) {
  const Instant now = context_.now();
  if (now >= link.probe_at) {
    link.probe_at = kNever;
    prober_.probe(process);
  }
  if (const auto asked = std::exchange(link.asked, std::nullopt)) {
    send(process, link, Kind::kAnswer, asked == Kind::kRefresh);
  }
  const bool refreshes = link.is_chosen && now >= link.refresh_at;
  const bool tells_leader = has_finding_ && !leads_ && is_mate(process) && link.is_chosen;
  if (tells_leader) link.check_at = now;
  const bool has_news = (has_turn || !link.owed.empty()) && has_rows_for(process, link);
  const bool checks = refreshes || (is_open(link) && now >= link.check_at);
  if (has_news || checks) {
    const bool is_awaited = tells_leader || (has_news && follows_death());
    const bool is_first = !prober_.ignores(process) &&
                          (has_news || refreshes || link.check_wait <= context_.pace.round);
    if (!may_send(process, is_awaited ? Urgency::kForVerdict
                           : is_first ? Urgency::kFirst
                                      : Urgency::kRepeat)) {
      return;
    }
  }
  if (checks) {
    send(process, link, refreshes ? Kind::kRefresh : Kind::kCheck, refreshes);
    if (refreshes) link.refresh_at = now + refresh_period(process);
    link.check_wait = std::min(link.check_wait * 2, context_.pace.refresh);
    link.check_at = now + link.check_wait;
    if (link.is_chosen) link.probe_at = std::min(link.probe_at, now + context_.pace.retry);
  } else if (has_turn || !link.owed.empty()) {
    send(process, link, Kind::kNews, false);
  }
}

bool Rounds::has_rows_for(ServerId process, const Link& link) const {
  const bool follows = is_follower(process);
  return !link.owed.empty() || std::ranges::any_of(vector_.entries(), [&](const auto& entry) {
    return entry.source != process &&
           (follows ? entry.editions.outline : entry.editions.news) > link.news_sent;
  });
}

bool Rounds::may_send(ServerId process, Urgency urgency) {
  return scheduler_.may_send({PacketScheduler::Errand::kRound, process.value}, urgency);
}

// For a packet that only saves time. If there is no room for it now, it is not sent at all.
bool Rounds::may_send_aside(Urgency urgency) {
  return scheduler_.may_send({PacketScheduler::Errand::kAside}, urgency);
}

// Pulses and answers to probes come from one thread, whose core a hypervisor may withhold. The
// suspect's loop probably runs on another, and its answer is a sign of life too.
void Rounds::call_suspects() {
  if (!leads_ || !membership_.has_recent_suspects()) return;
  for (const ServerId mate : context_.layout.servers_in(context_.home)) {
    const Report& report = membership_.report_of(mate);
    if (report.health != Health::kSuspect ||
        std::exchange(called_[mate], report.sign.stamp) == report.sign.stamp) {
      continue;
    }
    if (may_send_aside(Urgency::kForVerdict))
      network_.signal(mate, encode_round(head(Kind::kCheck), {}));
  }
}

void Rounds::call_condemned(ServerId process, bool by_connection) {
  Instant& called_at = condemned_called_at_.try_emplace(process, kLongAgo).first->second;
  if (called_at > context_.now() - context_.pace.suspicion || !may_send_aside(Urgency::kFirst))
    return;
  called_at = context_.now();
  send(process, head(Kind::kCheck), {}, by_connection);
}

// Every member judges its own cell, though only one writes the row.
void Rounds::report_refutations() {
  for (const Report& suspicion : indirect_probes_.take_refuted()) {
    Round round = head(Kind::kGreeting);
    round.refutation = membership_.report_of(suspicion.server);
    const auto mates = context_.layout.servers_in(context_.layout.cell_of(suspicion.server));
    const bool is_by_mate = std::ranges::count(mates, suspicion.judge) > 0;
    for (const ServerId judge : is_by_mate ? mates : std::span(&suspicion.judge, 1)) {
      if (judge != suspicion.server && !membership_.is_dead(judge) &&
          may_send_aside(Urgency::kForVerdict))
        send(judge, round, {}, false);
    }
  }
}

// The leader that this process knows of there may have died together with its own.
void Rounds::greet() {
  const CellRow& own = vector_.entries()[context_.home.value].row;
  if (to_greet_.empty() || own.members.empty()) return;
  last_greeting_ = context_.now();
  const std::array row{encode(own)};
  for (const CellId cell : std::exchange(to_greet_, {})) {
    for (const ServerId member : context_.layout.servers_in(cell)) {
      if (membership_.health_of(member) == Health::kAlive && !links_.contains(member) &&
          may_send_aside(Urgency::kFirst))
        send(member, head(Kind::kGreeting), row, false);
    }
  }
}

Round Rounds::head(Kind kind) const {
  Round round{.kind = kind,
              .sign = membership_.own(),
              .surprised_at = membership_.surprised_at(),
              .map_version = context_.layout.map().version,
              .digest = vector_.digest()};
  round.sign.stamp = context_.clock.time();
  if (kind == Kind::kCheck || kind == Kind::kRefresh) round.hashes = vector_.hashes();
  return round;
}

void Rounds::send(ServerId process, Link& link, Kind kind, bool with_all_rows) {
  const bool follows = is_follower(process);
  std::vector<Bytes> rows;
  bool has_news = false;
  for (const LivenessVector::Entry& entry : vector_.entries()) {
    const auto& editions = entry.editions;
    const bool is_theirs = entry.source == process;
    const bool is_news = is_open(link) && !is_theirs &&
                         (follows ? editions.outline : editions.news) > link.news_sent;
    const bool is_renewed = with_all_rows && !is_theirs && editions.row > link.rows_sent;
    const auto owed = link.owed.find(entry.row.cell);
    const bool is_owed = owed != link.owed.end() && !entry.row.members.empty();
    if (!is_news && !is_renewed && !is_owed) continue;
    has_news |= is_news;
    rows.push_back(
        encode_row(entry.row, editions.details > link.news_sent || (is_owed && owed->second)));
  }
  // Of the first datagrams to a new run of a process, the fabric may deliver only the last.
  const auto with_details = std::ranges::count(link.owed | std::views::values, true);
  const bool is_newcomer = with_details > Partners::kMostArcs;
  link.owed.clear();
  link.news_sent = vector_.editions().news;
  link.news_since = kNever;
  if (with_all_rows) link.rows_sent = vector_.editions().row;
  if (kind == Kind::kNews && rows.empty()) return;

  if (has_news) expect_check(process, link);
  // A follower's watches look for cuts only once it has heard of the death.
  if (has_news && follows && follows_death() && !prober_.answers(process))
    link.probe_at = std::min(link.probe_at, context_.now() + context_.pace.retry);
  if (has_news && kind == Kind::kNews)
    (follows ? last_round_to_followers_ : last_round_) = context_.now();
  Round round = head(kind);
  round.is_from_partner = link.is_chosen;
  round.wants_connection = link.wants_connection;
  // The closing of a connection within the cell will be the first hint of an exit at either end.
  const bool connects_to_mate = is_mate(process) && (with_all_rows || is_newcomer);
  send(process, std::move(round), rows,
       connects_to_mate || link.wants_connection || link.other_wants_connection);
}

// The question or the answer goes with the last piece.
void Rounds::send(ServerId process, Round round, std::span<const Bytes> rows, bool may_connect) {
  if (is_mate(process) && prober_.ignores(process))
    return mailer_(process, encode_round(round, rows));
  if (may_connect) return network_.send(process, encode_round(round, rows));

  const size_t head_bytes = encode_round(round, {}).size() + kMaxVarintBytes;
  do {
    size_t count = 0;
    for (size_t bytes = head_bytes; count < rows.size(); ++count) {
      bytes += rows[count].size();
      if (bytes > kMaxSignalBytes && count > 0) break;
    }
    Bytes piece = encode_round(count == rows.size() ? round : head(Kind::kNews), rows.first(count));
    rows = rows.subspan(count);
    if (piece.size() > kMaxSignalBytes) {
      network_.send(process, std::move(piece));
    } else {
      network_.signal(process, std::move(piece));
    }
  } while (!rows.empty());
}

}  // namespace tenure::pod
