#include "server/api/health_checks.h"

namespace tenure::server {

void HealthChecks::ask(Rpc& rpc, Then then) {
  // Calls may come and go for as long as the Node's thread is stuck.
  if (for_next_look_.size() > prune_at_) {
    std::erase_if(for_next_look_, [](const auto& waiting) { return waiting.first.expired(); });
    prune_at_ = 2 * for_next_look_.size();
  }
  for_next_look_.emplace_back(rpc.weak_from_this(), std::move(then));
  if (for_this_look_.empty()) look();
}

void HealthChecks::look() {
  for_this_look_.swap(for_next_look_);
  const bool asked = backend_.peek([this](const pod::Node& node) {
    loop_.post([this, ready = node.ready()] { answer(ready); });
  });
  if (!asked) answer(std::nullopt);
}

void HealthChecks::answer(std::optional<bool> ready) {
  for (auto& waiting : std::exchange(for_this_look_, {})) {
    auto tell = [waiting = std::move(waiting), ready] {
      const auto rpc = waiting.first.lock();
      if (!rpc || rpc->finished()) return;
      if (ready) return waiting.second(*rpc, *ready);
      rpc->finish(grpc::UNAVAILABLE, "this process is not running; use another server");
    };
    loop_.defer(std::move(tell), RpcLoop::Priority::kBulk);
  }
  if (!for_next_look_.empty()) look();
}

}  // namespace tenure::server
