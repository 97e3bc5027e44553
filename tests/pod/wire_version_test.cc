// Programs with one kWireVersion take each other's bytes on trust, so no message may change its
// form under that number. This cannot see a new meaning, or two like fields that change places.
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "consensus/salvage.h"
#include "fabric/directory.h"
#include "fabric/frame.h"
#include "ownership/table.h"
#include "pod/core/messages.h"
#include "pod/liveness/beat.h"

namespace tenure::pod {
namespace {

template <typename T>
struct Form {
  static std::string text() {
    if constexpr (requires(T value) { value.fields(); }) {
      return Form<decltype(std::declval<T&>().fields())>::text();
    } else if constexpr (std::is_same_v<T, Bytes>) {
      return "bytes ";
    } else if constexpr (std::is_same_v<T, Duration> || std::is_same_v<T, WallTime>) {
      return "time ";
    } else {
      return std::is_signed_v<T> ? "signed " : "number ";
    }
  }
};

template <typename... Parts>
std::string form_of(const std::string& kind) {
  return ((kind + "( ") + ... + Form<Parts>::text()) + ") ";
}

template <typename... Fields>
struct Form<std::tuple<Fields&...>> {
  static std::string text() { return form_of<Fields...>("struct"); }
};

template <typename... Cases>
struct Form<std::variant<Cases...>> {
  static std::string text() { return form_of<Cases...>("variant"); }
};

template <typename T>
struct Form<std::vector<T>> {
  static std::string text() { return form_of<T>("vector"); }
};

template <typename T>
struct Form<std::optional<T>> {
  static std::string text() { return form_of<T>("optional"); }
};

TEST(WireVersion, RisesWhenAMessageChangesItsForm) {
  const std::string form =
      form_of<Item, Beat, PodMap, LogPiece, consensus::Preview, consensus::Record,
              ownership::Change, ownership::Excusal, ownership::Snapshot, memory::Request,
              memory::Reply, memory::HostInfo, fabric::Introduction, fabric::Dismissal>("protocol");
  EXPECT_EQ(std::pair(int{fabric::kWireVersion}, checksum(form, 0)),
            std::pair(8, 17596310841897797673UL))
      << "Raise kWireVersion, unless no release has had this one yet. Then note both numbers here.";
}

}  // namespace
}  // namespace tenure::pod
