#include "consensus/inquiry.h"

#include "base/planted.h"
#include "consensus/membership.h"

namespace tenure::consensus {

Inquiry::Inquiry(Environment& environment, const Record& newest, Findings findings)
    : environment_(environment), heard_(all_that_answered(findings)) {
  ++awaited_;
  environment.ask_peers(lifetime_.watch(), [this] { --awaited_; });

  std::vector<Extent> extents;
  for (const Finding* finding : findings) {
    const Position end(finding->info.log_bytes.value_or(0));
    if (end > newest.position) extents.push_back({finding->memory, end});
  }
  if (extents.empty()) return;
  const LogId log{environment.settings().pod, environment.settings().group, newest.forks};
  read_on(log, newest, extents);
  look_beyond_holes(log, newest.position, std::move(extents));
}

bool Inquiry::covers(Findings findings) const {
  return std::ranges::all_of(all_that_answered(findings), [&](const Member& member) {
    return std::ranges::count(heard_, member) > 0;
  });
}

// Reads the entry in the newest record's place and the one after it, however large they are.
void Inquiry::read_on(const LogId& log, const Record& newest, const std::vector<Extent>& extents) {
  for (const Position from : {newest.position, newest.end()}) {
    FetchRequest request{.range = {from, from}, .enough_bytes = 1};
    for (const Extent& extent : extents) {
      if (extent.end <= from) continue;
      request.range.to = std::max(request.range.to, extent.end);
      request.sources.push_back(extent.memory);
    }
    if (request.sources.empty()) return;
    ++awaited_;
    fetch(environment_, log, std::move(request), lifetime_.watch(),
          [this, log, from](const Fetched& fetched) {
            --awaited_;
            if (fetched.entries.empty()) return;
            environment_.raise_watermark(Watermark::at(log.forks, from, fetched.entries));
          });
  }
}

void Inquiry::look_beyond_holes(const LogId& log, Position from, std::vector<Extent> extents) {
  const auto note = [this, log](ServerId, Position position, ByteView bytes) {
    const ByteView entry = bytes.substr(0, claimed_entry_size(bytes));
    if (sound_prefix(log, position, entry) == 0) return;
    environment_.raise_watermark(Watermark::at(log.forks, position, entry));
  };
  ++awaited_;
  search_back(environment_,
              {.log = log, .extents = std::move(extents), .down_to = from, .on_entry = note},
              lifetime_.watch(), [this, note](const Searched& searched) {
                --awaited_;
                if (!searched.checkpoint.empty()) note({}, searched.position, searched.checkpoint);
              });
}

bool InquiryGate::lets_pass(std::unique_ptr<PreVote>& pre_vote) {
  const Record& newest = *pre_vote->newest();
  const std::vector<const Finding*> findings = pre_vote->findings();
  const bool has_witnesses = voters_of(newest, findings).size() >= majority_of(newest.after.size());
  if (has_witnesses || planted(Bug::kNoInquiry)) return true;
  // The memories that have yet to answer may have witnesses, or longer logs.
  if (!pre_vote->finished()) return false;
  if (inquiry_ && inquiry_->covers(findings)) return true;
  inquiry_.emplace(pre_vote->environment(), newest, findings);
  pre_vote.reset();
  return false;
}

}  // namespace tenure::consensus
