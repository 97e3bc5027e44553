#pragma once

#include "pod/core/page.h"
#include "pod/core/watch_messages.h"

namespace tenure::pod {

// What one watcher is handed in one turn: answers, in the form that its call asks for.
class WatchBatch {
 public:
  // As in a WatchCall.
  struct Form {
    std::optional<int32_t> primary;
    bool fold = false;
    bool early = false;
    bool skips = false;
    bool has_records = false;
    bool has_tenures = false;
  };

  // `effort` grows by about one for each entry that is handled.
  WatchBatch(const Layout& layout, Form form, size_t& effort)
      : layout_(layout), form_(form), effort_(effort) {}

  // Returns the topic that these groups have then reached, which may be short of `next`.
  Topic add(Topic topic, Topic next, const GroupSet& groups, const SharedPage& page);
  // Returns whether the watcher has room for more.
  bool hand_to(const WatchSink& sink);

 private:
  void add_unchanged(std::vector<GroupId> groups, Epoch epoch);

  const Layout& layout_;
  const Form form_;
  size_t& effort_;
  SharedEpochs epochs_;
  SharedFailovers failovers_;
  SharedRecords records_;
  std::vector<std::pair<SharedPage, Epoch>> tenures_;  // Each with the epoch that it leads to.
};

}  // namespace tenure::pod
