#include "server/api/stranger_turns.h"

namespace tenure::server {

void StrangerTurns::add_newcomer(uint64_t source, Instant came_at, RpcLoop::Task turn) {
  enter(source).newcomers.emplace(came_at, std::move(turn));
}

void StrangerTurns::add_other(uint64_t source, RpcLoop::Task turn) {
  enter(source).others.push_back(std::move(turn));
}

StrangerTurns::Source& StrangerTurns::enter(uint64_t source) {
  if (order_.empty()) defer_([this] { run_next(); });
  const auto [entry, is_new] = sources_.try_emplace(source);
  if (is_new) order_.push_back(source);
  return entry->second;
}

void StrangerTurns::run_next() {
  const uint64_t source = order_.front();
  order_.pop_front();
  auto& [newcomers, others, newcomer_was_last] = sources_.at(source);
  newcomer_was_last = others.empty() || (!newcomers.empty() && !newcomer_was_last);
  RpcLoop::Task turn;
  if (newcomer_was_last) {
    turn = std::move(newcomers.extract(newcomers.begin()).mapped());
  } else {
    turn = std::move(others.front());
    others.pop_front();
  }
  if (newcomers.empty() && others.empty()) {
    sources_.erase(source);
  } else {
    order_.push_back(source);
  }
  if (!order_.empty()) defer_([this] { run_next(); });
  turn();
}

}  // namespace tenure::server
