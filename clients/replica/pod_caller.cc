#include "pod_caller.h"

#include <absl/strings/str_split.h>

#include <protozero/exception.hpp>

namespace tenure::replica {
namespace {

using serve::Clock;
using serve::Tried;

// A group that is down holds a line for a whole timeout, so other errands need lines of their own.
constexpr size_t kMostLines = 16;
constexpr size_t kMostShardsInErrand = 8192;
constexpr size_t kMostTries = 8;
constexpr auto kCallTimeout = 2000ms;
// It doubles whenever a round of tries has failed, in case the network or this machine is slow.
constexpr auto kFirstPingTimeout = 100ms;
constexpr auto kLongestIdle = 1s;
constexpr auto kBetweenListings = 60s;
constexpr auto kBetweenLogLines = 10s;

// Takes up to an errand's worth of those that suit.
template <typename Value>
std::vector<Value> take_some(absl::flat_hash_map<uint32_t, Value>& waiting, auto suits) {
  std::vector<Value> taken;
  absl::erase_if(waiting, [&](const auto& entry) {
    if (taken.size() == kMostShardsInErrand || !suits(entry.second)) return false;
    taken.push_back(entry.second);
    return true;
  });
  return taken;
}

}  // namespace

Tried<> PodCaller::open(const serve::Endpoint& own, const std::string& others) {
  own_ = &own;
  processes_.emplace_back(Process(), &own);
  const std::vector<std::string> addresses =
      absl::StrSplit(others, absl::ByAnyChar(", "), absl::SkipEmpty());
  for (const std::string& address : addresses) {
    Tried<serve::Endpoint> other = own.sibling(address);
    if (!other) return serve::trouble("write other_addresses as host:port,host:port");
    if (other->address != own.address)
      processes_.push_back(std::make_shared<const serve::Endpoint>(*std::move(other)));
  }
  std::shuffle(processes_.begin() + 1, processes_.end(), random_);
  given_ = processes_.size();
  return poller_.open().map([this] { poller_.set_timer({}); });
}

// An answer may bear the id of a later lookup than the one that named a shard, since the calls are
// made after both.
void PodCaller::add(const Output& output) {
  last_lookup_ = output.lookup.id;
  wants_servers_ |= output.lookup.wants_servers;
  for (const uint32_t shard : output.lookup.shards) {
    if (in_lookups_.insert(shard).second) lookups_.push_back(shard);
  }
  for (const InterimCall& call : output.interim_calls) interim_calls_[call.shard] = call;
  for (const Nomination& one : output.nominations) nominations_[one.shard] = one;
  const auto is_idle = [](const Line& line) { return !line.errand; };
  if (has_work() && (lines_.size() < kMostLines || std::ranges::any_of(lines_, is_idle)))
    poller_.set_timer({});
}

void PodCaller::note_link(bool is_up) {
  if (is_up || next_listing_ <= Clock::now() + kLongestIdle) return;
  next_listing_ = Clock::now() + kLongestIdle;
  poller_.set_timer({});
}

bool PodCaller::has_work() const {
  return !(lookups_.empty() && interim_calls_.empty() && nominations_.empty());
}

std::unique_ptr<Errand> PodCaller::next_errand() {
  if (!interim_calls_.empty()) {
    const auto any = [](const InterimCall&) { return true; };
    return errand_as_interim(self_, machine_.value_or(0), life_, take_some(interim_calls_, any));
  }
  if (!nominations_.empty()) {
    const Epoch epoch = nominations_.begin()->second.read_at;
    const auto suits = [epoch](const Nomination& one) { return one.read_at == epoch; };
    return errand_to_propose(take_some(nominations_, suits));
  }
  Lookup lookup{.id = last_lookup_, .wants_servers = wants_servers_};
  for (; !lookups_.empty() && lookup.shards.size() < kMostShardsInErrand; lookups_.pop_front()) {
    lookup.shards.push_back(lookups_.front());
    in_lookups_.erase(lookups_.front());
  }
  wants_servers_ &= !lookups_.empty();
  return errand_to_look_up(std::move(lookup));
}

PodCaller::News PodCaller::advance() {
  News news;
  const auto give_errand = [&](Line& line) {
    line.errand = next_errand();
    line.tries = 0;
    if (const Tried<> begun = begin_ping(line); !begun) fail(line, begun.error(), news);
  };
  for (Line& line : lines_) {
    if (!line.errand) {
      if (Clock::now() >= line.deadline || !line.call->is_quiet()) line.call.reset();
    } else if (const Tried<> gone = go_on(line, news); !gone) {
      fail(line, gone.error(), news);
    }
    if (!line.errand && has_work()) give_errand(line);
  }
  while (has_work() && lines_.size() < kMostLines) give_errand(lines_.emplace_back());
  // The list of processes is needed most when the server's own is gone, so it is fetched early.
  if (Clock::now() >= next_listing_ && lines_.size() < kMostLines) {
    next_listing_ = Clock::now() + kLongestIdle;
    give_errand(lines_.emplace_back());
  }
  lines_.remove_if([](const Line& line) { return !line.call; });
  Clock::time_point due = lines_.size() < kMostLines ? next_listing_ : Clock::time_point::max();
  if (has_work() && lines_.size() < kMostLines) due = {};
  for (const Line& line : lines_) due = std::min(due, line.deadline);
  poller_.set_timer(due);
  return news;
}

Tried<> PodCaller::begin_ping(Line& line) {
  line.is_pinging = true;
  if (!line.call || line.process != processes_[current_]) {
    line.process = processes_[current_];
    Tried<> opened = line.call.emplace(descriptor()).open(*line.process, random_());
    if (!opened) return opened;
  }
  const auto timeout = kFirstPingTimeout * (1 << std::min<size_t>(failures_ / kMostTries, 4));
  return begin(line, ping(next_map_version_, self_, machine_ ? "" : own_->address), timeout);
}

Tried<> PodCaller::begin(Line& line, const Request& request, std::chrono::milliseconds timeout) {
  line.deadline = Clock::now() + timeout;
  line.response.clear();
  return line.call->begin_single(*line.process, request.method, request.bytes, timeout)
      .and_then([&] { return line.call->flush(); });
}

Tried<> PodCaller::go_on(Line& line, News& news) {
  for (;;) {
    const auto response = line.call->read();
    if (line.call->has_ended_well() && !response) return take_response(line, news);
    if (!response) return tl::unexpected(response.error());
    if (!*response) break;
    line.response = **response;
  }
  if (Clock::now() >= line.deadline) return serve::trouble("no answer came in time");
  return line.call->flush();
}

Tried<> PodCaller::take_response(Line& line, News& news) try {
  std::optional<Request> next;
  if (line.is_pinging) {
    const Pong pong = read_pong(line.response);
    line.is_pinging = false;
    failures_ = 0;
    learn(pong, news.facts);
    // The peers refuse this daemon until it knows its machine, which another process may confirm.
    const bool is_refused = is_replaced_ && !machine_;
    next_listing_ = Clock::now() + (is_refused ? kLongestIdle : kBetweenListings);
    if (!pong.is_ready || is_refused) leave(line.process);
    next = line.errand->begin(pong);
  } else {
    next = line.errand->take(line.response, news);
  }
  if (next) return begin(line, *next, kCallTimeout);
  line.errand.reset();
  line.deadline = Clock::now() + kLongestIdle;
  return {};
} catch (const protozero::exception&) {
  return serve::trouble("its response is malformed");
}

void PodCaller::fail(Line& line, const serve::Trouble& trouble, News& news) {
  std::string why = line.process->address + ": " + trouble.why;
  for (;;) {
    line.call.reset();
    leave(line.process);
    failures_ += line.is_pinging ? 1 : 0;
    if (!line.is_pinging || ++line.tries >= std::min(kMostTries, processes_.size())) break;
    const Tried<> begun = begin_ping(line);
    if (begun) return;
    why = line.process->address + ": " + begun.error().why;
  }
  line.errand.reset();
  if (Clock::now() < quiet_until_) return;
  quiet_until_ = Clock::now() + kBetweenLogLines;
  news.trouble = "a call of the pod has failed, and will be tried again. " + why;
}

void PodCaller::leave(const Process& process) {
  if (process == processes_[current_]) current_ = (current_ + 1) % processes_.size();
}

void PodCaller::learn(const Pong& pong, PodFacts& facts) {
  if (pong.first_pod != 0) facts.first_pod = pong.first_pod;
  if (!machine_ && pong.daemon_machine != 0) facts.own_machine = machine_ = pong.daemon_machine;
  if (pong.addresses.empty() || pong.map_version < next_map_version_) return;
  facts.machines = pong.machines;
  is_replaced_ = pong.machines.contains(self_);
  next_map_version_ = pong.map_version + 1;
  absl::flat_hash_set<std::string> fresh(pong.addresses.begin(), pong.addresses.end());
  const Process current = processes_[current_];
  size_t place = 0;
  std::erase_if(processes_, [&](const Process& known) {
    const bool is_listed = fresh.erase(known->address) > 0;
    return place++ >= given_ && !is_listed;
  });
  for (const std::string& address : fresh) {
    if (Tried<serve::Endpoint> other = own_->sibling(address))
      processes_.push_back(std::make_shared<const serve::Endpoint>(*std::move(other)));
  }
  std::shuffle(processes_.begin() + static_cast<ptrdiff_t>(given_), processes_.end(), random_);
  current_ = (std::ranges::find(processes_, current) - processes_.begin()) % processes_.size();
}

}  // namespace tenure::replica
