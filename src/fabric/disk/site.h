#pragma once

#include <filesystem>

#include "base/ids.h"

namespace tenure::disk {

// Whose memory it is, and where it lies.
struct Site {
  PodId pod;
  ServerId server;
  std::filesystem::path dir;
  // A file in RAM-backed storage, such as /dev/shm, and never inside `dir`.
  std::filesystem::path witness;
};

}  // namespace tenure::disk
