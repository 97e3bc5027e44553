#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "cli/remote/output.h"
#include "cli/remote/shard_numbers.h"
#include "cli/remote/status_lag.h"
#include "cli/remote/text.h"
#include "cli/server.h"
#include "server/config/secrets.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {
namespace {

using Status = v1::StatusResponse;

constexpr uint32_t kShardsInCall = 1 << 16;

bool can_take_over(const Status::Server& server) {
  return server.process_up() && server.standing() == v1::STANDING_SERVING;
}

bool can_be_primary(const Status::Server& server) {
  return can_take_over(server) &&
         (server.daemon() == v1::DAEMON_UNKNOWN || server.daemon() == v1::DAEMON_ON_TIME);
}

// The shards that these servers hold although another candidate could, and those that none could.
struct Held {
  size_t movable = 0;
  size_t stuck = 0;
};

Result<Held> count_held(client::Client& client, const Status& status, const Ids& ids) {
  Held held;
  const std::vector<uint32_t> shards = all_numbers(status);
  for (size_t first = 0; first < shards.size(); first += kShardsInCall) {
    v1::ReadRequest read;
    for (size_t place = first; place < std::min(first + kShardsInCall, shards.size()); ++place) {
      read.add_shards(shards[place]);
    }
    const auto answers = client.read(read);
    if (!answers) return fail("{}", explain(answers.error()));
    v1::GetCandidatesRequest theirs;
    for (int i = 0; i < answers->outcomes_size(); ++i) {
      if (answers->outcomes(i) != v1::OUTCOME_DECIDED)
        return fail("shard {} cannot be read", read.shards(i));
      if (std::ranges::count(ids, answers->primaries(i))) theirs.add_shards(read.shards(i));
    }
    const auto lists = client.candidates(theirs);
    if (!lists) return fail("{}", explain(lists.error()));
    for (const auto& list : lists->candidates()) {
      const bool movable = std::ranges::any_of(status.servers(), [&](const Status::Server& server) {
        return can_be_primary(server) &&
               (list.servers().empty() || std::ranges::count(list.servers(), server.id()));
      });
      ++(movable ? held.movable : held.stuck);
    }
  }
  return held;
}

// Only a forced drain is content if no other process of the cell could lead.
std::string still_led(const Status& status, const Ids& ids, bool force) {
  for (const Status::Group& group : status.groups()) {
    const auto could_lead = [&](const Status::Server& server) {
      return can_take_over(server) && server.cell() == group.cell();
    };
    if (!std::ranges::count(ids, group.leader())) continue;
    const bool has_heir = std::ranges::any_of(status.servers(), could_lead);
    if (!has_heir && force) continue;
    return fmt::format(
        "server {} still leads group {}{}", group.leader(), group.id(),
        has_heir ? "" : ", and no other process of that cell serves. Start one, or add --force");
  }
  return {};
}

std::string what_stays(const Status& status, const Ids& ids, Held held) {
  std::string text;
  if (held.stuck > 0)
    text = fmt::format(" {} shards stay, because no other candidate of theirs is serving.",
                       held.stuck);
  Ids led;
  for (const Status::Group& group : status.groups()) {
    if (std::ranges::count(ids, group.leader())) led.push_back(group.id());
  }
  if (led.empty()) return text;
  return fmt::format(
      "{} It still leads {}, because no other process of its cell serves. Another cell takes over "
      "once it is stopped.",
      text, name_all("group", led));
}

// Such a value is final, so the shard will go to the server, and has to move off it again.
std::string still_named(const Status& status, const Ids& ids) {
  for (const Status::Group& group : status.groups()) {
    const auto named = std::ranges::find_first_of(ids, group.drained_named_ahead());
    if (named == ids.end()) continue;
    return fmt::format(
        "a value that is decided for a coming epoch gives server {} a shard of group {}. Repeat "
        "this to wait until that has passed",
        *named, group.id());
  }
  return {};
}

std::string still_away(const Status& status, const Ids& ids) {
  for (const uint32_t id : ids) {
    if (std::cmp_greater_equal(id, status.servers_size())) continue;
    // Its old machine has been dismissed, though an earlier status may have shown that as up.
    if (status.servers(id).awaits_swap()) continue;
    if (!status.servers(id).process_up()) return fmt::format("process {} is down", id);
    if (!status.servers(id).memory_up()) return fmt::format("memory {} is down", id);
    for (const Status::Group& group : status.groups()) {
      // The next drain counts only on members that are whole.
      if (!std::ranges::count(group.memories(), id) || std::ranges::count(group.filled(), id))
        continue;
      return fmt::format(
          "memory {} {} in group {}. {}", id,
          std::ranges::count(group.voting(), id) ? "is not whole yet" : "has no vote", group.id(),
          group.trouble());
    }
  }
  return {};
}

// Empty if they may be stopped.
std::string why_not_to_stop(client::Client& client, const Ids& ids) {
  const auto answer = client.ok_to_stop(ids);
  return answer ? answer->reason() : explain(answer.error());
}

std::string still_out_of_sync(const Status& status, const Ids& ids) {
  for (const Status::Group& group : status.groups()) {
    if (!group.led()) return fmt::format("group {} has no leader to tell of its sets", group.id());
  }
  for (const uint32_t id : ids) {
    const Status::Server& server = status.servers(id);
    if (!can_be_primary(server))
      return fmt::format("server {} or its storage daemon does not serve", id);
    if (server.missing_from_sets() == 0) continue;
    return fmt::format(
        "{} sets of copies in sync lack server {}, or have not confirmed it since its storage "
        "daemon started. Only their primaries can do that, once that daemon runs. If your storage "
        "has no daemons, give it the data and repeat `tenure shards`",
        server.missing_from_sets(), id);
  }
  return {};
}

// The memories keep their places until they are back, since an operator may undrain a server while
// it is still booting.
Result<> await_kept_memories(Changing& changing, const Ids& ids, const Ids& awaited,
                             const Status& before) {
  uint64_t kept_ms = 0;
  for (const Status::Server& server : before.servers()) {
    if (std::ranges::count(awaited, server.id()))
      kept_ms = std::max(kept_ms, server.memory_kept_ms());
  }
  if (kept_ms == 0 || still_away(before, awaited).empty()) return {};
  v1::ChangeRequest request;
  request.mutable_undrain()->mutable_servers()->Add(ids.begin(), ids.end());
  request.set_keep_memory_ms(kept_ms);
  const auto lacking = [&](const Status& status) { return still_away(status, awaited); };
  return changing.decide(request)
      .and_then([&](const auto& decided) { return changing.await(decided.map_version(), lacking); })
      .and_then([&](const Status& status) -> Result<> {
        for (const uint32_t id : ids) {
          if (status.servers(id).standing() == v1::STANDING_SERVING &&
              !status.servers(id).awaits_swap())
            continue;
          return fail("server {} was undrained, but somebody has changed it again meanwhile", id);
        }
        return {};
      });
}

std::string way_back_for(const Status::Server& replaced) {
  return fmt::format(
      "\nIf its replacement was decided, server {0} still awaits its new machine at {1}. To go "
      "back "
      "to the old one, run `tenure server replace {0} --address OLD` with --like and --out, and "
      "start "
      "it with the server.toml and map which that writes.",
      replaced.id(), replaced.grpc());
}

// Operators often share an account and a machine, but not a shell. Under `docker exec` or systemd
// every caller has the same parent, so there no call passes for the repeat of another.
std::string calling_program() {
  utsname machine{};
  ::uname(&machine);
  if (::getppid() <= 1) return fmt::format("{}:{:x}", machine.nodename, server::random_id());
  // Containers that share the machine's name use the same process ids too.
  struct stat ids {};
  ::stat("/proc/self/ns/pid", &ids);
  return fmt::format("{}:{:x}:{}", machine.nodename, ids.st_ino, ::getppid());
}

}  // namespace

Exit ok_to_stop(Target target, const Ids& ids) {
  const auto answer = target.client.ok_to_stop(ids);
  if (!answer) return complain(answer.error());
  const bool is_ok = answer->verdict() == v1::ChangeResponse::DECIDED;
  if (target.json) {
    print_json({{"ok", is_ok}, {"servers", ids}, {"reason", answer->reason()}});
  } else if (is_ok) {
    fmt::print("OK to stop {}.\n", name_all("server", ids));
  }
  if (is_ok) return Exit::kOk;
  return complain(Exit::kFailed,
                  fmt::format("do not stop {}: {}", name_all("server", ids), answer->reason()));
}

Result<std::string> drain(Changing& changing, const Ids& ids, DrainFlags flags) {
  v1::ChangeRequest request;
  request.mutable_drain()->mutable_servers()->Add(ids.begin(), ids.end());
  request.set_force_drain(flags.force);
  request.set_drain_owner(flags.owner.value_or(calling_program()));
  if (flags.keep_memory_ms) request.set_keep_memory_ms(*flags.keep_memory_ms);
  Result<Held> held;
  const auto lacking = [&](const Status& status) {
    if (std::string led = still_led(status, ids, flags.force); !led.empty()) return led;
    if (std::string named = still_named(status, ids); !named.empty()) return named;
    held = count_held(changing.target.client, status, ids);
    if (!held) return held.error();
    if (held->movable > 0) return fmt::format("{} shards have yet to move", held->movable);
    // Another server may have died since the drain was decided, or an earlier drain was forced.
    if (flags.force) return std::string();
    std::string why_not = why_not_to_stop(changing.target.client, ids);
    if (why_not.empty() && held->stuck > 0) {
      why_not = fmt::format(
          "{} shards cannot move until another of their candidates serves. Servers that are being "
          "added serve once all of them have started",
          held->stuck);
    }
    return why_not.empty()
               ? ""
               : fmt::format("do not stop {} yet: {}", name_all("server", ids), why_not);
  };
  return changing.decide(request)
      .and_then([&](const auto& decided) { return changing.await(decided.map_version(), lacking); })
      .map([&](const Status& status) {
        return fmt::format("Drained {}.{}", name_all("server", ids),
                           what_stays(status, ids, *held));
      });
}

Result<std::string> undrain_and_await(Changing& changing, const Ids& ids, const Ids& awaited) {
  v1::ChangeRequest request;
  request.mutable_undrain()->mutable_servers()->Add(ids.begin(), ids.end());
  StatusLag lag;
  const auto lacking = [&](const Status& status) -> std::string {
    const bool is_fresh = lag.is_past(status, awaited);
    if (std::string why = still_away(status, awaited); !why.empty()) return why;
    if (awaited.empty() || is_fresh) return {};
    return "a memory that has just stopped would not show yet";
  };
  return changing.decide(request)
      .and_then([&](const auto& decided) { return changing.await(decided.map_version(), lacking); })
      .map([&](const Status&) { return fmt::format("Undrained {}.", name_all("server", ids)); });
}

// Whoever goes on to the next server must know that this one is back. But a removal or a
// replacement may be called off for one that is dead.
Result<std::string> undrain(Changing& changing, const Ids& ids, bool awaits_sync) {
  const Status before = changing.status().value_or(Status());
  Ids awaited = ids;
  Ids down;
  std::string ways_back;
  for (const Status::Server& server : before.servers()) {
    const bool is_called_off = server.awaits_swap() || server.standing() == v1::STANDING_LEAVING;
    if (!is_called_off || (server.process_up() && server.memory_up())) continue;
    if (std::erase(awaited, server.id()) == 0) continue;
    down.push_back(server.id());
    if (server.awaits_swap()) ways_back += way_back_for(server);
  }
  const auto await_sync = [&](const std::string& done) -> Result<std::string> {
    if (!awaits_sync) return done;
    return changing.await(0, [&](const Status& status) { return still_out_of_sync(status, ids); })
        .map([&](const Status& status) {
          // The pod does not know where the copies of a shard without homes belong.
          const std::string sets = short_sets_text(status);
          return fmt::format("{} Every shard that has a home there has it in its set.{}", done,
                             sets.empty() ? "" : fmt::format(" Other sets: {}.", sets));
        });
  };
  return await_kept_memories(changing, ids, awaited, before)
      .and_then([&] { return undrain_and_await(changing, ids, awaited); })
      .and_then(await_sync)
      .map([&](const std::string& done) {
        if (down.empty()) return done;
        return fmt::format("{} Still down: {}.{}", done, name_all("server", down), ways_back);
      });
}

}  // namespace tenure::cli
