#include "consensus/salvage.h"

#include <fmt/format.h>

#include <memory>

#include "base/planted.h"
#include "consensus/holes.h"
#include "consensus/lost_history.h"
#include "consensus/search.h"
#include "consensus/unnamed_forks.h"

namespace tenure::consensus {
namespace {

class Salvage : public std::enable_shared_from_this<Salvage> {
 public:
  Salvage(Environment& environment, Machine& machine, Findings findings, Lifetime::Watch caller,
          std::function<void(Remains)> done)
      : environment_(environment),
        machine_(machine),
        caller_(std::move(caller)),
        done_(std::move(done)) {
    for (const Finding* finding : findings) findings_.push_back(*finding);
  }

  // A memory that gives no grant, as on a full disk, can still be read.
  void start() {
    for (const ServerId memory : readable_) {
      const Contact contact = environment_.contact(memory);
      if (contact == Contact::kSilent || std::ranges::count(findings_, memory, &Finding::memory)) {
        continue;
      }
      look_at(memory, contact == Contact::kStuck && !environment_.last_info(memory).disk_hangs);
    }
    if (awaited_ == 0) search();
  }

 private:
  void look_at(ServerId memory, bool is_stuck) {
    ++awaited_;
    const auto read = [=, this](memory::Address from, uint32_t length, OnAnswer done) {
      const memory::Read verb{from, length};
      is_stuck ? environment_.peek(memory, verb, caller_, std::move(done))
               : environment_.post(memory, verb, caller_, std::move(done));
    };
    inspect(environment_.settings(), memory, read,
            [this, memory, is_stuck, self = shared_from_this()](std::optional<Finding> finding) {
              if (finding) {
                (is_stuck ? stuck_ : findings_).push_back(*std::move(finding));
              } else {
                unread_.push_back({memory, kEndOfAnyLog});
              }
              if (--awaited_ == 0) search();
            });
  }

  bool is_former(ServerId memory) const { return std::ranges::count(former_, memory) > 0; }

  // The members of a former cell stay as they were, so only ballots can speak for its branch.
  const Accepted* choose_newest() {
    std::vector<const Finding*> former;
    for (const Finding& finding : findings_) {
      pointers_.push_back(&finding);
      (is_former(finding.memory) ? former : of_cell_).push_back(&finding);
    }
    const Accepted* here = newest_in(of_cell_);
    const Accepted* there = newest_in(former);
    if (there) remains_.highest = there->ballot;
    std::vector<ServerId> unheard = former_;
    for (const Finding& finding : findings_) std::erase(unheard, finding.memory);
    if (here && !(there && outranks(*there, *here))) {
      std::erase_if(unread_, [&](const Extent& unread) { return is_former(unread.memory); });
      remains_.passed_over = std::move(unheard);
      return here;
    }
    // Nothing shows where the group came from, so a cell that is unheard may have all that is left.
    for (const ServerId memory : unheard) unread_.push_back({memory, kEndOfAnyLog});
    return there;
  }

  void search() {
    const Settings& settings = environment_.settings();
    const Accepted* accepted = choose_newest();
    const Record newest = accepted ? accepted->record : Record();
    newest_position_ = newest.position;
    for (const Finding& stuck : stuck_)
      unread_.push_back({stuck.memory, most_held_by(stuck, accepted)});
    // The branches that any record shows have been weighed already.
    Ballot highest;
    std::vector<Extent> extents;
    for (const Finding& finding : findings_) {
      if (finding.newest) highest = std::max(highest, finding.newest->ballot);
      extents.push_back(extent_of(finding));
    }
    search({{settings.pod, settings.group, newest.forks}, extents, highest});
  }

  void search(SearchRequest request) {
    request.on_entry = [this](ServerId memory, Position position, ByteView bytes) {
      unnamed_.note(memory, position, bytes);
    };
    search_back(environment_, request, caller_,
                [this, request, self = shared_from_this()](Searched searched) {
                  log().id = std::move(searched.log);
                  log().tail_start = searched.position;
                  log().tail = std::move(searched.checkpoint);
                  take_branch(request, std::move(searched.unread));
                });
  }

  // A fork that nothing names has hidden its branch from that search.
  void take_branch(SearchRequest request, std::vector<Extent> unread) {
    unnamed_.guess(log().id, *request.follows_forks_above,
                   [=, this, self = shared_from_this()](LogId later) mutable {
                     if (later.forks != log().id.forks) {
                       request.follows_forks_above = later.forks.back().ballot;
                       request.log = std::move(later);
                       return search(std::move(request));
                     }
                     std::ranges::copy(unread, std::back_inserter(unread_));
                     log().tail.empty() ? take_from_buffers() : read_on();
                   });
  }

  // A spare that hangs must bar no recovery. Only its own buffers can show that it is one, since
  // the newest record of the others may be from before it became a member.
  static Position most_held_by(const Finding& stuck, const Accepted* newest) {
    const bool is_member = newest && std::ranges::count(memories_of(newest->record), stuck.memory);
    if (is_member) return kEndOfAnyLog;
    if (!stuck.newest) return end_of(stuck);
    if (!newest || !outranks(*newest, *stuck.newest)) return kEndOfAnyLog;
    return stuck.newest->record.forks == newest->record.forks ? end_of(stuck) : Position(0);
  }

  // What lies beyond a memory's own record may be of a later branch, however short that is, and
  // however far an earlier one sticks out. Files that do not match may have one anywhere.
  Extent extent_of(const Finding& finding) const {
    const Position end(finding.info.log_bytes.value_or(newest_position_.value));
    const memory::Origin origin = finding.info.origin;
    const bool is_mixed = origin == memory::Origin::kOld || origin == memory::Origin::kDamaged;
    const bool tells =
        finding.newest && (!is_mixed || finding.descends_from(finding.newest->written_for));
    return {finding.memory, end, tells ? finding.newest->record.position : Position(0)};
  }

  void read_on() {
    read_from(log().tail_end(), {}, [this](ByteView entries) {
      append(entries);
      take_from_buffers();
    });
  }

  // `maybe` is taken where a log's damaged bytes show that it lay there.
  template <typename Then>
  void read_from(Position from, std::vector<Record> maybe, Then then) {
    FetchRequest request{.range = {from, from}, .candidates = std::move(maybe)};
    for (const Finding& finding : findings_) {
      if (finding.newest) request.candidates.push_back(finding.newest->record);
      if (end_of(finding) <= from) continue;
      request.range.to = std::max(request.range.to, end_of(finding));
      request.sources.push_back(finding.memory);
    }
    if (request.sources.empty()) return then(ByteView());
    fetch(environment_, log().id, std::move(request), caller_,
          [this, from, then, self = shared_from_this()](const Fetched& fetched) {
            for (const ServerId memory : fetched.silent) {
              unread_.push_back(
                  {memory, std::min(end_of(*std::ranges::find(findings_, memory, &Finding::memory)),
                                    from + fetched.entries.size() + 1)});
            }
            then(fetched.entries);
          });
  }

  void append(ByteView entries) {
    while (!entries.empty()) {
      const ByteView entry = entries.substr(0, claimed_entry_size(entries));
      log().append(entry);
      entries.remove_prefix(entry.size());
    }
  }

  // Where no log goes on, a buffer may. Unless the disks show that its record won, it may have
  // lost, and the new branch starts in its place.
  void take_from_buffers() {
    const Record* checkpoint = nullptr;
    for (const Finding& finding : findings_) {
      if (!finding.newest) continue;
      const Record& record = finding.newest->record;
      if (record.position < log().tail_end() ||
          sound_prefix(log().id, record.position, record.entry) == 0) {
        continue;
      }
      if (record.position == record.checkpoint) {
        if (!checkpoint || checkpoint->position < record.position) checkpoint = &record;
      } else if (record.position == log().tail_end() && !log().tail.empty() && has_won(record)) {
        log().append(record.entry);
        return read_on();
      }
    }
    if (!checkpoint) return rebuild_checkpoint();
    log().tail_start = checkpoint->position;
    if (is_named(*checkpoint)) {
      log().tail = checkpoint->entry;
      return read_on();
    }
    log().tail.clear();
    remains_.checkpoint = checkpoint->entry;
    look_beyond();
  }

  // A checkpoint says nothing that the entries before it do not, so a hole that has taken only a
  // checkpoint can be filled. Either its damaged bytes show that it was that one, or a record says
  // that one lay there and the log goes on just where this one ends. A log that needs no history
  // keeps its hole: the pod map's checkpoints also hold what a process has learnt outside the log.
  void rebuild_checkpoint() {
    const Position position = log().tail_end();
    const auto goes_further = [&](const Finding& finding) { return end_of(finding) > position; };
    if (std::ranges::none_of(findings_, goes_further)) return look_beyond();
    if (log().tail.empty()) return try_in_hole(first_record(log().id, {}));
    if (!environment_.settings().needs_history) return look_beyond();
    replay_in_slices(environment_, log().tail_start, log().tail, {}, machine_, index_, caller_,
                     [this, self = shared_from_this()](bool made_sense) {
                       made_sense ? try_in_hole(next_checkpoint()) : look_beyond();
                     });
  }

  Record next_checkpoint() {
    const Position position = log().tail_end();
    const Bytes state = machine_.snapshot();
    const Bytes payload = make_checkpoint({extend_index(index_, machine_.mark(), position), state});
    return {.position = position,
            .entry = make_entry(log().id, position, EntryKind::kCheckpoint, payload)};
  }

  void try_in_hole(const Record& rebuilt) {
    read_from(log().tail_end(), {rebuilt}, [this, rebuilt](ByteView entries) {
      if (entries.empty()) return read_after(rebuilt);
      append(entries);
      take_from_buffers();
    });
  }

  void read_after(const Record& rebuilt) {
    const auto names_it = [&](const Finding& finding) {
      return finding.newest && finding.newest->record.forks == log().id.forks &&
             finding.newest->record.checkpoint == rebuilt.position;
    };
    // The checkpoint with which a branch starts follows from nothing before it.
    const bool starts_branch =
        std::ranges::count(log().id.forks, rebuilt.position, &Fork::position);
    const bool lay_there = log().tail.empty() || std::ranges::any_of(findings_, names_it);
    if (starts_branch || !lay_there) return look_beyond();
    read_from(rebuilt.end(), {}, [this, rebuilt](ByteView entries) {
      if (entries.empty()) return look_beyond();
      append(rebuilt.entry);
      append(entries);
      take_from_buffers();
    });
  }

  bool is_named(const Record& record) const {
    return std::ranges::any_of(findings_, [&](const Finding& finding) {
      return finding.newest && finding.newest->record.names(record);
    });
  }

  bool has_won(const Record& record) const {
    return is_named(record) || is_shown_decided(record, pointers_) || planted(Bug::kForkKeepsLoser);
  }

  void look_beyond() {
    Hole hole{log().id, log().tail_end()};
    for (const Finding& finding : findings_) {
      const Position end = extent_of(finding).end;
      if (end > hole.position) hole.extents.push_back({finding.memory, end});
      if (finding.newest && has_won(finding.newest->record)) {
        hole.winners.push_back(finding.newest->record);
      }
    }
    read_beyond(environment_, std::move(hole), caller_,
                [this, self = shared_from_this()](std::vector<Run> runs, const Fetched& shortfall) {
                  for (const Finding& finding : findings_) {
                    if (!shortfall.heard_all({finding.memory}))
                      unread_.push_back(extent_of(finding));
                  }
                  remains_.beyond = std::move(runs);
                  look_before();
                });
  }

  void look_before() {
    std::optional<Index> index = index_in(log().tail_start, remains_.entries());
    if (!index || !environment_.settings().needs_history) return conclude({});
    find_lost_history(
        environment_, machine_, log().id, *std::move(index), pointers_, caller_,
        [this, self = shared_from_this()](Shortfall shortfall) { conclude(std::move(shortfall)); });
  }

  void conclude(Shortfall shortfall) {
    for (const ServerId memory : readable_) {
      const auto may_hold_more = [&](const Extent& unread) {
        return unread.memory == memory && unread.end > log().tail_end();
      };
      if (std::ranges::any_of(unread_, may_hold_more)) remains_.unreadable.push_back(memory);
    }
    remains_.preview = preview_of(log().id.group, of_cell_);
    if (!log().id.forks.empty()) remains_.preview.branch = log().id.forks.back().ballot;
    remains_.highest = std::max(remains_.highest, remains_.preview.branch);
    remains_.preview.kept = log().tail_end();
    for (const Run& run : remains_.beyond) remains_.preview.bytes_beyond += run.entries.size();
    remains_.preview.also_lost = std::move(shortfall.marks);
    remains_.preview.unread_through = shortfall.unread_through;
    remains_.in_doubt = std::move(shortfall.in_doubt);
    done_(std::move(remains_));
  }

  static constexpr Position kEndOfAnyLog{memory::kMaxLogBytes};
  static Position end_of(const Finding& finding) {
    return Position(finding.info.log_bytes.value_or(kEndOfAnyLog.value));
  }
  Log& log() { return remains_.log; }

  Environment& environment_;
  Machine& machine_;
  Index index_;  // That of the machine's checkpoint.
  Lifetime::Watch caller_;
  std::function<void(Remains)> done_;
  std::vector<ServerId> readable_ = environment_.settings().readable();
  std::vector<ServerId> former_ = environment_.settings().former;
  std::vector<Finding> findings_;
  std::vector<const Finding*> pointers_;  // To those, once all are in.
  std::vector<const Finding*> of_cell_;
  Position newest_position_;
  UnnamedForks unnamed_{environment_, caller_};
  int awaited_ = 0;
  std::vector<Finding> stuck_;  // Their logs are out of reach.
  std::vector<Extent> unread_;
  Remains remains_;
};

}  // namespace

// A later loss has a later record, or else has emptied the memories that would hold one.
bool Preview::keeps_no_more_than(const Preview& other) const {
  return std::tie(branch, kept, bytes_beyond) <=
             std::tie(other.branch, other.kept, other.bytes_beyond) &&
         are_within(other.also_lost, also_lost);
}

bool Preview::covers(const Preview& other) const {
  const auto has_changed = [&](const Member& now) {
    const auto then = std::ranges::find(heard, now.memory, &Member::memory);
    return then != heard.end() && *then != now;
  };
  return group == other.group && newest == other.newest && keeps_no_more_than(other) &&
         std::ranges::none_of(other.heard, has_changed);
}

Preview preview_of(GroupId group, Findings findings) {
  const Accepted* newest = newest_in(findings);
  Preview preview{group, newest ? checksum_in(newest->record.entry) : 0};
  for (const Finding* finding : findings) {
    preview.heard.push_back({finding->memory, finding->info.incarnation});
  }
  return preview;
}

Log Remains::into_log() && {
  if (beyond.empty()) return std::move(log);
  const Position end = beyond.back().end();
  beyond.push_back({log.tail_start, std::move(log.tail)});
  return {.id = std::move(log.id), .tail_start = end, .salvaged = std::move(beyond)};
}

std::string Remains::bar(const Consent& consent) const {
  if (!unreadable.empty() && !consent.without_unreadable) {
    return fmt::format(
        "the log of memory {} cannot be read now, and may hold more. Try again once its host, its "
        "disk and its archive work, or have been replaced",
        fmt::join(unreadable, ", "));
  }
  if (consent.shown && !consent.shown->covers(preview)) {
    return "the loss is no longer the one that was shown. Look at it again, and confirm that";
  }
  return {};
}

void salvage(Environment& environment, Machine& machine, Findings findings, Lifetime::Watch caller,
             std::function<void(Remains)> done) {
  std::make_shared<Salvage>(environment, machine, findings, std::move(caller), std::move(done))
      ->start();
}

}  // namespace tenure::consensus
