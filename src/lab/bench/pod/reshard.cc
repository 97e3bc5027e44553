#include "lab/bench/pod/reshard.h"

#include <algorithm>
#include <future>

#include "client/primaries.h"
#include "lab/bench/sleep.h"

namespace tenure::bench {
namespace {

constexpr Duration kAskAgainAfter = 20ms;
constexpr Duration kTimeToBeginRun = 10s;
// A change goes to its primary's own process, which may have died. The next round asks its heir.
constexpr Duration kTimeToSet = 1s;

// Any client of this program then acts in those runs, which go on without their tables.
Result<> begin_runs_of(client::Client& client, const std::vector<int32_t>& servers) {
  std::vector<client::Reply<std::unique_ptr<client::Primaries>>> tables;
  tables.reserve(servers.size());
  for (const int32_t id : servers)
    tables.push_back(client::Primaries::follow(client, {.primary = id}));
  for (const auto& table : tables) {
    const auto begun =
        table.and_then([](const auto& own) { return own->wait_for(1, kTimeToBeginRun); });
    if (!begun) return fail("a run could not begin: {}", begun.error().error_message());
  }
  return {};
}

v1::ChangeRequest request_for(uint32_t total, const Reshard& reshard) {
  v1::ChangeRequest request;
  request.mutable_shards()->set_total(total);
  for (const auto& [shard, servers] : reshard.candidates) {
    auto& choice = *request.mutable_shards()->add_candidates();
    choice.set_shard(shard);
    choice.mutable_servers()->Add(servers.begin(), servers.end());
  }
  return request;
}

// An epoch from which every group seals by this map. 0 until there is one.
Epoch in_force_from(const v1::StatusResponse& status, uint64_t version) {
  Epoch from;
  for (const auto& group : status.groups()) {
    if (group.map_version() < version) return {};
    from = std::max(from, Epoch(group.settled_epoch()));
  }
  return from;
}

// Nobody else changes these sets. So if one has version 1, an earlier primary's try was decided,
// and its answer was lost.
bool is_changed(const v1::SetCandidatesResponse& answers, int entry) {
  return answers.verdicts(entry) == v1::SetCandidatesResponse::DECIDED ||
         (answers.verdicts(entry) == v1::SetCandidatesResponse::CONFLICT &&
          answers.versions(entry) == 1);
}

// Each primary that a read shows sets its shards' lists. Yields those that are not decided yet.
std::vector<uint32_t> set_as_primaries(client::Client& client, const Reshard& reshard,
                                       const std::vector<uint32_t>& shards) {
  v1::ReadRequest read;
  read.set_early(true);
  read.mutable_shards()->Add(shards.begin(), shards.end());
  const auto values = client.read(read);
  if (!values) return shards;

  std::vector<uint32_t> left;
  std::map<int32_t, v1::SetCandidatesRequest> requests;
  for (int i = 0; i < read.shards_size(); ++i) {
    if (values->outcomes(i) != v1::OUTCOME_DECIDED || values->primaries(i) < 0) {
      left.push_back(shards[i]);
      continue;
    }
    auto& entry = *requests[values->primaries(i)].add_entries();
    entry.set_shard(shards[i]);
    entry.set_epoch(values->epochs(i));
    for (const uint16_t server : reshard.candidates.at(shards[i])) entry.add_servers(server);
  }
  // Real primaries do not wait for each other.
  using Reply = client::Reply<v1::SetCandidatesResponse>;
  std::map<int32_t, std::future<Reply>> replies;
  for (auto& [primary, request] : requests) {
    request.set_primary(primary);
    const auto reply = std::make_shared<std::promise<Reply>>();
    replies[primary] = reply->get_future();
    client.set_candidates(
        request, [reply](Reply answers) { reply->set_value(std::move(answers)); }, kTimeToSet);
  }
  for (const auto& [primary, request] : requests) {
    const Reply answers = replies[primary].get();
    // Its process has lost its list of runs, or was down when they began.
    const grpc::StatusCode code = answers ? grpc::OK : answers.error().error_code();
    if (code == grpc::DATA_LOSS || code == grpc::INVALID_ARGUMENT)
      std::ignore = begin_runs_of(client, {primary});
    for (int i = 0; i < request.entries_size(); ++i) {
      if (!answers || !is_changed(*answers, i)) left.push_back(request.entries(i).shard());
    }
  }
  return left;
}

constexpr size_t kShardsInRound = 1 << 16;

// By the leaders' own word. A failover from before a change may have decided an epoch that has yet
// to settle, and no watcher need hear of it.
std::optional<Epoch> furthest_in_force(client::Client& client, const Reshard& reshard) {
  Epoch furthest;
  for (auto next = reshard.candidates.begin(); next != reshard.candidates.end();) {
    v1::ReadRequest read;
    read.set_early(true);
    for (size_t count = 0; count < kShardsInRound && next != reshard.candidates.end(); ++count) {
      read.add_shards((next++)->first);
    }
    const auto values = client.read(read);
    if (!values) return std::nullopt;
    for (int i = 0; i < read.shards_size(); ++i) {
      if (values->outcomes(i) != v1::OUTCOME_DECIDED) return std::nullopt;
      furthest = std::max(furthest, Epoch(values->epochs(i)));
    }
  }
  return furthest;
}

Result<Epoch> reshard_as_primaries(client::Client& client, const Reshard& reshard,
                                   const std::stop_token& stop) {
  std::vector<uint32_t> left;
  for (const auto& [shard, servers] : reshard.candidates) left.push_back(shard);
  do {
    const auto first = left.end() - static_cast<int>(std::min(left.size(), kShardsInRound));
    const std::vector<uint32_t> again = set_as_primaries(client, reshard, {first, left.end()});
    left.erase(first, left.end());
    left.insert(left.begin(), again.begin(), again.end());
    if (!left.empty()) continue;
    if (const auto furthest = furthest_in_force(client, reshard)) return *furthest + 1;
  } while (sleep_until(clock_now() + kAskAgainAfter, stop));
  return fail("the primaries of {} shards could not change their candidates", left.size());
}

}  // namespace

Result<> begin_runs_of_pod(const client::Options& options) {
  const auto client = client::Client::open(options);
  if (!client) return tl::unexpected(client.error());
  const auto pod = (*client)->status();
  if (!pod) return fail("the pod gave no status: {}", pod.error().error_message());
  std::vector<int32_t> servers;
  for (const auto& server : pod->servers()) {
    if (server.process_up()) servers.push_back(static_cast<int32_t>(server.id()));
  }
  return begin_runs_of(**client, servers);
}

Result<Epoch> reshard_pod(const client::Options& options, uint32_t total, const Reshard& reshard,
                          const std::stop_token& stop) {
  const auto client = client::Client::open(options);
  if (!client) return tl::unexpected(client.error());
  if (reshard.by_primaries) return reshard_as_primaries(**client, reshard, stop);
  const v1::ChangeRequest request = request_for(total, reshard);
  std::optional<uint64_t> version;
  std::string trouble;
  do {
    if (version) {
      const Epoch from =
          (*client)
              ->status()
              .map([&](const auto& status) { return in_force_from(status, *version); })
              .value_or(Epoch(0));
      if (from != Epoch(0)) return from;
      trouble = "some group never sealed by the new map";
    } else if (const auto changed = (*client)->change(request); !changed) {
      trouble = changed.error().error_message();
    } else if (changed->verdict() == v1::ChangeResponse::DECIDED) {
      version = changed->map_version();
    } else {
      trouble = changed->reason();
    }
  } while (sleep_until(clock_now() + kAskAgainAfter, stop));
  return fail("the shards could not be changed: {}", trouble);
}

}  // namespace tenure::bench
