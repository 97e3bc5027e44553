#include "replica/identity.h"

#include "replica/origin.h"

namespace tenure::replica {

Result<> Identity::note_stamp(uint32_t shard, const Stamp& stamp) {
  if (stamp.is_blank() || stamp.origin.pod == 0 || stamp.origin.pod == pod_) return {};
  if (pod_ != 0) {
    return fail(
        "the disk has copies of two pods. The id of shard {}'s begins with {:06x}, and that of "
        "shard {}'s with {:06x}. Take the other pod's copies off the disk, and start the daemon "
        "again",
        shard_that_names_pod_.value_or(shard), pod_, shard, stamp.origin.pod);
  }
  pod_ = stamp.origin.pod;
  shard_that_names_pod_ = shard;
  return {};
}

Result<> Identity::note_pod(uint32_t pod) {
  if (pod_ == 0) pod_ = pod;
  if (pod == pod_) return {};
  if (!shard_that_names_pod_) {
    return fail(
        "the daemon has belonged to the pod whose id begins with {:06x}, and has now reached one "
        "with {:06x}. Start it again with its own pod's addresses and `pod_id`",
        pod_, pod);
  }
  return fail(
      "the disk belongs to another pod. Its copy of shard {} is of the pod whose id begins with "
      "{:06x}, and this pod's first id began with {:06x}. Start the daemon on its own disk, or on "
      "an empty one",
      *shard_that_names_pod_, pod_, pod);
}

Result<> Identity::note(const PodFacts& facts) {
  if (facts.first_pod) {
    if (Result<> same = note_pod(mark_of_pod(*facts.first_pod)); !same) return same;
  }
  if (facts.machines) machines_ = *facts.machines;
  // The lowest stands, since a daemon that has run on an old machine has that machine's disk.
  if (facts.own_machine && (!machine_ || facts.own_machine < machine_))
    machine_ = facts.own_machine;
  const uint64_t present = std::max(least_machine_of(self_), facts.own_machine.value_or(0));
  if (!machine_ || *machine_ >= present) return {};
  return fail(
      "server {} has been replaced. This daemon began on machine {}, and the server is now machine "
      "{}. Start a storage daemon only on the new machine",
      self_, *machine_, present);
}

Result<> Identity::judge(ServerId from, const Greeting& greeting) const {
  if (pod_ != 0 && greeting.pod != 0 && greeting.pod != pod_) {
    return fail(
        "the daemon that calls itself server {} is refused, since it or its disk belongs to the "
        "pod whose id begins with {:06x}, and this one to {:06x}. Check the daemons' addresses",
        from, greeting.pod, pod_);
  }
  if (greeting.machine >= least_machine_of(from)) return {};
  return fail(
      "the daemon that calls itself server {0} is refused, since it has not shown that it runs on "
      "machine {1}, which has replaced that server. If it is the old machine's, stop it, and give "
      "this daemon the new one's address. Otherwise start the process of server {0}",
      from, least_machine_of(from));
}

uint64_t Identity::least_machine_of(ServerId server) const {
  if (machines_.empty()) return 0;
  const auto found = machines_.find(server);
  return found == machines_.end() ? 0 : found->second;
}

}  // namespace tenure::replica
