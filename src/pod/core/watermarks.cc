#include "pod/core/watermarks.h"

#include "base/planted.h"
#include "pod/core/messages.h"

namespace tenure::pod {
namespace {

// Beside its cell-mates. If every process that starts asked all the others, a mass restart would
// cost by the square of the pod.
constexpr uint32_t kOthersAskedAtStart = 64;
// A recovery that follows a restart gives up this much more, and each write costs a sync.
constexpr Duration kKeepEvery = 4s;
constexpr Duration kLongestWrite = 1s;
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
  untold_[group] |= watermark.mark != 0;
  if (watermark.mark != 0) follow(group);
}

// Only a record that was written since this run began is sure to lie above all that earlier runs
// decided. A leader that wakes from a pause tells of an old decision, and then of the record that
// it had in flight. It writes one at a time, so the third followed its first news.
bool Watermarks::is_fresh(ServerId leader, const GroupWatermark& decided) {
  constexpr int kFirstFresh = 3;
  if (seen_.contains(decided.group)) return true;
  if (decided.group.value >= context_.layout.groups()) return false;
  Streak& streak = streaks_[decided.group];
  const consensus::Position position = decided.watermark.position;
  if (streak.leader != leader || position < streak.last) streak = {leader};
  streak.length += std::exchange(streak.last, position) < position;
  return streak.length >= kFirstFresh;
}

// The file falls due by epochs and not by time, so that a leap of the clocks is written at once.
// The groups of other cells are heard of one by one, and are not worth a write each.
void Watermarks::follow(GroupId group) {
  const Layout& layout = context_.layout;
  if (group.value >= layout.groups() || !known_.contains(group)) return;
  followed_.insert(group);
  seen_.insert(group);
  time_from(group, Epoch(of(group).watermark.mark));
  const uint64_t mark = highest(group).mark;
  if (const auto kept = kept_marks_.find(group); kept != kept_marks_.end()) {
    is_file_due_ |= mark >= kept->second + epochs_between_writes();
  } else if (layout.cell_of(group) == context_.home || followed_.size() >= layout.groups()) {
    is_file_due_ |= is_covered_by(group, mark);
  }
}

consensus::Watermark Watermarks::highest(GroupId group) const {
  const auto recalled = recalled_.find(group);
  const consensus::Watermark known = of(group).watermark;
  return recalled == recalled_.end() ? known : on_later_branch(known, recalled->second.watermark);
}

uint64_t Watermarks::epochs_between_writes() const {
  return std::max<uint64_t>(kKeepEvery / context_.layout.shape().epoch, 1);
}

uint64_t Watermarks::reach_of(uint64_t kept_mark) const {
  return kept_mark + epochs_between_writes() + kLongestWrite / context_.layout.shape().epoch;
}

bool Watermarks::prepare_to_decide(GroupId group, Epoch epoch) {
  const auto would_hide_it = [&](const std::map<GroupId, uint64_t>& file) {
    const auto kept = file.find(group);
    return kept != file.end() && epoch.value > reach_of(kept->second);
  };
  furthest_[group] = std::max(furthest_[group], epoch);
  if (would_hide_it(kept_marks_)) write_file();
  return !would_hide_it(oldest_on_disk_) || !observer_.is_writing_watermarks() ||
         context_.clock.monotonic() >= writing_since_ + kLongestWrite;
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

Watermarks::Account Watermarks::account_of(GroupId group) const {
  const auto furthest = furthest_.find(group);
  return {group,
          std::max(recalled_reach_, furthest == furthest_.end() ? Epoch() : furthest->second),
          seen_.contains(group)};
}

// A recovery waits for the clocks to pass each reach, so one that is far ahead counts for nothing.
auto Watermarks::accounts_of(GroupId group) const -> std::map<ServerId, std::optional<Account>> {
  std::map<ServerId, std::optional<Account>> accounts;
  if (const auto found = answers_.find(group); found != answers_.end()) accounts = found->second;
  accounts[context_.self] =
      followed_.contains(group) ? std::optional(account_of(group)) : std::nullopt;
  const Epoch soon(reach_of(context_.current_epoch().value) + kTicksOfSkew);
  for (auto& [server, account] : accounts) {
    if (account && account->reach > soon) account.reset();
  }
  return accounts;
}

Watermarks::Unaccounted Watermarks::unaccounted_for(GroupId group) const {
  const auto accounts = accounts_of(group);
  Unaccounted unaccounted;
  for (ServerId id; id.value < context_.layout.servers(); ++id) {
    if (context_.layout.is_removed(id)) continue;
    if (!accounts.contains(id)) {
      unaccounted.silent.insert(id);
    } else if (!accounts.at(id)) {
      unaccounted.forgetful.insert(id);
    }
  }
  return unaccounted;
}

Epoch Watermarks::may_have_reached(GroupId group) const {
  Epoch reach;
  for (const auto& [server, account] : accounts_of(group)) {
    if (account) reach = std::max(reach, account->reach);
  }
  return reach;
}

bool Watermarks::is_known_first_hand(GroupId group) const {
  const auto is_first_hand = [&](const auto& answer) {
    return answer.second && answer.second->is_first_hand &&
           answer.second->reach <= context_.current_epoch() + kTicksOfSkew;
  };
  return unaccounted_for(group).silent.empty() &&
         std::ranges::all_of(accounts_of(group), is_first_hand);
}

void Watermarks::recall(ByteView kept) {
  const auto all =
      decode<std::vector<GroupWatermark>>(kept).value_or(std::vector<GroupWatermark>());
  uint64_t newest = 0;
  for (const GroupWatermark& one : all) newest = std::max(newest, one.watermark.mark);
  for (const GroupWatermark& one : all) {
    merge(recalled_, one);
    followed_.insert(one.group);
    kept_marks_.emplace(one.group, newest);
  }
  recalled_reach_ = Epoch(reach_of(newest));
}

bool Watermarks::is_covered_by(GroupId group, uint64_t mark) const {
  return account_of(group).reach.value <= reach_of(mark);
}

void Watermarks::keep() {
  // On full disks, a watermark may be all that shows a stopped group's last record to have won.
  const bool is_overdue =
      has_news_ && !followed_.empty() &&
      context_.clock.monotonic() > writing_since_ + kKeepEvery + kLongestWrite &&
      !observer_.is_writing_watermarks();
  if (is_overdue || is_file_due_) write_file();
}

void Watermarks::write_file() {
  has_news_ = is_file_due_ = false;
  if (!observer_.is_writing_watermarks()) {
    oldest_on_disk_.clear();
    writing_since_ = context_.clock.monotonic();
  }
  oldest_on_disk_.merge(std::exchange(kept_marks_, {}));
  uint64_t newest = 0;
  for (const GroupId group : followed_) {
    const uint64_t mark = highest(group).mark;
    if (is_covered_by(group, mark)) newest = std::max(newest, mark);
  }
  std::vector<GroupWatermark> all;
  for (const GroupId group : followed_) {
    if (!is_covered_by(group, newest)) continue;
    all.push_back(with_checksum(group, highest(group)));
    kept_marks_[group] = newest;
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
    if (followed_.contains(group)) answer.accounts.push_back(account_of(group));
    if (timed_.contains(group)) answer.timed.push_back({group, timed_epoch(group)});
  }
  send(from, encode(Item(std::move(answer))));
}

void Watermarks::take(ServerId from, const WatermarkNews& news) {
  for (const GroupWatermark& told : news.watermarks) take(told);
  for (const GroupWatermark& told : news.recalled) merge(recalled_, told);
  for (const GroupWatermark& told : news.watermarks) {
    if (std::ranges::count(news.decided, told.group) && is_fresh(from, told)) follow(told.group);
  }
  const auto round = rounds_.find(news.answers);
  if (round == rounds_.end()) return;
  for (const auto [group, epoch] : news.timed) {
    if (round->second.groups.contains(group)) time_from(group, epoch);
  }
  for (const GroupId group : round->second.groups) answers_[group][from].reset();
  for (const Account& account : news.accounts) {
    if (round->second.groups.contains(account.group)) answers_[account.group][from] = account;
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
  for (const auto& [group, has_decided] : std::exchange(untold_, {})) {
    news.watermarks.push_back(of(group));
    if (has_decided) news.decided.push_back(group);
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
