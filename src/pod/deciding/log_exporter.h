#pragma once

#include <deque>

#include "consensus/leader.h"
#include "pod/delivery/batcher.h"

namespace tenure::pod {

// A leader's part in a backup: hands out its decided log, a piece at a time. It reads one piece at
// once, so that no number of backups can hold up a seal.
class LogExporter {
 public:
  LogExporter(consensus::Environment& environment, Batcher& batcher, consensus::Leader& leader)
      : environment_(environment), batcher_(batcher), leader_(leader) {}

  void take(Incoming incoming);
  // Call only while leading or read-only.
  void advance();

 private:
  struct Job {
    Incoming incoming;
    std::optional<uint64_t> read_index;
    bool fetching = false;
    std::optional<consensus::Fetched> fetched;
    bool looking_beyond = false;
    std::optional<consensus::Position> end_of_hole;
    bool finding_rest = false;
    consensus::Position rest_from;
    std::optional<std::optional<Bytes>> rest;  // As Leader::find_rest yields it.

    // Each callback points to the job, so the job must stay until then.
    bool awaits_callback() const {
      return (fetching && !fetched) || (looking_beyond && !end_of_hole) || (finding_rest && !rest);
    }
  };

  // Empty while it waits for the memories.
  std::optional<Reply> copy(Job& job);
  std::optional<Reply> copy_from_memories(Job& job, LogPiece piece);
  std::optional<Reply> pass_hole(Job& job, LogPiece piece);
  std::optional<Reply> copy_rest(Job& job, LogPiece piece);

  consensus::Environment& environment_;
  Batcher& batcher_;
  consensus::Leader& leader_;
  std::deque<Job> jobs_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
