// The primary-copy protocol for all the shards of one server, as a state machine with no I/O, no
// threads and no clock. It keeps rules 9 to 12 of journal/copies.md, and journal/replica.md says
// why it has this form.
//
// One thread owns it, and drives it in steps: begin_step, any number of inputs, end_step. Only one
// Replica at a time may use a server's disk.
#pragma once

#include <span>

#include "base/result.h"
#include "replica/identity.h"
#include "replica/options.h"
#include "replica/output.h"

namespace tenure::replica {

struct Context;

class Replica {
 public:
  explicit Replica(const Options& options);
  ~Replica();

  // For each copy on the disk, before the first step. If it fails, the Replica must end.
  Result<> load(uint32_t shard, const Stamp& stamp);

  void begin_step(Instant now);
  // The output is the caller's until the next begin_step.
  Output& end_step();

  // From clients. Each call gets exactly one Answer. Reads and writes are linearizable, and the
  // writes that a server is given for one shard take effect in that order, if they do. A call
  // without `born` is for whichever shard this server takes to have that number.
  void write(uint64_t call, uint32_t shard, Data data, std::optional<Epoch> born = {});
  void read(uint64_t call, uint32_t shard, Data query, std::optional<Epoch> born = {});
  // The shard's writes that have not begun are answered as busy, and so never take effect.
  void withdraw_writes(uint32_t shard);

  // Fails if the message is not from a Replica of this version. One from another pod, or from a
  // machine that has been replaced, is refused too, but that fails only now and then.
  Result<> receive(ServerId from, ByteView header, std::span<const Data> data);
  // `is_last` counts only for a kReadPiece.
  void finish(JobId job, Data result = {}, bool is_last = true);

  // From the pod. Give it the facts before whatever came with them or after them. If that fails,
  // the Replica must end, and its output must not be used.
  Result<> take(const PodFacts& facts);
  void take(std::span<const Event> events);  // Many at a time cost less.
  void take(const Event& event) { take({&event, 1}); }
  void take(const LookupAnswer& answer);
  void take(const InterimCall& call, Verdict verdict);

  // Whether this server has taken the shard over, and would begin a write at once.
  bool is_writable(uint32_t shard) const;

 private:
  Context& in_step();

  std::unique_ptr<Context> context_;
};

}  // namespace tenure::replica
