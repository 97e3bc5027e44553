#include "fabric/signal/signal_guard.h"

#include <fmt/core.h>

#include <utility>

#include "base/check.h"

namespace tenure::fabric {
namespace {

// The news of a mass fault in the largest pod.
constexpr size_t kMaxAwaitingCookie = 24;

}  // namespace

struct SignalGuard::Header {
  enum class Kind : uint32_t { kSignal, kCookie };
  static_assert(kMaxServers <= UINT16_MAX);

  Kind kind;
  uint16_t from;
  uint16_t to;
  uint64_t machine;  // The sender's.
  uint64_t cookie;
  uint64_t number;
  int64_t stamp_ns;  // A cookie bears the stamp of the signal that it answers.
};

SignalGuard::SignalGuard(const SecretKey& pod_key, ServerId self, uint32_t servers, Instant now,
                         uint64_t machine)
    : key_(pod_key.derive("signals")),
      self_(static_cast<uint16_t>(self.value)),
      machine_(machine),
      servers_(servers),
      started_(now) {
  static_assert(sizeof(Header) + pod::kMaxSignalBytes + kTagBytes == kMaxDatagramBytes);
}

Bytes SignalGuard::wrap(ServerId to, Frame signal) {
  TENURE_CHECK(signal.payload.size() <= pod::kMaxSignalBytes);
  Sending& sending = sending_[to];
  if (sending.cookie != 0) sending.recent.clear();
  if (sending.recent.size() == kMaxAwaitingCookie) sending.recent.erase(sending.recent.begin());
  return wrap_next(to, sending, sending.recent.emplace_back(std::move(signal)));
}

Bytes SignalGuard::wrap_next(ServerId to, Sending& sending, const Frame& signal) const {
  return sign({Header::Kind::kSignal, self_, static_cast<uint16_t>(to.value), machine_,
               sending.cookie, ++sending.number, signal.stamp.time_since_epoch().count()},
              signal.payload);
}

Bytes SignalGuard::sign(const Header& header, ByteView payload) const {
  Bytes datagram;
  datagram.reserve(sizeof header + payload.size() + kTagBytes);
  put_fixed(datagram, header);
  const Tag tag = key_.sign(datagram.append(payload));
  datagram.append(tag.data(), tag.size());
  return datagram;
}

SignalGuard::Verdict SignalGuard::unwrap(ByteView datagram, Instant now,
                                         const Directory& directory) {
  if (datagram.size() < sizeof(Header) + kTagBytes) return Forged{};
  const ByteView covered = datagram.substr(0, datagram.size() - kTagBytes);
  if (!key_.verify(covered, datagram.substr(covered.size()))) return Forged{};

  Reader in(covered);
  const auto header = in.fixed<Header>();
  if (header.to != self_ || header.from >= servers_) return Forged{};
  if (!directory.has_place_for(ServerId(header.from), header.machine)) return Useless{};
  return header.kind == Header::Kind::kSignal ? on_signal(header, in.rest(), now)
                                              : on_cookie(header, now);
}

SignalGuard::Verdict SignalGuard::on_signal(const Header& header, ByteView payload, Instant now) {
  const ServerId from(header.from);
  Receiving& receiving = receiving_[from];
  if (header.cookie != receiving.cookie) {
    // The sender may have restarted, and its clock with it.
    receiving.freshness = {};
    const Header cookie{
        Header::Kind::kCookie, self_,          header.from, machine_, receiving.cookie,
        receiving.number,      header.stamp_ns};
    return Answer{from, {sign(cookie, "")}};
  }
  if (header.number <= receiving.number) return Useless{};
  receiving.number = header.number;
  const Instant stamp = stamp_from(header.stamp_ns);
  if (receiving.freshness.stale(stamp, payload.size(), now)) return Useless{};
  return Arrival{from, Frame{.stamp = stamp, .payload = Bytes(payload)}};
}

SignalGuard::Verdict SignalGuard::on_cookie(const Header& header, Instant now) {
  const ServerId from(header.from);
  Sending& sending = sending_[from];
  const Instant asked = stamp_from(header.stamp_ns);
  if (header.cookie == sending.cookie || asked < started_ || asked > now ||
      asked <= sending.cookie_as_of) {
    return Useless{};
  }
  sending.cookie = header.cookie;
  sending.cookie_as_of = asked;
  sending.number = std::max(sending.number, header.number);

  Answer again{from, {}};
  for (const Frame& signal : std::exchange(sending.recent, {})) {
    // What went to a peer that was down is not news any more.
    if (signal.stamp < asked || now - signal.stamp > kStaleAfter) continue;
    again.datagrams.push_back(wrap_next(from, sending, signal));
  }
  return again;
}

}  // namespace tenure::fabric
