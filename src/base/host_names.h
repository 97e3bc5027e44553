// The one rule by which a certificate names a host. A server judges its own certificate by it, and
// the C and C++ libraries judge the server's, so they cannot disagree. It is gRPC's rule, which the
// Python library follows. Only code that links OpenSSL may include this.
#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <string>

namespace tenure {

inline std::string without_final_dot(std::string host) {
  if (host.ends_with('.')) host.pop_back();
  return host;
}

// `host` is a name or an IP address, and must not be empty: OpenSSL would then accept any name.
// A final dot counts for nothing, in `host` or in the certificate. Returns whether it is a name.
inline bool require_host(X509_VERIFY_PARAM* rules, const std::string& host) {
  if (X509_VERIFY_PARAM_set1_ip_asc(rules, host.c_str()) == 1) return false;
  ERR_clear_error();
  for (const char* end : {"", "."}) {
    X509_VERIFY_PARAM_add1_host(rules, (without_final_dot(host) + end).c_str(), 0);
  }
  X509_VERIFY_PARAM_set_hostflags(rules, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  return true;
}

// For a client, which also tells the server the name: without a final dot, as RFC 6066 requires.
inline void require_server(SSL* client, const std::string& host) {
  if (!require_host(SSL_get0_param(client), host)) return;
  SSL_set_tlsext_host_name(client, without_final_dot(host).c_str());
}

}  // namespace tenure
