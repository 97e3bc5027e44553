// Datagrams: from a stranger, and from a peer that has the key and signs any header.
#include "base/overloaded.h"
#include "fabric/link/handshake.h"
#include "fabric/signal/signal_guard.h"
#include "fuzz/secret.h"
#include "fuzz/target.h"

namespace tenure::fuzz {
namespace {

using fabric::SignalGuard;

constexpr uint32_t kServers = 4;
constexpr ServerId kSelf(0);
constexpr ServerId kPeer(1);
constexpr Instant kStart(1h);
constexpr size_t kCookieOffset = 16;

struct Step {
  uint16_t after_ms = 0;
  bool is_signed = false;
  bool has_cookie = false;
  Bytes datagram;  // Without its tag.
  TENURE_FIELDS(after_ms, is_signed, has_cookie, datagram)
};

Bytes signal_from(ServerId from, ServerId to) {
  return SignalGuard(pod_key(), from, kServers, kStart).wrap(to, {kStart, {}, "signal"});
}

Bytes cookie_from(SignalGuard& guard, ByteView signal) {
  return std::get<SignalGuard::Answer>(guard.unwrap(signal, kStart)).datagrams.at(0);
}

Bytes without_tag(const Bytes& datagram) {
  return datagram.substr(0, datagram.size() - fabric::kTagBytes);
}

}  // namespace

void run(ByteView input) {
  const auto key = pod_key().derive("signals");
  SignalGuard guard(pod_key(), kSelf, kServers, kStart);
  const Bytes signal = signal_from(kPeer, kSelf);
  TENURE_CHECK(key.verify(without_tag(signal), signal.substr(signal.size() - fabric::kTagBytes)));
  const Bytes cookie = cookie_from(guard, signal).substr(kCookieOffset, sizeof(uint64_t));

  Instant now = kStart;
  for (auto& [after_ms, is_signed, has_cookie, datagram] : steps_of<Step>(input)) {
    guard.wrap(kPeer, {now += after_ms * 1ms, {}, "own"});
    if (has_cookie && datagram.size() >= kCookieOffset) {
      datagram.replace(kCookieOffset, cookie.size(), cookie);
    }
    if (!is_signed) {
      TENURE_CHECK(!std::holds_alternative<fabric::Arrival>(guard.unwrap(datagram, now)));
      continue;
    }
    const fabric::Tag tag = key.sign(datagram);
    datagram.append(tag.data(), tag.size());
    const auto verdict = guard.unwrap(datagram, now);
    if (const auto* arrival = std::get_if<fabric::Arrival>(&verdict)) {
      TENURE_CHECK(arrival->from.value < kServers);
      TENURE_CHECK(std::holds_alternative<SignalGuard::Useless>(guard.unwrap(datagram, now)));
    }
  }
}

std::vector<Bytes> seeds() {
  SignalGuard peer(pod_key(), kPeer, kServers, kStart);
  const Bytes cookie = cookie_from(peer, signal_from(kSelf, kPeer));
  const Bytes signal = signal_from(kPeer, kSelf);
  return {script<Step>({{0, true, false, without_tag(cookie)},
                        {1, true, true, without_tag(signal)},
                        {1, false, false, signal}})};
}

}  // namespace tenure::fuzz
