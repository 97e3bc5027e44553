#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/result.h"
#include "replica/wire.h"

namespace tenure::replica {

// What a process has said of the pod and its machines. Each field may be missing.
struct PodFacts {
  using Machines = absl::flat_hash_map<ServerId, uint64_t>;

  // The id of the pod, or if that was restored, of the first pod of its lineage.
  std::optional<uint64_t> first_pod;
  // The number of the machine whose process has taken this daemon's Serve stream, or of the one
  // that another process has confirmed by the daemon's address.
  std::optional<uint64_t> own_machine;
  // Of the servers that have been replaced, by the newest map so far. A machine with a lower
  // number than its server has here is dismissed.
  std::optional<Machines> machines;
};

// Which pod and which machine a Replica belongs to, and whom it therefore listens to.
class Identity {
 public:
  explicit Identity(ServerId self) : self_(self) {}

  // The pod's mark, by the pod's own word or else by the stamps on the disk. 0: it is not known.
  uint32_t pod() const { return pod_; }
  // Until a process has told it, a daemon can pass only for its server's first machine.
  uint64_t machine() const { return machine_.value_or(0); }

  // These two fail if the Replica must end.
  Result<> note_stamp(uint32_t shard, const Stamp& stamp);
  Result<> note(const PodFacts& facts);
  // Fails if the message is to be refused.
  Result<> judge(ServerId from, const Greeting& greeting) const;

 private:
  uint64_t least_machine_of(ServerId server) const;
  Result<> note_pod(uint32_t pod);

  const ServerId self_;
  uint32_t pod_ = 0;
  std::optional<uint32_t> shard_that_names_pod_;
  std::optional<uint64_t> machine_;
  PodFacts::Machines machines_;
};

}  // namespace tenure::replica
