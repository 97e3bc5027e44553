#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "fabric/descriptor.h"

namespace tenure::fabric {

// A writable mapping that other programs may share. It starts as zeros.
class SharedMemory {
 public:
  enum class IfMissing { kFail, kCreate };

  static SharedMemory anonymous(size_t bytes);
  static Result<SharedMemory> map(const Descriptor& file, size_t bytes);
  // Fails if the file has another size.
  static Result<SharedMemory> map(const std::filesystem::path& path, size_t bytes,
                                  IfMissing if_missing);

  // T must be valid when it is all zeros, and when another program writes any bytes over it.
  template <typename T>
  T& as() const {
    return *static_cast<T*>(start_.get());
  }

 private:
  struct Unmap {
    size_t bytes;
    void operator()(void* start) const;
  };

  SharedMemory(void* start, size_t bytes) : start_(start, Unmap{bytes}) {}

  std::unique_ptr<void, Unmap> start_;
};

}  // namespace tenure::fabric
