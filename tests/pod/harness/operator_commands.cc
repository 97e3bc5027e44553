// The calls of operators, and looks at what each process believes.

#include <fmt/ranges.h>

#include "pod/harness/scripted_pod.h"

namespace tenure::pod::script {
namespace {

void leaders(ScriptedPod& pod, Command&) {
  for (const auto& [id, server] : pod.servers()) {
    if (!server.node || server.is_paused) continue;
    for (const GroupStatus& group : server.node->led_groups()) {
      if (!group.sealed) continue;
      pod.transcript().list(
          fmt::format("process {} has settled epoch {} in group(s) {{}}", id, group.settled_epoch),
          group.id.value);
    }
  }
}

// Processes that agree share a line.
void views(ScriptedPod& pod, Command&) {
  for (const auto& [id, server] : pod.servers()) {
    if (!server.node || server.is_paused) continue;
    Numbers dead;
    for (const Death& death : server.node->verdicts().newest()) {
      if (!death.ended && !death.is_daemons()) dead.insert(death.server.value);
    }
    pod.transcript().list("dead in the view of process(es) {}: " + ranges_of(dead), id.value);
  }
}

void maps(ScriptedPod& pod, Command&) {
  for (const auto& [id, server] : pod.servers()) {
    if (!server.node) continue;
    const uint64_t version = server.node->layout().map().version;
    pod.transcript().list(fmt::format("version {} at process(es) {{}}", version), id.value);
  }
}

void describe(Transcript& lines, const PodStatus& status) {
  for (const ServerStatus& server : status.servers) {
    if (!server.process_up) lines.list("down: process(es) {}", server.id.value);
    if (!server.memory_up) lines.list("down: memory(ies) {}", server.id.value);
  }
  for (const GroupStatus& group : status.groups) {
    const std::string leader = group.leader && group.sealed
                                   ? fmt::format("led by {}", *group.leader)
                                   : std::string("not led");
    lines.list(
        fmt::format("group(s) {{}}: {}, on memories {}{}{}", leader, ranges_of_ids(group.memories),
                    group.trouble.empty() ? "" : "; ", group.trouble),
        group.id.value);
  }
}

void status(ScriptedPod& pod, Command& command) {
  const bool of_map = command.flag("map");
  pod.call(command, [&](Node& node, const ScriptedPod::Say& say) {
    return node.status([=](const PodStatus& status) {
      Transcript lines;
      if (!of_map) {
        describe(lines, status);
      } else if (!status.map) {
        lines.say("no reconciler has looked yet");
      } else {
        lines.say(fmt::format("the map is on memories {}, of which {} vote",
                              ranges_of_ids(status.map->memories),
                              ranges_of_ids(status.map->voting)));
      }
      for (const std::string& line : lines.take()) say(line);
    });
  });
}

void rebalance(ScriptedPod& pod, Command& command) {
  const RebalanceCall call{command.flag("confirmed")};
  pod.call(command, [&](Node& node, const ScriptedPod::Say& say) {
    return node.rebalance(call, [say](const Imbalance& imbalance) {
      say(fmt::format("shards to move: {}", imbalance.shards_to_move));
      for (const auto& [server, now, after] : imbalance.shares) {
        if (now != after) say(fmt::format("server {} would go from {} to {}", server, now, after));
      }
    });
  });
}

void recover(ScriptedPod& pod, Command& command) {
  RecoverCall call{.confirmed = command.flag("confirmed")};
  call.servers_in_newest_map = command.number("servers", 0);
  call.group = GroupId(std::stoul(command.word()));
  pod.call(command, [&](Node& node, const ScriptedPod::Say& say) {
    return node.recover(call, [say](const Recovery& recovery) {
      if (!recovery.possible) return say("impossible: " + recovery.detail);
      say(fmt::format("{}: epochs after {} and through {} are given up",
                      recovery.done ? "done" : "possible", recovery.known_through,
                      recovery.lost_through));
    });
  });
}

void vouch(ScriptedPod& pod, Command& command) {
  VouchCall call;
  for (const ServerId id : servers_in(command.word())) {
    call.memories.push_back({id, pod.server(id).identity.incarnation});
  }
  pod.call(command, [&](Node& node, const ScriptedPod::Say& say) {
    return node.vouch(call, [say](const std::vector<GroupId>& unheard) {
      say("groups that did not answer: " + ranges_of_ids(unheard));
    });
  });
}

// All of a group's log, piece by piece, as the epochs that it seals.
void read_log(ScriptedPod& pod, Command& command) {
  LogCall call{GroupId(std::stoul(command.word()))};
  Bytes log;
  for (std::optional<LogPiece> piece; !piece || piece->next < piece->end || piece->may_end_early;) {
    pod.call(command, [&](Node& node, const ScriptedPod::Say& say) {
      return node.read_log(call, [&piece, say](std::optional<LogPiece> answer) {
        piece = std::move(answer);
        say(piece ? "" : "unavailable");
      });
    });
    if (!piece) return;
    if (piece->may_end_early && piece->next == call.from) {
      pod.transcript().list("it may lack what follows byte(s) {}", call.from.value);
      break;
    }
    log += piece->entries;
    call.from = piece->next;
  }
  for (ByteView entries = log; !entries.empty();) {
    const consensus::Entry entry = consensus::pop_entry(entries);
    if (entry.kind != consensus::EntryKind::kChange) continue;
    const auto change = decode<ownership::Change>(entry.payload).value();
    if (const auto* seal = std::get_if<ownership::Seal>(&change)) {
      pod.transcript().list("it has a seal for epoch(s) {}", seal->epoch.value);
    }
  }
}

auto changing(std::function<Change(Command&)> make) {
  return [make = std::move(make)](ScriptedPod& pod, Command& command) {
    const ChangeCall call{.change = make(command), .made_on = pod.layout().map().version};
    pod.call(command, [&](Node& node, const ScriptedPod::Say& say) {
      return node.change(call, [say](const Changed& changed) {
        if (changed.verdict == Changed::Verdict::kDecided) return say("decided");
        const bool is_refused = changed.verdict == Changed::Verdict::kRefused;
        say((is_refused ? "refused: " : "unavailable: ") + changed.reason);
      });
    });
  };
}

Change add(Command& command) {
  Add change;
  for (const uint32_t id : numbers_in(command.word())) {
    change.newcomers.push_back({RackId(id), fmt::format("server-{}", id)});
  }
  return change;
}

}  // namespace

Commands operator_commands() {
  return {
      {"leaders", leaders},
      {"views", views},
      {"maps", maps},
      {"status", status},
      {"rebalance", rebalance},
      {"recover", recover},
      {"vouch", vouch},
      {"read_log", read_log},
      {"add", changing(add)},
      {"drain", changing([](Command& it) { return Drain{servers_in(it.word())}; })},
      {"undrain", changing([](Command& it) {
         return Drain{servers_in(it.word()), false};
       })},
      {"remove", changing([](Command& it) { return Remove{servers_in(it.word())}; })},
      {"replace", changing([](Command& it) { return Replace{servers_in(it.word())[0]}; })},
      {"reshard", changing([](Command& it) { return Reshard{it.number("shards", 0)}; })},
  };
}

}  // namespace tenure::pod::script
