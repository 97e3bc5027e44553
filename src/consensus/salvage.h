// What a recovery keeps. Its preview and the recovery itself both find that out here.
//
// The buffers say only where the log has been: a sound entry in any log is decided, also beyond the
// newest record and beyond a hole. So the new branch goes on from the last sound checkpoint of any
// memory, and from all that can be read after it, on either side of any hole.
#pragma once

#include "consensus/replay.h"

namespace tenure::consensus {

// A loss as it was shown to an operator, who can consent to that one and no other.
struct Preview {
  GroupId group;
  uint64_t newest = 0;  // The checksum of the newest record's entry, which names its branch too.
  Members heard;        // The memories that answered, as they were then.
  Ballot branch;        // That of the last fork of the log that is kept.
  Position kept;        // How far that goes without a hole.
  uint64_t bytes_beyond = 0;                // That are kept after it.
  std::vector<Marks> also_lost{kAllMarks};  // Before the last checkpoint that is kept.
  uint64_t unread_through = 0;  // Up to this mark, damage that no scrub has met is not in that.
  TENURE_FIELDS(group, newest, heard, branch, kept, bytes_beyond, also_lost, unread_through)

  bool keeps_no_more_than(const Preview& other) const;
  // Whether the other is the same loss, and gives up no more.
  bool covers(const Preview& other) const;
};

// Of a loss whose log has not been read, so that it keeps nothing.
Preview preview_of(GroupId group, Findings findings);

struct Consent {
  std::optional<Preview> shown;  // The pod map's log has none: it needs no history.
  bool without_unreadable = false;
};

struct Remains {
  Log log;  // Its id and its tail.
  // In place of a tail: a checkpoint from a buffer. It may have lost, so it goes into no log, but
  // it holds only decided state either way.
  Bytes checkpoint;
  std::vector<Run> beyond;           // After a hole at the tail's end.
  std::vector<ServerId> unreadable;  // They answer, failed a read, and may hold more.
  // These may hold some of the preview's `also_lost`. They bar nothing, since no branch hides that.
  std::vector<ServerId> in_doubt;
  Preview preview;
  // Former memories that were not read, and are passed over since the cell has a newer record.
  std::vector<ServerId> passed_over;
  Ballot highest;  // Of its last fork, and of the former memories' records.

  // Those before any hole, to be replayed.
  ByteView entries() const { return checkpoint.empty() ? log.tail : checkpoint; }
  // The log from whose tail's end the new branch starts.
  Log into_log() &&;
  // Why no branch may start from this. Empty if one may.
  std::string bar(const Consent& consent) const;
};

// Reads the memories of these findings, and any other that answers, in former cells too. It needs
// no permission. The machine is for its workings, and is left in any state. May call back at once.
void salvage(Environment& environment, Machine& machine, Findings findings, Lifetime::Watch caller,
             std::function<void(Remains)> done);

}  // namespace tenure::consensus
