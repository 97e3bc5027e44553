#include "server/tls/trust.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/host_names.h"

namespace tenure::server {
namespace {

// OpenSSL's security level on Debian: no SHA-1, and no RSA key under 2,048 bits.
constexpr int kSecurityLevel = 2;
constexpr char kOutOfDate[] = "has ended, or has yet to begin, by this machine's clock";

bool is_unknown_authority(int error) {
  return error == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY ||
         error == X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE ||
         error == X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT ||
         error == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN;
}

int forgive_unknown_authority(int is_good, X509_STORE_CTX* trial) {
  return is_good != 0 || is_unknown_authority(X509_STORE_CTX_get_error(trial));
}

// Of the clients only gRPC's library has this further rule.
void ignore_subject_beside_names(X509_VERIFY_PARAM* rules, const X509* own) {
  if (X509_get_ext_by_NID(own, NID_subject_alt_name, -1) < 0) return;
  X509_VERIFY_PARAM_set_hostflags(
      rules, X509_VERIFY_PARAM_get_hostflags(rules) | X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
}

std::string explain(int error, const Judge& judge, const std::string& file) {
  if (is_unknown_authority(error)) {
    return fmt::format(
        "{} is from no authority in {}, or lacks the intermediate certificates that lead there",
        file, judge.authorities_file.string());
  }
  switch (error) {
    case X509_V_ERR_CERT_HAS_EXPIRED:
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return fmt::format("a certificate in {}, or its authority, {}", file, kOutOfDate);
    case X509_V_ERR_INVALID_PURPOSE:
      return fmt::format("{} is not for a {}", file,
                         judge.use == Judge::Use::kServer ? "server" : "client");
    case X509_V_ERR_HOSTNAME_MISMATCH:
    case X509_V_ERR_IP_ADDRESS_MISMATCH:
      return fmt::format("{} does not name {}", file, judge.host);
    default:
      return fmt::format("{} would be refused: {}", file, X509_verify_cert_error_string(error));
  }
}

bool is_current(const Certificate& certificate) {
  return X509_cmp_current_time(X509_get0_notBefore(certificate.get())) < 0 &&
         X509_cmp_current_time(X509_get0_notAfter(certificate.get())) > 0;
}

}  // namespace

Result<Certificates> Judge::verify(const Certificates& shown, const Path& file) const {
  const std::shared_ptr<X509_STORE> trusted(X509_STORE_new(), X509_STORE_free);
  const std::shared_ptr<STACK_OF(X509)> offered(
      sk_X509_new_null(), [](STACK_OF(X509) * stack) { sk_X509_free(stack); });
  const std::shared_ptr<X509_STORE_CTX> trial(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  TENURE_CHECK(trusted && offered && trial && !shown.empty());
  for (const Certificate& one : authorities) X509_STORE_add_cert(trusted.get(), one.get());
  for (const Certificate& one : shown) sk_X509_push(offered.get(), one.get());
  TENURE_CHECK(X509_STORE_CTX_init(trial.get(), trusted.get(), shown[0].get(), offered.get()) == 1);

  X509_STORE_CTX_set_default(trial.get(), use == Use::kServer ? "ssl_server" : "ssl_client");
  X509_VERIFY_PARAM* rules = X509_STORE_CTX_get0_param(trial.get());
  X509_VERIFY_PARAM_set_auth_level(rules, kSecurityLevel);
  X509_VERIFY_PARAM_set_flags(rules, X509_V_FLAG_PARTIAL_CHAIN);
  if (!host.empty()) require_host(rules, host);
  ignore_subject_beside_names(rules, shown[0].get());
  if (authorities.empty()) X509_STORE_CTX_set_verify_cb(trial.get(), forgive_unknown_authority);

  const bool is_good = X509_verify_cert(trial.get()) == 1;
  ERR_clear_error();
  if (!is_good) return tl::unexpected(explain(X509_STORE_CTX_get_error(trial.get()), *this, file));
  Certificates chain;
  const STACK_OF(X509)* links = X509_STORE_CTX_get0_chain(trial.get());
  for (int i = 0; i < sk_X509_num(links); ++i) {
    chain.emplace_back(X509_dup(sk_X509_value(links, i)), X509_free);
  }
  return chain;
}

Result<> check_authorities(const Certificates& authorities, const Path& file,
                           Judge::Use trusted_by) {
  Certificates anchors = authorities;
  if (trusted_by == Judge::Use::kClient) std::erase_if(anchors, std::not_fn(is_root));
  if (anchors.empty()) {
    return fail(
        "{} has no root certificate; give the pod's ca.pem, or add the root that signed these",
        file.string());
  }
  if (std::ranges::any_of(anchors, is_current)) return {};
  return fail("every authority in {} {}; docs/keys.md says how to make another", file.string(),
              kOutOfDate);
}

bool is_root(const Certificate& certificate) { return X509_self_signed(certificate.get(), 0) == 1; }

}  // namespace tenure::server
