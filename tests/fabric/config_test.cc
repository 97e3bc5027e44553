#include "fabric/config.h"

#include <gmock/gmock.h>

namespace tenure::fabric {
namespace {

TEST(Endpoint, IsANameOrAnAddressWithAPort) {
  for (const char* text : {"rack3-s7.example:7100", "10.0.0.1:1", "[::1]:65535"}) {
    EXPECT_EQ(Endpoint::parse(text).value().text(), text);
  }
  for (const char* text : {"", "host", "host:", ":1", "host:0", "host:65536", "host:1x", "::1:5"}) {
    EXPECT_FALSE(Endpoint::parse(text)) << text;
  }
}

}  // namespace
}  // namespace tenure::fabric
