#include "fabric/address_book.h"

#include <condition_variable>
#include <deque>
#include <map>
#include <set>

#include "base/clock.h"
#include "base/thread.h"

namespace tenure::fabric {
namespace {

// How long a lookup stands, for a name that is in use.
constexpr Duration kAfterFailure = 1s;
constexpr Duration kAfterSuccess = 5s;
// A name that is not in use is tried until it is found, at ever longer intervals.
constexpr Duration kLongestRetryPause = 1min;
// One can take a millisecond of CPU, and a failover makes many due when there is none to spare.
constexpr Duration kBetweenLookups = 5ms;

}  // namespace

struct AddressBook::Pages : std::enable_shared_from_this<Pages> {
  using Lock = std::unique_lock<std::mutex>;
  struct Entry {
    Result<SocketAddress> address = tl::unexpected(std::string());
    Instant next_lookup = kLongAgo;  // Never: it is a number, or a lookup has been arranged.
  };

  // All but the last are called with the mutex held.
  Entry& entry_of(const std::string& host);
  bool start_clerk();  // False if no thread can be had.
  void queue_unknown();
  void look_up_now(const std::string& host, Lock& lock);
  void work_as_clerk();

  LookUp look_up;
  std::mutex mutex;
  std::map<std::string, Entry> entries;
  std::set<std::tuple<ServerId, uint64_t, std::string>> meetings;
  // One thread, the clerk, does the lookups that nobody waits for. It ends when all are found.
  std::deque<std::string> queue;
  std::condition_variable changed;
  bool has_clerk = false;
  bool closed = false;
};

AddressBook::AddressBook()
    : AddressBook([](const Endpoint& endpoint) {
        return SocketAddress::resolve(endpoint, SocketAddress::Lookup::kMayBlock);
      }) {}

AddressBook::AddressBook(LookUp look_up) : pages_(std::make_shared<Pages>()) {
  pages_->look_up = std::move(look_up);
}

AddressBook::~AddressBook() {
  const std::lock_guard lock(pages_->mutex);
  pages_->closed = true;
  pages_->changed.notify_one();
}

void AddressBook::expect(const std::string& host) {
  const std::lock_guard lock(pages_->mutex);
  if (pages_->entries.contains(host) || pages_->entry_of(host).address) return;
  pages_->queue.push_back(host);
  pages_->start_clerk();
}

void AddressBook::look_up_again(const std::string& host) {
  if (SocketAddress::resolve({host}, SocketAddress::Lookup::kNever)) return;
  const std::lock_guard lock(pages_->mutex);
  pages_->entry_of(host);
  pages_->queue.push_back(host);
  pages_->start_clerk();
}

Result<SocketAddress> AddressBook::find(const Endpoint& endpoint, Instant now) {
  const std::lock_guard lock(pages_->mutex);
  Pages::Entry& entry = pages_->entry_of(endpoint.host);
  if (now >= entry.next_lookup) {
    entry.next_lookup = kNever;
    if (entry.address) {
      if (pages_->start_clerk()) {
        pages_->queue.push_back(endpoint.host);
      } else {
        entry.next_lookup = now + kAfterFailure;
      }
    } else {
      // The clerk may be held up by some other name.
      const Result<> started = start_detached([pages = pages_, host = endpoint.host] {
        Pages::Lock lock(pages->mutex);
        pages->look_up_now(host, lock);
      });
      if (!started) entry = {tl::unexpected(started.error()), now + kAfterFailure};
    }
  }
  return entry.address.map([&](const SocketAddress& host) { return host.at_port(endpoint.port); });
}

void AddressBook::note_meeting(ServerId server, uint64_t machine, const std::string& address) {
  const std::lock_guard lock(pages_->mutex);
  pages_->meetings.emplace(server, machine, address);
}

bool AddressBook::has_met(ServerId server, uint64_t machine, const std::string& address) const {
  const std::lock_guard lock(pages_->mutex);
  return pages_->meetings.contains({server, machine, address});
}

AddressBook::Pages::Entry& AddressBook::Pages::entry_of(const std::string& host) {
  const auto [entry, is_new] = entries.try_emplace(host);
  if (!is_new) return entry->second;
  if (const auto number = SocketAddress::resolve({host}, SocketAddress::Lookup::kNever)) {
    entry->second = {number, kNever};
  }
  return entry->second;
}

bool AddressBook::Pages::start_clerk() {
  changed.notify_one();
  return has_clerk =
             has_clerk || start_detached([pages = shared_from_this()] { pages->work_as_clerk(); });
}

void AddressBook::Pages::queue_unknown() {
  for (const auto& [host, entry] : entries) {
    if (!entry.address) queue.push_back(host);
  }
}

void AddressBook::Pages::look_up_now(const std::string& host, Lock& lock) {
  lock.unlock();
  Result<SocketAddress> found = look_up({host});
  lock.lock();
  Entry& entry = entries.at(host);
  entry.next_lookup = clock_now() + (found ? kAfterSuccess : kAfterFailure);
  if (found || !entry.address) entry.address = std::move(found);
}

void AddressBook::Pages::work_as_clerk() {
  const auto is_unknown = [](const auto& page) { return !page.second.address; };
  Duration pause = kAfterFailure;
  Lock lock(mutex);
  while (!closed && (!queue.empty() || std::ranges::any_of(entries, is_unknown))) {
    if (!queue.empty()) {
      const std::string host = std::move(queue.front());
      queue.pop_front();
      look_up_now(host, lock);
      changed.wait_for(lock, kBetweenLookups, [&] { return closed; });
    } else if (!changed.wait_for(lock, pause, [&] { return closed || !queue.empty(); })) {
      queue_unknown();
      pause = std::min(pause * 2, kLongestRetryPause);
    }
  }
  has_clerk = false;
}

}  // namespace tenure::fabric
