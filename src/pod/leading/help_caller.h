#pragma once

#include "pod/core/membership.h"
#include "pod/delivery/batcher.h"

namespace tenure::pod {

// A leader that cannot commit keeps its claim, and so looks well to every patrol. If it is for want
// of memories that others may reach, and no cell-mate takes over, it asks the processes of the
// other cells to try, one after another.
class HelpCaller {
 public:
  HelpCaller(const Context& context, const Membership& membership, Batcher& batcher, CellId cell)
      : context_(context), membership_(membership), batcher_(batcher), cell_(cell) {}

  // `needed`: the silent memories that would let one of its groups go on. Usually none.
  void beat(std::vector<ServerId> needed);

 private:
  const Context& context_;
  const Membership& membership_;
  Batcher& batcher_;
  const CellId cell_;
  Instant call_at_ = kNever;
  ServerId called_ = context_.self;
};

}  // namespace tenure::pod
