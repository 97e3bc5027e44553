#include "pod/board.h"

#include <algorithm>

#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

constexpr memory::Address kBoard{{}, memory::Region::kBoard, 0};
constexpr uint64_t kTurnsBetweenClockChecks = 64;
// One for the others to move to the next memory, one to wake those who have not, and one for them.
constexpr double kPulsesToMendLoss = 2.75;

}  // namespace

Bytes make_slot(const Beat& beat, PodId pod) {
  const Bytes body = encode(beat);
  Bytes slot;
  put_fixed(slot, checksum(body, pod.value));
  put(slot, body);
  return slot;
}

std::optional<Beat> parse_slot(ByteView slot, PodId pod) {
  Reader in(slot);
  const auto sum = in.fixed<uint64_t>();
  const ByteView body = in.take(in.varint());
  return sum == checksum(body, pod.value) ? decode<Beat>(body) : std::nullopt;
}

Board::Board(Context& context, CellId cell, Duration warm_up, Mail& mail)
    : context_(context),
      cell_(cell),
      warm_up_(warm_up),
      mail_(mail),
      own_{.process = context.self, .life = context.life},
      answered_(context.now() - context.tuning.timeout - 1ns),
      warm_at_(context.now() + warm_up + context.tuning.timeout) {
  rearrange({});
  beat();
}

Board::~Board() {
  mail_.close();
  for (const View& view : views_) context_.memories.leave(view.memory);
}

void Board::rearrange(std::span<const GroupId> groups_before) {
  const Layout& layout = context_.layout;
  const auto memories =
      layout.is_removed(context_.self) ? std::span<const ServerId>() : layout.servers_in(cell_);
  for (const View& view : std::exchange(views_, {})) {
    std::ranges::count(memories, view.memory) ? views_.push_back(view)
                                              : context_.memories.leave(view.memory);
  }
  for (const ServerId memory : memories) {
    if (!std::ranges::count(views_, memory, &View::memory)) views_.push_back({memory});
  }

  const auto reorder = [&](std::vector<uint64_t>& rounds) {
    const std::vector<uint64_t> before = std::exchange(rounds, {});
    for (const GroupId group : layout.groups_in(cell_)) {
      const size_t slot = std::ranges::find(groups_before, group) - groups_before.begin();
      rounds.push_back(slot < before.size() ? before[slot] : 0);
    }
  };
  reorder(own_.rounds);
  std::erase_if(presences_, [&](const auto& entry) { return layout.is_removed(entry.first); });
  for (auto& [process, presence] : presences_) reorder(presence.beat.rounds);
  own_.map_version = layout.map().version;
  news_ = true;
}

void Board::beat() {
  const Clock& clock = context_.clock;
  for (const View& view : views_) context_.memories.tend(view.memory);
  choose_views(beaten_at_ - context_.pulses(0.9));
  beaten_at_ = clock.instant_of(clock.last_beat());
  const WallTime next_tick =
      context_.layout.tick_of(context_.layout.epoch_at(clock.last_beat()) + 1);
  awaited_ = next_tick - clock.last_beat() < clock.period() || clock.beats_are_rare();
  listen_at_ = context_.now() + clock.stagger() + context_.pulses(1.0 / 16);
  stamp();
  const uint64_t turn =
      clock.last_beat().time_since_epoch() / (clock.period() * 4 / context_.tuning.boards_in_use);
  const bool visits = std::exchange(turn_, turn) != turn;
  for (View& view : views_) {
    if (!view.in_use && !(visits && &view == &views_[turn % views_.size()])) continue;
    write(view);
    read(view);
  }
}

void Board::look_again() {
  if (context_.now() - looked_at_ < context_.pulses(0.5)) return;
  for (const View& view : views_) context_.memories.tend(view.memory);
  // A new stamp puts off the moment at which this process would be found dead.
  const bool fitness_changed = own_.fit != is_fit();
  if (fitness_changed) stamp();
  if (own_.pulsed) own_.pulsed = context_.clock.time();
  const auto lacks_beat = [&](const View& view) {
    return std::min(view.written_at, view.answered_at) < beaten_at_ || fitness_changed;
  };
  choose_views(beaten_at_);
  const uint64_t turn = context_.clock.last_pulse().time_since_epoch() / context_.clock.pulse();
  for (View& view : views_) {
    if (!view.in_use && &view != &views_[turn % views_.size()]) continue;
    if (lacks_beat(view)) write(view);
    read(view);
  }
}

void Board::pulse(bool awake) {
  if (!context_.clock.beats_are_rare() || (!awake && !awake_since_)) return;
  const bool changed = awake != awake_since_.has_value();
  if (changed) {
    awake_since_ = awake ? std::optional(context_.now()) : std::nullopt;
    stamp();
  } else {
    own_.pulsed = context_.clock.time();
  }
  for (View& view : views_) {
    if (view.in_use && (changed || view.written_at < context_.now())) write(view);
  }
}

bool Board::is_awake(ServerId process) const {
  if (!context_.clock.beats_are_rare()) return true;
  if (process == context_.self)
    return awake_since_ && *awake_since_ < as_of_ - context_.pulses(0.5);
  const auto presence = presences_.find(process);
  return presence != presences_.end() && presence->second.beat.pulsed;
}

// More memories have come into use, so the last of those before is suspect until it answers. Where
// beats are frequent, the timeout leaves room for one that is lost.
void Board::suspect_loss(size_t used_before) {
  if (!context_.clock.beats_are_rare() || used_before == 0) return;
  loss_ = {views_[used_before - 1].memory, as_of_,
           context_.now() + context_.pulses(kPulsesToMendLoss)};
}

Instant Board::unless_lost(Instant as_of) const {
  return as_of < loss_.mended_by ? std::min(as_of, loss_.as_of) : as_of;
}

std::vector<ServerId> Board::unaware_of_loss() const {
  std::vector<ServerId> unaware;
  if (as_of_ == loss_.as_of || as_of_ >= loss_.mended_by) return unaware;
  for (const auto& [process, presence] : presences_) {
    if (!has_beaten(presence) && !is_dead(presence)) unaware.push_back(process);
  }
  return unaware;
}

void Board::choose_views(Instant answered_since) {
  // A rescuer must keep its places, and be seen by whichever member comes back.
  const bool all = cell_ != context_.home || !as_of() || as_of_ < loss_.mended_by;
  const size_t enough = context_.tuning.boards_in_use;
  const size_t used = std::ranges::count(views_, true, &View::in_use);
  std::vector<ServerId> main;
  for (View& view : views_) {
    view.in_use = all || main.size() < enough;
    if (main.size() < enough && view.answered_at >= answered_since &&
        context_.memories.is_swift(view.memory) && shows_everyone(view)) {
      main.push_back(view.memory);
    }
  }
  if (used < views_.size() && views_[used].in_use) suspect_loss(used);
  mail_.set_carriers(std::move(main));
  looked_at_ = context_.now();
  news_ = true;
}

void Board::announce(const std::vector<uint64_t>& rounds) {
  const bool mailed = mail_.take_unannounced();
  const bool changed = rounds != own_.rounds;
  if (!mailed && !changed) return;
  own_.rounds = rounds;
  stamp();
  for (View& view : views_) {
    if (view.in_use) write(view);
  }
}

void Board::stamp() {
  // Counting in time keeps the count rising even if this process leaves the board and returns.
  own_.count = std::max<uint64_t>(own_.count + 1, context_.now().time_since_epoch() / 1us);
  own_.time = context_.clock.time();
  own_.own_time = context_.clock.own_time();
  own_.fit = is_fit();
  own_.pulsed = awake_since_ ? std::optional(own_.time) : std::nullopt;
}

Instant Board::listen() {
  if (is_complete() || !is_urgent()) return kNever;
  if (context_.now() < listen_at_) return listen_at_;
  for (size_t tried = 0; tried < views_.size(); ++tried) {
    View& view = views_[next_view_++ % views_.size()];
    if (view.in_use && view.reads_in_flight == 0 &&
        context_.memories.contact(view.memory) == Contact::kPrompt) {
      read(view);
      break;
    }
  }
  const Duration pause = std::clamp((context_.now() - beaten_at_) / 2, context_.pulses(1.0 / 16),
                                    context_.pulses(1.0 / 4));
  return listen_at_ = context_.now() + pause;
}

Instant Board::hurry() {
  if (as_of_ >= warm_at_) return kNever;
  const bool warm = context_.now() >= warm_at_;
  for (View& view : views_) {
    if (view.asked_at < (warm ? warm_at_ : kLongAgo + 1ns)) read(view);
  }
  return warm ? kNever : warm_at_;
}

void Board::write(View& view) {
  if (context_.memories.contact(view.memory) == Contact::kSilent) return;
  view.written_at = context_.now();
  own_.mail_written = mail_.written_on(view.memory);
  context_.memories.post(view.memory, Memories::kBoardLane,
                         memory::Write{kBoard, make_slot(own_, context_.layout.shape().pod)}, {},
                         {});
}

void Board::read(View& view) {
  if (context_.memories.contact(view.memory) == Contact::kSilent) return;
  ++view.reads_in_flight;
  view.asked_at = context_.now();
  context_.memories.post(view.memory, Memories::kBoardLane,
                         memory::Read{kBoard, memory::kPlaces * memory::kBoardSlotBytes},
                         lifetime_.watch(),
                         [this, memory = view.memory, posted = context_.now()](Answer& answer) {
                           const auto view = std::ranges::find(views_, memory, &View::memory);
                           if (view == views_.end()) return;
                           --view->reads_in_flight;
                           if (answer.ok()) take(*view, posted, answer.data);
                         });
}

void Board::take(View& view, Instant posted, ByteView slots) {
  const Instant now = context_.now();
  if (posted < view.read_at) return;
  // After a spell without any memory, the others may need a moment to be back on the board too.
  if (now - answered_ > context_.tuning.timeout) warm_at_ = now + warm_up_;
  answered_ = view.answered_at = now;

  for (uint32_t place = 0; place < memory::kPlaces; ++place) {
    const ByteView slot = slots.substr(
        std::min<size_t>(place * memory::kBoardSlotBytes, slots.size()), memory::kBoardSlotBytes);
    const auto sum = Reader(slot).fixed<uint64_t>();
    if (sum == view.slots[place].checksum) continue;
    auto beat = parse_slot(slot, context_.layout.shape().pod);
    if (!beat) continue;
    view.slots[place] = {sum, beat->process};
    newest_map_ = std::max(newest_map_, {beat->map_version, beat->process});
    if (beat->process == context_.self || beat->process.value >= context_.layout.servers() ||
        context_.layout.is_removed(beat->process)) {
      continue;
    }
    if (beat->map_version != own_.map_version) {
      // Its claims may be on other groups. Until one of us has caught up, the last ones stand.
      beat->rounds = presences_[beat->process].beat.rounds;
      beat->rounds.resize(own_.rounds.size());
      presences_[beat->process].beat.rounds = beat->rounds;
    }
    if (beat->rounds.size() != own_.rounds.size()) continue;
    // Its time says how old it is. Should the clocks disagree, it is no older than our last read.
    const auto age_of = [&](WallTime time) {
      return std::clamp(context_.clock.slowed(context_.clock.time() - time), 0ns,
                        now - view.read_at);
    };
    view.slots[place].heard = now - age_of(beat->time);
    take(*beat, age_of(beat->time), age_of(beat->pulsed.value_or(beat->time)));
    mail_.collect(view.memory, place, beat->process, beat->life, beat->mail_written);
  }
  view.read_at = posted;
  if (!view.in_use) return;
  if (view.memory == loss_.memory) loss_ = {};
  news_ |= posted > as_of_;
  as_of_ = std::max(as_of_, posted);
}

void Board::take(const Beat& beat, Duration ago, Duration pulsed_ago) {
  Presence& presence = presences_[beat.process];
  const Instant heard = context_.now() - ago;
  const Instant dutiful_at =
      context_.now() - pulsed_ago + (beat.pulsed ? 0ns : context_.clock.rest());
  if (beat.life == presence.beat.life && beat.count == presence.beat.count) {
    // The same beat, from another memory or a later pulse.
    if (beat.pulsed <= presence.beat.pulsed) return;
    presence.beat.pulsed = beat.pulsed;
    presence.dutiful_at = dutiful_at;
    return;
  }
  if (beat.life == presence.beat.life ? beat.count <= presence.beat.count
                                      : heard <= presence.heard) {
    return;
  }
  presence = {beat, std::max(heard, presence.heard),
              beat.pulsed ? dutiful_at : std::max(dutiful_at, presence.dutiful_at)};
  news_ = true;

  if (ago <= context_.pulses(2)) context_.clock.compare(beat.process, beat.own_time);
  if (context_.layout.cell_of(beat.process) == cell_) {
    context_.roster.saw(beat.process, ago, beat.fit);
  }
  const auto groups = context_.layout.groups_in(cell_);
  for (size_t i = 0; i < groups.size(); ++i) {
    if (beat.rounds[i] == 0) continue;
    context_.roster.saw({groups[i], consensus::make_ballot(beat.rounds[i], beat.process)}, ago);
  }
}

bool Board::is_dead(const Presence& presence) const {
  return unless_lost(as_of_) - presence.heard > context_.tuning.timeout;
}

bool Board::shows_everyone(const View& view) const {
  return std::ranges::all_of(presences_, [&](const auto& entry) {
    const auto is_recent = [&](const Slot& slot) {
      return slot.process == entry.first &&
             slot.heard >= entry.second.heard - context_.beat_and(0.5);
    };
    return is_dead(entry.second) || std::ranges::any_of(view.slots, is_recent);
  });
}

bool Board::has_just_gone_blind() const {
  const Duration blind = context_.now() - answered_;
  return blind > context_.tuning.timeout && blind < context_.tuning.patience / 2;
}

bool Board::is_fit() const {
  const size_t swift = std::ranges::count_if(
      views_, [&](const View& view) { return context_.memories.is_swift(view.memory); });
  return swift >=
         consensus::majority_of(std::min<size_t>(context_.layout.shape().replicas, views_.size()));
}

std::optional<Instant> Board::as_of() const {
  if (context_.now() < warm_at_) return std::nullopt;
  // With no memory to read, the others count as dead in the end, or nobody would ever act for them.
  return std::max(as_of_, context_.now() - context_.tuning.timeout);
}

std::optional<Instant> Board::sure_as_of() const {
  const auto moment = as_of();
  return moment ? std::optional(unless_lost(*moment)) : std::nullopt;
}

// A beat that has only just been missed can wait for the next read, unless a seal waits for it.
bool Board::is_urgent() const {
  return awaited_ || std::ranges::any_of(presences_, [&](const auto& entry) {
           return entry.second.heard < beaten_at_ - context_.beat_and(0.5) &&
                  !is_dead(entry.second);
         });
}

bool Board::is_complete() const {
  return std::ranges::all_of(presences_, [&](const auto& entry) {
    return has_beaten(entry.second) || is_dead(entry.second);
  });
}

bool Board::has_beaten(const Presence& presence) const {
  return presence.heard >= beaten_at_ - context_.clock.leeway();
}

bool Board::is_punctual(ServerId process) const {
  const auto presence = presences_.find(process);
  return process == context_.self ||
         (presence != presences_.end() && has_beaten(presence->second) &&
          presence->second.dutiful_at >= as_of_ - context_.pulses(1.25));
}

bool Board::is_calm() const {
  // Only one who looks often can tell how old a beat is, and so whether its own clock is slow.
  const bool checks_clock = (turn_ + context_.life) % kTurnsBetweenClockChecks == 0;
  return as_of() && as_of_ >= std::max(beaten_at_, loss_.mended_by) && own_.fit &&
         !mail_.is_in_use() && !checks_clock;
}

}  // namespace tenure::pod
