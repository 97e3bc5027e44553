#pragma once

#include <optional>
#include <set>
#include <vector>

#include "client/links.h"
#include "client/progress.h"
#include "client/watcher.h"

namespace tenure::client {

// One watch, over however many streams and servers it takes. All its groups are streamed over the
// main link. Those that are overdue there take a detour over the spare link as well.
class Subscription {
 public:
  Subscription(const Links& links, const Options& options, v1::WatchRequest request,
               Watcher watcher);

  void on_main_moved();
  void on_spare_moved() { reopen(detour_); }
  bool needs_spare() const { return !detour_.groups.empty(); }
  bool has_every_group() const { return !stopped_ && progress_ && progress_->has_every_group(); }
  // No callback runs after this. It may be called from one.
  void stop();

  // Returns when it is next due.
  Instant poll(Instant now);

 private:
  struct Leg {
    Link& link;
    std::vector<uint32_t> groups;
    std::vector<Attempt> streams;
    Instant reopen_at = kLongAgo;
  };

  void begin(const v1::PingResponse& pod, Instant now);
  Duration margin() const;
  void review_detour(Instant now);
  void review_stall(Instant now);
  grpc::Status why_stalled(Instant now) const;
  void reopen(Leg& leg);
  Instant reopen_if_due(Leg& leg, Instant now);
  void on_response(Leg& leg, size_t server, std::set<uint32_t>& unlisted,
                   const v1::WatchResponse& response);
  void on_ended(Leg& leg, size_t server, const grpc::Status& status);
  void restart();
  void end(const grpc::Status& status);

  const Links& links_;
  const Options& options_;
  v1::WatchRequest request_;
  Watcher watcher_;
  bool stopped_ = false;
  std::optional<Progress> progress_;  // Empty until the pod's shape is known.
  Instant began_at_;
  Instant restarted_at_ = kLongAgo;
  grpc::Status no_room_;  // How a server last turned it away, if nothing has come since.
  grpc::StatusCode stall_ = grpc::OK;  // As the watcher was last told.
  Leg main_;
  Leg detour_;
  Instant review_at_ = kLongAgo;
  // While the detour is of no help, it tries one server after another, ever more slowly.
  Instant next_spare_at_ = kNever;
  Duration spare_patience_{};
  size_t spares_tried_ = 0;
};

}  // namespace tenure::client
