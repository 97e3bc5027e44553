#include "lab/sim/trace_text.h"

#include <fmt/format.h>

#include <array>

#include "base/overloaded.h"

namespace tenure::sim {
namespace {

template <typename Enum, size_t kSize>
std::string_view look_up(const std::array<std::string_view, kSize>& names, Enum value) {
  return names.at(static_cast<size_t>(value));
}

std::string_view name(memory::Status status) {
  return look_up<memory::Status, 10>({"ok", "REFUSED", "NOT ATTACHED", "NO PLACE", "DISK FAILED",
                                      "INVALID", "FLUSHED", "NOT YET", "UNREACHABLE", "UNREADABLE"},
                                     status);
}

std::string access(std::string_view verb, const memory::Address& address, size_t length,
                   const std::optional<memory::Guard>& guard) {
  if (address.region > memory::Region::kLog) return {};
  const auto region = look_up<memory::Region, 3>({"buffer 0", "buffer 1", "log"}, address.region);
  return fmt::format(
      "{} s{} {} at {}, {} bytes{}", verb, address.space, region, address.offset, length,
      guard ? fmt::format(", key {}.{} #{}", guard->key.major, guard->key.minor, guard->sequence)
            : "");
}

template <typename Enum>
std::string names(const std::vector<Enum>& values) {
  std::vector<std::string_view> words;
  for (const Enum value : values) words.push_back(name(value));
  return fmt::format("{}", fmt::join(words, ", "));
}

}  // namespace

std::string_view name(Fault fault) {
  return look_up<Fault, kKindsOfFault>(
      {"kill process", "pause process", "hold writes", "kill memory", "stop memory", "pause memory",
       "tear write", "power cut", "blackout", "kill cell", "all but one dead", "full disk",
       "stall disk", "rot", "cut", "slow", "skew", "hang host", "recovery"},
      fault);
}

std::string_view name(Cue cue) {
  return look_up<Cue, kKindsOfCue>({"ballot", "grant", "takeover read", "rewrite", "record",
                                    "change", "refill", "decided", "rescue"},
                                   cue);
}

std::string_view name(Back back) {
  return look_up<Back, kKindsOfBack>({"intact", "empty", "old", "corrupt", "unmounted"}, back);
}

std::string_view name(Trouble trouble) {
  return look_up<Trouble, kKindsOfTrouble>({"processes die",
                                            "processes exit",
                                            "memories die",
                                            "servers die",
                                            "processes pause",
                                            "machine stalls",
                                            "messages cut",
                                            "memories cut",
                                            "all links cut",
                                            "pairs cut",
                                            "slow links",
                                            "jitter",
                                            "loss",
                                            "slow disks",
                                            "overload",
                                            "process clocks wrong",
                                            "host clocks wrong",
                                            "all clocks ahead",
                                            "blackout",
                                            "daemons hang",
                                            "daemons exit",
                                            "daemons leave"},
                                           trouble);
}

std::string_view name(Burden burden) {
  return look_up<Burden, kKindsOfBurden>(
      {"processes die", "servers die",    "memories die",     "disks emptied",     "hosts hang",
       "disks fill",    "disks hang",     "disks unreadable", "disks slow",        "links slow",
       "pod grows",     "messages cut",   "memories cut",     "all links cut",     "pairs cut",
       "crash loop",    "loops stick",    "rescuer fails",    "datagrams blocked", "cells parted",
       "network slow",  "cell goes dark", "rack returns"},
      burden);
}

std::string_view name(Kind kind) {
  return look_up<Kind, std::size(kKinds)>(
      {"races", "clocks", "shipped", "lasting", "daemons", "forks", "pileups", "rollbacks", "zones",
       "shards", "standoffs", "excusals", "homes", "upgrades", "replicas"},
      kind);
}

std::string_view name(const pod::Change& change) {
  return look_up<size_t, std::variant_size_v<pod::Change>>(
      {"drain", "add", "remove", "replace", "reshard", "restart", "relabel", "lose disks"},
      change.index());
}

std::string_view name(pod::Changed::Verdict verdict) {
  return look_up<pod::Changed::Verdict, 4>({"", "decided", "refused", "unavailable"}, verdict);
}

std::string_view name(Event event) {
  return look_up<Event, 14>(
      {"new ballot", "leading", "deposed", "refusing", "record posted", "record decided", "sealed",
       "torn record seen", "members changed", "memory whole", "history mended", "history lost",
       "resumed on trust", "memory went back"},
      event);
}

std::string_view name(pod::Outcome outcome) {
  return look_up<pod::Outcome, 5>({"", "decided", "undecided", "unavailable", "refused"}, outcome);
}

std::string brief(Incarnation incarnation) {
  return fmt::format("{:04x}", incarnation.value >> 48);
}

std::string describe(const Incident& incident) {
  const auto victims = look_up<Victims, 8>({"one", "a leader", "a memory of the map", "a rack",
                                            "a cell", "a majority", "all but one", "all"},
                                           incident.victims);
  std::string text =
      fmt::format("{} ({}) for {}", name(incident.trouble), victims,
                  incident.for_good ? "good" : fmt::format("{:.0f} ms", in_ms(incident.length)));
  for (const Incident& inner : incident.meanwhile) text += ", and meanwhile " + describe(inner);
  return text;
}

std::string_view name(ownership::SetVerdict verdict) {
  return look_up<ownership::SetVerdict, 6>(
      {"", "decided", "deposed", "conflict", "refused", "unavailable"}, verdict);
}

std::string describe(const Plan& plan) {
  const auto& [seed, shape, tuning, sync_writes, conditions, storm, load, kind, cpu, works_at_once,
               incidents, burdens] = plan;
  std::string text = fmt::format(
      "seed {}: {} servers, {} replicas, {} shards, {} candidates, epoch {:g} ms, durability {}\n"
      "tuning: heartbeat {:g} ms, timeout {:g} ms, replace after {:g} ms, scrub pause {:g} ms, "
      "checkpoint {} bytes, failover {}, failback after {:g} ms\n"
      "network: memory {:.3f} ms, message {:.3f} ms, step {:.3f} ms, loss {}, repeats {}, "
      "stragglers {}, overtaking {}\n",
      seed, shape.racks.size(), shape.replicas, shape.shards, shape.candidates, in_ms(shape.epoch),
      sync_writes ? "disk" : "memory", in_ms(tuning.heartbeat), in_ms(tuning.timeout),
      in_ms(tuning.replace_after), in_ms(tuning.scrub_pause), tuning.checkpoint_bytes,
      tuning.fails_over_early ? "early" : "tick", in_ms(tuning.failback_after),
      in_ms(conditions.memory_delay), in_ms(conditions.message_delay), in_ms(conditions.step_delay),
      conditions.loss, conditions.repeats, conditions.stragglers, conditions.overtaking);
  if (works_at_once > 1) text += fmt::format("works at once: {}\n", works_at_once);
  if (cpu.cores > 0) {
    text += fmt::format("machines: {} servers on {} cores\n", cpu.servers, cpu.cores);
  }
  if (!burdens.empty()) return text + fmt::format("burdens: {}", names(burdens));
  if (!incidents.empty()) {
    std::vector<std::string> each;
    for (const Incident& incident : incidents) each.push_back(describe(incident));
    return text + fmt::format("incidents: {}", fmt::join(each, "; "));
  }
  return text +
         fmt::format(
             "storm: {:g} ms of {}; back {}; aimed at {}; leaves {} processes and {} memories dead",
             in_ms(storm.length), names(storm.faults), names(storm.backs), names(storm.cues),
             storm.processes_left_dead, storm.memories_left_dead);
}

std::string describe(const memory::Verb& verb, const memory::Completion& completion) {
  const std::string what =
      std::visit(Overloaded{
                     [&](const memory::Read& read) {
                       return access("read", read.from, completion.data.size(), read.guard);
                     },
                     [](const memory::Write& write) {
                       return access("write", write.to, write.data.size(), write.guard);
                     },
                     [](const memory::Grant& grant) {
                       return fmt::format("grant s{} key {}.{}", grant.space, grant.key.major,
                                          grant.key.minor);
                     },
                     [](const memory::Attach& attach) -> std::string {
                       return attach.wanted ? "attach" : "detach";
                     },
                     [](const memory::Reconnect&) -> std::string { return "reconnect"; },
                 },
                 verb);
  return what.empty() ? what : fmt::format("{}: {}", what, name(completion.status));
}

}  // namespace tenure::sim
