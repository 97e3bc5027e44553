#pragma once

#include "pod/leading/station.h"
#include "pod/liveness/cells.h"

namespace tenure::pod {

// The cells that this process serves from outside, because none of their own processes can. It
// takes the free place on each of their memories, and gives it up once their groups have gone home.
class Rescue {
 public:
  struct Mission {
    std::unique_ptr<Station> station;
    Instant useful_at;
  };

  Rescue(Context& context, Courier& courier, Relays& relays, const Cells& cells,
         const Attendance& at_home);

  // Begins and ends missions. Only a process that follows every cell is `on_duty`.
  void review(bool on_duty);
  const std::map<CellId, Mission>& missions() const { return missions_; }

 private:
  bool is_ours(CellId cell) const;

  Context& context_;
  Courier& courier_;
  Relays& relays_;
  const Cells& cells_;
  const Attendance& at_home_;
  std::map<CellId, Mission> missions_;
  std::vector<Instant> begin_after_;
};

}  // namespace tenure::pod
