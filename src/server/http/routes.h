// What a process serves over HTTP. docs/deploy.md lists the paths.
#pragma once

#include "server/api/grpc_server.h"
#include "server/http/http_server.h"
#include "server/http/metrics.h"

namespace tenure::server {

class Routes {
 public:
  // The references must outlive it.
  Routes(Backend& backend, GrpcServer& grpc, HttpServer& http)
      : backend_(backend), grpc_(grpc), http_(http) {}

  void run();

 private:
  using Request = HttpServer::Request;
  using Respond = HttpServer::Respond;

  void serve(const Request& request, Respond respond);
  void serve_api(const Request& request, Respond respond);
  void serve_candidates(const Request& request, Respond respond);
  void serve_epochs(const Request& request, const char* first_key, Respond respond);

  // Anyone may ask for these pages, so all who wait for one share a single look at the Node.
  struct Page {
    HttpServer::Response (*render)(const Routes&, const NodeView&);
    bool needs_groups = false;
    std::vector<Respond> waiting;
    bool looking = false;
  };

  void await(Page& page, Respond respond);
  void look(Page& page);
  void count_primaries(const NodeView& view);
  static HttpServer::Response render_live(const Routes&, const NodeView&);
  static HttpServer::Response render_ready(const Routes& routes, const NodeView& view);
  static HttpServer::Response render_figures(const Routes& routes, const NodeView& view);

  Backend& backend_;
  GrpcServer& grpc_;
  HttpServer& http_;
  // By server. One process exports them for the whole pod: the one that looks after the pod map.
  std::vector<uint32_t> primaries_;
  Instant count_again_at_ = kLongAgo;
  Page live_{render_live};
  Page ready_{render_ready};
  Page metrics_{render_figures, true};
};

}  // namespace tenure::server
