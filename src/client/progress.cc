#include "client/progress.h"

#include <algorithm>

namespace tenure::client {
namespace {

// The client's clock may run fast by one part in this many.
constexpr int kDrift = 1000;
// Epochs that stay late, as after a log was ahead of time, show that the ticks are later now.
constexpr int kEpochsToForgetTick = 64;
constexpr Duration kFirstEpochPerGroup = 4ms;
// Keeps products of epochs and durations from overflowing.
constexpr uint64_t kMostEpochs = 10'000;

}  // namespace

Progress::Progress(v1::WatchRequest request, Duration epoch_length, Instant now)
    : request_(std::move(request)), epoch_length_(epoch_length) {
  const bool resumes = !request_.resume_after().empty();
  for (int place = 0; place < request_.groups_size(); ++place) {
    const Mark mark{resumes ? request_.resume_after(place) : 0, now};
    groups_[request_.groups(place)] = {mark, mark};
  }
  for (const auto& [id, group] : groups_) without_epoch_ += group.any.epoch == 0 ? 1 : 0;
  if (resumes) request_.clear_from_epoch();
  request_.clear_groups();
  request_.clear_resume_after();
}

std::vector<uint32_t> Progress::groups() const {
  std::vector<uint32_t> ids;
  for (const auto& [id, group] : groups_) ids.push_back(id);
  return ids;
}

uint64_t Progress::reached(uint32_t group) const {
  const auto found = groups_.find(group);
  return found == groups_.end() ? 0 : found->second.any.epoch;
}

std::vector<v1::WatchRequest> Progress::requests(const std::vector<uint32_t>& groups) const {
  // A group that has had nothing yet needs all its shards as of from_epoch, and not only changes.
  v1::WatchRequest fresh = request_;
  v1::WatchRequest resumed = request_;
  resumed.clear_from_epoch();
  for (const uint32_t id : groups) {
    const uint64_t epoch = groups_.at(id).any.epoch;
    (epoch == 0 ? fresh : resumed).add_groups(id);
    if (epoch != 0) resumed.add_resume_after(epoch);
  }
  std::vector requests{std::move(fresh), std::move(resumed)};
  std::erase_if(requests, [](const auto& request) { return request.groups().empty(); });
  return requests;
}

Progress::Verdict Progress::receive(uint32_t id, uint64_t epoch, bool on_main, Instant now,
                                    bool whole, uint64_t skipped) {
  const auto found = groups_.find(id);
  if (found == groups_.end()) return Verdict::kRepeat;
  Group& group = found->second;
  // A list of what a server holds does not say what it has just lost, so it follows on nothing.
  if (group.any.epoch != 0 && epoch > group.any.epoch + (whole ? 0 : 1 + skipped))
    return Verdict::kGap;
  if (on_main) group.main = {epoch, now};
  if (epoch <= group.any.epoch) return Verdict::kRepeat;
  if (group.any.epoch == 0) --without_epoch_;
  group.any = {epoch, now};
  note_tick(epoch, now);
  return Verdict::kNext;
}

void Progress::restart_main(Instant now) {
  for (auto& [id, group] : groups_) group.main = {group.any.epoch, now};
}

Instant Progress::first_due() const {
  Instant first = kNever;
  for (const auto& [id, group] : groups_) first = std::min(first, next_due(group.main));
  return first;
}

Progress::Overdue Progress::overdue(Instant now, Duration margin) const {
  Overdue overdue;
  for (const auto& [id, group] : groups_) {
    if (now <= next_due(group.main) + margin) continue;
    overdue.groups.push_back(id);
    if (group.any.epoch > group.main.epoch && now <= next_due(group.any) + margin) {
      ++overdue.helped;
    } else {
      overdue.unhelped.push_back(id);
    }
  }
  return overdue;
}

std::optional<uint32_t> Progress::stalled(Instant now, Duration stale_after) const {
  for (const auto& [id, group] : groups_) {
    if (now - group.any.at > longest_wait(epoch_length_, stale_after)) return id;
  }
  return std::nullopt;
}

void Progress::note_tick(uint64_t epoch, Instant now) {
  if (epoch <= tick_.epoch) return;
  const auto epochs = static_cast<int64_t>(std::min(epoch - tick_.epoch, kMostEpochs));
  const Instant expected = tick_.at + (epoch_length_ + epoch_length_ / kDrift) * epochs;
  const Duration late = tick_.epoch == 0 ? 0ns : std::max(now - expected, 0ns);
  tick_ = {epoch, now - late + late / kEpochsToForgetTick};
}

// The next epoch's tick; but a stream that is catching up is due only since it last moved.
Instant Progress::next_due(Mark mark) const {
  // Asking a second server for every shard would only slow the first down.
  if (mark.epoch == 0) return mark.at + epoch_length_ + kFirstEpochPerGroup * groups_.size();
  if (mark.epoch > tick_.epoch) return mark.at + epoch_length_;
  const auto behind = static_cast<int64_t>(std::min(tick_.epoch - mark.epoch, kMostEpochs));
  return std::max(mark.at, tick_.at + epoch_length_ * (1 - behind));
}

}  // namespace tenure::client
