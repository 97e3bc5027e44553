#include "lab/sim/replica_daemon.h"

namespace tenure::sim {

replica::Servers ReplicaWorld::members_of(uint32_t shard) const {
  const auto members = auditor.sets.candidates_of(shard);
  return {members.begin(), members.end()};
}

bool ReplicaWorld::is_in_doubt(uint32_t shard) const {
  const uint32_t groups = pod.harness.layout.groups();
  return auditor.is_in_doubt(GroupId(shard % groups), shard / groups);
}

Process& ReplicaWorld::informed_process() {
  const auto is_informed = [this](const Process& process) {
    return !process.running() || process.node().layout().servers() == pod.harness.layout.servers();
  };
  Process& drawn = pod.any_process();
  const auto other = std::ranges::find_if(pod.processes, is_informed);
  return is_informed(drawn) || other == pod.processes.end() ? drawn : *other;
}

void ReplicaWorld::take_removed_disks() {
  const pod::Layout& layout = pod.harness.layout;
  for (ServerId id; id.value < layout.servers(); ++id) {
    if (layout.is_removed(id)) take_disk(id);
  }
  if (!layout.map().has(pod::Standing::kLeaving) && layout.map().swaps.empty())
    oracle.forget_dropped_disks(std::bind_front(&ReplicaWorld::members_of, this));
}

void ReplicaWorld::note_births() {
  for (uint32_t shard = 0; shard < pod.harness.plan.shape.shards; ++shard) {
    if (const auto born = auditor.sets.shards.born_of(shard)) oracle.note_born(shard, *born);
  }
}

// It makes no difference whether the server was up or down when it was told to go.
void ReplicaWorld::take_disk(ServerId server) {
  for (uint32_t shard = 0; shard < disks[server.value].size(); ++shard) {
    StoredCopy& copy = disks[server.value][shard];
    if (copy.stamp.is_blank()) continue;
    const replica::Servers homes = homes_of(shard);
    const size_t other_homes = homes.size() - size_t{replica::has(homes, server)};
    oracle.note_removal(shard, server, other_homes > 1 && !forced.contains(server) ? 2 : 1);
    copy = {};
  }
}

ReplicaDaemon& ReplicaWorld::daemon(ServerId server) {
  while (daemons.size() <= server.value)
    daemons.push_back(std::make_unique<ReplicaDaemon>(*this, ServerId(daemons.size())));
  return *daemons[server.value];
}

ReplicaDaemon::ReplicaDaemon(ReplicaWorld& world, ServerId id) : world_(world), id_(id) { start(); }

replica::Notice ReplicaDaemon::notice(uint32_t shard) const {
  return running() && run_->notices.contains(shard) ? run_->notices.at(shard) : replica::Notice();
}

void ReplicaDaemon::start() {
  if (running() || harness_.layout.is_removed(id_)) return;
  harness_.note("d{} starts", id_);
  harness_.draws_keeper(id_, ++life_);
  replica::Options options = world_.plan.options;
  options.self = id_;
  options.seed = rng_.next();
  run_ = std::make_unique<Run>(options);
  const ReplicaOracle::Disk& disk = world_.disks[id_.value];
  for (uint32_t shard = 0; shard < disk.size(); ++shard) {
    if (disk[shard].stamp != replica::Stamp()) run_->replica.load(shard, disk[shard].stamp);
  }
  step_at(harness_.now());
}

void ReplicaDaemon::crash() {
  if (!running()) return;
  harness_.note("d{} crashes", id_);
  for (const auto& [shard, jobs] : run_->jobs) {
    if (!jobs.empty() && rng_.chance(0.7))
      world_.disks[id_.value][shard].tear(jobs.front(), /*keeps_stamp=*/rng_.chance(0.5));
  }
  for (uint32_t shard = 0; shard < harness_.plan.shape.shards; ++shard)
    world_.oracle.note_left_over(shard, id_, false);
  break_stream();
  run_.reset();
}

void ReplicaDaemon::pause(int by) {
  pauses_ += by;
  if (running()) step_at(harness_.now());
}

void ReplicaDaemon::hang_disk(int by) { disk_hangs_ += by; }
void ReplicaDaemon::deafen(int by) { deafness_ += by; }

void ReplicaDaemon::call(uint32_t shard, uint32_t list, bool is_write, std::function<void()> done) {
  if (!running()) return;
  world_.note_births();
  const ReplicaOracle::OpenCall open = world_.oracle.begin(shard, list, is_write);
  const uint64_t id = ++last_call_;
  run_->calls[id] = {open, std::move(done)};
  deliver([=, this] {
    const auto data = std::make_shared<const Bytes>(encode(open.call));
    is_write ? run_->replica.write(id, shard, data, open.born)
             : run_->replica.read(id, shard, data, open.born);
  });
}

void ReplicaDaemon::deliver(Input input) {
  if (!running()) return;
  run_->inbox.push_back(std::move(input));
  step_at(harness_.now() + rng_.between(0ns, harness_.plan.conditions.step_delay));
}

void ReplicaDaemon::step_at(Instant when) {
  if (when >= run_->next_step) return;
  run_->next_step = when;
  harness_.scheduler.at(when, in_this_run([this, when] {
                          if (when != run_->next_step) return;
                          run_->next_step = kNever;
                          if (pauses_ == 0) step();
                        }));
}

void ReplicaDaemon::step() {
  world_.note_births();
  world_.take_removed_disks();
  if (harness_.layout.is_removed(id_)) return crash();
  if (run_->process_life != process_.life() && process_.running()) open_stream();
  run_->replica.begin_step(harness_.now());
  run_->fewest_homes.clear();
  for (const Input& input : std::exchange(run_->inbox, {})) input();
  replica::Output& output = run_->replica.end_step();

  for (replica::Message& message : output.messages) carry(std::move(message));
  for (replica::Job& job : output.jobs) {
    const uint32_t shard = job.shard;
    if (job.kind == replica::Job::Kind::kApplyPiece) world_.on_critical_moment(id_, shard);
    if (job.kind == replica::Job::Kind::kWrite && job.stamp && run_->told.contains(shard) &&
        job.stamp->token < run_->told[shard].token)
      harness_.count("replicas: writes that a new primary lacked");
    std::deque<replica::Job>& jobs = run_->jobs[shard];
    jobs.push_back(std::move(job));
    if (jobs.size() == 1) work_on(shard);
  }
  for (const replica::Answer& given : output.answers) answer(given);
  for (const replica::Notice& notice : output.notices) {
    harness_.note("d{}: {}", id_, explain(notice));
    run_->notices[notice.shard] = notice;
  }
  if (!output.stream.empty() || harness_.now() >= run_->last_request + ttl_ / 4)
    send(output.stream);
  if (!output.lookup.shards.empty()) look_up(output.lookup);
  for (const replica::InterimCall& call : output.interim_calls) call_as_interim(call);
  for (const replica::Nomination& nomination : output.nominations) nominate(nomination);
  step_at(output.next_step);
}

void ReplicaDaemon::carry(replica::Message message) {
  if (world_.cuts.contains({id_, message.to})) return;
  ReplicaDaemon& peer = world_.daemon(message.to);
  world_.pod.wire.carry(Traffic::kMessage, id_, peer.id_, [&peer, from = id_, message] {
    peer.deliver([&peer, from, message] {
      if (const auto taken = peer.run_->replica.receive(from, message.header, message.data); !taken)
        peer.harness_.fail("call", "{}", taken.error());
    });
  });
}

void ReplicaDaemon::work_on(uint32_t shard) {
  const auto finish = [this, shard] {
    if (disk_hangs_ > 0) return work_on(shard);
    std::deque<replica::Job>& jobs = run_->jobs[shard];
    const replica::Job job = std::move(jobs.front());
    jobs.pop_front();
    const auto done = world_.disks[id_.value][shard].do_job(job, world_.plan.fills_in_pieces);
    if (job.stamp) note_stored(job);
    deliver([this, id = job.id, done] { run_->replica.finish(id, done.result, done.is_last); });
    if (!jobs.empty()) work_on(shard);
  };
  const Duration longest = disk_hangs_ > 0 ? 4ms : world_.plan.longest_job;
  harness_.scheduler.after(rng_.between(longest / 4, longest), in_this_run(finish));
}

void ReplicaDaemon::note_stored(const replica::Job& job) {
  const uint32_t shard = job.shard;
  if (harness_.verbose() || job.kind != replica::Job::Kind::kWrite) {
    constexpr const char* kVerbs[] = {"writes", "", "stamps", "erases", "", "has filled"};
    harness_.note("d{} {} shard {}: token {}, version {}, write {} of token {}", id_,
                  kVerbs[static_cast<int>(job.kind)], shard, job.stamp->token, job.stamp->version,
                  job.stamp->last_write.count, job.stamp->last_write.token);
  }
  run_->stamped.insert(shard);
  if (job.kind == replica::Job::Kind::kApplyPiece) {
    harness_.count("replicas: fills");
    world_.oracle.note_filled(shard, id_);
  }
  if (job.sets_aside) harness_.count("replicas: copies set aside");
  if (job.stamp->is_blank()) harness_.count("replicas: copies erased");
  world_.oracle.note_left_over(shard, id_, false);
}

void ReplicaDaemon::answer(const replica::Answer& answer) {
  const auto open = run_->calls.extract(answer.call);
  if (!open) return harness_.fail("call", "d{} answered a call twice", id_);
  const ReplicaOracle::OpenCall& call = open.mapped().call;
  if (answer.outcome == replica::Outcome::kUnknown)
    return harness_.count("replicas: writes of unknown outcome");
  if (answer.outcome != replica::Outcome::kDone) return world_.oracle.refuse(call);
  const WriteList list = decode<WriteList>(*answer.result).value();
  if (harness_.verbose()) {
    harness_.note("d{} answers call {} on list {} of shard {} with {} writes", id_, call.call.write,
                  call.call.list, call.shard, list.size());
  }
  const replica::Set& set = run_->told.at(call.shard).set;
  const size_t fewest = run_->fewest_homes.try_emplace(call.shard, SIZE_MAX).first->second;
  world_.oracle.answer(call, list, set.members, std::min(fewest, set.homes.size()),
                       world_.members_of(call.shard));
  if (open.mapped().done) open.mapped().done();
}

}  // namespace tenure::sim
