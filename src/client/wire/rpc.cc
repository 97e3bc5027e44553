#include "client/wire/rpc.h"

#include <arpa/inet.h>
#include <nghttp2/nghttp2.h>

#include <charconv>
#include <cstring>

#include "client/wire/channel.h"
#include "client/wire/connection.h"

namespace tenure::client {
namespace {

// A flag for compression, and the length.
constexpr size_t kPrefixBytes = 5;
constexpr size_t kMaxMessageBytes = 256 << 20;

std::optional<uint32_t> number_in(std::string_view text, int base = 10) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    const bool is_escape = text[0] == '%' && text.size() >= 3;
    const auto byte = is_escape ? number_in(text.substr(1, 2), 16) : std::nullopt;
    decoded.push_back(byte ? static_cast<char>(*byte) : text[0]);
    text.remove_prefix(byte ? 3 : 1);
  }
  return decoded;
}

}  // namespace

Rpc::Rpc(Loop& loop, std::shared_ptr<Channel> channel, uint64_t number, std::string_view path,
         Terms terms, Listener listener)
    : channel_(std::move(channel)),
      number_(number),
      path_(path),
      terms_(std::move(terms)),
      listener_(std::move(listener)),
      timer_(loop, [this] {
        // A call that has waited for a connection says why there was none.
        const bool is_shut_out = channel_ && !connection_ && channel_->is_failing();
        take_status(
            {grpc::DEADLINE_EXCEEDED, is_shut_out ? channel_->trouble_ : "no answer came in time"});
        deliver();
      }) {
  timer_.set(terms_.deadline);
}

void Rpc::write(const google::protobuf::MessageLite& message) {
  const size_t start = outgoing_.size();
  outgoing_.append(kPrefixBytes, '\0');
  message.AppendToString(&outgoing_);
  const uint32_t size = htonl(outgoing_.size() - start - kPrefixBytes);
  std::memcpy(&outgoing_[start + 1], &size, sizeof size);
  if (connection_) connection_->resume(*this);
}

void Rpc::end_writes() {
  has_written_all_ = true;
  if (connection_) connection_->resume(*this);
}

void Rpc::take_header(std::string_view name, std::string_view value) {
  if (name == ":status") {
    http_status_ = value;
  } else if (name == "grpc-status") {
    const uint32_t code = number_in(value).value_or(grpc::UNKNOWN);
    code_ = code <= grpc::UNAUTHENTICATED ? static_cast<grpc::StatusCode>(code) : grpc::UNKNOWN;
  } else if (name == "grpc-message") {
    message_ = percent_decoded(value);
  } else if (name == "grpc-retry-pushback-ms") {
    pushback_ = number_in(value).value_or(0) * 1ms;
  }
}

// A proxy answers without a status if it cannot reach the server.
void Rpc::take_last_frame() {
  if (code_) return take_status({*code_, message_});
  take_status({grpc::UNAVAILABLE, "the answer is not gRPC, and has HTTP status " + http_status_});
}

void Rpc::take_reset(uint32_t code) {
  if (status_) return;
  grpc::StatusCode meaning = grpc::INTERNAL;
  if (code == NGHTTP2_REFUSED_STREAM) meaning = grpc::UNAVAILABLE;
  if (code == NGHTTP2_CANCEL) meaning = grpc::CANCELLED;
  if (code == NGHTTP2_ENHANCE_YOUR_CALM) meaning = grpc::RESOURCE_EXHAUSTED;
  take_status({meaning, fmt::format("the call was reset with {}", nghttp2_http2_strerror(code))});
}

void Rpc::take_status(grpc::Status status) {
  if (!status_) status_ = std::move(status);
}

void Rpc::fail_soon(grpc::Status status) {
  take_status(std::move(status));
  timer_.set_soon();
}

void Rpc::deliver() {
  const std::shared_ptr<Rpc> alive = shared_from_this();
  ByteView rest = http_status_ == "200" ? incoming_ : ByteView();
  while (channel_ && rest.size() >= kPrefixBytes) {
    uint32_t size = 0;
    std::memcpy(&size, &rest[1], sizeof size);
    size = ntohl(size);
    if (size > kMaxMessageBytes) {
      status_ = {grpc::RESOURCE_EXHAUSTED, "the answer is too large"};
      break;
    }
    if (rest.size() < kPrefixBytes + size) break;
    if (rest[0] != 0 || !listener_.received(rest.substr(kPrefixBytes, size))) {
      status_ = {grpc::INTERNAL, "the answer cannot be parsed"};
      break;
    }
    rest.remove_prefix(kPrefixBytes + size);
  }
  incoming_.erase(0, incoming_.size() - rest.size());
  if (!channel_ || !status_) return;
  cancel();
  listener_.ended({*status_, pushback_});
}

void Rpc::cancel() {
  timer_.set(kNever);
  if (const auto connection = std::exchange(connection_, nullptr)) connection->forget(*this);
  if (const auto channel = std::exchange(channel_, nullptr)) channel->queue_.erase(number_);
}

}  // namespace tenure::client
