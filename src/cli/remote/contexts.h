#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace tenure::cli {

// How to reach one pod: by the directory of a local one, or by its servers.
struct Context {
  std::string dir;
  std::vector<std::string> servers;
  std::string token;
  std::string ca_file;  // Not empty: use TLS, and trust this authority.
  std::string cert_file;
  std::string key_file;
  std::string pod_id;  // From the pod.json in `dir`.
  // For messages: the file, flag or variable that gave the token, and the file that gave the
  // servers.
  std::string token_from = "--token";
  std::string servers_from;
};

// A person's named contexts. They hold tokens, so only that person can read the file.
struct Contexts {
  std::map<std::string, Context> named;
  std::string current;  // Empty: none.

  static std::filesystem::path file();
  // None, if there is no file yet.
  static Result<Contexts> load();
  Result<> save() const;
  Result<Context> find(const std::string& name) const;
};

// Where commands note what a later one on this machine must know. It may be lost at any time.
std::filesystem::path notes_folder();

}  // namespace tenure::cli
