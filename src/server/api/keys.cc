#include "server/api/keys.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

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

Result<TlsContext> bare_context() {
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* tls = context.get();
  if (tls == nullptr) return fail("OpenSSL cannot make a context");
  SSL_CTX_set_min_proto_version(tls, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(tls, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // A connection gets one handshake and leaves nothing behind.
  SSL_CTX_set_options(tls, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(tls, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(tls, 0);
  return context;
}

STACK_OF(X509) * chain_of(SSL_CTX* tls) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(tls, &chain);
  return chain;
}

// Both ports get what one reading has found, even if the files are being replaced.
Result<> load_certificate(const ServerFile& server, SSL_CTX* grpc, SSL_CTX* http) {
  if (const auto key = read_file(server.tls_key, Readers::kOwner); !key) {
    return tl::unexpected(key.error());
  }
  // Or an encrypted key would wait for someone at a terminal.
  SSL_CTX_set_default_passwd_cb(grpc, [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_use_certificate_chain_file(grpc, server.tls_certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(grpc, server.tls_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(grpc) != 1 ||
      SSL_CTX_use_cert_and_key(http, SSL_CTX_get0_certificate(grpc), SSL_CTX_get0_privatekey(grpc),
                               chain_of(grpc), 1) != 1) {
    return fail("{} and {} must be a certificate and its key, in PEM",
                server.tls_certificate.string(), server.tls_key.string());
  }
  return {};
}

// The certificate, and then its chain.
std::vector<X509*> shown_by(SSL_CTX* tls) {
  std::vector<X509*> shown = {SSL_CTX_get0_certificate(tls)};
  const STACK_OF(X509)* chain = chain_of(tls);
  for (int i = 0; i < sk_X509_num(chain); ++i) shown.push_back(sk_X509_value(chain, i));
  return shown;
}

std::vector<X509*> authorities_of(const SSL_CTX* tls) {
  std::vector<X509*> authorities;
  const auto* trusted = X509_STORE_get0_objects(SSL_CTX_get_cert_store(tls));
  for (int i = 0; i < sk_X509_OBJECT_num(trusted); ++i) {
    X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(trusted, i));
    if (authority != nullptr) authorities.push_back(authority);
  }
  return authorities;
}

bool add_authorities(SSL_CTX* tls, const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> reader(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  char no_password[] = "";
  STACK_OF(X509_INFO)* found = PEM_X509_INFO_read_bio(reader.get(), nullptr, nullptr, no_password);
  for (int i = 0; i < sk_X509_INFO_num(found); ++i) {
    X509* authority = sk_X509_INFO_value(found, i)->x509;
    if (authority != nullptr) X509_STORE_add_cert(SSL_CTX_get_cert_store(tls), authority);
  }
  sk_X509_INFO_pop_free(found, X509_INFO_free);
  return !authorities_of(tls).empty();
}

// A client may show no certificate, but one that it shows must be good.
Result<std::string> trust_clients(SSL_CTX* tls, const Path& authorities) {
  return read_file(authorities).and_then([&](std::string pem) -> Result<std::string> {
    if (!add_authorities(tls, pem)) {
      return fail("{} must hold the certificates of authorities, in PEM", authorities.string());
    }
    SSL_CTX_set_verify(tls, SSL_VERIFY_PEER, nullptr);
    SSL_CTX_set_max_cert_list(tls, kMaxChainBytes);
    return pem;
  });
}

std::chrono::sys_seconds first_expiry_in(SSL_CTX* tls) {
  const auto expiry = expiry_of(std::ranges::min(shown_by(tls), {}, expiry_of));
  // An old authority stays beside the new one for a while.
  const std::vector<X509*> authorities = authorities_of(tls);
  if (authorities.empty()) return expiry;
  return std::min(expiry, expiry_of(std::ranges::max(authorities, {}, expiry_of)));
}

bool is_current(const X509* certificate) {
  return X509_cmp_current_time(X509_get0_notBefore(certificate)) < 0 &&
         X509_cmp_current_time(X509_get0_notAfter(certificate)) > 0;
}

Result<> check_usable(SSL_CTX* tls, const ServerFile& server) {
  constexpr char kOutOfDate[] = "has ended, or has yet to begin, by this machine's clock";
  const std::vector<X509*> shown = shown_by(tls);
  if (!std::ranges::all_of(shown, is_current)) {
    return fail("a certificate in {} {}; issue another with `tenure certificate server`",
                server.tls_certificate.string(), kOutOfDate);
  }
  if (X509_check_purpose(shown.front(), X509_PURPOSE_SSL_SERVER, 0) != 1) {
    return fail("{} is not for a server; issue another with `tenure certificate server`",
                server.tls_certificate.string());
  }
  if (!server.tls_client_ca.empty() && std::ranges::none_of(authorities_of(tls), is_current)) {
    return fail("every authority in {} {}; make another with `tenure certificate authority`",
                server.tls_client_ca.string(), kOutOfDate);
  }
  return {};
}

Result<Keys> with_tls(Keys keys, const ServerFile& server) {
  for (TlsContext* context : {&keys.grpc, &keys.http}) {
    auto made = bare_context();
    if (!made) return tl::unexpected(made.error());
    *context = *std::move(made);
  }
  SSL_CTX* grpc = keys.grpc.get();
  SSL_CTX_set_alpn_select_cb(grpc, choose_http2, nullptr);
  return load_certificate(server, grpc, keys.http.get())
      .and_then([&] {
        return server.tls_client_ca.empty() ? Result<std::string>()
                                            : trust_clients(grpc, server.tls_client_ca);
      })
      .map([&](const std::string& pem) {
        keys.digest = keys.secrets.digest(pem);
        keys.expiry = first_expiry_in(grpc);
        keys.usable = check_usable(grpc, server);
        return std::move(keys);
      });
}

}  // namespace

std::chrono::sys_seconds expiry_of(const X509* certificate) {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &end);
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&end)));
}

bool has_authority(const SSL_CTX* tls, const X509* certificate) {
  return std::ranges::any_of(authorities_of(tls), [&](const X509* authority) {
    return X509_subject_name_cmp(authority, certificate) == 0 &&
           ASN1_STRING_cmp(X509_get0_pubkey_bitstr(authority),
                           X509_get0_pubkey_bitstr(certificate)) == 0;
  });
}

Result<Keys> Keys::read_current(const Config& config) {
  Result<Keys> keys = read(config);
  if (keys && !keys->usable) return tl::unexpected(keys->usable.error());
  return keys;
}

Result<Keys> Keys::read(const Config& config) {
  const auto server = ServerFile::read(config.file);
  if (!server) return tl::unexpected(server.error());
  return Secrets::read(server->secrets_file).and_then([&](Secrets secrets) -> Result<Keys> {
    Keys keys{std::move(secrets)};
    keys.pod_key_waits = keys.secrets.pod_key != config.secrets.pod_key;
    keys.secrets.pod_key = config.secrets.pod_key;
    keys.digest = keys.secrets.digest("");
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
