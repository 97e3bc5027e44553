#include "replica/replica.h"

#include <functional>

#include "base/check.h"
#include "base/planted.h"
#include "replica/calls.h"
#include "replica/copy.h"
#include "replica/fills.h"
#include "replica/forerunner.h"
#include "replica/lookups.h"
#include "replica/mending.h"
#include "replica/primary.h"

namespace tenure::replica {
namespace {

void take_call(Context& context, uint32_t id, std::optional<Epoch> born, Call call) {
  Shard& shard = context.shard(id);
  if (!shard.tenure.exists()) {
    context.output.answers.push_back({call.id, Outcome::kNotPrimary});
    return note_caller(context, shard);
  }
  if (born && born != shard.tenure.set.born && !planted(Bug::kCallPassesToNextShard)) {
    context.output.answers.push_back({call.id, Outcome::kNotPrimary});
    // The client may know of a deletion that this server has not heard of.
    if (context.since(shard.looked_up_at) >= context.pace.patience) context.look_up(shard);
    return;
  }
  if (!call.data) call.data = context.no_data;
  submit(context, shard, std::move(call));
  advance(context, shard);
}

void take_ask(Context& context, Shard& shard, ServerId from, const Ask& ask, const Data& data) {
  if (const auto report = admit(context, shard, from, ask, data))
    context.peers.send(from, *report, shard.copy.piece_result);
  if (shard.tenure.exists()) advance(context, shard);
}

// Returns false if the message is malformed.
[[gnu::flatten]] bool read_entry(Reader& in, std::span<const Data>& data, Entry& entry) {
  entry.tag = in.fixed<Tag>();
  entry.tag == Tag::kAsk ? get(in, entry.ask) : get(in, entry.report);
  if (!in.ok() || (entry.tag != Tag::kAsk && entry.tag != Tag::kReport)) return false;
  entry.data = nullptr;
  if (!(entry.tag == Tag::kAsk ? entry.ask.has_data() : entry.report.has_data())) return true;
  if (data.empty() || !data.front()) return false;
  entry.data = &data.front();
  data = data.subspan(1);
  return true;
}

void take_entries(Context& context, ServerId from, std::span<const Entry> entries) {
  const auto is_report = [](const Entry& entry) { return entry.tag == Tag::kReport; };
  context.table.go_through(
      entries, std::mem_fn(&Entry::shard), is_report, [&](const Entry& entry, Shard* shard) {
        const Data& data = entry.data != nullptr ? *entry.data : context.no_data;
        if (entry.tag == Tag::kAsk) {
          take_ask(context, shard != nullptr ? *shard : context.shard(entry.ask.shard), from,
                   entry.ask, data);
        } else if (shard != nullptr && shard->tenure.exists()) {
          take_report(context, *shard, from, entry.report, data);
        }
      });
}

// Rule 5 forbids this.
void derive_sets_without(Context& context, ServerId dead) {
  for (size_t place = 0; place < context.table.size(); ++place) {
    Shard& shard = context.table.at(place);
    Set set = shard.tenure.set;
    if (!has(set.members, dead) || set.members.size() <= context.options.min_copies) continue;
    set.members.erase(std::ranges::find(set.members, dead));
    ++set.version;
    adopt_set(context, shard, set);
  }
}

// Each may go on serving with its whole set while its group is down. The cause may be a recovery,
// after which somebody must propose a primary for every shard, also one whose last primary is gone.
void lapse_all_tenures(Context& context) {
  for (size_t place = 0; place < context.table.size(); ++place) {
    Shard& shard = context.table.at(place);
    shard.needs_lookup |= shard.is_in_use && !shard.copy.stamp.is_blank();
    if (!shard.tenure.exists() || shard.tenure.source != Tenure::Source::kStream) continue;
    shard.tenure.source = Tenure::Source::kLapsed;
    shard.looked_up_at = context.now;
  }
}

void route_event(Context& context, const Event& event, Shard* shard) {
  using enum Event::Kind;
  if (event.kind == kGained && !context.serves(event.shard, event.set)) {
    if (shard != nullptr && shard->tenure.exists()) end_tenure(context, *shard);
  } else if (event.kind == kGained) {
    if (!context.idle_claims.empty()) context.idle_claims.clear();
    begin_tenure(context, shard != nullptr ? *shard : context.shard(event.shard), event.token,
                 event.set, Tenure::Source::kStream);
  } else if (event.kind == kLostAll) {
    lapse_all_tenures(context);
  } else if (event.kind == kDead || event.kind == kAlive) {
    Peer& peer = context.peers[event.server];
    peer.is_dead = event.kind == kDead;
    if (peer.is_dead) peer.dead_at = context.now;
    ++peer.changes;
    if (!peer.is_dead) peer.unanswered_pings = 0;
    if (peer.is_dead && planted(Bug::kDeriveSetFromDeath))
      derive_sets_without(context, event.server);
  } else if (event.kind > kGained && event.kind < kDead) {
    if (shard == nullptr) shard = context.table.find(event.shard);
    if (shard != nullptr && shard->tenure.exists() && shard->tenure.token == event.token) {
      take_event(context, *shard, event);
    } else if (event.kind == kRelease) {
      context.output.stream.releases.push_back({event.shard, event.token});
    }
  }
}

// Every row is tended in turn, so nothing that is due in the background needs a timer or a list.
void continue_slow_round(Context& context) {
  Table& table = context.table;
  if (context.next_row == table.size()) {
    if (context.since(context.round_began_at) < context.pace.between_rounds) return;
    context.next_row = 0;
    context.round_began_at = context.now;
    context.recent_writes.forget_before(context.now - context.pace.life_of_recent_write);
    context.peers.ping_the_needed(context.now, context.pace.between_pings, context.self);
  }
  const size_t end = std::min(table.size(), context.next_row + Pace::kRowsPerTick);
  for (; context.next_row < end; ++context.next_row) {
    Shard& shard = table.at(context.next_row);
    if (shard.tenure.exists()) {
      tend(context, shard, /*is_slow_round=*/true);
    } else if (shard.is_in_use) {
      tend_copy(context, shard);
    }
  }
}

void tick(Context& context) {
  ++context.now;
  for (Shard* shard : std::exchange(context.watched, {})) {
    shard->is_watched = false;
    if (shard->tenure.exists()) tend(context, *shard, /*is_slow_round=*/false);
  }
  continue_slow_round(context);
}

}  // namespace

Replica::Replica(const Options& options) : context_(std::make_unique<Context>(options)) {
  TENURE_CHECK(options.min_copies > 0 && options.most_fills > 0 && options.most_open_calls > 0);
}

Replica::~Replica() = default;

Result<> Replica::load(uint32_t id, const Stamp& stamp) {
  Shard& shard = context_->shard(id);
  if (shard.copy.token != Epoch(0))
    return fail("shard {} is loaded twice, or too late. Load each stamp once, before all else", id);
  if (Result<> own = context_->identity.note_stamp(id, stamp); !own) return own;
  shard.copy.stamp = stamp;
  shard.copy.token = stamp.token;
  shard.needs_lookup = !stamp.is_blank();
  shard.copy.used_at = context_->now;
  return {};
}

Context& Replica::in_step() {
  TENURE_CHECK(context_->is_in_step);
  return *context_;
}

void Replica::begin_step(Instant now) {
  Context& context = *context_;
  TENURE_CHECK(!std::exchange(context.is_in_step, true));
  Output& output = context.output;
  // The lists keep their room.
  const auto clear = [](auto&... lists) { (lists.clear(), ...); };
  clear(output.messages, output.jobs, output.answers, output.lookup.shards, output.interim_calls,
        output.nominations, output.notices, output.stream.changes, output.stream.taken_over,
        output.stream.releases, output.stream.resignations);
  output.lookup.wants_servers = false;
  context.is_tick_due = now >= output.next_step || output.next_step == kNever;
  if (context.is_tick_due) output.next_step = now + context.options.tick;
}

// The tick comes after the inputs, so that reports which have arrived count as on time.
Output& Replica::end_step() {
  Context& context = in_step();
  if (context.is_tick_due) tick(context);
  begin_fills(context);
  context.peers.end_step(context.identity);
  context.output.lookup.id = context.next_lookup++;
  context.is_in_step = false;
  return context.output;
}

void Replica::write(uint64_t call, uint32_t shard, Data data, std::optional<Epoch> born) {
  take_call(in_step(), shard, born,
            {.kind = Call::Kind::kWrite, .id = call, .data = std::move(data)});
}

void Replica::read(uint64_t call, uint32_t shard, Data query, std::optional<Epoch> born) {
  take_call(in_step(), shard, born,
            {.kind = Call::Kind::kRead, .id = call, .data = std::move(query)});
}

void Replica::withdraw_writes(uint32_t id) {
  if (Shard* shard = in_step().table.find(id)) withdraw_waiting_writes(*context_, *shard);
}

Result<> Replica::receive(ServerId from, ByteView header, std::span<const Data> data) {
  Context& context = in_step();
  TENURE_CHECK(from != context.self && from.value < kMaxServers);
  Reader in(header);
  Greeting greeting;
  get(in, greeting);
  if (!in.ok() || greeting.version != kMessageVersion)
    return fail("server {} has another version of the replica library. Upgrade the older", from);
  if (Result<> own = context.identity.judge(from, greeting); !own) {
    std::optional<Tick>& told_at = context.peers[from].refused_at;
    if (told_at && context.since(*told_at) < context.pace.between_refusals) return {};
    told_at = context.now;
    return own;
  }
  context.peers.hear(from, greeting, context.now);
  // Only its process has died, and the pod will not excuse it for that again.
  if (Peer& peer = context.peers[from]; context.since(peer.dead_at) >= context.pace.excusal)
    peer.is_dead = false;
  std::vector<Entry>& entries = context.entries;
  while (!in.rest().empty()) {
    size_t count = 0;
    while (count < entries.size() && !in.rest().empty()) {
      if (read_entry(in, data, entries[count++])) continue;
      return fail("a message from server {} is damaged. Carry its header and all its data whole",
                  from);
    }
    take_entries(context, from, std::span(entries).first(count));
  }
  return {};
}

void Replica::finish(JobId id, Data result, bool is_last) {
  Context& context = in_step();
  TENURE_CHECK(id.value < context.jobs.size() && context.jobs[id.value].shard != nullptr);
  const OpenJob job = std::exchange(context.jobs[id.value], {});
  context.free_jobs.push_back(id);
  Shard& shard = *job.shard;
  if (!result) result = context.no_data;
  const std::optional<Report> report = note_done(shard, job, result);
  if (shard.copy.primary != context.self) {
    if (report) context.peers.send(shard.copy.primary, *report, shard.copy.piece_result);
  } else if (shard.tenure.exists()) {
    take_result(shard, job, result, is_last);
    if (report) take_report(context, shard, context.self, *report, context.no_data);
    if (shard.tenure.exists() && shard.tenure.find(context.self) == nullptr)
      advance(context, shard);
  }
}

Result<> Replica::take(const PodFacts& facts) { return in_step().identity.note(facts); }

void Replica::take(std::span<const Event> events) {
  in_step().table.go_through(
      events, std::mem_fn(&Event::shard), [](const Event&) { return true; },
      [this](const Event& event, Shard* shard) { route_event(*context_, event, shard); });
}

void Replica::take(const LookupAnswer& answer) {
  fence_forerunner(in_step(), answer);
  take_lookup(in_step(), answer);
}

void Replica::take(const InterimCall& call, Verdict verdict) {
  take_interim_verdict(in_step(), call, verdict);
}

bool Replica::is_writable(uint32_t id) const {
  const Shard* shard = context_->table.find(id);
  return shard != nullptr && may_begin_write(*context_, *shard);
}

}  // namespace tenure::replica
