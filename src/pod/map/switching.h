// The switch from one release to another, as the running processes take part in it. See
// "Switching releases" in docs/protocol.md.
#pragma once

#include "pod/change_calls.h"
#include "pod/core/context.h"
#include "pod/core/memories.h"

namespace tenure::pod {

// Whether this map names a later generation than the process's own. The process then decides no
// further map, and begins no recovery.
inline bool is_superseded_by(const PodMap& map, const Context& context) {
  return map.last_switch.generation > context.tuning.generation;
}
inline constexpr char kSwitchIsUnderWay[] = "the pod is switching to another release. Try again";

// The switch that this process would decide now.
Switch switch_to(uint16_t protocol, uint32_t format, const Context& context);

// Why the pod may not switch releases now.
Result<> check_may_switch(const PodMap& map);

// Puts the restart's switch into the map, unless something forbids it now. `map` does not have that
// restart yet.
Result<> begin_switch(PodMap& map, const Restart& restart);

// Tells the observer, once, that the process must make way for a later generation: at the time that
// the map gives, or as soon as a memory shows that such a process is at work.
class SwitchWatch {
 public:
  SwitchWatch(const Context& context, const Memories& memories, Observer& observer)
      : context_(context), memories_(memories), observer_(observer) {}

  // Returns when it is due again.
  Instant advance();

 private:
  const Context& context_;
  const Memories& memories_;
  Observer& observer_;
  Instant leaves_at_ = kNever;
  bool has_told_ = false;
};

}  // namespace tenure::pod
