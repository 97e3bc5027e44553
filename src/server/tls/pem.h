// Reads certificates and keys from the files that people give. Every failure names the file.
#pragma once

#include <openssl/x509.h>

#include <memory>
#include <vector>

#include "server/config/files.h"

namespace tenure::server {

using Certificate = std::shared_ptr<X509>;
using Certificates = std::vector<Certificate>;
using PrivateKey = std::shared_ptr<EVP_PKEY>;

// Returns at least one, in the file's order. Fails if any of them is damaged.
Result<Certificates> read_certificates(const Path& file);
// Whether OpenSSL may ask at the terminal for the passphrase of an encrypted key.
enum class Passphrase { kNever, kAsk };
// The file must be closed to other users.
Result<PrivateKey> read_key(const Path& file, Passphrase passphrase = Passphrase::kNever);

// What one end of a connection shows, and proves.
struct Credentials {
  Certificates chain;  // Its own comes first.
  PrivateKey key;

  static Result<Credentials> read(const Path& certificate, const Path& key);
};

// The text is the same however the files were saved.
std::string to_pem(const Certificates& certificates);
std::string to_pem(const PrivateKey& key);

}  // namespace tenure::server
