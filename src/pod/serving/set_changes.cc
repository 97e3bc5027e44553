#include "pod/serving/set_changes.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "ownership/last_copies.h"

namespace tenure::pod {
namespace {

using ownership::SetVerdict;

constexpr char kOtherVersion[] =
    "the set has another version, and a server that was to be added may have missed writes or been "
    "given a blank machine; bring its copy up to date anew before you build a change on this "
    "version";
constexpr char kBlankMachine[] =
    "it adds a server that has been given a blank machine during this tenure; answer the RELEASE, "
    "and bring that copy up to date in the next tenure";
constexpr char kNoSuchServer[] = "the set names a server that this process does not know of";
constexpr char kKeepsNoSets[] =
    "this pod was made with `sets = false`, so only `tenure shards` can change candidates";
constexpr char kRefusedByPod[] =
    "the set is in doubt and the change lacks its lost_through; or it leaves out a server that a "
    "value decided at once names; or it relies on a server that is removed or being replaced";

void merge_copies(SetChanges::Copies& into, const SetChanges::Copies& more) {
  constexpr size_t kMostRequestsOfServer = 256;
  for (const auto& [server, said] : more) {
    absl::btree_set<uint64_t>& ids = into[server];
    ids.insert(said.begin(), said.end());
    while (ids.size() > kMostRequestsOfServer) ids.erase(std::prev(ids.end(), 2));
  }
}

// The first change of a tenure is its takeover, for which writes wait.
bool only_adds_copies(const Tenures::Tenure& tenure, const SetCandidatesCall::Entry& entry) {
  const auto stays = [&](ServerId server) { return std::ranges::count(entry.servers, server) > 0; };
  return tenure.has_fenced && entry.servers.size() > tenure.set.servers.size() &&
         std::ranges::all_of(tenure.set.servers, stays);
}

}  // namespace

SetChanges::~SetChanges() {
  if (call_) services_.splitter.cancel(*call_);
}

void SetChanges::add(uint64_t id, Entry entry) {
  const uint32_t shard = entry.shard;
  const Tenures::Tenure* tenure = tenures_.find(shard, entry.epoch);
  if (!tenure) return;
  if (!only_adds_copies(*tenure, entry)) urgent_.insert(shard);
  const bool names_stranger = std::ranges::any_of(entry.servers, [&](ServerId server) {
    return server.value >= services_.context.layout.servers();
  });
  const auto [change, is_first] = changes_.try_emplace(shard);
  change->second = {.id = id, .entry = std::move(entry), .has_replaced = !is_first};
  if (!services_.context.layout.shape().keeps_sets) {
    conclude(shard, ServeEvent::Kind::kRefused, kKeepsNoSets);
  } else if (names_stranger) {
    conclude(shard, ServeEvent::Kind::kRefused, kNoSuchServer);
  }
}

// A change that is under way may add a server that no set has yet.
void SetChanges::add(const Copies& out_of_sync, Instant died_at) {
  const Context& context = services_.context;
  const bool awaits_view = context.now() < died_at + context.pace.wait_for_excusal;
  if (awaits_view && awaiting_view_.empty()) first_death_ = died_at;
  expects_view_ = false;
  for (const auto& [server, said] : out_of_sync) {
    tenures_.note_out_of_sync(*said.rbegin());
    if (tenures_.has_copy_on(server) || !changes_.empty())
      merge_copies(awaits_view ? awaiting_view_ : out_of_sync_, {{server, said}});
  }
}

// A group that is slow to write its view is short of CPU, and drops would only add to its work. The
// deaths of a mass fault may take several views, so the first does not end the wait.
Instant SetChanges::end_of_wait_for_view() const {
  if (awaiting_view_.empty()) return kNever;
  return expects_view_ ? first_death_ + services_.context.pace.wait_for_excusal : kLongAgo;
}

// By the conditions of docs/protocol.md, as far as this process can tell. A mistake costs only
// time.
bool SetChanges::would_view_shrink_a_set() const {
  const Membership& membership = services_.membership;
  const auto stays = [&](ServerId id) { return !awaiting_view_.contains(id); };
  const auto would_shrink = [&](const Tenures::Tenure& tenure) {
    size_t good = 0;
    for (const ServerId id : tenure.set.servers | std::views::filter(stays)) {
      if (id.value >= services_.context.layout.servers()) return false;
      if (!membership.report_of(id).sign.daemon.keeps_sets) return false;
      good += size_t{!membership.is_dead(id) && services_.context.layout.is_serving(id)};
    }
    return tenure.is_held && !tenure.set.in_doubt && good >= services_.context.tuning.min_copies;
  };
  return std::ranges::any_of(awaiting_view_ | std::views::keys, [&](ServerId dead) {
    return tenures_.is_any_copy_on(dead, would_shrink);
  });
}

Instant SetChanges::due() const {
  if (call_) return kNever;
  const Instant now = services_.context.now();
  Instant due = out_of_sync_.empty() ? std::min(put_off_until_, end_of_wait_for_view()) : now;
  if (!changes_.empty()) due = std::min(due, urgent_.empty() ? next_growth_at_ : now);
  return std::max(rest_ends_, due);
}

Accepted SetChanges::advance(size_t& effort) {
  if (due() > services_.context.now()) return {};
  expects_view_ = expects_view_ || would_view_shrink_a_set();
  if (due() > services_.context.now()) return {};
  // No OutOfSync overtakes an earlier one, or it could leave only the copy that was given up first.
  if (std::min(put_off_until_, end_of_wait_for_view()) <= services_.context.now() ||
      !out_of_sync_.empty()) {
    put_off_until_ = kNever;
    merge_copies(out_of_sync_, std::exchange(awaiting_view_, {}));
    merge_copies(out_of_sync_, std::exchange(put_off_, {}));
  }
  if (!out_of_sync_.empty()) return drop_copies(effort);
  return changes_.empty() ? Accepted() : send_changes(effort);
}

Accepted SetChanges::drop_copies(size_t& effort) {
  const Copies copies = std::exchange(out_of_sync_, {});
  hasten_changes_that_may_add(copies);
  std::vector<Entry> entries = sets_without(copies);
  if (!urgent_.empty()) put_off(copies);
  effort += kWeightOfQuery + entries.size() * kWeightOfList;
  if (!services_.context.layout.shape().keeps_sets) {
    for (const Entry& entry : std::exchange(entries, {})) add(tenures_.last_out_of_sync(), entry);
  }
  if (entries.empty()) return {};
  std::vector<ServerId> servers;
  for (const auto& [server, seen] : copies) servers.push_back(server);
  const auto judged = [this, copies](const Entry& entry, SetVerdict verdict) {
    if (verdict == SetVerdict::kDecided || verdict == SetVerdict::kDeposed) return;
    if (verdict != SetVerdict::kRefused) return merge_copies(out_of_sync_, copies);
    put_off(copies);
    if (tenures_.find(entry.shard, entry.epoch))
      tenures_.note_skipped(entry.shard, /*is_refused=*/true);
    rest();  // The daemon may answer that by asking again at once.
  };
  Accepted accepted =
      send({.entries = std::move(entries), .out_of_sync = std::move(servers)}, judged);
  if (!call_) merge_copies(out_of_sync_, copies);
  return accepted;
}

void SetChanges::hasten_changes_that_may_add(const Copies& copies) {
  const auto is_dropped = [&](ServerId server) { return copies.contains(server); };
  for (const auto& [shard, change] : changes_) {
    if (change.has_replaced || std::ranges::any_of(change.entry.servers, is_dropped))
      urgent_.insert(shard);
  }
}

void SetChanges::put_off(const Copies& copies) {
  merge_copies(put_off_, copies);
  put_off_until_ =
      std::min(put_off_until_, services_.context.now() + services_.context.layout.shape().epoch);
}

// The only good copy of a shard that the daemon had yet to take over may be on that server. Nor can
// the daemon have meant a set that it asked for afterwards.
std::vector<SetChanges::Entry> SetChanges::sets_without(const Copies& copies) {
  std::vector<uint32_t> shards;
  for (const auto& [server, said] : copies) tenures_.list_copies_on(server, shards);
  std::ranges::sort(shards);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  std::vector<Entry> entries;
  entries.reserve(shards.size());
  for (const uint32_t shard : shards) {
    const Tenures::Tenure& tenure = tenures_.at(shard);
    // The request that takes the server out of this set.
    const auto dropped_in = [&](ServerId server) {
      const auto said = copies.find(server);
      if (said == copies.end()) return UINT64_MAX;
      const auto id = said->second.lower_bound(tenure.checked_in);
      return id == said->second.end() ? UINT64_MAX : *id;
    };
    if (!tenure.is_known_to_daemon()) continue;
    if (changes_.contains(shard)) {
      urgent_.insert(shard);
      continue;
    }
    if (tenure.checked_in == Tenures::kNoRequest || tenure.set.in_doubt) {
      tenures_.note_skipped(shard);
      continue;
    }
    // The takeover may have come while a request waited for its turn.
    const auto came_too_soon = [&](ServerId server) {
      const auto said = copies.find(server);
      const uint64_t id = said == copies.end() ? Tenures::kNoRequest : *said->second.rbegin();
      return tenure.skipped_by < id && id < tenure.taken_over_in;
    };
    if (std::ranges::any_of(tenure.set.servers, came_too_soon)) tenures_.note_skipped(shard);
    // Of several requests, only the one that would leave no server is passed over.
    const uint64_t last = dropped_in(std::ranges::max(tenure.set.servers, {}, dropped_in));
    const auto leaves = [&](ServerId server) { return dropped_in(server) < last; };
    if (std::ranges::none_of(tenure.set.servers, leaves)) continue;
    Entry& entry = entries.emplace_back(Entry{shard, tenure.since, tenure.set.version});
    // An old list may name a server twice.
    for (const ServerId server : tenure.set.servers) {
      if (!leaves(server) && !std::ranges::count(entry.servers, server))
        entry.servers.push_back(server);
    }
  }
  return entries;
}

// Until its swap has ended, the pod refuses such a server anyway.
bool SetChanges::adds_blank_machine(const Entry& entry) const {
  const Tenures::Tenure* tenure = tenures_.find(entry.shard, entry.epoch);
  if (!tenure) return false;
  const PodMap& map = services_.context.layout.map();
  std::span<const ServerId> before = tenure->set.servers;
  if (entry.version > tenure->set.version) before = {};
  const auto is_removed = [&](ServerId id) { return map.is_removed(id); };
  return std::ranges::any_of(map.blank_since(tenure->began_on), [&](ServerId server) {
    return !map.awaits_swap(server) &&
           ownership::vouches_for(server, before, entry.servers, is_removed);
  });
}

// A fault overtakes much of a backlog, and the leader has better things to do than to say so.
bool SetChanges::is_overtaken(const Change& change) const {
  const Entry& entry = change.entry;
  const Tenures::Tenure* tenure = tenures_.find(entry.shard, entry.epoch);
  // A change that the pod may have had, now or in an earlier request, may have made that version.
  return tenure && tenure->set.version > entry.version && !change.is_sent && !change.has_replaced &&
         !std::ranges::is_permutation(entry.servers, tenure->set.servers);
}

std::vector<uint32_t> SetChanges::refuse_hopeless(std::vector<uint32_t> shards) {
  const Context& context = services_.context;
  const size_t refused = std::erase_if(shards, [&](uint32_t shard) {
    const Change& change = changes_.at(shard);
    // A daemon may carry a change from one version of the set to the next, but not into a new
    // tenure.
    if (adds_blank_machine(change.entry)) {
      tenures_.ask_to_release(shard, change.entry.epoch, context.self, context.now(),
                              context.pace.release);
      conclude(shard, ServeEvent::Kind::kRefused, kBlankMachine);
      return true;
    }
    if (!is_overtaken(change)) return false;
    conclude(shard, ServeEvent::Kind::kRefused, kOtherVersion);
    return true;
  });
  if (refused > 0) wake_();
  return shards;
}

// Urgent changes go first, but no stream of them starves the growths.
bool SetChanges::is_turn_of_growths() {
  const Context& context = services_.context;
  const bool are_any_waiting = changes_.size() > urgent_.size();
  const bool is_turn =
      are_any_waiting &&
      (urgent_.empty() || growths_passed_over_at_ <= context.now() - context.pace.patience);
  growths_passed_over_at_ =
      is_turn || !are_any_waiting ? kNever : std::min(growths_passed_over_at_, context.now());
  return is_turn;
}

std::vector<uint32_t> SetChanges::shards_to_send(bool are_growths) const {
  if (!are_growths) {
    const auto count = static_cast<ptrdiff_t>(std::min(urgent_.size(), kMostServeEntries));
    return {urgent_.begin(), std::next(urgent_.begin(), count)};
  }
  std::vector<uint32_t> shards;
  for (const auto& [shard, change] : changes_) {
    if (shards.size() == growths_in_call_) break;
    if (!urgent_.contains(shard)) shards.push_back(shard);
  }
  return shards;
}

void SetChanges::pace_growths(size_t sent, bool were_taken) {
  const Context& context = services_.context;
  if (!were_taken) {
    growths_in_call_ = std::max(sent / 2, kFewestGrowthsInCall);
    // Hundreds of processes may be asking, and even to turn them away takes the leader's time.
    const int pauses = sent <= kFewestGrowthsInCall ? kPausesAfterSmallestRefusal : 1;
    next_growth_at_ = context.now() + context.pace.between_growths * pauses;
  } else if (sent == growths_in_call_) {
    growths_in_call_ = std::min(sent * 2, kMostGrowthsInCall);
    next_growth_at_ = context.now();
  }
}

Accepted SetChanges::send_changes(size_t& effort) {
  SetCandidatesCall call{.can_wait = is_turn_of_growths()};
  absl::flat_hash_map<uint32_t, uint64_t> ids;  // By shard.
  std::vector<uint32_t> shards = shards_to_send(call.can_wait);
  effort += shards.size() * kWeightOfList;
  for (const uint32_t shard : refuse_hopeless(std::move(shards))) {
    Change& change = changes_.at(shard);
    call.entries.push_back(change.entry);
    ids[shard] = change.id;
    change.is_sent = true;
  }
  if (call.entries.empty()) return {};
  const Context& context = services_.context;
  if (call.can_wait) next_growth_at_ = context.now() + context.pace.between_growths;
  return send(
      std::move(call), [this, ids = std::move(ids)](const Entry& entry, SetVerdict verdict) {
        if (verdict == SetVerdict::kDecided)
          tenures_.note_change(entry.shard, entry.epoch, ids.at(entry.shard), entry.version + 1);
        const auto change = changes_.find(entry.shard);
        if (change == changes_.end() || !change->second.is_sent) return;
        if (verdict == SetVerdict::kDecided) conclude(entry.shard, ServeEvent::Kind::kDecided);
        if (verdict == SetVerdict::kRefused)
          conclude(entry.shard, ServeEvent::Kind::kRefused, kRefusedByPod);
        if (verdict == SetVerdict::kDeposed) {
          changes_.erase(change);
          urgent_.erase(entry.shard);
        }
        if (verdict == SetVerdict::kConflict)
          conclude(entry.shard, ServeEvent::Kind::kRefused, kOtherVersion);
      });
}

Accepted SetChanges::send(SetCandidatesCall call,
                          std::function<void(const Entry&, SetVerdict)> judged) {
  call.primary = services_.context.self;
  call.modesty = Modesty::kOfWriter;
  call.checked_on = services_.context.layout.map().version;
  auto done = [this, entries = call.entries, can_wait = call.can_wait,
               judged = std::move(judged)](SetAnswers answers) {
    bool is_any_open = false;
    for (size_t place = 0; place < answers.size(); ++place) {
      is_any_open |= answers[place].verdict == SetVerdict::kUnavailable;
      if (answers[place].verdict == SetVerdict::kUnavailable && can_wait) continue;
      take(entries[place], answers[place]);
      judged(entries[place], answers[place].verdict);
    }
    if (can_wait) pace_growths(entries.size(), !is_any_open);
    end_call();
  };
  return begin_call([&](CallId id) {
    return services_.splitter.set_candidates(id, std::move(call), std::move(done));
  });
}

void SetChanges::take(const Entry& entry, const SetAnswer& answer) {
  if (answer.verdict == SetVerdict::kUnavailable) rest();
  if (answer.set) tenures_.take_set(entry.shard, entry.epoch, *answer.set);
  const Tenures::Tenure* tenure = tenures_.find(entry.shard, entry.epoch);
  if (!tenure || answer.verdict != SetVerdict::kDecided) return;
  CandidatesAnswer set = tenure->set;
  set.version = answer.version;
  set.servers = entry.servers;
  set.in_doubt = set.is_new = false;
  tenures_.take_set(entry.shard, entry.epoch, set);
}

void SetChanges::conclude(uint32_t shard, ServeEvent::Kind verdict, std::string_view reason) {
  const auto change = changes_.extract(shard);
  urgent_.erase(shard);
  if (!put_off_.empty()) put_off_until_ = services_.context.now();
  tenures_.answer({.kind = verdict,
                   .shard = shard,
                   .token = change.mapped().entry.epoch,
                   .id = change.mapped().id,
                   .reason = reason});
}

Accepted SetChanges::begin_call(const std::function<Accepted(CallId)>& begin) {
  call_ = services_.call_ids.next();
  Accepted accepted = begin(*call_);
  if (accepted) {
    if (call_) services_.splitter.be_patient(*call_);
    return {};
  }
  call_.reset();
  rest();
  return accepted.error().kind == Rejection::Kind::kInvalid ? accepted : Accepted();
}

void SetChanges::end_call() {
  call_.reset();
  wake_();
}

}  // namespace tenure::pod
