#include "server/diagnosis/overview.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "server/diagnosis/checks.h"
#include "server/diagnosis/states.h"
#include "server/diagnosis/wording.h"

namespace tenure {
namespace {

using Group = v1::StatusResponse::Group;
using Server = v1::StatusResponse::Server;
using Verdict = v1::StatusResponse::Verdict;
using nlohmann::json;

// Verdicts that are alike, and no further apart than this, share a line.
constexpr int64_t kTogetherNs = 500'000'000;
constexpr size_t kMostLinesOfDeaths = 50;

std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

// Removed servers are left out of all these.
struct Counts {
  explicit Counts(const v1::StatusResponse& status);

  size_t servers, processes_up, memories_up, daemons_calling;
  size_t processes_down, memories_down, memories_hanging, daemons_down;
  size_t drained, joining, leaving;
  uint64_t awaiting_restart = 0;  // Shards.
  uint64_t short_sets = 0;
  uint64_t last_copies = 0;
  int most_accessors = 0;
  uint64_t epoch = 0;  // A recovery writes epochs off before their ticks, and those do not count.
  size_t refusing = 0;
  size_t degraded = 0;
  std::vector<double> settle_ms;  // Of the groups that settle, rising.
};

Counts::Counts(const v1::StatusResponse& status) {
  const auto count = [&](const ServerCondition& condition) {
    return servers_where(status, condition).size();
  };
  const auto standing = [&](v1::Standing wanted) {
    return count([&](const Server& server) { return server.standing() == wanted; });
  };
  servers = count([](const Server&) { return true; });
  processes_up = count(&Server::process_up);
  memories_up = count(&Server::memory_up);
  daemons_calling = count(daemon_calls);
  processes_down = count(is_process_down);
  memories_down = count(is_memory_down);
  memories_hanging = count([](const Server& one) { return one.memory_up() && one.memory_hangs(); });
  daemons_down = has_daemons(status) ? count(is_daemon_down) : 0;
  drained = standing(v1::STANDING_DRAINED);
  joining = standing(v1::STANDING_JOINING);
  leaving = standing(v1::STANDING_LEAVING);
  for (const Server& server : status.servers()) {
    if (server.awaited_in_restart()) awaiting_restart += server.primaries();
    most_accessors = std::max(most_accessors, server.remote_accessors_size());
  }
  for (const Group& group : status.groups()) {
    short_sets += group.short_sets();
    last_copies += group.sets_with_one_copy();
    if (group.sealed()) epoch = std::max(epoch, group.settled_epoch());
    if (!is_deciding(status, group)) {
      ++refusing;
      continue;
    }
    settle_ms.push_back(group.settle_us() / 1e3);
    degraded +=
        !group.trouble().empty() || std::cmp_less(group.whole_memories(), group.memories_size());
  }
  std::ranges::sort(settle_ms);
}

bool settles_late(const v1::StatusResponse& status, const Counts& counts) {
  return !counts.settle_ms.empty() && counts.settle_ms.back() > status.epoch_ms();
}

// As ", with 2 of 48 processes down and 1 server drained".
std::string circumstances(const v1::StatusResponse& status, const Counts& counts) {
  std::vector<std::string> parts;
  const auto add = [&](uint64_t count, std::string text) {
    if (count > 0) parts.push_back(std::move(text));
  };
  const auto add_share = [&](size_t count, std::string_view what) {
    add(count, fmt::format("{} of {} {}", count, counts.servers, what));
  };
  add_share(counts.processes_down, "processes down");
  add_share(counts.memories_down, "memories down");
  add_share(counts.memories_hanging, "memories hanging");
  add(counts.daemons_down, counted(counts.daemons_down, "daemon") + " down");
  if (counts.memories_down == 0)
    add(counts.degraded, counted(counts.degraded, "group") + " degraded");
  add(counts.drained, counted(counts.drained, "server") + " drained");
  add(counts.joining, counted(counts.joining, "server") + " joining");
  add(counts.leaving, counted(counts.leaving, "server") + " leaving");
  if (counts.awaiting_restart == 0) add(status.restart_left_ms(), "a restart announced");
  if (parts.empty()) return "";
  if (parts.size() == 1) return ", with " + parts.front();
  return fmt::format(", with {} and {}", fmt::join(parts.begin(), parts.end() - 1, ", "),
                     parts.back());
}

// It is good only if doctor's checks of the status find nothing.
json headline(const v1::StatusResponse& status, const Counts& counts,
              const std::vector<Finding>& findings) {
  const std::string despite = circumstances(status, counts);
  const auto bad = [](const std::string& text) { return json{{"tone", "bad"}, {"text", text}}; };
  if (may_be_cut_off(status)) {
    return bad(fmt::format("Server {} may be cut off. It sees {} refusing{}", status.answered_by(),
                           counted(counts.refusing, "group"), despite));
  }
  if (counts.refusing > 0) {
    const uint64_t unanswered = shards_unanswered(status);
    return bad(counted(counts.refusing, "group") + " refusing" + despite +
               (unanswered == 0 ? "" : ". No leader answers for " + counted(unanswered, "shard")));
  }
  if (const uint32_t shards = shards_without_primary(status); shards > 0)
    return bad(counted(shards, "shard") + " without a primary" + despite);
  if (counts.awaiting_restart > 0)
    return bad(counted(counts.awaiting_restart, "shard") + " waiting for a restart" + despite);
  if (settles_late(status, counts)) return bad("Settling late" + despite);
  const std::string text = "Every group is settling" + despite;
  if (findings.empty()) return {{"tone", despite.empty() ? "good" : "warn"}, {"text", text}};
  if (findings.front().severity == Finding::Severity::kCritical)
    return bad(text + ", but the pod needs care at once");
  return {{"tone", "warn"}, {"text", despite.empty() ? text + ", but the pod needs care" : text}};
}

json figures(const v1::StatusResponse& status, const Counts& counts) {
  json all = json::array();
  const auto add = [&](const char* id, const char* name, const json& value, const std::string& rest,
                       const char* tone) {
    all.push_back({{"id", id}, {"name", name}, {"value", value}, {"rest", rest}, {"tone", tone}});
  };
  const auto of = [](uint64_t whole, uint64_t others = 0, std::string_view which = "") {
    return others == 0 ? fmt::format("of {}", whole)
                       : fmt::format("of {}; {} {}", whole, others, which);
  };
  const auto tone = [](bool is_bad, bool is_worth_a_warning = false) {
    if (is_bad) return "bad";
    return is_worth_a_warning ? "warn" : "";
  };
  const size_t servers = counts.servers;
  const uint64_t without = shards_without_primary(status);
  const uint64_t unanswered = shards_unanswered(status);
  add("epoch", "Settled epoch", counts.epoch == 0 ? json() : json(counts.epoch), "", "");
  add("without-primary", "No primary", without, of(shards_in(status), unanswered, "unknown"),
      tone(without + unanswered > 0));
  add("short-sets", "Short sets", counts.short_sets,
      counts.last_copies == 0 ? "" : fmt::format("{} with one copy", counts.last_copies),
      tone(counts.last_copies > 0, counts.short_sets > 0));
  add("processes", "Processes up", counts.processes_up,
      of(servers, servers - counts.processes_up - counts.processes_down, "joining"),
      tone(counts.processes_down > 0));
  add("memories", "Memories up", counts.memories_up,
      of(servers, servers - counts.memories_up - counts.memories_down, "joining"),
      tone(counts.memories_down > 0));
  if (has_daemons(status)) {
    add("daemons", "Daemons on time", counts.daemons_calling,
        of(servers, servers - counts.daemons_calling - counts.daemons_down, "unknown"),
        tone(counts.daemons_down > 0));
  }
  add("groups", "Groups settling", counts.settle_ms.size(), of(status.groups_size()),
      tone(counts.refusing > 0, counts.degraded > 0));
  add("settle", "Slowest settle",
      counts.settle_ms.empty() ? json() : json(fmt::format("{:.1f}", counts.settle_ms.back())),
      of(status.epoch_ms()) + " ms", tone(settles_late(status, counts)));
  add("accessors", "Most accessors", counts.most_accessors, "of 8", "");
  return all;
}

json line_of_deaths(const std::vector<const Verdict*>& batch) {
  std::vector<uint32_t> victims;
  std::vector<uint32_t> judges;
  for (const Verdict* verdict : batch) {
    victims.push_back(verdict->server());
    if (std::ranges::count(judges, verdict->judge()) == 0) judges.push_back(verdict->judge());
  }
  const Verdict& first = *batch.front();
  const Verdict& last_back = *std::ranges::max(batch, {}, &Verdict::ended_unix_ns);
  return {{"tone", first.ended_unix_ns() == 0 ? "bad" : "warn"},
          {"unixMs", first.unix_ns() / 1'000'000},
          {"title", fmt::format("{}: {}", name_all("Server", victims), reason_text(first))},
          {"detail", fmt::format("by the verdict of {}; {}",
                                 judges.size() > 3 ? counted(judges.size(), "server")
                                                   : name_all("server", judges),
                                 sequel_text(last_back))}};
}

// The newest first.
json deaths(const v1::StatusResponse& status) {
  std::vector<const Verdict*> verdicts(status.verdicts().pointer_begin(),
                                       status.verdicts().pointer_end());
  std::ranges::stable_sort(verdicts, {}, &Verdict::unix_ns);
  std::vector<std::vector<const Verdict*>> batches;
  std::map<std::tuple<int, bool, bool, bool>, size_t> last_batch_of_kind;
  for (const Verdict* verdict : verdicts) {
    const auto [last, is_first] = last_batch_of_kind.try_emplace(
        {verdict->reason(), verdict->undone(), verdict->ended_unix_ns() == 0,
         verdict->last_sign_unix_ns() == 0});
    if (is_first || verdict->unix_ns() - batches[last->second].front()->unix_ns() > kTogetherNs) {
      last->second = batches.size();
      batches.emplace_back();
    }
    batches[last->second].push_back(verdict);
  }
  json lines = json::array();
  for (; !batches.empty() && lines.size() < kMostLinesOfDeaths; batches.pop_back())
    lines.push_back(line_of_deaths(batches.back()));
  return lines;
}

json to_json(const Server& server) {
  return {{"id", server.id()},
          {"rack", server.rack()},
          {"cell", server.cell()},
          {"http", server.http()},
          {"standing", standing_text(server.standing())},
          {"process", process_state(server)},
          {"memory", memory_state(server)},
          {"daemon", daemon_text(server.daemon())},
          {"isDaemonDown", server.daemon() != v1::DAEMON_UNKNOWN && is_daemon_down(server)},
          {"primaries", server.primaries()},
          {"missingFromSets", server.missing_from_sets()},
          {"accessors", server.remote_accessors()}};
}

json to_json(const v1::StatusResponse& status, const Group& group) {
  return {{"id", group.id()},
          {"cell", group.cell()},
          {"leader", group.leader()},
          {"ballot", std::to_string(group.ballot())},  // It may exceed a number of JavaScript.
          {"isSettling", is_deciding(status, group)},
          {"state", group_state(status, group)},
          {"memories", group.memories()},
          {"epoch", group.sealed() ? group.settled_epoch() : 0},
          {"numbers", group.numbers()},
          {"failedOver", group.shards_failed_over()}};
}

const char* restart_state(const v1::StatusResponse& status) {
  if (status.restart_left_ms() > 0) return "announced";
  return status.restart_ran_out() ? "ran out" : "ended";
}

}  // namespace

std::string overview_of(const v1::StatusResponse& status) {
  const Counts counts(status);
  const std::vector<Finding> findings = diagnose(status);
  json pod = {{"id", status.pod_id()},
              {"answeredBy", status.answered_by()},
              {"mayBeCutOff", may_be_cut_off(status)},
              {"announced", status.shards()},
              {"epoch", counts.epoch},
              {"epochMs", status.epoch_ms()},
              {"refusing", counts.refusing},
              {"restart", restart_state(status)},
              {"headline", headline(status, counts, findings)},
              {"figures", figures(status, counts)},
              {"deaths", deaths(status)},
              {"findings", json::array()},
              {"servers", json::array()},
              {"groups", json::array()}};
  if (!counts.settle_ms.empty()) {
    pod["slowestMs"] = counts.settle_ms.back();
    pod["medianMs"] = counts.settle_ms[counts.settle_ms.size() / 2];
  }
  for (const auto& [severity, what, remedy] : findings) {
    const char* tone = severity == Finding::Severity::kCritical ? "bad" : "warn";
    pod["findings"].push_back({{"tone", tone}, {"what", what}, {"remedy", remedy}});
  }
  for (const Server& server : status.servers()) pod["servers"].push_back(to_json(server));
  for (const Group& group : status.groups()) pod["groups"].push_back(to_json(status, group));
  return pod.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace tenure
