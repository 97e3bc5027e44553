// One server's part in `tenure bench --system etcd`, which starts it.

#include <absl/strings/numbers.h>

#include <fstream>
#include <thread>

#include "base/priority.h"
#include "lab/etcd/controller.h"

int main(int count, char** arguments) {
  using namespace tenure;

  ServerId self;
  std::optional<etcd::Plan> plan;
  if (count == 3 && absl::SimpleAtoi(arguments[2], &self.value)) {
    std::ifstream file(arguments[1], std::ios::binary);
    plan = decode<etcd::Plan>(Bytes(std::istreambuf_iterator<char>(file), {}));
  }
  if (!plan) {
    fmt::print(stderr,
               "usage: tenure-etcd-controller PLAN SERVER. Use `tenure bench --system etcd`.\n");
    return 2;
  }
  if (!plan->has_member(self)) etcd::beat(*plan, self);

  auto inbox = etcd::Inbox::open(*plan, self);
  if (!inbox) {
    fmt::print(stderr, "tenure-etcd-controller: {}\n", inbox.error());
    return 1;
  }
  Precedence().set(true);
  const std::jthread beater([&] { etcd::beat(*plan, self); });
  etcd::Controller(*plan, self, std::move(*inbox)).run();
}
