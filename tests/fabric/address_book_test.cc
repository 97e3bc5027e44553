#include "fabric/address_book.h"

#include <gtest/gtest.h>

#include <condition_variable>
#include <future>
#include <map>
#include <thread>

#include "base/clock.h"

namespace tenure::fabric {
namespace {

// The book's threads may outlive a test, so they share this.
class NameServer {
 public:
  // An empty address: it does not know the name. Returns how often it has been asked for it.
  int set(const std::string& name, const std::string& address) {
    const std::lock_guard lock(mutex_);
    addresses_[name] = address;
    return lookups_[name];
  }
  Result<SocketAddress> look_up(const Endpoint& endpoint) {
    const std::lock_guard lock(mutex_);
    ++lookups_[endpoint.host];
    asked_.notify_all();
    return SocketAddress::resolve({addresses_[endpoint.host]}, SocketAddress::Lookup::kNever);
  }
  // Whether it is asked for the name that often, sooner or later.
  bool is_asked(const std::string& name, int times) {
    std::unique_lock lock(mutex_);
    return asked_.wait_for(lock, 30s, [&] { return lookups_[name] >= times; });
  }
  int lookups(const std::string& name) {
    const std::lock_guard lock(mutex_);
    return lookups_[name];
  }

 private:
  std::mutex mutex_;
  std::condition_variable asked_;
  std::map<std::string, std::string> addresses_;
  std::map<std::string, int> lookups_;
};

std::string text_of(const Result<SocketAddress>& address) { return address ? address->text() : ""; }

bool comes_to_find(AddressBook& book, const Endpoint& endpoint, std::string_view address) {
  for (const Instant give_up = clock_now() + 30s; clock_now() < give_up;
       std::this_thread::yield()) {
    if (text_of(book.find(endpoint, clock_now())) == address) return true;
  }
  return false;
}

class AddressBookTest : public testing::Test {
 protected:
  // Names are taken in turn, so those before a new one are done once it is asked for.
  void finish_lookups() {
    const std::string name = fmt::format("marker-{}", ++markers);
    names->set(name, "10.0.0.99");
    book.expect(name);
    ASSERT_TRUE(names->is_asked(name, 1));
  }

  std::shared_ptr<NameServer> names = std::make_shared<NameServer>();
  AddressBook book{[names = names](const Endpoint& endpoint) { return names->look_up(endpoint); }};
  int markers = 0;
};

TEST_F(AddressBookTest, HasAnExpectedNameAtItsFirstUseAndForEveryPort) {
  names->set("a", "10.0.0.1");
  book.expect("a");
  book.expect("a");
  finish_lookups();
  EXPECT_EQ(names->lookups("a"), 1);
  EXPECT_EQ(text_of(book.find({"a", 7100}, clock_now())), "10.0.0.1:7100");
  EXPECT_EQ(text_of(book.find({"a", 7101}, clock_now())), "10.0.0.1:7101");
}

TEST_F(AddressBookTest, LooksUpNoNumber) {
  book.expect("10.0.0.1");
  EXPECT_EQ(text_of(book.find({"10.0.0.1", 1}, clock_now() + 1h)), "10.0.0.1:1");
  EXPECT_EQ(text_of(book.find({"::1", 2}, clock_now() + 1h)), "[::1]:2");
  finish_lookups();
  EXPECT_EQ(names->lookups("10.0.0.1") + names->lookups("::1"), 0);
}

TEST_F(AddressBookTest, KeepsAnAddressWhileItsNameFailsAndFollowsItWhenItMoves) {
  names->set("a", "10.0.0.1");
  ASSERT_TRUE(comes_to_find(book, {"a", 1}, "10.0.0.1:1"));
  for (const char* next : {"", "10.0.0.2"}) {
    names->set("a", next);
    EXPECT_EQ(text_of(book.find({"a", 1}, clock_now() + 1h)), "10.0.0.1:1");
    finish_lookups();
  }
  EXPECT_EQ(text_of(book.find({"a", 1}, clock_now())), "10.0.0.2:1");
}

TEST_F(AddressBookTest, FollowsANameThatIsNotInUseOnceItIsToldThatItMayHaveMoved) {
  names->set("a", "10.0.0.1");
  book.expect("a");
  finish_lookups();
  names->set("a", "10.0.0.2");
  book.look_up_again("a");
  book.look_up_again("10.0.0.3");
  finish_lookups();
  EXPECT_EQ(text_of(book.find({"a", 1}, clock_now())), "10.0.0.2:1");
  EXPECT_EQ(names->lookups("10.0.0.3"), 0);
}

TEST_F(AddressBookTest, TriesAnUnknownNameAgainBeforeItIsUsed) {
  book.expect("a");
  finish_lookups();
  const int failures = names->set("a", "10.0.0.1");
  ASSERT_TRUE(names->is_asked("a", failures + 1));
  finish_lookups();
  EXPECT_EQ(text_of(book.find({"a", 1}, clock_now())), "10.0.0.1:1");
}

TEST_F(AddressBookTest, SaysWhyANameHasNoAddress) {
  book.expect("a");
  finish_lookups();
  EXPECT_NE(book.find({"a", 1}, clock_now()).error(), "");
}

TEST_F(AddressBookTest, ANameThatIsNeededDoesNotWaitBehindOneThatHangs) {
  std::promise<void> release;
  AddressBook slow([names = names, released = release.get_future().share()](const Endpoint& any) {
    if (any.host == "hangs") released.wait();
    return names->look_up(any);
  });
  names->set("a", "10.0.0.1");
  slow.expect("hangs");
  slow.expect("a");
  EXPECT_TRUE(comes_to_find(slow, {"a", 1}, "10.0.0.1:1"));
  release.set_value();
}

}  // namespace
}  // namespace tenure::fabric
