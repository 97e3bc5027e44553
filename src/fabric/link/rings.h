// Two streams of bytes, one each way, through memory that two programs share.
//
// The peer may write anything into that memory at any time. That can garble the streams, or make a
// call fail, but every index is kept in private and checked. The memory is sealed against shrinking
// and has no name, so it cannot fault, and it goes when both programs have gone.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "fabric/shared_file.h"

namespace tenure::fabric {

class Rings {
 public:
  static constexpr size_t kCapacity = 256 << 10;

  // The dialer creates them, and passes offer() over a Unix socket to the listener, which joins.
  static Result<Rings> create();
  std::array<int, 3> offer() const { return {file_.get(), their_doorbell_.get(), doorbell_.get()}; }
  void close_offer() { file_ = {}; }
  static Result<Rings> join(std::vector<Descriptor> offer);

  // These yield nothing if the peer has broken the rules.
  // How many of the bytes there was room for.
  std::optional<size_t> write(ByteView bytes);
  // Whether anything had come. One call takes at most a ring's worth.
  std::optional<bool> read(absl::FunctionRef<void(ByteView)> take);

  // Wakes the peer if it sleeps, and waits for what was written or read since the last call.
  void notify();
  // Instead of notify(): the peer will find what was written when it next looks.
  void keep_quiet() { news_ = 0; }
  bool has_input() const;
  // Asks for the doorbell to be rung when bytes come, or room. False if that has happened already.
  bool sleep(bool wants_room);
  void wake();
  // An eventfd.
  int doorbell() const { return doorbell_.get(); }

 private:
  struct Ring;

  Rings(Mapping memory, size_t side, Descriptor doorbell, Descriptor their_doorbell);
  bool learn_progress();
  void rewind_if_due(size_t chunk_bytes);

  Mapping memory_;
  Ring* out_;
  Ring* in_;
  Descriptor file_;
  Descriptor doorbell_;
  Descriptor their_doorbell_;

  // Positions count bytes since the start, and the offset is a position modulo the capacity.
  uint64_t written_ = 0;
  uint64_t read_by_peer_ = 0;
  uint64_t read_ = 0;
  uint32_t news_ = 0;
};

}  // namespace tenure::fabric
