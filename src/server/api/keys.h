// What decides who gets in, and what a process shows of itself. SIGHUP replaces all of it at once.
#pragma once

#include <openssl/ssl.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "server/config/server_file.h"

namespace tenure::server {

using TlsContext = std::shared_ptr<SSL_CTX>;

std::chrono::sys_seconds expiry_of(const X509* certificate);

// Whether the context has an authority with the name and the key of this certificate.
bool has_authority(const SSL_CTX* tls, const X509* certificate);

struct Keys {
  Secrets secrets;
  // Both are null if the pod has no TLS.
  TlsContext grpc;
  TlsContext http;
  std::string shown;   // Its certificate and the chain, in PEM.
  std::string digest;  // Of all that decides who gets in.
  // Of its certificate, the chain or the newest authority of clients, whichever ends first.
  std::optional<std::chrono::sys_seconds> expiry;
  // Why, when they were read, clients could not have connected by these certificates.
  Result<> usable;
  // The file has another key of the pod than `secrets`, which keeps the one that is in use.
  bool pod_key_waits = false;

  // From the files that server.toml names now. They are all sound, or this says which is not.
  // They need not be usable, since a clock may be wrong and epochs need no certificate.
  static Result<Keys> read(const Config& config, const Keys* in_use = nullptr);
  // The same for a reload, which must not shut clients out.
  static Result<Keys> read_current(const Config& config, const Keys* in_use = nullptr);
};

// For any thread.
class CurrentKeys {
 public:
  explicit CurrentKeys(Keys keys) { set(std::move(keys)); }

  std::shared_ptr<const Keys> get() const;
  void set(Keys keys);

  // The last reload found a file unsound. If that was a file of keys, these are older than it.
  std::atomic<bool> reload_failed = false;
  // By the last reload that found the files sound.
  std::vector<std::string> settings_not_in_force() const;
  void note_settings_not_in_force(std::vector<std::string> names);

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> settings_not_in_force_;
  std::shared_ptr<const Keys> keys_;
};

}  // namespace tenure::server
