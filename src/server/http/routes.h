// What a process serves over HTTP. docs/deploy.md lists the paths.
#pragma once

#include "server/api/grpc_server.h"
#include "server/http/http_server.h"

namespace tenure::server {

class Routes {
 public:
  // The references must outlive it.
  Routes(Backend& backend, const GrpcServer& grpc, HttpServer& http)
      : backend_(backend), grpc_(grpc), http_(http) {}

  void run();

 private:
  using Request = HttpServer::Request;
  using Respond = HttpServer::Respond;

  void serve(const Request& request, Respond respond);
  void serve_api(const Request& request, Respond respond);
  void serve_epochs(const Request& request, const char* first_key, Respond respond);

  // Runs `look` on the Node's thread, and makes a response of what it saw on the server's.
  template <typename Look, typename Render>
  void peek(Look look, Render render, Respond respond);

  Backend& backend_;
  const GrpcServer& grpc_;
  HttpServer& http_;
};

}  // namespace tenure::server
