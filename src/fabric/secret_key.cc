#include "fabric/secret_key.h"

#include <sodium.h>

#include "base/check.h"

namespace tenure::fabric {
namespace {

static_assert(kTagBytes == crypto_aead_chacha20poly1305_ABYTES);
static_assert(sizeof(uint64_t) == crypto_aead_chacha20poly1305_NPUBBYTES);

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

}  // namespace

uint64_t random_number() {
  uint64_t number = 0;
  randombytes_buf(&number, sizeof number);
  return number;
}

SecretKey SecretKey::of_pod(PodId pod, ByteView secret) {
  TENURE_CHECK(sodium_init() >= 0);
  Bytes material;
  put_fixed(material, pod.value);
  return SecretKey().derive(material.append(secret));
}

SecretKey SecretKey::derive(ByteView purpose) const {
  SecretKey key;
  crypto_generichash(key.bytes_.data(), key.bytes_.size(), raw(purpose.data()), purpose.size(),
                     bytes_.data(), bytes_.size());
  return key;
}

Tag SecretKey::sign(ByteView bytes) const {
  Tag tag;
  crypto_generichash(raw(tag.data()), tag.size(), raw(bytes.data()), bytes.size(), bytes_.data(),
                     bytes_.size());
  return tag;
}

bool SecretKey::verify(ByteView bytes, ByteView tag) const {
  return tag.size() == kTagBytes && crypto_verify_16(raw(sign(bytes).data()), raw(tag.data())) == 0;
}

Tag SecretKey::encrypt(uint64_t number, ByteView header, char* body, size_t size) const {
  Tag tag;
  crypto_aead_chacha20poly1305_encrypt_detached(raw(body), raw(tag.data()), nullptr, raw(body),
                                                size, raw(header.data()), header.size(), nullptr,
                                                raw(&number), bytes_.data());
  return tag;
}

bool SecretKey::decrypt(uint64_t number, ByteView header, char* body, size_t size,
                        ByteView tag) const {
  return tag.size() == kTagBytes &&
         crypto_aead_chacha20poly1305_decrypt_detached(
             raw(body), nullptr, raw(body), size, raw(tag.data()), raw(header.data()),
             header.size(), raw(&number), bytes_.data()) == 0;
}

}  // namespace tenure::fabric
