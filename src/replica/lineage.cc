#include "replica/lineage.h"

#include "base/planted.h"
#include "base/random.h"
#include "replica/origin.h"

namespace tenure::replica {
namespace {

// Epochs of a millisecond last for over 500 years in so many.
constexpr int kBitsOfToken = 44;
constexpr int kBitsOfServer = 12;
static_assert(kMaxServers <= 1 << kBitsOfServer);

}  // namespace

// The new mark is never the source's. It differs from any other with a chance of 254 in 255.
void fork_history(Tenure& tenure, const Stamp& source) {
  tenure.has_forked = true;
  tenure.history_before = source.lineage.history;
  tenure.history = source.lineage.history + 1 + mix(tenure.token.value) % UINT8_MAX;
}

Lineage lineage_of(const Tenure& tenure) {
  ServerId highest;
  for (const ServerId server : tenure.set.members) highest = std::max(highest, server);
  for (const ServerId server : tenure.set.homes) highest = std::max(highest, server);
  return {tenure.history, static_cast<uint16_t>(highest.value)};
}

// Within one history every set has all that was acknowledged before. So does the copy that this
// tenure began with, up to its last write, and the writes of one token have only one order.
bool may_have_other_writes(const Tenure& tenure, const Stamp& stamp) {
  if (stamp.is_blank() || stamp.last_write.count == 0 || is_of_other_shard(tenure.set, stamp) ||
      stamp.lineage.history == tenure.history || planted(Bug::kForkedCopyIsOverwritten))
    return false;
  const bool is_comparable = stamp.last_write.token == tenure.inherited.token ||
                             (tenure.has_forked && stamp.lineage.history == tenure.history_before);
  return !is_comparable || stamp.last_write > tenure.inherited;
}

uint64_t stored_write_token(const Stamp& stamp) {
  const uint64_t marks =
      uint64_t{stamp.lineage.history} << kBitsOfServer | stamp.lineage.highest_server;
  return marks << kBitsOfToken | stamp.last_write.token.value;
}

Stamp with_lineage_unpacked(Stamp stamp) {
  const uint64_t marks = stamp.last_write.token.value >> kBitsOfToken;
  stamp.last_write.token.value &= (uint64_t{1} << kBitsOfToken) - 1;
  stamp.lineage = {static_cast<uint8_t>(marks >> kBitsOfServer),
                   static_cast<uint16_t>(marks % (1 << kBitsOfServer))};
  return stamp;
}

}  // namespace tenure::replica
