// The records that primaries ask for about many tenures at once: OutOfSync and HandOver.

#include <algorithm>

#include "pod/deciding/answers.h"
#include "pod/deciding/request_queue.h"

namespace tenure::pod {
namespace {

constexpr uint64_t kSetsScannedPerEffort = 8;
constexpr size_t kMostDetours = 2;

}  // namespace

// These need no confirmation. What they say is in the log for good, or only asks for the long form.
void RequestQueue::answer_primaries() {
  for (const Incoming& incoming : std::exchange(dropping_in_record_, {}))
    respond(incoming, Ruling{Ruling::Verdict::kDecided});
  std::erase_if(released_, [&](const Incoming& incoming) {
    if (!assigner_.hand_overs().are_over(std::get<HandOverRequest>(incoming.query.request)))
      return false;
    respond(incoming, Ruling{Ruling::Verdict::kDecided});
    return true;
  });
}

bool RequestQueue::drop_copies() {
  if (dropping_.empty()) return false;
  const auto request_of = [](const Incoming& incoming) -> const OutOfSyncRequest& {
    return std::get<OutOfSyncRequest>(incoming.query.request);
  };
  const auto primary_of = [&](const Incoming& any) { return request_of(any).entry.primary; };
  std::ranges::stable_sort(dropping_, {}, primary_of);
  std::vector<Incoming> judged;
  std::vector<ownership::OutOfSync> entries;
  for (Incoming& incoming : std::exchange(dropping_, {})) {
    if (!entries.empty() && entries.back().primary == primary_of(incoming)) {
      respond(incoming, Ruling{Ruling::Verdict::kRefused});
    } else {
      entries.push_back(request_of(incoming).entry);
      judged.push_back(std::move(incoming));
    }
  }

  effort_ += table_.size() / kSetsScannedPerEffort;
  const auto digests = digests_of(table_, entries);
  std::vector<ownership::OutOfSync> record;
  for (size_t place = 0; place < judged.size(); ++place) {
    if (digests[place] == request_of(judged[place]).digest) {
      record.push_back(std::move(entries[place]));
      dropping_in_record_.push_back(std::move(judged[place]));
    } else {
      respond(judged[place], Ruling{Ruling::Verdict::kRefused});
    }
  }
  if (record.empty()) return false;
  out_of_sync_decided_ += record.size();
  admission_.note_rush();  // More will follow, and a checkpoint would hold them up.
  append(std::move(record));
  return true;
}

// A pod that fails over only at its ticks has no hand-overs.
void RequestQueue::renew_released(ownership::Seal& seal) {
  if (context_.tuning.fails_over_early || released_.empty()) return;
  answer_kept_resignations();
  HandOvers& hand_overs = assigner_.hand_overs();
  for (const Incoming& incoming : released_) {
    const auto& released = std::get<HandOverRequest>(incoming.query.request);
    if (released.resigns) {
      hand_overs.move_in_seal(released, assigner_.servers().lives, seal);
      continue;
    }
    std::ranges::copy(hand_overs.lasting_in(released), std::back_inserter(seal.renewed));
  }
  std::ranges::sort(seal.renewed);
  seal.renewed.erase(std::unique(seal.renewed.begin(), seal.renewed.end()), seal.renewed.end());
}

// Their primaries ask again after a pause, so the leader need not keep looking for takers.
void RequestQueue::answer_kept_resignations() {
  const std::vector<Life> lives = assigner_.servers().lives;
  std::erase_if(released_, [&](const Incoming& incoming) {
    const auto& request = std::get<HandOverRequest>(incoming.query.request);
    if (!request.resigns || !assigner_.hand_overs().are_over_or_kept(request, lives)) return false;
    respond(incoming, Ruling{Ruling::Verdict::kRefused});
    return true;
  });
}

bool RequestQueue::hand_over() {
  if (released_.empty() || context_.now() < next_hand_over_at_ || !context_.tuning.fails_over_early)
    return false;
  // Each record is one more failover for watchers to be sent, and for the seal to settle. So the
  // gap grows in each epoch, and a daemon that releases shards one by one cannot cause thousands.
  next_hand_over_at_ = context_.now() + context_.pace.between_hand_overs *
                                            static_cast<int>(table_.failovers().size() + 1);
  answer_kept_resignations();
  std::vector<const HandOverRequest*> released;
  for (const Incoming& incoming : released_) {
    released.push_back(&std::get<HandOverRequest>(incoming.query.request));
    effort_ += weight_of(incoming.query.request);
  }
  auto record =
      assigner_.hand_over(released, proposals_for(table_.settled() + 1), ticks_.furthest());
  if (record) {
    append(*record);
  } else {
    // What is left waits for a seal or a failover, and is not worth a look in every millisecond.
    next_hand_over_at_ = context_.now() + context_.pace.beat;
  }
  return record.has_value();
}

void RequestQueue::ask_for_releases() {
  for (auto& [primary, ask] : assigner_.hand_overs().asks()) {
    effort_ += ask.moves.size();
    batcher_.send({primary}, encode(Item(std::move(ask))));
    detours_at_ = std::min(detours_at_, context_.now() + context_.pace.late_release);
  }
}

// A server whose messages are cut keeps its shards, and this leader need not know of the cut.
void RequestQueue::ask_by_detours() {
  if (context_.now() < detours_at_) return;
  detours_at_ = kNever;
  auto asks = assigner_.hand_overs().asks();
  // Each costs some 200 packets, and a large pod whose releases are all late is busy enough.
  const bool is_large = context_.layout.cells() > context_.tuning.most_cells_without_fanout_cache;
  while (is_large && asks.size() > kMostDetours) {
    const uint64_t place = mix(table_.settled().value + asks.size()) % asks.size();
    asks.erase(std::next(asks.begin(), static_cast<ptrdiff_t>(place)));
  }
  for (auto& [primary, ask] : asks) {
    effort_ += ask.moves.size();
    const Bytes item = encode(Item(std::move(ask)));
    const CellId cell = context_.layout.cell_of(primary);
    if (batcher_.can_mail_to(cell)) {
      batcher_.send({primary, context_.self}, item);
      continue;
    }
    // The cut may be at either end, and may include some of the cell-mates there.
    for (const CellId end : {cell, context_.home}) {
      for (const ServerId mate : context_.layout.servers_in(end)) {
        if (mate != primary && mate != context_.self) batcher_.send({primary, mate}, item);
      }
    }
  }
}

}  // namespace tenure::pod
