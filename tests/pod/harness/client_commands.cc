// The calls of clients and of storage daemons.

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "pod/harness/scripted_pod.h"

namespace tenure::pod::script {
namespace {

using Say = ScriptedPod::Say;

// Shards with the same outcome and epoch share a line.
void say_answers(const Say& say, const std::vector<uint32_t>& shards, const Answers& answers) {
  constexpr std::array kOutcomes = {"", "decided", "undecided", "unavailable", "refused"};
  Transcript lines;
  for (size_t i = 0; i < shards.size(); ++i) {
    if (answers.outcomes[i] == Outcome::kDecided) {
      lines.list(fmt::format("decided in epoch {}: {{}}", answers.epochs[i]), shards[i],
                 answers.primaries[i]);
    } else {
      const char* outcome = kOutcomes.at(static_cast<size_t>(answers.outcomes[i]));
      lines.list(fmt::format("{}: shard(s) {{}}", outcome), shards[i]);
    }
  }
  for (const std::string& line : lines.take()) say(line);
  if (answers.overloaded) say("some leaders are busy");
}

void propose(ScriptedPod& pod, Command& command) {
  ProposeCall call{.epoch = Epoch(command.number("epoch", 0)), .at_once = command.flag("at_once")};
  while (command.has_words()) {
    const std::vector<std::string> pair = absl::StrSplit(command.word(), ':');
    call.shards.push_back(std::stoul(pair.at(0)));
    call.primaries.push_back(std::stoi(pair.at(1)));
    call.tags.push_back(0);
  }
  const auto make = [&](Node& node, const Say& say) {
    return node.propose(call, [=](const Answers& all) { say_answers(say, call.shards, all); });
  };
  call.at_once ? pod.call(command, make) : pod.begin_call(command, make);
}

void read(ScriptedPod& pod, Command& command) {
  ReadCall call{.epoch = Epoch(command.number("epoch", 0)), .early = command.flag("early")};
  call.shards = numbers_in(command.word());
  pod.call(command, [&](Node& node, const Say& say) {
    return node.read(call, [=](const Answers& all) { say_answers(say, call.shards, all); });
  });
}

// Tells of what a watch lists as it comes, and of how far it has come at the end of a command.
class Watcher {
 public:
  Watcher(Transcript& transcript, std::string name)
      : transcript_(transcript), name_("watch " + std::move(name)) {}

  const std::string& name() const { return name_; }
  void take(const Settled& settled) {
    pass(settled.group, settled.epoch);
    for (const GroupId group : settled.unchanged) pass(group, settled.epoch);
    list(fmt::format("settled epoch {}", settled.epoch), settled);
    for (const uint32_t shard : settled.renewed)
      transcript_.list(fmt::format("{}: epoch {} renews shard(s) {{}}", name_, settled.epoch),
                       shard);
  }
  void take(const Failover& failover) {
    list(fmt::format("failover into epoch {}", failover.epoch), failover);
  }
  void lose(GroupId group, Epoch epoch) {
    transcript_.say(fmt::format("{} ends: group {} has lost epoch {}", name_, group, epoch));
  }
  void end(const Rejection& why) {
    transcript_.say(fmt::format("{} ends: {}", name_, why.message));
  }
  void summarise() {
    if (!std::exchange(has_moved_, false)) return;
    for (const auto& [group, epoch] : reached_) {
      transcript_.list(fmt::format("{} is at epoch {} in group(s) {{}}", name_, epoch),
                       group.value);
    }
  }

 private:
  void pass(GroupId group, Epoch epoch) {
    const auto [last, is_first] = reached_.try_emplace(group, epoch);
    EXPECT_TRUE(is_first || ++last->second == epoch) << name_ << " has a gap or a repeat";
    has_moved_ = true;
  }
  void list(const std::string& what, const auto& news) {
    for (size_t i = 0; i < news.shards.size(); ++i) {
      transcript_.list(fmt::format("{}: {}: {{}}", name_, what), news.shards[i], news.primaries[i]);
    }
  }

  Transcript& transcript_;
  const std::string name_;
  std::map<GroupId, Epoch> reached_;
  bool has_moved_ = false;
};

void watch(ScriptedPod& pod, Command& command) {
  const auto watcher = std::make_shared<Watcher>(pod.transcript(), command.word());
  WatchCall call{.from_epoch = Epoch(command.number("from", 0))};
  call.fold = true;
  call.early = command.flag("early");
  if (const auto primary = command.option("primary")) call.primary = std::stoi(*primary);
  if (const auto life = command.option("life")) call.life = std::stoul(*life);
  if (const auto groups = command.option("groups")) {
    for (const uint32_t group : numbers_in(*groups)) call.groups.emplace_back(group);
  }
  if (const uint32_t last = command.number("after", 0); last != 0) {
    call.resume_after.assign(call.groups.size(), Epoch(last));
  }
  // A slow watcher's queue is full after whatever it is given.
  const auto take = [watcher, has_room = !command.flag("slow")](const auto& all) {
    for (const auto& one : all) watcher->take(*one);
    return has_room;
  };
  pod.summaries.emplace_back([watcher] { watcher->summarise(); });
  pod.begin_call(command, [&](Node& node, const Say&) {
    const auto lose = [watcher](GroupId group, Epoch epoch) { watcher->lose(group, epoch); };
    const auto end = [watcher](const Rejection& why) { watcher->end(why); };
    Node::Accepted accepted = node.watch(call, {take, lose, take, end});
    if (accepted) pod.watches[watcher->name()] = {&node, *accepted};
    return accepted;
  });
}

// For "take NAME" and "cancel NAME".
auto to_watch(void (Node::*act)(CallId)) {
  return [act](ScriptedPod& pod, Command& command) {
    const auto [node, id] = pod.watches.at("watch " + command.word());
    for (const auto& [process, server] : pod.servers()) {
      if (server.node.get() == node)
        pod.deliver(process, [act, id = id](Node& own) { (own.*act)(id); });
    }
    pod.wait(ScriptedPod::kCallTime);
  };
}

void get_candidates(ScriptedPod& pod, Command& command) {
  const GetCandidatesCall call{numbers_in(command.word())};
  pod.call(command, [&](Node& node, const Say& say) {
    return node.get_candidates(call, [=](const CandidateSets& sets) {
      for (size_t i = 0; i < sets.size(); ++i) {
        say(sets[i] ? fmt::format("shard {}, version {}: {}", call.shards[i], sets[i]->version,
                                  fmt::join(sets[i]->servers, ","))
                    : fmt::format("shard {}: unavailable", call.shards[i]));
      }
    });
  });
}

void set_candidates(ScriptedPod& pod, Command& command) {
  SetCandidatesCall call;
  if (const auto primary = command.option("primary")) call.primary = ServerId(std::stoul(*primary));
  if (const auto life = command.option("life")) call.life = std::stoull(*life);
  SetCandidatesCall::Entry& entry = call.entries.emplace_back();
  entry.shard = std::stoul(command.word());
  entry.epoch = Epoch(command.number("epoch", 0));
  entry.version = command.number("version", 0);
  for (const ServerId server : servers_in(command.word())) entry.servers.push_back(server);
  pod.call(command, [&](Node& node, const Say& say) {
    return node.set_candidates(call, [say](const SetAnswers& answers) {
      constexpr std::array kVerdicts = {"",         "decided", "deposed",
                                        "conflict", "refused", "unavailable"};
      say(fmt::format("{}, at version {}", kVerdicts.at(static_cast<size_t>(answers[0].verdict)),
                      answers[0].version));
    });
  });
}

}  // namespace

Commands client_commands() {
  return {{"propose", propose},
          {"read", read},
          {"watch", watch},
          {"take", to_watch(&Node::resume)},
          {"cancel", to_watch(&Node::cancel)},
          {"get_candidates", get_candidates},
          {"set_candidates", set_candidates}};
}

}  // namespace tenure::pod::script
