#include "server/launch/certificates.h"

#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/check.h"
#include "server/config/address.h"
#include "server/config/secrets.h"
#include "server/tls/trust.h"

namespace tenure::server {
namespace {

// X.509's limit.
constexpr size_t kMaxNameBytes = 64;

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

}  // namespace

struct Authority::Party {
  PrivateKey key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  Certificate certificate{X509_new(), X509_free};
  Certificates intermediates;  // These go with all that it issues, for those who trust only a root.
};

namespace {

using Party = Authority::Party;
using Extensions = std::vector<std::pair<int, std::string>>;

void certify(Party& subject, const std::string& name, const Party& issuer, int days,
             const Extensions& extensions) {
  X509* certificate = subject.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random_id());
  // From yesterday, for the sake of clocks that are behind.
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr);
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
  // The kind of key chooses the digest.
  TENURE_CHECK(X509_sign(certificate, issuer.key.get(), nullptr) > 0);
}

Result<> write_key(const Party& party, const Path& file) {
  return write_file(file, to_pem(party.key), Readers::kOwner);
}

Result<> issue(const Party& issuer, const std::string& name, int days, Extensions extensions,
               const Path& certificate, const Path& key) {
  extensions.insert(extensions.end(), {{NID_basic_constraints, "critical,CA:FALSE"},
                                       {NID_key_usage, "critical,digitalSignature"},
                                       {NID_authority_key_identifier, "keyid"}});
  Party leaf;
  certify(leaf, name, issuer, days, extensions);
  Certificates chain = issuer.intermediates;
  chain.insert(chain.begin(), leaf.certificate);
  return write_key(leaf, key).and_then([&] { return write_file(certificate, to_pem(chain)); });
}

bool holds_clients_certificate(const Path& file) {
  const Result<Certificates> chain = read_certificates(file);
  return chain && X509_check_ca(chain->front().get()) == 0 &&
         X509_get_extended_key_usage(chain->front().get()) == XKU_SSL_CLIENT;
}

}  // namespace

Authority Authority::make() {
  const auto self = std::make_shared<Party>();
  certify(*self, fmt::format("Tenure authority {:016x}", random_id()), *self, kLongestDays,
          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
           {NID_key_usage, "critical,keyCertSign"},
           {NID_subject_key_identifier, "hash"}});
  return Authority(self);
}

bool Authority::is_in(const Path& folder) {
  std::error_code ignored;
  return std::filesystem::exists(folder / "ca.key", ignored);
}

Result<Authority> Authority::read(const Path& folder) {
  const auto key = read_key(folder / "ca.key", Passphrase::kAsk);
  if (!key) return tl::unexpected(key.error());
  const auto certificates = read_certificates(folder / "ca.pem");
  if (!certificates) return tl::unexpected(certificates.error());
  Certificates intermediates = *certificates;
  std::erase_if(intermediates, is_root);
  for (const Certificate& own : *certificates) {
    if (X509_check_private_key(own.get(), key->get()) != 1 ||
        X509_cmp_current_time(X509_get0_notAfter(own.get())) <= 0) {
      continue;
    }
    if (is_root(own)) intermediates.clear();
    return Authority(std::make_shared<Party>(Party{*key, own, intermediates}));
  }
  return fail("{} is the key of no current authority in {}; move it away if it is not in use",
              (folder / "ca.key").string(), (folder / "ca.pem").string());
}

Result<> Authority::write(const Path& folder) const {
  if (is_in(folder)) {
    return fail("{} exists; move it away first if it is to sign no more",
                (folder / "ca.key").string());
  }
  std::error_code ignored;
  const Path file = folder / "ca.pem";
  return (std::filesystem::exists(file, ignored) ? read_text(file) : "")
      .and_then([&](const std::string& others) {
        return write_file(file, to_pem(Certificates{self_->certificate}) + others);
      })
      .and_then([&] { return write_key(*self_, folder / "ca.key"); });
}

Result<> Authority::issue_to_server(const std::vector<std::string>& hosts, const Path& certificate,
                                    const Path& key, int days) const {
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) {
    names.push_back((Address{host}.is_numeric() ? "IP:" : "DNS:") + host);
  }
  return issue(*self_, "Tenure server", days,
               {{NID_ext_key_usage, "serverAuth"},
                {NID_subject_alt_name, fmt::to_string(fmt::join(names, ","))}},
               certificate, key);
}

Result<> Authority::issue_to_client(const std::string& name, const Path& certificate,
                                    const Path& key, int days) const {
  if (name.empty() || name.size() > kMaxNameBytes ||
      !std::ranges::all_of(name, [](unsigned char c) {
        return std::isalnum(c) || std::string_view("-_.@").find(c) != std::string_view::npos;
      })) {
    return fail("a client's name is 1 to {} letters, digits and any of -_.@", kMaxNameBytes);
  }
  // The files are named after the client, so they may be those of the authority or of a server.
  for (const Path& file : {certificate, key}) {
    std::error_code ignored;
    if (!std::filesystem::exists(file, ignored) || holds_clients_certificate(certificate)) continue;
    return fail("{} exists, and is not a client's; choose another name or folder, or move it away",
                file.string());
  }
  return issue(*self_, name, days, {{NID_ext_key_usage, "clientAuth"}}, certificate, key);
}

}  // namespace tenure::server
