#include "server/api/stranger_turns.h"

#include "base/clock.h"

namespace tenure::server {

void StrangerTurns::add_first(uint64_t source, uint64_t connection, Instant since,
                              RpcLoop::Task turn) {
  enter(source).firsts.emplace(connection, First{since, std::move(turn)});
}

void StrangerTurns::add_newcomers(uint64_t source, RpcLoop::Task turn) {
  enter(source).newcomers.push_back(std::move(turn));
}

void StrangerTurns::add_other(uint64_t source, RpcLoop::Task turn) {
  enter(source).others.push_back(std::move(turn));
}

void StrangerTurns::forget(uint64_t source, uint64_t connection) {
  const auto found = sources_.find(source);
  if (found != sources_.end()) found->second.firsts.erase(connection);
}

StrangerTurns::Source& StrangerTurns::enter(uint64_t source) {
  if (order_.empty()) defer_([this] { run_next(); });
  const auto [entry, is_new] = sources_.try_emplace(source);
  if (is_new) order_.push_back(source);
  return entry->second;
}

RpcLoop::Task StrangerTurns::take_from(Source& source) {
  auto& [firsts, newcomers, others, others_are_due] = source;
  const bool is_others =
      !others.empty() && (others_are_due || (firsts.empty() && newcomers.empty()));
  others_are_due = !is_others;
  if (auto& queue = is_others ? others : newcomers; !queue.empty()) {
    RpcLoop::Task turn = std::move(queue.front());
    queue.pop_front();
    return turn;
  }
  if (firsts.empty()) return [] {};
  auto next = firsts.begin();
  if (clock_now() - next->second.since > kLongestWait) {
    next = std::prev(firsts.end());
    on_late_();
  }
  return std::move(firsts.extract(next).mapped().turn);
}

void StrangerTurns::run_next() {
  const uint64_t source = order_.front();
  order_.pop_front();
  RpcLoop::Task turn = take_from(sources_.at(source));
  if (sources_.at(source).is_empty()) {
    sources_.erase(source);
  } else {
    order_.push_back(source);
  }
  if (!order_.empty()) defer_([this] { run_next(); });
  turn();
}

}  // namespace tenure::server
