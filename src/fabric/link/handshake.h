// How a link begins. The dialer says hello, the listener answers with its own, and each proves that
// it has the pod's secret by signing both. No I/O. The format is in ../README.md.
#pragma once

#include <utility>

#include "fabric/config.h"
#include "fabric/frame.h"
#include "fabric/secret_key.h"

namespace tenure::fabric {

enum class Carrier : uint8_t { kTcp, kRings };

class Handshake {
 public:
  // Both ends must agree on these.
  struct Terms {
    PodId pod;
    ServerId listener;
    Half half;  // Of the listener. A memory host dials only to call back.
    Carrier carrier;
    // A listener takes kHostProtocol as well, in which programs of any release call a process back.
    uint16_t protocol = kHostProtocol;
  };

  static constexpr size_t kHelloBytes = 40;

  static Handshake as_dialer(const SecretKey& pod_key, Terms terms, ServerId self);
  static Handshake as_listener(const SecretKey& pod_key, Terms terms, uint32_t servers);

  // How many bytes to feed next, at most. 0 once the peer has proved itself.
  size_t wanted() const;
  // Fails with what is wrong with the peer. Send the output even then, so that it can tell too.
  Result<> feed(ByteView bytes);
  Bytes take_output() { return std::exchange(output_, {}); }

  bool dialing() const { return dialing_; }
  Carrier carrier() const { return terms_.carrier; }
  Half peer_half() const { return dialing_ ? terms_.half : Half::kProcess; }
  bool heard_hello() const { return input_.size() >= kHelloBytes; }
  uint16_t refused_protocol() const { return refused_protocol_; }  // 0 unless the peer has another.

  // Once nothing more is wanted.
  ServerId peer() const { return dialing_ ? terms_.listener : dialer_; }
  SecretKey sending_key() const { return key_for("frames", dialing_); }
  SecretKey receiving_key() const { return key_for("frames", !dialing_); }

 private:
  Handshake(const SecretKey& pod_key, Terms terms) : pod_key_(pod_key), terms_(terms) {}
  void say_hello();
  Result<> hear_hello();
  SecretKey key_for(ByteView purpose, bool of_dialer) const;

  SecretKey pod_key_;
  Terms terms_;
  bool dialing_ = false;
  ServerId dialer_;
  uint32_t servers_ = 0;
  uint16_t refused_protocol_ = 0;
  Bytes hello_;
  Bytes input_;
  Bytes output_;
};

}  // namespace tenure::fabric
