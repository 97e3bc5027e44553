#include "server/api/http2_session.h"

#include <nghttp2/nghttp2.h>

#include <bit>

#include "base/check.h"
#include "base/clock.h"

namespace tenure::server {
namespace {

// Fixed windows, in place of probing each connection with pings. Buffers bounds what they let in.
constexpr int32_t kStreamWindow = 1 << 20;
constexpr int32_t kConnectionWindow = 16 << 20;
// Many times what a visit takes. gRPC sends SETTINGS only as it learns how wide its link is.
constexpr Duration kSweepTimePerStream = 1us;
constexpr Duration kSweepCredit = 500ms;

std::string_view text_of(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nghttp2 copies what it is given.
nghttp2_nv field(std::string_view name, std::string_view value) {
  const auto bytes_of = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes_of(name), bytes_of(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

bool is_last(const nghttp2_frame& frame) {
  return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
         (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
}

}  // namespace

// These only note what has happened. A stream that is reset as soon as it opens reaches no handler.
struct Http2Session::Callbacks {
  static Http2Session& self(void* user) { return *static_cast<Http2Session*>(user); }

  static int on_begin_headers(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    if (frame->headers.cat != NGHTTP2_HCAT_REQUEST) return 0;
    const int32_t stream = frame->hd.stream_id;
    self(user).calls_[stream] =
        std::make_shared<Rpc>(self(user), self(user).loop_, self(user).buffers_, stream);
    self(user).most_calls_ = std::max(self(user).most_calls_, self(user).calls_.size());
    ++self(user).fruitless_calls_;
    return 0;
  }

  static int on_header(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                       size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                       void* user) {
    Rpc* rpc = self(user).find(frame->hd.stream_id);
    const bool fits =
        rpc == nullptr || rpc->take_header(text_of(name, name_size), text_of(value, value_size));
    return fits ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
  }

  static int on_data(nghttp2_session*, uint8_t, int32_t stream, const uint8_t* bytes, size_t size,
                     void* user) {
    if (Rpc* rpc = self(user).find(stream)) rpc->take_data(text_of(bytes, size));
    return 0;
  }

  static int on_frame(nghttp2_session* session, const nghttp2_frame* frame, void* user) {
    self(user).greeted_ = true;
    if (frame->hd.type == NGHTTP2_SETTINGS || frame->hd.type == NGHTTP2_GOAWAY) {
      return self(user).pay_for_sweep() ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
    }
    if (frame->hd.type == NGHTTP2_HEADERS) {
      // Streams take turns, or a short answer would wait for the whole of an earlier long one.
      const nghttp2_extpri in_turns{.urgency = NGHTTP2_EXTPRI_DEFAULT_URGENCY, .inc = 1};
      nghttp2_session_change_extpri_stream_priority(session, frame->hd.stream_id, &in_turns,
                                                    /*ignore_client_signal=*/1);
    }
    Rpc* rpc = self(user).find(frame->hd.stream_id);
    if (rpc == nullptr || (frame->hd.type != NGHTTP2_HEADERS && !is_last(*frame))) return 0;
    rpc->requests_over_ |= is_last(*frame);
    rpc->stir();
    return 0;
  }

  static int on_frame_sent(nghttp2_session* session, const nghttp2_frame* frame, void* user) {
    Rpc* rpc = is_last(*frame) ? self(user).find(frame->hd.stream_id) : nullptr;
    if (rpc == nullptr) return 0;
    rpc->status_sent_ = true;
    if (rpc->code_ == grpc::OK) --self(user).fruitless_calls_;
    if (rpc->requests_over_) return 0;
    return nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, rpc->stream_, NGHTTP2_NO_ERROR);
  }

  static int on_close(nghttp2_session*, int32_t stream, uint32_t, void* user) {
    const auto node = self(user).calls_.extract(stream);
    if (!node) return 0;
    self(user).put_off_.erase(stream);
    node.mapped()->closed_ = true;
    node.mapped()->stir();
    return 0;
  }

  static ssize_t give_data(nghttp2_session* session, int32_t stream, uint8_t* room, size_t size,
                           uint32_t* flags, nghttp2_data_source*, void* user) {
    Rpc* rpc = self(user).find(stream);
    if (rpc == nullptr) return NGHTTP2_ERR_DEFERRED;
    const auto given = static_cast<ssize_t>(rpc->give_data({room, size}));
    if (!rpc->finished_ || !rpc->outgoing_.empty())
      return given > 0 ? given : ssize_t{NGHTTP2_ERR_DEFERRED};
    *flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
    const auto trailers = rpc->trailers();
    std::vector<nghttp2_nv> fields;
    for (const auto& [name, value] : trailers) fields.push_back(field(name, value));
    const int error = nghttp2_submit_trailer(session, stream, fields.data(), fields.size());
    return error == 0 ? given : ssize_t{NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE};
  }

  static nghttp2_session* open(Http2Session& user) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* options = nullptr;
    TENURE_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0 &&
                 nghttp2_option_new(&options) == 0);
    nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, on_begin_headers);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, on_frame);
    nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, on_frame_sent);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
    nghttp2_option_set_no_closed_streams(options, 1);
    // By default 1,000 resets end a connection, and its watches with it. But clients cancel calls
    // by the thousand when a pod is slow, and here a reset stream holds nothing that is not
    // counted.
    nghttp2_option_set_stream_reset_rate_limit(options, UINT32_MAX, UINT32_MAX);
    nghttp2_session* session = nullptr;
    TENURE_CHECK(nghttp2_session_server_new2(&session, callbacks, &user, options) == 0);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

Http2Session::Http2Session(Owner& owner, RpcLoop& loop, Buffers& buffers)
    : owner_(owner), loop_(loop), buffers_(buffers), session_(Callbacks::open(*this)) {
  const nghttp2_settings_entry settings[] = {
      {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxStreams},
      {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindow},
      // gRPC has no use for their tree, which a client can make as deep as it has streams.
      {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1},
      {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kMaxHeaderBytes}};
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings, std::size(settings));
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kConnectionWindow);
}

Http2Session::~Http2Session() {
  for (const auto& [stream, rpc] : std::exchange(calls_, {})) rpc->end();
  for (const auto& rpc : std::exchange(stirred_, {})) rpc->end();
  nghttp2_session_del(session_);
}

Rpc* Http2Session::find(int32_t stream) const {
  const auto found = calls_.find(stream);
  return found == calls_.end() ? nullptr : found->second.get();
}

bool Http2Session::pay_for_sweep() {
  const Instant now = clock_now();
  sweeps_paid_until_ = std::max(sweeps_paid_until_, now) + most_calls_ * kSweepTimePerStream;
  return sweeps_paid_until_ - now <= kSweepCredit;
}

bool Http2Session::receive(std::string_view bytes) {
  return idle_frames_.filter(bytes, [&](std::string_view part) {
    return nghttp2_session_mem_recv(session_, reinterpret_cast<const uint8_t*>(part.data()),
                                    part.size()) >= 0;
  });
}

void Http2Session::run_calls(const Rpc::Handler& handler) {
  buffers_.shed();
  for (const auto& rpc : std::exchange(stirred_, {})) {
    if (rpc->session_ != nullptr) rpc->take_turn(handler);
    buffers_.shed();
  }
}

void Http2Session::put_off(Rpc& rpc) {
  put_off_.insert(rpc.stream_);
  owner_.on_put_off();
}

void Http2Session::parse_next() {
  if (put_off_.empty()) return;
  Rpc* const next = find(put_off_.extract(put_off_.begin()).value());
  if (!put_off_.empty()) owner_.on_put_off();
  if (next != nullptr && !next->finished()) next->shared_from_this()->parse_here();
}

bool Http2Session::send(std::string& out, size_t most) {
  while (out.size() < most) {
    const uint8_t* bytes = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_, &bytes);
    if (size <= 0) return size == 0;
    out.append(text_of(bytes, size));
  }
  return true;
}

bool Http2Session::is_over() const {
  return nghttp2_session_want_read(session_) == 0 && nghttp2_session_want_write(session_) == 0;
}

size_t Http2Session::queued_frames() const {
  return nghttp2_session_get_outbound_queue_size(session_);
}

size_t Http2Session::waiting_bytes() const {
  size_t bytes = 0;
  for (const auto& [stream, rpc] : calls_) {
    bytes += rpc->incoming_.size();
    for (const Buffers::Piece& piece : rpc->outgoing_) bytes += piece->size();
  }
  return bytes;
}

void Http2Session::say_goodbye() {
  nghttp2_submit_goaway(session_, NGHTTP2_FLAG_NONE,
                        nghttp2_session_get_last_proc_stream_id(session_), NGHTTP2_NO_ERROR,
                        nullptr, 0);
}

void Http2Session::respond(Rpc& rpc) {
  if (rpc.closed_) return;
  owner_.on_work();
  if (std::exchange(rpc.responding_, true)) {
    nghttp2_session_resume_data(session_, rpc.stream_);
    return;
  }
  std::vector<nghttp2_nv> fields = {field(":status", rpc.is_grpc_ ? "200" : "415"),
                                    field("content-type", "application/grpc"),
                                    field("grpc-accept-encoding", "identity")};
  const nghttp2_data_provider provider{.read_callback = Callbacks::give_data};
  const bool only_status = rpc.finished_ && rpc.outgoing_.empty();
  const auto trailers = only_status ? rpc.trailers() : decltype(rpc.trailers())();
  for (const auto& [name, value] : trailers) fields.push_back(field(name, value));
  nghttp2_submit_response(session_, rpc.stream_, fields.data(), fields.size(),
                          only_status ? nullptr : &provider);
}

void Http2Session::reset(Rpc& rpc, uint32_t code) {
  if (calls_.erase(rpc.stream_) == 0) return;
  put_off_.erase(rpc.stream_);
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, rpc.stream_, code);
  owner_.on_work();
}

void Http2Session::stir(std::shared_ptr<Rpc> rpc) {
  stirred_.push_back(std::move(rpc));
  owner_.on_work();
}

}  // namespace tenure::server
