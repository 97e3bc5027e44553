#include "pod/deciding/tenure_page_chain.h"

#include <algorithm>
#include <ranges>

#include "pod/core/tenure_news.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostLinks = 128;
constexpr size_t kMostBytesInChain = 16 << 20;
// A process takes a share in one step, and needs about a millisecond for one of this size.
constexpr size_t kEnoughBytesInShare = 64 << 10;

}  // namespace

void TenurePageChain::add(Topic topic, Topic next, SharedPage page, Instant until) {
  while (links_.size() >= kMostLinks || bytes_ > kMostBytesInChain) forget_oldest();
  bytes_ += page->bytes().size();
  links_.push_back({topic, next, std::move(page), until});
  ++count_;
}

void TenurePageChain::forget_old(Instant now) {
  while (!links_.empty() && links_.front().until < now) forget_oldest();
}

void TenurePageChain::forget_oldest() {
  bytes_ -= links_.front().page->bytes().size();
  links_.pop_front();
}

const TenurePageChain::Link* TenurePageChain::link_from(Topic topic) const {
  const auto newest_first = links_ | std::views::reverse;
  const auto found = std::ranges::find(newest_first, topic, &Link::topic);
  return found == newest_first.end() ? nullptr : &*found;
}

WatchReply TenurePageChain::answer(Topic topic, std::span<const int32_t> primaries) const {
  const Link* link = link_from(topic);
  if (primaries.size() != 1) return {link->next, link->page->part_for(primaries)};
  WatchReply reply;
  Bytes share;
  for (; link && share.size() < kEnoughBytesInShare; link = link_from(link->next)) {
    if (!append_tenures(share, link->page->share_of(primaries.front()))) break;
    reply.next = link->next;
  }
  if (!share.empty()) put_share(reply.page, primaries.front(), share);
  return reply;
}

}  // namespace tenure::pod
