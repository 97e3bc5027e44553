#include "lab/etcd/settler.h"

#include <thread>

#include "base/clock.h"
#include "base/overloaded.h"

namespace tenure::etcd {
namespace {

// While an epoch is open, a settler asks this often whether its member has become the leader.
constexpr auto kLeaderPoll = 4ms;
constexpr uint64_t kEpochsPerCheckpoint = 50;
// How many election timeouts a call may take. A write that a deposed leader has lost gets no
// answer.
constexpr int kPatienceInElections = 8;

// The ticks are among the beats, whether or not a heartbeat divides an epoch.
void sleep_until_next_beat(const Plan& plan) {
  const WallTime now = wall_now();
  std::this_thread::sleep_until(
      std::min(now + plan.heartbeat, plan.tick_of(plan.epoch_at(now) + 1)));
}

}  // namespace

void beat(const Plan& plan, ServerId self) {
  const Outbox outbox(plan);
  while (true) {
    outbox.send(Beat{self, wall_now()});
    sleep_until_next_beat(plan);
  }
}

Settler::Settler(const Plan& plan, ServerId self, Inbox inbox)
    : plan_(plan),
      self_(self),
      inbox_(std::move(inbox)),
      member_(plan, self),
      roll_call_(plan, self, wall_now()),
      chooser_(plan) {}

void Settler::run() {
  std::optional<Table> checkpoint;
  while (!(checkpoint = member_.load_checkpoint(1s))) read_letters();
  table_ = std::move(*checkpoint);
  checkpointed_ = table_.epoch;

  const std::jthread follower([this](std::stop_token stop) {
    const auto revision = [this] {
      const std::scoped_lock lock(mutex_);
      return table_.revision;
    };
    member_.follow(stop, revision, [this](const Seal& seal) {
      const std::scoped_lock lock(mutex_);
      table_.apply(seal);
    });
  });

  while (true) {
    read_letters();
    if (const Epoch due = plan_.epoch_at(wall_now()); due > std::max(settled(), sealed_here_)) {
      try_to_seal(due);
    } else {
      sleep_until_next_beat(plan_);
    }
  }
}

void Settler::read_letters() {
  while (auto letter = inbox_.take()) {
    std::visit(Overloaded{[&](const Beat& beat) { roll_call_.hear(beat); },
                          [&](Proposal& proposal) {
                            chooser_.hear(std::move(proposal), plan_.epoch_at(wall_now()));
                          }},
               *letter);
  }
}

void Settler::try_to_seal(Epoch epoch) {
  const Duration patience = plan_.election_timeout * kPatienceInElections;
  if (settled() < sealed_here_ || !member_.leads(patience)) {
    return std::this_thread::sleep_for(kLeaderPoll);
  }
  std::optional<std::vector<bool>> live;
  for (read_letters(); !(live = roll_call_.result(plan_.tick_of(epoch), wall_now()));
       read_letters()) {
    inbox_.wait(1ms);
  }

  std::unique_lock lock(mutex_);
  Table table = table_;
  lock.unlock();
  if (table.epoch >= epoch) return;
  const Seal seal{epoch, self_, 0, chooser_.choose(epoch, table, *live)};
  if (!member_.commit(seal, table.revision, patience)) {
    return std::this_thread::sleep_for(kLeaderPoll);
  }
  sealed_here_ = epoch;

  // It is large, so it waits for the middle of an epoch, when no seal is near.
  const WallTime quiet = plan_.tick_of(epoch) + plan_.epoch / 2;
  if (epoch >= checkpointed_ + kEpochsPerCheckpoint && wall_now() < quiet) {
    checkpointed_ = epoch;
    std::this_thread::sleep_until(quiet);
    member_.save_checkpoint(table, plan_.epoch / 4);
  }
}

Epoch Settler::settled() {
  const std::scoped_lock lock(mutex_);
  return table_.epoch;
}

}  // namespace tenure::etcd
