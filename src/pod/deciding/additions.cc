#include "pod/deciding/additions.h"

#include "ownership/set_request.h"

namespace tenure::pod {

// A wait outlasts its request a little, or a release that came between two tries would be wasted.
bool Additions::is_current(uint32_t index, const Wait& wait) const {
  return wait.began == table_.tenure_began(index) &&
         context_.now() < wait.until + context_.pace.release_for_operator;
}

const Additions::Wait* Additions::wait_of(uint32_t index) const {
  const auto found = waits_.find(index);
  return found != waits_.end() && is_current(index, found->second) ? &found->second : nullptr;
}

bool Additions::admits(uint32_t index, Instant until) {
  if (!ownership::needs_release(table_, index)) return true;
  if (!wait_of(index)) {
    ask_at_ = context_.now();
    waits_[index] = {table_.tenure_began(index), ask_at_ + context_.pace.release_for_operator,
                     until};
  }
  Wait& wait = waits_[index];
  wait.until = std::max(wait.until, until);
  return wait.has_let_go;
}

void Additions::note_let_go(uint32_t index) {
  if (wait_of(index)) has_news_ |= !std::exchange(waits_[index].has_let_go, true);
}

bool Additions::has_let_go(uint32_t index) const {
  const Wait* wait = wait_of(index);
  return wait && wait->has_let_go;
}

bool Additions::holds_back(uint32_t index) const {
  return has_let_go(index) && !table_.is_overruled(index);
}

// A daemon may release thousands of shards one by one, and each look is a pass over the requests.
bool Additions::take_news() {
  if (context_.now() < news_at_ || !std::exchange(has_news_, false)) return false;
  news_at_ = context_.now() + context_.pace.beat;
  return true;
}

bool Additions::is_time_to_ask() {
  if (context_.now() < ask_at_) return false;
  absl::erase_if(waits_,
                 [this](const auto& entry) { return !is_current(entry.first, entry.second); });
  ask_at_ = waits_.empty() ? kNever : context_.now() + context_.pace.between_asks_for_operator;
  return true;
}

}  // namespace tenure::pod
