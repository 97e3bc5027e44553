#include "lab/sim/releasers.h"

namespace tenure::sim {

void Releasers::start() {
  for (Process& process : pod_.processes) {
    const uint64_t life = process.life();
    if (!process.running() || std::exchange(lives_seen_[process.id()], life) == life) continue;
    if (rng_.chance(0.2)) continue;
    process.call([this, &process](pod::Node& node) {
      node.listen_for_releases(std::bind_front(&Releasers::answer, this, std::ref(process)));
    });
  }
  harness_.scheduler.after(harness_.plan.tuning.timeout, [this] { start(); });
}

void Releasers::answer(Process& via, const pod::ReleaseAsk& ask) {
  for (const pod::ReleaseAsk::Move& move : ask.moves) {
    for (uint32_t times = is_prompt_ ? 1 : rng_.among({0, 1, 1, 1, 2}); times > 0; --times) {
      const Duration delay = is_prompt_ || rng_.chance(0.5)
                                 ? 0ns
                                 : rng_.between(0ns, 4 * harness_.plan.tuning.timeout);
      harness_.scheduler.after(delay, [this, &via, shard = move.shard, token = move.epoch] {
        release(via, shard, token);
      });
    }
  }
}

void Releasers::release(Process& via, uint32_t shard, Epoch token) {
  via.call([=, this, server = via.id()](pod::Node& node) {
    harness_.note("server {} releases shard {} of epoch {}", server, shard, token);
    auditor_.note_release(shard, server, token);
    node.release(shard, token);
  });
}

}  // namespace tenure::sim
