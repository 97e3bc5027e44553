#include "consensus/cell.h"

namespace tenure::consensus {

bool Process::take_over(Trust trust) {
  look();
  pre_vote->go_by(std::move(trust));
  auto plan = pre_vote->plan({});
  return plan && lead(std::move(*plan));
}

bool Process::campaign_for(Duration length) {
  constexpr int kSteps = 100;
  leader.reset();
  for (int step = 0; step < kSteps; ++step) {
    if (auto plan = campaign.advance(); plan && lead(*std::move(plan))) {
      campaign.follow(*leader);
      return true;
    }
    cell_.run();
    cell_.pass(length / kSteps);
  }
  return false;
}

bool Process::recover() {
  look();
  return bar_to_recovery(settings_, pre_vote->findings(), {}).empty() &&
         lead(pre_vote->plan_to_recover({}, Vouch::kDeclined));
}

void Process::look() {
  leader.reset();
  pre_vote = std::make_unique<PreVote>(*this);
  cell_.run();
}

bool Process::lead(TakeoverPlan plan) {
  const bool recovery = plan.recovery;
  machine = {};
  leader = std::make_unique<Leader>(*this, machine, std::move(plan));
  cell_.run();
  if (recovery) {
    cell_.pass(settings_.retry_after * 4);
    cell_.run();
  }
  return leader->leading();
}

bool Process::append(ByteView word) {
  const size_t before = machine.words.size();
  leader->append(word);
  cell_.run();
  return machine.words.size() > before;
}

void Process::keep_house() {
  for (int round = 0; round < 8; ++round) {
    cell_.pass(settings_.scrub_pause);
    cell_.run();
    if (leader->idle()) leader->keep_house();
    cell_.run();
  }
}

bool Process::step() {
  if (leader) {
    leader->advance();
    leader->flush();
  }
  const auto next = std::ranges::find_if(
      posted_, [&](const Posted& posted) { return !delayed.contains(posted.memory.value); });
  if (next == posted_.end()) return false;
  Posted posted = std::move(*next);
  posted_.erase(next);
  const bool is_unanswered = unacknowledged.contains(posted.memory.value) &&
                             std::holds_alternative<memory::Write>(posted.verb);
  Answer answer;
  if (flushing.erase(posted.memory.value)) {
    answer.status = memory::Status::kFlushed;
  } else if (contact(posted.memory) < posted.times_out_from && !losing.erase(posted.memory.value)) {
    answer = cell_.perform(settings_.self, posted.memory, std::move(posted.verb));
  }
  if (!posted.caller.expired() && !is_unanswered) posted.done(answer);
  return true;
}

Instant Process::now() const { return cell_.now_; }

void Process::post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done) {
  if (std::holds_alternative<memory::Write>(verb) && delayed_from_first_write.erase(memory.value)) {
    delayed.insert(memory.value);
  }
  const auto* write = std::get_if<memory::Write>(&verb);
  if (write) ++writes_posted;
  if (write && memory == settings_.cell.back().memory && write->data.size() > 50'000 &&
      large_writes_left-- <= 0) {
    return;
  }
  posted_.push_back({memory, std::move(verb), std::move(caller), std::move(done)});
}

void Process::peek(ServerId memory, memory::Read read, Lifetime::Watch caller, OnAnswer done) {
  posted_.push_back({memory, read, std::move(caller), std::move(done), Contact::kSilent});
}

Contact Process::contact(ServerId memory) const {
  if (!cell_.memories_[memory.value].host || unreachable.contains(memory.value)) {
    return Contact::kSilent;
  }
  if (stuck.contains(memory.value)) return Contact::kStuck;
  return delayed.contains(memory.value) ? Contact::kLate : Contact::kPrompt;
}

const memory::HostInfo& Process::last_info(ServerId memory) const {
  return cell_.memories_[memory.value].info;
}

Cell::Cell(uint32_t memories, uint32_t replicas, uint32_t racks) : memories_(memories) {
  Settings settings{.pod = kPod,
                    .replicas = replicas,
                    .retry_after = 1ms,
                    .takeover_limit = 1s,
                    .replace_after = 1h,
                    .scrub_pause = 1s,
                    .scrub_round = 24h,
                    .heirs_wait = 1min,
                    .checkpoint_bytes = 64};
  Members members;
  for (uint32_t id = 0; id < memories; ++id) {
    wipe(id);
    settings.cell.push_back({ServerId(id), RackId(id % racks)});
    if (id < replicas) members.push_back({ServerId(id), last_incarnation_});
  }
  const LogId log{kPod};
  for (const Member& member : members) {
    store(member.memory.value)
        .write({kSpace, memory::Region::kBuffer0},
               make_buffer(log, {}, first_record(log, members), member.incarnation, {}));
  }
  for (; settings.self.value < memories; ++settings.self) processes_.emplace_back(*this, settings);
}

void Cell::run() {
  for (bool moved = true; std::exchange(moved, false);) {
    for (Process& process : processes_) moved |= process.step();
  }
}

void Cell::restart(uint32_t id) {
  Memory& memory = memories_[id];
  const auto clock = [this] { return WallTime(now_.time_since_epoch()); };
  memory.host.emplace(memory::HostSettings{.owner = ServerId(id), .wall_clock = clock},
                      memory.identity, memory.store,
                      [this](memory::Sender, memory::Reply reply) { reply_ = std::move(reply); });
  memory.info = memory.host->info();
}

void Cell::wipe(uint32_t id) {
  stop(id);
  memories_[id].store = memory::RamStore();
  memories_[id].identity = {++last_incarnation_, {}, memory::Origin::kEmpty};
  restart(id);
}

void Cell::lose_witness(uint32_t id) {
  memory::Identity& identity = memories_[id].identity;
  identity.forebears.push_back(std::exchange(identity.incarnation, ++last_incarnation_));
  identity.origin = memory::Origin::kUnwitnessed;
  restart(id);
}

std::function<void()> Cell::copy_disk(uint32_t id) {
  return [this, id, store = memories_[id].store, identity = memories_[id].identity] {
    stop(id);
    memories_[id].store = store;
    memories_[id].identity = identity;
    lose_witness(id);
  };
}

std::function<void()> Cell::unmount(uint32_t id) {
  auto mount = copy_disk(id);
  wipe(id);
  return mount;
}

Answer Cell::perform(ServerId process, ServerId memory, memory::Verb verb) {
  memory::Host& host = *memories_[memory.value].host;
  for (memory::Verb next :
       {memory::Verb(memory::Attach{}), memory::Verb(memory::Reconnect{}), std::move(verb)}) {
    host.receive({process}, {{{memory::OpId(1), std::move(next)}}}, now_);
    host.advance(now_, UINT32_MAX);
  }
  memory::Completion& completion = reply_.completions.at(0);
  return {completion.status, reply_.incarnation, completion.highest_key,
          std::move(completion.data)};
}

}  // namespace tenure::consensus
