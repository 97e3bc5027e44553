// A breadth-first search of every state within the bounds, so a run that it finds is a shortest
// one.
#pragma once

#include <string>
#include <vector>

#include "model.h"

namespace copies {

enum class Promise {
  // Every read and every acknowledgement comes from data that continues all that was answered
  // before. So no acknowledged write is lost, and no read goes back.
  kSafety,
  // From any state in which the shard has its copies, every order of duties ends, and leaves the
  // shard mended.
  kProgress,
};

struct Finding {
  size_t states = 0;
  std::vector<std::string> run;  // The steps that break a promise, or none if all hold.
};

Finding search(const Bounds& bounds, const std::vector<Promise>& promises);

}  // namespace copies
