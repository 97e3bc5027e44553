#include "lab/etcd/frontend.h"

#include <algorithm>

#include "base/clock.h"

namespace tenure::etcd {
namespace {

constexpr size_t kMostWaiting = 1 << 16;
constexpr auto kDeadlinePoll = 20ms;
// A member that is gone refuses at once.
constexpr auto kPauseAfterFailure = 1ms;

}  // namespace

Frontend::Frontend(const Plan& plan)
    : history_(plan.shards),
      mirror_(plan, [this] { wake(); }),
      caller_([this](std::stop_token stop) { keep_asking(stop); }),
      answerer_([this](std::stop_token stop) { keep_answering(stop); }) {}

void Frontend::submit(Call call) {
  const std::scoped_lock lock(mutex_);
  const bool is_here = call.epoch != Epoch() && call.epoch <= newest_.settled;
  std::optional<Mark> needs;
  if (is_here || call.until_decided) needs = Mark{.settled = call.epoch};
  if (waiting_.size() >= kMostWaiting) call.deadline = kLongAgo;
  waiting_.push_back({std::move(call), ++submitted_, needs});
  if (!needs) {
    unasked_through_ = submitted_;
    to_ask_.notify_one();
  } else if (is_here) {
    news_ = true;
    to_answer_.notify_one();
  }
}

void Frontend::abandon(const void* owner) {
  const std::scoped_lock lock(answering_);
  for (Waiting& each : take_if([&](const Waiting& one) { return one.call.owner == owner; })) {
    each.call.done(std::nullopt);
  }
}

void Frontend::wake() {
  const std::scoped_lock lock(mutex_);
  news_ = true;
  to_answer_.notify_one();
}

void Frontend::keep_asking(std::stop_token stop) {
  uint64_t served = 0;
  std::unique_lock lock(mutex_);
  while (to_ask_.wait(lock, stop, [&] { return unasked_through_ > served; }) &&
         !stop.stop_requested()) {
    // An answer serves only the calls that began before the question.
    const uint64_t before_question = submitted_;
    lock.unlock();
    const auto newest = mirror_.ask_newest_revision();
    if (!newest) std::this_thread::sleep_for(kPauseAfterFailure);
    lock.lock();
    if (!newest) continue;
    served = before_question;
    for (Waiting& each : waiting_) {
      if (!each.needs && each.number <= served) each.needs = Mark{.revision = *newest};
    }
    news_ = true;
    to_answer_.notify_one();
  }
}

void Frontend::keep_answering(std::stop_token stop) {
  while (!stop.stop_requested()) {
    {
      std::unique_lock lock(mutex_);
      to_answer_.wait_for(lock, stop, kDeadlinePoll, [&] { return std::exchange(news_, false); });
    }
    const std::scoped_lock lock(answering_);
    catch_up();
    const Instant now = clock_now();
    const auto is_ready = [&](const Waiting& one) {
      return one.needs && one.needs->settled <= newest_.settled &&
             one.needs->revision <= newest_.revision;
    };
    for (Waiting& each :
         take_if([&](const Waiting& one) { return is_ready(one) || one.call.deadline < now; })) {
      const Call& call = each.call;
      call.done(is_ready(each) ? std::optional(history_.answer(call.epoch, call.shards, call.early))
                               : std::nullopt);
    }
  }
}

void Frontend::catch_up() {
  for (; const auto seal = mirror_.seal(seals_taken_); ++seals_taken_) {
    history_.add(*seal);
    const std::scoped_lock lock(mutex_);
    newest_ = {history_.newest(), seal->revision};
  }
}

std::list<Frontend::Waiting> Frontend::take_if(const std::function<bool(const Waiting&)>& wanted) {
  const std::scoped_lock lock(mutex_);
  std::list<Waiting> taken;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    if (const auto one = next++; wanted(*one)) taken.splice(taken.end(), waiting_, one);
  }
  return taken;
}

}  // namespace tenure::etcd
