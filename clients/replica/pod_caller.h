#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <list>
#include <random>

#include "errands.h"
#include "grpc_call.h"
#include "poller.h"
#include "replica/output.h"

namespace tenure::replica {

// Makes the library's calls that may go to any process, and never waits. It stays with one process,
// at first the server's own, for as long as that answers. Each errand begins with a Ping, so a
// silent process is left quickly, though a call that it has taken may need long. An errand that
// fails later than that is dropped, since the library asks again.
class PodCaller {
 public:
  struct News : Findings {
    PodFacts facts;       // Take them before the findings.
    std::string trouble;  // For the log, unless it is empty.
  };

  PodCaller(ServerId self, uint64_t life) : self_(self), life_(life), random_(life) {}

  // `own` must outlive this. `others` is a list of addresses with commas between them.
  serve::Tried<> open(const serve::Endpoint& own, const std::string& others);
  // Call `advance` whenever this is readable.
  int descriptor() const { return poller_.descriptor(); }
  void add(const Output& output);
  // As the Serve stream has told it. Interim calls name it.
  void note_machine(uint64_t machine) { machine_ = machine; }
  // A process also ends when its server is replaced. So while there is no link, the others are
  // asked often whether that has happened.
  void note_link(bool is_up);
  News advance();

 private:
  using Process = std::shared_ptr<const serve::Endpoint>;

  // A connection, and the errand that it is running.
  struct Line {
    std::unique_ptr<Errand> errand;  // Null while it is idle.
    Process process;
    std::optional<serve::GrpcCall> call;
    std::string response;
    bool is_pinging = false;
    size_t tries = 0;  // Of this errand.
    serve::Clock::time_point deadline;
  };

  bool has_work() const;
  std::unique_ptr<Errand> next_errand();
  serve::Tried<> begin_ping(Line& line);
  serve::Tried<> begin(Line& line, const Request& request, std::chrono::milliseconds timeout);
  serve::Tried<> go_on(Line& line, News& news);
  serve::Tried<> take_response(Line& line, News& news);
  void fail(Line& line, const serve::Trouble& trouble, News& news);
  void learn(const Pong& pong, PodFacts& facts);
  void leave(const Process& process);

  const ServerId self_;
  const uint64_t life_;
  std::optional<uint64_t> machine_;  // This daemon's, once a process has told it.
  bool is_replaced_ = false;         // Its server has had another machine than the first.
  std::mt19937_64 random_;
  serve::Poller poller_;
  const serve::Endpoint* own_ = nullptr;

  std::vector<Process> processes_;  // The user's come first, and stay whatever the pod says.
  size_t given_ = 0;
  size_t current_ = 0;
  size_t failures_ = 0;  // Of Pings, since the last that was answered.
  uint64_t next_map_version_ = 0;
  serve::Clock::time_point next_listing_;  // Of the processes, by an errand that only pings.
  std::list<Line> lines_;
  serve::Clock::time_point quiet_until_;  // The log gets no trouble before then.

  // What waits for a line. A shard is in each at most once, which limits their sizes.
  uint64_t last_lookup_ = 0;
  bool wants_servers_ = false;
  std::deque<uint32_t> lookups_;
  absl::flat_hash_set<uint32_t> in_lookups_;
  absl::flat_hash_map<uint32_t, InterimCall> interim_calls_;
  absl::flat_hash_map<uint32_t, Nomination> nominations_;
};

}  // namespace tenure::replica
