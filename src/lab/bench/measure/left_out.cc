#include "lab/bench/measure/left_out.h"

#include <algorithm>
#include <map>
#include <set>

namespace tenure::bench {
namespace {

Instant with_grace(Instant instant) { return instant == kNever ? kNever : instant + kGrace; }

// Replays the absences of one group's memories.
class GroupReplay {
 public:
  GroupReplay(const FaultLog& log, uint32_t group) : log_(log), group_(group) {
    std::set<ServerId> ever;
    for (const Membership& membership : log.memberships) {
      ever.insert(membership.memories[group].begin(), membership.memories[group].end());
      changes_.insert(membership.from);
    }
    for (const Absence& absence : log.absences) {
      if (!ever.contains(absence.memory)) continue;
      absences_[absence.memory].push_back(absence);
      changes_.insert({absence.away.from, absence.away.until, with_grace(absence.away.until)});
    }
    changes_.erase(kNever);
  }

  Intervals left_out() {
    Intervals short_handed;
    Intervals unable;
    for (const Instant at : changes_) {
      const std::vector<ServerId>& members = members_at(at);
      const auto counting = std::ranges::count_if(members, [&](ServerId member) {
        const Absence* last = last_absence(member, at);
        return !last || with_grace(last->away.until) <= at;
      });
      mark(short_handed, counting <= std::ssize(members) / 2, at);
      mark(unable, !may_decide(members, at), at);
    }
    for (const Interval& interval : unable) {
      short_handed.push_back({interval.from, with_grace(interval.until)});
    }
    return merged(std::move(short_handed));
  }

 private:
  const std::vector<ServerId>& members_at(Instant at) const {
    const auto next = std::ranges::upper_bound(log_.memberships, at, {}, &Membership::from);
    return (next == log_.memberships.begin() ? next : std::prev(next))->memories[group_];
  }

  const Absence* last_absence(ServerId memory, Instant at) {
    const std::vector<Absence>& all = absences_[memory];
    const auto next = std::ranges::upper_bound(all, at, {}, [](auto& a) { return a.away.from; });
    return next == all.begin() ? nullptr : &*std::prev(next);
  }

  // A group that may decide is taken to refill its memories in no time. A real one is slower, and
  // if a further fault catches it unready, that counts against it.
  bool may_decide(const std::vector<ServerId>& members, Instant at) {
    std::vector<ServerId> present;
    size_t votes = 0;
    size_t sound = 0;
    for (const ServerId member : members) {
      const Absence* last = last_absence(member, at);
      Loss& loss = losses_[member];
      if (last && last->away.until >= at) loss = std::max(loss, last->loss);
      if (last && last->away.until > at) continue;
      present.push_back(member);
      votes += loss == Loss::kNothing;
      sound += loss != Loss::kData;
    }
    if (votes <= members.size() / 2 && sound < members.size()) return false;
    for (const ServerId member : present) losses_[member] = Loss::kNothing;
    return true;
  }

  const FaultLog& log_;
  uint32_t group_;
  std::map<ServerId, std::vector<Absence>> absences_;
  std::set<Instant> changes_;
  std::map<ServerId, Loss> losses_;  // Not yet made good.
};

}  // namespace

std::vector<Intervals> left_out(const FaultLog& log, uint32_t groups) {
  std::vector<Intervals> result(groups);
  if (log.absences.empty()) return result;
  for (uint32_t group = 0; group < groups; ++group) {
    result[group] = GroupReplay(log, group).left_out();
  }
  return result;
}

}  // namespace tenure::bench
