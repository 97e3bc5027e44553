#include "memory/origin.h"

#include "base/check.h"
#include "base/planted.h"

namespace tenure::memory {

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

Identity judge(const Evidence& evidence, Incarnation fresh) {
  const Identity& before = evidence.files.identity;
  const Origin origin = origin_of(evidence);
  if (origin == Origin::kKept) return before;

  Identity identity{.incarnation = fresh, .origin = origin};
  if (origin == Origin::kUnwitnessed) {
    const size_t kept = std::min(before.forebears.size(), kMaxForebears - 1);
    identity.forebears.assign(before.forebears.end() - kept, before.forebears.end());
    identity.forebears.push_back(before.incarnation);
    TENURE_CHECK(identity.forebears.size() <= kMaxForebears);
  }
  return identity;
}

}  // namespace tenure::memory
