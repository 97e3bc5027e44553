#pragma once

#include <map>
#include <set>

#include "consensus/membership.h"
#include "pod/core/daemon_monitor.h"
#include "pod/delivery/batcher.h"
#include "pod/witnesses.h"

namespace tenure::pod {

// Which processes, memories and storage daemons have been heard since an operator's request came. A
// failure detector takes a timeout to miss a server, so its word alone would count on one that died
// before the request.
class RollCall {
 public:
  // Every status must have been asked for after the request came.
  void note(const PodStatus& status);
  // A copy lives by its daemon. This asks the processes whose daemons have yet to be heard, but for
  // those that the request cannot count on anyway.
  void ask_daemons(uint64_t id, const PodStatus& status, std::span<const ServerId> uncounted,
                   const Context& context, const Membership& membership, Batcher& batcher);
  void note(ServerId server, const DaemonHearing& hearing);

  // Whether any server seems to be up, and has yet to be heard.
  bool awaits_any(const PodStatus& status, const Membership& membership) const;
  // Those whose processes answer, and whose daemons' next calls are not overdue yet.
  std::vector<ServerId> daemons_yet_to_call(const PodStatus& status) const;
  // Of the first so many servers, those whose copies do not count.
  std::vector<ServerId> unheard_copies(size_t servers) const;
  // By server, the runs in which daemons have answered. Empty if none has.
  std::vector<ownership::RunName> runs(size_t servers) const;
  // Takes the memories that have not been heard out of a log's `voting` and `filled`. The subjects
  // of the request stay, since it is easier to take away one that is down.
  void strike_unheard(auto& log, std::span<const ServerId> subjects) const {
    const auto is_struck = [&](ServerId id) {
      return !memories_.contains(id) && !std::ranges::count(subjects, id);
    };
    std::erase_if(log.voting, is_struck);
    std::erase_if(log.filled, is_struck);
  }

 private:
  struct Daemon {
    Instant first_asked;
    bool has_answer = false;
    bool is_heard = false;
    bool needs_connection = false;
    bool seems_to_run = false;
    bool is_on_time = false;
    ownership::RunName run = ownership::kNoRun;
  };

  bool lacks_daemon_of(ServerId server) const;

  Witnesses witnesses_;
  std::set<ServerId> processes_;
  std::set<ServerId> memories_;
  std::map<ServerId, Daemon> daemons_;  // Those that must be heard.
  uint64_t id_ = 0;
};

// Whether a cell or a group has left the status unanswered, although a process there seems to be
// up.
bool lacks_answers(const PodStatus& status, const Layout& layout, const Membership& membership);

// Whether a memory of the map's log works, as its own cell says, and does not count here yet. That
// log has no standing leader, and a new one reaches the memories of other cells last.
bool lacks_answers(const consensus::Health& map_log, const PodStatus& status);

// For the process that is asked.
void answer(const DaemonQuery& query, const Path& from, const DaemonMonitor& daemons,
            const Context& context, Batcher& batcher);

}  // namespace tenure::pod
