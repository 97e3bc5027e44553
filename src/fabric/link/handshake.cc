#include "fabric/link/handshake.h"

#include "base/check.h"

namespace tenure::fabric {
namespace {

constexpr std::array<char, 4> kMagic{'T', 'N', 'R', 'F'};

// Every version must keep the size, the magic and the version where they are.
struct Hello {
  std::array<char, 4> magic;
  uint16_t version;
  Half half;
  Carrier carrier;
  uint64_t pod;
  uint32_t dialer;
  uint32_t listener;
  std::array<uint64_t, 2> nonce;
};
static_assert(sizeof(Hello) == Handshake::kHelloBytes);

const char* name_of(Half half) { return half == Half::kProcess ? "process" : "memory"; }

}  // namespace

Handshake Handshake::as_dialer(const SecretKey& pod_key, Terms terms, ServerId self) {
  Handshake handshake(pod_key, terms);
  handshake.dialing_ = true;
  handshake.dialer_ = self;
  handshake.say_hello();
  return handshake;
}

Handshake Handshake::as_listener(const SecretKey& pod_key, Terms terms, uint32_t servers) {
  Handshake handshake(pod_key, terms);
  handshake.servers_ = servers;
  return handshake;
}

size_t Handshake::wanted() const {
  return (heard_hello() ? kHelloBytes + kTagBytes : kHelloBytes) - input_.size();
}

Result<> Handshake::feed(ByteView bytes) {
  TENURE_CHECK(!bytes.empty() && bytes.size() <= wanted());
  input_.append(bytes);
  if (input_.size() == kHelloBytes) return hear_hello();
  if (wanted() == 0 && !key_for("proof", !dialing_).verify("", input_.substr(kHelloBytes))) {
    return fail("it does not have this pod's secret; give every server the same one");
  }
  return {};
}

void Handshake::say_hello() {
  put_fixed(hello_, Hello{kMagic,
                          terms_.protocol,
                          terms_.half,
                          terms_.carrier,
                          terms_.pod.value,
                          dialer_.value,
                          terms_.listener.value,
                          {random_number(), random_number()}});
  output_ += hello_;
}

Result<> Handshake::hear_hello() {
  const auto hello = Reader(input_).fixed<Hello>();
  if (hello.magic != kMagic) return fail("it does not speak Tenure's fabric; check the ports");
  if (!dialing_) {
    dialer_ = ServerId(hello.dialer);
    if (hello.version == kHostProtocol) terms_.protocol = kHostProtocol;
    say_hello();
  }

  if (hello.version != terms_.protocol) {
    refused_protocol_ = hello.version;
    return fail(
        "it speaks wire version {}, not {}, so it runs a release with another protocol; run the "
        "same release on every server",
        hello.version, terms_.protocol);
  }
  if (hello.pod != terms_.pod.value) {
    return fail("it belongs to pod {:016x}, not {:016x}; check the addresses in both pods",
                hello.pod, terms_.pod);
  }
  if (hello.listener != terms_.listener.value || hello.half != terms_.half) {
    return fail("it {} the {} of server {}, not the {} of server {}; check the pod's addresses",
                dialing_ ? "is" : "wants", name_of(hello.half), hello.listener,
                name_of(terms_.half), terms_.listener);
  }
  if (!dialing_ && hello.dialer >= servers_) {
    return fail("it calls itself server {}, but the pod has {}; check its configuration",
                hello.dialer, servers_);
  }
  // Frames in rings are not signed, so a go-between must not get one end to use them alone.
  if (hello.carrier != terms_.carrier) return fail("something relays between rings and TCP");

  const Tag proof = key_for("proof", dialing_).sign("");
  output_.append(proof.data(), proof.size());
  return {};
}

SecretKey Handshake::key_for(ByteView purpose, bool of_dialer) const {
  const Bytes heard = input_.substr(0, kHelloBytes);
  return pod_key_.derive(fmt::format("{} of the {}:{}{}", purpose,
                                     of_dialer ? "dialer" : "listener", dialing_ ? hello_ : heard,
                                     dialing_ ? heard : hello_));
}

}  // namespace tenure::fabric
