#pragma once

#include <span>

#include "base/descriptor.h"
#include "base/result.h"

namespace tenure {

// Owns writable memory from mmap(2).
class Mapping {
 public:
  // Zeros, which take RAM only where they are written.
  static Result<Mapping> anonymous(size_t size);
  // Part of a file, shared with whoever else maps it.
  static Result<Mapping> of(const Descriptor& file, size_t size, uint64_t offset = 0);

  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  std::span<char> bytes() const { return bytes_; }
  // T must be valid when it is all zeros, and when another program writes any bytes over it.
  template <typename T>
  T& as() const {
    return *reinterpret_cast<T*>(bytes_.data());
  }

 private:
  explicit Mapping(std::span<char> bytes) : bytes_(bytes) {}
  static Result<Mapping> map(size_t size, int flags, int descriptor, uint64_t offset);

  std::span<char> bytes_;
};

}  // namespace tenure
