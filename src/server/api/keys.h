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

struct Keys {
  Secrets secrets;
  // Both are null if the pod has no TLS.
  TlsContext grpc;
  TlsContext http;
  std::string client_authorities;  // In PEM. Empty: no client is asked for a certificate.
  // Of its certificate, the chain or the newest authority of clients, whichever ends first.
  std::optional<std::chrono::sys_seconds> expiry;

  // From the files that server.toml names now. They are all sound, or this says which is not.
  static Result<Keys> read(const Config& config);
};

// For any thread.
class CurrentKeys {
 public:
  explicit CurrentKeys(Keys keys) { set(std::move(keys)); }

  std::shared_ptr<const Keys> get() const;
  void set(Keys keys);

  // The files were last found unsound, so the keys are older than they are.
  std::atomic<bool> stale = false;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Keys> keys_;
};

}  // namespace tenure::server
