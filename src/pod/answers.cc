#include "pod/answers.h"

#include "base/overloaded.h"

namespace tenure::pod {
namespace {

template <typename Visit>
void for_each_index(const Question& question, Visit visit) {
  if (const auto* propose = std::get_if<ProposeQuestion>(&question)) {
    for (const ownership::Assignment& proposal : propose->proposals) visit(proposal.index);
  } else if (const auto* read = std::get_if<ReadQuestion>(&question)) {
    for (const uint32_t index : read->indexes) visit(index);
  }
}

}  // namespace

Epoch epoch_of(const Question& question) {
  return std::visit(
      [](const auto& any) {
        if constexpr (requires { any.epoch; }) return any.epoch;
        return Epoch();
      },
      question);
}

size_t entries_of(const Question& question) {
  return std::visit(
      Overloaded{[](const ProposeQuestion& propose) { return propose.proposals.size(); },
                 [](const ReadQuestion& read) { return read.indexes.size(); },
                 [](const auto&) { return size_t{0}; }},
      question);
}

bool is_within(const Question& question, uint32_t shards) {
  bool within = true;
  for_each_index(question, [&](uint32_t index) { within &= index < shards; });
  return within;
}

Values settled_values(const ownership::Table& table, const Question& question) {
  Values answer{table.settled()};
  answer.values.reserve(entries_of(question));
  for_each_index(question, [&](uint32_t index) { answer.values.push_back(table.values()[index]); });
  return answer;
}

Values early_values(const ownership::Table& table, const Question& question) {
  Values answer{epoch_of(question)};
  for_each_index(question, [&](uint32_t index) {
    const auto value = table.early_value(answer.epoch, index);
    if (!value) answer.undecided.push_back(answer.values.size());
    answer.values.push_back(value.value_or(ownership::Value{}));
  });
  return answer;
}

Settled settled_for(const Layout& layout, GroupId group, const ownership::Table& table, bool whole,
                    std::optional<int32_t> primary) {
  Settled settled{group, table.settled()};
  const auto add = [&](uint32_t index, int32_t former_primary) {
    const ownership::Value value = table.values()[index];
    if (primary && primary != value.primary && primary != former_primary) return;
    settled.shards.push_back(layout.shard_at(group, index));
    settled.primaries.push_back(value.primary);
    settled.tags.push_back(value.tag);
  };
  if (whole) {
    for (uint32_t i = 0; i < table.values().size(); ++i) add(i, table.values()[i].primary);
  } else {
    for (const ownership::Move& move : *table.moves()) add(move.index, move.former_primary);
  }
  return settled;
}

}  // namespace tenure::pod
