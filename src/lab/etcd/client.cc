#include "lab/etcd/client.h"

namespace tenure::etcd {

Client::~Client() { desk_.abandon(this); }

void Client::propose(const pod::ProposeCall& call, Done done) {
  Proposal proposal{.epoch = call.epoch};
  for (size_t i = 0; i < call.shards.size(); ++i) {
    proposal.choices.push_back({call.shards[i], {call.primaries[i], call.tags[i]}});
    if (proposal.choices.size() == Proposal::kMostChoices || i + 1 == call.shards.size()) {
      outbox_.send(proposal);
      proposal.choices.clear();
    }
  }
  desk_.submit(
      {this, call.epoch, call.shards, true, call.deadline, one_at_a_time(std::move(done))});
}

void Client::read(const pod::ReadCall& call, Done done) {
  desk_.submit(
      {this, call.epoch, call.shards, false, call.deadline, one_at_a_time(std::move(done))});
}

void Client::watch(Epoch from, std::span<const GroupId> groups,
                   std::function<void(pod::Settled)> settled) {
  Watch watch{from, {groups.begin(), groups.end()}, std::move(settled)};
  watchers_.emplace_back(
      [this, watch = std::move(watch)](std::stop_token stop) { follow(stop, watch); });
}

Client::Done Client::one_at_a_time(Done done) {
  return [this, done = std::move(done)](std::optional<pod::Answers> answers) {
    const std::scoped_lock lock(calling_back_);
    done(std::move(answers));
  };
}

void Client::follow(std::stop_token stop, const Watch& watch) {
  const Epoch from = watch.from;
  const Mirror& mirror = desk_.mirror();
  Table table{.values = std::vector<ownership::Value>(plan_.shards)};
  size_t index = 0;
  const auto is_before_start = [&] {
    return from == Epoch() ? index == 0 || mirror.seal(index) : table.epoch < from;
  };
  while (is_before_start()) {
    const auto seal = mirror.await_seal(index, stop);
    if (!seal) return;
    if (from != Epoch() && seal->epoch > from) break;
    table.apply(*seal);
    ++index;
  }

  Epoch epoch = std::max(from, table.epoch);
  std::vector<Choice> all;
  for (uint32_t shard = 0; shard < plan_.shards; ++shard)
    all.push_back({shard, table.values[shard]});
  announce(watch, epoch, all);

  for (; const auto seal = mirror.await_seal(index, stop); ++index) {
    while (++epoch < seal->epoch) announce(watch, epoch, {});
    announce(watch, epoch, seal->choices);
  }
}

void Client::announce(const Watch& watch, Epoch epoch, std::span<const Choice> choices) {
  std::vector<std::optional<pod::Settled>> by_group(plan_.groups);
  for (const GroupId group : watch.groups) by_group[group.value] = pod::Settled{group, epoch};
  for (const auto& [shard, value] : choices) {
    auto& settled = by_group[shard % plan_.groups];
    if (!settled) continue;
    settled->shards.push_back(shard);
    settled->primaries.push_back(value.primary);
    settled->tags.push_back(value.tag);
  }
  const std::scoped_lock lock(calling_back_);
  for (const GroupId group : watch.groups) watch.settled(std::move(*by_group[group.value]));
}

}  // namespace tenure::etcd
