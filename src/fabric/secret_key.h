// The fabric's cryptography, all of it libsodium's.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/ids.h"

namespace tenure::fabric {

inline constexpr size_t kTagBytes = 16;
using Tag = std::array<char, kTagBytes>;

// Unpredictable.
uint64_t random_number();

class SecretKey {
 public:
  static constexpr size_t kLeastSecretBytes = 32;

  static SecretKey of_pod(PodId pod, ByteView secret);
  // A key for one purpose, which tells nothing of this one.
  SecretKey derive(ByteView purpose) const;

  // Keyed BLAKE2b.
  Tag sign(ByteView bytes) const;
  bool verify(ByteView bytes, ByteView tag) const;

  // ChaCha20-Poly1305, in place. The header is covered but not hidden. Never use a number twice.
  Tag encrypt(uint64_t number, ByteView header, char* body, size_t size) const;
  bool decrypt(uint64_t number, ByteView header, char* body, size_t size, ByteView tag) const;

 private:
  std::array<unsigned char, 32> bytes_{};
};

}  // namespace tenure::fabric
