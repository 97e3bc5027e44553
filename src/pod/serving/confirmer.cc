#include "pod/serving/confirmer.h"

#include <algorithm>
#include <bitset>

namespace tenure::pod {
namespace {

constexpr size_t kMostTenuresInReport = 1 << 12;
// Many times what a survey takes, so that a dense server spends little of its time on them.
constexpr Duration kRestForTenure = 2us;

}  // namespace

Confirmer::~Confirmer() {
  if (unanswered_) services_.router.withdraw(*unanswered_);
}

void Confirmer::note_request(const SetCandidatesCall::Entry& change) {
  const Tenure* tenure = tenures_.find(change.shard, change.epoch);
  if (!tenure) return;
  for (const ServerId server : change.servers) {
    if (std::ranges::count(tenure->set.servers, server) > 0) continue;
    Addition& addition = additions_[{change.shard, server.value}];
    if (addition.token != change.epoch || addition.version != change.version)
      addition = {change.epoch, change.version, context_.now()};
  }
}

Instant Confirmer::advance(size_t& effort) {
  if (!context_.layout.shape().keeps_sets || !tenures_.has_copies()) return kNever;
  const Instant now = context_.now();
  const Ballot leader = services_.routes.of(group_);
  has_news_ |= std::exchange(changes_seen_, tenures_.changes()) != tenures_.changes();
  has_news_ |= leader != reported_to_ && leader != Ballot();
  if (has_news_ && report_at_ == kNever) {
    const Instant calm_at = services_.membership.death_heard_at() + context_.pace.wait_for_excusal;
    report_at_ = std::max(calm_at, now + context_.pace.before_confirming) +
                 kRestForTenure * static_cast<int64_t>(tenures_.size());
  }
  const Instant due = std::max(std::min(report_at_, renew_at_), services_.next_turn);
  if (due > now) return due;

  effort += kWeightOfQuery + tenures_.size();
  services_.next_turn = now + context_.pace.between_confirmations;
  report_at_ = renew_at_ = kNever;
  ownership::Confirmations confirmations = survey();
  if (std::exchange(has_news_, false)) send(std::move(confirmations));
  return std::max(std::min(report_at_, renew_at_), services_.next_turn);
}

bool Confirmer::is_confirmed(const Tenure& tenure, ServerId member) const {
  const MemberRuns::Run run = services_.runs.of(member);
  if (member == context_.self) return true;
  if (const auto added = additions_.find({tenure.shard, member.value});
      added != additions_.end() && added->second.token == tenure.since) {
    return added->second.asked_at >= run.began;
  }
  if (tenure.gained_at >= run.began) return true;
  // The takeover may have had its answer from the earlier run.
  if (tenure.gained_at < run.earlier_until) return false;
  return tenure.is_in_first_run || tenure.served_at >= run.began;
}

void Confirmer::renew_if_overdue(const Tenure& tenure, std::span<const ServerId> unconfirmed) {
  const Instant now = context_.now();
  const Duration wait = context_.pace.before_renewal;
  Instant due = kNever;
  for (const ServerId member : unconfirmed) {
    const MemberRuns::Run run = services_.runs.of(member);
    due = std::min(due, (run.goes_on ? std::max(run.heard_of_at, tenure.served_at) : now) + wait);
  }
  if (due <= now && context_.layout.map().restart_left_at(context_.clock.time()) == 0ns)
    tenures_.ask_to_release(tenure.shard, tenure.since, context_.self, now, context_.pace.release);
  renew_at_ = std::min(renew_at_, due > now ? due : now + wait);
}

ownership::Confirmations Confirmer::survey() {
  absl::erase_if(additions_, [&](const auto& addition) {
    return !tenures_.find(addition.first.first, addition.second.token);
  });
  ownership::Confirmations found{.before = tenures_.unsettled()};
  std::bitset<kMaxServers> is_member;
  tenures_.for_each_held([&](const Tenure& tenure) {
    ownership::Confirmations::Tenure entry{
        context_.layout.index_of_shard(tenure.shard), tenure.since,
        tenure.service == Service::kServed || tenure.needs_no_takeover};
    for (const ServerId member : tenure.set.servers) {
      if (member.value < kMaxServers) is_member.set(member.value);
      if (entry.is_served && !is_confirmed(tenure, member)) entry.unconfirmed.push_back(member);
    }
    if (!entry.unconfirmed.empty()) renew_if_overdue(tenure, entry.unconfirmed);
    // Without a takeover nobody has looked at a member that has restarted, however long ago. A
    // renewal would only make that takeover begin again.
    if (entry.is_served && tenure.service != Service::kServed) {
      for (const ServerId member : tenure.set.servers) {
        if (member != context_.self && services_.runs.of(member).earlier_until != kLongAgo &&
            is_confirmed(tenure, member)) {
          entry.unconfirmed.push_back(member);
        }
      }
    }
    const bool is_usual = entry.is_served && entry.unconfirmed.empty();
    if (tenure.set.servers.empty() || (is_usual && tenure.since < tenures_.unsettled())) return;
    if (found.tenures.size() < kMostTenuresInReport) return found.tenures.push_back(entry);
    // What is left out must not pass for confirmed. A later report covers the rest.
    found.before = std::min(found.before, tenure.since);
    if (is_usual) report_at_ = context_.now() + context_.pace.patience;
  });
  std::ranges::sort(found.tenures, {}, &ownership::Confirmations::Tenure::index);
  for (ServerId id; id.value < context_.layout.servers(); ++id) {
    if (is_member.test(id.value)) found.runs.push_back({id, services_.runs.of(id).name});
  }
  return found;
}

void Confirmer::send(ownership::Confirmations confirmations) {
  if (unanswered_) services_.router.withdraw(*unanswered_);
  has_news_ = report_at_ != kNever;
  reported_to_ = services_.routes.of(group_);
  const auto take_answer = [this](Reply& reply) {
    if (std::holds_alternative<Ruling>(reply)) unanswered_.reset();
    return !unanswered_;
  };
  unanswered_ = services_.router.ask(
      group_,
      ConfirmRequest{context_.self, context_.incarnation, services_.call_ids.next().value,
                     std::move(confirmations)},
      kLongAgo, take_answer);
}

}  // namespace tenure::pod
