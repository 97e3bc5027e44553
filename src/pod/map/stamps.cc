#include "pod/map/stamps.h"

#include <algorithm>
#include <bitset>

#include "pod/map/old_maps.h"

namespace tenure::pod {
namespace {

// The first half are for servers and addresses, and the second for shards. One more number may
// follow them: the digest of the last change of lists.
constexpr size_t kStamps = 128;
constexpr size_t kStampsOfAKind = kStamps / 2;

// The number of shards only rises, so no try can undo that.
struct Subjects {
  explicit Subjects(const Change& change) { std::visit(*this, change); }

  void operator()(ServerId server) { stamps.set(server.value % kStampsOfAKind); }
  void operator()(const Drain& drain) {
    for (const ServerId server : drain.servers) (*this)(server);
  }
  void operator()(const Remove& remove) {
    for (const ServerId server : remove.servers) (*this)(server);
  }
  void operator()(const Replace& replace) { (*this)(replace.server); }
  void operator()(const Relabel& relabel) {
    for (const Relabel::Entry& entry : relabel.entries) (*this)(entry.server);
  }
  void operator()(const LoseDisks&) {}  // It names its tenures, so a late try does no more.
  void operator()(const Restart&) { stamps.set(kStampsOfAKind - 1); }
  void operator()(const Add& add) {
    for (const Add::Newcomer& one : add.newcomers) {
      stamps.set(checksum(one.address, 0) % kStampsOfAKind);
    }
  }
  void operator()(const Reshard& reshard) {
    for (const uint32_t shard : reshard.candidates.keys) {
      stamps.set(kStampsOfAKind + shard % kStampsOfAKind);
    }
  }

  std::bitset<kStamps> stamps;
};

bool has_stamps(const PodMap& map) { return map.stamps.changed_in.size() >= kStamps; }

// Empty unless it sets lists.
std::optional<uint64_t> digest_of(const Change& change) {
  const auto* reshard = std::get_if<Reshard>(&change);
  if (!reshard || reshard->candidates.empty()) return std::nullopt;
  return checksum(encode(reshard->candidates), reshard->shards);
}

}  // namespace

void stamp_pod(PodMap& map, PodId pod) {
  bring_to_newest_format(map);
  if (has_stamps(map)) return;
  map.stamps = {.pod = pod, .changed_in = std::vector(kStamps, map.version)};
}

void stamp_change(PodMap& map, PodId pod, const Change& change) {
  stamp_pod(map, pod);
  const Subjects subjects(change);
  for (size_t i = 0; i < kStamps; ++i) {
    if (subjects.stamps[i]) map.stamps.changed_in[i] = map.version + 1;
  }
  if (const auto digest = digest_of(change)) {
    map.stamps.changed_in.resize(kStamps);
    map.stamps.changed_in.push_back(*digest);
  }
}

bool repeats_last_lists(const PodMap& newest, const Change& change) {
  const std::vector<uint64_t>& numbers = newest.stamps.changed_in;
  return numbers.size() > kStamps && numbers[kStamps] == digest_of(change);
}

bool can_undo_another(const Change& change) {
  const auto* drain = std::get_if<Drain>(&change);
  const auto* reshard = std::get_if<Reshard>(&change);
  const bool is_question =
      (drain && drain->check == Drain::Check::kOnly) || (reshard && reshard->only_check_from);
  return !is_question && Subjects(change).stamps.any();
}

bool is_overtaken(const PodMap& newest, const Change& change, uint64_t made_on) {
  const Subjects subjects(change);
  for (size_t i = 0; i < kStamps; ++i) {
    const uint64_t changed_in = has_stamps(newest) ? newest.stamps.changed_in[i] : newest.version;
    if (subjects.stamps[i] && changed_in > made_on) return true;
  }
  return false;
}

}  // namespace tenure::pod
