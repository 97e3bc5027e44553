#include "pod/serving/served_run.h"

#include "base/planted.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// In entries, like a leader's.
constexpr size_t kMostChangeEffortInStep = 1 << 16;

}  // namespace

ServedRun::ServedRun(const Services& services) : services_(services) {
  const Confirmer::Services of_confirmer{
      context_,          services.of_sets.membership, services.routes,
      services.router,   services.of_sets.call_ids,   member_runs_,
      next_confirmation_};
  for (GroupId group; group.value < context_.layout.groups(); ++group) {
    groups_.emplace_back(services, of_confirmer, group, [this, group] { stir(group); });
  }
  services.releases.listen([this](const ReleaseAsk& ask) { take(ask); });
}

ServedRun::~ServedRun() {
  services_.watches.cancel(watch_);
  services_.releases.listen({});
}

Accepted ServedRun::begin(uint64_t life) {
  const WatchCall call{.primary = static_cast<int32_t>(context_.self.value), .life = life};
  WatchSink sink;
  sink.lost = [this](GroupId, Epoch) { has_met_loss_ = true; };
  sink.superseded = [this](Rejection why) { failure_ = std::move(why); };
  sink.tenures = [this](GroupId group, ByteView share, Epoch unsettled) {
    take(group, share, unsettled);
  };
  return services_.watches.begin(watch_, call, std::move(sink));
}

ServedRun::Group& ServedRun::stir(GroupId group) {
  changing_.insert(group);
  telling_.insert(group);
  return groups_[group.value];
}

void ServedRun::take(GroupId group, ByteView share, Epoch unsettled) {
  unsettled_ = std::max(unsettled_, unsettled);
  TenureShareReader in(share, context_.layout, group);
  if (in.is_damaged()) return;
  // The log's incarnation is the process's, and 1 more for each run that it knows of.
  const bool is_first_run = (in.witness() != 0 && in.witness() - context_.incarnation <= 1 &&
                             services_.watches.runs().has_only_one()) ||
                            planted(Bug::kServeDropsUnseen);
  Group& own = stir(group);
  own.changes.note_share();
  own.tenures.set_time(context_.now());
  own.tenures.expect(in.entries_expected());
  for (std::span<TenureNews> entries = in.next(); !entries.empty(); entries = in.next()) {
    for (TenureNews& news : entries) {
      if (news.kind == TenureNews::Kind::kGained) services_.of_sets.splitter.note_shard(news.shard);
      news.is_own_copy_whole &= is_first_run;
    }
    own.tenures.take(entries, context_.layout.map().version);
  }
  if (!in.is_damaged()) own.tenures.note_unsettled(unsettled);
}

// The tenures of several entries are fetched into the processor's cache side by side.
void ServedRun::for_each_fetched(auto& entries, auto visit) {
  constexpr size_t kFetchedAtOnce = 32;
  for (std::span rest(entries); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), kFetchedAtOnce));
    for (const auto& entry : some) tenures_of(entry.shard).prefetch_place(entry.shard);
    for (const auto& entry : some) tenures_of(entry.shard).prefetch_tenure(entry.shard);
    for (auto& entry : some) visit(entry);
    rest = rest.subspan(some.size());
  }
}

void ServedRun::take(const ReleaseAsk& ask) {
  for_each_fetched(ask.moves, [&](const ReleaseAsk::Move& move) {
    stir_group_of(move.shard)
        .tenures.ask_to_release(move.shard, move.epoch, move.next, context_.now(), ask.within);
  });
}

void ServedRun::take(ServeRequest request, Instant died_at) {
  if (!request.is_bare()) {
    for (Group& group : groups_) group.tenures.set_time(context_.now());
  }
  for_each_fetched(request.changes, [&](SetCandidatesCall::Entry& change) {
    Group& group = stir_group_of(change.shard);
    group.tenures.note_request(change.shard, change.epoch);
    group.confirmer.note_request(change);
    group.changes.add(request.id, std::move(change));
  });
  for_each_fetched(request.taken_over, [&](ServeRequest::Tenure one) {
    tenures_of(one.shard).note_takeover(one.shard, one.token, request.id);
  });
  for (const auto& [shard, token] : request.resignations) {
    stir_group_of(shard).resignations.add(shard, token);
  }
  takes_shards_over_ |= !request.changes.empty() || !request.taken_over.empty();
  // Such a daemon would wait for ever for sets that never change.
  const auto would_skip = [&](Group& group) {
    return std::ranges::any_of(request.out_of_sync,
                               std::bind_front(&Tenures::awaits_takeover, &group.tenures));
  };
  if (request.predates_taken_over && !takes_shards_over_ &&
      std::ranges::any_of(groups_, would_skip)) {
    failure_ =
        invalid(
            "this run has taken no shard over, so it can drop no copy. Build it with the "
            "present library, and name each shard in `taken_over` once its copies are compared")
            .error();
    return;
  }
  SetChanges::Copies copies;
  for (const ServerId server : request.out_of_sync) {
    if (server.value < context_.layout.servers()) copies[server] = {request.id};
  }
  for (GroupId group; !copies.empty() && group.value < groups_.size(); ++group) {
    if (!groups_[group.value].tenures.empty()) stir(group).changes.add(copies, died_at);
  }
  std::vector<Releases::Tenure> released;
  for_each_fetched(request.releases, [&](ServeRequest::Tenure one) {
    if (stir_group_of(one.shard).tenures.take_release(one.shard, one.token))
      released.push_back({one.shard, one.token});
  });
  if (!released.empty()) services_.releases.release(released);
}

Instant ServedRun::confirm() {
  for (const ServerId server : member_runs_.review()) {
    for (Group& group : groups_) group.confirmer.note_new_run(server);
  }
  Instant due = kNever;
  for (size_t turn = 0, first = first_to_confirm_; turn < groups_.size(); ++turn) {
    const size_t place = (first + turn) % groups_.size();
    const Instant before = next_confirmation_;
    due = std::min(due, groups_[place].confirmer.advance(effort_in_step_));
    if (next_confirmation_ == before) continue;
    first_to_confirm_ = place + 1;
    // It may have asked for releases.
    telling_.emplace(place);
  }
  return due;
}

Instant ServedRun::advance() {
  Instant due = confirm();
  for (auto next = changing_.begin(); next != changing_.end() && !failure_;) {
    if (effort_in_step_ >= kMostChangeEffortInStep) return context_.now();
    SetChanges& changes = groups_[next->value].changes;
    if (const Accepted sound = changes.advance(effort_in_step_); !sound) failure_ = sound.error();
    const Instant group_due =
        std::min(changes.due(), groups_[next->value].resignations.advance(effort_in_step_));
    due = std::min(due, group_due);
    next = group_due == kNever ? changing_.erase(next) : std::next(next);
  }
  return due;
}

void ServedRun::tell(ServeEvents& events) {
  while (!telling_.empty()) {
    auto next = telling_.lower_bound(next_to_tell_);
    if (next == telling_.end()) next = telling_.begin();
    next_to_tell_ = *next + 1;
    Tenures& tenures = groups_[next->value].tenures;
    tenures.tell(events, context_.now());
    if (tenures.has_news()) return;
    telling_.erase(next);
  }
}

}  // namespace tenure::pod
