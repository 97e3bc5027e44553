#include "pod/serving/tenures.h"

#include <algorithm>
#include <utility>

#include "base/planted.h"
#include "base/prefetch.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostEventsOfShard = 3;
// A large server's entries are not in the processor's cache, so several are fetched side by side.
constexpr size_t kFetchedAhead = 8;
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

bool begins_tenure(const TenureNews& gain, const Tenures::Tenure& tenure) {
  return (gain.epoch > tenure.since || planted(Bug::kServeLastNewsWins)) &&
         (!tenure.is_held || gain.is_renewed);
}

void prefetch_whole(const Tenures::Tenure* tenure) {
  constexpr size_t kCacheLine = 64;
  if (!tenure) return;
  const char* const first = reinterpret_cast<const char*>(tenure);
  for (size_t offset = 0; offset < sizeof *tenure; offset += kCacheLine) prefetch(first + offset);
  prefetch(first + sizeof *tenure - 1);
}

// Calls visit(server) once for each that is among the first servers and not among the second. An
// old list may name a server twice.
void for_each_only_in(std::span<const ServerId> servers, std::span<const ServerId> others,
                      auto visit) {
  for (auto next = servers.begin(); next != servers.end(); ++next) {
    if (!std::ranges::count(others, *next) && !std::count(servers.begin(), next, *next))
      visit(*next);
  }
}

}  // namespace

void Tenures::take(std::span<const TenureNews> page, Epoch unsettled, uint64_t map_version) {
  const std::vector<Tenure*> entries = fetch_entries(page);
  for (size_t place = 0; place < page.size(); ++place) {
    if (place + kFetchedAhead < page.size()) prefetch_whole(entries[place + kFetchedAhead]);
    const TenureNews& news = page[place];
    Tenure* const tenure = entries[place];
    if (news.kind == TenureNews::Kind::kLost) {
      lose(news.epoch, *tenure);
      continue;
    }
    const bool is_gain = news.kind == TenureNews::Kind::kGained;
    if (is_gain && begins_tenure(news, *tenure)) {
      gain(news, *tenure, map_version);
    } else if (tenure && tenure->is_held && news.began <= tenure->since) {
      update_homes(*tenure, news.set);
      update_set(news.shard, *tenure, news.set);
    }
  }
  if (std::exchange(unsettled_, unsettled) == unsettled) return;
  absl::erase_if(lost_, [this](uint32_t shard) { return forget_if_over(shard); });
}

// With room for the gains of a rack's death, so that the table need not grow in the middle of it.
std::vector<Tenures::Tenure*> Tenures::fetch_entries(std::span<const TenureNews> page) {
  if (tenures_.empty()) tenures_.reserve(page.size() * 3 / 2);
  std::vector<Tenure*> entries;
  entries.reserve(page.size());
  for (size_t place = 0, fetched = 0; place < page.size(); ++place) {
    while (fetched < std::min(page.size(), place + 2 * kFetchedAhead))
      prefetch(tenures_, page[fetched++].shard);
    const TenureNews& news = page[place];
    entries.push_back(news.kind == TenureNews::Kind::kChanged ? entry_of(news.shard)
                                                              : &make_entry(news.shard));
  }
  return entries;
}

Tenures::Tenure* Tenures::entry_of(uint32_t shard) const {
  const auto found = tenures_.find(shard);
  return found == tenures_.end() ? nullptr : found->second.get();
}

Tenures::Tenure& Tenures::make_entry(uint32_t shard) {
  std::unique_ptr<Tenure>& entry = tenures_[shard];
  if (entry) return *entry;
  if (spare_.empty()) {
    entry = std::make_unique<Tenure>();
  } else {
    entry = std::move(spare_.back());
    spare_.pop_back();
    *entry = {.is_untold = entry->is_untold};
  }
  entry->shard = shard;
  return *entry;
}

void Tenures::gain(const TenureNews& gain, Tenure& tenure, uint64_t map_version) {
  counts_.change(tenure.service, Service::kServed, tenure.since);
  counts_.change(tenure.service, Service::kAwaited, gain.epoch);
  tenure.since = gain.epoch;
  tenure.began_on = map_version;
  tenure.has_fenced = gain.set.born == gain.epoch;
  tenure.is_held = true;
  tenure.checked_in = gain.is_own_copy_whole ? last_out_of_sync_ + 1 : kNoRequest;
  tenure.needs_no_takeover = gain.is_own_copy_whole;
  tenure.skipped_by = last_out_of_sync_;
  tenure.has_new_skip = false;
  replace_set(gain.shard, tenure, gain.set);
  if (!verdicts_.empty()) verdicts_.erase(gain.shard);
  if (!asks_.empty()) asks_.erase(gain.shard);
  note_untold(tenure);
}

void Tenures::lose(Epoch epoch, Tenure& tenure) {
  const uint32_t shard = tenure.shard;
  if (epoch <= tenure.since) return;
  counts_.change(tenure.service, Service::kServed, tenure.since);
  tenure.since = epoch;
  tenure.is_held = false;
  replace_set(shard, tenure, {});
  verdicts_.erase(shard);
  asks_.erase(shard);
  lost_.insert(shard);
  if (tenure.told != Epoch(0)) note_untold(tenure);
}

void Tenures::replace_set(uint32_t shard, Tenure& tenure, const CandidatesAnswer& set) {
  for_each_only_in(set.servers, tenure.set.servers, [&](ServerId added) {
    Copies& copies = copies_[added];
    ++copies.count;
    if (copies.shards.size() >= 2 * tenures_.size()) prune(added, copies.shards);
    copies.shards.push_back(shard);
  });
  for_each_only_in(tenure.set.servers, set.servers, [&](ServerId dropped) {
    const auto copies = copies_.find(dropped);
    if (--copies->second.count == 0) copies_.erase(copies);
  });
  tenure.set = set;
}

void Tenures::prune(ServerId server, std::vector<uint32_t>& shards) const {
  std::ranges::sort(shards);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  for (const uint32_t shard : shards) prefetch(tenures_, shard);
  std::erase_if(shards, [&](uint32_t shard) {
    const Tenure* tenure = entry_of(shard);
    return !tenure || std::ranges::count(tenure->set.servers, server) == 0;
  });
}

bool Tenures::is_any_copy_on(ServerId server, absl::FunctionRef<bool(const Tenure&)> passes) const {
  return has_copy_on(server) && std::ranges::any_of(copies_.at(server).shards, [&](uint32_t shard) {
           const Tenure* tenure = entry_of(shard);
           return tenure && std::ranges::count(tenure->set.servers, server) > 0 && passes(*tenure);
         });
}

void Tenures::list_copies_on(ServerId server, std::vector<uint32_t>& shards) {
  if (!has_copy_on(server)) return;
  std::vector<uint32_t>& listed = copies_.at(server).shards;
  prune(server, listed);
  shards.insert(shards.end(), listed.begin(), listed.end());
}

bool Tenures::forget_if_over(uint32_t shard) {
  const auto found = tenures_.find(shard);
  const Tenure& tenure = *found->second;
  if (tenure.is_held) return true;
  if (tenure.since >= unsettled_ || tenure.told != Epoch(0)) return false;
  spare_.push_back(std::move(found->second));
  tenures_.erase(found);
  return true;
}

const Tenures::Tenure* Tenures::find(uint32_t shard, Epoch token) const {
  const Tenure* tenure = entry_of(shard);
  return tenure && tenure->is_known_to_daemon() && tenure->since == token ? tenure : nullptr;
}

bool Tenures::awaits_takeover(ServerId server) {
  std::vector<uint32_t> shards;
  list_copies_on(server, shards);
  return std::ranges::any_of(shards, [this](uint32_t shard) {
    return at(shard).is_known_to_daemon() && at(shard).checked_in == kNoRequest;
  });
}

void Tenures::note_skipped(uint32_t shard, bool is_refused) {
  Tenure& tenure = *tenures_.at(shard);
  if (std::exchange(tenure.skipped_by, last_out_of_sync_) == last_out_of_sync_) return;
  tenure.has_new_skip = true;
  tenure.is_drop_refused = is_refused;
  note_untold(tenure);
}

void Tenures::note_takeover(uint32_t shard, Epoch token, uint64_t request) {
  Tenure* const tenure = entry_of(shard);
  if (!tenure || !tenure->is_known_to_daemon() || tenure->since != token) return;
  tenure->needs_no_takeover = false;
  tenure->has_fenced = true;
  counts_.change(tenure->service, Service::kServed, token);
  if (tenure->checked_in == kNoRequest) tenure->checked_in = tenure->taken_over_in = request;
}

void Tenures::note_change(uint32_t shard, Epoch token, uint64_t request, uint64_t version) {
  if (!find(shard, token)) return;
  Tenure& tenure = *tenures_.at(shard);
  tenure.needs_no_takeover = false;
  tenure.has_fenced = true;
  if (tenure.service == Service::kAwaited) counts_.change(tenure.service, Service::kServed, token);
  tenure.checked_in =
      tenure.set.version == version ? request : std::max(request, last_out_of_sync_ + 1);
}

void Tenures::take_set(uint32_t shard, Epoch token, CandidatesAnswer set) {
  if (!find(shard, token)) return;
  Tenure& tenure = *tenures_.at(shard);
  set.homes = tenure.set.homes;
  update_set(shard, tenure, set);
}

// A change of homes raises no version, and a primary's own change may have overtaken its page.
void Tenures::update_homes(Tenure& tenure, const CandidatesAnswer& set) {
  if (set.homes == tenure.set.homes || set.born != tenure.set.born) return;
  tenure.set.homes = set.homes;
  tenure.has_new_set = true;
  note_untold(tenure);
}

void Tenures::update_set(uint32_t shard, Tenure& tenure, const CandidatesAnswer& set) {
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
  replace_set(shard, tenure, set);
  tenure.has_new_set = true;
  note_untold(tenure);
}

void Tenures::answer(ServeEvent verdict) {
  const uint32_t shard = verdict.shard;
  if (!find(shard, verdict.token)) return;
  verdicts_[shard] = std::move(verdict);
  note_untold(*tenures_.at(shard));
}

void Tenures::ask_to_release(uint32_t shard, Epoch epoch, ServerId next, Instant now,
                             Duration within) {
  Tenure* const tenure = entry_of(shard);
  if (!tenure || !tenure->is_held || tenure->since > epoch) return;
  Ask& ask = asks_[shard];
  if (ask.is_answered || now < ask.deadline) return;
  ask = {next, now + within};
  note_untold(*tenure);
}

bool Tenures::take_release(uint32_t shard, Epoch token) {
  const auto ask = asks_.find(shard);
  return ask != asks_.end() && find(shard, token) && !std::exchange(ask->second.is_answered, true);
}

void Tenures::tell(std::vector<ServeEvent>& events, uint64_t& numbers, Instant now) {
  while (!untold_.empty() && events.size() + kMostEventsOfShard <= kMostServeEntries) {
    if (untold_.size() > kFetchedAhead) prefetch_whole(untold_[kFetchedAhead]);
    Tenure& tenure = *untold_.front();
    untold_.pop_front();
    tenure.is_untold = false;
    tell_of(tenure.shard, tenure, events, numbers, now);
  }
}

void Tenures::tell_of(uint32_t shard, Tenure& tenure, std::vector<ServeEvent>& events,
                      uint64_t& numbers, Instant now) {
  using enum ServeEvent::Kind;
  const auto add = [&](ServeEvent::Kind kind) -> ServeEvent& {
    ServeEvent& event = events.emplace_back(kind, shard, tenure.told, tenure.set);
    event.number = ++numbers;
    return event;
  };
  if (!tenure.is_held) {
    // The daemon hears nothing of a shard that came and went before it was told.
    if (tenure.told != Epoch(0)) add(kLost);
    tenure.told = {};
  } else if (std::exchange(tenure.told, tenure.since) != tenure.since) {
    add(kGained);
  } else if (const auto verdict = verdicts_.find(shard); verdict != verdicts_.end()) {
    ServeEvent& event = add(verdict->second.kind);
    event.id = verdict->second.id;
    event.reason = verdict->second.reason;
    verdicts_.erase(verdict);
  } else if (tenure.has_new_set) {
    add(kChanged);
  }
  tenure.has_new_set = false;
  if (std::exchange(tenure.has_new_skip, false) && tenure.is_held) {
    ServeEvent& event = add(kSkipped);
    event.id = tenure.skipped_by;
    event.reason = reason_for_skip(tenure);
  }
  if (!tenure.is_held) return;
  const auto ask = asks_.find(shard);
  if (ask == asks_.end() || std::exchange(ask->second.is_told, true)) return;
  ServeEvent& event = add(kRelease);
  event.server = ask->second.next;
  event.within = std::max<Duration>(ask->second.deadline - now, 0ns);
}

}  // namespace tenure::pod
