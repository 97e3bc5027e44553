#pragma once

#include <vector>

#include "pod/core/context.h"
#include "pod/core/memories.h"

namespace tenure::pod {

// Messages between the processes on a cell's board that travel through its memories, for when the
// network between them is cut. Each process appends to a ring in its own slot, and its beats say
// how far it has written. Like any message, one may be lost.
class Mail {
 public:
  Mail(const Context& context, Memories& memories) : context_(context), memories_(memories) {}

  // Once a beat: memories that those on the board are reading. Without any, messages wait.
  void set_carriers(std::vector<ServerId> memories);
  // This process has left the board.
  void close();
  bool is_open() const { return !carriers_.empty(); }
  void send(ByteView message);
  // Whether something has been sent that no beat has announced yet.
  bool has_unannounced() const { return unannounced_; }
  bool take_unannounced() { return std::exchange(unannounced_, false); }
  // What a beat on this memory should announce. 0: nothing is to be read there.
  uint64_t written_on(ServerId memory) const;

  // A beat of that life of a process, in that place, announces this much.
  void collect(ServerId memory, uint32_t place, ServerId sender, uint64_t life, uint64_t written);
  // What every other process has sent, to whomever.
  std::vector<Bytes> take_arrived() { return std::exchange(arrived_, {}); }

 private:
  struct Cursor {
    uint64_t life = 0;
    uint64_t read = 0;
  };

  struct Letter {
    Instant sent;
    memory::Write write;
  };

  void post(ServerId memory, const Letter& letter);
  void unpack(uint64_t life, uint64_t offset, ByteView letters);

  const Context& context_;
  Memories& memories_;
  uint64_t written_ = 0;
  std::vector<ServerId> carriers_;
  std::vector<Letter> recent_;
  std::vector<Bytes> waiting_;
  size_t waiting_bytes_ = 0;
  bool unannounced_ = false;
  std::map<ServerId, Cursor> cursors_;
  std::vector<Bytes> arrived_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
