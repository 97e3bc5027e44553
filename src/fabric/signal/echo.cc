#include "fabric/signal/echo.h"

#include "base/check.h"

namespace tenure::fabric {

Echo::Echo(const SecretKey& pod_key, ServerId self, uint64_t machine, uint64_t start)
    : key_(pod_key.derive("probes")),
      self_(static_cast<uint16_t>(self.value)),
      machine_(machine),
      start_(start) {
  static_assert(sizeof(Header) + kMaxAnswerBytes + kTagBytes == kProbeBytes);
}

Bytes Echo::probe(ServerId to, Instant now) const {
  return sign({kProbe, self_, static_cast<uint16_t>(to.value), machine_, start_,
               now.time_since_epoch().count()},
              Bytes(kMaxAnswerBytes, '\0'));
}

Bytes Echo::reply(const Header& probe, ByteView answer) const {
  TENURE_CHECK(answer.size() <= kMaxAnswerBytes);
  return sign({kReply, self_, probe.from, machine_, probe.start, probe.stamp_ns}, answer);
}

Bytes Echo::sign(const Header& header, ByteView payload) const {
  Bytes datagram;
  datagram.reserve(kProbeBytes);
  put_fixed(datagram, header);
  const Tag tag = key_.sign(datagram.append(payload));
  datagram.append(tag.data(), tag.size());
  return datagram;
}

std::optional<Echo::Header> Echo::verify(ByteView datagram) const {
  if (datagram.size() < sizeof(Header) + kTagBytes) return std::nullopt;
  const ByteView covered = datagram.substr(0, datagram.size() - kTagBytes);
  const auto header = Reader(covered).fixed<Header>();
  if (header.to != self_ || !key_.verify(covered, datagram.substr(covered.size()))) {
    return std::nullopt;
  }
  return header;
}

std::optional<Arrival> Echo::accept(const Header& header, ByteView datagram, Instant now,
                                    const Directory& directory) {
  const ServerId from(header.from);
  const Instant stamp = stamp_from(header.stamp_ns);
  if (header.kind != kReply || header.start != start_ || now - stamp > kStaleAfter ||
      !directory.has_place_for(from, header.machine)) {
    return std::nullopt;
  }
  int64_t& newest = newest_answered_[header.from];
  if (header.stamp_ns <= newest) return std::nullopt;
  newest = header.stamp_ns;
  const ByteView answer =
      datagram.substr(sizeof(Header), datagram.size() - sizeof(Header) - kTagBytes);
  return Arrival{from, {.stamp = stamp, .payload = Bytes(answer)}};
}

}  // namespace tenure::fabric
