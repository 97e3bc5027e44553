#pragma once

#include <functional>
#include <memory>

#include "server/api/keys.h"

namespace tenure::server {

// Answers GET and HEAD on one thread, over TLS if the pod uses it. It limits connections, the size
// of a request, and how long a client may take. It lasts as long as the program.
class HttpServer {
 public:
  struct Request {
    std::string path;
    std::string query;
    std::string authorization;
  };
  struct Response {
    unsigned status = 200;
    std::string body;
    std::string_view type = "text/plain; charset=utf-8";
  };
  // For the server's thread only. If it is not called in time, the client is told 503.
  using Respond = std::function<void(Response)>;
  using Handler = std::function<void(const Request&, Respond)>;

  // The keys must outlive it.
  static Result<std::unique_ptr<HttpServer>> listen(const Config& config, const CurrentKeys& keys);
  virtual ~HttpServer() = default;

  virtual void run(Handler handler) = 0;
  // From any thread: runs the task on the server's.
  virtual void post(std::function<void()> task) = 0;
  virtual void after(Duration pause, std::function<void()> task) = 0;
};

}  // namespace tenure::server
