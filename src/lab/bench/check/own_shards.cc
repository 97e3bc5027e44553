#include "lab/bench/check/own_shards.h"

#include <algorithm>
#include <map>

#include "base/random.h"

namespace tenure::bench {
namespace {

// Digests are sums, so order does not matter. A first listing goes in as epoch 0.
uint64_t digest_of(Epoch epoch, uint32_t shard, Value value) {
  const uint64_t bits = uint64_t{static_cast<uint32_t>(value.primary)} << 32 | value.tag;
  return mix(mix(epoch.value << 32 ^ shard) + bits + 1);
}

// A group's history, replayed with two digests for each server.
class OwnDigests {
 public:
  OwnDigests(const Geometry& geometry, GroupId group, const History& history)
      : geometry_(geometry),
        group_(group),
        values_(history.newest().size(), kUnknown),
        held_(geometry.servers()),
        changed_(geometry.servers()) {}

  void apply(Epoch epoch, std::span<const Assignment> changes) {
    for (const auto& [index, to] : changes) {
      const uint32_t shard = index * geometry_.groups + group_.value;
      const Value from = std::exchange(values_[index], to);
      if (from.primary >= 0) {
        held_[from.primary] -= digest_of({}, shard, from);
        if (from.primary != to.primary) changed_[from.primary] += digest_of(epoch, shard, to);
      }
      if (to.primary >= 0) {
        held_[to.primary] += digest_of({}, shard, to);
        changed_[to.primary] += digest_of(epoch, shard, to);
      }
    }
  }

  // Of the shards that it holds now, and of every change so far that concerned it.
  uint64_t held(ServerId server) const { return held_[server.value]; }
  uint64_t changed(ServerId server) const { return changed_[server.value]; }

 private:
  const Geometry& geometry_;
  GroupId group_;
  std::vector<Value> values_;
  std::vector<uint64_t> held_;
  std::vector<uint64_t> changed_;
};

}  // namespace

void OwnStream::take(const pod::Settled& settled, Violations& violations) {
  const size_t size = settled.shards.size();
  if (settled.group.value >= runs_.size() || settled.epoch == Epoch(0) ||
      settled.primaries.size() != size || settled.tags.size() != size) {
    return violations.add(Rule::kForm, "server {}'s watcher got a malformed epoch {} of group {}",
                          server_, settled.epoch, settled.group);
  }
  Run& run = runs_[settled.group.value];
  const bool is_first = run.first == Epoch(0);
  if (!is_first && settled.epoch != run.last + 1) {
    return violations.add(Rule::kWatchOrder,
                          "server {}'s watcher got epoch {} of group {}, not epoch {}", server_,
                          settled.epoch, settled.group, run.last + 1);
  }
  if (is_first) run.first = settled.epoch;
  run.last = settled.epoch;
  for (size_t i = 0; i < size; ++i) {
    run.digest += digest_of(is_first ? Epoch(0) : settled.epoch, settled.shards[i],
                            {settled.primaries[i], settled.tags[i]});
  }
  entries_ += size;
}

Epoch OwnStream::reached() const { return std::ranges::min(runs_, {}, &Run::last).last; }

uint64_t check_own_streams(const Geometry& geometry, GroupId group, const History& history,
                           std::span<const OwnStream* const> streams, Violations& violations) {
  std::map<Epoch, std::vector<size_t>> beginning;
  std::map<Epoch, std::vector<size_t>> ending;
  uint64_t unchecked = 0;
  for (size_t i = 0; i < streams.size(); ++i) {
    const OwnStream::Run& run = streams[i]->run_of(group);
    if (history.holds(run.first) && history.holds(run.last)) {
      beginning[run.first].push_back(i);
      ending[run.last].push_back(i);
    } else if (run.first != Epoch(0)) {
      ++unchecked;
    }
  }

  OwnDigests digests(geometry, group, history);
  std::vector<uint64_t> at_first(streams.size());
  for (Epoch epoch = history.first(); history.holds(epoch); ++epoch) {
    digests.apply(epoch, history.changes_in(epoch));
    for (const size_t i : beginning[epoch]) {
      at_first[i] = digests.held(streams[i]->server()) - digests.changed(streams[i]->server());
    }
    for (const size_t i : ending[epoch]) {
      const OwnStream::Run& run = streams[i]->run_of(group);
      if (run.digest == at_first[i] + digests.changed(streams[i]->server())) continue;
      violations.add(Rule::kAgreement,
                     "server {}'s watcher was not told just what concerned it in epochs {} to {} "
                     "of group {}",
                     streams[i]->server(), run.first, run.last, group);
    }
  }
  return unchecked;
}

}  // namespace tenure::bench
