// gRPC over HTTP/2, as in doc/PROTOCOL-HTTP2.md of gRPC's sources.

#include "grpc_call.h"

#include <arpa/inet.h>

#include <charconv>
#include <cstring>
#include <vector>

namespace tenure::serve {
namespace {

// Each message follows a flag that says whether it is compressed, and its length.
constexpr size_t kPrefixBytes = 5;
constexpr size_t kMostResponseBytes = 4 << 20;
// Room for the next few responses, while the daemon works through one.
constexpr int32_t kWindowBytes = 256 << 10;

// Status codes.
constexpr std::string_view kInvalidArgument = "3";
constexpr std::string_view kPermissionDenied = "7";
constexpr std::string_view kUnimplemented = "12";
constexpr std::string_view kUnauthenticated = "16";

std::string_view text_of(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

uint8_t* bytes_of(std::string_view text) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
}

nghttp2_nv field(std::string_view name, std::string_view value) {
  return {bytes_of(name), bytes_of(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

std::string percent_decoded(std::string_view text) {
  std::string plain;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool is_escape =
        text[0] == '%' && text.size() >= 3 &&
        std::from_chars(&text[1], text.data() + 3, byte, 16).ptr == text.data() + 3;
    plain += is_escape ? static_cast<char>(byte) : text[0];
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return plain;
}

}  // namespace

struct GrpcCall::Callbacks {
  static GrpcCall& self(void* user) { return *static_cast<GrpcCall*>(user); }

  static int on_header(nghttp2_session*, const nghttp2_frame*, const uint8_t* name,
                       size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                       void* user) {
    const std::string_view text = text_of(value, value_size);
    if (text_of(name, name_size) == ":status") self(user).http_status_ = text;
    if (text_of(name, name_size) == "content-type") self(user).content_type_ = text;
    if (text_of(name, name_size) == "grpc-status") self(user).status_ = text;
    if (text_of(name, name_size) == "grpc-message") self(user).message_ = percent_decoded(text);
    return 0;
  }

  static int on_data(nghttp2_session*, uint8_t, int32_t, const uint8_t* bytes, size_t size,
                     void* user) {
    if (self(user).is_grpc()) self(user).responses_ += text_of(bytes, size);
    return 0;
  }

  // nghttp2 closes a stream only once both sides have ended it, and the daemon's side never ends.
  static int on_frame(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    if (frame->hd.type != NGHTTP2_HEADERS && frame->hd.type != NGHTTP2_DATA) return 0;
    GrpcCall& call = self(user);
    const bool is_interim = call.http_status_.starts_with('1');
    call.is_over_ |=
        (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0 || !(call.is_grpc() || is_interim);
    return 0;
  }

  static int on_close(nghttp2_session*, int32_t, uint32_t, void* user) {
    self(user).is_over_ = true;
    return 0;
  }

  static ssize_t give(nghttp2_session*, int32_t, uint8_t* room, size_t size, uint32_t* flags,
                      nghttp2_data_source*, void* user) {
    GrpcCall& call = self(user);
    if (call.requests_.empty()) return NGHTTP2_ERR_DEFERRED;
    size = call.requests_.copy(reinterpret_cast<char*>(room), size, call.requests_given_);
    call.requests_given_ += size;
    if (call.requests_given_ == call.requests_.size()) {
      call.requests_.clear();
      call.requests_given_ = 0;
      if (call.is_single_) *flags |= NGHTTP2_DATA_FLAG_EOF;
    }
    return static_cast<ssize_t>(size);
  }

  static nghttp2_session* new_session(GrpcCall& call) {
    nghttp2_session_callbacks* callbacks = nullptr;
    if (nghttp2_session_callbacks_new(&callbacks) != 0) return nullptr;
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, on_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
    nghttp2_session* session = nullptr;
    nghttp2_session_client_new(&session, callbacks, &call);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

Tried<> GrpcCall::open(const Endpoint& endpoint, size_t attempt) {
  session_.reset(Callbacks::new_session(*this));
  if (!session_) return trouble("there is no memory for a connection");
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, &window, 1);
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, kWindowBytes);
  return connection_.open(endpoint, attempt);
}

Tried<> GrpcCall::begin_stream(const Endpoint& endpoint, std::string_view method) {
  return begin(endpoint, method, "");
}

Tried<> GrpcCall::begin_single(const Endpoint& endpoint, std::string_view method,
                               std::string_view request, std::chrono::milliseconds timeout) {
  return begin(endpoint, method, std::to_string(timeout.count()) + "m").map([&] { add(request); });
}

Tried<> GrpcCall::begin(const Endpoint& endpoint, std::string_view method,
                        const std::string& timeout) {
  is_single_ = !timeout.empty();
  is_over_ = false;
  for (std::string* text : {&http_status_, &content_type_, &status_, &message_}) text->clear();
  const std::string path = "/tenure.v1.Tenure/" + std::string(method);
  const std::string token = endpoint.token->current();
  const std::string bearer = "Bearer " + token;
  std::vector fields{field(":method", "POST"),
                     field(":scheme", endpoint.tls ? "https" : "http"),
                     field(":path", path),
                     field(":authority", endpoint.address),
                     field("content-type", "application/grpc"),
                     field("te", "trailers")};
  if (is_single_) fields.push_back(field("grpc-timeout", timeout));
  if (!token.empty()) fields.push_back(field("authorization", bearer));
  if (!endpoint.pod_id.empty()) fields.push_back(field("tenure-pod", endpoint.pod_id));
  const nghttp2_data_provider body{.read_callback = Callbacks::give};
  stream_ =
      nghttp2_submit_request(session_.get(), nullptr, fields.data(), fields.size(), &body, nullptr);
  if (stream_ < 0) return trouble(nghttp2_strerror(stream_));
  return {};
}

void GrpcCall::add(std::string_view request) {
  const uint32_t size = htonl(request.size());
  requests_ += '\0';
  requests_.append(reinterpret_cast<const char*>(&size), sizeof size).append(request);
  nghttp2_session_resume_data(session_.get(), stream_);
}

Tried<> GrpcCall::flush() {
  std::string frames;
  const uint8_t* bytes = nullptr;
  while (const ssize_t size = nghttp2_session_mem_send(session_.get(), &bytes)) {
    if (size < 0) return trouble(nghttp2_strerror(static_cast<int>(size)));
    frames += text_of(bytes, size);
  }
  return connection_.send(frames);
}

Tried<std::optional<std::string_view>> GrpcCall::read() {
  for (;;) {
    if (const auto response = take_response()) return response;
    if (is_over_) return tl::unexpected(outcome());
    responses_.erase(0, std::exchange(responses_taken_, 0));
    const Tried<std::string> bytes = connection_.receive();
    if (!bytes) return tl::unexpected(bytes.error());
    if (bytes->empty()) return std::nullopt;
    if (nghttp2_session_mem_recv(session_.get(), bytes_of(*bytes), bytes->size()) < 0 ||
        nghttp2_session_want_read(session_.get()) == 0) {
      is_over_ = true;
    }
  }
}

bool GrpcCall::is_quiet() {
  return connection_.receive()
      .map([](const std::string& bytes) { return bytes.empty(); })
      .value_or(false);
}

bool GrpcCall::is_grpc() const {
  return http_status_ == "200" && content_type_.starts_with("application/grpc");
}

std::optional<std::string_view> GrpcCall::take_response() {
  const std::string_view rest = std::string_view(responses_).substr(responses_taken_);
  if (rest.size() < kPrefixBytes) return std::nullopt;
  uint32_t size = 0;
  std::memcpy(&size, &rest[1], sizeof size);
  size = ntohl(size);
  const bool is_sound = rest[0] == 0 && size <= kMostResponseBytes;
  is_over_ |= !is_sound;
  if (!is_sound || rest.size() < kPrefixBytes + size) return std::nullopt;
  responses_taken_ += kPrefixBytes + size;
  return rest.substr(kPrefixBytes, size);
}

Trouble GrpcCall::outcome() const {
  using enum Trouble::Kind;
  if (status_.empty() && !http_status_.empty() && !is_grpc()) {
    // doc/http-grpc-status-mapping.md makes these the three codes below.
    const bool refuses = http_status_ == "401" || http_status_ == "403" || http_status_ == "404";
    return {"the answer is not gRPC, and has HTTP status " + http_status_,
            refuses ? kRefusal : kPassing};
  }
  const bool is_refusal =
      status_ == kPermissionDenied || status_ == kUnimplemented || status_ == kUnauthenticated;
  return {message_.empty() ? "the stream has ended" : message_, status_ == kInvalidArgument ? kFinal
                                                                : is_refusal ? kRefusal
                                                                             : kPassing};
}

}  // namespace tenure::serve
