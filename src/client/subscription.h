#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/folding.h"
#include "client/links.h"
#include "client/progress.h"
#include "client/watcher.h"

namespace tenure::client {

// One watch, over however many streams and servers it takes. All its groups are streamed over the
// main link. Those that are overdue there take a detour over the spare link as well.
//
// A pod may be cut any number of ways. So the spare link goes on looking while any group has no
// help, and a detour that it leaves behind lasts for as long as it is the first with some group.
class Subscription {
 public:
  Subscription(const Links& links, const Options& options, v1::WatchRequest request,
               Watcher watcher, std::optional<Folding> folding);

  void on_main_moved(bool may_be_cut);
  void on_spare_moved();
  bool needs_spare() const { return !detour_->groups.empty(); }
  bool has_every_group() const { return !stopped_ && progress_ && progress_->has_every_group(); }
  size_t groups() const { return progress_ && !stopped_ ? progress_->size() : 0; }
  // Those that the spare server delivers in time, and the main one does not.
  size_t groups_owed_to_spare() const { return owed_to_spare_; }
  // No callback runs after this. It may be called from one.
  void stop();
  // Once it has stopped.
  Watcher take_watcher() { return std::move(watcher_); }

  // Returns when it is next due.
  Instant poll(Instant now);

 private:
  struct Leg : std::enable_shared_from_this<Leg> {
    explicit Leg(Link& link) : link(link) {}

    Link& link;
    size_t server = 0;  // Of its streams. The link may have moved on.
    std::vector<uint32_t> groups;
    std::vector<Attempt> streams;
    Instant reopen_at = kLongAgo;
  };

  // Of one group's records.
  struct Arrival {
    std::shared_ptr<Leg> detour;  // Null: they came on the main leg.
    size_t server;
    Instant at;
  };

  void begin(const v1::PingResponse& pod, Instant now);
  Duration margin() const;
  Instant next_review(Instant now) const;
  void review_detour(Instant now);
  void drop_detours();
  void close_streams();
  void review_stall(Instant now);
  grpc::Status why_stalled(Instant now) const;
  void reopen(Leg& leg);
  Instant reopen_if_due(Leg& leg, Instant now);
  void on_response(Leg& leg, size_t server, std::set<uint32_t>& unlisted,
                   const v1::WatchResponse& response);
  void ask_for_records(v1::WatchRequest& request) const;
  void fold();
  void note_folded(const Arrival& arrival, const Folding::Folded& folded);
  void on_ended(Leg& leg, size_t server, const grpc::Status& status);
  void restart();
  void end(const grpc::Status& status);

  const Links& links_;
  const Options& options_;
  v1::WatchRequest request_;
  Watcher watcher_;
  std::optional<Folding> folding_;  // Empty once the watch is a plain one.
  std::optional<v1::Draw> draw_;
  std::vector<Bytes> unfolded_;
  std::vector<Arrival> arrivals_;  // One for each of those.
  Instant fold_at_ = kLongAgo;
  bool stopped_ = false;
  bool was_let_in_ = false;
  std::optional<Progress> progress_;  // Empty until the pod's shape is known.
  Instant began_at_;
  Instant restarted_at_ = kLongAgo;
  grpc::Status no_room_;  // How a server last turned it away, if nothing has come since.
  grpc::StatusCode stall_ = grpc::OK;  // As the watcher was last told.
  std::shared_ptr<Leg> main_;
  // In a pod that is cut, it may have groups that the new server lacks. It and the detours stay
  // until those would be overdue there, and it is then their carrier.
  std::shared_ptr<Leg> former_main_;
  Instant former_main_until_ = kNever;
  std::shared_ptr<Leg> detour_;  // At the spare link's server.
  // By group: the detour that brought its newest epoch. This alone keeps the former ones.
  std::map<uint32_t, std::shared_ptr<Leg>> carriers_;
  Instant review_at_ = kLongAgo;
  // While some group has no help, the detour tries one server after another, ever more slowly.
  Instant next_spare_at_ = kNever;
  Duration spare_patience_{};
  size_t spares_tried_ = 0;
  size_t owed_to_spare_ = 0;
};

}  // namespace tenure::client
