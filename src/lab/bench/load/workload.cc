#include "lab/bench/load/workload.h"

#include <algorithm>
#include <cmath>

namespace tenure::bench {
namespace {

// A call that has no answer this long after it could have had one counts as unanswered.
constexpr Duration kCallPatience = 5s;
// A shard with no live candidate cannot move. Up to this many are drawn for each that does.
constexpr uint32_t kDrawsPerMove = 16;

std::vector<uint16_t> live_among_all(const std::vector<bool>& live) {
  std::vector<uint16_t> servers;
  for (size_t server = 0; server < live.size(); ++server) {
    if (live[server]) servers.push_back(server);
  }
  return servers;
}

}  // namespace

Phases::Phases(const scenario::Scenario& scenario, const Geometry& geometry) {
  for (const auto& [from, load] : scenario.phases) {
    Phase* before = phases_.empty() ? nullptr : &phases_.back();
    if (before) before->until = from;
    const bool same =
        before && before->load.zipf == load.zipf && before->load.hot_shards == load.hot_shards;
    phases_.push_back(
        {load,
         same ? before->popularity : std::make_shared<Popularity>(geometry, load, scenario.seed),
         scenario.length + 1h});
  }
}

const Phases::Phase& Phases::at(Duration time) const {
  time = std::max(time, Duration::zero());
  return *std::find_if(phases_.begin(), phases_.end() - 1,
                       [&](const Phase& phase) { return time < phase.until; });
}

Moves::Moves(const Geometry& geometry, const Phases& phases, const Window& window, uint64_t seed)
    : geometry_(geometry),
      phases_(phases),
      window_(window),
      random_(seed),
      epoch_(window.first - 1),
      distinct_(geometry.shards),
      // Another run on the same pod, with the same seed, still has other tags.
      last_tag_(mix(window.first.value)) {
  plan_next_epoch();
}

void Moves::plan_next_epoch() {
  while (batches_.empty() && epoch_ < window_.last()) {
    ++epoch_;
    const Instant tick = geometry_.tick_of(epoch_);
    for (Instant from = tick - geometry_.epoch; from < tick;) {
      const Phases::Phase& phase = phases_.at(from - window_.start);
      const Instant until = std::min(tick, window_.start + phase.until);
      const double share = static_cast<double>((until - from).count()) / geometry_.epoch.count();
      plan(from, until, std::lround(phase.load.moves_per_epoch * share), phase);
      from = until;
    }
  }
  distinct_.reset();
}

void Moves::plan(Instant from, Instant until, uint32_t moves, const Phases::Phase& phase) {
  const uint32_t batch = phase.load.batch;
  const uint32_t batches = (moves + batch - 1) / batch;
  for (uint32_t i = 0; i < batches; ++i) {
    const Instant due = from + (until - from) / batches * i;
    batches_.push_back({due, std::min(batch, moves - i * batch), &phase});
  }
}

std::vector<pod::ProposeCall> Moves::take(const std::vector<bool>& live) {
  const Batch batch = batches_.front();
  batches_.pop_front();
  const scenario::Load& load = batch.phase->load;
  std::vector calls(load.contenders,
                    pod::ProposeCall{.epoch = epoch_,
                                     .at_once = load.at_once,
                                     .deadline = geometry_.tick_of(epoch_) + kCallPatience});
  for (pod::ProposeCall& call : calls) {
    call.shards.reserve(batch.size);
    call.primaries.reserve(batch.size);
    call.tags.reserve(batch.size);
  }
  const Popularity& popularity = *batch.phase->popularity;
  const std::vector<uint16_t> all_live = live_among_all(live);
  const bool none_dead = all_live.size() == live.size();
  // Where every shard moves, none is left to draw in another's place.
  const bool all_move = load.moves_per_epoch >= geometry_.shards;

  std::vector<uint16_t> some_live;
  for (uint32_t draws = batch.size * (all_move ? 1 : kDrawsPerMove);
       draws > 0 && calls.front().shards.size() < batch.size; --draws) {
    const std::optional<uint32_t> rank = all_move ? distinct_.next_in_turn(popularity, random_)
                                                  : distinct_.draw(popularity, random_);
    if (!rank) break;
    std::span<const uint16_t> choices = popularity.candidates_of(*rank);
    if (choices.empty()) {
      choices = all_live;
    } else if (!none_dead) {
      some_live.clear();
      std::ranges::copy_if(choices, std::back_inserter(some_live),
                           [&](auto id) { return live[id]; });
      choices = some_live;
    }
    if (!choices.empty()) offer(popularity.shard_of(*rank), choices, calls);
  }
  if (batches_.empty()) plan_next_epoch();
  if (calls.front().shards.empty()) calls.clear();
  return calls;
}

Moves::Skipped Moves::skip() {
  const Batch batch = batches_.front();
  batches_.pop_front();
  const Skipped skipped{batch.size, batch.phase->load.contenders,
                        geometry_.tick_of(epoch_) - batch.due};
  if (batches_.empty()) plan_next_epoch();
  return skipped;
}

// Contenders name different primaries, as far as there are any.
void Moves::offer(uint32_t shard, std::span<const uint16_t> primaries,
                  std::span<pod::ProposeCall> calls) {
  size_t choice = random_.below(primaries.size());
  for (pod::ProposeCall& call : calls) {
    if (++last_tag_ == 0) ++last_tag_;  // That one marks a failover.
    call.shards.push_back(shard);
    call.primaries.push_back(primaries[choice]);
    // Tags in order would pack into fewer bits than opaque ones do. This maps them one to one.
    const uint32_t scattered = last_tag_ * 0x9e3779b1U;
    call.tags.push_back(scattered ^ scattered >> 16);
    choice = choice + 1 == primaries.size() ? 0 : choice + 1;
  }
}

Reads::Reads(const Geometry& geometry, const Phases& phases, const Window& window, uint64_t seed)
    : geometry_(geometry), phases_(phases), window_(window), random_(seed), due_(window.start) {
  skip_phases_without_reads();
}

void Reads::skip_phases_without_reads() {
  while (due_ < window_.end) {
    const Phases::Phase& phase = phases_.at(due_ - window_.start);
    if (phase.load.reads_per_second > 0) return;
    due_ = window_.start + phase.until;
  }
}

Epoch Reads::choose_epoch(const scenario::Load& load) {
  const double kind = random_.fraction();
  if (kind < load.old_read_share) {
    const uint64_t earlier = geometry_.epoch_at(due_) - geometry_.first_epoch;
    return geometry_.first_epoch + random_.below(earlier);
  }
  if (kind < load.old_read_share + load.edge_read_share) {
    return geometry_.epoch_at(due_ + geometry_.epoch / 2);
  }
  return Epoch(0);
}

pod::ReadCall Reads::take() {
  const Phases::Phase& phase = phases_.at(due_ - window_.start);
  pod::ReadCall call{.epoch = choose_epoch(phase.load), .deadline = due_ + kCallPatience};
  call.early = call.epoch == Epoch(0) && (last_was_early_ = !last_was_early_);
  call.shards.resize(phase.load.batch);
  for (uint32_t& shard : call.shards) {
    shard = phase.popularity->shard_of(phase.popularity->draw_rank(random_));
  }
  skip();
  return call;
}

uint32_t Reads::skip() {
  const Phases::Phase& phase = phases_.at(due_ - window_.start);
  const Duration gap = Duration(1s) * phase.load.batch / phase.load.reads_per_second;
  due_ = std::min(due_ + gap, window_.start + phase.until);
  skip_phases_without_reads();
  return phase.load.batch;
}

}  // namespace tenure::bench
