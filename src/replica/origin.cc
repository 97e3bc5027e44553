#include "replica/origin.h"

#include "base/planted.h"

namespace tenure::replica {
namespace {

constexpr int kBitsOfVersion = 24;
constexpr int kBitsOfBirth = 16;
constexpr int kBitsOfPod = 64 - kBitsOfVersion - kBitsOfBirth;
constexpr uint64_t kMostStoredVersion = (uint64_t{1} << kBitsOfVersion) - 1;

// The greatest prime that fits, so that no round interval between two births gives them one mark.
constexpr uint64_t kMarksOfBirth = 65'521;

}  // namespace

uint32_t mark_of_pod(uint64_t first_pod) {
  return std::max<uint32_t>(first_pod >> (64 - kBitsOfPod), 1);
}

uint16_t mark_of_birth(Epoch born) { return 1 + born.value % kMarksOfBirth; }

uint64_t stored_version(const Stamp& stamp) {
  const uint64_t marks = uint64_t{stamp.origin.pod} << kBitsOfBirth | stamp.origin.birth;
  return marks << kBitsOfVersion | std::min(stamp.version, kMostStoredVersion);
}

Stamp stamp_from_stored(Epoch token, uint64_t stored_version, WriteId last_write) {
  const uint64_t marks = stored_version >> kBitsOfVersion;
  return {token,
          stored_version & kMostStoredVersion,
          last_write,
          {static_cast<uint32_t>(marks >> kBitsOfBirth), static_cast<uint16_t>(marks)}};
}

// No other shard of that number has ever had this one's `born` for a token. So an operator can give
// a copy to this shard by setting the token of its stamp to that.
bool is_of_other_shard(const Set& set, const Stamp& stamp) {
  if (stamp.is_blank() || stamp.token == set.born || planted(Bug::kDeletedShardsDataStays))
    return false;
  return stamp.token < set.born ||
         (stamp.origin.birth != 0 && stamp.origin.birth != mark_of_birth(set.born));
}

// Only a loss brings back a shard whose number a later one has had. An earlier one was deleted,
// unless a loss lies between its last use and this shard's birth. The set tells only of the last
// loss, so while this shard has not begun, one after its birth may hide such a loss.
bool may_be_of_lost_shard(const Set& set, const Stamp& stamp) {
  if (!is_of_other_shard(set, stamp)) return false;
  return stamp.token > set.born ||
         (stamp.token <= set.lost_through && (set.lost_through < set.born || set.is_new));
}

}  // namespace tenure::replica
