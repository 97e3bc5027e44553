#include "link.h"

#include <poll.h>

#include <algorithm>
#include <random>

namespace tenure::serve {
namespace {

using namespace std::chrono_literals;

constexpr int kRequestsPerTtl = 3;  // The process suspects a daemon after half of its time.
constexpr auto kLeastPause = 1ms;
constexpr auto kMostBetweenAttempts = 20ms;
constexpr auto kTimeToLeave = 1s;
constexpr auto kTimeToConnect = 5s;

}  // namespace

Link::Link(const tenure_options& options)
    : server_(options.server),
      keeps_sets_(options.keeps_sets),
      ttl_(options.ttl_ms),
      period_(std::max<Clock::duration>(Clock::duration(ttl_) / kRequestsPerTtl, kLeastPause)) {
  std::random_device device;
  nonce_ = std::uniform_int_distribution<uint64_t>(1)(device);
  Tried<Endpoint> endpoint = poller_.open().and_then([&] { return Endpoint::from(options); });
  has_ended_ = !endpoint;
  if (endpoint) {
    endpoint_ = *std::move(endpoint);
  } else {
    error_ = endpoint.error().why;
  }
  poller_.set_timer({});
}

int Link::next(tenure_event& event) try {
  // The daemon may take long over one response. Any trouble shows again when the call is read.
  if (call_ && events_.has_unread() && Clock::now() >= due_) (void)send();
  while (!has_ended_) {
    if (events_.next(event)) return 1;
    if (!exchange()) break;
  }
  poller_.set_timer(has_ended_ ? Clock::time_point() : due_);
  return has_ended_ ? -1 : 0;
} catch (const protozero::exception&) {
  hang_up({"its response is malformed", Trouble::Kind::kFinal});
  return -1;
}

Tried<> Link::dial() {
  dialed_at_ = Clock::now();
  dialed_with_ = endpoint_.token->current();
  const auto begin = [this] { return call_->begin_stream(endpoint_, "Serve"); };
  return call_.emplace(poller_.descriptor()).open(endpoint_, attempts_).and_then(begin).map([this] {
    call_->add(
        hello(server_, ttl_.count(), resume_, requests_.last_taken_id(), nonce_, keeps_sets_));
  });
}

// It reads first, since a process that has closed the connection may have said why.
bool Link::exchange() {
  if (!call_) {
    if (Clock::now() < due_) return false;
    if (const Tried<> opened = dial(); !opened) {
      hang_up(opened.error());
      return false;
    }
  }
  const Tried<bool> received = receive();
  const Tried<> sent = received ? send() : tl::unexpected(received.error());
  if (received.value_or(false)) return true;
  if (!sent) {
    hang_up(sent.error());
  } else if (is_answered_ && endpoint_.token->current() != dialed_with_) {
    // A stream shows its token only as it begins, and would end when the old one is retired.
    hang_up({"its token has changed"});
    due_ = Clock::now();
  }
  return false;
}

// What the daemon asks for waits for the first response, so an attempt that fails loses none of it.
Tried<> Link::send() {
  if (Tried<> flushed = call_->flush(); !flushed) return flushed;
  const Clock::time_point now = Clock::now();
  // Nothing is sent while a handshake is awaited, so TCP would never notice a machine that is gone.
  if (!is_answered_ && call_->has_unsent() && now > dialed_at_ + kTimeToConnect) {
    return trouble("it does not finish the handshake");
  }
  const bool asks = is_answered_ && !requests_.empty();
  const bool is_due = now >= due_;
  if (is_due) due_ = now + period_;
  if (call_->has_unsent() || !(asks || is_due)) return {};
  for (const std::string& request : asks ? requests_.take() : std::vector<std::string>(1)) {
    call_->add(request);
  }
  return call_->flush();
}

Tried<bool> Link::receive() {
  return call_->read().map([this](std::optional<std::string_view> response) {
    if (!response) return false;
    resume_ = events_.begin(*response);
    if (!std::exchange(is_answered_, true)) place_ = place_in(*response);
    error_.clear();
    return true;
  });
}

void Link::hang_up(const Trouble& trouble) {
  has_ended_ = trouble.kind == Trouble::Kind::kFinal ||
               (trouble.kind == Trouble::Kind::kRefusal && resume_.empty());
  error_ = endpoint_.address + ": " + trouble.why;
  if (!has_ended_ && resume_.empty() && !endpoint_.tls) error_ += " (a pod with TLS needs ca_file)";
  if (trouble.kind == Trouble::Kind::kRefusal) endpoint_.token->try_other();
  call_.reset();
  attempts_ += std::exchange(is_answered_, false) ? 0 : 1;
  due_ = Clock::now() + std::min<Clock::duration>(period_, kMostBetweenAttempts);
}

// If too much waits it is given up. The process then finds that it has missed some, and begins
// anew.
Requests& Link::requests_due_now() {
  if (requests_.is_overfull()) {
    requests_.take();
    if (!has_ended_) hang_up({"it takes no requests"});
  }
  poller_.set_timer({});
  return requests_;
}

uint64_t Link::change_set(uint32_t shard, uint64_t token, const tenure_set& set) {
  return requests_due_now().change_set(shard, token, set);
}

void Link::taken_over(uint32_t shard, uint64_t token) {
  requests_due_now().taken_over(shard, token);
}

void Link::out_of_sync(uint32_t server) { requests_due_now().out_of_sync(server); }

void Link::release(uint32_t shard, uint64_t token) { requests_due_now().release(shard, token); }

void Link::resign(uint32_t shard, uint64_t token) { requests_due_now().resign(shard, token); }

// The stream may have broken unnoticed. A run that has never been answered dials no more, since its
// Hello could end a newer run.
void Link::leave() {
  const Clock::time_point deadline = Clock::now() + std::min<Clock::duration>(ttl_, kTimeToLeave);
  poller_.set_timer(deadline);
  if (call_) say_farewell(deadline);
  const bool is_heard = call_ && call_->has_ended_well();
  if (!is_heard && !has_ended_ && !resume_.empty() && dial()) say_farewell(deadline);
}

// The process ends the call once it has heard.
void Link::say_farewell(Clock::time_point deadline) {
  call_->add(farewell());
  for (pollfd ready{descriptor(), POLLIN}; Clock::now() < deadline;) {
    const auto response = call_->read();
    if (!response || !call_->flush()) return;
    if (!*response) ::poll(&ready, 1, -1);
  }
}

}  // namespace tenure::serve

struct tenure_link : tenure::serve::Link {
  using Link::Link;
};

tenure_link* tenure_open(const tenure_options* options) { return new tenure_link(*options); }

int tenure_fd(const tenure_link* link) { return link->descriptor(); }

int tenure_next(tenure_link* link, tenure_event* event) { return link->next(*event); }

const char* tenure_error(const tenure_link* link) { return link->error(); }

uint64_t tenure_change_set(tenure_link* link, uint32_t shard, uint64_t token,
                           const tenure_set* set) {
  return link->change_set(shard, token, *set);
}

void tenure_taken_over(tenure_link* link, uint32_t shard, uint64_t token) {
  link->taken_over(shard, token);
}

void tenure_out_of_sync(tenure_link* link, uint32_t server) { link->out_of_sync(server); }

void tenure_release(tenure_link* link, uint32_t shard, uint64_t token) {
  link->release(shard, token);
}

void tenure_resign(tenure_link* link, uint32_t shard, uint64_t token) {
  link->resign(shard, token);
}

void tenure_close(tenure_link* link) {
  if (link != nullptr) std::unique_ptr<tenure_link>(link)->leave();
}
