// The library's own gRPC, against a server of gRPC's library.

#include <gmock/gmock.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <set>

#include "base/clock.h"
#include "client/methods.h"
#include "tenure.grpc.pb.h"

namespace tenure::client {
namespace {

// It has signed itself, and names only "localhost".
grpc::SslServerCredentialsOptions::PemKeyCertPair make_certificate() {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> owned(X509_new(), X509_free);
  X509* certificate = owned.get();
  X509_set_version(certificate, X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3600);
  X509_NAME* name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>("pod"), -1,
                             -1, 0);
  X509_set_issuer_name(certificate, name);
  X509_set_pubkey(certificate, key.get());
  const std::shared_ptr<X509_EXTENSION> names(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, "DNS:localhost"),
      X509_EXTENSION_free);
  X509_add_ext(certificate, names.get(), -1);
  X509_sign(certificate, key.get(), EVP_sha256());

  const std::shared_ptr<BIO> out(BIO_new(BIO_s_mem()), BIO_free_all);
  const auto take_text = [&] {
    std::string text(BIO_ctrl_pending(out.get()), '\0');
    BIO_read(out.get(), text.data(), static_cast<int>(text.size()));
    return text;
  };
  PEM_write_bio_PrivateKey(out.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  const std::string key_pem = take_text();
  PEM_write_bio_X509(out.get(), certificate);
  return {key_pem, take_text()};
}

class Wire : public testing::Test, private v1::Tenure::Service {
 protected:
  static constexpr const char* kOddWords = "100% wrong:\n\xc3\xa9";

  Wire() {
    grpc::SslServerCredentialsOptions tls;
    tls.pem_key_cert_pairs = {own};
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::SslServerCredentials(tls), &port_);
    builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
    server_ = builder.SetMaxReceiveMessageSize(64 << 20).RegisterService(this).BuildAndStart();
  }
  ~Wire() override { server_->Shutdown(); }

  std::string at(std::string_view host) const { return fmt::format("{}:{}", host, port_); }
  Reply<v1::Answers> read(std::string_view host, const Tls& tls, Unconnected unconnected,
                          const v1::ReadRequest& request = {}) const {
    return call_once({.tls = tls}, at(host), method::kRead, request,
                     {clock_now() + 5min, unconnected});
  }
  // On a starved machine, an attempt to connect may run out of time first.
  std::string refusal(std::string_view host, const Tls& tls) const {
    for (;;) {
      const auto reply = read(host, tls, Unconnected::kFail);
      if (reply) return "";
      if (!reply.error().error_message().ends_with("in time")) return reply.error().error_message();
    }
  }

  const grpc::SslServerCredentialsOptions::PemKeyCertPair own = make_certificate();

 private:
  grpc::Status Read(grpc::ServerContext*, const v1::ReadRequest* request,
                    v1::Answers* answers) override {
    if (request->early()) return {grpc::NOT_FOUND, kOddWords};
    answers->mutable_tags()->Add(request->shards().begin(), request->shards().end());
    return grpc::Status::OK;
  }

  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

TEST_F(Wire, TrustsAServerOnlyUnderItsOwnNameAndAuthority) {
  using testing::HasSubstr;
  EXPECT_TRUE(read("localhost", {own.cert_chain}, Unconnected::kWait));
  EXPECT_TRUE(read("127.0.0.1", {own.cert_chain, "localhost"}, Unconnected::kWait));
  EXPECT_THAT(refusal("127.0.0.1", {own.cert_chain}), HasSubstr("IP address mismatch"));
  EXPECT_THAT(refusal("127.0.0.1", {own.cert_chain, "other"}), HasSubstr("hostname mismatch"));
  for (const std::string& authority : {make_certificate().cert_chain, std::string()})
    EXPECT_THAT(refusal("127.0.0.1", {authority, "localhost"}), HasSubstr("handshake failed"));
}

TEST_F(Wire, CarriesMessagesThatAreLargerThanItsWindows) {
  v1::ReadRequest request;
  for (uint32_t shard = 0; shard < 1'000'000; ++shard) request.add_shards(~shard);
  const auto answers = read("localhost", {own.cert_chain}, Unconnected::kWait, request);
  ASSERT_TRUE(answers) << answers.error().error_message();
  EXPECT_TRUE(std::equal(request.shards().begin(), request.shards().end(), answers->tags().begin(),
                         answers->tags().end()));
}

TEST_F(Wire, GivesAnErrorInTheServersWords) {
  v1::ReadRequest request;
  request.set_early(true);
  const auto reply = read("localhost", {own.cert_chain}, Unconnected::kWait, request);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().error_code(), grpc::NOT_FOUND);
  EXPECT_EQ(reply.error().error_message(), kOddWords);
}

TEST_F(Wire, CallsThatAreKeptOutliveTheirChannelsOwner) {
  const std::unique_ptr<Loop> loop = Loop::open().value();
  auto channel = std::make_shared<Channel>(
      *loop, Access::from({.tls = Tls{own.cert_chain}}).value(), at("localhost"));
  std::vector<std::shared_ptr<Rpc>> calls;
  std::multiset<uint64_t> answered;
  std::multiset<uint64_t> wanted;
  for (uint32_t shard = 0; shard < 100; ++shard) {
    v1::ReadRequest request;
    request.add_shards(shard);
    const auto done = [&](const Reply<v1::Answers>& answers, Duration) {
      answered.insert(answers ? answers->tags(0) : UINT64_MAX);
    };
    auto call = channel->call(method::kRead, request, {kNever, Unconnected::kWait}, done);
    if (shard % 2 == 0) continue;
    calls.push_back(std::move(call));
    wanted.insert(shard);
  }
  channel.reset();
  loop->run_until([&] { return answered.size() >= wanted.size(); });
  EXPECT_EQ(answered, wanted);
}

}  // namespace
}  // namespace tenure::client
