// A Serve stream. It checks and carries messages: the rules of a run are in pod/serving. The Node
// hands over one response at a time. Requests are read only a little ahead of what it has taken.

#include <atomic>

#include "base/clock.h"
#include "server/api/methods.h"
#include "server/api/serve_messages.h"

namespace tenure::server {
namespace {

// A mass fault brings a small request for each dead server. If each waited for the Node to take the
// last, each would wake both threads. So this many entries may be read ahead, in all.
constexpr size_t kMostEntriesAhead = 256;
// The Node is woken after so long, though the next request has not come in whole.
constexpr Duration kLongestReadingAhead = 1ms;

class ServeStream : public Rpc::Stream {
 public:
  ServeStream(Api& api, Rpc& rpc) : api_(api), rpc_(rpc) {}

  void start() {
    rpc_.on_end(
        [this](bool) { tell_node([](pod::Node& node, pod::CallId id) { node.cancel(id); }); });
    read();
  }

  // A daemon need not wait for an answer to its `leaving`.
  void on_last_unread(std::string_view body) override {
    constexpr size_t kMostBytesOfFarewell = 64 << 10;
    v1::ServeRequest last;
    const bool is_leaving =
        (!parts_.empty() && parts_.back().leaving) ||
        (body.size() <= kMostBytesOfFarewell && parse(body, last) && last.leaving());
    if (is_leaving)
      tell_node([](pod::Node& node, pod::CallId id) { node.take(id, {.leaving = true}); });
  }

 private:
  struct Shared {
    std::optional<pod::CallId> id;  // Only the Node's thread touches it.
    // When the last empty request came, unless the Node has been told.
    std::atomic<Instant> heard = kNever;
  };

  // A function for any thread, which calls `method` on the loop's unless the call has ended.
  template <typename... Args>
  std::function<void(Args...)> on_loop(void (ServeStream::*method)(Args...)) {
    return rpc_.from_any_thread(api_.loop, std::bind_front(method, this));
  }

  template <typename Tell>
  void tell_node(Tell tell, Backend::Urgency urgency = Backend::Urgency::kNow) {
    if (!ttl_) return;
    api_.backend.for_daemon(urgency,
                            [shared = shared_, tell = std::move(tell)](pod::Node& node) mutable {
                              if (shared->id) tell(node, *shared->id);
                            });
  }

  void read() {
    rpc_.read_as<v1::ServeRequest>(
        to_parts, [this](ServeParts& parts) { on_request(parts); }, grpc::OK);
  }

  // The Node takes a request in parts, so all of it must be checked before the first.
  pod::Accepted check(const ServeParts& parts) const {
    if (parts.hello.has_value() == ttl_.has_value()) {
      return pod::invalid("the first request needs a hello, and only that");
    }
    if (parts.entries > 0 && parts.id <= last_id_) {
      return pod::invalid("a request that asks for something needs an `id` above the last, {}",
                          last_id_);
    }
    return parts.sets;
  }

  void on_request(ServeParts& parts) {
    if (parts.hello) last_id_ = parts.hello->last_id;
    if (const pod::Accepted sound = check(parts); !sound) return refuse(rpc_, sound.error());
    last_id_ = std::max(last_id_, parts.id);
    parts_.assign(std::move_iterator(parts.requests.begin()),
                  std::move_iterator(parts.requests.end()));
    has_columns_ |= parts.wants_columns;
    if (parts.hello) return open(*std::move(parts.hello));
    reminder_.cancel();
    if (parts_.empty()) say_well();
    const size_t entries = entries_ahead_ + std::max<size_t>(parts.entries, 1);
    if (parts_.size() == 1 && rpc_.unread_bytes() > 0 && entries <= kMostEntriesAhead) {
      entries_ahead_ = entries;
      pass_on_ahead();
    }
    pass_on();
  }

  void pass_on_ahead() {
    tell_node([part = std::move(parts_.front())](
                  pod::Node& node, pod::CallId id) mutable { node.take(id, std::move(part)); },
              Backend::Urgency::kInNextStep);
    parts_.clear();
    if (!waker_.is_set()) waker_.set(clock_now() + kLongestReadingAhead, [this] { wake_node(); });
  }

  void wake_node() {
    tell_node([](pod::Node&, pod::CallId) {});
  }

  void open(pod::ServeCall call) {
    ttl_ = call.ttl;
    const pod::ServeSink sink{on_loop(&ServeStream::on_news), on_loop(&ServeStream::on_ended),
                              on_loop(&ServeStream::on_more)};
    api_.backend.for_daemon(Backend::Urgency::kNow,
                            [shared = shared_, call = std::move(call), sink,
                             opened = on_loop(&ServeStream::on_opened)](pod::Node& node) {
                              const pod::Node::Accepted id = node.serve(call, sink);
                              if (!id) return sink.ended(id.error());
                              shared->id = *id;
                              opened();
                            });
  }

  void on_opened() {
    api_.daemon.note_served_run(rpc_.peer());
    pass_on();
  }

  // The Node suspects a daemon after half of its time. A request that comes well before that
  // changes nothing, so the Node is woken only if the next is missed.
  void say_well() {
    const Instant now = clock_now();
    const bool is_prompt = now - heard_ < *ttl_ * 2 / 5;
    if (is_prompt) {
      reminder_.set(now + *ttl_ / 2, [this, now] {
        tell_node([now](pod::Node& node, pod::CallId id) { node.take(id, {clock_now() - now}); });
      });
    }
    if (shared_->heard.exchange(now) != kNever && is_prompt) return;
    const auto tell = [shared = shared_, is_prompt](pod::Node& node, pod::CallId id) {
      const Instant heard = std::min(shared->heard.exchange(kNever), clock_now());
      node.take(id, {clock_now() - heard, is_prompt});
    };
    tell_node(tell, is_prompt ? Backend::Urgency::kInNextStep : Backend::Urgency::kNow);
  }

  void pass_on() {
    heard_ = clock_now();
    api_.daemon.expect_request_within(*ttl_, rpc_);
    if (parts_.empty()) return read();
    entries_ahead_ = 0;
    waker_.cancel();
    tell_node([part = std::move(parts_.front()), then = on_loop(&ServeStream::pass_on)](
                  pod::Node& node, pod::CallId id) mutable {
      node.take(id, std::move(part));
      then();
    });
    parts_.pop_front();
  }

  void on_news(pod::ServeNews news) {
    is_writing_ = true;
    has_more_ = false;
    std::string response = encode_response(news, has_columns_);
    if (!std::exchange(has_answered_, true))
      add_place(response, api_.backend.layout()->shape().first_pod(), api_.backend.config.machine);
    rpc_.write_encoded({api_.buffers.keep(std::move(response))}, [this] {
      is_writing_ = false;
      tell_node([](pod::Node& node, pod::CallId id) { node.resume(id); },
                has_more_ ? Backend::Urgency::kNow : Backend::Urgency::kInNextStep);
    });
  }

  // If the last response has been written, the Node only needs a step in which to hear of that.
  void on_more() {
    has_more_ = true;
    if (!is_writing_) wake_node();
  }

  void on_ended(std::optional<pod::Rejection> why) {
    why ? refuse(rpc_, *why) : rpc_.finish(grpc::OK);
  }

  Api& api_;
  Rpc& rpc_;
  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::optional<Duration> ttl_;  // From the hello on.
  uint64_t last_id_ = 0;
  bool has_columns_ = false;
  bool has_answered_ = false;
  bool is_writing_ = false;
  bool has_more_ = false;  // The Node has, since the last response.
  Instant heard_;
  RpcLoop::Timer reminder_{api_.loop};
  RpcLoop::Timer waker_{api_.loop};
  size_t entries_ahead_ = 0;             // Since the Node last said that it had taken a request.
  std::deque<pod::ServeRequest> parts_;  // Of the last request, that the Node has yet to be given.
};

}  // namespace

void serve_daemon(Api& api, Rpc& rpc) {
  if (refuse_foreign_daemon(api.backend, rpc)) return;
  rpc.peer().is_daemon = true;
  rpc.make_stream<ServeStream>(api).start();
}

}  // namespace tenure::server
