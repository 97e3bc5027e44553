#include "client/wire/connection.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>

#include "base/check.h"
#include "base/clock.h"
#include "client/wire/channel.h"

namespace tenure::client {
namespace {

// A failover changes half the pod at once, on a connection that has carried nothing so far.
constexpr int32_t kStreamWindow = 4 << 20;
constexpr int32_t kConnectionWindow = 64 << 20;
constexpr size_t kBytesSentAtOnce = 64 << 10;
// The header has at most 8 digits.
constexpr int64_t kLongestTimeoutMs = 99'999'999;

std::string_view text_of(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nghttp2 copies what it is given.
nghttp2_nv header(std::string_view name, std::string_view value, uint8_t flags = 0) {
  const auto bytes_of = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes_of(name), bytes_of(value), name.size(), value.size(), flags};
}

}  // namespace

// These only take notes, since a listener may do anything to the connection.
struct Connection::Callbacks {
  static Connection& self(void* user) { return *static_cast<Connection*>(user); }

  static Rpc* stir(void* user, int32_t stream) {
    Rpc* rpc = self(user).find(stream);
    if (rpc) self(user).stirred_.push_back(rpc->weak_from_this());
    return rpc;
  }

  static int on_header(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                       size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                       void* user) {
    if (Rpc* rpc = self(user).find(frame->hd.stream_id))
      rpc->take_header(text_of(name, name_size), text_of(value, value_size));
    return 0;
  }

  static int on_data(nghttp2_session*, uint8_t, int32_t stream, const uint8_t* bytes, size_t size,
                     void* user) {
    if (Rpc* rpc = stir(user, stream)) rpc->incoming_.append(text_of(bytes, size));
    return 0;
  }

  static int on_frame(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    const uint8_t type = frame->hd.type;
    self(user).is_greeted_ |= type == NGHTTP2_SETTINGS;
    self(user).is_dismissed_ |= type == NGHTTP2_GOAWAY;
    const bool is_last = (type == NGHTTP2_HEADERS || type == NGHTTP2_DATA) &&
                         (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
    if (Rpc* rpc = is_last ? stir(user, frame->hd.stream_id) : nullptr) rpc->take_last_frame();
    return 0;
  }

  static int on_close(nghttp2_session*, int32_t stream, uint32_t code, void* user) {
    if (Rpc* rpc = stir(user, stream)) rpc->take_reset(code);
    self(user).calls_.erase(stream);
    return 0;
  }

  static ssize_t give_data(nghttp2_session*, int32_t stream, uint8_t* room, size_t size,
                           uint32_t* flags, nghttp2_data_source*, void* user) {
    Rpc* rpc = self(user).find(stream);
    if (!rpc) return NGHTTP2_ERR_DEFERRED;
    const size_t given = rpc->outgoing_.copy(reinterpret_cast<char*>(room), size, rpc->sent_);
    rpc->sent_ += given;
    if (rpc->sent_ == rpc->outgoing_.size()) {
      Bytes().swap(rpc->outgoing_);
      rpc->sent_ = 0;
      if (rpc->has_written_all_) *flags |= NGHTTP2_DATA_FLAG_EOF;
    }
    return given > 0 || rpc->has_written_all_ ? static_cast<ssize_t>(given)
                                              : ssize_t{NGHTTP2_ERR_DEFERRED};
  }

  static nghttp2_session* open(Connection& user) {
    nghttp2_session_callbacks* callbacks = nullptr;
    TENURE_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, on_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
    nghttp2_session* session = nullptr;
    TENURE_CHECK(nghttp2_session_client_new(&session, callbacks, &user) == 0);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

Connection::Connection(Loop& loop, Channel& channel, std::optional<TlsSession> tls)
    : channel_(&channel),
      socket_(loop, std::move(tls), [this] { on_ready(); }),
      sender_(loop, [this] { send(); }),
      session_(Callbacks::open(*this)) {
  const nghttp2_settings_entry settings[] = {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
                                             {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindow}};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings, std::size(settings));
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindow);
}

Connection::~Connection() { nghttp2_session_del(session_); }

Rpc* Connection::find(int32_t stream) const {
  const auto found = calls_.find(stream);
  return found == calls_.end() ? nullptr : found->second;
}

void Connection::on_ready() {
  const std::shared_ptr<Connection> alive = shared_from_this();
  Bytes bytes;
  Result<> sound = socket_.receive(bytes);
  const bool was_greeted = is_greeted_;
  const ssize_t taken = nghttp2_session_mem_recv(
      session_, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  if (taken < 0) sound = fail("HTTP/2 failed: {}", nghttp2_strerror(static_cast<int>(taken)));
  if (channel_ && is_greeted_ && !was_greeted) channel_->on_greeted();
  if (!sound) close(sound.error());
  if (channel_ && is_dismissed_) channel_->on_lost("the server closed the connection");
  socket_.send({});
  send_soon();
  for (const std::weak_ptr<Rpc>& stirred : std::exchange(stirred_, {})) {
    if (const std::shared_ptr<Rpc> rpc = stirred.lock()) rpc->deliver();
  }
}

void Connection::send() {
  const std::shared_ptr<Connection> alive = shared_from_this();
  if (!socket_.has_room()) return;
  Bytes frames;
  // Each frame lets one more call in, so that none waits for the whole of a large one.
  while (frames.size() < kBytesSentAtOnce) {
    const bool has_opened = open_next_stream();
    const uint8_t* frame = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_, &frame);
    if (size < 0) return close(nghttp2_strerror(static_cast<int>(size)));
    if (size == 0 && !has_opened) break;
    if (size > 0) frames.append(text_of(frame, size));
  }
  socket_.send(frames);
  if (frames.size() >= kBytesSentAtOnce) {
    send_soon();
  } else if (nghttp2_session_want_read(session_) == 0) {
    close(is_greeted_ ? "the connection has ended" : "it does not speak HTTP/2");
  }
}

bool Connection::open_next_stream() {
  if (!channel_ || !is_greeted_ || channel_->queue_.empty() ||
      calls_.size() >=
          nghttp2_session_get_remote_settings(session_, NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS)) {
    return false;
  }
  Rpc& rpc = *channel_->queue_.begin()->second;
  const Access& access = channel_->access_;
  std::vector headers{
      header(":method", "POST"),
      header(":scheme", access.tls ? "https" : "http"),
      header(":path", rpc.path_),
      header(":authority", access.server_name.empty() ? channel_->address_ : access.server_name),
      header("content-type", "application/grpc"),
      header("te", "trailers")};
  const std::string token = access.token ? access.token->current() : "";
  const std::string bearer = "Bearer " + token;
  if (!token.empty()) headers.push_back(header("authorization", bearer));
  if (!rpc.terms_.pod_id.empty()) headers.push_back(header("tenure-pod", rpc.terms_.pod_id));
  std::string timeout;
  if (rpc.terms_.deadline != kNever) {
    const auto left =
        std::chrono::ceil<std::chrono::milliseconds>(rpc.terms_.deadline - clock_now());
    timeout = fmt::format("{}m", std::clamp<int64_t>(left.count(), 1, kLongestTimeoutMs));
    headers.push_back(header("grpc-timeout", timeout, NGHTTP2_NV_FLAG_NO_INDEX));
  }
  const nghttp2_data_provider body{.read_callback = Callbacks::give_data};
  const int32_t stream =
      nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &body, nullptr);
  if (stream < 0) {
    // Its streams have run out of numbers.
    channel_->on_lost(nghttp2_strerror(stream));
    return false;
  }
  channel_->queue_.erase(rpc.number_);
  calls_[stream] = &rpc;
  rpc.stream_ = stream;
  rpc.connection_ = shared_from_this();
  return true;
}

void Connection::resume(const Rpc& rpc) {
  nghttp2_session_resume_data(session_, rpc.stream_);
  send_soon();
}

void Connection::forget(const Rpc& rpc) {
  if (calls_.erase(rpc.stream_) == 0) return;
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, rpc.stream_, NGHTTP2_CANCEL);
  send_soon();
}

void Connection::close(const std::string& why) {
  socket_.close();
  if (channel_) channel_->on_lost(why);
  for (const auto& [stream, rpc] : std::exchange(calls_, {}))
    rpc->fail_soon({grpc::UNAVAILABLE, why});
}

}  // namespace tenure::client
