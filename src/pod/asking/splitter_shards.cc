// Calls that create, delete or show one shard.

#include <algorithm>
#include <set>

#include "base/random.h"
#include "pod/asking/splitter.h"

namespace tenure::pod {
namespace {

using ShardAction = ownership::ShardRequest::Kind;

Accepted check_call(const Layout& layout, const ShardCall& call) {
  if (call.kind != ShardAction::kShow && !layout.shape().keeps_sets) {
    return invalid(
        "this pod was made with `sets = false`, so it creates and deletes no shards. Add them with "
        "`tenure shards --total`, or make a pod that keeps sets");
  }
  if (call.kind == ShardAction::kCreate && call.request == ownership::RequestId()) {
    return invalid("give a random `request_id` other than 0, and repeat it in every try");
  }
  if (call.kind != ShardAction::kCreate && !call.shard) return invalid("give the `shard`");
  if (call.kind == ShardAction::kDelete && !call.born) {
    return invalid("give the shard's `born`, as CreateShard or GetShard told it");
  }
  const uint64_t most = uint64_t{ownership::kMaxShardsPerGroup} * layout.groups();
  if (call.shard >= most) {
    return invalid("there is no shard {}: this pod's numbers end at {}", *call.shard, most - 1);
  }
  if (call.servers.size() > ownership::kMaxCandidates) {
    return invalid("a shard has at most {} candidates, not {}", ownership::kMaxCandidates,
                   call.servers.size());
  }
  for (const ServerId server : call.servers) {
    if (server.value >= layout.servers()) return unknown_server(layout, server.value);
    if (std::ranges::count(call.servers, server) > 1)
      return invalid("the candidates name server {} twice", server);
  }
  return {};
}

}  // namespace

Accepted Splitter::shard(CallId id, const ShardCall& call, std::function<void(ShardAnswer)> done) {
  const Layout& layout = context_.layout;
  if (Accepted sound = check_call(layout, call); !sound) return sound;
  if (const Duration wait = admission_.admit_call(); wait > 0ns && call.modesty == Modesty::kNone)
    return busy_for(wait);
  const auto answer = std::make_shared<ShardAnswer>();
  Accepted accepted = open_until(id, call.deadline, call.modesty, 1,
                                 [answer, done = std::move(done)] { done(std::move(*answer)); });
  if (!accepted) return accepted;
  // Whatever number it names, every try of a creation comes first to the one log that knows what
  // became of the others.
  const GroupId group = call.kind == ShardAction::kCreate
                            ? GroupId(mix(call.request.value) % layout.groups())
                            : layout.group_of_shard(*call.shard);
  ask_about_shard(id, group, call, answer);
  return {};
}

void Splitter::ask_about_shard(CallId id, GroupId group, ShardCall call,
                               std::shared_ptr<ShardAnswer> answer) {
  const Layout& layout = context_.layout;
  const bool may_be_forgotten = answer->verdict.may_be_forgotten;
  *answer = {{.reason = fmt::format("group {} is busy or unavailable. Repeat this", group)}};
  OneShardRequest request{
      {call.kind, {}, call.request, call.servers, call.lost_through, call.born.value_or(Epoch())},
      layout.map().version};
  request.shard.allows_one_zone = call.allows_one_zone;
  request.shard.may_be_forgotten = may_be_forgotten;
  request.shard.not_before = call.not_before;
  if (call.shard && layout.group_of_shard(*call.shard) == group) {
    request.shard.index = layout.index_of_shard(*call.shard);
  } else {
    request.shard.elsewhere = call.shard;
  }
  auto take = [this, id, group, call = std::move(call),
               answer = std::move(answer)](Reply& reply) mutable {
    if (!note_rows(group, reply)) return;
    *answer = std::get<ShardAnswer>(std::move(reply));
    call.shard = answer->verdict.elsewhere;
    if (call.shard) ask_about_shard(id, context_.layout.group_of_shard(*call.shard), call, answer);
  };
  ask(id, group, std::move(request), kLongAgo, std::move(take));
}

Accepted Splitter::find_shards(CallId id, std::span<const uint32_t> shards, Instant deadline,
                               std::function<void()> done) {
  const Layout& layout = context_.layout;
  const auto unheard = std::make_shared<std::set<GroupId>>();
  Accepted accepted =
      open_until(id, deadline, Modesty::kNone, 0, [this, unheard, done = std::move(done)] {
        for (const GroupId group : *unheard) {
          extents_[group.value].unheard_until =
              context_.clock.unslowed() + context_.pace.long_patience();
        }
        done();
      });
  if (!accepted) return accepted;
  for (const uint32_t shard : shards) {
    const GroupId group = layout.group_of_shard(shard);
    const uint32_t index = layout.index_of_shard(shard);
    const Extent& extent = current_extent(group);
    if (index < std::max(extent.rows, layout.shards_in(group)) ||
        index >= ownership::kMaxShardsPerGroup ||
        context_.clock.unslowed() < extent.unheard_until || !unheard->insert(group).second ||
        router_.is_abandoned(group)) {
      continue;
    }
    ask(id, group, OneShardRequest{{ShardAction::kShow, index}}, kLongAgo,
        [this, unheard, group](Reply& reply) {
          if (note_rows(group, reply)) unheard->erase(group);
        });
  }
  if (calls_.at(id).unanswered == 0) finish(id);
  return {};
}

Splitter::Extent& Splitter::current_extent(GroupId group) {
  Extent& extent = extents_[group.value];
  const consensus::Ballot branch = watermarks_.of(group).watermark.branch;
  if (std::exchange(extent.branch, branch) != branch) extent.rows = 0;
  return extent;
}

void Splitter::note_shard(uint32_t shard) {
  const Layout& layout = context_.layout;
  if (shard < layout.shape().shards) return;
  uint32_t& rows = current_extent(layout.group_of_shard(shard)).rows;
  rows = std::max(rows, layout.index_of_shard(shard) + 1);
}

bool Splitter::note_rows(GroupId group, const Reply& reply) {
  const auto* answer = std::get_if<ShardAnswer>(&reply);
  if (!answer) return false;
  Extent& extent = current_extent(group);
  extent.rows = std::max(extent.rows, answer->rows);
  // Until then, calls may have been let through without asking, and this answer may be older.
  if (context_.clock.unslowed() >= extent.unheard_until) extent.unheard_until.reset();
  return true;
}

// Where shards are created, one group that is down must not fail a whole call. Elsewhere the number
// is far more likely a mistake, and such a call must change nothing.
Accepted Splitter::check_unannounced(std::span<const uint32_t> shards) const {
  const Layout& layout = context_.layout;
  std::optional<uint32_t> unknown;
  std::optional<uint32_t> unheard;
  for (const uint32_t shard : shards) {
    const Extent& extent = extents_[layout.group_of_shard(shard).value];
    const uint32_t index = layout.index_of_shard(shard);
    if (shard < layout.shape().shards || index < extent.rows) continue;
    auto& highest =
        extent.unheard_until && index < ownership::kMaxShardsPerGroup ? unheard : unknown;
    highest = std::max(highest.value_or(0), shard);
  }
  if (!unknown && !unheard) return {};
  bool has_created = false;
  for (GroupId group; group.value < layout.groups(); ++group)
    has_created |= extents_[group.value].rows > layout.shards_in(group);
  if (unknown) return unknown_shard(layout, *unknown, has_created);
  if (has_created) return {};
  return tl::unexpected(Rejection{Rejection::Kind::kUnheard,
                                  fmt::format("by this server's pod map there is no shard {}, and "
                                              "its group does not say whether it has been created",
                                              *unheard)});
}

}  // namespace tenure::pod
