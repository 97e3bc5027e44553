#include "memory/origin.h"

#include <algorithm>

#include "base/planted.h"

namespace tenure::memory {
namespace {

// A group's records name its members, so a forebear that no buffer mentions is a member of none.
void forget_one(std::vector<Incarnation>& forebears, std::span<const ByteView> buffers) {
  const auto unmentioned = std::ranges::find_if(forebears, [&](Incarnation forebear) {
    const Bytes name = encode(forebear);
    return std::ranges::all_of(
        buffers, [&](ByteView buffer) { return buffer.find(name) == ByteView::npos; });
  });
  forebears.erase(unmentioned == forebears.end() ? forebears.begin() : unmentioned);
}

}  // namespace

Origin origin_of(const Evidence& evidence) {
  const auto& [files, witness] = evidence;
  switch (files.condition) {
    case Condition::kMissing:
      return Origin::kEmpty;
    case Condition::kMixed:
      return Origin::kOld;
    case Condition::kDamaged:
      return Origin::kDamaged;
    case Condition::kTorn:
      // Only a power cut tears what is unsynced, and it would have taken the witness too.
      return witness || files.complete ? Origin::kDamaged : Origin::kUnsynced;
    case Condition::kSound:
      break;
  }
  if (planted(Bug::kTrustOldFiles)) return Origin::kKept;
  if (!witness) return files.complete ? Origin::kUnwitnessed : Origin::kUnsynced;
  const bool matches =
      witness->incarnation == files.identity.incarnation && witness->mark == files.mark;
  return matches ? Origin::kKept : Origin::kOld;
}

Identity judge(const Evidence& evidence, Incarnation fresh, std::span<const ByteView> buffers) {
  const Identity& before = evidence.files.identity;
  const Origin origin = origin_of(evidence);
  if (origin == Origin::kKept) return before;

  Identity identity{.incarnation = fresh, .origin = origin};
  if (origin == Origin::kUnwitnessed) {
    identity.forebears = before.forebears;
    identity.forebears.push_back(before.incarnation);
    while (identity.forebears.size() > kMaxForebears) forget_one(identity.forebears, buffers);
  }
  return identity;
}

}  // namespace tenure::memory
