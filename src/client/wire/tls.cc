#include "client/wire/tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>

#include "base/check.h"
#include "base/host_names.h"

namespace tenure::client {
namespace {

// A program may exit while a client's thread is at work, so OpenSSL must not be torn down then.
// Only its first caller has a say in that.
[[maybe_unused]] const int kOpenSslStays = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

int no_password(char*, int, int, void*) { return 0; }

Owned<BIO> reader_of(const std::string& pem) {
  return {BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free_all};
}

std::vector<Owned<X509>> certificates_in(const std::string& pem) {
  std::vector<Owned<X509>> certificates;
  const Owned<BIO> reader = reader_of(pem);
  while (X509* next = PEM_read_bio_X509_AUX(reader.get(), nullptr, no_password, nullptr))
    certificates.emplace_back(next, X509_free);
  return certificates;
}

bool use_certificate(SSL_CTX* context, const Tls& tls) {
  const std::vector<Owned<X509>> chain = certificates_in(tls.certificate_pem);
  const Owned<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(reader_of(tls.key_pem).get(), nullptr, no_password, nullptr),
      EVP_PKEY_free);
  bool is_used = !chain.empty() && key && X509_check_private_key(chain[0].get(), key.get()) == 1 &&
                 SSL_CTX_use_certificate(context, chain[0].get()) == 1 &&
                 SSL_CTX_use_PrivateKey(context, key.get()) == 1;
  for (size_t link = 1; is_used && link < chain.size(); ++link)
    is_used = SSL_CTX_add1_chain_cert(context, chain[link].get()) == 1;
  return is_used;
}

}  // namespace

Result<TlsContext> make_tls_context(const Tls& tls) {
  TlsContext context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!context) return fail("OpenSSL cannot start; check its configuration file");
  constexpr unsigned char kHttp2[] = {2, 'h', '2'};
  SSL_CTX_set_alpn_protos(context.get(), kHttp2, sizeof kHttp2);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if (tls.authority_pem.empty()) SSL_CTX_set_default_verify_paths(context.get());
  const std::vector<Owned<X509>> authorities = certificates_in(tls.authority_pem);
  for (const Owned<X509>& authority : authorities)
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get());
  const bool is_sound =
      (tls.certificate_pem.empty() && tls.key_pem.empty()) || use_certificate(context.get(), tls);
  ERR_clear_error();
  if (authorities.empty() && !tls.authority_pem.empty())
    return fail("the authority's certificate is damaged, or is not in PEM: copy ca.pem again");
  if (is_sound) return context;
  return fail("give a certificate together with its own key, both in PEM and not encrypted");
}

bool is_tls_failure(std::string_view error) {
  return error.find("TLS handshake failed") != std::string_view::npos ||
         error.find("TLS read failed") != std::string_view::npos;
}

TlsSession::TlsSession(const TlsContext& context, const std::string& server_name)
    : ssl_(SSL_new(context.get()), SSL_free) {
  // With no name, OpenSSL would take any.
  TENURE_CHECK(ssl_ && !server_name.empty());
  SSL* const ssl = ssl_.get();
  SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  require_server(ssl, server_name);
  ERR_clear_error();
  SSL_connect(ssl);
}

bool TlsSession::is_established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

Result<> TlsSession::unseal(ByteView sealed, Bytes& plain) {
  BIO_write(SSL_get_rbio(ssl_.get()), sealed.data(), static_cast<int>(sealed.size()));
  const bool in_handshake = !is_established();
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;  // NOLINT(*-member-init)
  for (;;) {
    ERR_clear_error();
    const int size = SSL_read(ssl_.get(), record.data(), record.size());
    if (size <= 0 && SSL_get_error(ssl_.get(), size) == SSL_ERROR_WANT_READ) return {};
    if (size <= 0) return tl::unexpected(trouble(in_handshake));
    plain.append(record.data(), size);
  }
}

std::string TlsSession::trouble(bool in_handshake) const {
  const auto verdict = SSL_get_verify_result(ssl_.get());
  const char* reason = verdict == X509_V_OK ? ERR_reason_error_string(ERR_peek_error())
                                            : X509_verify_cert_error_string(verdict);
  ERR_clear_error();
  return fmt::format("TLS {} failed: {}", in_handshake ? "handshake" : "read",
                     reason ? reason : "the server closed the connection");
}

Bytes TlsSession::seal(ByteView plain) {
  // Memory takes any amount.
  if (!plain.empty()) SSL_write(ssl_.get(), plain.data(), static_cast<int>(plain.size()));
  BIO* const out = SSL_get_wbio(ssl_.get());
  Bytes sealed(BIO_ctrl_pending(out), '\0');
  BIO_read(out, sealed.data(), static_cast<int>(sealed.size()));
  return sealed;
}

}  // namespace tenure::client
