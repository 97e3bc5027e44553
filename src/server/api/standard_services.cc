// gRPC's health and reflection services. The library's own versions work only inside its server,
// which this daemon does not use: see journal/nghttp2.md.

#include <google/protobuf/descriptor.pb.h>

#include "base/clock.h"
#include "grpc/health/v1/health.pb.h"
#include "grpc/reflection/v1/reflection.pb.h"
#include "server/api/methods.h"
#include "tenure.pb.h"

namespace tenure::server {
namespace {

using google::protobuf::FileDescriptor;
using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;
using grpc::reflection::v1::ServerReflectionRequest;
using grpc::reflection::v1::ServerReflectionResponse;

constexpr Duration kHealthPeriod = 500ms;

bool is_ours(const HealthCheckRequest& request) {
  return request.service().empty() || request.service() == "tenure.v1.Tenure";
}

HealthCheckResponse health(bool ready) {
  HealthCheckResponse response;
  response.set_status(ready ? HealthCheckResponse::SERVING : HealthCheckResponse::NOT_SERVING);
  return response;
}

void follow_health(Api& api, Rpc& rpc, std::optional<bool> told) {
  api.health.ask(rpc, [&api, told](Rpc& rpc, const pod::Readiness& readiness) {
    const bool ready = readiness.ready;
    const auto follow = rpc.while_open([&api, &rpc, ready] { follow_health(api, rpc, ready); });
    const auto again = [&api, follow] { api.loop.at(clock_now() + kHealthPeriod, follow); };
    if (told == ready) return again();
    rpc.write(health(ready), again);
  });
}

// None of these imports another file.
std::array<const FileDescriptor*, 3> served_files() {
  return {v1::Answers::descriptor()->file(), HealthCheckRequest::descriptor()->file(),
          ServerReflectionRequest::descriptor()->file()};
}

ServerReflectionResponse reflect(const ServerReflectionRequest& request) {
  ServerReflectionResponse response;
  *response.mutable_original_request() = request;
  if (request.has_list_services()) {
    for (const FileDescriptor* file : served_files()) {
      response.mutable_list_services_response()->add_service()->set_name(
          file->service(0)->full_name());
    }
    return response;
  }
  for (const FileDescriptor* file : served_files()) {
    if (file->name() == request.file_by_filename() ||
        file == file->pool()->FindFileContainingSymbol(request.file_containing_symbol())) {
      google::protobuf::FileDescriptorProto description;
      file->CopyTo(&description);
      response.mutable_file_descriptor_response()->add_file_descriptor_proto(
          description.SerializeAsString());
      return response;
    }
  }
  response.mutable_error_response()->set_error_code(grpc::NOT_FOUND);
  response.mutable_error_response()->set_error_message("no such file, symbol or extension");
  return response;
}

}  // namespace

void serve_health_check(Api& api, Rpc& rpc) {
  rpc.read<HealthCheckRequest>([&](const HealthCheckRequest& request) {
    if (!is_ours(request)) return rpc.finish(grpc::NOT_FOUND, "no such service");
    api.health.ask(rpc,
                   [](Rpc& rpc, const auto& readiness) { rpc.reply(health(readiness.ready)); });
  });
}

void serve_health_watch(Api& api, Rpc& rpc) {
  rpc.read<HealthCheckRequest>([&](const HealthCheckRequest& request) {
    if (is_ours(request)) return follow_health(api, rpc, std::nullopt);
    HealthCheckResponse unknown;
    unknown.set_status(HealthCheckResponse::SERVICE_UNKNOWN);
    rpc.write(unknown, [] {});
  });
}

void serve_reflection(Api& api, Rpc& rpc) {
  rpc.read<ServerReflectionRequest>(
      [&](const ServerReflectionRequest& request) {
        // Anyone may ask, and the response repeats the request.
        if (request.ByteSizeLong() > 4096) return rpc.finish(grpc::INVALID_ARGUMENT, "too long");
        rpc.write(reflect(request), [&] { serve_reflection(api, rpc); });
      },
      grpc::OK);
}

}  // namespace tenure::server
