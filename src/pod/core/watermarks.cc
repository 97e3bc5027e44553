#include "pod/core/watermarks.h"

#include "base/planted.h"
#include "pod/core/messages.h"

namespace tenure::pod {
namespace {

// Beside its cell-mates. If every process that starts asked all the others, a mass restart would
// cost by the square of the pod.
constexpr uint32_t kOthersAskedAtStart = 64;
// Each write costs a sync.
constexpr Duration kKeepEvery = 4s;
// A recovery allows for so much anyway.
constexpr uint64_t kTicksOfSkew = 2;

// A group that has settled epochs on a later branch has given up whatever the earlier one had more,
// on an operator's word. So a file from before that recovery must not stop it.
consensus::Watermark on_later_branch(const consensus::Watermark& one,
                                     const consensus::Watermark& other) {
  const consensus::Watermark& later = one.branch > other.branch ? one : other;
  return one.branch != other.branch && later.mark != 0 ? later : one.raised_to(other);
}

}  // namespace

Watermarks::Watermarks(const Context& context, Network& network, Observer& observer)
    : context_(context), network_(network), observer_(observer) {
  // In a pod that has yet to tick, every process is new, and none has anything to tell.
  if (context.current_epoch() == Epoch(0)) return;
  const auto groups = context.layout.groups_in(context.home);
  next_round_.groups = first_asked_ = {groups.begin(), groups.end()};
}

bool Watermarks::awaits_first_news(GroupId group) const {
  return first_asked_.contains(group) && !known_.contains(group);
}

GroupWatermark Watermarks::of(GroupId group) const {
  const auto found = known_.find(group);
  return found == known_.end() ? GroupWatermark{group} : found->second;
}

GroupWatermark Watermarks::with_checksum(GroupId group,
                                         const consensus::Watermark& watermark) const {
  const Bytes bytes = encode(GroupWatermark{group, watermark});
  return {group, watermark, checksum(bytes, context_.layout.shape().pod.value)};
}

void Watermarks::raise(GroupId group, const consensus::Watermark& watermark) {
  // A recovery's first record has no mark, and carries on those that it has counted from.
  known_[group] = with_checksum(
      group, (watermark.mark == 0 ? highest(group) : of(group).watermark).raised_to(watermark));
  has_news_ = true;
  // Only a decision brings a mark. An inquiry finds records, which may be old.
  std::optional<consensus::Position>& decided = untold_[group];
  if (watermark.mark == 0) return;
  decided = watermark.position;
  time_from(group, Epoch(of(group).watermark.mark));
  follow(group);
}

// Only a record that was written since this run began is sure to lie above all that earlier runs
// decided. News may be of any age, but an answer is not. A leader writes one record at a time, so
// the second that it decides after its answer is such a record.
void Watermarks::take_decision(ServerId leader, const GroupWatermark& decided) {
  constexpr int kFirstFresh = 3;
  const GroupId group = decided.group;
  if (group.value >= context_.layout.groups()) return;
  if (!seen_.contains(group)) {
    Streak& streak = streaks_[group];
    const Instant now = context_.clock.monotonic();
    if (streak.leader != leader || streak.length == 0) {
      if (now <= streak.asked_at + context_.pace.inquiry) return;
      streak = {leader, ++last_streak_id_, now};
      return send(leader, encode(Item(WatermarkRequest{streak.request, {group}})));
    }
    // It is old news, or a recovery has shortened the log.
    if (decided.watermark.position < streak.last) streak = {};
    if (streak.length == 0 || decided.watermark.position == streak.last) return;
    streak.last = decided.watermark.position;
    if (++streak.length < kFirstFresh) return;
  }
  time_from(group, Epoch(of(group).watermark.mark));
  follow(group);
}

// An answer that was long on its way would make slow clocks look right.
void Watermarks::begin_streak(ServerId from, const WatermarkNews& answer) {
  if (answer.watermarks.size() != 1 || answer.timed.size() != 1) return;
  const auto found = streaks_.find(answer.watermarks[0].group);
  if (found == streaks_.end()) return;
  auto& [group, streak] = *found;
  if (streak.leader != from || streak.request != answer.answers || streak.length != 0) return;
  if (context_.clock.monotonic() > streak.asked_at + context_.pace.inquiry) return;
  streak.last = answer.watermarks[0].watermark.position;
  streak.length = 1;
  time_from(group, answer.timed[0].epoch);
}

// The file falls due by epochs too, so that a leap of the clocks is written at once. The groups of
// other cells are heard of one by one, and are not worth a write each.
void Watermarks::follow(GroupId group) {
  const Layout& layout = context_.layout;
  if (group.value >= layout.groups() || !known_.contains(group)) return;
  seen_.insert(group);
  streaks_.erase(group);
  accounted_.insert(group);
  extend_reach(group, Epoch(of(group).watermark.mark));
  if (filed_.insert(group).second) {
    is_file_due_ |= layout.cell_of(group) == context_.home || filed_.size() >= layout.groups();
  } else {
    is_file_due_ |= highest(group).mark > filed_mark_ + kKeepEvery / layout.shape().epoch;
  }
}

consensus::Watermark Watermarks::highest(GroupId group) const {
  const auto recalled = recalled_.find(group);
  const consensus::Watermark known = of(group).watermark;
  return recalled == recalled_.end() ? known : on_later_branch(known, recalled->second.watermark);
}

void Watermarks::extend_reach(GroupId group, Epoch epoch) {
  Epoch& furthest = furthest_[group];
  furthest = std::max(furthest, epoch);
  if (accounted_.contains(group)) observer_.on_reach(group, furthest);
}

void Watermarks::time_from(GroupId group, Epoch epoch) {
  // News may have lain unread while this process was paused.
  if (epoch > timed_epoch(group)) timed_[group] = {epoch, context_.clock.monotonic()};
}

Epoch Watermarks::timed_epoch(GroupId group) const {
  const auto timed = timed_.find(group);
  if (timed == timed_.end()) return {};
  const auto [epoch, seen_at] = timed->second;
  return epoch + (context_.clock.monotonic() - seen_at) / context_.layout.shape().epoch;
}

bool Watermarks::has_kept_time(GroupId group) const {
  return timed_.contains(group) && timed_epoch(group) <= context_.current_epoch() + kTicksOfSkew;
}

std::optional<WatermarkNews::Reach> Watermarks::own_reach(GroupId group) const {
  if (!accounted_.contains(group)) return std::nullopt;
  return {{group, furthest_.at(group), removals_.contains(group) ? removals_.at(group) : 0}};
}

std::map<ServerId, std::optional<WatermarkNews::Reach>> Watermarks::reaches_in(
    GroupId group) const {
  std::map<ServerId, std::optional<WatermarkNews::Reach>> reaches;
  if (const auto found = answers_.find(group); found != answers_.end()) reaches = found->second;
  reaches[context_.self] = own_reach(group);
  return reaches;
}

uint32_t Watermarks::removals_covered(GroupId group) const {
  uint32_t most = 0;
  for (const auto& [server, reach] : reaches_in(group)) {
    if (reach) most = std::max(most, reach->removals);
  }
  return most;
}

bool Watermarks::accounts(const std::optional<WatermarkNews::Reach>& reach) const {
  return reach && reach->epoch <= context_.current_epoch() + kTicksOfSkew;
}

Epoch Watermarks::accounted_reach(GroupId group) const {
  Epoch furthest;
  for (const auto& [server, reach] : reaches_in(group)) {
    if (accounts(reach)) furthest = std::max(furthest, reach->epoch);
  }
  return furthest;
}

Watermarks::Unaccounted Watermarks::unaccounted_for(GroupId group) const {
  const auto reaches = reaches_in(group);
  Unaccounted unaccounted;
  for (ServerId id; id.value < context_.layout.servers(); ++id) {
    if (context_.layout.is_removed(id)) continue;
    const auto reach = reaches.find(id);
    if (reach == reaches.end()) {
      unaccounted.silent.insert(id);
    } else if (!accounts(reach->second)) {
      unaccounted.forgetful.insert(id);
    }
  }
  return unaccounted;
}

void Watermarks::recall(ByteView kept, const std::map<GroupId, Epoch>& reaches) {
  for (const GroupWatermark& one :
       decode<std::vector<GroupWatermark>>(kept).value_or(std::vector<GroupWatermark>())) {
    merge(recalled_, one);
    filed_.insert(one.group);
  }
  for (const auto& [group, reach] : reaches) {
    accounted_.insert(group);
    extend_reach(group, reach);
  }
}

void Watermarks::keep() {
  // On full disks, a watermark may be all that shows a stopped group's last record to have won.
  const bool is_overdue =
      has_news_ && !filed_.empty() && context_.clock.monotonic() > filed_at_ + kKeepEvery;
  if (!is_overdue && !is_file_due_) return;
  has_news_ = is_file_due_ = false;
  filed_at_ = context_.clock.monotonic();
  filed_mark_ = 0;
  std::vector<GroupWatermark> all;
  for (const GroupId group : filed_) {
    all.push_back(with_checksum(group, highest(group)));
    filed_mark_ = std::max(filed_mark_, all.back().watermark.mark);
  }
  observer_.on_watermarks(encode(all));
}

void Watermarks::merge(std::map<GroupId, GroupWatermark>& into, const GroupWatermark& told) const {
  const auto found = into.find(told.group);
  const consensus::Watermark known =
      found == into.end() ? consensus::Watermark() : found->second.watermark;
  const consensus::Watermark raised = &into == &recalled_ ? on_later_branch(known, told.watermark)
                                                          : known.raised_to(told.watermark);
  if (raised == known || planted(Bug::kIgnorePeersWatermarks)) return;
  if (with_checksum(told.group, told.watermark).checksum != told.checksum) return;
  into[told.group] = with_checksum(told.group, raised);
}

void Watermarks::take(const GroupWatermark& told) {
  merge(known_, told);
  has_news_ = true;
}

void Watermarks::take(ServerId from, const WatermarkRequest& request) {
  WatermarkNews answer{request.id};
  for (const GroupId group : std::set(request.groups.begin(), request.groups.end())) {
    if (known_.contains(group)) answer.watermarks.push_back(of(group));
    if (recalled_.contains(group)) answer.recalled.push_back(recalled_.at(group));
    if (const auto reach = own_reach(group)) answer.reaches.push_back(*reach);
    if (timed_.contains(group)) answer.timed.push_back({group, timed_epoch(group)});
  }
  send(from, encode(Item(std::move(answer))));
}

void Watermarks::take(ServerId from, const WatermarkNews& news) {
  for (const GroupWatermark& told : news.watermarks) take(told);
  for (const GroupWatermark& told : news.recalled) merge(recalled_, told);
  for (const GroupWatermark& told : news.watermarks) {
    if (std::ranges::count(news.decided, told.group)) take_decision(from, told);
  }
  begin_streak(from, news);
  const auto round = rounds_.find(news.answers);
  if (round == rounds_.end()) return;
  for (const auto [group, epoch] : news.timed) {
    if (round->second.groups.contains(group)) time_from(group, epoch);
  }
  for (const GroupId group : round->second.groups) answers_[group][from].reset();
  for (const WatermarkNews::Reach& reach : news.reaches) {
    if (round->second.groups.contains(reach.group)) answers_[reach.group][from] = reach;
  }
  round->second.unheard.erase(from);
  if (round->second.unheard.empty()) end_round(news.answers);
}

void Watermarks::ask_peers(GroupId group, Lifetime::Watch caller, std::function<void()> done) {
  next_round_.groups.insert(group);
  next_round_.callers.emplace_back(std::move(caller), std::move(done));
}

void Watermarks::beat() {
  if (!untold_.empty()) tell_peers();
  keep();
  if (!next_round_.groups.empty()) begin_round();
  for (auto next = rounds_.begin(); next != rounds_.end();) {
    auto& [id, round] = *next++;
    if (round.unheard.empty() || context_.now() >= round.ends_at) {
      end_round(id);
    } else if (context_.now() >= round.ask_at) {
      ask(id, round);
    }
  }
}

bool Watermarks::is_peer(ServerId server) const {
  return server != context_.self && !context_.layout.is_removed(server);
}

void Watermarks::tell_peers() {
  WatermarkNews news;
  for (const auto& [group, decided] : std::exchange(untold_, {})) {
    news.watermarks.push_back(of(group));
    if (decided == of(group).watermark.position) news.decided.push_back(group);
  }
  const Bytes message = encode(Item(std::move(news)));
  const Layout& layout = context_.layout;
  for (const ServerId mate : layout.servers_in(context_.home)) {
    if (is_peer(mate)) send(mate, message);
  }
  for (uint32_t tried = 0; tried < layout.servers(); ++tried) {
    const ServerId other(++turn_ % layout.servers());
    if (is_peer(other) && layout.cell_of(other) != context_.home) return send(other, message);
  }
}

void Watermarks::begin_round() {
  Round& round = rounds_[++last_id_] = std::exchange(next_round_, {});
  round.ends_at = context_.now() + context_.pace.inquiry;
  const Layout& layout = context_.layout;
  const uint32_t servers = layout.servers();
  const uint32_t asked = round.callers.empty() ? std::min(kOthersAskedAtStart, servers) : servers;
  const auto ask_too = [&](ServerId server) {
    if (is_peer(server)) round.unheard.insert(server);
  };
  std::ranges::for_each(layout.servers_in(context_.home), ask_too);
  for (uint32_t i = 1; i <= asked; ++i) ask_too(ServerId((context_.self.value + i) % servers));
}

void Watermarks::ask(uint64_t id, Round& round) {
  round.ask_at = context_.now() + context_.pace.between_inquiries;
  const Bytes request =
      encode(Item(WatermarkRequest{id, {round.groups.begin(), round.groups.end()}}));
  for (const ServerId server : round.unheard) send(server, request);
}

void Watermarks::end_round(uint64_t id) {
  const auto ended = rounds_.extract(id);
  if (id == first_id_) first_asked_.clear();
  for (const auto& [caller, done] : ended.mapped().callers) {
    if (!caller.expired()) done();
  }
}

void Watermarks::send(ServerId to, Bytes message) {
  if (message.size() > kMaxSignalBytes) return network_.send(to, std::move(message));
  network_.signal(to, std::move(message));
}

}  // namespace tenure::pod
