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
    loop_.post(
        [this, seen = std::make_shared<const pod::Readiness>(node.readiness())] { answer(seen); });
  });
  if (!asked) answer(nullptr);
}

void HealthChecks::answer(const std::shared_ptr<const pod::Readiness>& readiness) {
  for (auto& waiting : std::exchange(for_this_look_, {})) {
    const auto asker = waiting.first.lock();
    if (!asker) continue;
    auto tell = [waiting = std::move(waiting), readiness] {
      const auto rpc = waiting.first.lock();
      if (!rpc || rpc->finished()) return;
      if (readiness) return waiting.second(*rpc, *readiness);
      rpc->finish(grpc::UNAVAILABLE, "this process is not running; use another server");
    };
    loop_.defer(std::move(tell),
                asker->role() ? RpcLoop::Priority::kAtOnce : RpcLoop::Priority::kBulk);
  }
  if (!for_next_look_.empty()) look();
}

}  // namespace tenure::server
