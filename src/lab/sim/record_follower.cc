#include "lab/sim/record_follower.h"

namespace tenure::sim {

RecordFollower::RecordFollower(Pod& pod, Auditor& auditor, Clients& clients, bool is_restless)
    : pod_(pod),
      harness_(pod.harness),
      auditor_(auditor),
      clients_(clients),
      is_restless_(is_restless) {
  forget();
  move_to(pod_.any_process());
  look_around();
}

void RecordFollower::forget() {
  followers_.clear();
  for (GroupId group; group.value < harness_.layout.groups(); ++group) {
    followers_.emplace_back(
        ownership::Table(harness_.layout.first_shards_in(group), harness_.layout.draw_of(group)));
  }
}

void RecordFollower::look_around() {
  const auto is_whim = [&](double chance) { return is_restless_ && harness_.rng.chance(chance); };
  if (is_whim(0.02)) {
    forget();
    move_to(pod_.any_process());
  } else if (!via_->live() || via_->life() != via_life_ || is_whim(0.05)) {
    move_to(pod_.any_process());
  } else if (stalled_ && stream_ && !is_held_ && !is_whim(0.8)) {
    stalled_ = false;
    via_->call([stream = *stream_](pod::Node& node) { node.resume(stream); });
  }
  harness_.scheduler.after(harness_.plan.tuning.heartbeat, [this] { look_around(); });
}

void RecordFollower::move_to(Process& process) {
  if (stream_ && via_->life() == via_life_) {
    via_->call([stream = *stream_](pod::Node& node) { node.cancel(stream); });
  }
  stream_.reset();
  stalled_ = false;
  asked_at_ = clients_.answer_checker().moment();
  via_ = &process;
  via_life_ = via_->life();

  pod::FollowCall call;
  for (const ownership::Follower& follower : followers_) {
    call.groups.emplace_back(call.cursors.size());
    call.cursors.push_back(follower.cursor());
  }
  const auto is_current = [this, number = ++streams_opened_] { return number == streams_opened_; };
  const auto on_records = [this, is_current](const pod::SharedRecords& batch) {
    if (!is_current()) return true;
    for (const auto& records : batch) take(*records);
    stalled_ |= is_held_ || (is_restless_ && harness_.rng.chance(0.05));
    return !stalled_;
  };
  via_->call([this, is_current, on_records, call = std::move(call)](pod::Node& node) {
    if (!is_current()) return;
    const auto accepted = node.follow(call, {.records = on_records});
    if (!accepted) {
      return harness_.fail("call", "a follower was rejected: {}", accepted.error().message);
    }
    stream_ = *accepted;
  });
}

void RecordFollower::take(ByteView bytes) {
  using Verdict = ownership::Follower::Verdict;
  const auto records = decode<ownership::Records>(bytes);
  if (!records || records->group.value >= followers_.size()) {
    return harness_.fail("follow", "a follower was sent malformed records");
  }
  const GroupId group = records->group;
  ownership::Follower& follower = followers_[group.value];
  const ownership::Cursor before = follower.cursor();
  const Verdict verdict = follower.take(*records);
  if (verdict == Verdict::kReplaced) {
    ++tables_taken_;
    harness_.count(before == ownership::Cursor() ? "first tables followed" : "tables replaced");
  } else if (verdict != Verdict::kNext || records->from != before) {
    return harness_.fail("follow", "group {} sent a gap, a repeat or nonsense before epoch {}",
                         group, before.epoch);
  }
  if (before == ownership::Cursor()) {
    clients_.answer_checker().newest(group, reached(group), asked_at_);
  }
  check(group, follower.table());
}

void RecordFollower::check(GroupId group, const ownership::Table& table) {
  clients_.told_settled(group, table.settled());
  const Epoch lost = auditor_.lost_through(group);
  if (lost != Epoch(0) && lost < table.settled() &&
      (!table.last_loss() || table.last_loss()->lost_through != lost)) {
    return harness_.fail("follow", "a table of group {} has passed a loss unawares", group);
  }
  for (uint32_t index = 0; index < table.size(); ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    clients_.told({table.settled(), shard}, table.value_in(table.settled(), index));
    if (const auto set = table.set_of(index); set.version > 0) auditor_.check_reported(shard, set);
    const auto [epoch, value] = table.in_force(index);
    if (epoch == table.settled()) continue;
    if (!auditor_.is_failover({epoch, shard})) {
      return harness_.fail("follow", "{} is in force in a table alone", Instance{epoch, shard});
    }
    clients_.told({epoch, shard}, value);
    clients_.answer_checker().failed_over({epoch, shard});
  }
  harness_.count("records followed");
}

}  // namespace tenure::sim
