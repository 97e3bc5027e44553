// How a ReplicaDaemon turns the library's requests into calls of the real Node, and back.
#include <fmt/ranges.h>

#include "lab/sim/replica_daemon.h"

namespace tenure::sim {
namespace {

replica::Set replicas_set(const pod::CandidatesAnswer& set) {
  return {set.version,      set.servers, set.homes,
          set.lost_through, set.born,    set.is_new || set.version == 0,
          set.in_doubt};
}

}  // namespace

void ReplicaDaemon::open_stream() {
  run_->process_life = process_.life();
  run_->stream_call = std::make_shared<std::optional<pod::CallId>>();
  const uint64_t stream = ++run_->stream;
  pod::ServeSink sink;
  sink.news = in_this_run([this, stream](const pod::ServeNews& news) {
    harness_.scheduler.after(10us, in_this_run([=, this] { read_news(stream, news); }));
  });
  sink.ended = in_this_run([this, stream](const std::optional<pod::Rejection>& why) {
    if (run_->stream == stream)
      harness_.fail("call", "a Serve stream was ended: {}", why ? why->message : "");
  });
  const pod::ServeCall hello{id_, ttl_, run_->resume, run_->last_id, life_, /*keeps_sets=*/true};
  process_.call(in_this_run([this, stream, hello, sink](pod::Node& node) {
    if (run_->stream != stream) return;
    const pod::Node::Accepted accepted = node.serve(hello, sink);
    accepted ? void(*run_->stream_call = *accepted) : sink.ended(accepted.error());
  }));
}

// The process may not notice.
void ReplicaDaemon::break_stream() {
  if (!running()) return;
  if (run_->process_life == process_.life() && *run_->stream_call && rng_.chance(0.8))
    process_.call([call = **run_->stream_call](pod::Node& node) { node.cancel(call); });
  ++run_->stream;
  run_->process_life = 0;
}

void ReplicaDaemon::read_news(uint64_t stream, const pod::ServeNews& news) {
  if (deafness_ > 0 || pauses_ > 0)
    return harness_.scheduler.after(2ms, in_this_run([=, this] { read_news(stream, news); }));
  deliver([=, this] {
    if (run_->stream != stream) return;
    run_->resume = news.resume;
    for (const pod::ServeEvent& event : news.events.unpacked()) take(event);
    if (run_->process_life == process_.life())
      process_.call([call = **run_->stream_call](pod::Node& node) { node.resume(call); });
  });
}

void ReplicaDaemon::take(const pod::ServeEvent& event) {
  using Kind = replica::Event::Kind;
  const replica::Event told{event.kind, event.shard, event.token, replicas_set(event.set),
                            event.server};
  if (told.kind <= Kind::kAlive) {
    constexpr const char* kNames[] = {"",        "GAINED",  "LOST",    "LOST_ALL", "CHANGED",
                                      "DECIDED", "REFUSED", "RELEASE", "DEAD",     "ALIVE"};
    harness_.note("d{} hears {}: shard {}, token {}, set {} of version {}, server {}", id_,
                  kNames[static_cast<int>(told.kind)], event.shard, event.token,
                  fmt::join(event.set.servers, ","), event.set.version, event.server);
    harness_.count(fmt::format("replicas: {}", kNames[static_cast<int>(told.kind)]));
  }
  if (event.set.version > 0) {
    world_.auditor.check_reported(event.shard, event.set);
    world_.auditor.check_told_in_tenure(event.shard, event.set, event.token);
  }
  if (event.token != Epoch(0) && told.kind != Kind::kLost) remember(told);
  run_->replica.take(told);
}

void ReplicaDaemon::remember(const replica::Event& event) {
  world_.oracle.note_homes(event.shard, event.set.homes.size());
  replica::Event& told = run_->told[event.shard];
  if (event.token < told.token) return;
  if (told.token != Epoch(0)) {
    size_t& fewest = run_->fewest_homes.try_emplace(event.shard, SIZE_MAX).first->second;
    fewest = std::min(fewest, told.set.homes.size());
  }
  told = event;
}

void ReplicaDaemon::note_asked(const pod::SetCandidatesCall::Entry& entry) {
  harness_.note("d{} asks that shard {} have {} after version {}, with token {}", id_, entry.shard,
                fmt::join(entry.servers, ","), entry.version, entry.epoch);

  for (const ServerId server : entry.servers)
    world_.clients.answer_checker().listed(entry.shard, server);
  world_.on_critical_moment(id_, entry.shard);
}

void ReplicaDaemon::send(const replica::StreamRequest& asked) {
  pod::ServeRequest request{.id = asked.empty() ? 0 : ++run_->last_id};
  for (const replica::SetChange& change : asked.changes) {
    request.changes.push_back(
        {change.shard, change.token, change.version, change.members, change.lost_through});
    world_.auditor.sets.asked(id_, request.changes.back());
    note_asked(request.changes.back());
  }
  for (const auto& [shard, token] : asked.taken_over) request.taken_over.push_back({shard, token});
  for (const auto& [shard, token] : asked.releases) {
    world_.auditor.note_release(shard, id_, token);
    request.releases.push_back({shard, token});
  }
  for (const auto& [shard, token] : asked.resignations) {
    harness_.note("d{} resigns shard {}, with token {}", id_, shard, token);
    world_.auditor.resignations.asked(shard, id_, token);
    request.resignations.push_back({shard, token});
  }
  run_->last_request = harness_.now();
  if (run_->process_life != process_.life()) return;
  process_.call([call = run_->stream_call, request](pod::Node& node) {
    if (*call) node.take(**call, request);
  });
  harness_.scheduler.after(ttl_, [this, number = ++requests_] {
    if (number == requests_) process_.call([](pod::Node& node) { node.note_daemon_silence(); });
  });
}

void ReplicaDaemon::note_left_over(const replica::LookupAnswer& answer) {
  for (const replica::LookupAnswer::Entry& found : answer.entries) {
    if (!replica::has(found.set.members, id_) && !replica::has(found.set.homes, id_))
      world_.oracle.note_left_over(found.shard, id_, true);
  }
}

void ReplicaDaemon::look_up(const replica::Lookup& lookup) {
  Process& via = world_.pod.any_process();
  const auto finish = [=, this](const pod::Answers& read, const pod::CandidateSets& sets) {
    replica::LookupAnswer answer{lookup.id};
    for (size_t place = 0; place < lookup.shards.size(); ++place) {
      if (read.outcomes[place] != pod::Outcome::kDecided || !sets[place]) continue;
      const uint32_t shard = lookup.shards[place];
      const int32_t primary = read.primaries[place];
      answer.entries.push_back({shard, Epoch(read.epochs[place]),
                                primary < 0 ? std::nullopt : std::optional(ServerId(primary)),
                                replicas_set(*sets[place]), sets[place]->is_vacant,
                                sets[place]->may_be_reset});
    }
    if (lookup.wants_servers) {
      answer.servers = world_.pod.servers();
      answer.server_ids = harness_.layout.servers();
      for (const auto [server, through] : harness_.layout.map().lost_disks)
        answer.lost_disks.push_back({server, through});
    }
    deliver([this, answer] {
      note_left_over(answer);
      run_->replica.take(answer);
    });
  };
  const auto get_sets = [=, &via, finish = in_this_run(finish)](const pod::Answers& read) {
    via.call([=](pod::Node& node) {
      std::ignore = node.get_candidates(
          {lookup.shards}, [=, done = finish](const auto& sets) mutable { done(read, sets); });
    });
  };
  via.call([=](pod::Node& node) {
    std::ignore = node.read({.shards = lookup.shards, .early = true}, get_sets);
  });
}

void ReplicaDaemon::call_as_interim(const replica::InterimCall& call) {
  const pod::SetCandidatesCall::Entry entry{call.shard,   call.token, call.set.version,
                                            call.members, Epoch(),    call.members.empty()};
  if (!entry.unchanged) {
    world_.auditor.sets.asked_as_interim(entry);
    note_asked(entry);
  }
  const auto take = in_this_run([this, call](const pod::SetAnswers& answers) {
    const auto verdict = static_cast<replica::Verdict>(answers.at(0).verdict);
    deliver([=, this] {
      replica::Event& told = run_->told[call.shard];
      if (verdict == replica::Verdict::kDecided && call.token >= told.token) {
        harness_.note("d{} is the interim primary of shard {}, with token {}", id_, call.shard,
                      call.token);
        if (call.members.empty()) harness_.count("replicas: interim tenures");
        if (call.token > told.token)
          remember({.shard = call.shard, .token = call.token, .set = call.set});
        if (!call.members.empty() && call.set.version == told.set.version) {
          told.set.members = call.members;
          ++told.set.version;
        }
      }
      run_->replica.take(call, verdict);
    });
  });
  const pod::SetCandidatesCall asked{
      .primary = id_, .entries = {entry}, .life = mix(life_), .is_interim = true};
  world_.pod.any_process().call(
      [=](pod::Node& node) { std::ignore = node.set_candidates(asked, take); });
}

void ReplicaDaemon::nominate(const replica::Nomination& nomination) {
  harness_.note("d{} proposes server {} for shard {}, which is in doubt", id_, nomination.primary,
                nomination.shard);
  harness_.count("replicas: nominations");
  const pod::ProposeCall call{.epoch = harness_.epoch() + 1,
                              .shards = {nomination.shard},
                              .primaries = {static_cast<int32_t>(nomination.primary.value)},
                              .tags = {0},
                              .lost_through = {nomination.lost_through}};
  world_.pod.any_process().call(
      [=](pod::Node& node) { std::ignore = node.propose(call, [](const pod::Answers&) {}); });
}

}  // namespace tenure::sim
