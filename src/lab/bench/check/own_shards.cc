#include "lab/bench/check/own_shards.h"

#include <algorithm>
#include <map>

#include "base/random.h"
#include "lab/bench/events.h"

namespace tenure::bench {
namespace {

// Digests are sums, so order does not matter. A first listing goes in as epoch 0.
uint64_t digest_of(Epoch epoch, uint32_t shard, Value value) {
  const uint64_t bits = uint64_t{static_cast<uint32_t>(value.primary)} << 32 | value.tag;
  return mix(mix(epoch.value << 32 ^ shard) + bits + 1);
}

uint64_t digest_of_renewal(Epoch epoch, uint32_t shard) {
  return digest_of(epoch, shard, kUnknown);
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

  // Call it before apply(). A renewed shard is listed even if its value stays the same.
  void renew(Epoch epoch, uint32_t index, Value to) {
    const Value from = values_[index];
    if (from.primary < 0 || from.primary != to.primary) return;
    const uint32_t shard = index * geometry_.groups + group_.value;
    changed_[to.primary] += digest_of_renewal(epoch, shard);
    if (from == to) changed_[to.primary] += digest_of(epoch, shard, to);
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

void check_own_failovers(const Geometry& geometry, GroupId group, const History& history,
                         const OwnStream& stream, Violations& violations) {
  for (const auto& [settled, epoch, shard, value] : stream.failovers_of(group)) {
    if (!history.holds(epoch)) continue;
    const uint32_t index = shard / geometry.groups;
    if (const Value decided = history.value_at(epoch, index); decided != value) {
      violations.add(Rule::kAgreement, "shard {} epoch {} was {}, but server {}'s watcher got {}",
                     shard, epoch, to_text(decided), stream.server(), to_text(value));
    }
    // The server may have picked it out before it sent the Settled that came first.
    Epoch named = std::min(std::max(settled, stream.run_of(group).first), epoch) - 1;
    if (named < history.first()) continue;
    const auto server = static_cast<int32_t>(stream.server().value);
    while (named <= epoch && history.value_at(named, index).primary != server) ++named;
    if (named <= epoch) continue;
    violations.add(Rule::kFilter,
                   "server {}'s watcher got epoch {} of shard {}, which is another's", server,
                   epoch, shard);
  }
}

}  // namespace

void OwnStream::take(const pod::Settled& settled, Violations& violations) {
  const size_t size = settled.shards.size();
  if (settled.epoch == Epoch(0) || !well_formed(settled, geometry_)) {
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
  for (const uint32_t shard : settled.renewed)
    run.digest += digest_of_renewal(settled.epoch, shard);
  believe(settled, false);
}

void OwnStream::take(const Failover& failover, Violations& violations) {
  if (!well_formed(failover, geometry_)) {
    return violations.add(Rule::kForm, "server {}'s watcher got a malformed failover of group {}",
                          server_, failover.group);
  }
  const Epoch settled = run_of(failover.group).last;
  std::vector<Early>& all = failovers_[failover.group];
  for (size_t i = 0; i < failover.shards.size(); ++i) {
    all.push_back(
        {settled, failover.epoch, failover.shards[i], {failover.primaries[i], failover.tags[i]}});
  }
  if (failover.epoch > settled) believe(failover, true);
}

void OwnStream::believe(const pod::Settled& word, bool is_failover) {
  entries_ += word.shards.size();
  for (size_t i = 0; i < word.shards.size(); ++i) {
    Belief& belief = beliefs_[word.shards[i]];
    if (word.epoch <= belief.heard) continue;
    const bool named = word.primaries[i] == static_cast<int32_t>(server_.value);
    if (named && (is_failover || !belief.holds)) belief.token = word.epoch;
    belief.heard = word.epoch;
    belief.holds = named;
  }
}

std::span<const OwnStream::Early> OwnStream::failovers_of(GroupId group) const {
  const auto found = failovers_.find(group);
  return found == failovers_.end() ? std::span<const Early>() : found->second;
}

uint64_t check_own_streams(const Geometry& geometry, GroupId group, const History& history,
                           std::span<const OwnStream* const> streams, Violations& violations) {
  std::map<Epoch, std::vector<size_t>> beginning;
  std::map<Epoch, std::vector<size_t>> ending;
  uint64_t unchecked = 0;
  for (size_t i = 0; i < streams.size(); ++i) {
    check_own_failovers(geometry, group, history, *streams[i], violations);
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
    for (const uint32_t index : history.renewals_in(epoch)) {
      digests.renew(epoch, index, history.value_at(epoch, index));
    }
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

void check_fences(const Geometry& geometry, std::span<const OwnStream* const> streams,
                  Violations& violations) {
  std::vector<std::pair<Epoch, ServerId>> fences(geometry.all_shards());
  for (const OwnStream* stream : streams) {
    for (const auto& [shard, belief] : stream->beliefs()) {
      fences[shard] = std::max(fences[shard], {belief.token, stream->server()});
    }
  }
  for (const OwnStream* stream : streams) {
    for (const auto& [shard, belief] : stream->beliefs()) {
      const auto [fence, raised_by] = fences[shard];
      if (!belief.holds || belief.token >= fence || raised_by == stream->server()) continue;
      // Of a later tenure it may yet hear.
      if (fence > stream->run_of(GroupId(shard % geometry.groups)).last) continue;
      violations.add(Rule::kFence, "server {} holds shard {} with token {}, but server {} had {}",
                     stream->server(), shard, belief.token, raised_by, fence);
    }
  }
}

}  // namespace tenure::bench
