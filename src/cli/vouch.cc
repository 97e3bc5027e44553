#include "cli/vouch.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/remote/output.h"
#include "cli/remote/text.h"

namespace tenure::cli {
namespace vouch_command {
namespace {

using Status = v1::StatusResponse;

constexpr Duration kLookEvery = 100ms;
constexpr int kMostLooks = 100;

struct Flags {
  std::string servers;
  bool confirmed = false;
};

Result<v1::VouchRequest> request_for(const std::vector<uint32_t>& servers, const Status& status) {
  v1::VouchRequest request;
  for (const uint32_t id : servers) {
    if (std::cmp_greater_equal(id, status.servers_size())) return fail("there is no server {}", id);
    if (!status.servers(id).memory_up()) {
      return fail(
          "the memory of server {} does not answer. A vouch is for a memory that is running", id);
    }
    v1::VouchRequest::Memory& memory = *request.add_memories();
    memory.set_server(id);
    memory.set_incarnation(status.servers(id).incarnation());
  }
  return request;
}

struct Waiting {
  std::vector<uint32_t> leaderless;
  std::vector<uint32_t> for_these;  // Those of them that may yet resume on this vouch.
  bool map = false;                 // Whether the pod map's log may.
};

// For a second or so after a change of leader, nobody reports on the pod map's log. And a report
// for which a memory was late asks for no vouch, though the next one will.
client::Reply<Status> await_report_on_map(client::Client& client) {
  const auto most_looks = [](const Status& status) {
    if (!status.has_map_log()) return kMostLooks;
    const Status::MapLog& log = status.map_log();
    return log.has_quorum() || !log.awaiting_vouch().empty() ? 0 : kMostLooks / 2;
  };
  auto status = client.status();
  for (int looks = 1; status && looks < most_looks(*status); ++looks) {
    std::this_thread::sleep_for(kLookEvery);
    status = client.status();
  }
  return status;
}

Waiting waiting_in(const Status& status, const std::vector<uint32_t>& servers,
                   const Waiting& before = {}) {
  Waiting waiting;
  const auto is_named = [&](uint32_t id) { return std::ranges::count(servers, id) > 0; };
  for (const Status::Group& group : status.groups()) {
    if (group.led()) continue;
    waiting.leaderless.push_back(group.id());
    // Between two processes' tries, a group shows neither a leader nor the need for a vouch.
    if (group.leader() >= 0 || std::ranges::count(before.for_these, group.id()) > 0 ||
        std::ranges::any_of(group.awaiting_vouch(), is_named)) {
      waiting.for_these.push_back(group.id());
    }
  }
  // Only a quorum ends its wait. It also stops asking for a vouch while a memory is late to answer.
  const Status::MapLog& log = status.map_log();
  waiting.map =
      !log.has_quorum() && (before.map || std::ranges::any_of(log.awaiting_vouch(), is_named));
  return waiting;
}

bool operator_vouches(const std::vector<uint32_t>& servers) {
  fmt::print(
      "A vouch is your word that the disks of {} hold all that they ever acknowledged: none\n"
      "was restored from a snapshot or a copy, or lost writes that it had synced. If that is\n"
      "true, nothing is given up. If not, an instance may be decided twice.\n",
      name_all("server", servers));
  return operator_types("these disks are intact");
}

// A process that takes over from the one that was told knows nothing of the vouch, so it is
// repeated.
Exit give(const v1::VouchRequest& request, const std::vector<uint32_t>& servers,
          const Waiting& before, Target target) {
  Waiting waiting{.for_these = before.for_these, .map = before.map};
  for (int looks = 1; looks <= kMostLooks; ++looks) {
    const auto reply = target.client.vouch(request);
    if (!reply) return complain(reply.error());
    std::this_thread::sleep_for(kLookEvery);
    const auto status = target.client.status();
    if (!status) return complain(status.error());
    const bool as_before =
        std::exchange(waiting, waiting_in(*status, servers, waiting)).leaderless ==
        waiting.leaderless;
    if (waiting.for_these.empty() && !waiting.map && reply->unheard_groups().empty() && as_before)
      break;
  }
  std::vector<uint32_t> resumed = before.leaderless;
  std::erase_if(resumed,
                [&](uint32_t id) { return std::ranges::count(waiting.leaderless, id) > 0; });
  if (target.json) {
    print_json({{"servers", servers},
                {"resumed", resumed},
                {"waiting", waiting.leaderless},
                {"map_waiting", waiting.map}});
  } else {
    std::vector<std::string> logs;
    if (!resumed.empty()) logs.push_back(name_all("group", resumed));
    if (before.map && !waiting.map) logs.emplace_back("the pod map");
    fmt::print("Vouched for {}. {}\n", name_all("server", servers),
               logs.empty()
                   ? "Nothing has resumed."
                   : fmt::format("Resumed with nothing lost: {}.", fmt::join(logs, " and ")));
  }
  if (waiting.leaderless.empty() && !waiting.map) return Exit::kOk;
  return complain(Exit::kFailed,
                  fmt::format("still waiting: {}; `tenure doctor` says what for",
                              waiting.leaderless.empty() ? "the pod map"
                                                         : name_all("group", waiting.leaderless)));
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("SERVERS", flags->servers, "Such as 3 or 0-2,5")->required();
  command.add_flag("--confirm", flags->confirmed, "Give your word without being asked");
  command.footer(
      "After a power cut nothing can show that a disk is not an old copy, so a group waits\n"
      "for more than a majority of its memories. If you know that these disks are not, a bare\n"
      "majority will do, and nothing is given up. The vouch lapses with the next power cut.\n"
      "It needs an admin token.");
  return on_named_pod(command, [flags](Target target) {
    const auto servers = parse_ranges(flags->servers, UINT16_MAX);
    if (!servers) return complain(Exit::kBadInput, servers.error());
    return vouch_for(*servers, flags->confirmed, target);
  });
}

const Command kVouch("vouch", Section::kOperator,
                     "Resume after a power cut on your word that disks are intact", define);

}  // namespace
}  // namespace vouch_command

Exit vouch_for(const std::vector<uint32_t>& servers, bool confirmed, Target target) {
  const auto status = vouch_command::await_report_on_map(target.client);
  if (!status) return complain(status.error());
  // The incarnations are those from before the question, so a restart during it is not vouched for.
  const auto request = vouch_command::request_for(servers, *status);
  if (!request) return complain(Exit::kBadInput, request.error());
  if (!confirmed && (target.json || !vouch_command::operator_vouches(servers))) {
    return complain(Exit::kFailed,
                    fmt::format("nothing has changed; `tenure vouch {} --confirm` gives your word",
                                ranges(servers)));
  }
  return vouch_command::give(*request, servers, vouch_command::waiting_in(*status, servers),
                             target);
}

}  // namespace tenure::cli
