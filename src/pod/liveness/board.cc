#include "pod/liveness/board.h"

#include <algorithm>
#include <ranges>

#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

constexpr memory::Address kBoard{{}, memory::Region::kBoard, 0};
// With two, the loss of one delays no beat.
constexpr size_t kMemoriesInUse = 2;
constexpr uint64_t kBeatsBetweenVisits = 2;

std::vector<uint64_t> reordered(std::span<const uint64_t> rounds, std::span<const GroupId> before,
                                std::span<const GroupId> after) {
  std::vector<uint64_t> moved;
  for (const GroupId group : after) {
    const size_t slot = std::ranges::find(before, group) - before.begin();
    moved.push_back(slot < rounds.size() ? rounds[slot] : 0);
  }
  return moved;
}

}  // namespace

Board::Board(const Context& context, const Membership& membership, Memories& memories, CellId cell,
             Mail& mail)
    : context_(context),
      membership_(membership),
      memories_(memories),
      cell_(cell),
      mail_(mail),
      own_{.process = context.self} {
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
  news_ = true;
}

void Board::beat() {
  tend_places();
  choose_views();
  const Instant now = context_.clock.monotonic();
  stalls_[context_.self].note(now - std::exchange(last_beat_, now), now);
  beaten_at_ = asked_at_ = context_.now();
  // All visit the same memory at the same time.
  const uint64_t beat = context_.clock.time().time_since_epoch() / context_.pace.beat;
  for (View& view : views_) {
    const bool visits = beat % kBeatsBetweenVisits == 0 &&
                        &view == &views_[beat / kBeatsBetweenVisits % views_.size()];
    const bool is_read = view.in_use || (visits && is_worth_visit(view));
    if (is_read || is_place_due(view)) write(view);
    if (is_read) read(view);
  }
  news_ = true;
}

// A visit looks for a member who is missing, or for an outsider that has a place there and is not
// seen elsewhere. Or it learns that a late memory is prompt again.
bool Board::is_worth_visit(const View& view) const {
  const auto is_missing = [&](ServerId member) {
    return member != context_.self && heard(member) + context_.pace.suspicion <= read_at_;
  };
  const auto is_stray = [&](ServerId accessor) {
    return accessor.value < context_.layout.servers() && is_missing(accessor) &&
           !membership_.is_dead(accessor);
  };
  return memories_.contact(view.memory) != Contact::kPrompt ||
         std::ranges::any_of(context_.layout.servers_in(cell_), is_missing) ||
         std::ranges::any_of(memories_.last_info(view.memory).remote_accessors, is_stray);
}

bool Board::has_place(const View& view) const {
  return memories_.contact(view.memory) != Contact::kSilent;
}

bool Board::is_astray() const {
  return std::ranges::none_of(own_.rounds, std::identity()) &&
         std::ranges::none_of(views_ | std::views::take(kMemoriesInUse),
                              [&](const View& view) { return has_place(view); });
}

// Those who fill a memory's places are alive, so that is where the beats are.
bool Board::is_crowded_out() const {
  return cell_ != context_.home && is_astray() &&
         std::ranges::any_of(views_, [&](const View& view) {
           return !has_place(view) && memories_.is_in_reach(view.memory);
         });
}

// A member comes by within a round of visits. Of an outsider it must first learn from a host's
// info.
bool Board::may_miss_members() const {
  const int beats = 2 * kBeatsBetweenVisits * views_.size();
  const Duration wait =
      context_.pace.beat * beats + (cell_ == context_.home ? 0ns : context_.pace.between_infos);
  return is_crowded_out() ||
         (is_astray() && is_in_reach() && context_.now() < astray_since_ + wait);
}

// One that is crowded out waits for a place among the beats. Any other is a member's.
void Board::tend_places() {
  const bool waits = is_crowded_out();
  for (const View& view : views_) {
    if (waits && has_place(view)) memories_.leave(view.memory);
    if (!waits || memories_.is_in_reach(view.memory)) memories_.tend(view.memory);
  }
  // When those two memories die, a member does not wait: the others move along with it.
  const bool waits_anew = cell_ == context_.home ? fitness() == Fitness::kUnfit && !is_in_reach()
                                                 : fitness() == Fitness::kUnfit || !is_astray();
  if (waits_anew) astray_since_ = context_.now();
}

void Board::choose_views() {
  std::vector<ServerId> main;
  std::vector<ServerId> with_members;
  for (View& view : views_) {
    view.in_use = main.size() < kMemoriesInUse;
    if (!view.in_use || view.answered_at < beaten_at_ ||
        !memories_.answers_within(view.memory, context_.pace.timeout)) {
      continue;
    }
    if (shows_everyone(view)) {
      main.push_back(view.memory);
    } else if (cell_ == context_.home && shows_members(view)) {
      with_members.push_back(view.memory);
    }
  }
  // Two outsiders may hold the spare places of different memories, so that none shows both.
  mail_.set_carriers(std::move(main.empty() ? with_members : main));
}

// A rescuer must keep its places, which another may take after a timeout's silence. It does no
// more than that, since a lone survivor has the boards of the whole pod to tend.
bool Board::is_place_due(const View& view) const {
  return cell_ != context_.home && context_.now() >= view.written_at + context_.pace.suspicion;
}

bool Board::note_claims(const std::vector<uint64_t>& rounds, uint64_t stalled, bool is_blind) {
  auto said = std::tie(own_.rounds, own_.stalled, own_.is_blind);
  if (!mail_.take_unannounced() && said == std::tie(rounds, stalled, is_blind)) return false;
  said = std::tie(rounds, stalled, is_blind);
  return true;
}

void Board::beat_out_of_turn() {
  for (View& view : views_) {
    // A rescuer's claims must be seen by whichever member comes back.
    if (view.in_use || cell_ != context_.home) write(view);
  }
}

Instant Board::read_at_or_after(Instant due) {
  const bool is_due = asked_at_ < due && due <= context_.now();
  if (is_due) asked_at_ = context_.now();
  for (View& view : views_) {
    // A newcomer does not wait for a beat once it has a place.
    const bool is_new = view.asked_at == kLongAgo;
    if (view.in_use && is_new) write(view);
    if (view.in_use && (is_due || is_new)) read(view);
  }
  return asked_at_ < due ? due : kNever;
}

void Board::write(View& view) {
  if (!has_place(view)) return;
  view.written_at = context_.now();
  own_.sign = membership_.own();
  own_.skew = context_.clock.own_time() - context_.clock.time();
  own_.program_version = context_.tuning.program_version;
  own_.mail_written = mail_.written_on(view.memory);
  memories_.post(view.memory, Memories::kBoardLane,
                 memory::Write{kBoard, make_slot_that_fits(own_, context_.layout.shape().pod)}, {},
                 {});
}

void Board::read(View& view) {
  if (!has_place(view)) return;
  view.asked_at = context_.now();
  memories_.post(view.memory, Memories::kBoardLane,
                 memory::Read{kBoard, memory::kPlaces * memory::kBoardSlotBytes}, lifetime_.watch(),
                 [this, memory = view.memory, posted = context_.now()](Answer& answer) {
                   const auto view = std::ranges::find(views_, memory, &View::memory);
                   if (view != views_.end() && answer.ok()) take(*view, posted, answer.data);
                 });
}

void Board::take(View& view, Instant posted, ByteView slots) {
  if (posted < view.read_at) return;
  const Layout& layout = context_.layout;
  for (uint32_t place = 0; place < memory::kPlaces; ++place) {
    const ByteView slot = slots.substr(
        std::min<size_t>(place * memory::kBoardSlotBytes, slots.size()), memory::kBoardSlotBytes);
    const auto sum = Reader(slot).fixed<uint64_t>();
    if (sum == view.slots[place].checksum) continue;
    auto beat = parse_slot(slot, layout.shape().pod);
    // Every machine has at least the map of its folder, and none beats by one that replaces it.
    if (!beat || beat->map_version + 1 < layout.map().machine_of(beat->process)) continue;
    // Its stamp says how old it is. Should the clocks disagree, it is no older than our last read.
    const Instant heard = std::max(context_.clock.instant_of_past(beat->sign.stamp), view.read_at);
    view.slots[place] = {sum, beat->process, heard};
    newest_map_ = std::max(newest_map_, {beat->map_version, beat->process});
    const bool is_known = beat->process.value < layout.servers();
    const bool undated = is_undated(*beat, view);
    const bool may_be_old = undated || heard < context_.now() - context_.pace.timeout;
    // It undoes no verdict. If its writer lives, this memory comes into use and shows the next.
    if (!(may_be_old && is_known && membership_.is_dead(beat->process))) {
      sightings_.push_back({{beat->process, beat->sign}, heard});
    }
    if (beat->process == context_.self || !is_known || layout.is_removed(beat->process)) continue;
    mail_.collect(view.memory, place, beat->process, beat->sign.incarnation, beat->mail_written);
    take(*std::move(beat), heard, undated);
  }
  view.read_at = posted;
  view.answered_at = context_.now();
  if (!view.in_use || posted <= read_at_ || is_beside_the_beats(view)) return;
  read_at_ = posted;
  round_trip_ = context_.now() - posted;
  round_trip_lapses_ = context_.clock.monotonic() + context_.pace.timeout;
  news_ = true;
}

// On a slow link a process's own memory answers long before those on which the others beat. Its
// silence says nothing while theirs are still being read.
bool Board::is_beside_the_beats(const View& view) const {
  return !shows_everyone(view) && std::ranges::any_of(views_, [&](const View& other) {
    return other.in_use && other.answered_at > context_.now() - context_.pace.suspicion &&
           other.read_at < view.read_at && shows_everyone(other);
  });
}

// A stamp from a clock that is ahead gives no age, so such a beat may be as old as the last read.
bool Board::is_undated(const Beat& beat, const View& view) const {
  return context_.clock.is_future(beat.sign.stamp) &&
         view.read_at < context_.now() - context_.pace.timeout;
}

void Board::take(Beat beat, Instant heard, bool undated) {
  const auto [entry, is_first] = presences_.try_emplace(beat.process);
  Presence& presence = entry->second;
  const Sign& known = presence.beat.sign;
  const bool is_same_run = beat.sign.incarnation == known.incarnation;
  const bool is_newer = is_same_run ? beat.sign.stamp > known.stamp : heard > presence.heard;
  // However old the first is, a presence always has a beat.
  if (!is_newer && !is_first) return;
  if (is_same_run && presence.heard > began_) {
    // Beats that came while this process was not reading are no stall of their writer's.
    const Duration missed_for = read_at_ - presence.heard + context_.pace.beat;
    stalls_[beat.process].note(std::min(beat.sign.stamp - known.stamp, missed_for),
                               context_.clock.monotonic());
  }
  // The claims of a process with another map may be on other groups. Until one of us has caught
  // up, its last ones stand.
  if (beat.map_version != own_.map_version) {
    beat.rounds = presence.beat.rounds;
    beat.stalled = presence.beat.stalled;
  }
  beat.rounds.resize(own_.rounds.size());
  if (is_same_run && beat.program_version.empty())
    beat.program_version = presence.beat.program_version;
  news_ |= beat.rounds != presence.beat.rounds || presence.heard < read_at_ - context_.pace.overdue;
  presence = {std::move(beat), std::max(heard, presence.heard), undated};
}

bool Board::misses(const View& view, ServerId process, Instant heard) const {
  const auto is_recent = [&](const Slot& slot) {
    return slot.process == process && slot.heard >= heard - context_.pace.overdue;
  };
  return read_at_ - heard <= context_.pace.timeout && std::ranges::none_of(view.slots, is_recent);
}

bool Board::shows_everyone(const View& view) const {
  return std::ranges::none_of(
      presences_, [&](const auto& entry) { return misses(view, entry.first, entry.second.heard); });
}

bool Board::shows_members(const View& view) const {
  return std::ranges::none_of(presences_, [&](const auto& entry) {
    return context_.layout.cell_of(entry.first) == cell_ &&
           misses(view, entry.first, entry.second.heard);
  });
}

Duration Board::round_trip() const {
  return context_.clock.monotonic() < round_trip_lapses_ ? round_trip_ : 0ns;
}

Instant Board::heard(ServerId process) const {
  const auto presence = presences_.find(process);
  return presence == presences_.end() ? kLongAgo : presence->second.heard;
}

Duration Board::longest_stall(ServerId process) const {
  const auto stall = stalls_.find(process);
  return stall == stalls_.end() ? 0ns : stall->second.get();
}

Fitness Board::fitness() const {
  if (is_crowded_out()) return Fitness::kUnfit;
  const auto answers_within = [&](Duration limit) {
    return is_majority([&](ServerId id) { return memories_.answers_within(id, limit); });
  };
  if (answers_within(context_.pace.suspicion)) return Fitness::kPrompt;
  return answers_within(context_.pace.timeout) ? Fitness::kSlow : Fitness::kUnfit;
}

bool Board::is_in_reach() const {
  return is_majority([&](ServerId memory) { return memories_.is_in_reach(memory); });
}

bool Board::is_majority(const std::function<bool(ServerId memory)>& holds) const {
  const size_t count = std::ranges::count_if(views_, holds, &View::memory);
  return count >=
         consensus::majority_of(std::min<size_t>(context_.layout.shape().replicas, views_.size()));
}

}  // namespace tenure::pod
