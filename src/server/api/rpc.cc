// gRPC over HTTP/2, as in doc/PROTOCOL-HTTP2.md of gRPC's sources.

#include "server/api/rpc.h"

#include <fmt/core.h>
#include <nghttp2/nghttp2.h>

#include <charconv>

#include "base/check.h"
#include "base/clock.h"
#include "server/api/http2_session.h"

namespace tenure::server {
namespace {

// Each message follows a flag that says whether it is compressed, and its length.
constexpr size_t kPrefixBytes = 5;
// For a stranger, and for a method that takes no lists.
constexpr size_t kMaxSmallRequestBytes = 64 << 10;
// To parse a larger request can take over ten milliseconds.
constexpr size_t kMaxBytesParsedInLoop = 256 << 10;
constexpr size_t kTinyRequestBytes = 256;
// Longer than any method's. A refused call keeps its path until the refusal has left.
constexpr size_t kMaxPathBytes = 128;
// As HTTP/2 counts them.
constexpr size_t kBytesOfField = 32;
// Clients take only a few KiB of trailers.
constexpr size_t kMaxReasonBytes = 1 << 10;
// A longer timeout would not fit in an Instant.
constexpr Duration kLongestTimeout = std::chrono::years(100);
// After the deadline. A status cannot leave while the client's window is shut.
constexpr Duration kTimeForLastStatus = 250ms;

std::string prefix_for(size_t size) {
  std::string prefix(kPrefixBytes, '\0');
  for (size_t i = kPrefixBytes - 1; i > 0; --i, size >>= 8) prefix[i] = static_cast<char>(size);
  return prefix;
}

size_t size_in(std::string_view prefix) {
  size_t size = 0;
  for (size_t i = 1; i < kPrefixBytes; ++i) size = size << 8 | static_cast<uint8_t>(prefix[i]);
  return size;
}

// Up to eight digits and a unit.
Instant deadline_in(std::string_view timeout) {
  constexpr std::pair<std::string_view, Duration> kUnits[] = {{"H", 1h},  {"M", 1min}, {"S", 1s},
                                                              {"m", 1ms}, {"u", 1us},  {"n", 1ns}};
  uint32_t count = 0;
  const auto [unit, error] = std::from_chars(timeout.begin(), timeout.end(), count);
  for (const auto& [name, length] : kUnits) {
    if (error == std::errc() && name == std::string_view(unit, timeout.end()) &&
        count <= kLongestTimeout / length) {
      return clock_now() + count * length;
    }
  }
  return kNever;
}

std::string percent_encoded(std::string_view text) {
  std::string encoded;
  for (const char c : text.substr(0, kMaxReasonBytes)) {
    const bool plain = c > ' ' && c <= '~' && c != '%';
    const bool inner_space = c == ' ' && !encoded.empty();
    plain || inner_space ? encoded += c
                         : encoded += fmt::format("%{:02X}", static_cast<uint8_t>(c));
  }
  while (encoded.ends_with(' ')) encoded.pop_back();
  return encoded;
}

}  // namespace

bool Rpc::take_header(std::string_view name, std::string_view value) {
  header_bytes_ += name.size() + value.size() + kBytesOfField;
  if (header_bytes_ > Http2Session::kMaxHeaderBytes) return false;
  if (name == ":path") method_ = value.substr(0, kMaxPathBytes);
  if (name == "authorization") authorization_ = value;
  if (name == "tenure-pod") pod_meant_ = value;
  if (name == "user-agent") may_be_cpp_ = value.starts_with("grpc-c++/");
  if (name == "grpc-timeout") deadline_ = deadline_in(value);
  if (name == "content-type") is_grpc_ = value.starts_with("application/grpc");
  return true;
}

Peer& Rpc::peer() { return session_->peer(); }

void Rpc::trust(Role role) {
  role_ = role;
  session_->trust();
}

void Rpc::take_data(std::string_view bytes) {
  if (finished_) return;
  incoming_.erase(0, std::exchange(consumed_, 0));
  incoming_.append(bytes);
  track_buffers();
  stir();
}

void Rpc::take_turn(const Handler& handler) {
  stirred_ = false;
  if (closed_) return end();
  if (!std::exchange(handled_, true)) {
    is_grpc_ ? handler(*this) : finish(grpc::INVALID_ARGUMENT, "only gRPC is served here");
    authorization_ = std::string();
    pod_meant_ = std::string();
    if (deadline_ != kNever && session_ != nullptr) {
      clock_now() < deadline_ ? deadline_timer_.set(
                                    deadline_, [this] { expire(); })
                              : expire();
    }
  }
  if (on_write_ && outgoing_.empty()) {
    RpcLoop::Task then = std::exchange(on_write_, nullptr);
    if (!finished_) then();
  }
  deliver_request();
}

void Rpc::read_with(Parser parser, const google::protobuf::Descriptor& type,
                    grpc::StatusCode if_none) {
  takes_bulk_ = carries_bulk(type);
  if_none_ = if_none;
  on_read_ = std::move(parser);
  if (consumed_ < incoming_.size() || requests_over_) stir();
}

void Rpc::deliver_request() {
  if (finished_) return;
  const std::string_view rest = std::string_view(incoming_).substr(consumed_);
  const size_t most_waiting = role_ ? kMaxRequestBytes : kMaxSmallRequestBytes;
  const size_t most = takes_bulk_ ? most_waiting : kMaxSmallRequestBytes;
  const size_t size = rest.size() < kPrefixBytes ? 0 : size_in(rest);
  if (size > most || rest.size() > kPrefixBytes + most_waiting) {
    return finish(grpc::RESOURCE_EXHAUSTED, fmt::format("a request has at most {} bytes", most));
  }
  if (!on_read_ || is_put_off_) return;
  if (rest.size() < kPrefixBytes + size) {
    came_in_parts_ = !rest.empty();
    if (!requests_over_) return;
    if (!rest.empty()) return finish(grpc::INVALID_ARGUMENT, "the request is cut short");
    return finish(if_none_, if_none_ == grpc::OK ? "" : "the call carries no request");
  }
  if (rest.front() != 0) return finish(grpc::UNIMPLEMENTED, "a request must not be compressed");
  plan_parsing(size);
}

// A connection's turn parses little more than it has read. The last bytes of thousands of requests
// may come in one.
void Rpc::plan_parsing(size_t size) {
  if (size > kMaxBytesParsedInLoop) {
    is_put_off_ = true;
    return set_aside([this] { return take_request(); });
  }
  if (!came_in_parts_ || size <= kTinyRequestBytes || !role_) return parse_here();
  is_put_off_ = true;
  session_->put_off(*this);
}

void Rpc::parse_here() {
  RpcLoop::Task then = take_request()();
  then();
}

SideThread::Work Rpc::take_request() {
  const size_t length = kPrefixBytes + size_in(std::string_view(incoming_).substr(consumed_));
  std::string bytes;
  if (length == incoming_.size()) {
    bytes.swap(incoming_);
  } else {
    bytes = incoming_.substr(consumed_, length);
    consumed_ += length;
  }
  if (consumed_ == incoming_.size()) {
    std::string().swap(incoming_);
    consumed_ = 0;
    track_buffers();
  }
  is_put_off_ = came_in_parts_ = false;
  return [parser = std::exchange(on_read_, nullptr), bytes = std::move(bytes)]() mutable {
    return parser(std::string_view(bytes).substr(kPrefixBytes));
  };
}

void Rpc::set_aside(SideThread::Start start) {
  if (finished_) return;
  aside_ = std::move(start);
  session_->side_thread().add(peer(), [weak = weak_from_this()]() -> SideThread::Work {
    const auto self = weak.lock();
    if (!self || self->finished_) return nullptr;
    return [weak, work = std::exchange(self->aside_, nullptr)()]() mutable -> RpcLoop::Task {
      return [weak, then = work()]() mutable {
        const auto self = weak.lock();
        if (self && !self->finished_) then();
      };
    };
  });
}

std::string Rpc::encode(const Message& response) {
  const size_t size = response.ByteSizeLong();
  std::string bytes = prefix_for(size);
  bytes.resize(kPrefixBytes + size);
  response.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&bytes[kPrefixBytes]));
  return bytes;
}

void Rpc::write(const Message& response, RpcLoop::Task then) {
  if (finished_) return;
  outgoing_.push_back(buffers_.keep(encode(response)));
  write_headers(std::move(then));
}

void Rpc::write_encoded(std::vector<Buffers::Piece> pieces, RpcLoop::Task then) {
  if (finished_) return;
  size_t size = 0;
  for (const Buffers::Piece& piece : pieces) size += piece->size();
  outgoing_ = std::move(pieces);
  std::ranges::reverse(outgoing_);
  outgoing_.push_back(buffers_.keep(prefix_for(size)));
  write_headers(std::move(then));
}

void Rpc::write_headers(RpcLoop::Task then) {
  if (finished_) return;
  TENURE_CHECK(!writing());
  on_write_ = std::move(then);
  track_buffers();
  session_->respond(*this);
  if (outgoing_.empty()) stir();
}

size_t Rpc::give_data(std::span<uint8_t> room) {
  size_t total = 0;
  while (!outgoing_.empty() && total < room.size()) {
    const std::string& piece = *outgoing_.back();
    const size_t size =
        piece.copy(reinterpret_cast<char*>(&room[total]), room.size() - total, given_);
    total += size;
    given_ += size;
    if (given_ < piece.size()) break;
    outgoing_.pop_back();
    given_ = 0;
  }
  if (total > 0 && outgoing_.empty()) {
    track_buffers();
    if (on_write_) stir();
  }
  return total;
}

void Rpc::reply(const Message& response) { reply_encoded(encode(response)); }

void Rpc::reply_encoded(std::string bytes) {
  TENURE_CHECK(!writing());
  if (finished_) return;
  outgoing_.push_back(buffers_.keep(std::move(bytes)));
  finish(grpc::OK);
}

void Rpc::finish(grpc::StatusCode code, std::string why) {
  if (!conclude(code)) return;
  why_ = std::move(why);
  std::string().swap(incoming_);
  consumed_ = 0;
  track_buffers();
  session_->respond(*this);
}

std::vector<std::pair<std::string_view, std::string>> Rpc::trailers() const {
  std::vector<std::pair<std::string_view, std::string>> fields = {
      {"grpc-status", std::to_string(code_)}};
  if (!why_.empty()) fields.emplace_back("grpc-message", percent_encoded(why_));
  if (push_back_) {
    const auto ms = std::chrono::ceil<std::chrono::milliseconds>(*push_back_).count();
    fields.emplace_back("grpc-retry-pushback-ms", std::to_string(ms));
  }
  return fields;
}

void Rpc::expire() {
  if (!finished_ && served_by_) served_by_->on_last_unread(last_unread());
  finish(grpc::DEADLINE_EXCEEDED, "the call's deadline has passed");
  deadline_timer_.set(clock_now() + kTimeForLastStatus, [this] { abort(NGHTTP2_CANCEL); });
}

// A gRPC client reports this code as RESOURCE_EXHAUSTED.
void Rpc::shed() {
  conclude(grpc::RESOURCE_EXHAUSTED);
  abort(NGHTTP2_ENHANCE_YOUR_CALM);
}

void Rpc::abort(uint32_t code) {
  const auto alive = shared_from_this();
  if (session_ != nullptr) session_->reset(*this, code);
  end();
}

size_t Rpc::share_of_buffers() const {
  size_t bytes = counted_ + (served_by_ ? served_by_->share_of_buffers() : 0);
  for (const Buffers::Piece& piece : outgoing_) bytes += Buffers::share_of(piece);
  return bytes;
}

std::string_view Rpc::last_unread() const {
  std::string_view rest = std::string_view(incoming_).substr(consumed_);
  std::string_view last;
  while (rest.size() >= kPrefixBytes && rest.size() - kPrefixBytes >= size_in(rest)) {
    last = rest.substr(kPrefixBytes, size_in(rest));
    rest.remove_prefix(kPrefixBytes + last.size());
  }
  return last;
}

void Rpc::end() {
  session_ = nullptr;
  deadline_timer_.cancel();
  if (conclude(grpc::CANCELLED) && served_by_) served_by_->on_last_unread(last_unread());
  drop_buffers();
  on_read_ = nullptr;
  aside_ = nullptr;
  on_write_ = nullptr;
  const bool is_cut_short = !status_sent_ || code_ == grpc::DEADLINE_EXCEEDED;
  if (auto then = std::exchange(after_end_, nullptr)) then(is_cut_short);
}

void Rpc::stir() {
  if (session_ != nullptr && !std::exchange(stirred_, true)) session_->stir(shared_from_this());
}

void Rpc::track_buffers() {
  if (outgoing_.empty()) outgoing_.shrink_to_fit();
  const size_t capacity = (incoming_.empty() ? 0 : incoming_.capacity()) +
                          outgoing_.capacity() * sizeof(Buffers::Piece);
  buffers_.resized(std::exchange(counted_, capacity), capacity);
  const bool waits = !incoming_.empty() || !outgoing_.empty();
  if (waits == waiting_.has_value()) return;
  if (waits) {
    waiting_ = buffers_.waiting.insert(buffers_.waiting.end(), this);
  } else {
    buffers_.waiting.erase(*std::exchange(waiting_, std::nullopt));
  }
}

void Rpc::drop_buffers() {
  std::string().swap(incoming_);
  consumed_ = 0;
  outgoing_.clear();
  track_buffers();
}

bool Rpc::conclude(grpc::StatusCode code) {
  if (std::exchange(finished_, true)) return false;
  code_ = code;
  if (counts_ != nullptr) (*counts_)[code].add();
  return true;
}

}  // namespace tenure::server
