#include "lab/sim/memory.h"

#include <algorithm>

#include "base/overloaded.h"
#include "lab/sim/bounds.h"
#include "lab/sim/pod.h"
#include "lab/sim/trace_text.h"
#include "pod/format.h"

namespace tenure::sim {
namespace {

using memory::Region;

// A route is the sender's life, above a ticket that tells its requests apart.
constexpr int kTicketBits = 32;

bool is_routine(const memory::Op& op) {
  return std::visit(
      Overloaded{[](const memory::Read& read) { return is_of_host(read.from.region); },
                 [](const memory::Write& write) { return is_of_host(write.to.region); },
                 [](const auto&) { return false; }},
      op.verb);
}

}  // namespace

size_t bytes_in(const memory::Request& request) {
  size_t bytes = 0;
  for (const memory::Op& op : request.ops) {
    if (const auto* write = std::get_if<memory::Write>(&op.verb)) bytes += write->data.size();
  }
  return bytes;
}

Memory::Memory(Pod& pod, ServerId id, std::span<const Incarnation> incarnations)
    : pod_(pod), harness_(pod.harness), id_(id), disk_(blank_disk()) {
  if (incarnations.empty()) return;
  for (const memory::Write& write : pod::format_memory(harness_.layout, id, incarnations)) {
    disk_.store.write(write.to, write.data);
  }
  disk_.store.sync_everything();
  disk_.identity.incarnation = incarnations[id.value];
  run_host();
}

Memory::Disk Memory::blank_disk() const {
  using memory::Durability;
  return {memory::RamStore(harness_.plan.sync_writes ? Durability::kDisk : Durability::kMemory)};
}

bool Memory::inherited(Incarnation forebear, Incarnation heir) const {
  const auto parent = parents_.find(heir);
  return parent != parents_.end() &&
         (parent->second == forebear || inherited(forebear, parent->second));
}

void Memory::die(Death death) {
  if (running()) {
    harness_.note("m{} dies", id_);
    harness_.on_fault();
    hand_in_counters();
    witness_ = {incarnation(), disk_.store.written()};
    if (death == Death::kShutDown && health_ != memory::Access::kFailed) {
      disk_.store.sync_everything();
      disk_.complete = true;
    }
    host_.reset();
    unread_.clear();
    in_service_.clear();
  }
  if (death == Death::kKilled) return;
  harness_.note("m{} loses its witness", id_);
  witness_.reset();
  if (disk_.store.synced() == disk_.store.written()) return;
  disk_.store.cut_power(harness_.rng);
  losses_ += !disk_.complete;
}

void Memory::hand_in_counters() {
  if (!running()) return;
  harness_.count("stale writes refused", host_->counters().stale_writes_refused);
  harness_.count("writes torn by a revocation", host_->counters().writes_torn);
  harness_.count("connections broken", host_->counters().connections_broken);
  harness_.count("windows retired", host_->counters().windows_retired);
  harness_.count("accessors evicted", host_->counters().evictions);
}

void Memory::start(Back back) {
  if (running() || harness_.is_forgotten(id_)) return;
  const Incarnation before = incarnation();
  const memory::Mark written = disk_.store.written();
  tamper(back);

  const memory::Evidence evidence{
      {disk_.condition, disk_.identity, disk_.store.written(), disk_.complete}, witness_};
  const bool inherits = !witness_ && disk_.complete && disk_.condition == memory::Condition::kSound;
  const Incarnation on_disk = incarnation();
  std::vector<ByteView> buffers;
  for (const memory::Space space : disk_.store.list_spaces()) {
    buffers.push_back(disk_.store.view(space, Region::kBuffer0));
    buffers.push_back(disk_.store.view(space, Region::kBuffer1));
  }
  disk_.identity = memory::judge(evidence, Incarnation(harness_.rng.next() | 1), buffers);
  if (incarnation() != on_disk) {
    if (inherits) parents_.emplace(incarnation(), on_disk);
    if (inherits) pod_.suspicion.note_heir({id_, incarnation()});
    if (inherits && back == Back::kOld) pod_.suspicion.note_unnoticed_copy(id_);
  } else if (on_disk != before || disk_.store.written() != written) {
    harness_.fail("incarnation", "m{} forgot writes and kept its incarnation", id_);
  }
  const auto verdict = incarnation() == on_disk ? "kept" : name(disk_.identity.origin);
  harness_.note("m{} starts {} as {}: {}", id_, name(back), brief(incarnation()), verdict);
  harness_.count(fmt::format("memory started: {}", verdict));
  run_host();
}

void Memory::tamper(Back back) {
  if (back == Back::kEmpty || back == Back::kUnmounted) {
    if (back == Back::kUnmounted) old_disk_ = disk_;
    disk_ = blank_disk();
    disk_.condition = memory::Condition::kMissing;
    ++losses_;
  } else if (back == Back::kOld && old_disk_) {
    disk_ = *old_disk_;
    disk_.store.sync_everything();
    ++losses_;
  } else if (back == Back::kCorrupt) {
    // A host checks all of its files when it starts but the logs, which are too long for that.
    damage(Region::kLog);
    if (harness_.rng.chance(0.3)) return;
    damage(harness_.rng.among({Region::kBuffer0, Region::kBuffer1}));
    disk_.condition = memory::Condition::kDamaged;
    ++losses_;  // Even if that buffer was empty: the host no longer trusts any of its files.
  }
}

void Memory::put_back_copy_with_witness() {
  tamper(Back::kOld);
  witness_ = {incarnation(), disk_.store.written()};
  pod_.suspicion.note_unnoticed_copy(id_);
}

void Memory::update_logs_of_copy() {
  for (const memory::Space space : disk_.store.list_spaces()) {
    const ByteView log = disk_.store.view(space, Region::kLog);
    if (!log.empty()) old_disk_->store.write({space, Region::kLog}, log);
  }
}

std::optional<memory::Address> Memory::damage(Region region) {
  std::vector<memory::Space> spaces = disk_.store.list_spaces();
  // Where the pod never changes, damage to the map would be a fault wasted.
  if (harness_.plan.storm.changes == 0) std::erase(spaces, memory::Space(pod::kMapGroup.value));
  if (spaces.empty()) return std::nullopt;
  const memory::Space space = harness_.rng.among(spaces);
  const uint64_t size = disk_.store.size(space, region);
  if (size == 0) return std::nullopt;
  const memory::Address at{space, region, harness_.rng.below(size)};
  rot(at);
  return at;
}

void Memory::spoil_sector() {
  if (const auto at = damage(Region::kLog)) disk_.store.fail_reads_of(at->space, at->offset);
}

void Memory::end_failed_reads() {
  harness_.note("the reads of m{} work again", id_);
  disk_.store.end_failed_reads();
  if (old_disk_) old_disk_->store.end_failed_reads();
}

void Memory::rot(memory::Address at) {
  harness_.note("m{} s{}: byte {} of {} rots", id_, at.space, at.offset,
                at.region == Region::kLog ? "the log" : "a buffer");
  disk_.store.flip(at);
  rotten_ = true;
  ++losses_;
}

void Memory::run_host() {
  note_silence();
  is_hung_ = false;
  harness_.on_fault();
  disk_.condition = memory::Condition::kSound;
  disk_.complete = harness_.plan.sync_writes;
  const auto residents = harness_.layout.servers_in(harness_.layout.cell_of(id_));
  const Conditions& conditions = harness_.plan.conditions;
  const memory::HostSettings settings{
      .owner = id_,
      .residents = {residents.begin(), residents.end()},
      .timeout = harness_.plan.tuning.timeout,
      .permission_cost = conditions.permission_delay,
      .attach_cost = conditions.attach_delay.value_or(conditions.permission_delay),
      .piece_bytes = conditions.piece_bytes,
      .keys_per_window = conditions.keys_per_window,
      .seed = harness_.rng.next(),
      .wall_clock = [this] { return harness_.wall() + skew_; },
      .exited_process = [this] { return pod_.process(id_).exited(); }};
  host_ = std::make_unique<memory::Host>(
      settings, disk_.identity, disk_.store,
      [this](memory::Sender to, memory::Reply reply) { answer(to, std::move(reply)); });
  disk_.store.set_sync_time(sync_time_);
  set_disk(health_);
}

bool Memory::seems_dead() const {
  return !running() ||
         (is_stalled() && harness_.now() - stalled_at_ > harmless_pause(harness_.plan));
}

void Memory::note_silence() {
  if (seems_dead()) seemed_dead_at_ = harness_.now();
  if (!is_stalled()) stalled_at_ = harness_.now();
}

void Memory::pause() {
  note_silence();
  harness_.on_fault();
  ++pauses_;
}

void Memory::resume() {
  note_silence();
  harness_.on_fault();
  if (--pauses_ > 0) return;
  for (Arrival& arrival : std::exchange(unread_, {})) admit(std::move(arrival));
  advance();
}

void Memory::set_hung(bool hung) {
  note_silence();
  if (running()) host_->set_hung(is_hung_ = hung);
  harness_.scheduler.after(0ns, [this] { advance(); });
}

void Memory::skew(Duration by) {
  skew_ = by;
  greatest_lead_ = std::max(greatest_lead_, by);
}

void Memory::tear_next_write() {
  if (running()) host_->tear_next_write();
}

void Memory::set_disk(memory::Access health) {
  if (disk_.store.failing()) full_until_ = harness_.now();
  health_ = health;
  pieces_until_stall_ = 0;
  disk_.store.set_health(health);
  harness_.scheduler.after(0ns, [this] { advance(); });
}

void Memory::arrive(ServerId from, uint64_t life, memory::Request request) {
  Machines& machines = pod_.machines;
  // A pulse wakes no host, and costs it next to nothing.
  if (!machines.charge() || !running() || !request.wants_reply)
    return receive(from, life, std::move(request));
  machines.run(id_, [=, this, &machines, request = std::move(request)]() mutable {
    const bool was_asleep = busy_until_ < harness_.now();
    const Duration cost =
        machines.handling(bytes_in(request)) + (was_asleep ? machines.waking() : 0ns);
    busy_until_ = std::max(busy_until_, harness_.now()) + cost;
    harness_.scheduler.at(busy_until_, [=, this, request = std::move(request)]() mutable {
      receive(from, life, std::move(request));
    });
    return cost;
  });
}

void Memory::slow_disk(Duration sync_time) {
  harness_.note("the syncs of m{} take {:.1f} ms", id_, in_ms(sync_time));
  sync_time_ = sync_time;
  disk_.store.set_sync_time(sync_time);
  if (syncing_) begin_sync();
}

void Memory::receive(ServerId from, uint64_t life, memory::Request request) {
  if (!running()) return;
  Arrival arrival{{from, life << kTicketBits | ++tickets_}, std::move(request)};
  if (pauses_ > 0) return unread_.push_back(std::move(arrival));
  admit(std::move(arrival));
  advance();
}

void Memory::admit(Arrival arrival) {
  const auto& ops = arrival.request.ops;
  if (!std::all_of(ops.begin(), ops.end(), is_routine)) {
    in_service_.emplace(arrival.from.route, arrival.request);
  }
  host_->receive(arrival.from, std::move(arrival.request), harness_.now());
  if (host_->counters().max_remote_accessors > memory::kMaxRemoteAccessors) {
    harness_.fail("accessors", "m{} has {} remote accessors", id_,
                  host_->counters().max_remote_accessors);
  }
}

void Memory::advance() {
  if (!running() || pauses_ > 0) return;
  Instant due = give_turns();
  if (host_->dead()) {
    harness_.count("writes torn by a crash");
    return die(Death::kKilled);
  }

  if (disk_.store.sync_wanted() && health_ == memory::Access::kDone && !syncing_) begin_sync();
  due = std::max(due, harness_.now() + harness_.plan.conditions.piece_delay);
  if (due >= next_advance_) return;
  next_advance_ = due;
  harness_.scheduler.at(due, [this] {
    if (next_advance_ != harness_.now()) return;
    next_advance_ = kNever;
    advance();
  });
}

void Memory::begin_sync() {
  syncing_ = true;
  if (sync_time_ > 0ns) harness_.count("slow syncs");
  const Duration time = std::max(sync_time_, harness_.rng.across(20us, 500us));
  harness_.scheduler.after(time, [this, number = ++syncs_begun_] {
    if (number != syncs_begun_) return;
    syncing_ = false;
    if (running()) disk_.store.finish_sync();
    advance();
  });
}

Instant Memory::give_turns() {
  const Instant now = harness_.now();
  // Going piece by piece is costly, and pointless unless a space is involved.
  if (in_service_.empty()) return host_->advance(now, UINT64_MAX);
  while (pieces_until_stall_ > 0) {
    const memory::Mark before = disk_.store.written();
    const Instant due = host_->advance(now, 1);
    if (disk_.store.written() != before && --pieces_until_stall_ == 0)
      set_disk(memory::Access::kBusy);
    if (due > now) return due;
  }
  const bool dawdle = harness_.plan.conditions.piece_delay > 0ns && harness_.rng.chance(0.85);
  return host_->advance(now, dawdle ? harness_.rng.between(1, 8) : UINT64_MAX);
}

void Memory::answer(memory::Sender to, memory::Reply reply) {
  if (const auto served = in_service_.extract(to.route)) {
    for (size_t i = 0; i < reply.completions.size(); ++i) {
      const memory::Verb& verb = served.mapped().ops[i].verb;
      if (harness_.verbose()) {
        const std::string text = describe(verb, reply.completions[i]);
        if (!text.empty()) harness_.note("    m{} for p{}: {}", id_, to.server, text);
      }
      const auto* write = std::get_if<memory::Write>(&verb);
      if (write && write->guard && reply.completions[i].status == memory::Status::kOk) {
        pod_.hooks.acknowledging(id_, *write);
      }
    }
  }
  pod_.carry_reply(id_, to.server, to.route >> kTicketBits, std::move(reply));
}

}  // namespace tenure::sim
