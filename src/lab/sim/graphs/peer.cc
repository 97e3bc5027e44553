#include "lab/sim/graphs/peer.h"

namespace tenure::sim::graphs {

using consensus::Answer;
using consensus::Contact;
using consensus::OnAnswer;

class Peer::GroupState : public consensus::Environment {
 public:
  GroupState(Peer& peer, GroupId group, const Servers& members, Sealed sealed)
      : peer_(peer),
        settings_{.pod = peer.layout_.shape().pod,
                  .group = group,
                  .self = peer.id_,
                  .replicas = static_cast<uint32_t>(members.size()),
                  .retry_after = pod::Tuning().heartbeat,
                  .takeover_limit = 1h,
                  .replace_after = 1h,
                  .scrub_pause = 1h,
                  .scrub_round = 24h},
        ledger_(peer.layout_.shards_in(group), {}),
        sealed_(std::move(sealed)) {
    for (const ServerId id : members) settings_.cell.push_back({id, peer.layout_.rack_of(id)});
  }

  void advance() {
    if (!leader_) campaign();
    if (!leader_) return;
    leader_->advance();
    if (leader_->idle() && !before_) {
      seal();
    } else if (leader_->idle() && sealed_) {
      std::exchange(sealed_, {})(settings_.group, *before_);
    }
    leader_->flush();
  }

 private:
  void campaign() {
    const size_t in_reach = std::ranges::count_if(settings_.cell, [&](const consensus::Site& site) {
      return peer_.is_attached(site.memory);
    });
    if (in_reach < consensus::majority_of(settings_.replicas)) return;
    if (auto mandate = campaign_.advance()) leader_.emplace(*this, ledger_, *std::move(mandate));
  }

  void seal() {
    const ownership::Table& table = ledger_.table();
    before_.emplace(table.values().begin(), table.values().end());
    ownership::Seal seal{table.settled() + 1};
    for (uint32_t index = 0; index < before_->size(); ++index) {
      seal.changes.push_back({index, {static_cast<int32_t>(peer_.id_.value)}});
    }
    leader_->append(encode(ownership::Change(std::move(seal))));
  }

  const consensus::Settings& settings() const override { return settings_; }
  Instant now() const override { return peer_.scheduler_.now(); }
  void post(ServerId memory, memory::Verb verb, Lifetime::Watch asker, OnAnswer done) override {
    peer_.post(memory, std::move(verb), [asker, done = std::move(done)](Answer& answer) {
      if (!asker.expired()) done(answer);
    });
  }
  Contact contact(ServerId memory) const override {
    return peer_.is_attached(memory) ? Contact::kPrompt : Contact::kSilent;
  }
  const memory::HostInfo& last_info(ServerId memory) const override {
    return peer_.is_attached(memory) ? *peer_.links_.at(memory).info : unknown_;
  }
  void note(Event, std::string_view) override {}

  Peer& peer_;
  consensus::Settings settings_;
  const memory::HostInfo unknown_{};
  ownership::Ledger ledger_;
  consensus::Campaign campaign_{*this, peer_.random_};
  std::optional<consensus::Leader> leader_;
  std::optional<std::vector<ownership::Value>> before_;  // Once it has proposed its seal.
  Sealed sealed_;
};

Peer::Peer(ServerId id, Scheduler& scheduler, const pod::Layout& layout, Post post)
    : id_(id), scheduler_(scheduler), layout_(layout), post_(std::move(post)), random_(id.value) {}

Peer::~Peer() = default;

void Peer::attach(ServerId memory) {
  Link& link = links_[memory];
  if (link.info || std::exchange(link.attaching, true)) return;
  post(memory, memory::Attach{}, [&link](Answer& answer) {
    link = {answer.ok() ? memory::parse_info(answer.data) : std::nullopt};
  });
  step_soon();
}

bool Peer::is_attached(ServerId memory) const {
  const auto link = links_.find(memory);
  return link != links_.end() && link->second.info;
}

void Peer::lead(GroupId group, const Servers& members, Sealed sealed) {
  group_states_.push_back(std::make_unique<GroupState>(*this, group, members, std::move(sealed)));
  step_soon();
}

void Peer::beat() {
  for (const auto& [memory, link] : links_) {
    link.info ? post(memory, memory::Read{{{}, memory::Region::kBoard}}, [](Answer&) {})
              : attach(memory);
  }
  step_soon();
}

void Peer::receive(ServerId memory, memory::Reply reply) {
  for (memory::Completion& completion : reply.completions) {
    if (completion.status == memory::Status::kNotAttached) links_[memory].info.reset();
    Answer answer{completion.status, reply.incarnation, completion.highest_key,
                  std::move(completion.data)};
    pending_.extract(completion.id).mapped()(answer);
  }
  step_soon();
}

void Peer::post(ServerId memory, memory::Verb verb, OnAnswer done) {
  pending_.emplace(++last_op_, std::move(done));
  outgoing_[memory].ops.push_back({last_op_, std::move(verb)});
}

void Peer::step_soon() {
  if (!std::exchange(step_due_, true)) scheduler_.after(0ns, [this] { step(); });
}

// As in a Node, one request to a memory covers all groups, and so does one change of permission.
void Peer::step() {
  step_due_ = false;
  if (dead_) return;
  for (const auto& group_state : group_states_) group_state->advance();
  for (auto& [memory, request] : std::exchange(outgoing_, {})) post_(memory, std::move(request));
}

}  // namespace tenure::sim::graphs
