#pragma once

#include "pod/front.h"
#include "pod/map_log.h"

namespace tenure::pod {

// Runs changes of the pod. Any process begins one by deciding a map that says what is wanted. The
// rest follows from that map and from the pod's status, and is seen to by the first speaker that
// is alive. So a change finishes whatever becomes of whoever began it.
class Steward {
 public:
  // `last_call` numbers the process's calls.
  Steward(Context& context, const Gossip& gossip, Front& front, MapLog& log, CallId& last_call)
      : context_(context), gossip_(gossip), front_(front), log_(log), last_call_(last_call) {}

  Accepted change(ChangeCall call, std::function<void(Changed)> done);
  void pulse(bool is_speaker);

 private:
  struct Request {
    ChangeCall call;
    std::function<void(Changed)> done;
    Instant judge_by;
  };

  struct Keeper {
    Incarnation incarnation;
    Instant look_after = kLongAgo;
    std::optional<uint64_t> version;  // Of the map that it was last seen to hold.
  };

  void look_at(const Request& request);
  void begin(const Request& request, PodStatus status);
  bool is_in_charge() const;
  void carry_on_with(PodStatus status);
  void watch_keepers();
  void judge(const consensus::Finding& finding);
  void sit();

  Context& context_;
  const Gossip& gossip_;
  Front& front_;
  MapLog& log_;
  CallId& last_call_;
  std::vector<Request> to_look_at_;
  size_t looking_ = 0;  // Those, and the ones whose status has been asked for.
  bool busy_ = false;
  Instant look_after_ = kLongAgo;
  uint64_t foretold_ = 0;
  bool must_mend_ = false;
  Instant sit_at_ = kNever;
  int failed_sittings_ = 0;
  std::map<ServerId, Keeper> keepers_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
