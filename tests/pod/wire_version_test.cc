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
              ownership::Change, ownership::Excusal, ownership::Snapshot>("protocol");
  EXPECT_EQ(std::pair(int{fabric::kWireVersion}, checksum(form, 0)),
            std::pair(9, 14172302451804403216UL))
      << "Raise kWireVersion, unless no release has had this one yet. Then note both numbers here.";
}

// Of the fields that the struct had when the hosts' protocol began.
template <typename T>
std::string first_form_of() {
  using Fields = decltype(std::declval<T&>().fields());
  return []<size_t... kAt>(std::index_sequence<kAt...>) {
    return form_of<std::remove_reference_t<std::tuple_element_t<kAt, Fields>>...>("struct");
  }
  (std::make_index_sequence<T::kFirstFields>());
}

TEST(HostProtocol, OnlyGainsFields) {
  const std::string form = first_form_of<memory::Request>() + first_form_of<memory::Reply>() +
                           first_form_of<memory::HostInfo>() +
                           first_form_of<fabric::Introduction>() +
                           first_form_of<fabric::Dismissal>();
  EXPECT_EQ(std::pair(int{fabric::kHostProtocol}, checksum(form, 0)),
            std::pair(1001, 14925543139385941087UL))
      << "Hosts of other releases could not read this. Add a field at the end instead.";
}

TEST(HostProtocol, PassesOverTheFieldsOfALaterRelease) {
  const memory::Request request{{{memory::OpId(7), memory::Attach{}}}, memory::Lane::kBoard};
  const auto read = decode_known_fields<memory::Request>(encode(request) + encode(Bytes("later")));
  ASSERT_TRUE(read);
  EXPECT_EQ(encode(*read), encode(request));
}

}  // namespace
}  // namespace tenure::pod
