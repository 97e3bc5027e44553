#include "client/subscription.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/clock.h"
#include "ownership/follower.h"

namespace tenure::client {
namespace {

constexpr int kReviewsPerMargin = 8;
constexpr Duration kMostBetweenReviews = 500ms;
constexpr Duration kMostSparePatience = 3s;
// In a mass fault most groups are overdue for a moment, and handshakes would only add to it.
constexpr Duration kSparePatienceToScout = 1s;
// If each group takes longer than this to fold, it pauses as long and takes in what has come
// meanwhile. Those groups can then be folded side by side. Small groups would only lose the time.
constexpr Duration kFoldingPause = 500us;
constexpr Duration kReopenPause = 20ms;
// A restart fetches every shard again.
constexpr Duration kLeastBetweenRestarts = 1s;
// A server needs about this long to reach a group's leader for the first time, and fetch its
// shards.
constexpr Duration kStartUpPerGroup = 1ms;

grpc::Status check(const v1::WatchRequest& request, uint32_t groups) {
  if (!request.resume_after().empty() && request.resume_after_size() != request.groups_size()) {
    return {grpc::INVALID_ARGUMENT, "resume_after needs one epoch for each of the groups"};
  }
  for (const uint32_t group : request.groups()) {
    if (group < groups) continue;
    return {grpc::INVALID_ARGUMENT,
            fmt::format("there is no group {}: the pod's are 0 to {}", group, groups - 1)};
  }
  return grpc::Status::OK;
}

// Two streams may skip to different epochs, and the watcher is told of each epoch once.
v1::Settled part_after(uint64_t epoch, v1::Settled skip) {
  skip.set_skipped(std::min(skip.skipped(), skip.epoch() - epoch - 1));
  return skip;
}

}  // namespace

Subscription::Subscription(const Links& links, const Options& options, v1::WatchRequest request,
                           Watcher watcher, std::optional<Folding> folding)
    : links_(links),
      options_(options),
      request_(std::move(request)),
      watcher_(std::move(watcher)),
      folding_(std::move(folding)),
      began_at_(clock_now()),
      main_(std::make_shared<Leg>(links.main)),
      detour_(std::make_shared<Leg>(links.spare)) {}

// Only a new server is given time. One that keeps turning the watch away must become overdue.
void Subscription::on_main_moved(bool may_be_cut) {
  if (may_be_cut && has_every_group()) {
    former_main_ = std::exchange(main_, std::make_shared<Leg>(links_.main));
    main_->groups = former_main_->groups;
    former_main_until_ = clock_now() + links_.servers.pod()->epoch_ms() * 1ms + margin() * 2;
  }
  if (progress_) progress_->restart_main(clock_now());
  reopen(*main_);
}

void Subscription::on_spare_moved() {
  const auto former = std::exchange(detour_, std::make_shared<Leg>(links_.spare));
  detour_->groups = former->groups;
  owed_to_spare_ = 0;
  reopen(*detour_);
}

void Subscription::stop() {
  stopped_ = true;
  close_streams();
}

void Subscription::close_streams() {
  unfolded_.clear();
  arrivals_.clear();
  former_main_.reset();
  main_->streams.clear();
  drop_detours();
}

Instant Subscription::poll(Instant now) {
  if (now >= fold_at_) fold();
  if (now >= former_main_until_) former_main_.reset();
  if (!stopped_ && !progress_ && links_.main.server() && now >= main_->reopen_at) {
    begin(*links_.servers.pod(), now);
  }
  if (!stopped_ && !links_.servers.pod() && links_.servers.all_reject())
    end(links_.servers.rejection());
  if (stopped_) return kNever;
  const Instant main_due = reopen_if_due(*main_, now);
  if (now >= review_at_) {
    if (progress_ && links_.main.server() && links_.servers.size() > 1) review_detour(now);
    review_stall(now);
    review_at_ = next_review(now);
  }
  const Instant fold_due = unfolded_.empty() ? kNever : fold_at_;
  return std::min({review_at_, fold_due, main_due, reopen_if_due(*detour_, now)});
}

void Subscription::begin(const v1::PingResponse& pod, Instant now) {
  const grpc::Status status = check(request_, pod.groups());
  if (!status.ok()) return end(status);
  if (request_.groups().empty()) {
    for (uint32_t group = 0; group < pod.groups(); ++group) request_.add_groups(group);
  }
  progress_.emplace(request_, std::chrono::milliseconds(pod.epoch_ms()), now);
  main_->groups = progress_->groups();
}

// A seal may rightly wait out the pod's timeout, and a takeover after that.
Duration Subscription::margin() const {
  return links_.servers.pod_timeout() * 3 / 2 + links_.servers.grace();
}

// While all is well it sleeps until some group could be overdue.
Instant Subscription::next_review(Instant now) const {
  const Instant soon = now + std::min(margin() / kReviewsPerMargin, kMostBetweenReviews);
  if (!has_every_group() || needs_spare() || stall_ != grpc::OK) return soon;
  return std::max(soon, progress_->first_due() + std::min(margin(), options_.stale_after));
}

void Subscription::review_detour(Instant now) {
  Progress::Overdue overdue = progress_->overdue(now, margin());
  if (overdue.groups.empty()) {
    if (!former_main_) drop_detours();
    return;
  }
  std::erase_if(carriers_, [&](const auto& carried) {
    return !former_main_ && !std::ranges::binary_search(overdue.groups, carried.first);
  });
  for (const auto& [group, leg] : carriers_) links_.servers.note_carrier(group, leg->server, now);
  if (detour_->groups.empty() || overdue.unhelped.empty()) {
    spare_patience_ = margin() / 2 + kStartUpPerGroup * overdue.groups.size();
    next_spare_at_ = now + spare_patience_;
  }
  links_.spare.set_scouts(spare_patience_ >= kSparePatienceToScout);
  // Not always the same, since some may be down for everyone.
  const auto& wanted = overdue.unhelped.empty() ? overdue.groups : overdue.unhelped;
  links_.spare.seek(wanted[mix(spares_tried_) % wanted.size()]);
  const size_t carried =
      std::ranges::count_if(carriers_, [&](const auto& one) { return one.second == detour_; });
  owed_to_spare_ = std::min(overdue.helped, carried);
  // A server's time to show that it helps begins when it has been found.
  if (!links_.spare.server()) next_spare_at_ = now + spare_patience_;
  if (now >= next_spare_at_) {
    ++spares_tried_;
    links_.spare.leave(*links_.spare.server());
    spare_patience_ = std::min(spare_patience_ * 3 / 2, kMostSparePatience);
    next_spare_at_ = now + spare_patience_;
  }
  if (!std::ranges::includes(detour_->groups, overdue.groups)) {
    detour_->groups = std::move(overdue.groups);
    detour_->reopen_at = now;
  }
}

void Subscription::drop_detours() {
  detour_->streams.clear();
  detour_->groups.clear();
  carriers_.clear();
  owed_to_spare_ = 0;
}

void Subscription::review_stall(Instant now) {
  const grpc::Status status = why_stalled(now);
  if (std::exchange(stall_, status.error_code()) != status.error_code() && watcher_.stalled) {
    watcher_.stalled(status);
  }
}

grpc::Status Subscription::why_stalled(Instant now) const {
  const auto group = progress_ ? progress_->stalled(now, options_.stale_after) : std::nullopt;
  if (progress_ ? !group : now - began_at_ <= options_.stale_after) return grpc::Status::OK;
  if (grpc::Status trouble = links_.main.trouble(); !trouble.ok()) return trouble;
  if (!no_room_.ok()) return no_room_;
  return {grpc::UNAVAILABLE,
          fmt::format("no epoch of group {} comes; `tenure doctor` says why", group.value_or(0))};
}

Instant Subscription::reopen_if_due(Leg& leg, Instant now) {
  if (stopped_ || !progress_ || !leg.link.server()) return kNever;
  if (now >= leg.reopen_at) reopen(leg);
  return leg.reopen_at;
}

void Subscription::reopen(Leg& leg) {
  if (stopped_ || !progress_) return;
  const size_t server = leg.server = *leg.link.server();
  leg.streams.clear();
  for (v1::WatchRequest& request : progress_->requests(leg.groups)) {
    if (folding_) ask_for_records(request);
    std::set<uint32_t> unlisted;
    if (request.resume_after().empty())
      unlisted = {request.groups().begin(), request.groups().end()};
    leg.streams.push_back(links_.servers.watch(
        server, request,
        [this, &leg, server, unlisted](const auto& response) mutable {
          on_response(leg, server, unlisted, response);
        },
        [this, &leg, server](const auto& status) { on_ended(leg, server, status); }));
  }
  leg.reopen_at = kNever;
}

// The request keeps its epochs, for a server that will not send records.
void Subscription::ask_for_records(v1::WatchRequest& request) const {
  request.set_records_format(ownership::kRecordsFormat);
  for (const uint32_t group : request.groups()) request.add_cursors(folding_->cursor(group));
}

void Subscription::fold() {
  if (unfolded_.empty() || stopped_) return;
  const std::vector<Bytes> batch = std::exchange(unfolded_, {});
  const std::vector<Arrival> arrivals = std::exchange(arrivals_, {});
  const Instant began = clock_now();
  const std::vector<Folding::Folded> results = folding_ && draw_
                                                   ? folding_->take(*draw_, batch)
                                                   : std::vector<Folding::Folded>(batch.size());
  if (clock_now() - began > kFoldingPause * std::ssize(batch))
    fold_at_ = clock_now() + kFoldingPause;
  for (size_t place = 0; place < batch.size() && !stopped_; ++place)
    note_folded(arrivals[place], results[place]);
}

void Subscription::note_folded(const Arrival& arrival, const Folding::Folded& folded) {
  const auto [verdict, group, epoch] = folded;
  Leg& leg = arrival.detour ? *arrival.detour : *main_;
  leg.link.heard_from(arrival.server);  // The time that folding took is not the server's silence.
  if (verdict == Folding::Verdict::kUnreadable) folding_.reset();
  if (verdict != Folding::Verdict::kTaken)
    leg.reopen_at = std::min(leg.reopen_at, arrival.at + kReopenPause);
  if (verdict == Folding::Verdict::kGap || epoch == 0) return;
  if (!arrival.detour) no_room_ = grpc::Status::OK;
  // Records may settle any number of epochs at once.
  const auto progress = progress_->receive(group, epoch, !arrival.detour, arrival.at, false, epoch);
  if (progress == Progress::Verdict::kNext && arrival.detour) carriers_[group] = arrival.detour;
}

void Subscription::on_response(Leg& leg, size_t server, std::set<uint32_t>& unlisted,
                               const v1::WatchResponse& response) {
  const Instant arrived = clock_now();
  was_let_in_ = true;
  if (response.has_draw()) draw_ = response.draw();
  for (const std::string& records : response.records()) {
    unfolded_.push_back(records);
    arrivals_.push_back({&leg == main_.get() ? nullptr : leg.shared_from_this(), server, arrived});
  }
  if (response.settled_size() + response.failovers_size() > 0) folding_.reset();
  for (const v1::Settled& settled : response.settled()) {
    if (&leg == main_.get()) no_room_ = grpc::Status::OK;
    const bool whole = unlisted.erase(settled.group()) > 0;
    const uint64_t reached = progress_->reached(settled.group());
    const auto verdict = progress_->receive(settled.group(), settled.epoch(), &leg == main_.get(),
                                            arrived, whole, settled.skipped());
    if (verdict == Progress::Verdict::kNext) {
      if (&leg != main_.get()) carriers_[settled.group()] = leg.shared_from_this();
      if (settled.skipped() == 0) {
        watcher_.settled(settled);
      } else {
        watcher_.settled(part_after(reached, settled));
      }
    }
    if (stopped_) return;
    // Two streams that both began at "the newest epoch" may have begun at different ones.
    if (verdict == Progress::Verdict::kGap) {
      leg.reopen_at = std::min(leg.reopen_at, arrived + kReopenPause);
    }
  }
  for (const v1::Failover& failover : response.failovers()) {
    if (watcher_.failover) watcher_.failover(failover);
    if (stopped_) return;
  }
  leg.link.heard_from(server);
}

void Subscription::on_ended(Leg& leg, size_t server, const grpc::Status& status) {
  if (status.ok() || is_transport_error(status) || status.error_code() == grpc::UNAUTHENTICATED)
    return leg.link.leave(server);
  if (status.error_code() == grpc::DATA_LOSS && watcher_.restarted) return restart();
  // A caller that has been let in may be turned away for a while, as the pod's keys are changed.
  const bool may_pass = status.error_code() == grpc::RESOURCE_EXHAUSTED ||
                        (status.error_code() == grpc::PERMISSION_DENIED && was_let_in_);
  if (!may_pass) return end(status);
  no_room_ = status;
  leg.reopen_at = std::min(leg.reopen_at, clock_now() + kReopenPause);
}

void Subscription::restart() {
  close_streams();
  progress_.reset();
  folding_.reset();
  request_.clear_from_epoch();
  request_.clear_resume_after();
  began_at_ = clock_now();
  main_->reopen_at = restarted_at_ = std::max(began_at_, restarted_at_ + kLeastBetweenRestarts);
  watcher_.restarted();
}

void Subscription::end(const grpc::Status& status) {
  stop();
  if (watcher_.ended) watcher_.ended(status);
}

}  // namespace tenure::client
