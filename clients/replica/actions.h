#pragma once

#include <absl/container/flat_hash_map.h>
#include <tenure/replica.h>

#include <deque>

#include "replica/output.h"

namespace tenure::replica {

// The library's output as a queue of C actions. It keeps their bytes for as long as replica.h says.
class Actions {
 public:
  bool empty() const { return queue_.empty(); }
  size_t size() const { return queue_.size(); }
  void add(ServerId self, Output& output);
  void add_log(std::string text, uint32_t shard = 0);
  void add_note(const tenure_event& event);
  tenure_action pop();
  // Takes the id of an action. Empty if that is no open job.
  std::optional<JobId> close_job(uint64_t id);

 private:
  struct Queued {
    tenure_action action;
    Data data;
    std::unique_ptr<tenure_event> event;
  };

  void add(const tenure_action& action, Data data = {}) {
    queue_.push_back({action, std::move(data)});
  }
  void add(const Job& job);

  std::deque<Queued> queue_;
  Queued last_{};
  // The core uses a job's id again, and the user's ids are all different. So a job that is finished
  // twice never passes for a later one, which may not be synced.
  uint64_t last_job_ = 0;
  absl::flat_hash_map<uint64_t, std::pair<JobId, Data>> open_jobs_;
};

}  // namespace tenure::replica
