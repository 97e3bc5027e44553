#pragma once

#include <map>
#include <mutex>

#include "client/life.h"
#include "client/session.h"

namespace tenure::client {

// The inside of a Client: its thread, and the sessions that share it. The main session uses any
// server. Only a server's own process knows that server's runs, so a run has a session that keeps
// to that process. Any thread may call this.
class Sessions {
 public:
  Sessions(std::unique_ptr<Loop> loop, Options options, Access access);
  ~Sessions();

  Result<> start();
  Session& main() { return main_; }
  // The session that keeps to this address. It lasts as long as the client.
  Session& at(const std::string& address, const std::string& pod_id);

  // From now on this client's changes of that server's sets are the run's.
  void act_as(uint32_t server, Run run);
  // Sends it as the run of its primary that this client began last, or else that the program did.
  // If there is none, the pod says what to do.
  void set_candidates(v1::SetCandidatesRequest request, std::optional<Duration> timeout,
                      Done<v1::SetCandidatesResponse> done);

 private:
  std::optional<Run> own_run(uint32_t server);
  void send_as(const std::optional<Run>& run, v1::SetCandidatesRequest request,
               std::optional<Duration> timeout, Done<v1::SetCandidatesResponse> done);
  Instant poll();

  const std::unique_ptr<Loop> loop_;
  const Access access_;
  Session main_;

  std::mutex mutex_;
  std::map<std::string, Session> by_address_;
  std::map<uint32_t, Run> runs_;  // By server.

  // These two are the loop's own.
  std::vector<Session*> open_{&main_};
  bool is_closed_ = false;
};

}  // namespace tenure::client
