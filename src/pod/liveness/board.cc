#include "pod/liveness/board.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

// A beat that changes wakes every loop in the cell, so the skew in it ignores less than this.
constexpr Duration kSkewResolution = 1ms;
// An outsider goes by so many memories in finding that another holds the spare places.
constexpr int kMemoriesThatCrowdOut = 2;

std::vector<uint64_t> reordered(std::span<const uint64_t> rounds, std::span<const GroupId> before,
                                std::span<const GroupId> after) {
  std::vector<uint64_t> moved;
  for (const GroupId group : after) {
    const size_t slot = std::ranges::find(before, group) - before.begin();
    moved.push_back(slot < rounds.size() ? rounds[slot] : 0);
  }
  return moved;
}

size_t majority_among(size_t memories, const Layout& layout) {
  return consensus::majority_of(std::min<size_t>(layout.shape().replicas, memories));
}

// The board has no handshake, so beats of another protocol fail their checksums instead. Mail is
// read only from a slot whose beat has passed.
PodId seed_of_beats(const Context& context) {
  return context.layout.shape().pod + (context.protocol() - kFirstProtocol);
}

}  // namespace

Board::Board(const Context& context, const Membership& membership, Memories& memories,
             Pulser& pulser, PacketScheduler& scheduler, CellId cell, Mail& mail)
    : context_(context),
      membership_(membership),
      memories_(memories),
      pulser_(pulser),
      scheduler_(scheduler),
      cell_(cell),
      mail_(mail),
      own_{.process = context.self,
           .program_version = std::string(context.tuning.program_version)} {
  rearrange({});
  beat();
}

Board::~Board() {
  mail_.close();
  for (const View& view : views_) memories_.leave(view.memory);
}

void Board::rearrange(std::span<const GroupId> groups_before) {
  const Layout& layout = context_.layout;
  const bool has_no_place = layout.is_removed(context_.self) ||
                            context_.tuning.machine < layout.map().machine_of(context_.self);
  const auto memories = has_no_place ? std::span<const ServerId>() : layout.servers_in(cell_);
  for (const View& view : std::exchange(views_, {})) {
    std::ranges::count(memories, view.memory) ? views_.push_back(view)
                                              : memories_.leave(view.memory);
  }
  for (const ServerId memory : memories) {
    if (!std::ranges::count(views_, memory, &View::memory)) views_.push_back({memory});
  }

  std::erase_if(presences_, [&](const auto& entry) { return layout.is_removed(entry.first); });
  for (auto& [process, presence] : presences_) {
    presence.beat.rounds = reordered(presence.beat.rounds, groups_before, layout.groups_in(cell_));
  }
  own_.rounds = reordered(own_.rounds, groups_before, layout.groups_in(cell_));
  own_.map_version = layout.map().version;
  has_changed_ = news_ = true;
  compose_beat();
  follow_places();
}

void Board::take(const Pulser::Outlook& outlook) {
  const bool has_changed = std::exchange(pulsing_, outlook.pulsing) != outlook.pulsing;
  news_ |= has_changed;
  stuck_after_ = outlook.stuck_after;
  own_lateness_ = outlook.lateness;
  if (const std::optional<Pulser::Reading>& reading = outlook.reading) {
    const auto view = std::ranges::find(views_, reading->memory, &View::memory);
    if (view != views_.end()) take(*view, reading->posted, reading->board, reading->not_before);
  } else if (!has_changed) {
    return;
  }
  watched_processes_.clear();
  for (const View& view : views_) {
    for (uint32_t place = 0; view.memory == watched_ && place < memory::kPlaces; ++place) {
      const std::optional<ServerId> process = view.slots[place].process;
      if (pulsing_[place] && process) watched_processes_.push_back(*process);
    }
  }
}

void Board::beat() {
  tend_places();
  compose_beat();
  follow_places();
  const Pace& pace = context_.pace;
  const bool is_due = context_.now() + pace.beat / 2 >= pulsed_at_ + pace.outsiders_pulse;
  if (!is_home() && is_due) pulse_everywhere();
  // Those without a place get no turn.
  for (size_t tries = 0; tries < views_.size(); ++tries) {
    turn_ = (turn_ + 1) % views_.size();
    if (has_place(views_[turn_])) break;
  }
  for (View& view : views_) {
    const bool has_turn = &view == &views_[turn_];
    if (has_place(view) && is_wanted(view, has_turn) && may_read(view, has_turn)) read(view);
  }
  news_ = true;
}

// It follows everyone who is present and not watched. It looks elsewhere, a memory in each beat,
// for members who are missing and outsiders that hold a place, or to learn that a late memory is
// prompt.
bool Board::is_wanted(const View& view, bool has_turn) const {
  const auto is_followed_here = [&](const auto& entry) {
    const auto& [process, presence] = entry;
    if (presence.seen_on != view.memory || is_watched(process) || is_left_to_judge(process))
      return false;
    // A late memory shows only pulses that are too old for presence, and no verdict waits for it.
    const bool may_pulse_late = memories_.contact(view.memory) == Contact::kLate &&
                                context_.now() < presence.heard + context_.pace.timeout;
    return read_at_ < absent_at(presence) || may_pulse_late;
  };
  if (std::ranges::any_of(presences_, is_followed_here)) return true;
  if (view.memory == watched_ && !is_watched(context_.self)) return true;
  const auto is_stray = [&](ServerId accessor) {
    return accessor.value < context_.layout.servers() && !is_watched(accessor) &&
           !membership_.is_dead(accessor) && !is_left_to_judge(accessor);
  };
  // To a loop that is late itself, every memory seems late, and a read would change nothing.
  const bool is_late =
      !memories_.answers_within(view.memory, context_.pace.overdue + own_lateness_);
  return has_turn &&
         (lacks_member(true) || is_late ||
          std::ranges::any_of(memories_.last_info(view.memory).remote_accessors, is_stray));
}

bool Board::lacks_member(bool counts_dead) const {
  return std::ranges::any_of(context_.layout.servers_in(cell_), [&](ServerId member) {
    if (is_watched(member) || (!counts_dead && membership_.is_dead(member))) return false;
    return !is_left_to_judge(member) ||
           context_.now() >= heard(member) + context_.pace.lasting_suspicion;
  });
}

bool Board::is_watched(ServerId process) const {
  return std::ranges::count(watched_processes_, process) > 0;
}

bool Board::is_left_to_judge(ServerId process) const {
  if (!has_better_judge_ || is_watched(process) || context_.layout.cell_of(process) != cell_)
    return false;
  if (membership_.is_dead(process)) return true;
  // One that pulses only on other memories has to be followed there.
  const auto presence = presences_.find(process);
  return presence != presences_.end() && presence->second.seen_on == watched_ &&
         context_.now() < presence->second.heard + context_.pace.lasting_suspicion;
}

bool Board::is_calm() const {
  return !lacks_member(false) && std::ranges::all_of(presences_, [&](const auto& entry) {
    return is_watched(entry.first) || read_at_ >= absent_at(entry.second) ||
           is_left_to_judge(entry.first);
  });
}

bool Board::has_place(const View& view) const {
  return memories_.contact(view.memory) != Contact::kSilent;
}

bool Board::is_onlooker() const {
  return !is_home() && std::ranges::none_of(own_.rounds, std::identity());
}

std::vector<ServerId> Board::turned_away() const {
  std::vector<ServerId> processes;
  for (const View& view : views_) {
    const std::optional<ServerId> process = memories_.last_info(view.memory).turned_away;
    if (process && process->value < context_.layout.servers() && has_place(view))
      processes.push_back(*process);
  }
  return processes;
}

bool Board::is_crowded_out() const {
  if (!is_onlooker()) return false;
  int refusals = 0;
  for (const View& view : views_) {
    if (has_place(view)) return false;
    if (memories_.is_in_reach(view.memory) && ++refusals == kMemoriesThatCrowdOut) break;
  }
  return refusals > 0;
}

// One that is crowded out gives up the places that it has, or two outsiders would have half each.
void Board::tend_places() {
  const bool waits = is_crowded_out();
  for (const View& view : views_) {
    if (waits && has_place(view)) memories_.leave(view.memory);
    if (!waits || memories_.is_in_reach(view.memory)) memories_.tend(view.memory);
    if (is_onlooker()) memories_.refresh_info(view.memory, context_.pace.visit);
  }
}

// All watch the first memory that is prompt, so that one host in the cell wakes for them all.
void Board::follow_places() {
  std::vector<ServerId> places;
  std::optional<ServerId> watched;
  for (View& view : views_) {
    const Contact contact = memories_.contact(view.memory);
    if (contact == Contact::kSilent) view.asked_at = kLongAgo;
    if (contact != Contact::kSilent) places.push_back(view.memory);
    const bool serves = view.memory == watched_ && is_watched(context_.self) && has_place(view);
    if ((contact == Contact::kPrompt || serves) && !watched) watched = view.memory;
  }
  if (is_home()) {
    if (std::exchange(watched_, watched) != watched) {
      watched_processes_.clear();
      news_ = true;
    }
    pulser_.set_memories(places, watched);
  }
  mail_.set_carriers(std::move(places));
}

void Board::note_claims(const std::vector<uint64_t>& rounds, uint64_t stalled, uint64_t unproven,
                        bool is_blind) {
  auto said = std::tie(own_.rounds, own_.stalled, own_.unproven, own_.is_blind);
  if (said == std::tie(rounds, stalled, unproven, is_blind)) return;
  said = std::tie(rounds, stalled, unproven, is_blind);
  has_changed_ = true;
}

void Board::compose_beat() {
  const Duration skew = context_.clock.own_time() - context_.clock.time();
  if (std::chrono::abs(skew - own_.skew) >= kSkewResolution) own_.skew = skew;
  own_.sign = membership_.own();
  own_.sign.stamp = {};
  own_.is_real_time = pulser_.is_real_time();
  encoded_beat_ = encode_beat(own_, seed_of_beats(context_));
  if (is_home()) pulser_.set_beat(encoded_beat_, membership_.own());
}

memory::Write Board::next_pulse() {
  const WallTime least = std::max(context_.clock.time(), membership_.own().stamp);
  return write_of_pulse(pulser_.issue(least), encoded_beat_);
}

void Board::pulse_everywhere() {
  pulsed_at_ = context_.now();
  const memory::Write write = next_pulse();
  for (const View& view : views_) {
    if (has_place(view)) memories_.post_quietly(view.memory, write);
  }
}

Instant Board::advance(Instant read_due) {
  Sign sign = membership_.own();
  sign.stamp = {};
  if (std::exchange(has_changed_, false) || (is_home() && sign != own_.sign)) {
    compose_beat();
    pulse_everywhere();
  }
  const Instant now = context_.now();
  const Instant counted_at = count_answers();
  // Reads may be lost, so they are posted again after a beat.
  const auto ask_at = [&] {
    if (read_due <= read_at_) return kNever;
    return all_asked_at_ < read_due ? read_due : all_asked_at_ + context_.pace.beat;
  };
  const bool asks_all = ask_at() <= now && may_read_all(all_asked_at_ > read_at_);
  if (asks_all) all_asked_at_ = now;
  bool has_new_place = false;
  for (View& view : views_) {
    // A newcomer does not wait for a beat once it has a place.
    const bool is_new = view.asked_at == kLongAgo && has_place(view);
    has_new_place |= is_new;
    if (asks_all || is_new) read(view);
  }
  if (has_new_place) follow_places();
  // What has to wait for its turn gets that at a beat.
  return news_ ? now : std::min(ask_at() > now ? ask_at() : kNever, counted_at);
}

// The look at one memory after another is a single wish, whichever memory it has come to.
bool Board::may_read(View& view, bool has_turn) {
  using enum PacketScheduler::Urgency;
  const uint32_t target = has_turn ? kMaxServers + cell_.value : view.memory.value;
  const bool may = scheduler_.may_send({PacketScheduler::Errand::kRead, target},
                                       view.read_at < view.asked_at ? kRepeat : kFirst);
  if (!may) view.left_out_at = context_.now();
  return may;
}

bool Board::may_have_missed_pulses(Instant heard) const {
  const Pace& pace = context_.pace;
  return std::ranges::any_of(views_, [&](const View& view) {
    if (!has_place(view))
      return !memories_.is_in_reach(view.memory) && !memories_.has_had_its_attaches(view.memory);
    const Instant left_out_at = std::max(view.left_out_at, memories_.left_out_at(view.memory));
    return left_out_at >= context_.now() - pace.timeout &&
           view.read_at < heard + pace.timeout - pace.overdue;
  });
}

// All are asked or none, since a process may pulse on the very one that was left out.
bool Board::may_read_all(bool is_repeat) {
  using enum PacketScheduler::Urgency;
  const auto places = std::ranges::count_if(views_, std::bind_front(&Board::has_place, this));
  return places == 0 ||
         scheduler_.may_send({PacketScheduler::Errand::kWholeRead, cell_.value},
                             is_repeat ? kRepeat : kForVerdict, static_cast<int>(places));
}

// It pulses there too, unless it sees that the Pulser does.
void Board::read(View& view) {
  if (!has_place(view) || std::exchange(view.asked_at, context_.now()) == context_.now()) return;
  if (!is_watched(context_.self)) {
    memories_.post(view.memory, Memories::kBoardLane, next_pulse(), {}, {});
  }
  memories_.post(view.memory, Memories::kBoardLane, read_of_board(), lifetime_.watch(),
                 [this, memory = view.memory, posted = context_.now()](Answer& answer) {
                   const auto view = std::ranges::find(views_, memory, &View::memory);
                   if (view == views_.end() || !answer.ok()) return;
                   take(*view, posted, answer.data, {});
                   count_answers();
                 });
}

// A process may reach only some of the memories. So once a majority has answered, the others that
// are prompt get a moment more. Returns when that is over.
Instant Board::count_answers() {
  const Instant now = context_.now();
  if (majority_answered_at_ == kNever) {
    absl::InlinedVector<Instant, memory::kPlaces> reads;
    for (const View& view : views_) {
      if (view.read_at > read_at_) reads.push_back(view.read_at);
    }
    const size_t majority = majority_among(views_.size(), context_.layout);
    if (reads.size() < majority || all_asked_at_ <= read_at_) return kNever;
    std::ranges::sort(reads, std::greater());
    majority_read_at_ = std::min(reads[majority - 1], all_asked_at_);
    majority_answered_at_ = now;
  }
  const auto is_awaited = [&](const View& view) {
    return view.read_at < majority_read_at_ && memories_.contact(view.memory) == Contact::kPrompt;
  };
  const Instant patience_ends = majority_answered_at_ + context_.pace.retry;
  if (now < patience_ends && std::ranges::any_of(views_, is_awaited)) return patience_ends;
  read_at_ = majority_read_at_;
  majority_answered_at_ = kNever;
  news_ = true;
  return kNever;
}

void Board::take(View& view, Instant posted, ByteView board, std::span<const Instant> not_before) {
  for (uint32_t place = 0; place < memory::kPlaces; ++place) {
    const std::optional<Slot> slot = parse_slot(board, place);
    const Seen& seen = view.slots[place];
    if (!slot || (slot->pulse.stamp == seen.stamp && slot->mail == seen.mail)) continue;
    // The Pulser's reads and the loop's may overtake each other.
    if (posted < view.read_at && slot->pulse.stamp < seen.stamp) continue;
    Instant landed_after = posted < view.read_at ? kLongAgo : view.read_at;
    if (!not_before.empty()) {
      landed_after = std::max(landed_after, not_before[place]);
      // One that pulses as often as this process is as recent, whatever its clock says.
      const bool is_misdated =
          context_.clock.is_future(slot->pulse.stamp) ||
          context_.clock.instant_of_past(slot->pulse.stamp) < not_before[place];
      if (is_misdated && pulsing_[place])
        landed_after = std::max(landed_after, context_.now() - context_.pace.beat);
    }
    take(view, place, *slot, landed_after);
  }
  view.read_at = std::max(view.read_at, posted);
}

void Board::take(View& view, uint32_t place, const Slot& slot, Instant not_before) {
  const Layout& layout = context_.layout;
  const Clock& clock = context_.clock;
  std::optional<Beat> beat = parse_beat(slot.beat, seed_of_beats(context_));
  // Every machine has at least the map of its folder, and none beats by one that replaces it.
  if (!beat || beat->map_version + 1 < layout.map().machine_of(beat->process)) return;
  const ServerId process = beat->process;
  const WallTime stamp = beat->sign.stamp = slot.pulse.stamp;
  const bool is_stuck = slot.pulse.loop_late >= stuck_after_;
  if (is_stuck) beat->sign.fitness = Fitness::kStuck;
  const bool is_new_pulse = view.slots[place].stamp != stamp;
  news_ |= view.slots[place].beat_checksum != slot.beat_checksum;
  view.slots[place] = {stamp, slot.beat_checksum, slot.mail, process};
  newest_map_ = std::max(newest_map_, {beat->map_version, process});

  // Its stamp says how old it is. Should the clocks disagree, it is no older than our last read.
  const Instant heard = std::max(clock.instant_of_past(stamp), not_before);
  const Instant long_ago = context_.now() - context_.pace.timeout;
  // A stamp from a clock that is ahead gives no age.
  const bool is_undated = clock.is_future(stamp) && not_before < long_ago;
  const bool is_known = process.value < layout.servers();
  // One that may be old undoes no verdict. If its writer lives, the next will.
  const bool may_be_old = is_undated || heard < long_ago;
  const bool is_buried = may_be_old && is_known && membership_.is_dead(process);
  // One that has been held up on its way lands on top of later ones, and would pass for recent.
  const auto known = presences_.find(process);
  const bool is_straggler = known != presences_.end() && stamp <= known->second.beat.sign.stamp &&
                            beat->sign.incarnation == known->second.beat.sign.incarnation;
  if (is_new_pulse && !is_straggler && !is_buried && process != context_.self) {
    sightings_.push_back({{process, beat->sign}, not_before});
  }
  if (process == context_.self || !is_known || layout.is_removed(process)) return;
  // Its letters are as old, and bear signs of life too.
  if (!is_buried) mail_.collect(view.memory, place, process, beat->sign.incarnation, slot.mail);
  if (!is_new_pulse) return;
  take({*std::move(beat), heard, is_undated, is_stuck, slot.pulse.longest_stall, view.memory});
}

void Board::take(Presence seen) {
  Beat& beat = seen.beat;
  const auto [entry, is_first] = presences_.try_emplace(beat.process);
  Presence& presence = entry->second;
  const Sign& known = presence.beat.sign;
  const bool is_same_run = beat.sign.incarnation == known.incarnation;
  const bool is_newer = is_same_run ? beat.sign.stamp > known.stamp : seen.heard > presence.heard;
  // However old the first is, a presence always has a beat.
  if (!is_newer && !is_first) return;
  // The claims of a process with another map may be on other groups. Until one of us has caught
  // up, its last ones stand.
  if (beat.map_version != own_.map_version) {
    beat.rounds = presence.beat.rounds;
    beat.stalled = presence.beat.stalled;
    beat.unproven = presence.beat.unproven;
  }
  beat.rounds.resize(own_.rounds.size());
  if (is_same_run && beat.program_version.empty())
    beat.program_version = presence.beat.program_version;
  news_ |= seen.is_stuck != presence.is_stuck || presence.heard < read_at_ - context_.pace.overdue;
  seen.heard = std::max(seen.heard, presence.heard);
  presence = std::move(seen);
}

Instant Board::heard(ServerId process) const {
  const auto presence = presences_.find(process);
  return presence == presences_.end() ? kLongAgo : presence->second.heard;
}

Instant Board::absent_at(const Presence& presence) const {
  const bool is_member = context_.layout.cell_of(presence.beat.process) == cell_;
  return presence.heard + (is_member ? context_.pace.suspicion : context_.pace.timeout);
}

Duration Board::longest_stall(ServerId process) const {
  if (process == context_.self) return pulser_.longest_stall();
  const auto presence = presences_.find(process);
  return presence == presences_.end() ? 0ns : presence->second.longest_stall;
}

bool Board::lacks_real_time(ServerId process) const {
  if (process == context_.self) return !pulser_.is_real_time();
  return presences_.contains(process) && !presences_.at(process).beat.is_real_time;
}

Fitness Board::fitness() const {
  if (is_crowded_out()) return Fitness::kUnfit;
  const auto answers_within = [&](Duration limit) {
    return is_majority(
        [&](const View& view) { return memories_.answers_within(view.memory, limit); });
  };
  if (answers_within(context_.pace.suspicion)) return Fitness::kPrompt;
  return answers_within(context_.pace.timeout) ? Fitness::kSlow : Fitness::kUnfit;
}

size_t Board::answering() const {
  return std::ranges::count_if(views_, [&](const View& view) {
    return memories_.answers_within(view.memory, context_.pace.timeout);
  });
}

bool Board::is_in_reach() const {
  return is_majority([&](const View& view) { return memories_.is_in_reach(view.memory); });
}

bool Board::is_majority(const std::function<bool(const View&)>& holds) const {
  size_t missing = majority_among(views_.size(), context_.layout);
  return std::ranges::any_of(views_,
                             [&](const View& view) { return holds(view) && --missing == 0; });
}

}  // namespace tenure::pod
