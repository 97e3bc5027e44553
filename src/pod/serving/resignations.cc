#include "pod/serving/resignations.h"

#include "base/planted.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostUnansweredResignations = 16;

}  // namespace

Resignations::~Resignations() {
  for (const auto& [number, query] : unanswered_) router_.withdraw(query);
}

void Resignations::add(uint32_t shard, Epoch token) {
  if (!tenures_.find(shard, token) || stands(shard, token)) return;
  tenures_.note_resignation(shard, token);
  tokens_[shard] = token;
  unsent_.insert(shard);
  repeat_at_ = std::min(repeat_at_, context_.now() + context_.pace.between_resignations);
}

bool Resignations::stands(uint32_t shard, Epoch token) const {
  const Tenures::Tenure* tenure = tenures_.find(shard, token);
  return tenure && tenure->service == Service::kResigned;
}

Instant Resignations::advance(size_t& effort) {
  if (context_.now() >= repeat_at_) {
    effort += tokens_.size();
    absl::erase_if(tokens_, [&](const auto& one) { return !stands(one.first, one.second); });
    unsent_.clear();
    for (const auto& [shard, token] : tokens_) {
      if (!planted(Bug::kResignationIsSentOnce)) unsent_.insert(unsent_.end(), shard);
    }
    repeat_at_ = tokens_.empty() ? kNever : context_.now() + context_.pace.between_resignations;
  }
  while (!unsent_.empty() && unanswered_.size() < kMostUnansweredResignations) send_some(effort);
  return unsent_.empty() ? repeat_at_ : std::min(repeat_at_, context_.now() + context_.pace.beat);
}

void Resignations::send_some(size_t& effort) {
  HandOverRequest request{.primary = context_.self, .resigns = true};
  auto next = unsent_.begin();
  for (; next != unsent_.end() && request.tenures.size() < HandOverRequest::kMostTenures; ++next) {
    if (const Epoch token = tokens_.at(*next); stands(*next, token))
      request.tenures.push_back({context_.layout.index_of_shard(*next), token});
  }
  unsent_.erase(unsent_.begin(), next);
  if (request.tenures.empty()) return;
  effort += kWeightOfQuery + request.tenures.size();
  const auto take_answer = [this, number = ++requests_](Reply& reply) {
    return std::holds_alternative<Ruling>(reply) && unanswered_.erase(number) > 0;
  };
  unanswered_[requests_] = router_.ask(group_, std::move(request), kLongAgo, take_answer);
}

}  // namespace tenure::pod
