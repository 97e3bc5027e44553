#pragma once

#include <vector>

#include "pod/core/context.h"
#include "pod/core/memories.h"

namespace tenure::pod {

// Messages between the processes on a cell's board that travel through its memories, for when the
// network between them is cut. Each process appends to a ring in its own slot, and a word on
// the board says how far it has written. Like any message, one may be lost.
class Mail {
 public:
  Mail(const Context& context, Memories& memories) : context_(context), memories_(memories) {}

  // The memories on which this process has a place. Without any, messages wait.
  void set_carriers(std::vector<ServerId> memories);
  // This process has left the board.
  void close();
  bool is_open() const { return !carriers_.empty(); }
  void send(ByteView message);

  // A word lands whole. It outlasts its writer's life, so it bears a part of that life's number.
  static uint64_t word_of(uint64_t life, uint64_t written);
  // The slot of that life of a process, in that place, has this word of mail.
  void collect(ServerId memory, uint32_t place, ServerId sender, uint64_t life, uint64_t word);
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
    uint64_t word;  // That announces it.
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
  std::map<ServerId, Cursor> cursors_;
  std::vector<Bytes> arrived_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
