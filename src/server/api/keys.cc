#include "server/api/keys.h"

#include <openssl/err.h>

#include <algorithm>

#include "server/tls/trust.h"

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

Result<TlsContext> context_showing(const Credentials& own, const Path& file) {
  return bare_context().and_then([&](const TlsContext& tls) -> Result<TlsContext> {
    bool is_taken =
        SSL_CTX_use_cert_and_key(tls.get(), own.chain[0].get(), own.key.get(), nullptr, 1) == 1;
    for (size_t i = 1; i < own.chain.size() && is_taken; ++i) {
      is_taken = SSL_CTX_add1_chain_cert(tls.get(), own.chain[i].get()) == 1;
    }
    if (is_taken) return tls;
    const char* why = ERR_reason_error_string(ERR_peek_last_error());
    return fail("{} cannot be used: {}", file.string(),
                why != nullptr ? why : "OpenSSL refuses it");
  });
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

// A client may show no certificate, but one that it shows must be good.
void trust_clients(SSL_CTX* tls, const Certificates& authorities) {
  for (const Certificate& one : authorities)
    X509_STORE_add_cert(SSL_CTX_get_cert_store(tls), one.get());
  // An intermediate authority may be trusted without its root, and all else that the root signs.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(tls), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_verify(tls, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_max_cert_list(tls, kMaxChainBytes);
}

std::chrono::sys_seconds first_expiry(const Certificates& chain, const Certificates& of_clients) {
  const auto end_of = [](const Certificate& one) { return expiry_of(one.get()); };
  const auto expiry = end_of(std::ranges::min(chain, {}, end_of));
  if (of_clients.empty()) return expiry;
  // An old authority stays beside the new one for a while.
  return std::min(expiry, end_of(std::ranges::max(of_clients, {}, end_of)));
}

// The ca.pem beside the certificate is this server's copy of whom its clients trust. A certificate
// that is shown already shuts no client out, so it does not keep its authority from being retired.
Result<Certificates> judge_as_a_client(const Certificates& shown, const Path& file,
                                       const std::string& host, bool is_shown_already) {
  Judge judge{
      .use = Judge::Use::kServer, .host = host, .authorities_file = file.parent_path() / "ca.pem"};
  if (std::error_code ignored; !is_shown_already && exists(judge.authorities_file, ignored)) {
    Result<Certificates> authorities = read_certificates(judge.authorities_file);
    if (!authorities) return authorities;
    judge.authorities = *std::move(authorities);
  }
  return judge.verify(shown, file).map_error([&](const std::string& why) {
    return fmt::format("{}; `tenure certificate server {}` issues another", why, host);
  });
}

// Both ports get what one reading has found, even if the files are being replaced.
Result<Keys> with_tls(Keys keys, const ServerFile& server, const std::string& host,
                      const Keys* in_use) {
  const auto own = Credentials::read(server.tls_certificate, server.tls_key);
  if (!own) return tl::unexpected(own.error());
  const auto of_clients =
      server.tls_client_ca.empty() ? Certificates() : read_certificates(server.tls_client_ca);
  if (!of_clients) return tl::unexpected(of_clients.error());
  for (TlsContext* context : {&keys.grpc, &keys.http}) {
    auto made = context_showing(*own, server.tls_certificate);
    if (!made) return tl::unexpected(made.error());
    *context = *std::move(made);
  }
  SSL_CTX_set_alpn_select_cb(keys.grpc.get(), choose_http2, nullptr);
  keys.shown = to_pem(own->chain);
  keys.digest = keys.secrets.digest(to_pem(*of_clients));
  if (!of_clients->empty()) {
    trust_clients(keys.grpc.get(), *of_clients);
    keys.usable = check_authorities(*of_clients, server.tls_client_ca, Judge::Use::kServer);
  }
  const auto chain = judge_as_a_client(own->chain, server.tls_certificate, host,
                                       in_use != nullptr && in_use->shown == keys.shown);
  if (keys.usable && !chain) keys.usable = tl::unexpected(chain.error());
  keys.expiry = first_expiry(chain.value_or(own->chain), *of_clients);
  return keys;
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

Result<Keys> Keys::read_current(const Config& config, const Keys* in_use) {
  Result<Keys> keys = read(config, in_use);
  if (keys && !keys->usable) return tl::unexpected(keys->usable.error());
  return keys;
}

Result<Keys> Keys::read(const Config& config, const Keys* in_use) {
  const auto server = ServerFile::read(config.file);
  if (!server) return tl::unexpected(server.error());
  return Secrets::read(server->secrets_file).and_then([&](Secrets secrets) -> Result<Keys> {
    Keys keys{std::move(secrets)};
    keys.pod_key_waits = keys.secrets.pod_key != config.secrets.pod_key;
    keys.secrets.pod_key = config.secrets.pod_key;
    keys.digest = keys.secrets.digest("");
    if (!config.pod.options.tls) return keys;
    return with_tls(std::move(keys), *server, config.own_address().host, in_use);
  });
}

std::shared_ptr<const Keys> CurrentKeys::get() const {
  const std::lock_guard lock(mutex_);
  return keys_;
}

std::vector<std::string> CurrentKeys::settings_not_in_force() const {
  const std::lock_guard lock(mutex_);
  return settings_not_in_force_;
}

void CurrentKeys::note_settings_not_in_force(std::vector<std::string> names) {
  const std::lock_guard lock(mutex_);
  settings_not_in_force_ = std::move(names);
}

void CurrentKeys::set(Keys keys) {
  auto fresh = std::make_shared<const Keys>(std::move(keys));
  const std::lock_guard lock(mutex_);
  keys_.swap(fresh);
}

}  // namespace tenure::server
