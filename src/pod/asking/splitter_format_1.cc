// Until a pod has format 2 its leaders may be of release 0.2.0, which takes the asking process's
// word for what the pod map allows. So a proposal that this map does not allow is withheld, and is
// refused once its instance has another value.

#include "pod/asking/splitter.h"

namespace tenure::pod {

std::optional<Splitter::Withheld> Splitter::doubt(const ProposeCall& call, uint32_t entry) const {
  const Layout& layout = context_.layout;
  const uint32_t shard = call.shards[entry];
  const ownership::Value value{call.primaries[entry], call.tags[entry]};
  const bool is_candidate = layout.candidates().allows(shard, ServerId(value.primary));
  const bool is_serving = layout.is_serving(ServerId(value.primary));
  if (is_candidate && (is_serving || !call.at_once)) return std::nullopt;
  return Withheld{entry,        layout.index_of_shard(shard), value, call.known_loss(entry),
                  is_candidate, call.at_once && is_serving};
}

void Splitter::look_up(CallId id, GroupId group, Epoch epoch, std::vector<Withheld> withheld,
                       Answers& answers) {
  ReadRequest read{.epoch = epoch, .about_sets = true};
  for (const Withheld& one : withheld) read.indexes.push_back(one.index);
  ask(id, group, std::move(read), kLongAgo,
      [=, this, &answers, withheld = std::move(withheld)](Reply& reply) {
        auto [open, with_sets] = judge(withheld, reply, answers);
        send_after_all(id, group, epoch, with_sets, answers);
        if (!open.empty()) await_decision(id, group, epoch, std::move(open), answers);
      });
}

// For a shard that has a set in its log, a reason that rests on the pod map counts for nothing.
void Splitter::send_after_all(CallId id, GroupId group, Epoch epoch,
                              std::span<const Withheld> withheld, Answers& answers) {
  for (const bool at_once : {false, true}) {
    Part part{group};
    ProposeRequest propose{epoch, at_once};
    for (const Withheld& one : withheld) {
      if (one.may_go_at_once != at_once) continue;
      part.entries.push_back(one.entry);
      propose.add({one.index, one.value}, one.known_loss);
    }
    if (part.entries.empty()) continue;
    send(id, std::move(part), std::move(propose),
         at_once ? kLongAgo : await_tick(calls_.at(id), epoch), answers);
  }
}

// A proposal of no primary is passed over, and is answered with the decision like any other.
void Splitter::await_decision(CallId id, GroupId group, Epoch epoch, std::vector<Withheld> withheld,
                              Answers& answers) {
  ProposeRequest abstain{epoch};
  for (const Withheld& one : withheld) {
    abstain.proposals.push_back({one.index, {ownership::kNoPrimary, 0}});
  }
  ask(id, group, std::move(abstain), await_tick(calls_.at(id), epoch),
      [&answers, withheld = std::move(withheld)](Reply& reply) {
        judge(withheld, reply, answers);
      });
}

Splitter::Unjudged Splitter::judge(std::span<const Withheld> withheld, const Reply& reply,
                                   Answers& answers) {
  answers.overloaded |= std::holds_alternative<Busy>(reply);
  const auto* values = std::get_if<Values>(&reply);
  if (!values || values->values.size() != withheld.size()) return {};
  Unjudged rest;
  for (uint32_t i = 0; i < withheld.size(); ++i) {
    const Withheld& one = withheld[i];
    const ownership::Value decided = values->values[i];
    if (std::ranges::binary_search(values->marked, i)) {
      rest.with_sets.push_back(one);
    } else if (std::ranges::binary_search(values->undecided, i)) {
      rest.open.push_back(one);
    } else if (decided != one.value && !one.is_candidate) {
      answers.outcomes[one.entry] = Outcome::kRefused;
    } else {
      answers.outcomes[one.entry] = Outcome::kDecided;
      answers.primaries[one.entry] = decided.primary;
      answers.tags[one.entry] = decided.tag;
    }
  }
  return rest;
}

}  // namespace tenure::pod
