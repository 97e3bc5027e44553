#include "server/tls/pem.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>

#include "base/check.h"

namespace tenure::server {
namespace {

using Stream = std::unique_ptr<BIO, decltype(&BIO_free_all)>;

constexpr char kCopyAgain[] =
    "copy it again whole, with no indent, and with LF or CRLF after each line";

Stream stream_of(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all};
}

std::string written_by(auto write) {
  const Stream out(BIO_new(BIO_s_mem()), BIO_free_all);
  TENURE_CHECK(write(out.get()) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(out.get(), &data);
  return std::string(data, size);
}

// By default OpenSSL would wait for someone at a terminal.
int give_no_password(char*, int, int, void*) { return -1; }

size_t lines_with(const std::string& text, const char* mark) {
  size_t count = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    count += !absl::StartsWith(line, "#") && absl::StrContains(line, mark);
  }
  return count;
}

}  // namespace

Result<Certificates> read_certificates(const Path& file) {
  const Result<std::string> bytes = read_file(file);
  if (!bytes) return tl::unexpected(bytes.error());
  const Result<std::string> text = as_text(*bytes, file);
  if (!text) return fail("{}, in PEM", text.error());

  Certificates found;
  const Stream rest = stream_of(*text);
  while (X509* next = PEM_read_bio_X509_AUX(rest.get(), nullptr, give_no_password, nullptr)) {
    found.emplace_back(next, X509_free);
  }
  ERR_clear_error();
  // OpenSSL skips in silence a certificate whose first line it does not recognise.
  if (found.size() <
      std::max(lines_with(*text, "BEGIN CERTIFICATE-"), lines_with(*text, "END CERTIFICATE-"))) {
    return fail("a certificate in {} is damaged; {}", file.string(), kCopyAgain);
  }
  if (found.empty()) return fail("{} holds no certificate in PEM", file.string());
  return found;
}

Result<PrivateKey> read_key(const Path& file, Passphrase passphrase) {
  const Result<std::string> text = read_text(file, Readers::kOwner);
  if (!text) return tl::unexpected(text.error());
  pem_password_cb* const ask = passphrase == Passphrase::kAsk ? nullptr : give_no_password;
  PrivateKey key(PEM_read_bio_PrivateKey(stream_of(*text).get(), nullptr, ask, nullptr),
                 EVP_PKEY_free);
  ERR_clear_error();
  if (key) return key;
  if (absl::StrContains(*text, "ENCRYPTED")) {
    return fail("{} is encrypted; `openssl pkey` writes it without its passphrase", file.string());
  }
  return fail("{} holds no sound private key in PEM; {}", file.string(), kCopyAgain);
}

Result<Credentials> Credentials::read(const Path& certificate, const Path& key) {
  Result<Certificates> chain = read_certificates(certificate);
  if (!chain) return tl::unexpected(chain.error());
  Result<PrivateKey> own = read_key(key);
  if (!own) return tl::unexpected(own.error());
  const bool is_pair = X509_check_private_key(chain->front().get(), own->get()) == 1;
  ERR_clear_error();
  if (is_pair) return Credentials{*std::move(chain), *std::move(own)};
  return fail(
      "{} is not the key of the first certificate in {}; give its own key, and put any authorities "
      "last",
      key.string(), certificate.string());
}

std::string to_pem(const Certificates& certificates) {
  std::string text;
  for (const Certificate& one : certificates) {
    text += written_by([&](BIO* out) { return PEM_write_bio_X509(out, one.get()); });
  }
  return text;
}

std::string to_pem(const PrivateKey& key) {
  return written_by([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace tenure::server
