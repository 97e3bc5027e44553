// Has OpenSSL judge certificates as the other end of a connection would.
#pragma once

#include "server/tls/pem.h"

namespace tenure::server {

struct Judge {
  enum class Use { kServer, kClient };

  Use use;
  std::string host;  // A name or an IP address that the certificate must have, if any.
  // Whom the other end trusts, and the file that says so. With none, any authority will do.
  Certificates authorities;
  Path authorities_file;

  // `shown` is a certificate and its intermediates, from `file`. Returns the chain that counts.
  Result<Certificates> verify(const Certificates& shown, const Path& file) const;
};

// Whether it has signed itself.
bool is_root(const Certificate& certificate);

// Fails unless one of them is current. For a client that must be a root, as gRPC requires.
Result<> check_authorities(const Certificates& authorities, const Path& file,
                           Judge::Use trusted_by);

}  // namespace tenure::server
