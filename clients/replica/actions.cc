#include "actions.h"

#include "base/check.h"
#include "sets.h"

namespace tenure::replica {
namespace {

// It never leaves the run that made it.
struct PackedInterimCall {
  tenure_found shard;
  tenure_set change;
};

Data shared(Bytes bytes) { return std::make_shared<const Bytes>(std::move(bytes)); }

// The same bytes as those of a Frame, with one copy less.
Data frame_of(const Message& message) {
  Bytes frame;
  put_varint(frame, 1 + message.data.size());
  put(frame, message.header);
  for (const Data& data : message.data) put(frame, *data);
  return shared(std::move(frame));
}

Data packed(const InterimCall& call, const tenure_set& change) {
  PackedInterimCall fields{{call.shard, -1, call.token.value, set_to_c(call.set)}, change};
  fields.shard.home_count = servers_to_c(call.set.homes, fields.shard.homes);
  Bytes bytes;
  put_fixed(bytes, fields);
  return shared(std::move(bytes));
}

}  // namespace

InterimCall interim_call_from(ByteView data) {
  TENURE_CHECK(data.size() == sizeof(PackedInterimCall));
  const auto [shard, change] = Reader(data).fixed<PackedInterimCall>();
  return {shard.shard, Epoch(shard.epoch),
          set_from_c(shard.set, servers_from_c(shard.homes, shard.home_count)),
          servers_from_c(change.servers, change.count)};
}

// The messages go first, so that the other copies work while this one does.
void Actions::add(Output& output) {
  for (const Message& message : output.messages)
    add({.kind = TENURE_DO_SEND, .server = message.to.value}, frame_of(message));
  for (Answer& answer : output.answers) {
    const auto outcome = static_cast<tenure_outcome>(answer.outcome);
    add({.kind = TENURE_DO_ANSWER, .id = answer.call, .outcome = outcome},
        std::move(answer.result));
  }
  add_requests(output);
  for (const Job& job : output.jobs) add(job);
  for (const Notice& notice : output.notices)
    add({.kind = TENURE_DO_LOG, .shard = notice.shard}, shared(explain(notice)));
}

void Actions::add(const Job& job) {
  static_assert(TENURE_DO_WRITE + static_cast<int>(Job::Kind::kApplyPiece) ==
                TENURE_DO_APPLY_PIECE);
  const Stamp stamp = job.stamp.value_or(Stamp());
  add({.kind = static_cast<tenure_action_kind>(TENURE_DO_WRITE + static_cast<int>(job.kind)),
       .shard = job.shard,
       .piece = job.piece,
       .id = job.id.value,
       .has_stamp = job.stamp.has_value(),
       .stamp = {stamp.token.value, stamp.version, stamp.last_write.token.value,
                 stamp.last_write.count}},
      job.data);
  data_of_jobs_[job.id] = job.data;
}

void Actions::add_requests(Output& output) {
  for (const SetChange& change : output.stream.changes) {
    const Set set{change.version, change.members, {}, change.lost_through};
    add({.kind = TENURE_DO_CHANGE_SET,
         .shard = change.shard,
         .token = change.token.value,
         .set = set_to_c(set)});
  }
  const auto add_each = [this](tenure_action_kind kind, const std::vector<ShardToken>& tenures) {
    for (const auto& [shard, token] : tenures)
      add({.kind = kind, .shard = shard, .token = token.value});
  };
  add_each(TENURE_DO_TAKEN_OVER, output.stream.taken_over);
  add_each(TENURE_DO_RELEASE, output.stream.releases);
  add_each(TENURE_DO_RESIGN, output.stream.resignations);
  if (Lookup& lookup = output.lookup; !lookup.shards.empty()) {
    add({.kind = TENURE_DO_LOOK_UP, .id = lookup.id, .wants_servers = lookup.wants_servers});
    queue_.back().shards = std::move(lookup.shards);
  }
  for (const InterimCall& call : output.interim_calls) {
    const tenure_set change = set_to_c({call.set.version, call.members});
    add({.kind = TENURE_DO_CALL_AS_INTERIM,
         .shard = call.shard,
         .token = call.token.value,
         .set = change},
        packed(call, change));
  }
  for (const auto& [shard, primary, lost_through] : output.nominations) {
    add({.kind = TENURE_DO_PROPOSE,
         .shard = shard,
         .server = primary.value,
         .set = {.lost_through = lost_through.value}});
  }
}

tenure_action Actions::pop() {
  last_ = std::move(queue_.front());
  queue_.pop_front();
  tenure_action& action = last_.action;
  action.data = last_.data ? last_.data->c_str() : "";
  action.size = last_.data ? last_.data->size() : 0;
  action.shards = last_.shards.data();
  action.shard_count = last_.shards.size();
  return action;
}

}  // namespace tenure::replica
