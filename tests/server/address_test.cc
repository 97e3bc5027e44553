#include "server/config/address.h"

#include <gmock/gmock.h>

#include "server/config/pod_file.h"
#include "server/config/secrets.h"

namespace tenure::server {
namespace {

// Why a plan with these two servers, on lines 2 and 3, is refused.
std::string refusal_of(std::string_view first, std::string_view second) {
  const Path file = testing::TempDir() + fmt::format("plan-{}.toml", random_id());
  EXPECT_TRUE(
      write_file(file, fmt::format("servers = [\n{{ address = '{}', rack = 0 }},\n"
                                   "{{ address = '{}', rack = 1 }},\n"
                                   "{{ address = 'third', rack = 2 }}]\n[pod]\nreplicas = 3\n",
                                   first, second)));
  const Result<PodFile> plan = PodFile::read_plan(file);
  std::filesystem::remove(file);
  return plan ? "" : plan.error();
}

TEST(NewAddress, OneThatCannotWorkIsRefusedWithItsLine) {
  for (const auto& [address, why] : {std::pair{"10.0.0.010", "leading zeros"},
                                     {"10.0.0.256", "0 to 255"},
                                     {"10.0.1", "four numbers"},
                                     {"10.0.0.1.", "four numbers"},
                                     {"0x0a000001", "four numbers"},
                                     {"store..example", "a dot too many"},
                                     {"0.0.0.0", "no one machine"},
                                     {"[::]", "no one machine"},
                                     {"224.0.0.1", "no one machine"},
                                     {"255.255.255.255", "no one machine"},
                                     {"[ff02::1]", "no one machine"},
                                     {"[fe80::1]", "link-local"},
                                     {"[::ffff:10.0.0.9]", "write it as one"},
                                     {"127.0.1.1", "loopback"},
                                     {"LocalHost", "loopback"}}) {
    EXPECT_THAT(refusal_of("10.0.0.9", address),
                testing::AllOf(testing::HasSubstr(":3: servers.address"), testing::HasSubstr(why)));
  }
}

TEST(NewAddress, OneMachineIsNotListedTwiceInTwoSpellings) {
  for (const auto& [first, second] : {std::pair{"Store-1", "store-1"},
                                      {"a.example", "a.example.:7103"},
                                      {"[fd00:0::1]", "[FD00::1]"},
                                      {"localhost", "127.0.0.1"}}) {
    EXPECT_THAT(refusal_of(first, second), testing::HasSubstr("overlaps server 0"));
  }
}

TEST(NewAddress, UnusualOnesThatWorkAreTaken) {
  for (const char* address : {"10.0.1.0", "10.0.0.255", "240.0.0.1", "1.rack-3.example.", "3com",
                              "ip-10-0-0-1", "a_b", "[2001:db8::1]"}) {
    EXPECT_EQ(refusal_of("10.0.0.9", address), "");
  }
}

}  // namespace
}  // namespace tenure::server
