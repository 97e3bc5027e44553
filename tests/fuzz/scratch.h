#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/bytes.h"
#include "base/ids.h"

namespace tenure::fuzz {

// An empty folder in RAM, where a sync costs nothing, for the length of one run.
class Scratch {
 public:
  Scratch() {
    std::filesystem::remove_all(dir_);
    std::filesystem::create_directory(dir_);
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { std::filesystem::remove_all(dir_); }

  std::filesystem::path operator/(std::string_view name) const { return dir_ / name; }

 private:
  std::filesystem::path dir_ = fmt::format("/dev/shm/tenure-fuzz-{}", getpid());
};

inline Bytes contents_of(const std::filesystem::path& file) {
  std::ostringstream contents;
  contents << std::ifstream(file, std::ios::binary).rdbuf();
  return contents.str();
}

}  // namespace tenure::fuzz
