#include "lab/sim/answer_checker.h"

#include <algorithm>

namespace tenure::sim {

using ownership::Value;

void AnswerChecker::proposed(Instance instance, Value value, bool at_once) {
  proposals_.emplace(value.tag, Proposal{instance, value.primary});
  entry(instance).at_once |= at_once;
}

void AnswerChecker::refused(Instance instance, Value value) {
  proposals_.at(value.tag).refused = true;
  if (entry(instance).value == value) check_origin(instance, value);
}

void AnswerChecker::decided(Instance instance, Value value) {
  Entry& known = entry(instance);
  if (known.value) {
    if (*known.value == value) return;
    return harness_.fail("agreement", "{} was reported as {} and then as {}", instance,
                         *known.value, value);
  }
  known.value = value;
  known.told = moment();
  check_origin(instance, value);
  check_inheritance(instance);
  check_inheritance({instance.epoch + 1, instance.shard});
}

void AnswerChecker::check_origin(Instance instance, Value value) {
  const auto allows = [&, primary = ServerId(value.primary)](const pod::Layout& layout) {
    return primary.value < layout.servers() && layout.candidates().allows(instance.shard, primary);
  };
  if (value.primary != ownership::kNoPrimary && !allows(harness_.layout) &&
      !listed_.contains({instance.shard, ServerId(value.primary)}) &&
      !listed_any_.contains(instance.shard) &&
      !harness_.born_with.contains({instance.shard, ServerId(value.primary)}) &&
      std::ranges::none_of(harness_.earlier_layouts, allows)) {
    return harness_.fail("validity", "{} decided {}, which is no candidate", instance, value);
  }
  if (value.tag == 0) return;

  const auto found = proposals_.find(value.tag);
  if (found == proposals_.end() || found->second.primary != value.primary ||
      found->second.instance.shard != instance.shard ||
      found->second.instance.epoch > instance.epoch) {
    return harness_.fail("validity", "{} decided {}, which nobody proposed", instance, value);
  }
  if (found->second.refused) {
    harness_.fail("refusal", "{} decided {}, which was refused", instance, value);
  }
}

// A client's value outlives the epoch that it was proposed for only by staying unchanged.
void AnswerChecker::check_inheritance(Instance instance) {
  const Entry* later = find(instance);
  const Entry* earlier = find({instance.epoch - 1, instance.shard});
  if (!later || !later->value || !earlier || !earlier->value) return;
  const auto proposal = proposals_.find(later->value->tag);
  if (proposal == proposals_.end() || proposal->second.instance.epoch == instance.epoch) return;
  if (later->value != earlier->value) {
    harness_.fail("validity", "{} decided {}, which was not proposed for it and does not follow {}",
                  instance, *later->value, *earlier->value);
  }
}

void AnswerChecker::settled(GroupId group, Epoch epoch) {
  if (epoch > settled_by(group, moment())) settled_[group.value].push_back({moment_, epoch});
}

void AnswerChecker::failed_over(Instance instance) {
  std::vector<Settling>& history = failovers_[instance.shard];
  if (history.empty() || instance.epoch > history.back().epoch) {
    history.push_back({moment(), instance.epoch});
  }
}

Epoch AnswerChecker::last_by(std::span<const Settling> history, Moment moment) {
  const auto last = std::find_if(history.rbegin(), history.rend(),
                                 [&](const Settling& settling) { return settling.told < moment; });
  return last == history.rend() ? Epoch(0) : last->epoch;
}

Epoch AnswerChecker::settled_by(GroupId group, Moment moment) const {
  return last_by(settled_[group.value], moment);
}

void AnswerChecker::undecided(Instance instance, Moment began) {
  const Entry* known = find(instance);
  if ((known && known->value && known->told < began) ||
      instance.epoch <= settled_by(harness_.layout.group_of_shard(instance.shard), began)) {
    harness_.fail("linearizability", "{} read as undecided after its decision was reported",
                  instance);
  }
}

void AnswerChecker::newest(GroupId group, Epoch epoch, Moment began) {
  if (const Epoch known = settled_by(group, began); epoch < known) {
    harness_.fail("linearizability", "group {} read {} as its newest epoch after {} was reported",
                  group, epoch, known);
  }
  settled(group, epoch);
}

void AnswerChecker::in_force(Instance instance, Moment began) {
  const Epoch known = std::max(settled_by(harness_.layout.group_of_shard(instance.shard), began),
                               last_by(failovers_[instance.shard], began));
  if (instance.epoch < known) {
    harness_.fail("linearizability", "{} read as in force after epoch {} was", instance, known);
  }
}

void AnswerChecker::took_token(Instance token, int32_t primary) {
  tokens_[{token.shard, token.epoch}] = primary;
}

void AnswerChecker::still_acts(Instance token, int32_t primary, Epoch in) {
  for (auto later = tokens_.upper_bound({token.shard, token.epoch});
       later != tokens_.end() && later->first <= std::pair(token.shard, in); ++later) {
    if (later->second == primary) continue;
    harness_.fail("fencing", "server {} still acts for {} in epoch {}, fenced out by server {}",
                  primary, token, in, later->second);
  }
}

bool AnswerChecker::was_proposed_at_once(Instance instance) const {
  const Entry* known = find(instance);
  return known && known->at_once;
}

const AnswerChecker::Entry* AnswerChecker::find(Instance instance) const {
  const auto found = entries_.find({instance.epoch, instance.shard});
  return found == entries_.end() ? nullptr : &found->second;
}

}  // namespace tenure::sim
