#include "pod/steward.h"

#include "pod/changes.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostChangesWaiting = 64;
constexpr int kMostDoublings = 8;

uint64_t version_after(const consensus::Record& record) {
  ByteView entry = record.entry;
  return record.mark + (consensus::pop_entry(entry).kind == consensus::EntryKind::kChange);
}

}  // namespace

Accepted Steward::change(ChangeCall call, std::function<void(Changed)> done) {
  if (log_.waiting() + looking_ >= kMostChangesWaiting) return overloaded("changes");
  Request request{std::move(call), std::move(done), context_.now() + context_.tuning.patience};
  if (needs_status(request.call.change)) {
    ++looking_;
    to_look_at_.push_back(std::move(request));
  } else {
    begin(request, {});
  }
  return {};
}

// A group that is just changing its leader is no reason to refuse, so it is given a while.
void Steward::look_at(const Request& request) {
  const auto seen = [this, request](PodStatus status) {
    if (context_.now() < request.judge_by && !std::ranges::all_of(status.groups, is_led)) {
      return to_look_at_.push_back(request);
    }
    --looking_;
    begin(request, std::move(status));
  };
  if (!front_.status(++last_call_, seen)) to_look_at_.push_back(request);
}

void Steward::begin(const Request& request, PodStatus status) {
  const auto amend = [change = request.call.change, status = std::move(status)](
                         const Layout& layout, auto) {
    return begin_change(layout, change, status);
  };
  log_.move({amend, request.done, request.call.restart_map});
}

void Steward::pulse(bool is_speaker) {
  for (const Request& request : std::exchange(to_look_at_, {})) look_at(request);
  if (context_.now() >= sit_at_) sit();
  if (!is_speaker) return;
  watch_keepers();
  if (!context_.layout.is_in_flux() || busy_ || context_.now() < look_after_ || !is_in_charge()) {
    return;
  }
  busy_ = true;
  if (!front_.status(++last_call_,
                     [this](PodStatus status) { carry_on_with(std::move(status)); })) {
    busy_ = false;
  }
}

// Two who both think so cost time and nothing else.
bool Steward::is_in_charge() const {
  const PodMap& map = context_.layout.map();
  for (CellId cell; cell < context_.home; ++cell) {
    if (!gossip_.needs_rescue(cell) && map.stays(gossip_.speaker_of(cell))) return false;
  }
  return map.stays(context_.self);
}

void Steward::carry_on_with(PodStatus status) {
  const auto rest = [this](const Changed& = {}) {
    busy_ = false;
    look_after_ = context_.now() + context_.tuning.timeout;
  };
  const Layout& layout = context_.layout;
  if (carry_on(layout, status, {}) == layout.map()) return rest();
  const auto amend = [status, seen = layout.map().version](const Layout& newest, auto memories) {
    return newest.map().version == seen ? carry_on(newest, status, memories) : newest.map();
  };
  log_.move({amend, rest});
}

// Nobody leads the map's log, so nobody would notice that one of its memories has lost its vote, or
// holds a map of which all who knew have died. Each is looked at when it starts, and now and then.
void Steward::watch_keepers() {
  for (const ServerId id : context_.layout.map().keepers) {
    if (context_.layout.cell_of(id) != context_.home ||
        context_.memories.contact(id) == Contact::kSilent) {
      keepers_.erase(id);
      continue;
    }
    Keeper& keeper = keepers_[id];
    const Incarnation incarnation = context_.memories.last_info(id).incarnation;
    if (keeper.incarnation != incarnation) keeper = {incarnation};
    if (context_.now() < keeper.look_after) continue;
    keeper.look_after = context_.now() + context_.tuning.patience;
    const auto read = [=, this](memory::Address from, uint32_t length, OnAnswer done) {
      context_.memories.post(id, Memories::kGroupLane, memory::Read{from, length},
                             lifetime_.watch(), std::move(done));
    };
    consensus::inspect(log_.settings(), id, read, [=, this](auto finding) {
      if (finding) return judge(*finding);
      keepers_.erase(id);
    });
  }
}

void Steward::judge(const consensus::Finding& finding) {
  const uint64_t version = finding.newest ? version_after(finding.newest->record) : 0;
  if (std::exchange(keepers_[finding.memory].version, version) == version) return;
  foretold_ = std::max(foretold_, version);
  if (!finding.newest) {
    must_mend_ |= finding.info.origin != memory::Origin::kKept;
  } else {
    const consensus::Record& record = finding.newest->record;
    must_mend_ |= std::ranges::any_of(record.after, [&](const consensus::Member& member) {
      return member.memory == finding.memory && member.incarnation != finding.info.incarnation;
    });
  }
  sit_at_ = std::min(sit_at_, context_.now() + context_.tuning.timeout);
}

// Leads the log with nothing to decide, which finishes its past and refills its memories.
void Steward::sit() {
  sit_at_ = kNever;
  if (!must_mend_ && foretold_ <= context_.layout.map().version) return;
  const auto done = [this, foretold = std::exchange(foretold_, 0),
                     must_mend = std::exchange(must_mend_, false)](const Changed& changed) {
    if (changed.verdict == Changed::Verdict::kDecided) {
      failed_sittings_ = 0;
      return;
    }
    foretold_ = std::max(foretold_, foretold);
    must_mend_ |= must_mend;
    sit_at_ = context_.now() + context_.tuning.patience * (1 << failed_sittings_);
    failed_sittings_ = std::min(failed_sittings_ + 1, kMostDoublings);
  };
  log_.move({[](const Layout& layout, auto) { return layout.map(); }, done});
}

}  // namespace tenure::pod
