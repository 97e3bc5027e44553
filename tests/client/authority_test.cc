#include <gmock/gmock.h>

#include "client/client.h"

namespace tenure::client {
namespace {

TEST(Authority, ADamagedOneIsRefusedBeforeAnyServerIsBlamed) {
  const auto client =
      Client::open({.servers = {"127.0.0.1:1"}, .tls = Tls{"-----BEGIN CERTIFICATE-----\nMIIB"}});
  ASSERT_FALSE(client);
  EXPECT_THAT(client.error(), testing::HasSubstr("ca.pem"));
}

}  // namespace
}  // namespace tenure::client
