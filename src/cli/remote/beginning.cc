#include "cli/remote/beginning.h"

#include <fcntl.h>
#include <sys/file.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/clock.h"
#include "cli/remote/text.h"
#include "cli/remote/unstarted_restore.h"
#include "client/methods.h"
#include "client/reply.h"
#include "server/config/beginning.h"

namespace tenure::cli {
namespace {

using server::kNoTicket;
using server::Ticket;
using server::Unbegun;
using Addresses = std::map<ServerId, std::string>;
using Starts = std::map<ServerId, client::Reply<v1::BeginResponse>>;

constexpr Duration kPatienceForBegin = 2s;
constexpr Duration kAskAgainAfter = 50ms;
// A host that has been admitted has to sync its folder, and another command may be at work.
constexpr Duration kLeastPatience = 5s;

client::Reply<v1::BeginResponse> call_begin(ServerId id, const std::string& address,
                                            const client::Options& options, Ticket ticket) {
  v1::BeginRequest request;
  request.set_ticket(ticket);
  auto response =
      client::call_once(options, address, client::method::kBegin, request,
                        {.deadline = clock_now() + kPatienceForBegin, .pod_id = options.pod_id});
  if (!response || response->server() == id.value) return response;
  return tl::unexpected(grpc::Status(grpc::UNAVAILABLE, fmt::format("server {}'s folder runs at {}",
                                                                    response->server(), address)));
}

// All at once, each with the ticket that it may begin with.
Starts call_all(const Addresses& addresses, const client::Options& options,
                const Unbegun& unbegun) {
  std::map<ServerId, std::future<client::Reply<v1::BeginResponse>>> calls;
  for (const auto& [id, address] : addresses) {
    const auto noted = unbegun.servers.find(id);
    calls[id] = std::async(std::launch::async, call_begin, id, address, options,
                           noted == unbegun.servers.end() ? kNoTicket : noted->second);
  }
  Starts starts;
  for (auto& [id, call] : calls) starts.emplace(id, call.get());
  return starts;
}

Result<Addresses> read_addresses(const std::filesystem::path& file) {
  return server::read_text(file).and_then([&](const std::string& text) -> Result<Addresses> {
    try {
      const auto pod = nlohmann::json::parse(text);
      Addresses addresses;
      for (const auto& server : pod.at("servers")) {
        if (server.value("removed", false)) continue;
        addresses[ServerId(server.at("id").get<uint32_t>())] = server.at("grpc");
      }
      return addresses;
    } catch (const nlohmann::json::exception& error) {
      return fail("{} is not a pod's file: {}", file.string(), error.what());
    }
  });
}

// This file says that the original `unbegun` is used up, and so a copy never makes it. It names the
// pod, because a later pod's folder may be copied over this one.
std::filesystem::path mark_of_end_in(const std::filesystem::path& dir) { return dir / "begun"; }

Result<std::string> text_of_mark_in(const std::filesystem::path& dir) {
  const std::filesystem::path file = dir / "pod.json";
  return server::read_text(file).and_then([&](const std::string& text) -> Result<std::string> {
    try {
      return fmt::format("# No more servers of pod {} may begin.\n",
                         nlohmann::json::parse(text).at("pod_id").get<std::string>());
    } catch (const nlohmann::json::exception& error) {
      return fail("{} is not a pod's file: {}", file.string(), error.what());
    }
  });
}

bool has_mark_of_end(const std::filesystem::path& dir) {
  const Result<std::string> found = server::read_text(mark_of_end_in(dir));
  const Result<std::string> wanted = text_of_mark_in(dir);
  return found && wanted && *found == *wanted;
}

Result<> store(const Unbegun& unbegun, const std::filesystem::path& dir) {
  Result<> written = unbegun.write(dir);
  if (!written || unbegun.is_copy || !unbegun.servers.empty()) return written;
  return text_of_mark_in(dir).and_then(
      [&](const std::string& text) { return server::write_file(mark_of_end_in(dir), text); });
}

// Two commands that each chose a ticket for one server would let it begin twice.
Result<Descriptor> lock_folder(const std::filesystem::path& dir) {
  Descriptor folder(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  for (const Instant end = clock_now() + kLeastPatience; folder && clock_now() < end;) {
    if (::flock(folder.get(), LOCK_EX | LOCK_NB) == 0) return folder;
    std::this_thread::sleep_for(kAskAgainAfter);
  }
  return fail("cannot lock {}; run this again when no other command is using it", dir.string());
}

// The folder that let them begin would have noted their tickets first.
bool is_old_copy(const Unbegun& unbegun, const Starts& starts) {
  return std::ranges::any_of(starts, [&](const auto& start) {
    const auto noted = unbegun.servers.find(start.first);
    return noted != unbegun.servers.end() && noted->second == kNoTicket && start.second &&
           start.second->has_begun();
  });
}

// Chooses a ticket for each server that waits and has had none. Returns whether any server that
// waits has yet to follow the ticket that was chosen for it.
bool take_in(const Starts& starts, Unbegun& unbegun, Beginning& beginning) {
  beginning.outstanding.clear();
  beginning.second_copies.clear();
  bool is_under_way = false;
  for (const auto& [id, start] : starts) {
    const auto noted = unbegun.servers.find(id);
    const bool waits = start && start->waits();
    const auto leave_outstanding = [&, id = id](const std::string& why) {
      if (beginning.outstanding.empty()) beginning.why_outstanding = why;
      beginning.outstanding.push_back(id.value);
    };
    if (noted == unbegun.servers.end()) {
      if (waits) beginning.second_copies.push_back(id.value);
    } else if (!start) {
      leave_outstanding(start.error().error_message());
    } else if (!waits && start->has_begun()) {
      beginning.begun_now.push_back(id.value);
      unbegun.servers.erase(noted);
    } else if (!waits && start->has_started()) {
      // It has started blank. If most of a group have, a recovery follows, and their first folders
      // would then be a second majority.
      unbegun.servers.erase(noted);
    } else if (!waits) {
      leave_outstanding("its memory host is not running");
    } else if (start->ticket() == kNoTicket) {
      leave_outstanding("that needs the pod's admin token");
    } else if (noted->second == kNoTicket || noted->second == start->ticket()) {
      noted->second = start->ticket();
      leave_outstanding("its memory host does not follow; see its log");
      is_under_way = true;
    } else {
      beginning.second_copies.push_back(id.value);
      unbegun.servers.erase(noted);
    }
  }
  return is_under_way;
}

bool has_let_none_begin(const Unbegun& unbegun, size_t servers) {
  const auto has_ticket = [](const auto& server) { return server.second != kNoTicket; };
  return unbegun.servers.size() == servers && std::ranges::none_of(unbegun.servers, has_ticket);
}

// Servers that have begun need no command to start. If the first of a restored pod's were too few
// to decide, it might do so only long after its operator's word, when another restore has its
// epochs.
bool are_enough(const Starts& starts, size_t servers, const UnstartedRestore& restore) {
  std::set<ServerId> waiting;
  size_t blank = 0;
  for (const auto& [id, start] : starts) {
    if (start && start->waits()) waiting.insert(id);
    blank += start && start->has_started();
  }
  return 2 * (waiting.size() + blank) > servers && restore.would_decide_with(waiting);
}

Result<bool> run_round(const std::filesystem::path& dir, Addresses addresses,
                       const client::Options& options, bool asks_all, Beginning& beginning) {
  const Result<Descriptor> lock = lock_folder(dir);
  if (!lock) return tl::unexpected(lock.error());
  const Result<Unbegun> on_disk = Unbegun::read(dir);
  if (!on_disk) return tl::unexpected(on_disk.error());
  const size_t servers = addresses.size();
  std::erase_if(addresses, [&](const auto& server) {
    return !asks_all && !on_disk->servers.contains(server.first);
  });
  // A ticket is sent only once it has been read back from the file.
  const Starts starts = call_all(addresses, options, on_disk->is_copy ? Unbegun() : *on_disk);
  Unbegun unbegun = *on_disk;
  if (is_old_copy(unbegun, starts)) {
    beginning.was_old_copy = true;
    unbegun = {.is_copy = true};
  } else if (unbegun.is_copy && !unbegun.servers.empty()) {
    return fail(
        "{} is a copy, or is from an earlier release, so it lets no server begin. Give the folder "
        "that `tenure init` or `restore` wrote. If this is that folder, or has taken its place, "
        "delete `unbegun` from every other copy and run `tenure begin --only-copy`",
        Unbegun::file_in(dir).string());
  }
  const auto restore =
      has_let_none_begin(unbegun, servers) ? UnstartedRestore::read(dir) : std::nullopt;
  if (restore && !are_enough(starts, servers, *restore)) {
    beginning = {.why_outstanding =
                     "a restored pod begins only when most of its servers run at once, and most of "
                     "one group's have their restored folders"};
    for (const auto& [id, ticket] : unbegun.servers) beginning.outstanding.push_back(id.value);
    return false;
  }
  const bool is_under_way = take_in(starts, unbegun, beginning);
  if (unbegun == *on_disk) return is_under_way;
  // Its machines may be switched off before its first decision, so this is said beforehand.
  if (restore) {
    fmt::print(stderr,
               "From now on this pod decides whenever it runs, from epoch {}. Give any later "
               "restore at least that as --after-epoch, or an epoch can be decided twice.\n",
               restore->lost_through + 1);
  }
  return store(unbegun, dir).map([&] {
    if (unbegun.servers.empty()) note_started(dir);
    return is_under_way;
  });
}

// Servers that come late to a pod which decides already need no word about other pods.
bool decides(const Addresses& addresses, const Unbegun& unbegun, const client::Options& options) {
  for (const auto& [id, address] : addresses) {
    if (unbegun.servers.contains(id)) continue;
    const auto status = client::call_once(
        options, address, client::method::kStatus, v1::StatusRequest(),
        {.deadline = clock_now() + options.call_timeout, .pod_id = options.pod_id});
    if (status) return std::ranges::any_of(status->groups(), &v1::StatusResponse::Group::sealed);
  }
  return false;
}

Result<> check_late_start(const std::filesystem::path& dir, const Addresses& addresses,
                          const client::Options& options, std::optional<uint64_t> after_epoch) {
  return Unbegun::read(dir).and_then([&](const Unbegun& unbegun) -> Result<> {
    if (unbegun.servers.empty() || unbegun.is_copy) return {};
    Result<> allowed = allow_start(dir, after_epoch);
    if (allowed || !decides(addresses, unbegun, options)) return allowed;
    note_started(dir);
    return {};
  });
}

}  // namespace

Result<Beginning> begin_servers(const std::filesystem::path& dir, const client::Options& options,
                                Duration patience, bool asks_all,
                                std::optional<uint64_t> after_epoch) {
  const Result<Addresses> addresses = read_addresses(dir / "pod.json");
  if (!addresses) return tl::unexpected(addresses.error());
  if (auto allowed = check_late_start(dir, *addresses, options, after_epoch); !allowed)
    return tl::unexpected(allowed.error());
  Beginning beginning;
  Instant give_up = clock_now() + patience;
  for (bool was_under_way = false;; std::this_thread::sleep_for(kAskAgainAfter)) {
    const Result<bool> is_under_way = run_round(dir, *addresses, options, asks_all, beginning);
    if (!is_under_way) return tl::unexpected(is_under_way.error());
    if (*is_under_way && !was_under_way) give_up = std::max(give_up, clock_now() + kLeastPatience);
    was_under_way = *is_under_way;
    if (beginning.outstanding.empty() || clock_now() > give_up) return beginning;
    if (!was_under_way && patience == 0s) return beginning;
  }
}

bool is_original_folder(const std::filesystem::path& dir) {
  std::error_code ignored;
  const Result<Unbegun> unbegun = Unbegun::read(dir);
  return (exists(Unbegun::file_in(dir), ignored) && unbegun && !unbegun->is_copy) ||
         has_mark_of_end(dir) || exists(dir / "servers", ignored);
}

Result<> take_as_original(const std::filesystem::path& dir) {
  const Result<Descriptor> lock = lock_folder(dir);
  if (!lock) return tl::unexpected(lock.error());
  return Unbegun::read(dir).and_then([&](const Unbegun& unbegun) {
    return unbegun.is_copy ? store({unbegun.servers}, dir) : Result<>();
  });
}

Result<> end_beginning(const std::filesystem::path& dir) {
  if (const auto unbegun = Unbegun::read(dir); unbegun && unbegun->servers.empty()) return {};
  return lock_folder(dir).and_then(
      [&](const Descriptor&) { return store({.is_copy = !is_original_folder(dir)}, dir); });
}

Finding describe_second_copies(const std::vector<uint32_t>& servers) {
  return {Finding::Severity::kCritical,
          fmt::format("{}: the memory host has only a first folder, from `tenure init` or "
                      "`restore`, that can no longer begin. It serves nothing, since it may be a "
                      "second copy",
                      name_all("server", servers)),
          "If that machine's own memory is only out of place, put it back. Otherwise delete "
          "memory/first there: the host then starts blank, and is refilled. A group that has lost "
          "most of its memories so needs `tenure recover`, or a backup."};
}

std::vector<Finding> survey_waiting_hosts(const v1::StatusResponse& status,
                                          const client::Options& options,
                                          const std::filesystem::path& dir) {
  Addresses addresses;
  for (const auto& server : status.servers()) {
    if (server.memory_up() || server.standing() == v1::STANDING_REMOVED) continue;
    addresses[ServerId(server.id())] = server.grpc();
  }
  std::vector<Finding> findings;
  std::vector<uint32_t> undecided;
  std::vector<uint32_t> second_copies;
  const Result<Unbegun> unbegun = dir.empty() ? fail("no folder") : Unbegun::read(dir);
  for (const auto& [id, start] : call_all(addresses, options, {})) {
    if (start && !start->awaited_mount().empty()) {
      findings.push_back(
          {Finding::Severity::kCritical,
           fmt::format("server {}: the memory host waits for its disk to be mounted", id),
           start->awaited_mount() + ". The host then goes on by itself."});
    }
    if (!start || !start->waits()) continue;
    const bool is_spent = start->has_begun() || (unbegun && !unbegun->servers.contains(id));
    (is_spent ? second_copies : undecided).push_back(id.value);
  }
  if (!second_copies.empty()) findings.push_back(describe_second_copies(second_copies));
  if (undecided.empty()) return findings;
  findings.push_back(
      {Finding::Severity::kCritical,
       fmt::format("{}: the memory host has only a first folder, and waits to begin",
                   name_all("server", undecided)),
       "Run `tenure begin --dir DIR`, on the folder that `tenure init` or `restore` wrote."});
  return findings;
}

}  // namespace tenure::cli
