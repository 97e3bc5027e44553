// Usage: TENURE_TOKEN=... [TENURE_CA_FILE=ca.pem] who-owns SHARD HOST:PORT...
#include <tenure/client.h>
#include <tenure/primaries.h>

#include <charconv>
#include <cstdlib>
#include <fstream>
#include <iostream>

using namespace std::chrono_literals;

int complain(const std::string& message) {
  std::cerr << "who-owns: " << message << "\n";
  return 1;
}

int main(int argc, char** argv) {
  if (argc < 3) return complain("give a shard, and then the addresses of the pod's servers");
  uint32_t shard = 0;
  const std::string_view text = argv[1];
  const auto [end, error] = std::from_chars(text.begin(), text.end(), shard);
  if (error != std::errc() || end != text.end()) return complain("a shard is a number, such as 7");
  tenure::client::Options options{.servers = {argv + 2, argv + argc}};
  if (const char* token = std::getenv("TENURE_TOKEN")) options.token = token;
  if (const char* file = std::getenv("TENURE_CA_FILE")) {
    std::ifstream pem(file);
    if (!std::getline(pem, options.tls.emplace().authority_pem, '\0')) {
      return complain(std::string("cannot read ") + file);
    }
  }
  const auto client = tenure::client::Client::open(options);
  if (!client) return complain(client.error());

  const auto table = tenure::client::Primaries::follow(**client);
  if (!table) return complain(table.error().error_message());
  if (const auto full = (*table)->wait_for(1, 30s); !full) {
    return complain(full.error().error_message());
  }

  // From here on, each question is answered from memory.
  const auto owner = (*table)->owner(shard);
  if (!owner) return complain(owner.error().error_message());
  std::cout << "server " << owner->primary << " in epoch " << owner->epoch << "\n";
}
