#include "proposals.h"

#include <algorithm>

#include "config.h"

namespace block {
namespace {

using namespace std::chrono_literals;
namespace v1 = tenure::v1;
using tenure::client::Client;

constexpr auto kLongestCall = 1s;
constexpr auto kLongestStatus = 5s;
constexpr auto kLongestEpoch = 60s;

std::optional<v1::ProposeRequest> proposal(Client& pod, uint32_t shard, uint32_t server) {
  const auto epoch = pod.coming_epoch(shard, kLongestCall);
  if (!epoch) return std::nullopt;
  v1::ProposeRequest request;
  request.set_epoch(*epoch);
  request.add_shards(shard);
  request.add_primaries(static_cast<int32_t>(server));
  request.add_tags(0);
  return request;
}

}  // namespace

void offer_to_compare(Client& pod, uint32_t shard, uint32_t server) {
  v1::ReadRequest read;
  read.add_shards(shard);
  read.set_early(true);
  const auto now = pod.read(read, kLongestCall);
  if (!now || now->outcomes(0) != v1::OUTCOME_DECIDED || now->primaries(0) >= 0) return;
  v1::GetCandidatesRequest get;
  get.add_shards(shard);
  const auto sets = pod.candidates(get, kLongestCall);
  if (!sets || sets->candidates(0).lost_through() == 0) return;
  auto offer = proposal(pod, shard, server);
  if (!offer || std::ranges::count(sets->candidates(0).servers(), server) == 0) return;
  offer->add_lost_through(sets->candidates(0).lost_through());
  pod.propose(*offer, [](const auto&) {});
}

bool pass_on(Client& pod, uint32_t shard, const std::vector<uint32_t>& servers) {
  const auto status = pod.status(kLongestStatus);
  if (!status) return false;
  const auto next = std::ranges::find_if(servers, [&](uint32_t id) {
    return std::ranges::any_of(status->servers(), [&](const auto& server) {
      return server.id() == id && server.daemon() == v1::DAEMON_ON_TIME &&
             server.standing() == v1::STANDING_SERVING;
    });
  });
  if (next == servers.end()) return true;
  const auto request = proposal(pod, shard, *next);
  if (!request) return false;
  const auto answer = pod.propose(*request, kLongestEpoch);
  return answer && answer->outcomes(0) != v1::OUTCOME_UNAVAILABLE;
}

}  // namespace block
