#include "pod/serving/served_run.h"

#include "base/planted.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// In entries, like a leader's.
constexpr size_t kMostChangeEffortInStep = 1 << 16;

}  // namespace

ServedRun::ServedRun(const Services& services) : services_(services) {
  for (GroupId group; group.value < context_.layout.groups(); ++group) {
    groups_.emplace_back(services, group, [this, group] { stir(group); });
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
  std::optional<TenureShare> read = read_tenures(share, context_.layout, group);
  if (!read) return;
  // The log's incarnation is the process's, and 1 more for each run that it knows of.
  const bool is_first_run = (read->witness != 0 && read->witness - context_.incarnation <= 1 &&
                             services_.watches.runs().has_only_one()) ||
                            planted(Bug::kServeDropsUnseen);
  for (TenureNews& news : read->news) {
    if (news.kind == TenureNews::Kind::kGained) services_.of_sets.splitter.note_shard(news.shard);
    news.is_own_copy_whole &= is_first_run;
  }
  stir(group).changes.note_share();
  stir(group).tenures.take(read->news, unsettled, context_.layout.map().version);
}

void ServedRun::take(const ReleaseAsk& ask) {
  for (const auto& [shard, epoch, next] : ask.moves)
    stir_group_of(shard).tenures.ask_to_release(shard, epoch, next, context_.now(), ask.within);
}

void ServedRun::take(ServeRequest request, Instant died_at) {
  for (SetCandidatesCall::Entry& change : request.changes) {
    SetChanges& changes = stir_group_of(change.shard).changes;
    changes.add(request.id, std::move(change));
  }
  for (const auto& [shard, token] : request.taken_over) {
    groups_[context_.layout.group_of_shard(shard).value].tenures.note_takeover(shard, token,
                                                                               request.id);
  }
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
  for (const auto& [shard, token] : request.releases) {
    if (stir_group_of(shard).tenures.take_release(shard, token)) released.push_back({shard, token});
  }
  if (!released.empty()) services_.releases.release(released);
}

Instant ServedRun::advance() {
  Instant due = kNever;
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

void ServedRun::tell(std::vector<ServeEvent>& events, uint64_t& numbers) {
  size_t expected = events.size();
  for (const GroupId group : telling_) expected += groups_[group.value].tenures.shards_with_news();
  events.reserve(std::min(expected, kMostServeEntries));
  while (!telling_.empty()) {
    auto next = telling_.lower_bound(next_to_tell_);
    if (next == telling_.end()) next = telling_.begin();
    next_to_tell_ = *next + 1;
    Tenures& tenures = groups_[next->value].tenures;
    tenures.tell(events, numbers, context_.now());
    if (tenures.has_news()) return;
    telling_.erase(next);
  }
}

}  // namespace tenure::pod
