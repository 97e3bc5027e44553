#include "server/api/daemon_hosts.h"

#include <gmock/gmock.h>

namespace tenure::server {
namespace {

fabric::SocketAddress address_of_caller(const std::string& host) {
  return fabric::SocketAddress::resolve({host, 40'000}, fabric::SocketAddress::Lookup::kNever)
      .value();
}

TEST(DaemonHosts, OnlyThisMachineAndThoseListedSpeakForItsStorage) {
  ServerFile server{.id = ServerId(2)};
  EXPECT_TRUE(check_daemon_host(address_of_caller("127.0.0.5"), server));
  const Result<> refused = check_daemon_host(address_of_caller("203.0.113.7"), server);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error(), testing::HasSubstr("daemon_hosts = [\"203.0.113.7\"]"));

  server.daemon_hosts = {"203.0.113.7"};
  EXPECT_TRUE(check_daemon_host(address_of_caller("203.0.113.7"), server));
  EXPECT_TRUE(check_daemon_host(address_of_caller("::ffff:203.0.113.7"), server));
  EXPECT_FALSE(check_daemon_host(address_of_caller("203.0.113.8"), server));
}

TEST(DaemonHosts, AnInterimPrimaryCallsFromItsOwnServersMachine) {
  ServerFile called{.id = ServerId(0)};
  const auto check = [&](const std::string& caller, const std::string& home) {
    return check_interim_host(address_of_caller(caller), ServerId(2), address_of_caller(home),
                              called);
  };
  EXPECT_TRUE(check("::ffff:203.0.113.7", "203.0.113.7"));
  EXPECT_TRUE(check("127.0.0.1", "127.0.0.4")) << "both servers are on this machine";
  EXPECT_FALSE(check("127.0.0.1", "203.0.113.7"));
  EXPECT_FALSE(check("203.0.113.7", "127.0.0.4"));
  EXPECT_FALSE(check("203.0.113.8", "203.0.113.7"));
  called.daemon_hosts = {"203.0.113.8"};
  EXPECT_TRUE(check("203.0.113.8", "203.0.113.7"));
}

}  // namespace
}  // namespace tenure::server
