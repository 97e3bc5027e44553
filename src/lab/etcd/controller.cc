#include "lab/etcd/controller.h"

#include <thread>

#include "base/clock.h"
#include "base/overloaded.h"
#include "base/priority.h"

namespace tenure::etcd {
namespace {

// It bounds what waiting adds to a failover.
constexpr auto kLookEvery = 1ms;
// While something is to be written, a controller asks this often whether its member has become the
// leader.
constexpr auto kLeaderPoll = 4ms;
constexpr uint64_t kEpochsPerCheckpoint = 50;
// How many election timeouts a call may take. A write that a deposed leader has lost gets no
// answer.
constexpr int kPatienceInElections = 8;

}  // namespace

void beat(const Plan& plan, ServerId self) {
  make_thread_real_time();  // As Tenure's pulse thread is.
  const Outbox outbox(plan);
  while (true) {
    outbox.send(Beat{self, wall_now()});
    std::this_thread::sleep_for(plan.heartbeat);
  }
}

Controller::Controller(const Plan& plan, ServerId self, Inbox inbox)
    : plan_(plan),
      self_(self),
      inbox_(std::move(inbox)),
      member_(plan, self),
      detector_(plan, self, wall_now()),
      placer_(plan) {}

void Controller::run() {
  std::optional<Table> checkpoint;
  while (!(checkpoint = member_.load_checkpoint(1s))) read_datagrams();
  table_ = std::move(*checkpoint);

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

  const std::jthread keeper([this](const std::stop_token& stop) { keep_checkpoints(stop); });

  while (true) {
    write_next();
    const WallTime now = wall_now();
    std::this_thread::sleep_until(
        std::min<WallTime>(now + kLookEvery, plan_.tick_of(plan_.epoch_at(now) + 1)));
  }
}

void Controller::read_datagrams() {
  while (auto datagram = inbox_.take()) {
    std::visit(Overloaded{[&](const Beat& beat) { detector_.hear(beat); },
                          [&](Proposal& proposal) {
                            placer_.hear(std::move(proposal), plan_.epoch_at(wall_now()));
                          }},
               *datagram);
  }
}

Duration Controller::patience() const { return plan_.election_timeout * kPatienceInElections; }

std::optional<Seal> Controller::plan_next(const std::vector<Health>& health) {
  if (const Epoch due = plan_.epoch_at(wall_now()); due > table_.epoch) {
    const Epoch epoch = table_.ahead.empty() ? due : table_.epoch + 1;
    return Seal{.epoch = epoch, .choices = placer_.choose(epoch, table_, health)};
  }
  return placer_.fail_over(table_, health);
}

bool Controller::is_all_well(const std::vector<Health>& health) {
  if (table_.epoch == Epoch() || all_well_ == std::pair(table_.revision, health)) return true;
  if (placer_.needs_failover(table_, health)) return false;
  all_well_ = {table_.revision, health};
  return true;
}

void Controller::write_next() {
  read_datagrams();
  std::optional<std::vector<Health>> health = detector_.health(wall_now());
  std::unique_lock lock(mutex_);
  if (!health || table_.revision == written_after_) return;
  const bool due = plan_.epoch_at(wall_now()) > table_.epoch;
  if (!due && is_all_well(*health)) return;
  lock.unlock();

  if (!member_.leads(patience())) return std::this_thread::sleep_for(kLeaderPoll);
  read_datagrams();
  if (!(health = detector_.health(wall_now()))) return;
  lock.lock();
  const int64_t after = table_.revision;
  std::optional<Seal> seal = plan_next(*health);
  lock.unlock();
  if (!seal) return;
  seal->controller = self_;
  if (member_.commit(*seal, after, patience())) written_after_ = after;
}

// One is large, so it is written in the middle of an epoch, when no seal is near.
void Controller::keep_checkpoints(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Epoch next = plan_.epoch_at(wall_now()) + kEpochsPerCheckpoint;
    std::this_thread::sleep_until(plan_.tick_of(next) + plan_.epoch / 2);
    if (!member_.leads(patience())) continue;
    std::unique_lock lock(mutex_);
    const Table table = table_;
    lock.unlock();
    member_.save_checkpoint(table, plan_.epoch / 4);
  }
}

}  // namespace tenure::etcd
