#include "client/channel.h"

#include <grpcpp/create_channel.h>
#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>

namespace tenure::client {
namespace {

constexpr int kMaxMessageBytes = 256 << 20;

// gRPC's threads outlive the last channel, and one that has just resolved a name goes on to set up
// TLS. So OpenSSL must not be torn down at exit. Only its first caller has a say in that.
[[maybe_unused]] const int kOpenSslStays = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

grpc::ChannelArguments channel_arguments(const Options& options) {
  grpc::ChannelArguments arguments;
  // Otherwise all the clients in a program would share one connection, and wait behind each other.
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);  // It traces each connection under a global lock.
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  // gRPC's own pauses grow to two minutes. The server that just came back may be the next survivor.
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 3000);  // In truth, the time to connect.
  // A machine that loses power closes nothing, and its idle connection would look good for ever.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 15'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  // A failover changes half the pod at once, on a connection that has carried nothing so far.
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 4 << 20);
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  if (options.tls && !options.tls->server_name.empty()) {
    arguments.SetSslTargetNameOverride(options.tls->server_name);
  }
  return arguments;
}

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

Owned<BIO> reader_of(const std::string& pem) {
  return {BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free_all};
}

int no_password(char*, int, int, void*) { return 0; }

Owned<X509> first_certificate_in(const std::string& pem) {
  X509* first = PEM_read_bio_X509_AUX(reader_of(pem).get(), nullptr, no_password, nullptr);
  ERR_clear_error();
  return {first, X509_free};
}

bool has_pair_or_neither(const Tls& tls) {
  if (tls.certificate_pem.empty() && tls.key_pem.empty()) return true;
  const Owned<X509> certificate = first_certificate_in(tls.certificate_pem);
  const Owned<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(reader_of(tls.key_pem).get(), nullptr, no_password, nullptr),
      EVP_PKEY_free);
  const bool is_pair =
      certificate && key && X509_check_private_key(certificate.get(), key.get()) == 1;
  ERR_clear_error();
  return is_pair;
}

}  // namespace

Result<> check(const Options& options) {
  if (options.servers.empty()) return fail("name at least one server, as host:port");
  for (const std::string& address : options.servers) {
    if (address.find(':') == std::string::npos) {
      return fail("the server address '{}' has no port: write it as host:port", address);
    }
  }
  if (options.preferred && *options.preferred >= options.servers.size()) {
    return fail("the preferred server is number {}, but only {} are listed", *options.preferred,
                options.servers.size());
  }
  // In these two cases gRPC would say only that it has no address.
  if (options.tls && !options.tls->authority_pem.empty() &&
      !first_certificate_in(options.tls->authority_pem)) {
    return fail("the authority's certificate is damaged, or is not in PEM: copy ca.pem again");
  }
  if (options.tls && !has_pair_or_neither(*options.tls)) {
    return fail("give a certificate together with its own key, both in PEM and not encrypted");
  }
  if (!std::ranges::all_of(options.token, [](char c) { return c > ' ' && c <= '~'; })) {
    return fail("the token has a space or a character that is not ASCII: copy it again");
  }
  return {};
}

std::shared_ptr<grpc::ChannelCredentials> credentials_for(const Options& options) {
  if (!options.tls) return grpc::InsecureChannelCredentials();
  return grpc::SslCredentials({.pem_root_certs = options.tls->authority_pem,
                               .pem_private_key = options.tls->key_pem,
                               .pem_cert_chain = options.tls->certificate_pem});
}

std::shared_ptr<grpc::Channel> open_channel(
    const std::string& address, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
    const Options& options) {
  return grpc::CreateCustomChannel(address, credentials, channel_arguments(options));
}

void authorize(grpc::ClientContext& context, const Options& options, const std::string& pod_id) {
  if (!pod_id.empty()) context.AddMetadata("tenure-pod", pod_id);
  if (!options.token.empty()) context.AddMetadata("authorization", "Bearer " + options.token);
}

}  // namespace tenure::client
