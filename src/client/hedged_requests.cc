#include "client/hedged_requests.h"

namespace tenure::client {

HedgedRequests::HedgedRequests(const Links& links, Scout& scout, const Options& options,
                               uint64_t seed)
    : links_(links),
      patience_(options.hedge_timeout),
      random_(seed),
      link_(links.servers, scout, options, &links.main, random_.next(),
            [this] {
              moved_at_ = clock_now();
              calls_.send_again();
            }),
      calls_(links.servers, link_) {
  constexpr int kWavesInPatience = 16;
  link_.limit_wave_gap(patience_ / kWavesInPatience);
}

void HedgedRequests::close() {
  calls_.close();
  link_.rest();
}

Instant HedgedRequests::poll(Instant now) {
  if (calls_.empty()) {
    link_.rest();
    give_up_at_ = kNever;
    return kNever;
  }
  const Instant due = link_.poll(now);
  give_up_at_ = link_.server() ? kNever : std::min(give_up_at_, now + patience_);
  if (now < give_up_at_) return std::min({due, give_up_at_, calls_.poll(now)});
  give_up_at_ = kNever;
  calls_.fail_all(link_.trouble());
  return now;
}

bool HedgedRequests::begin(const Pushback* pushback, std::span<const uint32_t> shards) {
  const Instant now = clock_now();
  if (patience_ == 0s || links_.servers.size() < 2 || (pushback && pushback->is_recent(now)) ||
      !hedge_budget_.take(now)) {
    return false;
  }
  // At random, since some of the groups may be down for everyone.
  const uint64_t any = random_.next();
  link_.seek(links_.servers.group_of(shards.empty() ? any : shards[any % shards.size()]));
  return true;
}

void HedgedRequests::end(Instant began, size_t helped, size_t entries) {
  if (helped > 0) hedge_budget_.reward();
  const std::optional<size_t> server = link_.server();
  if (!server) return;
  if (helped * 2 > entries) links_.did_better(*server);
  // While hedged requests overlap the link never rests, and would stay with a useless server. But
  // a move starts them all again, so none must suffer two, or a slow one might never end.
  const bool had_its_chance = moved_at_ <= began && clock_now() - moved_at_ >= patience_;
  if (helped == 0 && had_its_chance && !calls_.has_repeats()) link_.leave(*server);
}

}  // namespace tenure::client
