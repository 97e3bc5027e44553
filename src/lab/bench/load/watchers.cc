#include "lab/bench/load/watchers.h"

#include "base/clock.h"
#include "lab/bench/sleep.h"

namespace tenure::bench {
namespace {

// A slow watcher reads for a second, and then stalls for two to five.
constexpr Duration kReadingSpell = 1s;
constexpr Duration kShortestStall = 2s;
constexpr Duration kExtraStall = 3s;

// Neighbouring groups tend to share a leader, so a run of them needs few connections.
std::vector<GroupId> groups_in(Share share, const Geometry& geometry) {
  std::vector<GroupId> groups;
  for (uint32_t group = 0; group < geometry.groups; ++group) {
    if (group * share.of / geometry.groups == share.index) groups.emplace_back(group);
  }
  return groups;
}

Watcher recording(Recorder& recorder, uint32_t id) {
  return {[&recorder, id](pod::Settled one) {
            recorder.record(Watched{id, std::move(one)});
          },
          [&recorder, id](Failover one) {
            recorder.record(FailedOver{id, std::move(one)});
          }};
}

}  // namespace

Watchers::Watchers(Clients measured, System& system, Recorder& recorder, uint64_t seed)
    : system_(system), recorder_(recorder), random_(seed), measured_(std::move(measured)) {
  const Geometry& geometry = system.geometry();
  for (Share share{0, static_cast<uint32_t>(measured_.size())}; share.index < share.of;
       ++share.index) {
    measured_[share.index]->watch(geometry.first_epoch, groups_in(share, geometry),
                                  recording(recorder, kMeasuredWatcher));
  }
}

Result<> Watchers::keep_table() {
  const Geometry& geometry = system_.geometry();
  if (!geometry.has_table) return {};
  const ServerId first(mix(Random(random_).next()) % geometry.servers());
  const auto record = [this](TableChange change) { recorder_.record(std::move(change)); };
  return system_.keep_table(first, record).map([&](auto table) { table_ = table; });
}

Result<> Watchers::set_slow(uint32_t count) {
  const Geometry& geometry = system_.geometry();
  while (slow_.size() > count) slow_.pop_back();
  while (slow_.size() < count) {
    auto client = system_.connect(ServerId(random_.below(geometry.servers())));
    if (!client) return tl::unexpected(client.error());
    Slow& slow = slow_.emplace_back();
    slow.client = std::move(*client);
    Watcher watcher = recording(recorder_, ++last_watcher_);
    watcher.settled = [record = watcher.settled, stop = slow.stalls.get_token(),
                       random = Random(random_.next()),
                       stall_at = clock_now() + kReadingSpell](pod::Settled settled) mutable {
      record(std::move(settled));
      if (clock_now() < stall_at) return;
      sleep_until(clock_now() + kShortestStall + Duration(random.below(kExtraStall.count())), stop);
      stall_at = clock_now() + kReadingSpell;
    };
    slow.client->watch(geometry.first_epoch, groups_in({}, geometry), std::move(watcher));
  }
  return {};
}

void Watchers::stop() {
  slow_.clear();
  table_.reset();
  measured_.clear();
}

}  // namespace tenure::bench
