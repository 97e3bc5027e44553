#include "pod/serving/tenures.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostEventsOfShard = 3;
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

}  // namespace

// With room for the gains of a rack's death, so that the index need not grow in the middle of it.
void Tenures::expect(size_t entries) {
  if (rows_.empty()) rows_.reserve(entries * 3 / 2);
}

void Tenures::take(std::span<const TenureNews> entries, uint64_t map_version) {
  std::array<Tenure*, TenureShareReader::kEntriesAtOnce> rows;
  TENURE_CHECK(entries.size() <= rows.size());
  for (const TenureNews& news : entries) rows_.prefetch(news.shard);
  for (size_t place = 0; place < entries.size(); ++place) {
    const TenureNews& news = entries[place];
    rows[place] = news.kind == TenureNews::Kind::kChanged ? rows_.find(news.shard)
                                                          : &rows_.find_or_add(news.shard);
    rows_.prefetch_row(rows[place]);
  }
  for (size_t place = 0; place < entries.size(); ++place) {
    const TenureNews& news = entries[place];
    Tenure* const tenure = rows[place];
    if (news.kind == TenureNews::Kind::kLost) {
      lose(news.epoch, *tenure);
    } else if (news.kind == TenureNews::Kind::kGained && begins_tenure(news, *tenure)) {
      gain(news, *tenure, map_version);
    } else if (tenure && tenure->is_held && news.began <= tenure->since) {
      // A change of homes raises no version, and a primary's own change may have overtaken its
      // page.
      if (news.set.born == tenure->set.born && put_homes(*tenure, news)) {
        tenure->has_new_set = true;
        note_untold(*tenure);
      }
      update_set(*tenure, news.set);
    }
  }
}

void Tenures::note_unsettled(Epoch epoch) {
  if (std::exchange(unsettled_, epoch) == epoch) return;
  absl::erase_if(lost_, [this](uint32_t shard) { return forget_if_over(shard); });
}

Tenure& Tenures::row_of(uint32_t shard) const {
  Tenure* const tenure = rows_.find(shard);
  TENURE_CHECK(tenure != nullptr);
  return *tenure;
}

void Tenures::gain(const TenureNews& gain, Tenure& tenure, uint64_t map_version) {
  counts_.change(tenure.service, Service::kServed, tenure.since);
  counts_.change(tenure.service, Service::kAwaited, gain.epoch);
  tenure.since = gain.epoch;
  tenure.began_on = map_version;
  tenure.has_fenced = gain.set.born == gain.epoch;
  tenure.is_held = true;
  tenure.checked_in = gain.is_own_copy_whole ? last_out_of_sync_ + 1 : kNoRequest;
  tenure.needs_no_takeover = tenure.is_in_first_run = gain.is_own_copy_whole;
  tenure.gained_at = tenure.served_at = now_;
  ++changes_;
  tenure.skipped_by = last_out_of_sync_;
  tenure.has_new_skip = false;
  replace_set(tenure, gain.set);
  put_homes(tenure, gain);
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
  replace_set(tenure, {});
  tenure.set.homes.clear();
  tenure.has_drawn_homes = false;
  verdicts_.erase(shard);
  asks_.erase(shard);
  lost_.insert(shard);
  if (tenure.told != Epoch(0)) note_untold(tenure);
}

void Tenures::replace_set(Tenure& tenure, const CandidatesAnswer& set) {
  rows_.put_servers(tenure, set.servers);
  CandidatesAnswer& own = tenure.set;
  own.version = set.version;
  own.lost_through = set.lost_through;
  own.in_doubt = set.in_doubt;
  own.born = set.born;
  own.is_new = set.is_new;
}

bool Tenures::put_homes(Tenure& tenure, const TenureNews& news) {
  if (std::exchange(tenure.has_drawn_homes, news.has_drawn_homes) && news.has_drawn_homes)
    return false;
  const auto put = [&homes = tenure.set.homes](std::span<const ServerId> servers) {
    if (std::ranges::equal(homes, servers)) return false;
    homes.clear();
    for (const ServerId server : servers) homes.push_back(server);
    return true;
  };
  if (news.has_drawn_homes && news.set.homes.empty()) return put(draw_.of(news.shard));
  return put(news.set.homes);
}

bool Tenures::is_any_copy_on(ServerId server, absl::FunctionRef<bool(const Tenure&)> passes) const {
  return rows_.find_copy_on(server, passes) != nullptr;
}

void Tenures::list_copies_on(ServerId server, std::vector<uint32_t>& shards) const {
  rows_.find_copy_on(server, [&](const Tenure& tenure) {
    shards.push_back(tenure.shard);
    return false;
  });
}

bool Tenures::forget_if_over(uint32_t shard) {
  const Tenure& tenure = row_of(shard);
  if (tenure.is_held) return true;
  if (tenure.since >= unsettled_ || tenure.told != Epoch(0)) return false;
  rows_.erase(tenure);
  return true;
}

const Tenures::Tenure* Tenures::find(uint32_t shard, Epoch token) const {
  const Tenure* tenure = rows_.find(shard);
  return tenure && tenure->is_known_to_daemon() && tenure->since == token ? tenure : nullptr;
}

bool Tenures::awaits_takeover(ServerId server) const {
  return is_any_copy_on(server, [](const Tenure& tenure) {
    return tenure.is_known_to_daemon() && tenure.checked_in == kNoRequest;
  });
}

void Tenures::note_skipped(uint32_t shard, bool is_refused) {
  Tenure& tenure = row_of(shard);
  if (std::exchange(tenure.skipped_by, last_out_of_sync_) == last_out_of_sync_) return;
  tenure.has_new_skip = true;
  tenure.is_drop_refused = is_refused;
  note_untold(tenure);
}

void Tenures::note_request(uint32_t shard, Epoch token) {
  Tenure* const tenure = rows_.find(shard);
  if (tenure && tenure->since == token && tenure->service == Service::kAwaited)
    tenure->served_at = now_;
}

void Tenures::note_takeover(uint32_t shard, Epoch token, uint64_t request) {
  Tenure* const tenure = rows_.find(shard);
  if (!tenure || !tenure->is_known_to_daemon() || tenure->since != token) return;
  tenure->needs_no_takeover = false;
  tenure->has_fenced = true;
  if (tenure->service == Service::kAwaited) tenure->served_at = now_;
  changes_ += uint64_t{tenure->service != Service::kServed};
  counts_.change(tenure->service, Service::kServed, token);
  if (tenure->checked_in == kNoRequest) tenure->checked_in = tenure->taken_over_in = request;
}

void Tenures::note_change(uint32_t shard, Epoch token, uint64_t request, uint64_t version) {
  if (!find(shard, token)) return;
  Tenure& tenure = row_of(shard);
  tenure.needs_no_takeover = false;
  tenure.has_fenced = true;
  changes_ += uint64_t{tenure.service == Service::kAwaited};
  if (tenure.service == Service::kAwaited) counts_.change(tenure.service, Service::kServed, token);
  tenure.checked_in =
      tenure.set.version == version ? request : std::max(request, last_out_of_sync_ + 1);
}

void Tenures::take_set(uint32_t shard, Epoch token, const CandidatesAnswer& set) {
  if (find(shard, token)) update_set(row_of(shard), set);
}

void Tenures::update_set(Tenure& tenure, const CandidatesAnswer& set) {
  const CandidatesAnswer& old = tenure.set;
  const bool is_same =
      set.version == old.version && set.servers == old.servers && set.in_doubt == old.in_doubt;
  if (is_same || set.version < old.version) return;
  // If the shard has been deleted, its loss is on the way.
  if (set.is_vacant || set.born != old.born) return;
  // Whoever has added a copy, nothing that the daemon has said of it so far still holds.
  const auto is_added = [&](ServerId server) { return !std::ranges::count(old.servers, server); };
  const bool adds = std::ranges::any_of(set.servers, is_added);
  changes_ += uint64_t{adds};
  if (adds && tenure.checked_in != kNoRequest) {
    tenure.checked_in =
        tenure.needs_no_takeover ? kNoRequest : std::max(tenure.checked_in, last_out_of_sync_ + 1);
  }
  replace_set(tenure, set);
  tenure.has_new_set = true;
  note_untold(tenure);
}

void Tenures::answer(const ServeEvent& verdict) {
  const uint32_t shard = verdict.shard;
  if (!find(shard, verdict.token)) return;
  verdicts_[shard] = {verdict.kind, verdict.id, verdict.reason};
  note_untold(row_of(shard));
}

void Tenures::ask_to_release(uint32_t shard, Epoch epoch, ServerId next, Instant now,
                             Duration within) {
  Tenure* const tenure = rows_.find(shard);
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

void Tenures::tell(ServeEvents& events, Instant now) {
  while (!untold_.empty() && events.size() + kMostEventsOfShard <= kMostServeEntries) {
    if (untold_.size() > kFetchedAhead) rows_.prefetch_row(untold_[kFetchedAhead]);
    Tenure& tenure = *untold_.front();
    untold_.pop_front();
    tenure.is_untold = false;
    tell_of(tenure, events, now);
  }
}

void Tenures::tell_of(Tenure& tenure, ServeEvents& events, Instant now) {
  using enum ServeEvent::Kind;
  const uint32_t shard = tenure.shard;
  const auto add = [&](ServeEvent::Kind kind, const ServeDetails& details = {}) {
    events.add(kind, shard, tenure.told, tenure.set, details);
  };
  if (!tenure.is_held) {
    // The daemon hears nothing of a shard that came and went before it was told.
    if (tenure.told != Epoch(0)) add(kLost);
    tenure.told = {};
  } else if (std::exchange(tenure.told, tenure.since) != tenure.since) {
    add(kGained);
  } else if (const auto verdict = verdicts_.empty() ? verdicts_.end() : verdicts_.find(shard);
             verdict != verdicts_.end()) {
    add(verdict->second.kind, {.id = verdict->second.id, .reason = verdict->second.reason});
    verdicts_.erase(verdict);
  } else if (tenure.has_new_set) {
    add(kChanged);
  }
  tenure.has_new_set = false;
  if (std::exchange(tenure.has_new_skip, false) && tenure.is_held)
    add(kSkipped, {.id = tenure.skipped_by, .reason = reason_for_skip(tenure)});
  if (!tenure.is_held || asks_.empty()) return;
  const auto ask = asks_.find(shard);
  if (ask == asks_.end() || std::exchange(ask->second.is_told, true)) return;
  add(kRelease,
      {.server = ask->second.next, .within = std::max<Duration>(ask->second.deadline - now, 0ns)});
}

}  // namespace tenure::pod
