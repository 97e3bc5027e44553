// What the two daemons share: their command line, their start and their stop.
#pragma once

#include <functional>
#include <thread>

#include "base/clock.h"
#include "fabric/config.h"
#include "server/config/server_file.h"

namespace tenure::server {

// The whole of main(). Reads the command line and the configuration, sets up the log and calls
// `serve`, which returns when it has been told to stop, or with why it could not start. With
// --check it calls `check` instead, for whatever else this daemon reads. SIGHUP is blocked
// throughout.
using Step = Result<> (*)(const Config&);
int run_daemon(int argc, char** argv, const char* name, const char* summary, Step serve,
               Step check = nullptr);

// Reads the configuration, and refuses one with which no daemon could start on this machine.
Result<Config> load_config(const Path& file);

// Returns at the next SIGHUP, or at once if one has come since the last call or the start.
void await_hangup();

fabric::Config fabric_config(const Config& config, Half half);
fabric::ServerEndpoints endpoints_at(const Address& address);

// While it lives, SIGTERM and SIGINT call `stop`, in a signal handler. After it they are ignored.
class StopOnSignals {
 public:
  explicit StopOnSignals(std::function<void()> stop);
  ~StopOnSignals();
};

// From now on those signals simply end the program.
void end_at_stop_signals();

// Tells systemd, or `tenure up`, that the daemon is listening.
void announce_ready();

// Calls `open` until it succeeds, for up to a second. A daemon may be started again the moment that
// it is killed, while the dying one still holds its ports and locks.
template <typename Open>
auto open_patiently(Open open) {
  const Instant give_up = clock_now() + 1s;
  for (;;) {
    auto opened = open();
    if (opened || clock_now() > give_up) return opened;
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace tenure::server
