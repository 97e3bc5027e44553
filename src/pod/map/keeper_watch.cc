#include "pod/map/keeper_watch.h"

namespace tenure::pod {
namespace {

constexpr int kMostDoublings = 8;

uint64_t version_after(const consensus::Record& record) {
  ByteView entry = record.entry;
  return record.mark + (consensus::pop_entry(entry).kind == consensus::EntryKind::kChange);
}

}  // namespace

void KeeperWatch::pulse(bool is_speaker) {
  if (context_.now() >= sit_at_) sit();
  if (is_speaker) look();
}

void KeeperWatch::look() {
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

void KeeperWatch::judge(const consensus::Finding& finding) {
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
void KeeperWatch::sit() {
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
