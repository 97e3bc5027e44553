// What the library asks of any process, as short series of calls of tenure.proto. Each is read and
// written with protozero, and throws a protozero::exception if a response is malformed.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replica/identity.h"
#include "replica/pod_calls.h"

namespace tenure::replica {

struct Request {
  const char* method = nullptr;
  std::string bytes;
};

// The part of a PingResponse that the library uses.
struct Pong {
  bool is_ready = false;
  uint32_t epoch_ms = 0;
  uint64_t map_version = 0;
  std::vector<std::string> addresses;  // Empty unless the process has a map that was asked for.
  uint64_t first_pod = 0;
  PodFacts::Machines machines;  // They come with the addresses.
  uint64_t daemon_machine = 0;
};

// Unless `own_process` is empty, it also asks which machine this daemon of `self` runs on.
Request ping(uint64_t least_map_version, ServerId self, const std::string& own_process);
Pong read_pong(std::string_view response);

struct Findings {
  std::vector<LookupAnswer> found;
  std::vector<std::pair<InterimCall, Verdict>> judged;
};

class Errand {
 public:
  virtual ~Errand() = default;

  // These return the next request, if there is one. The last response adds to `findings`.
  virtual std::optional<Request> begin(const Pong& pod) = 0;
  virtual std::optional<Request> take(std::string_view response, Findings& findings) = 0;
};

std::unique_ptr<Errand> errand_to_look_up(Lookup lookup);
std::unique_ptr<Errand> errand_as_interim(ServerId self, uint64_t machine, uint64_t life,
                                          std::vector<InterimCall> calls);
// All must have the same `read_at`.
std::unique_ptr<Errand> errand_to_propose(std::vector<Nomination> nominations);

}  // namespace tenure::replica
