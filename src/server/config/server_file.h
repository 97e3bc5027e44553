// server.toml: what is particular to one server. Both of its daemons start from it.
#pragma once

#include "server/config/pod_file.h"
#include "server/config/secrets.h"

namespace tenure::server {

// A path in the file may be relative to the file's folder. One that was read is absolute.
struct ServerFile {
  static constexpr std::string_view kUsualProcessDir = "process";

  ServerId id;
  // The servers of its cell. The memory host favours them, and knows nothing else of cells.
  std::vector<ServerId> cell;
  Path pod_file;
  Path secrets_file;
  std::string listen;  // The host to listen on. Empty: the one that pod.toml advertises.
  // A pod without TLS may listen beyond loopback. That saves certificates, and saved about a
  // quarter of a call's time (journal/grpc-threads.md). Off, since anyone on the path can then read
  // the tokens. Turn it on only where the network or a proxy keeps them secret.
  bool allow_plaintext = false;
  // The IP addresses from which this server's storage daemon may call, besides this machine's own.
  std::vector<std::string> daemon_hosts;
  Path tls_certificate;
  Path tls_key;
  // Whose certificates clients may show, so that one can be shut out without a new token for all.
  // Empty, nobody's, in a pod without TLS, which has no authority. With TLS it is the pod's own
  // from the start. Name another to take its certificates. Not measured (journal/keys.md).
  Path tls_client_ca;
  Path memory_dir;
  // Where closed history goes, so that `memory_dir` stays small. Empty, so
  // it stays there, since only an operator knows of such storage. Set it if history, at 0.9 to 62
  // GB a day, will outgrow the disk (journal/archive.md).
  Path archive_dir;
  uint64_t archive_keep_mib = 64;  // Of the end of each log, which stays all the same.
  Path process_dir;  // It may be emptied at any time. By default the usual one, beside the file.
  // In RAM, so that a power cut empties it. It holds the witness, the gauges, the daemon's runs
  // and the process's waits and reaches.
  Path ram_dir;
  // Lets `tenure fault` and the bench cut links, slow disks and tear writes. Empty except for a
  // local pod, since whoever can write there can stop the server. Set it only to test. There is no
  // gain to measure (journal/local-pods.md).
  Path fault_control;
  // Only for a server that was added or replaced: where it is, and the pod map as it then was.
  std::string address;
  Path map_file;

  static Result<ServerFile> read(const Path& file);
  std::string to_toml() const;

  Path newest_map() const { return process_dir / "map"; }
  Path watermarks() const { return process_dir / "watermarks"; }
  Path witness() const { return ram_dir / fmt::format("memory-{}.witness", id); }
  // While the memory host waits for its disk to be mounted, this has its advice to the operator.
  Path awaited_mount() const { return ram_dir / fmt::format("memory-{}.awaits", id); }
  Path process_lock() const { return ram_dir / fmt::format("process-{}.life", id); }
  Path daemon_runs() const { return ram_dir / fmt::format("process-{}.runs", id); }
  Path process_waits() const { return ram_dir / fmt::format("process-{}.waits", id); }
  Path process_reaches() const { return ram_dir / fmt::format("process-{}.reaches", id); }
  // An operator asks a process that waits for its release to take the pod back to that one.
  Path take_back() const { return ram_dir / fmt::format("process-{}.take-back", id); }
  // Likewise, to take a stopped pod of an earlier release on to that one.
  Path upgrade() const { return ram_dir / fmt::format("process-{}.upgrade", id); }
  static constexpr std::chrono::minutes kRequestLasts{1};
  Path last_dismissal() const { return ram_dir / fmt::format("server-{}.dismissal", id); }
  Path memory_gauges() const { return ram_dir / fmt::format("memory-{}.gauges", id); }
  Path process_gauges() const { return ram_dir / fmt::format("process-{}.gauges", id); }
};

// All that a daemon needs to know.
struct Config {
  ServerFile server;
  PodFile pod;
  Secrets secrets;  // As they were at the start. Only the pod's key stays so.
  Path file;        // The server.toml that all this came from.
  // The number of this machine, by the map in its folder. The pod's first folders have none.
  uint64_t machine = 0;

  static Result<Config> load(const Path& server_file);

  Address own_address() const;
  Address listen_address() const;
};

// The keys of pod.toml and server.toml that differ, of those which only a start of the daemons
// reads.
std::vector<std::string> settings_not_in_force(const Config& running, const Config& on_disk);

// A new machine's folder has its map under this name too, which no earlier folder of that server
// can overwrite.
Path lasting_name_of_map(PodId pod, ServerId id, uint64_t version);

}  // namespace tenure::server
