#include "pod/harness/reporter.h"

#include <fmt/ranges.h>

#include "base/overloaded.h"
#include "consensus/checkpoint.h"
#include "consensus/record.h"

namespace tenure::pod::script {
namespace {

// A record that names the moves which this one leaves to its view.
ownership::Change spelt_out(ownership::Change change, const ownership::Table& before,
                            const ownership::Table& after) {
  if (auto* seal = std::get_if<ownership::Seal>(&change)) {
    seal->changes.clear();
    for (const auto& [index, from, to] : after.moves_in(seal->epoch)) {
      if (!before.early_value(seal->epoch, index)) seal->changes.push_back({index, to});
    }
  }
  if (!std::holds_alternative<ownership::View>(change)) return change;
  ownership::Failovers failovers;
  for (size_t number = before.failovers().size(); number < after.failovers().size(); ++number) {
    failovers.moves.push_back(after.failover(number));
  }
  return failovers;
}

}  // namespace

void Reporter::on_event(ServerId process, Event event, GroupId group, std::string_view detail) {
  const auto list = [&](const std::string& line) { transcript_.list(line, group.value); };
  switch (event) {
    case Event::kLeading:
      leading_.emplace(process, group);
      return list(fmt::format("process {} leads group(s) {{}}", process));
    case Event::kDeposed:
      // A takeover that fails is no news.
      if (!leading_.erase({process, group})) return;
      return list(fmt::format("process {} stops leading group(s) {{}}", process));
    case Event::kRecordDecided:
      return on_decided(process, group);
    case Event::kMembersChanged:
      return list("the members change in group(s) {}");
    case Event::kResumedOnTrust:
      return list(fmt::format("group(s) {{}} resumed on trust: {}", detail));
    case Event::kHistoryLost:
      return list("some history is lost in group(s) {}");
    default:
      return;
  }
}

// Those who see the same board give the same verdict, and it is chance who is first.
void Reporter::on_verdict(const Report& verdict) {
  const auto [known, is_first] = found_dead_.try_emplace(verdict.server);
  if (std::exchange(known->second, verdict.sign.incarnation) == verdict.sign.incarnation &&
      !is_first)
    return;
  transcript_.list(fmt::format("verdict in cell {}: process(es) {{}} {}",
                               layout_.cell_of(verdict.judge), name(verdict.health)),
                   verdict.server.value);
}

void Reporter::on_death_news(const Death& death) {
  if (!death.was_undone) {
    return transcript_.list(fmt::format("verdict: server(s) {{}} {}", death.reason()),
                            death.server.value);
  }
  if (!death.is_daemons()) found_dead_.erase(death.server);
  transcript_.list(death.is_daemons() ? "verdict undone: daemon(s) {} alive"
                                      : "verdict undone: process(es) {} alive",
                   death.server.value);
}

void Reporter::on_map(const Layout& layout) {
  const PodMap& before = layout_.map();
  const PodMap& map = layout.map();
  if (map.version <= before.version) return;
  constexpr std::array kStandings = {"serving", "drained", "joining", "leaving", "removed"};
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (id.value < before.servers.size() && before.standing_of(id) == map.standing_of(id)) continue;
    const char* standing = kStandings.at(static_cast<size_t>(map.standing_of(id)));
    transcript_.list(fmt::format("map: server(s) {{}} {}", standing), id.value);
  }
  for (uint32_t group = 0; group < map.groups.size(); ++group) {
    if (map.groups[group] == before.groups[group]) continue;
    const auto [home, goal] = map.groups[group];
    transcript_.list(
        fmt::format("map: group(s) {{}} {} cell {}", home == goal ? "now in" : "moving to", goal),
        group);
  }
  if (map.shards != before.shards) transcript_.say(fmt::format("map: {} shards", map.shards));
  if (map.map_replicas != before.map_replicas) {
    transcript_.say("map: its own log may use memories " + ranges_of_ids(map.map_replicas));
  }
  layout_ = layout;
}

void Reporter::on_request(ServerId process, ServerId memory, const memory::Request& request) {
  for (const memory::Op& op : request.ops) {
    if (const auto* write = std::get_if<memory::Write>(&op.verb)) on_write(process, *write);
    const auto* attach = std::get_if<memory::Attach>(&op.verb);
    if (!attach || !shown_.places || layout_.cell_of(process) == layout_.cell_of(memory)) continue;
    const bool is_news = attach->wanted ? outsiders_.emplace(process, memory).second
                                        : outsiders_.erase({process, memory}) > 0;
    if (!is_news) continue;
    transcript_.list(fmt::format("process {} {} memory(ies) {{}}", process,
                                 attach->wanted ? "attaches to" : "detaches from"),
                     memory.value);
  }
}

void Reporter::on_exit(ServerId process) {
  std::erase_if(leading_, [&](const auto& entry) { return entry.first == process; });
  std::erase_if(outsiders_, [&](const auto& entry) { return entry.first == process; });
}

void Reporter::on_write(ServerId process, const memory::Write& write) {
  if (write.to.region == memory::Region::kMail && shown_.mail) {
    return transcript_.list("mail is written by process(es) {}", process.value);
  }
  if (write.to.region > memory::Region::kBuffer1) return;
  const GroupId group(write.to.space.value);
  if (const auto accepted = consensus::parse_buffer(layout_.shape().pod, group, write.data)) {
    last_posted_[{consensus::proposer_of(accepted->ballot), group}] = accepted->record.entry;
  }
}

void Reporter::on_decided(ServerId process, GroupId group) {
  ByteView bytes = last_posted_.at({process, group});
  // A takeover decides the last record again.
  if (std::exchange(last_decided_[group], Bytes(bytes)) == bytes) return;
  const consensus::Entry entry = consensus::pop_entry(bytes);
  ownership::Table& table =
      tables_.try_emplace(group, layout_.first_shards_in(group), layout_.draw_of(group))
          .first->second;
  if (const auto checkpoint = consensus::parse_checkpoint(entry)) table.restore(checkpoint->state);
  if (entry.kind != consensus::EntryKind::kChange) return;
  const ownership::Change change = table.parse(entry.payload).value();
  const ownership::Table before = table;
  table.apply(change);
  report(group, spelt_out(change, before, table));
}

void Reporter::report(GroupId group, const ownership::Change& change) {
  using namespace ownership;
  const auto report_all = [&](std::string_view what, const std::vector<Early>& earlies) {
    for (const auto& [epoch, values] : earlies) {
      report(fmt::format("record: {} epoch {}: {{}}", what, epoch), group, values);
    }
  };
  std::visit(
      Overloaded{
          [&](const Seal& seal) {
            report(fmt::format("record: seal of epoch {}: {{}}", seal.epoch), group, seal.changes);
          },
          [&](const Failovers& failovers) { report_all("failover into", failovers.moves); },
          [&](const std::vector<Early>& earlies) { report_all("decided ahead for", earlies); },
          [](const View&) {},
          [](const OldMapRecord&) {},
          [](const Roster&) {},
          [&](const NewLists&) { transcript_.list("record: lists in group(s) {}", group.value); },
          [&](const ownership::NewHomes&) {
            transcript_.list("record: homes in group(s) {}", group.value);
          },
          [&](ownership::Succession) {
            transcript_.list("record: succession in group(s) {}", group.value);
          },
          [&](const Retirement&) {
            transcript_.list("record: retirement in group(s) {}", group.value);
          },
          [](Eviction) {},
          [](const std::vector<ownership::Claim>&) {},
          [&](const ownership::Evictions&) {
            transcript_.list("record: eviction in group(s) {}", group.value);
          },
          [&](const std::vector<OutOfSync>&) {
            transcript_.list("record: copies out of sync in group(s) {}", group.value);
          },
          [&](const HandOver& hand_over) { report_all("hand-over into", {hand_over.moves}); },
          [&](const ownership::Births&) {
            transcript_.list("record: births in group(s) {}", group.value);
          },
          [&](const ownership::Deaths&) {
            transcript_.list("record: deaths in group(s) {}", group.value);
          },
          [&](const Refusals& refusals) { report_all("refused for", refusals.proposals); },
          [&](const ownership::EndedDoubts& ended) {
            transcript_.say(
                fmt::format("record: the doubts of {} shards end", ended.indexes.size()));
          },
          [&](const Growth&) { transcript_.list("record: growth of group(s) {}", group.value); },
          [](const ownership::OldSets&) {},
          [](const ownership::ForcedSets&) {},
          [&](const ownership::OperatorSets& sets) {
            report(group, ownership::Change(sets.shrinks));
            for (const auto& [index, server] : sets.resets) {
              transcript_.say(fmt::format("record: shard {} is reset to {}",
                                          layout_.shard_at(group, index), server));
            }
          },
          [&](const std::vector<NewSet>& sets) {
            for (const auto& [index, servers] : sets) {
              transcript_.say(fmt::format("record: shard {} has candidates {}",
                                          layout_.shard_at(group, index), fmt::join(servers, ",")));
            }
          }},
      change);
}

void Reporter::report(const std::string& line, GroupId group,
                      std::span<const ownership::Assignment> values) {
  for (const auto& [index, value] : values) {
    transcript_.list(line, layout_.shard_at(group, index), value.primary);
  }
}

}  // namespace tenure::pod::script
