#include "pod/serving/tenures.h"

#include <algorithm>
#include <utility>

#include "base/planted.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostEventsOfShard = 3;
constexpr char kNotTakenOver[] = "take the shard over, and then call the server out of sync again";
constexpr char kInDoubt[] =
    "the set is in doubt: compare every copy, and change it with lost_through";
constexpr char kDropRefused[] =
    "a value that was decided at once names that server, or only removed servers would be left. "
    "The "
    "drop is repeated: wait for that epoch, or add a copy on a server that stays";

std::string_view reason_for_skip(const Tenures::Tenure& tenure) {
  if (tenure.set.in_doubt) return kInDoubt;
  return tenure.is_drop_refused ? kDropRefused : kNotTakenOver;
}

}  // namespace

void Tenures::take(std::vector<TenureNews> page, Epoch unsettled, uint64_t map_version) {
  for (TenureNews& news : page) {
    if (tenures_.empty()) tenures_.reserve(news.gained.size());
    for (const TenureNews::Gain& one : news.gained) tenures_.prefetch(one.shard);
    for (TenureNews::Gain& one : news.gained) gain(news.epoch, std::move(one), map_version);
    for (const uint32_t shard : news.lost) lose(news.epoch, shard);
    for (auto& [shard, began, set] : news.sets) {
      const auto found = tenures_.find(shard);
      if (found != tenures_.end() && found->second.is_held && began <= found->second.since)
        update_set(shard, found->second, std::move(set));
    }
  }
  if (std::exchange(unsettled_, unsettled) == unsettled) return;
  absl::erase_if(lost_, [this](uint32_t shard) { return forget_if_over(shard); });
}

void Tenures::gain(Epoch epoch, TenureNews::Gain gain, uint64_t map_version) {
  Tenure& tenure = tenures_[gain.shard];
  if (epoch <= tenure.since && !planted(Bug::kServeLastNewsWins)) return;
  if (tenure.is_held && !gain.is_renewed) return;
  tenure.since = epoch;
  tenure.began_on = map_version;
  tenure.has_fenced = gain.set.born == epoch;
  tenure.was_released_too_soon &= tenure.is_held;
  tenure.is_held = true;
  tenure.checked_in = gain.is_own_copy_whole ? last_out_of_sync_ + 1 : kNoRequest;
  tenure.needs_no_takeover = gain.is_own_copy_whole;
  tenure.skipped_by = last_out_of_sync_;
  tenure.has_new_skip = false;
  replace_set(gain.shard, tenure, std::move(gain.set));
  verdicts_.erase(gain.shard);
  asks_.erase(gain.shard);
  untold_.insert(gain.shard);
}

void Tenures::lose(Epoch epoch, uint32_t shard) {
  Tenure& tenure = tenures_[shard];
  if (epoch <= tenure.since) return;
  tenure.since = epoch;
  tenure.is_held = false;
  replace_set(shard, tenure, {});
  verdicts_.erase(shard);
  asks_.erase(shard);
  lost_.insert(shard);
  if (tenure.told == Epoch(0)) {
    untold_.erase(shard);
  } else {
    untold_.insert(shard);
  }
}

void Tenures::replace_set(uint32_t shard, Tenure& tenure, CandidatesAnswer set) {
  for (const ServerId server : set.servers) {
    if (std::ranges::count(tenure.set.servers, server) > 0) continue;
    std::vector<uint32_t>& shards = copies_[server];
    if (shards.size() >= 2 * tenures_.size()) prune(server, shards);
    shards.push_back(shard);
  }
  tenure.set = std::move(set);
}

void Tenures::prune(ServerId server, std::vector<uint32_t>& shards) const {
  std::ranges::sort(shards);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  for (const uint32_t shard : shards) tenures_.prefetch(shard);
  std::erase_if(shards, [&](uint32_t shard) {
    const auto found = tenures_.find(shard);
    return found == tenures_.end() || std::ranges::count(found->second.set.servers, server) == 0;
  });
}

void Tenures::list_copies_on(ServerId server, std::vector<uint32_t>& shards) {
  std::vector<uint32_t>& listed = copies_[server];
  prune(server, listed);
  shards.insert(shards.end(), listed.begin(), listed.end());
  if (listed.empty()) copies_.erase(server);
}

bool Tenures::forget_if_over(uint32_t shard) {
  const auto found = tenures_.find(shard);
  const Tenure& tenure = found->second;
  if (tenure.is_held) return true;
  if (tenure.since >= unsettled_ || tenure.told != Epoch(0)) return false;
  tenures_.erase(found);
  return true;
}

const Tenures::Tenure* Tenures::find(uint32_t shard, Epoch token) const {
  const auto found = tenures_.find(shard);
  if (found == tenures_.end()) return nullptr;
  const Tenure& tenure = found->second;
  return tenure.is_known_to_daemon() && tenure.since == token ? &tenure : nullptr;
}

bool Tenures::awaits_takeover(ServerId server) {
  std::vector<uint32_t> shards;
  list_copies_on(server, shards);
  return std::ranges::any_of(shards, [this](uint32_t shard) {
    return at(shard).is_known_to_daemon() && at(shard).checked_in == kNoRequest;
  });
}

void Tenures::note_skipped(uint32_t shard, bool is_refused) {
  Tenure& tenure = tenures_.at(shard);
  if (std::exchange(tenure.skipped_by, last_out_of_sync_) == last_out_of_sync_) return;
  tenure.has_new_skip = true;
  tenure.is_drop_refused = is_refused;
  untold_.insert(shard);
}

void Tenures::note_takeover(uint32_t shard, Epoch token, uint64_t request) {
  if (!find(shard, token)) return;
  Tenure& tenure = tenures_.at(shard);
  tenure.needs_no_takeover = false;
  tenure.has_fenced = true;
  if (tenure.checked_in == kNoRequest) tenure.checked_in = tenure.taken_over_in = request;
}

void Tenures::note_change(uint32_t shard, Epoch token, uint64_t request, uint64_t version) {
  if (!find(shard, token)) return;
  Tenure& tenure = tenures_.at(shard);
  tenure.needs_no_takeover = false;
  tenure.has_fenced = true;
  tenure.checked_in =
      tenure.set.version == version ? request : std::max(request, last_out_of_sync_ + 1);
}

void Tenures::take_set(uint32_t shard, Epoch token, CandidatesAnswer set) {
  if (find(shard, token)) update_set(shard, tenures_.at(shard), std::move(set));
}

void Tenures::update_set(uint32_t shard, Tenure& tenure, CandidatesAnswer set) {
  const CandidatesAnswer& old = tenure.set;
  const bool is_same =
      set.version == old.version && set.servers == old.servers && set.in_doubt == old.in_doubt;
  if (is_same || set.version < old.version) return;
  // If the shard has been deleted, its loss is on the way.
  if (set.is_vacant || set.born != old.born) return;
  // Whoever has added a copy, nothing that the daemon has said of it so far still holds.
  const auto is_added = [&](ServerId server) { return !std::ranges::count(old.servers, server); };
  if (tenure.checked_in != kNoRequest && std::ranges::any_of(set.servers, is_added)) {
    tenure.checked_in =
        tenure.needs_no_takeover ? kNoRequest : std::max(tenure.checked_in, last_out_of_sync_ + 1);
  }
  replace_set(shard, tenure, std::move(set));
  tenure.has_new_set = true;
  untold_.insert(shard);
}

void Tenures::answer(ServeEvent verdict) {
  const uint32_t shard = verdict.shard;
  if (!find(shard, verdict.token)) return;
  verdicts_[shard] = std::move(verdict);
  untold_.insert(shard);
}

void Tenures::ask_to_release(uint32_t shard, Epoch epoch, ServerId next, Instant now,
                             Duration within) {
  const auto found = tenures_.find(shard);
  if (found == tenures_.end() || !found->second.is_held || found->second.since > epoch) return;
  Ask& ask = asks_[shard];
  if (ask.is_answered || now < ask.deadline) return;
  ask = {next, now + within};
  untold_.insert(shard);
}

bool Tenures::has_release_due_after(uint32_t shard, Instant time) const {
  const auto ask = asks_.find(shard);
  return ask != asks_.end() && ask->second.deadline > time;
}

bool Tenures::take_release(uint32_t shard, Epoch token, ServerId self) {
  const auto ask = asks_.find(shard);
  if (ask == asks_.end() || !find(shard, token) || std::exchange(ask->second.is_answered, true))
    return false;
  Tenure& tenure = tenures_.at(shard);
  tenure.was_released_too_soon = !tenure.has_fenced && ask->second.next == self;
  return true;
}

bool Tenures::would_release_too_soon(uint32_t shard) const {
  const auto found = tenures_.find(shard);
  return found != tenures_.end() && found->second.was_released_too_soon &&
         !found->second.has_fenced;
}

void Tenures::tell(std::vector<ServeEvent>& events, uint64_t& numbers, Instant now) {
  auto next = untold_.begin();
  for (; next != untold_.end() && events.size() + kMostEventsOfShard <= kMostServeEntries; ++next) {
    tell_of(*next, events, numbers, now);
  }
  untold_.erase(untold_.begin(), next);
}

void Tenures::tell_of(uint32_t shard, std::vector<ServeEvent>& events, uint64_t& numbers,
                      Instant now) {
  using enum ServeEvent::Kind;
  Tenure& tenure = tenures_.at(shard);
  const auto add = [&](ServeEvent event) {
    event.shard = shard;
    event.token = tenure.told;
    event.set = tenure.set;
    event.number = ++numbers;
    events.push_back(std::move(event));
  };
  if (!tenure.is_held) {
    add({kLost});
    tenure.told = {};
  } else if (std::exchange(tenure.told, tenure.since) != tenure.since) {
    add({kGained});
  } else if (auto verdict = verdicts_.extract(shard)) {
    add(std::move(verdict.mapped()));
  } else if (tenure.has_new_set) {
    add({kChanged});
  }
  tenure.has_new_set = false;
  if (std::exchange(tenure.has_new_skip, false) && tenure.is_held)
    add({.kind = kSkipped, .id = tenure.skipped_by, .reason = reason_for_skip(tenure)});
  const auto ask = asks_.find(shard);
  if (ask == asks_.end() || std::exchange(ask->second.is_told, true)) return;
  const Duration left = std::max<Duration>(ask->second.deadline - now, 0ns);
  add({.kind = kRelease, .server = ask->second.next, .within = left});
}

}  // namespace tenure::pod
