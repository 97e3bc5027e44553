// Adding, removing and replacing servers. In a local pod these also start and stop the programs.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/clock.h"
#include "cli/remote/key_survey.h"
#include "cli/remote/status_lag.h"
#include "cli/remote/text.h"
#include "cli/server.h"
#include "server/config/release.h"
#include "server/diagnosis/diagnosis.h"
#include "server/launch/join.h"
#include "server/launch/local_pod.h"
#include "server/launch/pod_json.h"
#include "server/tls/pem.h"

namespace tenure::cli {
namespace {

using server::Authority;
using server::LocalPod;
using Status = v1::StatusResponse;

server::Path folder_for(uint32_t id, const Folders& folders) {
  return server::Path(folders.out) / fmt::format("server-{}", id);
}

Result<pod::PodMap> map_in(const v1::ChangeResponse& response) {
  if (auto map = decode<pod::PodMap>(response.map())) return *std::move(map);
  return fail("the pod's map makes no sense to this version of `tenure`");
}

// The operator's word about a disk is passed on only once the pod has said what is at stake, and
// then stays in the request.
Result<v1::ChangeResponse> decide_at_risk(Changing& changing, v1::ChangeRequest& request,
                                          Risk risk) {
  auto decided = changing.decide(request);
  const bool is_about_loss =
      !decided && decided.error().find("--disk-is-lost") != std::string::npos;
  if (!is_about_loss || !risk.confirms_loss || request.disks_are_lost()) return decided;
  fmt::print(stderr, "The pod would have {}.\nGoing on, since you have confirmed that.\n",
             decided.error());
  request.set_disks_are_lost(true);
  return changing.decide(request);
}

// Old settings would be in force again wherever the newcomer leads.
Result<> check_settings(const v1::DescribeResponse& pod, const server::Config& like) {
  const auto running = server::PodFile::parse(pod.pod_toml(), "the pod's pod.toml");
  if (!running) return tl::unexpected(running.error());
  return check_same(like.pod, *running).map_error([&](const std::string& difference) {
    return fmt::format(
        "{} is not what the server that was asked runs with, which has {}. Copy pod.toml there "
        "from a server. If you are changing it, first restart every server that is up",
        like.server.pod_file.string(), difference);
  });
}

// The server that was asked may be the one that has missed an edit. One that is to be replaced may
// be past restarting, and does not count.
Result<> check_settings_of_all(Changing& changing, const server::Config& like,
                               std::optional<uint32_t> replaced) {
  return changing.status().and_then([&](const Status& status) -> Result<> {
    const Settings wanted = like.pod.settings();
    for (const auto& [id, actual] : survey_settings(status, changing.target.client.options())) {
      const std::string instead = difference(wanted, actual);
      if (instead.empty() || id == replaced) continue;
      return fail(
          "{} is not what server {} runs with, which has {}. First give every server that is up "
          "the same pod.toml, and restart it: `tenure doctor` names those that differ",
          like.server.pod_file.string(), id, instead);
    }
    return {};
  });
}

// Old keys would let in again whoever has been shut out since.
Result<> check_keys(const v1::DescribeResponse& pod, const server::Config& like) {
  const bool trusts_clients = like.pod.options.tls && !like.server.tls_client_ca.empty();
  const auto authorities = trusts_clients ? server::read_certificates(like.server.tls_client_ca)
                                          : server::Certificates();
  if (!authorities) return tl::unexpected(authorities.error());
  if (pod.keys_digest() == like.secrets.digest(server::to_pem(*authorities))) return {};
  return fail(
      "the pod lets callers in by other tokens, names or authorities than those beside {}. Copy "
      "secrets.toml and ca.pem there from a server that has been reloaded since they last changed. "
      "A new pod_key counts only once all servers have restarted",
      like.file.string());
}

// A newcomer gets copies of them.
Result<> check_files(Changing& changing, const server::Config& like,
                     std::optional<uint32_t> replaced) {
  const auto pod = changing.target.client.describe();
  changing.bad_input = pod.has_value();
  if (!pod) return fail("{}", explain(pod.error()));
  return check_settings(*pod, like).and_then([&] { return check_keys(*pod, like); }).and_then([&] {
    return check_settings_of_all(changing, like, replaced);
  });
}

// All that can be found wrong before the pod is asked. Yields who signs the newcomers'
// certificates, if their key is at hand.
Result<std::optional<Authority>> prepare(Changing& changing, const Folders& folders,
                                         std::optional<uint32_t> replaced = {}) {
  changing.bad_input = true;
  if (folders.like.empty() || folders.out.empty()) {
    return fail("for a pod that is not local, give --like SERVER_TOML and --out DIR");
  }
  if (replaced) {
    const auto blank = server::check_blank(folder_for(*replaced, folders));
    if (!blank) return tl::unexpected(blank.error());
  }
  const auto config = server::Config::load(folders.like);
  if (!config) return tl::unexpected(config.error());
  std::optional<Authority> authority;
  const std::string& dir = changing.target.dir;
  if (config->pod.options.tls && !dir.empty() && Authority::is_in(dir)) {
    const auto read = Authority::read(dir);
    if (!read) return tl::unexpected(read.error());
    authority = *read;
  }
  const auto same = changing.check_pod(config->pod.id, folders.like).and_then([&] {
    return check_files(changing, *config, replaced);
  });
  if (!same) return tl::unexpected(same.error());
  changing.bad_input = false;
  return authority;
}

Result<LocalPod> open_local_pod(Changing& changing) {
  const std::string& dir = changing.target.dir;
  return LocalPod::open(dir).and_then([&](LocalPod pod) {
    return changing.check_pod(pod.layout().shape().pod, dir).map([&] { return std::move(pod); });
  });
}

// A local server runs the programs that lie beside this command. If they were of another release
// than the pod's, its process would only wait.
Result<LocalPod> open_to_start_server(Changing& changing) {
  return open_local_pod(changing).and_then([&](LocalPod pod) -> Result<LocalPod> {
    const auto running = changing.target.client.ping();
    if (!running) return fail("{}", explain(running.error()));
    if (running->protocol() == server::this_release().protocol) return pod;
    return fail(
        "nothing has changed: the pod runs another release than this command, so the programs that "
        "it would start could not join. Use the `tenure` of the pod's release, which `tenure "
        "server list` names");
  });
}

// A storage daemon finds its server's process by pod.json.
std::string tell_daemons(const std::string& dir, const pod::PodMap& map, const Ids& ids,
                         const Folders& folders) {
  std::string by_hand = "Give each storage daemon its server's new address.\n";
  if (dir.empty() || LocalPod::is_in(dir)) return by_hand;
  const Result<> listed =
      server::Config::load(folders.like).and_then([&](const server::Config& config) {
        return server::list_in_pod_json(folder_of(dir), config.pod, map, ids);
      });
  if (!listed) return fmt::format("pod.json is as it was: {}. {}", listed.error(), by_hand);
  return fmt::format("Give each storage daemon the new {}.\n",
                     (folder_of(dir) / "pod.json").string());
}

std::string_view note_on_daemon_hosts(const Ids& ids, const Folders& folders) {
  const auto like = server::ServerFile::read(folders.like);
  if (!like || like->daemon_hosts.empty() || ids == Ids{like->id.value}) return "";
  return "Another server's daemon_hosts are not copied: add its own to each new server.toml.\n";
}

Result<std::string> write_folders(const std::string& dir, const pod::PodMap& map, const Ids& ids,
                                  const Folders& folders,
                                  const std::optional<Authority>& authority) {
  for (const uint32_t id : ids) {
    const server::Path folder = folder_for(id, folders);
    const auto written =
        server::write_joining_server(folders.like, map, ServerId(id), folder, authority);
    if (!written) return tl::unexpected(written.error());
  }
  return fmt::format(
      "The files of {} are in {}. Move each folder to its machine, and start both daemons.\n"
      "{}{}{}The pod does the rest: see `tenure server list`.",
      name_all("server", ids), folders.out,
      authority ? ""
                : "If the pod uses TLS, first add tls.pem and tls.key: see `tenure certificate "
                  "server --help`.\n",
      note_on_daemon_hosts(ids, folders), tell_daemons(dir, map, ids, folders));
}

Ids joining_in(const pod::PodMap& map) {
  Ids ids;
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (map.standing_of(id) == pod::Standing::kJoining) ids.push_back(id.value);
  }
  return ids;
}

std::string moves_between(const Status& before, const Status& after) {
  Ids moved;
  for (const Status::Group& group : after.groups()) {
    if (group.cell() != before.groups(group.id()).cell()) moved.push_back(group.id());
  }
  return moved.empty() ? "No group changed its cell."
                       : fmt::format("Moved {}.", name_all("group", moved));
}

// Those that an interrupted run has left joining come first. Others go to the emptiest racks, and
// take turns in the zones.
Result<v1::ChangeRequest> local_newcomers(const LocalPod& pod, const Status& status,
                                          uint32_t count) {
  v1::ChangeRequest request;
  auto& newcomers = *request.mutable_add()->mutable_newcomers();
  std::map<uint32_t, uint32_t> in_rack, new_in_zone;
  for (const Status::Server& server : status.servers()) {
    in_rack[server.rack()] += server.standing() != v1::STANDING_REMOVED;
    new_in_zone.try_emplace(server.zone());
    if (server.standing() == v1::STANDING_JOINING && count > 0) --count;
  }
  if (count == 0) return request;
  const auto add_to_least = [](std::map<uint32_t, uint32_t>& counts) {
    const auto least = std::ranges::min_element(counts, {}, [](auto in) { return in.second; });
    ++least->second;
    return least->first;
  };
  return pod.free_addresses(count).map([&](const std::vector<std::string>& addresses) {
    for (const std::string& address : addresses) {
      auto& newcomer = *newcomers.Add();
      newcomer.set_address(address);
      newcomer.set_rack(add_to_least(in_rack));
      newcomer.set_zone(add_to_least(new_in_zone));
    }
    return request;
  });
}

std::optional<v1::ChangeRequest::Newcomer> newcomer_at(const std::string& place) {
  const size_t at = place.rfind('@');
  if (at == place.npos) return std::nullopt;
  std::map<std::string, uint32_t> numbers;
  for (const auto part : absl::StrSplit("rack=" + place.substr(at + 1), ',')) {
    const std::pair<std::string, std::string> named = absl::StrSplit(part, absl::MaxSplits('=', 1));
    if (numbers.contains(named.first) || !absl::SimpleAtoi(named.second, &numbers[named.first])) {
      return std::nullopt;
    }
  }
  v1::ChangeRequest::Newcomer newcomer;
  newcomer.set_address(place.substr(0, at));
  newcomer.set_rack(numbers.extract("rack").mapped());
  if (const auto zone = numbers.extract("zone")) newcomer.set_zone(zone.mapped());
  if (const auto weight = numbers.extract("weight")) newcomer.set_weight(weight.mapped());
  return numbers.empty() ? std::optional(newcomer) : std::nullopt;
}

Result<std::string> add_locally(Changing& changing, uint32_t count) {
  auto pod = open_to_start_server(changing);
  if (!pod) return tl::unexpected(pod.error());
  const auto before = changing.status();
  if (!before) return tl::unexpected(before.error());
  return local_newcomers(*pod, *before, count)
      .and_then([&](const v1::ChangeRequest& request) { return changing.decide(request); })
      .and_then(map_in)
      .and_then([&](const pod::PodMap& map) {
        return pod->bring_in(map)
            .and_then([&] { return changing.await_rest(map.version); })
            .map([&](const Status& after) {
              return fmt::format("Added {}. {}", name_all("server", joining_in(map)),
                                 moves_between(*before, after));
            });
      });
}

Result<std::string> replace_locally(Changing& changing, const Replacement& wanted,
                                    v1::ChangeRequest request) {
  const uint32_t id = wanted.id;
  auto pod = open_to_start_server(changing);
  if (!pod) return tl::unexpected(pod.error());
  request.mutable_replace()->set_only_prepare(true);
  const auto map = decide_at_risk(changing, request, wanted.risk).and_then(map_in);
  request.mutable_replace()->set_only_prepare(false);
  if (!map) return tl::unexpected(map.error());
  const bool serving = map->standing_of(ServerId(id)) == pod::Standing::kServing;

  StatusLag lag;
  const auto lacking = [&](const Status& status) -> std::string {
    // A status may lag, so only that of a leader who has sealed well after the swap counts.
    const std::optional<uint64_t> since = lag.first_epoch_past(status, {&id, 1});
    if (!status.servers(id).memory_up()) return fmt::format("memory {} is down", id);
    if (status.servers(id).awaits_swap()) return fmt::format("process {} has yet to start", id);
    for (const Status::Group& group : status.groups()) {
      if (!std::ranges::count(group.memories(), id)) continue;
      if (since && group.settled_epoch() >= *since && std::ranges::count(group.filled(), id))
        continue;
      return fmt::format("memory {} lacks some of group {}", id, group.id());
    }
    return {};
  };
  // During the drain a group may have lost a memory, or a set have gained the server. So the pod is
  // asked again.
  return (serving ? drain(changing, {id}, {.force = true, .keep_memory_ms = 0}) : "")
      .and_then([&](const auto&) { return decide_at_risk(changing, request, wanted.risk); })
      .map_error([&](const std::string& error) {
        return serving ? fmt::format(
                             "{}. It may be drained by now: `tenure server undrain {}` "
                             "undoes that",
                             error, id)
                       : error;
      })
      .and_then(map_in)
      .and_then([&](const pod::PodMap& decided) {
        return pod->replace(ServerId(id), decided).and_then([&] {
          return changing.await(decided.version, lacking);
        });
      })
      .and_then(
          [&](const Status&) { return serving ? undrain_and_await(changing, {id}, {id}) : ""; })
      .map([&](const auto&) {
        return fmt::format("Replaced server {}. Its memory is refilled{}.", id,
                           serving ? "" : ", and it stays drained");
      });
}

Result<std::string> replace_as_aimed(Changing& changing, const Replacement& wanted,
                                     const Folders& folders) {
  v1::ChangeRequest request;
  request.mutable_replace()->set_server(wanted.id);
  request.mutable_replace()->set_address(wanted.address);
  request.mutable_replace()->set_force(wanted.risk.force || wanted.risk.is_disk_lost);
  request.mutable_replace()->set_keeps_data(wanted.keeps_data);
  if (LocalPod::is_in(changing.target.dir) && wanted.address.empty()) {
    return replace_locally(changing, wanted, request);
  }
  const auto authority = prepare(changing, folders, wanted.id);
  if (!authority) return tl::unexpected(authority.error());
  return decide_at_risk(changing, request, wanted.risk)
      .and_then(map_in)
      .and_then([&](const pod::PodMap& map) {
        return write_folders(changing.target.dir, map, {wanted.id}, folders, *authority);
      });
}

// Empty once no set has a removed server beside another.
std::string what_sets_lack(const Status& status) {
  for (const Status::Group& group : status.groups()) {
    if (!group.has_copy_moves() || group.copy_moves().sets_with_removed() > 0)
      return fmt::format("group {} has yet to take removed servers out of its sets", group.id());
  }
  return {};
}

// It tells how many shards are left, and what they wait for if none has been filled of late.
Result<Status> await_removal(Changing& changing, uint64_t version) {
  constexpr Duration kBetweenReports = 5s;
  Instant report_at = clock_now() + kBetweenReports;
  uint64_t reported = 0;
  bool has_explained = false;
  return changing.await(version, [&](const Status& status) {
    const std::string in_flux = what_is_in_flux(status);
    const uint64_t left = count_unfilled_shards(status);
    if (reported == 0) reported = left;
    if (left > 0 && clock_now() >= report_at) {
      report_at = clock_now() + kBetweenReports;
      const bool is_stalled = std::exchange(reported, left) <= left;
      if (!is_stalled) fmt::print(stderr, "{} shards have yet to get their new copies.\n", left);
      if (is_stalled && !has_explained) fmt::print(stderr, "No progress: {}\n", in_flux);
      has_explained = is_stalled;
    }
    return in_flux.empty() ? what_sets_lack(status) : in_flux;
  });
}

std::string note_on_short_sets(const Status& status) {
  uint64_t count = 0;
  for (const Status::Group& group : status.groups()) count += group.short_sets();
  if (count == 0) return {};
  return fmt::format(
      " {} shards lack copies until their primaries have filled their homes: see `tenure shard "
      "list --short`.",
      count);
}

Result<std::string> remove_as_aimed(Changing& changing, const Ids& ids, Risk risk) {
  v1::ChangeRequest request;
  request.set_force_removal(risk.force || risk.is_disk_lost);
  request.mutable_remove()->mutable_servers()->Add(ids.begin(), ids.end());
  if (LocalPod::is_in(changing.target.dir)) {
    if (const auto pod = open_local_pod(changing); !pod) return tl::unexpected(pod.error());
  }
  const auto before = changing.status();
  if (!before) return tl::unexpected(before.error());
  const auto after = decide_at_risk(changing, request, risk).and_then([&](const auto& decided) {
    return await_removal(changing, decided.map_version());
  });
  if (!after) return tl::unexpected(after.error());
  for (const uint32_t id : ids) {
    if (after->servers(id).standing() == v1::STANDING_REMOVED) continue;
    return fail("server {} stays: somebody has undrained it, which calls its removal off", id);
  }

  const std::string done = fmt::format("Removed {}. {}{}", name_all("server", ids),
                                       moves_between(*before, *after), note_on_short_sets(*after));
  if (!LocalPod::is_in(changing.target.dir))
    return done + " Their daemons can be stopped for good. Keep their disks for some days.";
  return LocalPod::open(changing.target.dir).and_then([&](LocalPod pod) -> Result<std::string> {
    for (const uint32_t id : ids) {
      if (id >= pod.servers().size()) continue;
      if (auto retired = pod.retire(ServerId(id)); !retired) return tl::unexpected(retired.error());
    }
    return done;
  });
}

// Null if none of them answers.
std::unique_ptr<client::Client> client_of_others(Changing& changing, const Ids& leavers) {
  const auto status = changing.status();
  if (!status) return nullptr;
  client::Options options = changing.target.client.options();
  options.servers.clear();
  options.preferred.reset();
  for (const Status::Server& server : status->servers()) {
    if (std::ranges::count(leavers, server.id()) || server.standing() == v1::STANDING_REMOVED)
      continue;
    options.servers.push_back(server.grpc());
  }
  auto others = client::Client::open(std::move(options));
  return others && (*others)->ping() ? *std::move(others) : nullptr;
}

}  // namespace

Result<std::string> add(Changing& changing, const Newcomers& newcomers, const Folders& folders) {
  if (LocalPod::is_in(changing.target.dir) && newcomers.places.empty()) {
    return add_locally(changing, std::max(newcomers.count, 1U));
  }
  changing.bad_input = true;
  if (newcomers.places.empty()) return fail("name each new server as ADDRESS@RACK");
  v1::ChangeRequest request;
  for (const std::string& place : newcomers.places) {
    const auto newcomer = newcomer_at(place);
    if (!newcomer) {
      return fail("write {:?} as ADDRESS@RACK, such as 10.0.3.7@3 or 10.0.3.7@3,zone=1,weight=2",
                  place);
    }
    *request.mutable_add()->add_newcomers() = *newcomer;
  }
  const auto authority = prepare(changing, folders);
  if (!authority) return tl::unexpected(authority.error());
  return changing.decide(request).and_then(map_in).and_then(
      [&](const pod::PodMap& map) -> Result<std::string> {
        if (joining_in(map).empty()) return "They have all joined already.";
        return write_folders(changing.target.dir, map, joining_in(map), folders, *authority);
      });
}

// The process of a server that is removed stops, and could not tell that the removal has ended.
Result<std::string> remove(Changing& changing, const Ids& ids, Risk risk) {
  const auto steps = [&](Changing& aimed) { return remove_as_aimed(aimed, ids, risk); };
  const auto asked = changing.target.client.ping();
  if (!asked) return fail("{}", explain(asked.error()));
  if (!std::ranges::count(ids, asked->server())) return steps(changing);
  const auto others = client_of_others(changing, ids);
  return others ? changing.through(*others, steps) : steps(changing);
}

// The process of a server that is replaced stops as soon as it hears of that, perhaps before it has
// sent the answer from which the new folder is written. Its settings and keys do not count either.
Result<std::string> replace(Changing& changing, const Replacement& wanted, const Folders& folders) {
  const auto steps = [&](Changing& aimed) { return replace_as_aimed(aimed, wanted, folders); };
  const auto asked = changing.target.client.ping();
  if (!asked) return fail("{}", explain(asked.error()));
  if (asked->server() != wanted.id) return steps(changing);
  if (const auto others = client_of_others(changing, {wanted.id})) {
    return changing.through(*others, steps);
  }
  return fail(
      "nothing has changed: server {} cannot be replaced through itself, and no other answers at "
      "its address in the pod map. Start another server's process, or name one with --server",
      wanted.id);
}

}  // namespace tenure::cli
