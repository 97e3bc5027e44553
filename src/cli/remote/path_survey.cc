#include "cli/remote/path_survey.h"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "base/clock.h"
#include "cli/remote/ping.h"
#include "cli/remote/text.h"
#include "client/methods.h"
#include "server/config/secrets.h"

namespace tenure::cli {
namespace {

using Broken = v1::TryPathsResponse::Broken;
// Why paths of one kind fail, by the servers at their near and far ends.
using Failures = std::map<std::pair<uint32_t, uint32_t>, std::string>;
using FailuresByKind = std::map<Broken::Kind, Failures>;

// Each takes two handshakes.
constexpr size_t kMostPaths = size_t{128} * 128;
constexpr Duration kPatienceForTrials = 5s;
// Most of those that seem to be down are, and the rest are often so for want of a path.
constexpr Duration kPatienceForTheDown = 1s;
// A daemon that restarts, or a new address that is spreading, breaks a path for a moment.
constexpr Duration kPauseBeforeSecondTrial = 250ms;

std::vector<uint32_t> running_servers(const v1::StatusResponse& status,
                                      const client::Options& options) {
  std::set<uint32_t> running;
  std::map<uint32_t, std::future<Pinged>> asked;
  for (const auto& server : status.servers()) {
    if (server.standing() == v1::STANDING_REMOVED) continue;
    if (server.process_up()) {
      running.insert(server.id());
    } else {
      asked[server.id()] = std::async(std::launch::async, ping_server, server.grpc(), options,
                                      status.pod_id(), kPatienceForTheDown);
    }
  }
  for (auto& [id, reply] : asked) {
    if (reply.get().map(&v1::PingResponse::server) == id) running.insert(id);
  }
  return {running.begin(), running.end()};
}

std::optional<v1::TryPathsResponse> call_try_paths(const v1::StatusResponse& status,
                                                   const client::Options& options, uint32_t from,
                                                   const std::set<uint32_t>& to) {
  v1::TryPathsRequest request;
  request.mutable_servers()->Add(to.begin(), to.end());
  auto response =
      client::call_once(options, status.servers(from).grpc(), client::method::kTryPaths, request,
                        {.deadline = clock_now() + kPatienceForTrials, .pod_id = status.pod_id()});
  return response ? std::optional(*std::move(response)) : std::nullopt;
}

// A path is not to blame if the process at its far end gives no answer here, or gets none from its
// own memory host. So each far end must be among those that try, and try itself.
FailuresByKind try_all(const v1::StatusResponse& status, const client::Options& options,
                       const Paths& paths) {
  std::map<uint32_t, std::future<std::optional<v1::TryPathsResponse>>> asked;
  for (const auto& [from, to] : paths) {
    asked[from] = std::async(std::launch::async, call_try_paths, std::cref(status),
                             std::cref(options), from, std::cref(to));
  }
  std::set<uint32_t> answered;
  FailuresByKind all;
  for (auto& [from, call] : asked) {
    const auto reply = call.get();
    if (!reply) continue;
    answered.insert(from);
    for (const Broken& path : reply->broken()) all[path.kind()][{from, path.server()}] = path.why();
  }
  FailuresByKind blamed;
  for (const auto& [kind, failures] : all) {
    for (const auto& [ends, why] : failures) {
      const uint32_t to = ends.second;
      if (answered.contains(to) && !failures.contains({to, to})) blamed[kind][ends] = why;
    }
  }
  return blamed;
}

// What fails, and the remedy.
std::pair<const char*, const char*> words_for(Broken::Kind kind) {
  constexpr const char* kOpen =
      "Failovers need these paths. Let that port through between all servers, both ways, and check "
      "their routes, "
      "their names and `listen`: see Ports in docs/deploy.md.";
  switch (kind) {
    case Broken::MESSAGES:
      return {"TCP to the process", kOpen};
    case Broken::MEMORY:
      return {"TCP to the memory host", kOpen};
    case Broken::DATAGRAMS:
      return {"UDP", kOpen};
    default:
      return {"large UDP datagrams",
              "Small ones get through. Let IP fragments through too, and give no machine a larger "
              "MTU than the switches have."};
  }
}

// One server's firewall breaks its paths to all the others, which should not be named for that. So
// this takes those that are in the most failures, until every failure has an end among them.
std::vector<uint32_t> suspects_of(Failures failures) {
  std::set<uint32_t> suspects;
  while (!failures.empty()) {
    std::map<uint32_t, int> counts;
    int most = 0;
    for (const auto& [ends, why] : failures)
      most = std::max({most, ++counts[ends.first], ++counts[ends.second]});
    for (const auto& [server, count] : counts) {
      if (count == most) suspects.insert(server);
    }
    std::erase_if(failures, [&](const auto& failure) {
      return suspects.contains(failure.first.first) || suspects.contains(failure.first.second);
    });
  }
  return {suspects.begin(), suspects.end()};
}

Finding describe_paths(Broken::Kind kind, const Failures& failures) {
  const auto [traffic, remedy] = words_for(kind);
  const auto& [ends, why] = *failures.begin();
  return {Finding::Severity::kWarning,
          fmt::format(
              "{}: {} for {}, such as from server {} to {} ({})",
              name_all("server", suspects_of(failures)),
              failures.size() == 1 ? "a path fails" : fmt::format("{} paths fail", failures.size()),
              traffic, ends.first, ends.second, why),
          remedy};
}

}  // namespace

Paths paths_to_try(const v1::StatusResponse& status, const std::vector<uint32_t>& running) {
  const size_t count = running.size();
  const uint64_t shift = server::random_id();
  Paths paths;
  for (size_t place = 0; place < count; ++place) {
    std::set<uint32_t>& to = paths[running[place]];
    for (const uint32_t other : running) {
      if (status.servers(other).cell() == status.servers(running[place]).cell()) to.insert(other);
    }
    const size_t each = std::min(count, kMostPaths / count);
    for (size_t i = 0; i < each; ++i)
      to.insert(running[(place + shift % count + i * count / each) % count]);
  }
  return paths;
}

std::vector<uint32_t> find_waiting_processes(const v1::StatusResponse& status,
                                             const client::Options& options) {
  std::set<uint32_t> down;
  std::optional<uint32_t> asked;
  for (const auto& server : status.servers()) {
    if (server.standing() == v1::STANDING_REMOVED) continue;
    if (server.process_up()) asked = server.id();
    if (!server.process_up()) down.insert(server.id());
  }
  if (!asked || down.empty()) return {};
  std::vector<uint32_t> waiting;
  const auto tried = call_try_paths(status, options, *asked, down).value_or(v1::TryPathsResponse());
  for (const Broken& path : tried.broken()) {
    if (path.kind() == Broken::MESSAGES && path.protocol() != 0) waiting.push_back(path.server());
  }
  std::ranges::sort(waiting);
  return waiting;
}

std::vector<Finding> survey_paths(const v1::StatusResponse& status,
                                  const client::Options& options) {
  Paths doubtful;
  for (const auto& [kind, failures] :
       try_all(status, options, paths_to_try(status, running_servers(status, options)))) {
    for (const auto& [ends, why] : failures) {
      doubtful[ends.first].insert(ends.second);
      doubtful[ends.second].insert(ends.second);
    }
  }
  if (doubtful.empty()) return {};
  std::this_thread::sleep_for(kPauseBeforeSecondTrial);
  std::vector<Finding> findings;
  for (const auto& [kind, failures] : try_all(status, options, doubtful))
    findings.push_back(describe_paths(kind, failures));
  return findings;
}

}  // namespace tenure::cli
