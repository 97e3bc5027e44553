#include "server/api/keys.h"

namespace tenure::server {
namespace {

// A stranger's chain is held whole before it is judged.
constexpr long kMaxChainBytes = 16 << 10;

int choose_http2(SSL*, const unsigned char** chosen, unsigned char* size,
                 const unsigned char* offered, unsigned offered_size, void*) {
  for (unsigned at = 0; at < offered_size; at += 1 + offered[at]) {
    const std::string_view rest(reinterpret_cast<const char*>(offered) + at, offered_size - at);
    if (!rest.starts_with("\2h2")) continue;
    *chosen = offered + at + 1;
    *size = offered[at];
    return SSL_TLSEXT_ERR_OK;
  }
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

Result<TlsContext> context_for(const ServerFile& server) {
  if (const auto key = read_file(server.tls_key, Readers::kOwner); !key) {
    return tl::unexpected(key.error());
  }
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* tls = context.get();
  if (tls == nullptr) return fail("OpenSSL cannot make a context");
  // Or an encrypted key would wait for someone at a terminal.
  SSL_CTX_set_default_passwd_cb(tls, [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_use_certificate_chain_file(tls, server.tls_certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(tls, server.tls_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(tls) != 1) {
    return fail("{} and {} must be a certificate and its key, in PEM",
                server.tls_certificate.string(), server.tls_key.string());
  }
  SSL_CTX_set_min_proto_version(tls, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(tls, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // A connection gets one handshake and leaves nothing behind.
  SSL_CTX_set_options(tls, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(tls, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(tls, 0);
  return context;
}

// A client may show no certificate, but one that it shows must be good.
Result<std::string> trust_clients(SSL_CTX* tls, const Path& authorities) {
  return read_file(authorities).and_then([&](std::string pem) -> Result<std::string> {
    if (SSL_CTX_load_verify_file(tls, authorities.c_str()) != 1) {
      return fail("{} must hold the certificates of authorities, in PEM", authorities.string());
    }
    SSL_CTX_set_verify(tls, SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_max_cert_list(tls, kMaxChainBytes);
    return pem;
  });
}

std::chrono::sys_seconds first_expiry_in(SSL_CTX* tls) {
  auto expiry = expiry_of(SSL_CTX_get0_certificate(tls));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(tls, &chain);
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    expiry = std::min(expiry, expiry_of(sk_X509_value(chain, i)));
  }
  // An old authority stays beside the new one for a while.
  std::optional<std::chrono::sys_seconds> last_authority;
  const auto* trusted = X509_STORE_get0_objects(SSL_CTX_get_cert_store(tls));
  for (int i = 0; i < sk_X509_OBJECT_num(trusted); ++i) {
    const X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(trusted, i));
    if (authority) last_authority = std::max(last_authority, std::optional(expiry_of(authority)));
  }
  return std::min(expiry, last_authority.value_or(expiry));
}

Result<Keys> with_tls(Keys keys, const ServerFile& server) {
  for (TlsContext* context : {&keys.grpc, &keys.http}) {
    auto made = context_for(server);
    if (!made) return tl::unexpected(made.error());
    *context = *std::move(made);
  }
  SSL_CTX_set_alpn_select_cb(keys.grpc.get(), choose_http2, nullptr);
  keys.expiry = first_expiry_in(keys.grpc.get());
  if (server.tls_client_ca.empty()) return keys;
  return trust_clients(keys.grpc.get(), server.tls_client_ca).map([&](std::string pem) {
    keys.client_authorities = std::move(pem);
    keys.expiry = first_expiry_in(keys.grpc.get());
    return std::move(keys);
  });
}

}  // namespace

std::chrono::sys_seconds expiry_of(const X509* certificate) {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &end);
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&end)));
}

Result<Keys> Keys::read(const Config& config) {
  const auto server = ServerFile::read(config.file);
  if (!server) return tl::unexpected(server.error());
  return Secrets::read(server->secrets_file).and_then([&](Secrets secrets) -> Result<Keys> {
    Keys keys{std::move(secrets)};
    return config.pod.options.tls ? with_tls(std::move(keys), *server) : keys;
  });
}

std::shared_ptr<const Keys> CurrentKeys::get() const {
  const std::lock_guard lock(mutex_);
  return keys_;
}

void CurrentKeys::set(Keys keys) {
  auto fresh = std::make_shared<const Keys>(std::move(keys));
  const std::lock_guard lock(mutex_);
  keys_.swap(fresh);
}

}  // namespace tenure::server
