#include "lab/sim/served_daemons.h"

#include <algorithm>

#include "pod/core/daemon_runs.h"

namespace tenure::sim {
namespace {

using EventKind = pod::ServeEvent::Kind;

constexpr size_t kMostServedRuns = 6;
constexpr uint64_t kOneStuckTakeoverIn = 8;

}  // namespace

ServedDaemons::Run& ServedDaemons::start_run() {
  harness_.note("d{} starts run {}", process_.id(), runs_.size());
  runs_.push_back({.keeps_sets = harness_.draws_keeper(process_.id(), runs_.size()),
                   .follows_homes = harness_.plan.load.rehomings > 0,
                   .nonce = runs_.size() + 1});
  look_around(runs_.back());
  return runs_.back();
}

void ServedDaemons::act_at_random() {
  is_wild_ = true;
  start_run();
  act();
}

void ServedDaemons::calm_down() {
  is_wild_ = false;
  for (Run& run : runs_) run.failed.clear();
}

void ServedDaemons::act() {
  if (!is_wild_) return;
  if (runs_.size() < kMostServedRuns && rng_.chance(0.04)) start_run();
  for (Run& run : runs_) {
    if (rng_.chance(0.5)) ask_at_random(run);
    if (rng_.chance(0.1)) break_stream(run);
    if (harness_.plan.load.resigns && disks_rng_.chance(0.15)) fail_or_heal_disk(run);
  }
  harness_.scheduler.after(rng_.between(0ns, ttl_ / 2), [this] { act(); });
}

void ServedDaemons::ask_at_random(Run& run) {
  if (run.held.empty() || harness_.plan.load.sets_per_timeout == 0) return;
  const auto& [shard, tenure] = *std::next(run.held.begin(), rng_.below(run.held.size()));
  if (rng_.chance(0.4) && !tenure.set.servers.empty()) {
    const ServerId server = tenure.set.servers[rng_.below(tenure.set.servers.size())];
    send(run, {.out_of_sync = {server}});
    return;
  }
  ownership::ServerList servers{process_.id()};
  for (const ServerId other : rng_.sample(pod_.servers(), 2)) {
    if (other != process_.id()) servers.push_back(other);
  }
  send(run,
       {.changes = {{shard, tenure.token, tenure.set.version, servers, tenure.set.lost_through}}});
}

// A real daemon finds out that a server can take no copy when it tries to fill it.
ownership::ServerList ServedDaemons::step_towards_homes(const pod::CandidatesAnswer& set) const {
  const pod::PodMap& map = harness_.layout.map();
  const auto is_member = [&](ServerId id) { return std::ranges::count(set.servers, id) > 0; };
  const auto can_be_filled = [&](ServerId id) {
    return id.value < map.servers.size() && map.stays(id) && !map.awaits_swap(id) &&
           pod_.process(id).running();
  };
  ownership::ServerList next = set.servers;
  for (const ServerId id : set.homes) {
    if (!is_member(id) && can_be_filled(id) && next.size() < ownership::kMaxCandidates)
      next.push_back(id);
  }
  if (next == set.servers && !set.homes.empty() && std::ranges::all_of(set.homes, can_be_filled))
    next = set.homes;
  return next == set.servers ? ownership::ServerList() : next;
}

void ServedDaemons::follow_homes(Run& run) {
  pod::ServeRequest request;
  for (const auto& [shard, tenure] : run.held) {
    const ownership::ServerList next = step_towards_homes(tenure.set);
    if (next.empty()) continue;
    harness_.count("steps towards homes");
    request.changes.push_back(
        {shard, tenure.token, tenure.set.version, next, tenure.set.lost_through});
  }
  if (!request.changes.empty()) send(run, std::move(request));
}

void ServedDaemons::fail_or_heal_disk(Run& run) {
  if (run.held.empty()) return;
  const auto& [shard, tenure] = *std::next(run.held.begin(), disks_rng_.below(run.held.size()));
  if (run.failed.contains(shard) && disks_rng_.chance(0.3)) {
    run.failed.erase(shard);
    send(run, {.taken_over = {{shard, tenure.token}}});
  } else {
    run.failed.insert(shard);
    send(run, {.resignations = {{shard, tenure.token}}});
  }
}

uint64_t ServedDaemons::send(Run& run, pod::ServeRequest request) {
  if (!request.is_bare()) request.id = ++run.last_id;
  note_entitlements(run, request);
  if (!run.call || !run.is_heard || run.process_life != process_.life()) return run.last_id;
  process_.call([call = *run.call, request](pod::Node& node) { node.take(call, request); });
  harness_.scheduler.after(ttl_, [this, number = ++requests_] {
    if (number == requests_) process_.call([](pod::Node& node) { node.note_daemon_silence(); });
  });
  return run.last_id;
}

void ServedDaemons::note_entitlements(Run& run, const pod::ServeRequest& request) {
  const auto take_over = [&](uint32_t shard, Epoch token) {
    const auto held = run.held.find(shard);
    if (held != run.held.end() && held->second.token == token) held->second.is_taken_over = true;
  };
  const auto mark_resigned = [&](uint32_t shard, Epoch token, bool is_resigned) {
    const auto held = run.held.find(shard);
    if (held == run.held.end() || held->second.token != token) return;
    held->second.is_resigned = is_resigned;
    held->second.is_reported = true;
  };
  for (const auto& [shard, token] : request.taken_over) {
    take_over(shard, token);
    mark_resigned(shard, token, false);
  }
  for (const auto& [shard, token] : request.resignations) {
    auditor_.resignations.asked(shard, process_.id(), token);
    mark_resigned(shard, token, true);
  }
  for (const pod::SetCandidatesCall::Entry& change : request.changes) {
    take_over(change.shard, change.epoch);
    auditor_.sets.asked(process_.id(), change);
    for (const ServerId server : change.servers)
      clients_.answer_checker().listed(change.shard, server);
  }
  for (const ServerId server : request.out_of_sync) {
    auditor_.sets.called_out_of_sync(process_.id(), server);
    for (const auto& [shard, tenure] : run.held) {
      if (tenure.is_taken_over)
        auditor_.sets.asked_to_drop(shard, {process_.id(), tenure.token, server});
    }
  }
  for (const auto& [shard, token] : request.releases)
    auditor_.note_release(shard, process_.id(), token);
}

void ServedDaemons::look_around(Run& run) {
  if (run.has_stopped) return;
  const bool is_open = run.process_life == process_.life();
  if (!is_open && process_.running()) open(run);
  if (is_open) send(run, {});
  if (is_open && run.follows_homes) follow_homes(run);
  const Duration pause = &run == &runs_.back() ? ttl_ / 4 : rng_.between(0ns, 4 * ttl_);
  harness_.scheduler.after(pause, [this, &run] { look_around(run); });
}

void ServedDaemons::open(Run& run) {
  run.process_life = process_.life();
  run.call.reset();
  const uint64_t stream = ++run.stream;
  pod::ServeSink sink;
  sink.news = [this, &run, stream](const pod::ServeNews& news) {
    for (const pod::ServeEvent& event : news.events.unpacked()) check(event);
    const Duration delay = is_wild_ && rng_.chance(0.5) ? rng_.between(0ns, ttl_) : 10us;
    harness_.scheduler.after(delay, [this, &run, stream, news] { read(run, stream, news); });
  };
  sink.ended = [this, &run, stream](const std::optional<pod::Rejection>& why) {
    if (run.stream != stream) return;
    if (why && why->message != pod::kOldRunMessage && !run.expects_end) {
      harness_.fail("call", "a Serve stream was ended: {}", why->message);
    }
    run.has_stopped = true;
    run.call.reset();
  };
  process_.call([this, &run, stream, sink](pod::Node& node) {
    if (run.stream != stream) return;
    // send() loses every request until now, so the Hello must count those too.
    const pod::ServeCall hello{process_.id(), ttl_,      run.resume,
                               run.last_id,   run.nonce, run.keeps_sets};
    const pod::Node::Accepted accepted = node.serve(hello, sink);
    if (!accepted) return sink.ended(accepted.error());
    run.call = *accepted;
    check_order(run);
  });
}

void ServedDaemons::check_order(Run& run) {
  if (run.place == 0) run.place = ++runs_begun_;
  if (run.place == runs_begun_ || !process_.keeps_runs()) return;
  harness_.fail("fencing", "an old run of d{} was served after a newer had begun", process_.id());
}

// The process may not notice.
void ServedDaemons::break_stream(Run& run) {
  if (run.call && run.process_life == process_.life() && rng_.chance(0.8)) {
    process_.call([call = *run.call](pod::Node& node) { node.cancel(call); });
  }
  ++run.stream;
  run.process_life = 0;
  run.call.reset();
}

void ServedDaemons::read(Run& run, uint64_t stream, pod::ServeNews news) {
  if (run.stream != stream) return;
  if (!run.reads) {
    return harness_.scheduler.after(
        ttl_ / 4, [this, &run, stream, news = std::move(news)] { read(run, stream, news); });
  }
  run.resume = std::move(news.resume);
  pod::ServeRequest answer;
  for (const pod::ServeEvent& event : news.events.unpacked()) {
    take(run, event);
    const bool is_stuck =
        is_wild_ && mix(event.token.value + event.shard) % kOneStuckTakeoverIn == 0;
    if (event.kind != EventKind::kGained) continue;
    if (run.failed.contains(event.shard)) {
      answer.resignations.push_back({event.shard, event.token});
    } else if (run.takes_over && !is_stuck) {
      answer.taken_over.push_back({event.shard, event.token});
    }
  }
  if (!answer.is_bare()) send(run, std::move(answer));
  if (!run.call || run.process_life != process_.life()) return;
  process_.call([call = *run.call](pod::Node& node) { node.resume(call); });
}

void ServedDaemons::check(const pod::ServeEvent& event) {
  if (event.set.is_vacant || event.set.born > event.token) {
    harness_.fail("shards", "a primary of shard {} was told the set of a later one", event.shard);
  }
  if (event.set.version > 0) {
    auditor_.check_reported(event.shard, event.set);
    auditor_.check_told_in_tenure(event.shard, event.set, event.token);
  }
  if (event.token != Epoch(0) && event.kind != EventKind::kLost)
    auditor_.sets.homes.check_told(event.shard, event.set.homes);
  if (event.kind != EventKind::kGained) return;
  harness_.count("tokens served");
  if (auditor_.is_of_old_machine(event.shard, event.token) &&
      process_.machine() == harness_.layout.map().machine_of(process_.id())) {
    harness_.fail("candidates", "blank d{} was given shard {} in epoch {}, which it had left",
                  process_.id(), event.shard, event.token);
  }
  if (!auditor_.names(process_.id().value, event.shard, event.token, event.token)) {
    harness_.fail("promise 2", "d{} was given shard {} in epoch {}, which is not so decided",
                  process_.id(), event.shard, event.token);
  }
  if (const Epoch last = std::exchange(highest_tokens_[event.shard], event.token);
      event.token <= last) {
    harness_.fail("fencing", "d{} was given token {} of shard {} after token {}", process_.id(),
                  event.token, event.shard, last);
  }
}

void ServedDaemons::take(Run& run, const pod::ServeEvent& event) {
  run.events.push_back(event);
  if (event.kind == EventKind::kGained) run.held[event.shard] = {event.token, event.set};
  if (event.kind == EventKind::kLostAll) run.held.clear();
  if (event.kind == EventKind::kDead) run.dead.insert(event.server);
  if (event.kind == EventKind::kAlive) run.dead.erase(event.server);
  if (event.token == Epoch(0)) return;
  const auto held = run.held.find(event.shard);
  if (held == run.held.end() || held->second.token != event.token) {
    return harness_.fail("call", "d{} was told of token {} of shard {}, which it does not hold",
                         process_.id(), event.token, event.shard);
  }
  held->second.set = event.set;
  if (event.kind == EventKind::kLost) run.held.erase(held);
  if (event.kind == EventKind::kRelease && run.releases)
    send(run, {.releases = {{event.shard, event.token}}});
}

const ServedDaemons::Run* ServedDaemons::served_run() const {
  const auto served = std::ranges::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& run) {
    return run.call && run.process_life == process_.life();
  });
  return served == runs_.rend() ? nullptr : &*served;
}

std::string ServedDaemons::complaint() const {
  if (!process_.running() || harness_.is_forgotten(process_.id())) return {};
  const Run* served = served_run();
  if (!served) return fmt::format("no run of d{} is served", process_.id());
  std::set<GroupId> on_time;
  // Whether a group rightly has no leader, or is late, is for the LivenessChecker to say.
  for (const Process& process : pod_.processes) {
    if (!process.running()) continue;
    for (const pod::GroupStatus& led : process.node().led_groups()) {
      if (auditor_.settled(led.id) + 1 < harness_.epoch()) continue;
      on_time.insert(led.id);
      if (std::string found = complaint(*served, led.id); !found.empty()) return found;
    }
  }
  // While a group decides nothing, the daemon may keep tenures of which a new process never hears.
  return on_time.size() == harness_.layout.groups() ? complaint_of_counts(*served) : std::string();
}

// The daemon cannot tell whether a change that it has asked for has been decided.
std::string ServedDaemons::complaint_of_counts(const Run& run) const {
  const pod::Unserved told = process_.node().unserved();
  const auto count = [&](auto is_one) {
    return std::ranges::count_if(run.held, [&](const auto& held) { return is_one(held.second); });
  };
  if (told.resigned.count == count([](const Tenure& one) { return one.is_resigned; }) &&
      told.not_taken_over.count <= count([](const Tenure& one) { return !one.is_reported; })) {
    return {};
  }
  return fmt::format("d{} is wrongly said to have {} shards resigned and {} not taken over",
                     process_.id(), told.resigned.count, told.not_taken_over.count);
}

bool ServedDaemons::has_taker(uint32_t shard) const {
  return std::ranges::any_of(pod_.processes, [&](const Process& other) {
    const ServerId id = other.id();
    return id != process_.id() && other.running() && other.node().ready() &&
           pod_.daemon(id).is_well() && !harness_.is_forgotten(id) &&
           harness_.layout.is_serving(id) && auditor_.may_gain(shard, id);
  });
}

std::string ServedDaemons::complaint(const Run& run, GroupId group) const {
  const std::vector<ownership::Value> values = auditor_.values_in_force(group);
  for (uint32_t index = 0; index < values.size(); ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    const auto held = run.held.find(shard);
    if (held == run.held.end() && ServerId(values[index].primary) == process_.id()) {
      return fmt::format("d{} does not know that it has shard {}", process_.id(), shard);
    }
    if (held != run.held.end() &&
        !auditor_.is_in_tenure(shard, process_.id(), held->second.token)) {
      return fmt::format("d{} keeps token {} of shard {}", process_.id(), held->second.token,
                         shard);
    }
    if (held != run.held.end() && held->second.is_resigned && has_taker(shard))
      return fmt::format("d{} keeps shard {}, which it has resigned", process_.id(), shard);
    // Where others send OutOfSync in this server's name, its process hears nothing of that.
    if (held != run.held.end() && !harness_.plan.load.out_of_sync &&
        !std::ranges::equal(held->second.set.servers, auditor_.sets.candidates_of(shard))) {
      return fmt::format("d{} has an old set of shard {}", process_.id(), shard);
    }
    if (held == run.held.end()) continue;
    if (held->second.set.homes != auditor_.sets.homes_of(shard))
      return fmt::format("d{} has old homes of shard {}", process_.id(), shard);
    if (!auditor_.sets.allows(shard, process_.id()) && !auditor_.is_decided_ahead(shard))
      return fmt::format("d{} keeps shard {}, whose set it has left", process_.id(), shard);
    if (run.follows_homes && !auditor_.is_decided_ahead(shard) &&
        !step_towards_homes(held->second.set).empty()) {
      return fmt::format("d{} cannot bring the set of shard {} to its homes", process_.id(), shard);
    }
  }
  return {};
}

}  // namespace tenure::sim
