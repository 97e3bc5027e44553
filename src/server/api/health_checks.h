#pragma once

#include "server/api/backend.h"
#include "server/api/rpc.h"

namespace tenure::server {

// Health checks, pings and watches that are kept alive may come in any number, so all who wait
// share a single look at the Node.
class HealthChecks {
 public:
  using Then = std::function<void(Rpc&, const pod::Readiness&)>;

  HealthChecks(Backend& backend, RpcLoop& loop) : backend_(backend), loop_(loop) {}

  // Runs `then` after a look that begins later than this, if the call lasts.
  void ask(Rpc& rpc, Then then);

 private:
  using Waiting = std::vector<std::pair<std::weak_ptr<Rpc>, Then>>;

  void look();
  // Null: the Node could not be asked.
  void answer(const std::shared_ptr<const pod::Readiness>& readiness);

  Backend& backend_;
  RpcLoop& loop_;
  Waiting for_this_look_;  // Not empty while one is under way.
  Waiting for_next_look_;
  size_t prune_at_ = 0;
};

}  // namespace tenure::server
