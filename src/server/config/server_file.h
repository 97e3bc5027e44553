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
  bool allow_plaintext = false;
  Path tls_certificate;
  Path tls_key;
  Path tls_client_ca;  // Whose certificates clients may show. Empty: nobody's.
  Path memory_dir;
  Path archive_dir;                // Where closed history goes. Empty: it stays in `memory_dir`.
  uint64_t archive_keep_mib = 64;  // Of the end of each log, which stays all the same.
  Path process_dir;  // It may be emptied at any time. By default the usual one, beside the file.
  // In RAM, so that a power cut empties it. It holds the witness, the gauges and the daemon's runs.
  Path ram_dir;
  Path fault_control;  // Empty, except for a local pod.
  // Only for a server that was added or replaced: where it is, and the pod map as it then was.
  std::string address;
  Path map_file;

  static Result<ServerFile> read(const Path& file);
  std::string to_toml() const;

  Path newest_map() const { return process_dir / "map"; }
  Path remembered_map() const { return process_dir / "remembered"; }
  Path witness() const { return ram_dir / fmt::format("memory-{}.witness", id); }
  Path process_lock() const { return ram_dir / fmt::format("process-{}.life", id); }
  Path daemon_runs() const { return ram_dir / fmt::format("process-{}.runs", id); }
  Path memory_gauges() const { return ram_dir / fmt::format("memory-{}.gauges", id); }
  Path process_gauges() const { return ram_dir / fmt::format("process-{}.gauges", id); }
};

// All that a daemon needs to know.
struct Config {
  ServerFile server;
  PodFile pod;
  Secrets secrets;  // As they were at the start. Only the pod's key stays so.
  Path file;        // The server.toml that all this came from.

  static Result<Config> load(const Path& server_file);

  Address own_address() const;
  Address listen_address() const;
};

}  // namespace tenure::server
