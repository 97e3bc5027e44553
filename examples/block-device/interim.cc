#include "interim.h"

#include <algorithm>
#include <thread>

#include "primary.h"
#include "sets.h"

namespace block {
namespace {

using namespace std::chrono_literals;
namespace v1 = tenure::v1;

constexpr auto kLongestCall = 2s;
constexpr auto kFollowPause = 500ms;
constexpr std::chrono::steady_clock::duration kLongestPause = 2s;

}  // namespace

void Interim::run() {
  // It has a thread of its own, since one group that is down holds each of its calls up.
  std::thread([this] {
    for (;; std::this_thread::sleep_for(kFollowPause)) follow_sets();
  }).detach();
  while (true) {
    send(tenures_.await_interim_changes(Primary::kTendPause));
    adopt_orphans();
  }
}

// No stream tells an interim primary that an operator has changed its set. Nor does one whose
// process is dead or hangs tell of a deletion, after which no successor comes to fence the copies.
void Interim::follow_sets() const {
  v1::GetCandidatesRequest get;
  get.set_partial(true);
  for (const auto& [volume, copy] : copies_) {
    if (tenures_.of(volume).token != 0) get.add_shards(volume);
  }
  if (get.shards().empty()) return;
  const auto sets = pod_.candidates(get, kLongestCall);
  for (int i = 0; sets && i < get.shards_size(); ++i) {
    const Tenures::Tenure tenure = tenures_.of(get.shards(i));
    const tenure_set set = to_set(sets->candidates(i));
    const bool is_deleted = sets->candidates(i).vacant() || set.born != tenure.set.born;
    if (set.version <= tenure.set.version) continue;
    if (is_deleted) {
      tenures_.take_interim({.kind = TENURE_LOST, .shard = get.shards(i), .token = tenure.token});
    } else {
      tenures_.end_interim_if_overtaken(get.shards(i), set.version);
    }
  }
}

// The last primary goes first, since the others may merely be cut off from it. Then come the homes,
// in their order, and a round later one that has passed the volume on. A rival that has fenced this
// copy gets time to finish, but less than lies between its turns, since it may keep failing.
bool Interim::takes_turn(uint32_t volume) {
  const Tenures::Tenure tenure = tenures_.of(volume);
  Turn& turn = turns_[volume];
  turn.is_asked_for = tenures_.take_ask_for_interim(volume);
  if (turn.is_asked_for || tenure.is_interim) return turn.is_asked_for;
  const Clock::time_point used_at = copies_.at(volume).used_at();
  if (used_at > turn.taken_at) {
    turn.pause = config_.keepalive_ttl + config_.copy_timeout + 2 * Primary::kTendPause;
  }
  const std::vector<uint32_t>& homes = config_.volumes[volume].homes;
  const auto place = std::ranges::find(homes, server_) - homes.begin();
  const int pauses = tenure.token != 0 ? 1 : tenures_.passed_at(volume) > used_at ? 4 : 2;
  const auto first_at = std::max(std::max(used_at, turn.taken_at) + turn.pause * pauses,
                                 copies_.at(volume).fenced_at() + turn.pause);
  if (Clock::now() < first_at + turn.pause * place / std::ssize(homes)) return false;
  turn = {.taken_at = Clock::now(),
          .pause = std::max(turn.pause, std::min(2 * turn.pause, kLongestPause))};
  return true;
}

void Interim::adopt_orphans() {
  v1::ReadRequest read;
  read.set_early(true);
  for (const auto& [volume, copy] : copies_) {
    if (takes_turn(volume)) read.add_shards(volume);
  }
  if (read.shards().empty()) return;
  const auto owners = pod_.read(read, kLongestCall);
  if (!owners) return;

  v1::GetCandidatesRequest get;
  get.set_partial(true);
  std::vector<uint64_t> tokens;
  for (int i = 0; i < read.shards_size(); ++i) {
    if (owners->outcomes(i) != v1::OUTCOME_DECIDED || owners->primaries(i) >= 0) continue;
    get.add_shards(read.shards(i));
    tokens.push_back(owners->epochs(i));
  }
  if (tokens.empty() || !is_without_process()) return;
  const auto sets = pod_.candidates(get, kLongestCall);
  v1::SetCandidatesRequest claims = empty_request();
  std::vector<tenure_event> gains;
  for (int i = 0; sets && i < get.shards_size(); ++i) {
    const auto& set = sets->candidates(i);
    if (set.in_doubt() || std::ranges::count(set.servers(), server_) == 0) continue;
    // Another may have taken over during these calls.
    const Turn& turn = turns_[get.shards(i)];
    const Copy& copy = copies_.at(get.shards(i));
    if (!turn.is_asked_for && std::max(copy.used_at(), copy.fenced_at()) > turn.taken_at) continue;
    auto& claim = *claims.add_entries();
    claim.set_shard(get.shards(i));
    claim.set_epoch(tokens[i]);
    claim.set_version(set.version());
    claim.set_unchanged(true);
    gains.push_back(
        {.kind = TENURE_GAINED, .shard = get.shards(i), .token = tokens[i], .set = to_set(set)});
  }
  if (gains.empty()) return;
  const auto granted = pod_.set_candidates(claims, kLongestCall);
  for (int i = 0; granted && i < claims.entries_size(); ++i) {
    if (granted->verdicts(i) == v1::SetCandidatesResponse::DECIDED) tenures_.take_interim(gains[i]);
  }
}

v1::SetCandidatesRequest Interim::empty_request() const {
  v1::SetCandidatesRequest request;
  request.set_interim(true);
  request.set_primary(server_);
  request.set_life(life_);
  return request;
}

// A machine that has been replaced has no process either, but the pod has another address for it.
bool Interim::is_without_process() const {
  const auto status = pod_.status(kLongestCall);
  return status && std::ranges::any_of(status->servers(), [&](const auto& server) {
           return server.id() == server_ && !server.process_up() && !server.awaits_swap() &&
                  server.standing() == v1::STANDING_SERVING &&
                  server.grpc() == config_.pod.servers[server_];
         });
}

void Interim::send(const std::vector<tenure_event>& changes) {
  if (changes.empty()) return;
  v1::SetCandidatesRequest request = empty_request();
  for (const tenure_event& change : changes) {
    auto& entry = *request.add_entries();
    entry.set_shard(change.shard);
    entry.set_epoch(change.token);
    entry.set_version(change.set.version - 1);
    entry.mutable_servers()->Assign(change.set.servers, change.set.servers + change.set.count);
  }
  using Response = v1::SetCandidatesResponse;
  const auto response = pod_.set_candidates(request, kLongestCall);
  bool is_any_open = false;
  for (int i = 0; i < request.entries_size(); ++i) {
    const auto verdict = response ? response->verdicts(i) : Response::UNAVAILABLE;
    is_any_open |= verdict == Response::UNAVAILABLE;
    if (verdict == Response::UNAVAILABLE) continue;
    tenure_event answer = changes[i];
    if (verdict != Response::DECIDED) {
      answer.kind = verdict == Response::REFUSED ? TENURE_REFUSED : TENURE_LOST;
      --answer.set.version;
    }
    tenures_.take_interim(answer);
  }
  if (is_any_open) std::this_thread::sleep_for(Primary::kTendPause);
}

}  // namespace block
