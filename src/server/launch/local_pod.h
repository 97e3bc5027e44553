// A whole pod on this machine, in one directory: what `tenure up`, the bench and tests start.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "pod/layout.h"
#include "server/launch/format.h"

namespace tenure::server {

struct Program {
  std::vector<std::string> command;  // Runs it in the foreground.
  std::filesystem::path dir;         // All that it writes to disk.
  std::filesystem::path log;         // Its output, when LocalPod starts it. Not in `dir`.
  std::filesystem::path gauges;      // In RAM.
};

struct LocalServer {
  ServerId id;
  RackId rack;
  std::string grpc;  // host:port
  std::string http;
  Program process;
  Program memory;
  std::filesystem::path witness;  // Of its memory, in RAM. A power cut would take it.
  std::filesystem::path upgrade;  // As ServerFile::upgrade().
  bool removed = false;           // From the pod. Its programs are not started again.

  const Program& half(Half which) const { return which == Half::kProcess ? process : memory; }
};

struct Tokens {
  std::string read;
  std::string write;
  std::string admin;
};

// One thread uses it at a time.
class LocalPod {
 public:
  enum class Lifetime {
    kTemporary,  // Destroyed with this object. Its programs never outlive the one that made it.
    kAttached,   // Stopped with this object, likewise, but its files stay.
    kDetached,   // Keeps running.
  };

  // Whether a pod could have these options. If not, says which would work.
  static Result<> check(const PodOptions& options);
  // Formats a new pod in `dir`, which must be empty or absent; an empty path picks a fresh one
  // under $TMPDIR. Nothing runs yet. Epoch 1 ticks as soon as start_all can have finished, so
  // call it next. With `first_port` 0, free ports are chosen. A failure leaves nothing behind.
  static Result<LocalPod> create(const std::filesystem::path& dir, const PodOptions& options,
                                 Lifetime lifetime, uint16_t first_port = 0);
  // Likewise, from a backup's plan and past.
  static Result<LocalPod> restore(const std::filesystem::path& dir, PodFile plan, const Past& past);
  // Whether `dir` looks like a local pod's.
  static bool is_in(const std::filesystem::path& dir);
  // The pod that is in `dir`, running or not.
  static Result<LocalPod> open(const std::filesystem::path& dir,
                               Lifetime lifetime = Lifetime::kDetached);
  // Reads only that server's files. If a program of which every server has one opened the pod, a
  // pod of 1,000 would take minutes to start.
  static Result<Config> config_of(const std::filesystem::path& dir, ServerId server);

  LocalPod(LocalPod&&) noexcept;
  ~LocalPod();

  const std::filesystem::path& dir() const;
  const PodOptions& options() const;
  const pod::Layout& layout() const;  // As it was formatted.
  const pod::Tuning& tuning() const;
  const std::vector<LocalServer>& servers() const;
  const Tokens& tokens() const;
  // The certificate that clients must trust. Empty without TLS.
  std::filesystem::path ca_file() const;
  // The pod's one fault-control file, in RAM, which all of its programs obey.
  std::filesystem::path fault_control() const;

  // Fails if something else has a port that one of the programs which are not running will need.
  Result<> check_ports();
  // Starts every program that is not running, and writes pod.json. Returns once each of them
  // listens. If one cannot start, stops those that it started and says why. A pod of an
  // earlier release in which nothing runs is taken on to this release.
  Result<> start_all();
  // Returns once every group has settled an epoch that ticked after this call. Gives up when that
  // tick is `patience` old, or when `interrupted` says so.
  Result<> await_epoch(Duration patience, const std::function<bool()>& interrupted = {});

  // Starts one program, which must not be running, and returns at once.
  Result<pid_t> start(ServerId server, Half half);
  // Of the program as this object last started or found it. Empty if that one has ended.
  std::optional<pid_t> pid(ServerId server, Half half);
  // Does not wait, not even for SIGKILL. False if the program has ended.
  bool signal(ServerId server, Half half, int number);
  // SIGKILL, and returns once the program is gone.
  void kill(ServerId server, Half half);
  // Looks for programs that someone else has started.
  void find_programs();
  // Brings pod.json up to date, with whatever other commands have changed meanwhile.
  Result<> write_pod_json();

  // From now on this command of `tenure`, with any flags, stands in for each server's storage
  // daemon, and is started and stopped with the pod. A `ttl` of 0 is the pod's timeout.
  Result<> use_stand_ins(Duration ttl, std::string_view command = "keepalive");
  bool has_stand_ins() const;
  bool stand_ins_serve() const;
  std::map<ServerId, pid_t> find_stand_ins() const;
  Result<pid_t> start_stand_in(ServerId server);
  // Those that are not running, if the pod has any.
  Result<> start_stand_ins();

  // For servers that are to be added, as host:port.
  Result<std::vector<std::string>> free_addresses(uint32_t count) const;
  // Makes the files of the servers that this map adds, and starts those that are joining.
  Result<> bring_in(const pod::PodMap& map);
  // Both kill the server's programs. The first starts them again, blank, as the machine that `map`
  // names.
  Result<> replace(ServerId server, const pod::PodMap& map);
  Result<> retire(ServerId server);

  // Stops every program of the pod cleanly, whoever started it, paused ones too. Fails if one had
  // to be killed.
  Result<> stop();
  // Kills every program, and removes the pod's files and all that it kept in RAM. The directory
  // goes too, if it is temporary or has nothing else.
  void destroy();

 private:
  struct State;
  explicit LocalPod(std::unique_ptr<State> state);
  static Result<LocalPod> open_without_servers(const std::filesystem::path& dir, Lifetime lifetime);
  static Result<LocalPod> format(const std::filesystem::path& wanted, PodFile pod, const Past* past,
                                 Lifetime lifetime, uint16_t first_port);
  // Those beyond the ones that are known.
  Result<> read_servers();
  // Has each server.toml name the folder in RAM that the pod has since the last boot.
  Result<> follow_ram_dir();
  Result<> start_server(ServerId server);

  std::unique_ptr<State> state_;
};

}  // namespace tenure::server
