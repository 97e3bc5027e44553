// What a program must know to take its part in a pod's fabric.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "fabric/directory.h"
#include "fabric/frame.h"

namespace tenure::fabric {

struct Endpoint {
  std::string host;  // A name, or an IPv4 or IPv6 address.
  uint16_t port = 0;

  // From "host:port" or "[address]:port".
  static Result<Endpoint> parse(std::string_view text);
  std::string text() const;
  friend bool operator==(const Endpoint&, const Endpoint&) = default;
};

struct ServerEndpoints {
  Endpoint process;  // TCP for messages, and UDP for signals.
  Endpoint memory;   // TCP.

  friend bool operator==(const ServerEndpoints&, const ServerEndpoints&) = default;
  const Endpoint& of(Half half) const { return half == Half::kProcess ? process : memory; }
};

// Whether a program polls its rings for a while before it sleeps.
enum class Spin : uint8_t {
  kAuto,  // If this machine has a core to spare for each of the pod's programs on it.
  kNever,
  kAlways,
};

struct Config {
  PodId pod;
  ServerId self;
  uint16_t protocol = kWireVersion;      // Between processes.
  std::vector<ServerEndpoints> servers;  // By id.
  Directory directory;
  // Of the machines that have had this server's id, a later one has a higher number.
  uint64_t machine = 0;
  // Hears of each program that has taken its dismissal from this one. On the fabric's thread.
  std::function<void(const Dismissal&)> on_dismissing = [](const Dismissal&) {};
  // Hears, every few seconds, of a program that is neither admitted nor dismissed.
  std::function<void(const std::string& why)> on_turning_away = [](const std::string&) {};
  // The same on every server: 32 random bytes or more, in any encoding. Whoever lacks it is a
  // stranger.
  Bytes secret;
  // Where to listen, if not on the host of this server's own endpoint.
  std::string listen_host;

  // Floors. The other two injected costs are the memory host's.
  Duration memory_cost = 2us;
  Duration message_cost = 20us;

  // How often each process pulses.
  Duration heartbeat = 10ms;

  // False forces TCP between programs on one machine too.
  bool rings = true;
  // Where those programs meet. Nobody else must be able to enter it: see docs/fabric.md.
  std::filesystem::path rings_folder;
  Spin spin = Spin::kAuto;

  // This program's own, created if missing; best in RAM-backed storage. Empty: they die with it.
  std::filesystem::path gauges_file;
  // The same for both programs of a server. See ExitWord. Empty: an exit looks like any silence.
  std::filesystem::path exit_file;
  // The pod's, made by Faults::create. Empty: no fault can be injected.
  std::filesystem::path faults_file;
};

}  // namespace tenure::fabric
