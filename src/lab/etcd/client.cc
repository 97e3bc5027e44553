#include "lab/etcd/client.h"

#include "lab/etcd/watch.h"

namespace tenure::etcd {

Client::~Client() { frontend_.abandon(this); }

void Client::propose(const pod::ProposeCall& call, Done done) {
  Proposal proposal{.epoch = call.epoch};
  for (size_t i = 0; i < call.shards.size(); ++i) {
    proposal.choices.push_back({call.shards[i], {call.primaries[i], call.tags[i]}});
    if (proposal.choices.size() == Proposal::kMostChoices || i + 1 == call.shards.size()) {
      outbox_.send(proposal);
      proposal.choices.clear();
    }
  }
  frontend_.submit(
      {this, call.epoch, call.shards, true, false, call.deadline, one_at_a_time(std::move(done))});
}

void Client::read(const pod::ReadCall& call, Done done) {
  frontend_.submit({this, call.epoch, call.shards, false, call.early, call.deadline,
                    one_at_a_time(std::move(done))});
}

void Client::watch(Epoch from, std::span<const GroupId> groups, bench::Watcher watcher) {
  const auto tell = [this, watcher = std::move(watcher)](std::vector<pod::Settled> all,
                                                         bool early) {
    const std::scoped_lock lock(calling_back_);
    for (pod::Settled& group : all) {
      if (!early) {
        watcher.settled(std::move(group));
      } else if (!group.shards.empty()) {
        watcher.failover({std::move(group)});
      }
    }
  };
  Watch watch{from, {groups.begin(), groups.end()}, tell};
  watchers_.emplace_back([this, watch = std::move(watch)](std::stop_token stop) {
    follow(plan_, frontend_.mirror(), watch, stop);
  });
}

Client::Done Client::one_at_a_time(Done done) {
  return [this, done = std::move(done)](std::optional<pod::Answers> answers) {
    const std::scoped_lock lock(calling_back_);
    done(std::move(answers));
  };
}

}  // namespace tenure::etcd
