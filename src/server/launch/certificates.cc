#include "server/launch/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/check.h"
#include "server/config/address.h"
#include "server/config/secrets.h"

namespace tenure::server {
namespace {

constexpr int kValidDays = 3650;

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

struct Party {
  Owned<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  Owned<X509> certificate{X509_new(), X509_free};
};

using Extensions = std::initializer_list<std::pair<int, std::string>>;

void certify(Party& subject, const std::string& name, const Party& issuer, Extensions extensions) {
  X509* certificate = subject.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random_id());
  // From yesterday, for the sake of clocks that are behind.
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr);
  X509_set_pubkey(certificate, subject.key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));

  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    TENURE_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  TENURE_CHECK(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

template <typename Write, typename... Args>
std::string to_pem(Write write, Args... args) {
  const Owned<BIO> out(BIO_new(BIO_s_mem()), BIO_free_all);
  TENURE_CHECK(write(out.get(), args...) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(out.get(), &data);
  return std::string(data, size);
}

}  // namespace

Certificates issue_certificates(const std::string& pod, const std::vector<std::string>& hosts) {
  Party authority;
  certify(authority, "Tenure pod " + pod, authority,
          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
           {NID_key_usage, "critical,keyCertSign"},
           {NID_subject_key_identifier, "hash"}});
  Certificates issued{to_pem(PEM_write_bio_X509, authority.certificate.get())};
  for (const std::string& host : hosts) {
    Party leaf;
    certify(leaf, "Tenure server", authority,
            {{NID_basic_constraints, "critical,CA:FALSE"},
             {NID_key_usage, "critical,digitalSignature"},
             {NID_ext_key_usage, "serverAuth"},
             {NID_authority_key_identifier, "keyid"},
             {NID_subject_alt_name, (Address{host}.is_numeric() ? "IP:" : "DNS:") + host}});
    issued.leaves.push_back(
        {to_pem(PEM_write_bio_X509, leaf.certificate.get()),
         to_pem(PEM_write_bio_PrivateKey, leaf.key.get(), nullptr, nullptr, 0, nullptr, nullptr)});
  }
  return issued;
}

}  // namespace tenure::server
