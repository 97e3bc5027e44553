#pragma once

#include <set>

#include "pod/core/membership.h"
#include "pod/core/routes.h"
#include "pod/map/map_check.h"

namespace tenure::pod {

// Whether this process's map is the newest. A fork looks for a log only where the map says that it
// lies, so under an old map it would start a second history beside one that has moved away.
//
// Either a quorum of the map's log shows that it is, or a roll call does. A newer map began with a
// server that this one names, so there is none if each of those goes by this map, and *remembers*:
// it has forgotten no map since its own was last shown to be the newest. A machine that has been
// reinstalled does not remember, and no other can tell it what it once knew.
//
// A few may be silent, if a change of theirs would have left a trace. A change takes a majority of
// the map's memories. So either most of those still have their files; or this process has been in
// touch with all but a minority of their servers since it last heard the silent ones, and so with
// one that would have seen it.
//
// What a process remembers is in a file, and every server may have been put back from an image. So
// something that is in no image must bear the roll call out: this machine's RAM, or a true disk.
// Even those may have missed a change, so no roll call counts against word of a newer map.
class RollCaller {
 public:
  RollCaller(const Context& context, const Membership& membership, const Routes& routes,
             MapCheck& map_check, MapCache& map_cache, Batcher& batcher, Observer& observer);

  // Why the map may be old, or "" if it is not. Nothing until a check has ended, which this sees
  // to. It began no earlier than `since`, or it took long and has only just ended. The caller has
  // seen `known_map` decided.
  std::optional<std::string> doubt(Instant since, uint64_t known_map);

  void take(const Path& from, const RollCall& roll_call);
  void beat();
  void advance();
  // The context's layout has changed.
  void rearrange();

 private:
  struct Check {
    Instant began;
    uint64_t id = 0;
    std::set<ServerId> unsure;   // Those that have not answered that they remember this map.
    bool has_forgetful = false;  // One has answered otherwise.
    bool calls_roll = false;
    std::optional<bool> log_confirms;  // Empty while it is being asked.
    MapCheck::Traces traces;
  };

  void begin(bool calls_roll);
  void call_roll();
  void note_company();
  void keep_witness();
  bool are_the_silent_excused() const;
  bool is_borne_out() const;
  bool is_contradicted() const;
  std::string doubt_because(std::string_view reason) const;
  void end(std::string doubt);
  void put_off_own_check();

  const Context& context_;
  const Membership& membership_;
  const Routes& routes_;
  MapCheck& map_check_;
  MapCache& map_cache_;
  Batcher& batcher_;
  Observer& observer_;
  Random random_ = context_.random_for(kNoticeSpace.value);
  // For so long it has neither stood still nor missed as many as could change the map.
  Instant in_touch_since_ = context_.now();
  Instant in_touch_until_ = context_.clock.monotonic();  // That clock runs during a pause.
  bool remembers_;
  // Set if the pod has worked since this machine was switched on.
  std::optional<uint64_t> witnessed_ = context_.tuning.witnessed_map;
  uint64_t known_to_callers_ = 0;  // The newest version of the map.
  // A process that does not remember asks the log by itself, so that it does when it is needed.
  Instant own_check_at_;
  Duration pause_{};
  std::optional<Check> check_;
  std::optional<std::pair<Instant, std::string>> last_;  // When it began, and its doubt.
  Instant last_is_recent_until_ = kLongAgo;              // On the monotonic clock.
};

}  // namespace tenure::pod
