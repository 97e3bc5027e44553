#include "pod/core/memories.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "base/planted.h"

namespace tenure::pod {
namespace {

constexpr size_t kHeavyBytes = 64 << 10;
// One or two may simply have been lost.
constexpr int kProbesUntilStuck = 3;
// A host that is fetching from its archive says sooner than this that it cannot.
constexpr int kMostDeferrals = 1000;

size_t bytes_moved(const memory::Verb& verb) {
  return std::visit(Overloaded{[](const memory::Read& read) -> size_t { return read.length; },
                               [](const memory::Write& write) { return write.data.size(); },
                               [](const auto&) -> size_t { return 0; }},
                    verb);
}

// To give up on such an operation breaks its grant. Any other can be asked of another memory.
bool is_under_grant(const memory::Verb& verb) {
  return std::visit(
      [](const auto& any) {
        if constexpr (requires { any.guard; }) return any.guard.has_value();
        return std::is_same_v<decltype(any), const memory::Grant&>;
      },
      verb);
}

}  // namespace

Memories::Memories(const Tuning& tuning, const Clock& clock, HostClocks& host_clocks,
                   Network& network, PacketScheduler& scheduler, uint64_t first_id)
    : tuning_(tuning),
      clock_(clock),
      host_clocks_(host_clocks),
      network_(network),
      scheduler_(scheduler),
      born_(clock.now()),
      first_id_(first_id >> 1),
      last_id_(first_id_) {}

Duration Memories::longest_quiet(const Tuning& tuning) {
  return Pace(tuning).between_infos + tuning.patience;
}

void Memories::tend(ServerId memory) {
  for (Pending& orphan : std::exchange(orphans_, {})) orphan.time_out();
  Link& link = links_[memory];
  for (Pending& deferred : std::exchange(link.deferred, {})) {
    const memory::Read read = *deferred.read;
    if (!deferred.caller.expired()) post(memory, read, std::move(deferred));
  }
  const Instant now = clock_.now();
  const bool fails = link.info.disk_failing || contact_for_groups(memory) == Contact::kStuck;
  link.failing_since = fails ? std::min(link.failing_since, now) : kNever;
  link.slowest -= link.slowest / 32;
  const Duration wait =
      std::max(pace_.operation, std::min(link.slowest * 3, pace_.longest_operation));
  if (link.unanswered_since < now - wait) link.attached = false;
  expire(link, now - wait);
  if (now - link.attach_asked >= between_attaches(link)) attach_in_turn(memory, link);
  if (link.attached && now >= link.probe_after) probe(memory, link);
}

// The answer to an attach says whether what is overdue is slow or lost. What a later answer on the
// board's lane has overtaken is known to be lost, or each lost attach would bring a dozen more.
Duration Memories::between_attaches(const Link& link) const {
  const Instant now = clock_.now();
  const auto oldest = std::ranges::find_if(link.pending, [&](const auto& entry) {
    return entry.second.lane != kBoardLane || entry.first > link.newest_answered_on_board;
  });
  const bool overdue = oldest != link.pending.end() && now - posted_at(oldest->first) > pace_.beat;
  if (link.attached && !overdue) return pace_.between_infos;
  return pace_.overdue;
}

void Memories::refresh_info(ServerId memory, Duration within) {
  const auto found = links_.find(memory);
  if (found == links_.end() || !found->second.attached) return;
  if (clock_.now() - found->second.attach_asked >= within) attach_in_turn(memory, found->second);
}

void Memories::attach_in_turn(ServerId memory, Link& link) {
  using enum PacketScheduler::Urgency;
  const bool was_refused =
      !link.attached && link.answered_at >= link.attach_asked && link.answered_at != kLongAgo;
  const bool is_first = !was_refused && link.attaches_unanswered < pace_.attaches_before_verdict;
  if (scheduler_.may_send({PacketScheduler::Errand::kAttach, memory.value},
                          is_first ? kFirst : kRepeat)) {
    return attach(memory, link);
  }
  link.attach_left_out = clock_.now();
}

void Memories::attach(ServerId memory, Link& link) {
  link.attach_asked = clock_.now();
  ++link.attaches_unanswered;
  post(memory, kBoardLane, memory::Attach{}, lifetime_.watch(), [=, this, &link](Answer& answer) {
    auto info = answer.ok() ? memory::parse_info(answer.data) : std::nullopt;
    if (!info) return;
    const bool is_new = !std::exchange(link.attached, true);
    if (is_new && link.probe_after != kNever) probe(memory, link);
    exits_heard_ += info->exited_process != link.info.exited_process;
    link.info = std::move(*info);
    note_unanswered(link);
  });
}

// An earlier life of this process may have left the groups' connection broken. And heartbeats do
// not show whether the host hangs, or that connection is stuck.
void Memories::probe(ServerId memory, Link& link) {
  link.probe_after = kNever;
  close_requests(memory, kGroupLane);
  post(memory, kGroupLane, memory::Reconnect{}, lifetime_.watch(), [=, this](Answer& answer) {
    const auto found = links_.find(memory);
    if (found == links_.end()) return;
    Link& probed = found->second;
    probed.probe_after = clock_.now() + tuning_.patience;
    probed.probes_unanswered =
        answer.status ? 0 : std::min(probed.probes_unanswered + 1, kProbesUntilStuck);
    if (!answer.status && probed.attached) probe(memory, probed);
  });
  close_requests(memory, kGroupLane);
}

// Whatever is posted next goes after them, in another.
void Memories::close_requests(ServerId memory, Lane lane) {
  for (Outgoing& outgoing : outgoing_) {
    outgoing.closed |= outgoing.memory == memory && outgoing.request.lane == lane;
  }
}

void Memories::reconnect(ServerId memory, Link& link, Lane lane) {
  close_requests(memory, lane);
  link.reconnected[lane == kBoardLane] = queue(memory, lane, memory::Reconnect{});
}

// Those after the oldest wait behind it. If one of them was lost, that shows once it is the oldest.
void Memories::note_unanswered(Link& link) {
  const std::optional<memory::OpId> oldest = link.info.oldest_unanswered;
  if (!oldest) return;
  const bool of_earlier_life = *oldest <= first_id_ || *oldest > last_id_;
  for (auto& [id, pending] : link.pending) {
    if (pending.under_grant && (id >= *oldest || of_earlier_life)) pending.at_host = clock_.now();
  }
}

void Memories::leave(ServerId memory) {
  if (const auto link = links_.extract(memory)) {
    for (auto& [id, pending] : link.mapped().pending) orphans_.push_back(std::move(pending));
    std::ranges::move(link.mapped().deferred, std::back_inserter(orphans_));
  }
  std::erase_if(outgoing_, [&](const Outgoing& outgoing) { return outgoing.memory == memory; });
  queue(memory, kBoardLane, memory::Attach{.wanted = false});
}

void Memories::post(ServerId memory, Lane lane, memory::Verb verb, Lifetime::Watch caller,
                    OnAnswer done) {
  Pending pending{lane, std::move(caller), std::move(done)};
  // What has a guard must keep its order, so its grant starts afresh instead.
  if (const auto* read = std::get_if<memory::Read>(&verb); read && !read->guard) {
    pending.read = *read;
  }
  post(memory, std::move(verb), std::move(pending));
}

void Memories::post(ServerId memory, memory::Verb verb, Pending pending) {
  Link& link = links_[memory];
  link.unanswered_since = std::min(link.unanswered_since, clock_.now());
  // A takeover reads a host's info just after asking for a grant, and one reply answers both.
  pending.under_grant =
      is_under_grant(verb) || (pending.lane == kGroupLane && ends_with_grant(memory));
  pending.is_grant = std::holds_alternative<memory::Grant>(verb);
  pending.asked = clock_.monotonic();
  const memory::OpId id = queue(memory, pending.lane, std::move(verb), pending.under_grant);
  TENURE_CHECK(link.pending.empty() || link.pending.rbegin()->first < id);
  link.pending.emplace_hint(link.pending.end(), id, std::move(pending));
}

bool Memories::ends_with_grant(ServerId memory) const {
  const auto open = std::find_if(outgoing_.rbegin(), outgoing_.rend(), [&](const Outgoing& any) {
    return any.memory == memory && any.under_grant;
  });
  return open != outgoing_.rend() && !open->closed &&
         std::holds_alternative<memory::Grant>(open->request.ops.back().verb);
}

memory::OpId Memories::queue(ServerId memory, Lane lane, memory::Verb verb, bool under_grant) {
  last_id_ = std::max(last_id_ + 1, first_id_ + (clock_.now() - born_).count());
  const size_t bytes = bytes_moved(verb);
  auto open = std::find_if(outgoing_.rbegin(), outgoing_.rend(), [&](const Outgoing& outgoing) {
    return outgoing.memory == memory && outgoing.request.lane == lane &&
           outgoing.under_grant == under_grant;
  });
  if (open == outgoing_.rend() || open->closed || open->request.ops.size() == memory::kMaxOps ||
      open->bytes + bytes > memory::kMaxOpBytes) {
    outgoing_.push_back({memory, {.lane = lane}, under_grant});
    open = outgoing_.rbegin();
    open->request.ops.reserve(4);
  }
  open->request.ops.push_back({last_id_, std::move(verb)});
  open->bytes += bytes;
  return last_id_;
}

void Memories::flush() {
  for (Outgoing& outgoing : outgoing_) network_.post(outgoing.memory, std::move(outgoing.request));
  outgoing_.clear();
  completed_.clear();
}

void Memories::flush_if_heavy() {
  // Reads do not count, or a takeover's grants would be parted, and each cost a permission change.
  size_t bytes = 0;
  for (const Outgoing& outgoing : outgoing_) {
    for (const memory::Op& op : outgoing.request.ops) {
      if (const auto* write = std::get_if<memory::Write>(&op.verb)) bytes += write->data.size();
    }
  }
  if (bytes >= kHeavyBytes) flush();
}

void Memories::on_reply(ServerId memory, memory::Reply reply) {
  for (const memory::Completion& completion : reply.completions) {
    const Generation generation(completion.highest_key.generation);
    if (planted(Bug::kNoFence)) break;
    newest_generation_ = std::max(newest_generation_, generation);
    if (generation > tuning_.generation) return;
  }
  const auto found = links_.find(memory);
  if (found == links_.end()) return;
  Link& link = found->second;
  // One reconnection serves all that was posted before it. If it is lost, later replies say so.
  if (reply.broken && !reply.completions.empty() &&
      reply.completions.back().id > link.reconnected[reply.broken == kBoardLane]) {
    reconnect(memory, link, *reply.broken);
  }
  for (memory::Completion& completion : reply.completions) {
    if (completion.id <= first_id_ || completion.id > last_id_) continue;
    link.unanswered_since = kNever;
    link.answered_at = clock_.now();
    link.attaches_unanswered = 0;
    const auto pending = link.pending.find(completion.id);
    // A wait for the disk says nothing of the way there, and must not put off noticing a death.
    if (pending == link.pending.end() || pending->second.at_host == kLongAgo) {
      link.slowest = std::max(link.slowest, clock_.now() - posted_at(completion.id));
    }
    if (link.attached && pending != link.pending.end() &&
        (completion.status == memory::Status::kNotAttached ||
         reply.incarnation != link.info.incarnation)) {
      // The host has restarted or evicted us, so no answer to anything older is worth waiting for.
      link.attached = false;
      expire(link, kNever);
      attach(memory, link);
    }
    if (completion.status == memory::Status::kDiskFailed) link.info.disk_failing = true;
    complete(memory, link, reply, completion);
  }
}

void Memories::complete(ServerId memory, Link& link, const memory::Reply& reply,
                        memory::Completion& completion) {
  auto node = link.pending.extract(completion.id);
  if (!node) return;
  if (const std::optional<memory::Read> read = node.mapped().read) {
    Pending& pending = node.mapped();
    if (completion.status == memory::Status::kFlushed &&
        !std::exchange(pending.was_flushed, true)) {
      return post(memory, *read, std::move(pending));
    }
    if (completion.status == memory::Status::kNotYet && ++pending.deferrals < kMostDeferrals) {
      return link.deferred.push_back(std::move(pending));
    }
  }
  if (node.mapped().lane == kBoardLane) {
    link.board_latency = clock_.now() - posted_at(node.key());
    link.newest_answered_on_board = std::max(link.newest_answered_on_board, node.key());
  }
  // A grant is written to the disk, so it is newer word of that than the host's last info.
  if (node.mapped().is_grant && completion.status == memory::Status::kOk)
    link.info.disk_failing = link.info.disk_hangs = false;
  note_time(memory, reply.time, node.mapped().asked);
  Answer answer{completion.status, reply.incarnation, completion.highest_key,
                std::move(completion.data)};
  if (!node.mapped().caller.expired()) node.mapped().done(answer);
  completed_.push_back(std::move(node));
}

void Memories::Pending::time_out() const {
  Answer none;
  if (!caller.expired()) done(none);
}

void Memories::expire(Link& link, Instant heard_before) {
  // Callbacks may post again.
  const memory::OpId last = last_id_;
  for (auto next = link.pending.begin(); next != link.pending.end() && next->first <= last &&
                                         posted_at(next->first) < heard_before;) {
    const auto entry = next++;
    if (entry->second.at_host < heard_before) link.pending.extract(entry).mapped().time_out();
  }
}

Contact Memories::contact(ServerId memory) const {
  const auto link = links_.find(memory);
  if (link == links_.end() || !link->second.attached) return Contact::kSilent;
  return answers_within(memory, pace_.overdue) ? Contact::kPrompt : Contact::kLate;
}

Contact Memories::contact_for_groups(ServerId memory) const {
  const Contact board = contact(memory);
  if (board == Contact::kSilent) return board;
  const Link& link = links_.at(memory);
  const bool hangs = link.probes_unanswered == kProbesUntilStuck || link.info.disk_hangs;
  return hangs ? Contact::kStuck : board;
}

bool Memories::answers_within(ServerId memory, Duration limit) const {
  const auto found = links_.find(memory);
  if (found == links_.end()) return false;
  const Link& link = found->second;
  return link.attached && link.unanswered_since > clock_.now() - limit &&
         link.board_latency < limit;
}

bool Memories::is_in_reach(ServerId memory) const {
  const auto found = links_.find(memory);
  if (found == links_.end() || found->second.answered_at == kLongAgo) return false;
  const Link& link = found->second;
  const Instant now = clock_.now();
  if (link.answered_at > now - pace_.timeout) return true;
  // While attaches are left out, answers are far apart. Then only one that is overdue counts.
  const Instant overdue_since = now - pace_.timeout - link.board_latency;
  return link.attach_left_out > overdue_since && link.unanswered_since > overdue_since;
}

bool Memories::has_had_its_attaches(ServerId memory) const {
  const auto link = links_.find(memory);
  return link == links_.end() || link->second.attach_left_out < clock_.now() - pace_.timeout ||
         link->second.attaches_unanswered >= pace_.attaches_before_verdict;
}

Instant Memories::answered_at(ServerId memory) const {
  const auto link = links_.find(memory);
  return link == links_.end() ? kLongAgo : link->second.answered_at;
}

Instant Memories::left_out_at(ServerId memory) const {
  const auto link = links_.find(memory);
  return link == links_.end() ? kLongAgo : link->second.attach_left_out;
}

Instant Memories::ailing_since(ServerId memory) const {
  const auto link = links_.find(memory);
  if (link == links_.end()) return clock_.now();
  return std::min({clock_.now(), link->second.unanswered_since, link->second.failing_since});
}

const memory::HostInfo& Memories::last_info(ServerId memory) const {
  static const memory::HostInfo kUnknown;
  const auto link = links_.find(memory);
  return link == links_.end() ? kUnknown : link->second.info;
}

}  // namespace tenure::pod
