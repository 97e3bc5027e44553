#include "lab/sim/narration.h"

#include <fmt/format.h>

#include <array>

#include "base/overloaded.h"

namespace tenure::sim {
namespace {

template <typename Enum, size_t kSize>
std::string_view look_up(const std::array<std::string_view, kSize>& names, Enum value) {
  return names.at(static_cast<size_t>(value));
}

std::string_view name(memory::Status status) {
  return look_up<memory::Status, 6>(
      {"ok", "REFUSED", "NOT ATTACHED", "NO PLACE", "DISK FAILED", "INVALID"}, status);
}

std::string access(std::string_view verb, const memory::Address& address, size_t length,
                   const std::optional<memory::Guard>& guard) {
  if (address.region > memory::Region::kLog) return {};
  const auto region = look_up<memory::Region, 3>({"buffer 0", "buffer 1", "log"}, address.region);
  return fmt::format(
      "{} s{} {} at {}, {} bytes{}", verb, address.space, region, address.offset, length,
      guard ? fmt::format(", key {}.{} #{}", guard->key.major, guard->key.minor, guard->sequence)
            : "");
}

}  // namespace

std::string_view name(Event event) {
  return look_up<Event, 12>(
      {"new ballot", "leading", "deposed", "refusing", "record posted", "record decided", "sealed",
       "torn record seen", "members changed", "memory whole", "history mended", "history lost"},
      event);
}

std::string_view name(pod::Outcome outcome) {
  return look_up<pod::Outcome, 5>({"", "decided", "undecided", "unavailable", "refused"}, outcome);
}

std::string_view name(memory::Origin origin) {
  return look_up<memory::Origin, 6>({"kept", "unwitnessed", "unsynced", "empty", "old", "damaged"},
                                    origin);
}

std::string brief(Incarnation incarnation) {
  return fmt::format("{:04x}", incarnation.value >> 48);
}

std::string describe(const memory::Verb& verb, const memory::Completion& completion) {
  const std::string what =
      std::visit(Overloaded{
                     [&](const memory::Read& read) {
                       return access("read", read.from, completion.data.size(), read.guard);
                     },
                     [](const memory::Write& write) {
                       return access("write", write.to, write.data.size(), write.guard);
                     },
                     [](const memory::Grant& grant) {
                       return fmt::format("grant s{} key {}.{}", grant.space, grant.key.major,
                                          grant.key.minor);
                     },
                     [](const memory::Attach& attach) -> std::string {
                       return attach.wanted ? "attach" : "detach";
                     },
                 },
                 verb);
  return what.empty() ? what : fmt::format("{}: {}", what, name(completion.status));
}

}  // namespace tenure::sim
