#include "server/http/http_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "fabric/crowd.h"
#include "fabric/socket.h"

namespace tenure::server {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using Error = boost::system::error_code;

constexpr size_t kMaxConnections = 256;
constexpr size_t kCrowd = 32;
constexpr uint32_t kMaxRequestBytes = 8 << 10;
// For a client to send a request, or to take a response.
constexpr Duration kClientPatience = 30s;
constexpr Duration kHandlerPatience = 8s;
// When accepting fails, descriptors have run out, most likely. Trying again at once would spin.
constexpr Duration kPauseWhenExhausted = 100ms;

// The page may ask any server of the pod, since the one that it came from may die.
constexpr char kContentPolicy[] =
    "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; connect-src *; "
    "frame-ancestors 'none'";

class Connection;
using Connections = std::list<std::weak_ptr<Connection>>;  // The oldest first.

uint64_t source_of(const tcp::socket& socket) {
  fabric::SocketAddress address;
  Error ignored;
  const tcp::endpoint peer = socket.remote_endpoint(ignored);
  std::memcpy(address.get(), peer.data(), peer.size());
  return address.source();
}

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, SSL_CTX* tls, const HttpServer::Handler& handler,
             const Connections& all)
      : source_(source_of(socket)),
        socket_(std::move(socket)),
        timer_(socket_.get_executor()),
        handler_(handler),
        all_(all) {
    if (tls == nullptr) return;
    // The context gives this reference up, and the stream takes one of its own.
    SSL_CTX_up_ref(tls);
    asio::ssl::context context(tls);
    secure_.emplace(socket_, context);
  }

  uint64_t source() const { return source_; }

  void start() {
    if (!secure_) return read();
    allow(kClientPatience, &Connection::close);
    secure_->async_handshake(
        asio::ssl::stream_base::server,
        [self = shared_from_this()](Error error) { error ? self->close() : self->read(); });
  }

  void close() {
    Error ignored;
    socket_.close(ignored);
    timer_.cancel();
    answering_ = false;
  }

 private:
  // The timer also keeps the connection alive while the handler works.
  void allow(Duration time, void (Connection::*when_over)()) {
    timer_.expires_after(time);
    timer_.async_wait([self = shared_from_this(), when_over](Error cancelled) {
      if (!cancelled) (*self.*when_over)();
    });
  }

  template <typename Use>
  void with_stream(Use use) {
    secure_ ? use(*secure_) : use(socket_);
  }

  void read() {
    allow(kClientPatience, &Connection::close);
    parser_.emplace().header_limit(kMaxRequestBytes);
    with_stream([&](auto& stream) {
      http::async_read_header(stream, buffer_, *parser_,
                              [self = shared_from_this()](Error error, size_t) {
                                error ? self->close() : self->dispatch();
                              });
    });
  }

  void dispatch() {
    const auto& request = parser_->get();
    answering_ = true;
    // A browser asks first, before it sends a token to another server than the page's own.
    if (request.method() == http::verb::options) return respond({.status = 204});
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      return respond({405, "only GET and HEAD are served here; the API is gRPC\n"});
    }
    allow(kHandlerPatience, &Connection::give_up);
    const std::string target(request.target());
    const size_t mark = target.find('?');
    handler_({.path = target.substr(0, mark),
              .query = mark == target.npos ? "" : target.substr(mark + 1),
              .authorization = std::string(request[http::field::authorization])},
             [weak = weak_from_this(), turn = turn_](HttpServer::Response response) {
               const auto self = weak.lock();
               if (self && self->turn_ == turn) self->respond(std::move(response));
             });
  }

  void give_up() { respond({503, "this process is not running; use another server\n"}); }

  void respond(HttpServer::Response response) {
    if (!std::exchange(answering_, false)) return;
    ++turn_;
    const auto& request = parser_->get();
    response_ = {static_cast<http::status>(response.status), request.version()};
    response_.set(http::field::content_type, std::string(response.type));
    response_.set(http::field::cache_control, "no-store");
    response_.set(http::field::access_control_allow_origin, "*");
    response_.set(http::field::access_control_allow_headers, "authorization");
    response_.set(http::field::access_control_max_age, "3600");
    response_.set("Content-Security-Policy", kContentPolicy);
    response_.set("X-Content-Type-Options", "nosniff");
    if (response.status == 401) response_.set(http::field::www_authenticate, "Bearer");
    // A body is never read, so nothing can follow one. And one newcomer is accepted for each round
    // of all who are here, so in a crowd nobody may ask on and on.
    response_.keep_alive(request.keep_alive() && parser_->is_done() && all_.size() < kCrowd);
    response_.content_length(response.body.size());
    if (request.method() != http::verb::head) response_.body() = std::move(response.body);

    allow(kClientPatience, &Connection::close);
    with_stream([&](auto& stream) {
      http::async_write(stream, response_, [self = shared_from_this()](Error error, size_t) {
        error || !self->response_.keep_alive() ? self->close() : self->read();
      });
    });
  }

  const uint64_t source_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> secure_;
  asio::steady_timer timer_;
  const HttpServer::Handler& handler_;
  const Connections& all_;
  boost::beast::flat_buffer buffer_{2 * kMaxRequestBytes};
  std::optional<http::request_parser<http::empty_body>> parser_;
  http::response<http::string_body> response_;
  uint64_t turn_ = 0;
  bool answering_ = false;
};

class BeastServer : public HttpServer {
 public:
  explicit BeastServer(const CurrentKeys& keys) : keys_(keys) {}

  Result<> bind(const Address& address) {
    try {
      const auto found = tcp::resolver(io_).resolve(
          address.host, std::to_string(address.port(Port::kHttp)), tcp::resolver::passive);
      acceptor_ = tcp::acceptor(io_, *found.begin());
      return {};
    } catch (const boost::system::system_error& error) {
      return fail("cannot serve HTTP on {}: {}", address.of(Port::kHttp), error.code().message());
    }
  }

  void run(Handler handler) override {
    handler_ = std::move(handler);
    accept();
    io_.run();
  }

  void post(std::function<void()> task) override { asio::post(io_, std::move(task)); }

  void after(Duration pause, std::function<void()> task) override {
    const auto timer = std::make_shared<asio::steady_timer>(io_, pause);
    timer->async_wait([timer, task = std::move(task)](Error) { task(); });
  }

 private:
  void accept() {
    acceptor_.async_accept([this](Error error, tcp::socket socket) {
      if (error) {
        pause_.expires_after(kPauseWhenExhausted);
        return pause_.async_wait([this](Error) { accept(); });
      }
      socket.set_option(tcp::no_delay(true), error);
      make_room();
      const auto connection = std::make_shared<Connection>(
          std::move(socket), keys_.get()->http.get(), handler_, connections_);
      connections_.push_back(connection);
      connection->start();
      accept();
    });
  }

  // Another gives way, so that idle connections cannot lock out a probe.
  void make_room() {
    connections_.remove_if([](const auto& connection) { return connection.expired(); });
    if (connections_.size() < kMaxConnections) return;
    const auto oldest = fabric::first_of_largest_crowd(
        connections_, [](const auto& connection) { return connection.lock()->source(); });
    oldest->lock()->close();
    connections_.erase(oldest);
  }

  const CurrentKeys& keys_;
  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
  Handler handler_;
  Connections connections_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::listen(const Config& config,
                                                       const CurrentKeys& keys) {
  auto server = std::make_unique<BeastServer>(keys);
  if (auto ok = server->bind(config.listen_address()); !ok) return tl::unexpected(ok.error());
  return server;
}

}  // namespace tenure::server
