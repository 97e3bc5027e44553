#include "pod/liveness/board.h"

#include <algorithm>

#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

constexpr memory::Address kBoard{{}, memory::Region::kBoard, 0};
constexpr uint64_t kTurnsBetweenClockChecks = 64;

}  // namespace

Board::Board(Context& context, CellId cell, Duration warm_up, Mail& mail)
    : context_(context),
      cell_(cell),
      warm_up_(warm_up),
      mail_(mail),
      own_{.process = context.self, .life = context.life},
      attendance_(context, cell),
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

  own_.rounds = attendance_.reordered(own_.rounds, groups_before);
  attendance_.rearrange(groups_before);
  own_.map_version = layout.map().version;
  news_ = true;
}

void Board::beat() {
  const Cadence& cadence = context_.cadence;
  for (const View& view : views_) context_.memories.tend(view.memory);
  choose_views(attendance_.beaten_at() - context_.pulses(0.9));
  attendance_.begin_period(context_.clock.instant_of(cadence.last_beat()));
  const WallTime next_tick =
      context_.layout.tick_of(context_.layout.epoch_at(cadence.last_beat()) + 1);
  awaited_ = next_tick - cadence.last_beat() < cadence.period() || cadence.beats_are_rare();
  listen_at_ = context_.now() + cadence.stagger() + context_.pulses(1.0 / 16);
  stamp();
  const uint64_t turn = cadence.last_beat().time_since_epoch() /
                        (cadence.period() * 4 / context_.tuning.boards_in_use);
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
    return std::min(view.written_at, view.answered_at) < attendance_.beaten_at() || fitness_changed;
  };
  choose_views(attendance_.beaten_at());
  const uint64_t turn = context_.cadence.last_pulse().time_since_epoch() / context_.cadence.pulse();
  for (View& view : views_) {
    if (!view.in_use && &view != &views_[turn % views_.size()]) continue;
    if (lacks_beat(view)) write(view);
    read(view);
  }
}

void Board::pulse(bool awake) {
  if (!context_.cadence.beats_are_rare() || (!awake && !awake_since_)) return;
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
  if (!context_.cadence.beats_are_rare()) return true;
  if (process == context_.self)
    return awake_since_ && *awake_since_ < attendance_.as_of() - context_.pulses(0.5);
  const auto& presences = attendance_.presences();
  const auto presence = presences.find(process);
  return presence != presences.end() && presence->second.beat.pulsed;
}

void Board::choose_views(Instant answered_since) {
  // A rescuer must keep its places, and be seen by whichever member comes back.
  const bool all = cell_ != context_.home || !as_of() || attendance_.is_mending_loss();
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
  // If more have come into use, the last of those before may be dead.
  if (used > 0 && used < views_.size() && views_[used].in_use) {
    attendance_.suspect_loss(views_[used - 1].memory);
  }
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

Instant Board::listen(bool for_leader) {
  // A beat that has only just been missed can wait for the next read, unless a seal waits for it.
  if (attendance_.is_complete() || !(awaited_ || attendance_.has_straggler())) return kNever;
  if (context_.now() < listen_at_) return listen_at_;
  for (size_t tried = 0; tried < views_.size(); ++tried) {
    View& view = views_[next_view_++ % views_.size()];
    if (view.in_use && view.reads_in_flight == 0 &&
        context_.memories.contact(view.memory) == Contact::kPrompt) {
      read(view);
      break;
    }
  }
  const Duration waited = context_.now() - attendance_.beaten_at();
  listen_at_ =
      context_.now() + std::clamp(waited / 2, context_.pulses(1.0 / 16), context_.pulses(1.0 / 4));
  // With a head start, a beat that is this late can wait for a pulse. After a mass fault the cores
  // are needed for takeovers, and not for every speaker to look for the dead.
  if (!for_leader && context_.cadence.head_start() > 0ns && waited > context_.pulses(0.5)) {
    listen_at_ = std::max(listen_at_, attendance_.next_timeout());
  }
  return listen_at_;
}

Instant Board::hurry() {
  if (attendance_.as_of() >= warm_at_) return kNever;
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
    if (beat->map_version != own_.map_version) attendance_.keep_claims(*beat, own_.rounds.size());
    if (beat->rounds.size() != own_.rounds.size()) continue;
    // Its time says how old it is. Should the clocks disagree, it is no older than our last read.
    const auto age_of = [&](WallTime time) {
      return std::clamp(context_.clock.slowed(context_.clock.time() - time), 0ns,
                        now - view.read_at);
    };
    view.slots[place].heard = now - age_of(beat->time);
    news_ |= attendance_.take(*beat, age_of(beat->time), age_of(beat->pulsed.value_or(beat->time)));
    mail_.collect(view.memory, place, beat->process, beat->life, beat->mail_written);
  }
  view.read_at = posted;
  if (view.in_use) news_ |= attendance_.note_read(view.memory, posted);
}

bool Board::shows_everyone(const View& view) const {
  return std::ranges::all_of(attendance_.presences(), [&](const auto& entry) {
    const auto is_recent = [&](const Slot& slot) {
      return slot.process == entry.first &&
             slot.heard >= entry.second.heard - context_.beat_and(0.5);
    };
    return attendance_.is_dead(entry.second) || std::ranges::any_of(view.slots, is_recent);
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
  return std::max(attendance_.as_of(), context_.now() - context_.tuning.timeout);
}

std::optional<Instant> Board::sure_as_of() const {
  const auto moment = as_of();
  return moment ? std::optional(attendance_.unless_lost(*moment)) : std::nullopt;
}

bool Board::is_calm() const {
  // Only one who looks often can tell how old a beat is, and so whether its own clock is slow.
  const bool checks_clock = (turn_ + context_.life) % kTurnsBetweenClockChecks == 0;
  return can_be_left() && attendance_.as_of() >= attendance_.beaten_at() &&
         !attendance_.is_mending_loss() && own_.fit && !checks_clock;
}

}  // namespace tenure::pod
