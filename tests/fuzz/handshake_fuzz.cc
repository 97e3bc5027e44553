// What a stranger may say to either end of a new link. No recording may get it in.
#include "fabric/link/handshake.h"
#include "fuzz/secret.h"
#include "fuzz/target.h"

namespace tenure::fuzz {
namespace {

using fabric::Handshake;

constexpr Handshake::Terms kTerms{kPod, ServerId(1), Half::kMemory, fabric::Carrier::kTcp};

Handshake new_dialer() { return Handshake::as_dialer(pod_key(), kTerms, ServerId(2)); }
Handshake new_listener() { return Handshake::as_listener(pod_key(), kTerms, 8); }

bool is_convinced(Handshake& handshake, ByteView bytes) {
  const size_t most = 1 + bytes.size() % Handshake::kHelloBytes;
  while (!bytes.empty() && handshake.wanted() > 0) {
    const ByteView piece = bytes.substr(0, std::min(most, handshake.wanted()));
    if (!handshake.feed(piece)) return false;
    bytes.remove_prefix(piece.size());
  }
  return handshake.wanted() == 0;
}

}  // namespace

void run(ByteView input) {
  for (Handshake end : {new_dialer(), new_listener()}) TENURE_CHECK(!is_convinced(end, input));
}

std::vector<Bytes> seeds() {
  Handshake dialer = new_dialer();
  Handshake listener = new_listener();
  const Bytes hello = dialer.take_output();
  is_convinced(listener, hello);
  const Bytes answer = listener.take_output();
  TENURE_CHECK(is_convinced(dialer, answer));
  return {hello + dialer.take_output(), answer};
}

}  // namespace tenure::fuzz
