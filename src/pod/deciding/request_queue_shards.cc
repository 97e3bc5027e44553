// Requests to create, delete or show one shard.

#include "pod/deciding/answers.h"
#include "pod/deciding/request_queue.h"

namespace tenure::pod {
namespace {

constexpr size_t kEnoughShardsInRecord = 1 << 10;
// A process whose clock is so far ahead of the leader's takes proposals for later epochs.
constexpr Duration kSkewOfProposers = 1s;

const ownership::ShardRequest& shard_request_in(const Incoming& incoming) {
  return std::get<OneShardRequest>(incoming.query.request).shard;
}

const Labels* zones_to_heed(const Layout& layout) {
  return layout.zones() > 2 ? &layout.shape().labels : nullptr;
}

std::optional<ownership::ShardVerdict> shard_verdict(const Layout& layout,
                                                     const ownership::Table& table,
                                                     const Incoming& incoming,
                                                     std::span<const Life> lives = {}) {
  return verdict_on(table, shard_request_in(incoming), zones_to_heed(layout), lives);
}

}  // namespace

void RequestQueue::sort_shard_request(Incoming incoming) {
  if (shard_verdict(context_.layout, table_, incoming)) {
    await_confirmation(std::move(incoming));
  } else {
    turning_over_.push(std::move(incoming));
  }
}

void RequestQueue::answer_shard_request(Incoming incoming) {
  auto verdict = shard_verdict(context_.layout, table_, incoming, eligibility_.view().lives);
  if (!verdict) return sort(std::move(incoming));
  ShardAnswer answer{*std::move(verdict), table_.size()};
  if (const std::optional<uint32_t> index = answer.verdict.index) {
    answer.shard = context_.layout.shard_at(group_, *index);
    answer.set = *sets_of(context_.layout, table_, {{*index}}).front();
    // Whoever hears that its shard is deleted must not take the successor for it.
    answer.exists =
        table_.has_shard(*index) && answer.verdict.kind != ownership::ShardVerdict::Kind::kDeleted;
    if (answer.exists) {
      answer.value = table_.in_force(*index).value;
      if (answer.value.primary != ownership::kNoPrimary) answer.token = table_.tenure_began(*index);
    } else {
      answer.set = {{}, answer.set.lost_through};
      answer.set.is_vacant = true;
    }
  }
  respond(incoming, std::move(answer));
}

// Requests are judged while no record is in flight, so by all that the log holds before this one.
bool RequestQueue::turn_over() {
  if (turning_over_.empty()) return false;
  // The bar must reach as far as any proposal that is being kept until it is near.
  const Duration lead = ticks_.awaited_lag() + kSkewOfProposers;
  const uint64_t skew = lead / context_.layout.shape().epoch + 1;
  ownership::Turnover turnover(table_, assigner_.servers(), zones_to_heed(context_.layout),
                               ticks_.furthest() + skew);
  effort_ += context_.layout.servers();
  while (!turning_over_.empty() && turnover.size() < kEnoughShardsInRecord) {
    Incoming incoming = turning_over_.pop();
    effort_ += kWeightOfQuery;
    if (shard_verdict(context_.layout, table_, incoming)) {
      await_confirmation(std::move(incoming));
    } else if (turnover.take(shard_request_in(incoming))) {
      in_record_.push_back(std::move(incoming));
    } else {
      too_early_.push_back(std::move(incoming));
    }
  }
  const auto births = turnover.births();
  const auto deaths = turnover.deaths();
  if (!births && !deaths) return false;
  created_last_ = births && !(deaths && created_last_);
  append(created_last_ ? *births : *deaths);
  if (created_last_) {
    shards_created_ += std::get<ownership::Births>(*births).size();
  } else {
    shards_deleted_ += std::get<ownership::Deaths>(*deaths).indexes.size();
  }
  return true;
}

}  // namespace tenure::pod
