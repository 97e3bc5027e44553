#include "fabric/link/call_back.h"

namespace tenure::fabric {
namespace {

constexpr Duration kPauseBetweenCalls = 200ms;
constexpr Duration kPatienceForAnswer = 2s;

}  // namespace

CallBack::CallBack(Context& context, const Claimant& claimant, Endpoint home,
                   std::function<void()> answered)
    : context_(context),
      server_(claimant.server),
      machine_(claimant.says.machine),
      asks_about_(claimant.says.link),
      home_(std::move(home)),
      handlers_{.opened = [this](Link& link) { link.introduce({.asks_about = asks_about_}); },
                .arrived = [](const Arrival&, Instant) {},
                .introduced = [answered = std::move(answered)](Link&, auto) { answered(); }} {}

std::optional<SocketAddress> CallBack::pursue(Instant now) {
  const Result<SocketAddress> address = context_.addresses.find(home_, now);
  if (!address) return std::nullopt;
  const bool is_under_way = link_ && !link_->ended();
  if (now - dialled_at_ < (is_under_way ? kPatienceForAnswer : kPauseBetweenCalls)) return *address;
  dialled_at_ = now;
  link_.reset();
  // Never by rings, whose sockets a clone on the same machine could have made.
  if (Descriptor socket = start_connecting(*address, context_.listen_address)) {
    const Config& config = context_.config;
    const Handshake::Terms terms{config.pod, server_, Half::kProcess, Carrier::kTcp};
    link_ = std::make_unique<Link>(context_, handlers_, std::move(socket), *address,
                                   Handshake::as_dialer(context_.key, terms, config.self));
  }
  return *address;
}

// A name may still lead to the machine that the claimant has replaced.
const Claimant* CallBack::answer() const {
  if (!link_ || !link_->claimant() || link_->is_dismissed()) return nullptr;
  return link_->claimant()->says.machine < machine_ ? nullptr : &*link_->claimant();
}

}  // namespace tenure::fabric
