// What cells tell each other of who lives and who leads. docs/failover.md explains the rounds.
#pragma once

#include <vector>

#include "consensus/record.h"
#include "pod/health.h"

namespace tenure::pod {

// Rows give the pod's time in these units, and signs of life are compared in them.
using Jiffies = std::chrono::duration<int64_t, std::ratio<1, 10'000>>;

inline WallTime in_whole_jiffies(WallTime time) {
  return WallTime(std::chrono::floor<Jiffies>(time.time_since_epoch()));
}

// What one process, the judge, has found of one cell. Others pass it on unchanged.
struct CellRow {
  // What changes in a fault.
  struct Member {
    uint8_t state = 0;  // Its Health, its Fitness and whether it leads the cell.
    uint64_t age = 0;   // In jiffies, from its last sign of life to the row's time.
    TENURE_FIELDS(state, age)
  };
  // What changes only in a restart.
  struct Detail {
    ServerId server;
    uint32_t incarnation = 0;
    DaemonSign daemon;
    uint64_t machine = 0;
    TENURE_FIELDS(server, incarnation, daemon, machine)
  };
  // So many groups in a row are led under that ballot.
  struct Claim {
    GroupId first;
    uint8_t count = 0;
    consensus::Ballot ballot;
    TENURE_FIELDS(first, count, ballot)
  };

  CellId cell;
  ServerId judge;
  uint64_t time = 0;       // In jiffies.
  int64_t lead = 0;        // By how much the number exceeds the time.
  bool has_sight = false;  // The judge had just read the cell's board.
  uint64_t progress = 0;   // As in Routes.
  std::vector<Member> members;
  std::vector<Claim> claims;
  uint32_t digest = 0;          // Of the details.
  std::vector<Detail> details;  // Beside the members. Left out if the receiver should have them.
  TENURE_FIELDS(cell, judge, time, lead, has_sight, progress, members, claims, digest, details)

  // Of two rows for a cell, the one with the higher number is the newer.
  uint64_t number() const { return time + static_cast<uint64_t>(lead); }
};

// One datagram of a round. Each stands alone.
struct Round {
  enum class Kind : uint8_t {
    kNews,
    kCheck,     // Asks for the rows whose hashes differ.
    kRefresh,   // Likewise, and for those that have only been written again.
    kAnswer,    // The last datagram of the answer to either.
    kGreeting,  // Makes nobody pass it on.
  };
  Kind kind{};
  bool is_from_partner = false;   // Its sender wants the receiver's news in return.
  bool wants_connection = false;  // Its sender gets no datagram through, and expects none.
  Sign sign;                      // Of its sender.
  WallTime surprised_at;  // See Membership. All must vouch for the latest that any waits for.
  uint64_t map_version = 0;
  uint32_t digest = 0;               // Of the sender's whole vector.
  Bytes hashes;                      // With a check or a refresh: 4 bytes for each cell.
  std::optional<Report> refutation;  // One whom the receiver suspects has answered the sender.
  std::vector<CellRow> rows;
  TENURE_FIELDS(kind, is_from_partner, wants_connection, sign, surprised_at, map_version, digest,
                hashes, refutation, rows)
};

}  // namespace tenure::pod
