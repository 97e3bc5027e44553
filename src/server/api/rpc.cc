#include "server/api/rpc.h"

#include <grpcpp/impl/codegen/proto_utils.h>

#include "base/check.h"
#include "base/clock.h"

namespace tenure::server {
namespace {

using Wire = grpc::SerializationTraits<Rpc::Message>;

grpc::ByteBuffer to_bytes(const Rpc::Message& message) {
  grpc::ByteBuffer bytes;
  bool owned = false;
  TENURE_CHECK(Wire::Serialize(message, &bytes, &owned).ok());
  return bytes;
}

}  // namespace

void Rpc::accept_all(grpc::AsyncGenericService& service, RpcLoop& loop, Handler handler) {
  auto rpc = std::make_shared<Rpc>();
  rpc->on_end_ = [rpc](bool) {
    const bool cancelled = rpc->context_.IsCancelled();
    rpc->conclude(grpc::CANCELLED);
    if (auto then = std::exchange(rpc->after_end_, nullptr)) then(cancelled);
  };
  rpc->on_arrival_ = [&service, &loop, handler = std::move(handler), rpc](bool ok) {
    accept_all(service, loop, handler);
    if (ok) return handler(*rpc);
    rpc->on_end_ = nullptr;
  };
  rpc->context_.AsyncNotifyWhenDone(&rpc->on_end_);
  service.RequestCall(&rpc->context_, &rpc->stream_, loop.queue(), loop.queue(), &rpc->on_arrival_);
}

std::string_view Rpc::authorization() const {
  const auto& metadata = context_.client_metadata();
  const auto found = metadata.find("authorization");
  if (found == metadata.end()) return {};
  return {found->second.data(), found->second.size()};
}

Instant Rpc::deadline() const {
  const auto now = wall_now();
  if (context_.deadline() > now + 24h) return kNever;
  return clock_now() + (context_.deadline() - now);
}

void Rpc::read_into(Message& request, grpc::StatusCode if_none, RpcLoop::Task then) {
  on_read_ = [this, alive = shared_from_this(), &request, if_none,
              then = std::move(then)](bool ok) mutable {
    if (finished_) return;
    if (!ok) return finish(if_none, if_none == grpc::OK ? "" : "the call carries no request");
    if (!Wire::Deserialize(&incoming_, &request).ok()) {
      return finish(grpc::INVALID_ARGUMENT, "the request is not a " + request.GetTypeName());
    }
    then();
  };
  stream_.Read(&incoming_, &on_read_);
}

void Rpc::write(const Message& response, RpcLoop::Task then) {
  if (!finished_) stream_.Write(to_bytes(response), after_write(std::move(then)));
}

void Rpc::write_encoded(std::string_view response, RpcLoop::Task then) {
  const grpc::Slice bytes(response.data(), response.size());
  if (!finished_) stream_.Write(grpc::ByteBuffer(&bytes, 1), after_write(std::move(then)));
}

void Rpc::write_headers(RpcLoop::Task then) {
  if (!finished_) stream_.SendInitialMetadata(after_write(std::move(then)));
}

void* Rpc::after_write(RpcLoop::Task then) {
  TENURE_CHECK(!writing());
  on_write_ = [this, alive = shared_from_this(), then = std::move(then)](bool ok) mutable {
    if (status_after_write_) return stream_.Finish(*status_after_write_, after_finish());
    if (!ok) return finish(grpc::CANCELLED);
    if (!finished_) then();
  };
  return &on_write_;
}

void Rpc::push_back(Duration length) {
  const auto ms = std::chrono::ceil<std::chrono::milliseconds>(length).count();
  context_.AddTrailingMetadata("grpc-retry-pushback-ms", std::to_string(ms));
}

void Rpc::reply(const Message& response) {
  TENURE_CHECK(!writing());
  if (!conclude(grpc::OK)) return;
  stream_.WriteAndFinish(to_bytes(response), {}, grpc::Status::OK, after_finish());
}

void Rpc::finish(grpc::StatusCode code, std::string why) {
  if (!conclude(code)) return;
  if (writing()) {
    status_after_write_.emplace(code, why);
  } else {
    stream_.Finish(grpc::Status(code, why), after_finish());
  }
}

void* Rpc::after_finish() {
  on_finish_ = [alive = shared_from_this()](bool) {};
  return &on_finish_;
}

bool Rpc::conclude(grpc::StatusCode code) {
  if (std::exchange(finished_, true)) return false;
  if (counts_ != nullptr) (*counts_)[code].add();
  return true;
}

}  // namespace tenure::server
