// The one file that every gateway and storage daemon reads. README.md shows one.
#pragma once

#include <netinet/in.h>
#include <tenure/client.h>

#include <chrono>
#include <string>
#include <vector>

namespace block {

// Volume v is the pod's shard v, and its copies are on that shard's homes.
struct Volume {
  uint32_t id = 0;
  uint64_t bytes = 0;
  uint64_t born = 0;  // Tells its shard from others that have had the number.

  // A volume never opens the files of another that had its number.
  std::string file_name() const {
    return "volume-" + std::to_string(id) + (born == 0 ? "" : "-born-" + std::to_string(born));
  }
};

struct Config {
  tenure::client::Options pod;       // Its `servers` are in order of their ids.
  std::string ca_file;               // Where the authority of its `tls` lies, if it has any.
  std::vector<sockaddr_in> daemons;  // By server.
  std::vector<Volume> volumes;
  std::string secret;  // Whoever has it may read and write every volume.
  // A daemon that has been silent for this long loses its volumes to other primaries.
  std::chrono::milliseconds keepalive_ttl{};
  // A copy that has been silent for this long is dropped from those in sync.
  std::chrono::milliseconds copy_timeout{};
  // A write waits until this many copies, or all its homes, are in sync. With 1, the loss of one
  // disk can lose writes that were acknowledged.
  uint32_t least_copies = 0;

  // Each daemon has its own, so that whoever takes a dead one's port cannot pass a caller on.
  std::string key_of(uint32_t server) const { return std::to_string(server) + ":" + secret; }

  // Throws an exception that says what is wrong.
  static Config read(const std::string& file);
};

}  // namespace block
