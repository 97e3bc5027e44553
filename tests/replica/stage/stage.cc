#include "replica/stage/stage.h"

#include "base/check.h"

namespace tenure::replica {

Stage::Stage(Servers homes, Options options, uint32_t shards)
    : options_(options), rows_(shards, Row{{.members = homes, .homes = homes, .is_new = true}}) {
  for (const ServerId server : in_service) restart(server);
  for (uint32_t shard = 0; shard < shards; ++shard) give_to(kA, shard);
  rest();
  records = 0;
}

void Stage::pass(Duration time) {
  for (const Instant end = now_ + time; now_ < end;) hop();
}

bool Stage::until(const std::function<bool()>& is_true) {
  for (const Instant end = now_ + 10s; !is_true(); hop()) {
    if (now_ >= end) return false;
  }
  return true;
}

void Stage::give_to(ServerId server, uint32_t shard) {
  Row& given = row(shard);
  given = {given.set, ++epoch_, server};
  (*this)[server].news.push_back({Event::Kind::kGained, shard, given.token, given.set});
}

void Stage::tell(ServerId server, Event::Kind kind, ServerId about) {
  (*this)[server].news.push_back({kind, 0, row().token, row().set, about});
}

void Stage::shrink(const Servers& members) {
  row().set.members = members;
  ++row().set.version;
  if (row().primary && has(members, *row().primary)) tell(*row().primary, Event::Kind::kChanged);
}

void Stage::set_homes(const Servers& homes) {
  for (uint32_t shard = 0; shard < rows_.size(); ++shard) {
    Row& changed = row(shard);
    changed.set.homes = homes;
    (*this)[changed.primary.value()].news.push_back(
        {Event::Kind::kChanged, shard, changed.token, changed.set});
  }
}

void Stage::reset_to(ServerId server) {
  Set& set = row().set;
  set.members = {server};
  ++set.version;
  set.is_new = true;
  set.is_in_doubt = false;
  version_of_reset_ = set.version;
  give_to(server);
}

void Stage::recover(const Set& earlier) {
  if (row().primary) tell(*row().primary, Event::Kind::kLostAll);
  row().set = earlier;
  row().set.is_in_doubt = true;
  row().set.lost_through = ++epoch_;
  lose_primary();
}

void Stage::lose_primary() { row() = {row().set, ++epoch_}; }

void Stage::crash(ServerId server) {
  Daemon& daemon = (*this)[server];
  daemon = {.disk = std::move(daemon.disk), .has_process = daemon.has_process};
}

void Stage::restart(ServerId server) {
  crash(server);
  Daemon& daemon = (*this)[server];
  options_.self = server;
  options_.sets_copies_aside = sets_copies_aside;
  ++options_.seed;
  daemon.replica = std::make_unique<Replica>(options_);
  for (const auto& [shard, stored] : daemon.disk) {
    if (stored.stamp != Stamp()) daemon.replica->load(shard, stored.stamp);
  }
}

void Stage::restart(ServerId server, const sim::StoredCopy& stored) {
  copy(server) = stored;
  restart(server);
}

void Stage::cut(ServerId one, ServerId other) { cuts_.insert({{one, other}, {other, one}}); }

uint64_t Stage::begin_write(ServerId server, uint32_t shard) {
  const uint64_t call = ++last_call_;
  const Data data = std::make_shared<const Bytes>(encode(sim::ListCall{0, call}));
  (*this)[server].inbox.push_back([=, this] { (*this)[server].replica->write(call, shard, data); });
  return call;
}

uint64_t Stage::begin_read(ServerId server) {
  const uint64_t call = ++last_call_;
  const Data data = std::make_shared<const Bytes>(encode(sim::ListCall()));
  (*this)[server].inbox.push_back([=, this] { (*this)[server].replica->read(call, 0, data); });
  return call;
}

std::optional<Outcome> Stage::outcome(uint64_t call) const {
  return answers_.contains(call) ? std::optional(answers_.at(call).outcome) : std::nullopt;
}

bool Stage::write(ServerId server) {
  const uint64_t call = begin_write(server);
  until([&] { return answers_.contains(call); });
  if (outcome(call) != Outcome::kDone) return false;
  acknowledged.push_back(call);
  return true;
}

std::optional<Stage::WriteList> Stage::read(ServerId server) {
  const uint64_t call = begin_read(server);
  until([&] { return answers_.contains(call); });
  if (outcome(call) != Outcome::kDone) return std::nullopt;
  return decode<WriteList>(*answers_.at(call).result).value();
}

// What is sent in one hop arrives in the next, whichever daemon steps first.
void Stage::hop() {
  now_ += 1ms;
  std::vector<ServerId> stepped;
  for (ServerId server; server.value < daemons_.size(); ++server) {
    Daemon& daemon = (*this)[server];
    if (!daemon.replica) daemon.inbox.clear();
    if (!daemon.replica || daemon.is_paused) continue;
    daemon.replica->begin_step(now_);
    if (!daemon.is_deaf && daemon.has_process) daemon.replica->take(std::exchange(daemon.news, {}));
    for (const auto& input : std::exchange(daemon.inbox, {})) input();
    for (const Job& job :
         daemon.has_hung_disk ? std::vector<Job>() : std::exchange(daemon.jobs, {})) {
      if (job.sets_aside) set_aside.push_back(daemon.disk[job.shard].lists[0]);
      const auto done = daemon.disk[job.shard].do_job(job, fills_in_pieces);
      fills += job.kind == Job::Kind::kApplyPiece && job.stamp;
      daemon.replica->finish(job.id, done.result, done.is_last);
    }
    stepped.push_back(server);
  }
  for (const ServerId server : stepped) step(server);
}

void Stage::step(ServerId server) {
  Daemon& daemon = (*this)[server];
  const Output& output = daemon.replica->end_step();
  daemon.messages += output.messages.size();
  for (const Message& message : output.messages) {
    if (cuts_.contains({server, message.to})) continue;
    Daemon& peer = (*this)[message.to];
    peer.inbox.push_back([&peer, server, message] {
      TENURE_CHECK(peer.replica->receive(server, message.header, message.data).has_value());
    });
  }
  daemon.jobs.insert(daemon.jobs.end(), output.jobs.begin(), output.jobs.end());
  for (const Answer& answer : output.answers)
    TENURE_CHECK(answers_.emplace(answer.call, answer).second);
  for (const Notice& notice : output.notices) daemon.notice = notice;
  act_as_pod(server, output);
}

Verdict Stage::change(uint32_t shard, uint64_t version, const Servers& members) {
  Set& set = row(shard).set;
  if (version != set.version) return Verdict::kConflict;
  if (refuses_changes) return Verdict::kRefused;
  set.members = members;
  ++set.version;
  set.is_new = set.is_in_doubt = false;
  ++records;
  return Verdict::kDecided;
}

void Stage::take(ServerId server, const InterimCall& call) {
  Row& claimed = row(call.shard);
  Verdict verdict = Verdict::kDeposed;
  if (refuses_claims && call.members.empty()) {
    verdict = Verdict::kRefused;
  } else if (!claimed.primary && call.members.empty() && call.token > claimed.token) {
    verdict = call.set.version == claimed.set.version ? Verdict::kDecided : Verdict::kConflict;
    if (verdict == Verdict::kDecided) claimed = {claimed.set, call.token, {}, server};
  } else if (claimed.interim == server && call.token == claimed.token && !call.members.empty()) {
    TENURE_CHECK(has(call.members, server));
    verdict = change(call.shard, call.set.version, call.members);
  }
  Daemon& daemon = (*this)[server];
  daemon.inbox.push_back([&daemon, call, verdict] { daemon.replica->take(call, verdict); });
}

void Stage::act_as_pod(ServerId server, const Output& output) {
  Daemon& daemon = (*this)[server];
  for (const SetChange& asked : output.stream.changes) {
    const Row& changed = row(asked.shard);
    if (!daemon.has_process || asked.token != changed.token) continue;
    const bool is_decided = change(asked.shard, asked.version, asked.members) == Verdict::kDecided;
    daemon.news.push_back({is_decided ? Event::Kind::kDecided : Event::Kind::kRefused, asked.shard,
                           asked.token, changed.set});
  }
  daemon.taken_over += output.stream.taken_over.size();
  daemon.releases += output.stream.releases.size();
  daemon.resignations += output.stream.resignations.size();
  for (const InterimCall& call : output.interim_calls) take(server, call);
  for (const Nomination& nomination : output.nominations) {
    if (!row(nomination.shard).primary && !has(drained, nomination.primary))
      give_to(nomination.primary, nomination.shard);
  }
  if (output.lookup.shards.empty() || !daemon.gets_lookups) return;
  LookupAnswer answer{output.lookup.id};
  ++epoch_;
  for (const uint32_t shard : output.lookup.shards) {
    const Set& set = row(shard).set;
    answer.entries.push_back({shard, epoch_, row(shard).primary, set});
    answer.entries.back().may_be_reset = set.is_new && set.version == version_of_reset_;
  }
  if (output.lookup.wants_servers) {
    answer.servers = in_service;
    answer.server_ids = server_ids;
    answer.lost_disks = lost_disks_;
  }
  daemon.inbox.push_back([&daemon, answer] { daemon.replica->take(answer); });
}

}  // namespace tenure::replica
